#!/usr/bin/env python3
"""A delete must get a 400 if a graph that it reads is missing, also if its name is one of two that a filter computes."""
from cases import must, start_small
from harness import expect, main

PRUNE = """DELETE { GRAPH :g { ?s ?p ?o } } WHERE { GRAPH :g { ?s ?p ?o }
           FILTER NOT EXISTS { GRAPH ?x { ?s ?p ?o } FILTER(?x IN (:other, IRI("http://e/typo"))) } }"""


def case(cluster) -> None:
    start_small(cluster)
    must(cluster.update("INSERT DATA { GRAPH :g { :s :p 1 } GRAPH :other { :t :p 1 } }"))
    status = cluster.update(PRUNE).status
    assert status in (204, 400), status
    expect(status == 400, "it empties the graph")


main(case)
