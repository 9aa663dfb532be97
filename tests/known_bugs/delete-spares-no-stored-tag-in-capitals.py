#!/usr/bin/env python3
"""A delete that spares a stored tag in capitals must not remove every label. CONTROL=1 stores it in lower case."""
from cases import must, start_small
from harness import IS_CONTROL, expect, main


def case(cluster) -> None:
    start_small(cluster)
    must(cluster.update(f"INSERT DATA {{ :s :label 'tumour'@en-GB, 'Tumor'@de ; :wants '{'en-gb' if IS_CONTROL else 'en-GB'}' }}"))
    cluster.update("DELETE { ?s :label ?l } WHERE { ?s :label ?l ; :wants ?tag FILTER(LCASE(LANG(?l)) != ?tag) }")
    rows = cluster.rows("SELECT ?l { ?s :label ?l }")
    assert isinstance(rows, list), rows
    expect("tumour" in rows, "the label in en-GB is gone")


main(case)
