#!/usr/bin/env python3
"""A copy of a missing graph must not empty a graph, however it is written."""
from cases import answer, must, start_small
from harness import expect, main

FILL = "INSERT { GRAPH :g { ?s ?p ?o } } "
REFILL = "CLEAR GRAPH :g; " + FILL
SPELLINGS = {
    "BIND": REFILL + "WHERE { BIND(NOW() AS ?now) GRAPH :typo { ?s ?p ?o } }",
    "VALUES": REFILL + "WHERE { VALUES ?x { :typo } GRAPH ?x { ?s ?p ?o } }",
    "USING NAMED": REFILL + "USING NAMED :typo WHERE { GRAPH ?x { ?s ?p ?o } }",
    "OPTIONAL": REFILL + "WHERE { GRAPH :typo { ?s ?p ?o OPTIONAL { ?s :label ?label } } }",
    "ORDER BY": REFILL + "WHERE { SELECT * { GRAPH :typo { ?s ?p ?o } } ORDER BY ?s }",
    "tidying": "WITH :typo DELETE { ?s :old ?o } INSERT { ?s :p ?o } WHERE { ?s :old ?o };"
    + REFILL + "WHERE { GRAPH :typo { ?s ?p ?o } }; DROP GRAPH :typo",
    "NOT EXISTS": "WITH :g DELETE { ?s ?p ?o } WHERE { ?s ?p ?o FILTER NOT EXISTS { GRAPH :typo { ?s ?p ?o } } };"
    + FILL + "WHERE { GRAPH :typo { ?s ?p ?o } }",
}


def case(cluster):
    start_small(cluster)
    wrong = []
    for name, text in SPELLINGS.items():
        must(cluster.update("INSERT DATA { GRAPH :g { :s :p 1, 2 } }"))
        cluster.update(text)
        left = answer(cluster, "SELECT ?o { GRAPH :g { :s :p ?o } }")
        assert left is not None
        if left != ["1", "2"]:
            wrong.append(name)
    expect(not wrong, f"the graph is emptied by a copy with {wrong}")


main(case)
