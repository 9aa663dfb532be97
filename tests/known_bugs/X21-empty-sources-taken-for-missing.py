#!/usr/bin/env python3
"""A source that a switch leaves out, or that a rule has rightly left empty, is not missing."""
from cases import must, start_small
from harness import expect, main

UPDATES = [
    """CLEAR GRAPH :g ; INSERT { GRAPH :g { ?s ?p ?o } } WHERE { BIND("prod" AS ?env) VALUES (?env ?x) {
    ("prod" :a) ("test" :no) } GRAPH ?x { ?s ?p ?o } }""",
    """INSERT { GRAPH :b { ?s :anc ?z } } USING :a USING :b WHERE { ?s :anc ?y . ?y :anc ?z } ; CLEAR GRAPH :g
    ; INSERT { GRAPH :g { ?s ?p ?o } } USING :a USING :b WHERE { ?s ?p ?o }""",
]


def case(cluster):
    start_small(cluster)
    wrong = []
    for number, text in enumerate(UPDATES):
        must(cluster.update("DROP ALL; INSERT DATA { GRAPH :g { :s :p 1, 2 } GRAPH :a { :s :p 0 } }"))
        reply = cluster.update(text)
        assert reply.status in (204, 400), reply
        if reply.status == 400:
            wrong.append(number)
    expect(not wrong, f"a 400 for the updates {wrong}")


main(case)
