#!/usr/bin/env python3
"""`--lenient` must not store the text of a literal that is never closed as statements. With CONTROL=1 that flag is left out."""
from cases import start_small
from harness import IS_CONTROL, expect, main

DOCUMENT = """<http://e/a> <http://e/dose> "5" .
<http://e/a> <http://e/note> "A wrong entry was:
<http://e/a> <http://e/dose> "500" .
<http://e/a> <http://e/dose> "5000" .
"""


def case(cluster) -> None:
    start_small(cluster)
    cluster.hexad("load", *([] if IS_CONTROL else ["--lenient"]), cluster.file("data.nt", DOCUMENT))
    doses = cluster.rows("SELECT ?o { :a :dose ?o }")
    assert isinstance(doses, list), doses
    expect(doses in ([], ["5"]), f"it stores the doses {doses}")


main(case)
