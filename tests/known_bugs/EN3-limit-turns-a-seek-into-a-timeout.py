#!/usr/bin/env python3
"""A query that gives five rows at once must also give them with `LIMIT 10`. With CONTROL=1 it has no OPTIONAL."""
from cases import load, start_small
from harness import IS_CONTROL, expect, main

BARCODE = "?b :barcode ?code" if IS_CONTROL else "OPTIONAL { ?b :barcode ?code }"
QUERY = f'SELECT ?a {{ ?a :cohort ?c . ?b :cohort ?c . {BARCODE} FILTER(?code = "B0") }}'


def case(cluster):
    start_small(cluster)
    load(cluster, "".join(f'<http://e/s{n}> <http://e/cohort> <http://e/{"pilot" if n < 5 else "main"}> .\n'
                          f'<http://e/s{n}> <http://e/barcode> "B{n}" .\n' for n in range(200_000)))
    whole = cluster.rows(QUERY)
    assert isinstance(whole, list) and len(whole) == 5, whole
    page = cluster.rows(f"{QUERY} LIMIT 10", timeout=5)
    expect(page == whole, f"the whole answer has five rows, but its first page is {page}")


main(case)
