#!/usr/bin/env python3
"""A delete must get a 400 if a graph that it reads is missing, also if a subquery renames its variable."""
from cases import must, start_small
from harness import expect, main

PRUNE = """DELETE { GRAPH :g { ?s ?p ?o } } WHERE { GRAPH :g { ?s ?p ?o }
           VALUES ?x { :typo } MINUS { SELECT ?s (?y AS ?x) { GRAPH ?y { ?s :keep true } } } }"""


def case(cluster) -> None:
    start_small(cluster)
    must(cluster.update("INSERT DATA { GRAPH :g { :s :p 1 } GRAPH :other { :t :p 1 } }"))
    status = cluster.update(PRUNE).status
    assert status in (204, 400), status
    expect(status == 400, "it empties the graph")


main(case)
