#!/usr/bin/env python3
"""An argument that was cut after its DROP must be refused, as the same text in a pipe is. With CONTROL=1 it comes in a pipe."""
from cases import must, start_small
from harness import IS_CONTROL, expect, main

CUT = "DROP GRAPH <http://e/g>"


def case(cluster) -> None:
    start_small(cluster)
    must(cluster.update("INSERT DATA { GRAPH :g { :s :p 1 } }"))
    print(cluster.hexad("update", "-" if IS_CONTROL else CUT, input=CUT if IS_CONTROL else "").stderr)
    rows = cluster.rows("SELECT ?o { GRAPH :g { ?s ?p ?o } }")
    assert rows in ([], ["1"]), rows
    expect(rows, "the graph is gone")


main(case)
