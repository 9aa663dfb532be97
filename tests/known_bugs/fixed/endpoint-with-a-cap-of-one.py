#!/usr/bin/env python3
"""A `SERVICE` that ends every answer after one solution must get a 400, as one with any other cap does."""
import json

from cases import start_small
from harness import expect, main
from service import ALLOWED, URL, serve

SOLUTIONS = 7
NAMES = "o", "hexad_a", "hexad_row_numbers"


def reply_to(_: str) -> str:
    number = {"type": "literal", "datatype": "http://www.w3.org/2001/XMLSchema#integer", "value": str(SOLUTIONS)}
    return json.dumps({"head": {"vars": NAMES}, "results": {"bindings": [dict.fromkeys(NAMES, number)]}})


def case(cluster) -> None:
    serve(reply_to)
    start_small(cluster, *ALLOWED)
    rows = cluster.rows(f"SELECT ?o {{ SERVICE <{URL}> {{ ?s ?p ?o }} }}")
    assert rows == 400 or len(rows) == 1, rows
    expect(rows == 400, f"it gives one of {SOLUTIONS} solutions")


main(case)
