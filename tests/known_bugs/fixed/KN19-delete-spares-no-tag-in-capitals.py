#!/usr/bin/env python3
"""A delete that spares a tag in capitals, which no label can have, must not remove every label. CONTROL=1 uses lower case."""
from cases import must, start_small
from harness import IS_CONTROL, expect, main

TAG = "en-gb" if IS_CONTROL else "en-GB"


def case(cluster) -> None:
    start_small(cluster)
    must(cluster.update("INSERT DATA { :s :label 'tumour'@en-GB, 'Tumor'@de }"))
    cluster.update(f"DELETE {{ ?s :label ?l }} WHERE {{ ?s :label ?l FILTER(LCASE(LANG(?l)) != '{TAG}') }}")
    rows = cluster.rows("SELECT ?l { ?s :label ?l }")
    assert isinstance(rows, list), rows
    expect("tumour" in rows, "the label in en-GB is gone")


main(case)
