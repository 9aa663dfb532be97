#!/usr/bin/env python3
"""A `SERVICE` that ends an answer properly after so many bytes must get a 400, as one with a cap on rows does."""
import json
import urllib.parse

from cases import start_small
from harness import expect, main
from service import ALLOWED, URL, serve

SOLUTIONS, BYTES_MAX = 7, 3000


def reply_to(request: str) -> str:
    number = {"type": "literal", "datatype": "http://www.w3.org/2001/XMLSchema#integer", "value": str(SOLUTIONS)}
    if "COUNT" in request:
        rows = [{"hexad_row_numbers": number}]
    elif "hexad_a" in urllib.parse.unquote(request):
        rows = [{"hexad_a": number}] * 8
    else:
        rows = [{"o": {"type": "literal", "value": str(n) * 1000}} for n in range(SOLUTIONS)]
    while len(json.dumps(rows)) > BYTES_MAX:
        rows.pop()
    return json.dumps({"head": {"vars": list(rows[0])}, "results": {"bindings": rows}})


def case(cluster) -> None:
    serve(reply_to)
    start_small(cluster, *ALLOWED)
    rows = cluster.rows(f"SELECT ?o {{ SERVICE <{URL}> {{ ?s ?p ?o }} }}")
    assert rows == 400 or len(rows) == 2, rows
    expect(rows == 400, f"it gives two of {SOLUTIONS} solutions")


main(case)
