#!/usr/bin/env python3
"""A query that needs one solution of a `SERVICE` must be answered, although the endpoint stops at three."""
import json

from cases import start_small
from harness import expect, main
from service import ALLOWED, URL, serve

CAP, SOLUTIONS = 3, 7
NAMES = "o", "hexad_a", "hexad_row_numbers"


def reply_to(request):
    number = {"type": "literal", "datatype": "http://www.w3.org/2001/XMLSchema#integer", "value": str(SOLUTIONS)}
    rows = [dict.fromkeys(NAMES, number)] * (1 if "COUNT" in request else CAP)
    return json.dumps({"head": {"vars": NAMES}, "results": {"bindings": rows}})


def case(cluster):
    serve(reply_to)
    start_small(cluster, *ALLOWED)
    rows = cluster.rows(f"SELECT ?o {{ SERVICE <{URL}> {{ ?s ?p ?o }} }} LIMIT 1")
    assert rows == 400 or len(rows) == 1, rows
    expect(rows != 400, "it gets a 400")


main(case)
