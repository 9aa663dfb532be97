#!/usr/bin/env python3
"""A missing source must not cost a graph its triples by way of a staging graph."""
from cases import answer, must, start_small
from harness import expect, main


def case(cluster):
    start_small(cluster)
    must(cluster.update("INSERT DATA { GRAPH :g { :s :p 1, 2 } GRAPH :part1 { :s :p 1 } GRAPH :part2 { :s :p 2 } }"))
    reply = cluster.update("ADD :part1 TO :stage; ADD SILENT :missing TO :stage; MOVE :stage TO :g")
    left = answer(cluster, "SELECT ?o { GRAPH :g { :s :p ?o } }")
    assert left is not None
    expect(left == ["1", "2"], f"after a {reply.status}, the graph has only {left}")


main(case)
