#!/usr/bin/env python3
"""A DELETE that removes nothing must not make the guard forget a failed LOAD. CONTROL=1 leaves the DELETE out."""
import os

from cases import must, start_small
from harness import expect, main

IDLE = "DELETE { GRAPH ?x { ?s ?p ?o } } WHERE { GRAPH ?x { { SELECT * { ?s ?p ?o } } FILTER(?x = :stage) } };"


def case(cluster):
    start_small(cluster)
    must(cluster.update("INSERT DATA { GRAPH :a { :s :p 0 } GRAPH :g { :s :p 1, 2 } }"))
    idle = "" if os.environ.get("CONTROL") else IDLE
    reply = cluster.update(f"LOAD SILENT :missing INTO GRAPH :stage; ADD :a TO :stage; {idle} MOVE :stage TO :g")
    left = cluster.rows("SELECT ?o { GRAPH :g { ?s ?p ?o } }")
    expect(left == ["1", "2"], f"a {reply.status}, and :g has {left}")


main(case)
