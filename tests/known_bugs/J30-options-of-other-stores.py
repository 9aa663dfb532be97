#!/usr/bin/env python3
"""Another store's special graph must be met or refused, also if its name is computed from a variable."""
from cases import must, start_small
from harness import expect, main

# It finds :rex in Jena.
QUERY = 'SELECT ?s { VALUES ?name { "urn:x-arq:UnionGraph" } BIND(IRI(?name) AS ?g) GRAPH ?g { ?s a :Pet } }'


def case(cluster):
    start_small(cluster)
    must(cluster.update("INSERT DATA { GRAPH :g { :rex a :Pet } }"))
    rows = cluster.rows(QUERY)
    assert rows in ([], [":rex"], 400), rows
    expect(rows != [], "the name is taken for that of an ordinary graph")


main(case)
