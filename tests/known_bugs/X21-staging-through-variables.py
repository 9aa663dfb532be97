#!/usr/bin/env python3
"""A failed LOAD must be followed through a variable for a graph, and through a list of deletions."""
from cases import answer, must, start_small
from harness import expect, main

UPDATES = [
    """LOAD SILENT :missing INTO GRAPH :b ; CLEAR GRAPH :g ; INSERT { GRAPH ?x { ?s :p ?o } } WHERE { VALUES ?x
    { :g } GRAPH :b { ?s :p ?o } }""",
    """LOAD SILENT :missing INTO GRAPH :b ; CLEAR GRAPH :g ; INSERT { GRAPH ?y { ?s :p ?o } } WHERE { VALUES
    (?x ?y) { (:b :g) } GRAPH ?x { ?s :p ?o } }""",
    """ADD :a TO :b ; LOAD SILENT :missing INTO GRAPH :b ; CLEAR GRAPH :g ; INSERT { GRAPH :g { ?s :p ?o } }
    WHERE { VALUES ?x { :b } GRAPH ?x { ?s :p ?o } }""",
    """LOAD SILENT :missing INTO GRAPH :b ; WITH :c INSERT { ?s a :Gone } WHERE { GRAPH :g { ?s ?p ?o } MINUS {
    GRAPH :b { ?s ?q ?v } } } ; DELETE { GRAPH :g { ?s ?p ?o } } WHERE { GRAPH :c { ?s a :Gone } GRAPH :g { ?s
    ?p ?o } }""",
]


def case(cluster):
    start_small(cluster)
    wrong = []
    for number, text in enumerate(UPDATES):
        must(cluster.update("DROP ALL; INSERT DATA { GRAPH :g { :s :p 1, 2 } GRAPH :a { :s :p 0 } }"))
        reply = cluster.update(text)
        assert reply.status == 204 or reply.status == 400 and "has emptied" in reply.text, reply
        if answer(cluster, "SELECT ?o { GRAPH :g { ?s ?p ?o } }") != ["1", "2"]:
            wrong.append(number)
    expect(not wrong, f"the graph loses its triples to the updates {wrong}")


main(case)
