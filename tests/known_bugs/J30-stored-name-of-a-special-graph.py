#!/usr/bin/env python3
"""A query that reads Jena's union graph by a stored name must get a 400, as it does when the name is written out."""
from cases import must, start_small
from harness import expect, main


def case(cluster) -> None:
    start_small(cluster)
    must(cluster.update("INSERT DATA { :all :is <urn:x-arq:UnionGraph> GRAPH :g { :s :p 1 } }"))
    rows = cluster.rows("SELECT ?s { :all :is ?g GRAPH ?g { ?s ?p ?o } }")
    assert rows in (400, []), rows
    expect(rows == 400, "it reads an empty graph")


main(case)
