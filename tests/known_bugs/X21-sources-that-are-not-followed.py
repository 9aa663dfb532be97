#!/usr/bin/env python3
"""A missing source must cost no graph its triples, even if the text does not show that it was to be copied."""
from cases import answer, must, start_small
from harness import expect, main

FILL = "INSERT { GRAPH :g { ?s ?p ?o } } "
REFILL = "CLEAR GRAPH :g; " + FILL
SPELLINGS = {
    "a computed name": REFILL + 'WHERE { BIND(IRI("http://e/typo") AS ?x) GRAPH ?x { ?s ?p ?o } }',
    "a condition": REFILL + "WHERE { GRAPH :a { :s :p 0 } GRAPH :typo { ?s ?p ?o } }",
    "257 sources": REFILL + "WHERE { VALUES ?x { " + ":a :b " * 128 + ":typo } GRAPH ?x { ?s ?p ?o } }",
    "a LOAD without INTO": "ADD :a TO :stage; LOAD SILENT :typo; MOVE :stage TO :g",
}


def case(cluster):
    start_small(cluster)
    wrong = []
    for name, text in SPELLINGS.items():
        must(cluster.update("INSERT DATA { GRAPH :g { :s :p 1, 2 } GRAPH :a { :s :p 0 } GRAPH :b { :s :p 0 } }"))
        cluster.update(text)
        left = answer(cluster, "SELECT ?o { GRAPH :g { :s :p ?o } }")
        assert left is not None
        if left != ["1", "2"]:
            wrong.append(name)
    expect(not wrong, f"the graph is emptied by a copy with {wrong}")


main(case)
