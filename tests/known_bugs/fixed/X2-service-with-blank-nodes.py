#!/usr/bin/env python3
"""A `SERVICE` must be sent literals with `@en-GB`, also if its answer has blank nodes."""
from capped_endpoint import start_with_capped_endpoint
from cases import load
from harness import expect, main


def case(cluster):
    sent = start_with_capped_endpoint(cluster)
    load(cluster, "".join(f'<http://e/c{n}> <http://e/l> "C{n}"@en-GB .\n' for n in range(1, 15000))
         + '_:b <http://e/l> "C0"@en-GB .\n_:c <http://e/l> "C15000"@en-GB .\n', "--graph", "urn:remote")
    load(cluster, "".join(f'<http://e/s{n}> <http://e/l> "C{n}"@en-GB .\n' for n in range(0, 15001, 100)))
    rows = cluster.rows("SELECT ?s ?x { ?s :l ?l SERVICE <http://127.0.0.1:26001/> { ?x :l ?l } }")
    expect(len(rows) == 151, f"it gives {len(rows)} of 151 rows; requests (has VALUES, rows before the cap): {sent}")


main(case)
