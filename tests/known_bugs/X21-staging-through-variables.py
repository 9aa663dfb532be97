#!/usr/bin/env python3
"""A missing source must be followed through variables for graphs, and through OPTIONAL."""
from cases import answer, must, start_small
from harness import expect, main

UPDATES = [
    """LOAD SILENT :missing INTO GRAPH :b ; CLEAR GRAPH :g ; INSERT { GRAPH :g { ?s :p ?o } } WHERE { VALUES ?x
    { :b } GRAPH ?x { ?s :p ?o } }""",
    """LOAD SILENT :missing INTO GRAPH :b ; CLEAR GRAPH :g ; INSERT { GRAPH ?x { ?s :p ?o } } WHERE { VALUES ?x
    { :g } GRAPH :b { ?s :p ?o } }""",
    """LOAD SILENT :missing INTO GRAPH :b ; WITH :g DELETE { ?s ?p ?o } INSERT { ?a :p ?c } WHERE { OPTIONAL {
    ?s ?p ?o } OPTIONAL { GRAPH :b { ?a :p ?c } } }""",
    """DROP ALL ; LOAD SILENT :missing INTO GRAPH :b ; INSERT { GRAPH ?x { ?s ?p ?o } } WHERE { GRAPH :b { ?s
    ?p ?o } BIND(IF(?p = :p, :g, :a) AS ?x) } ; DROP GRAPH :b""",
    """LOAD SILENT :missing INTO GRAPH :b ; ADD SILENT :b TO :g ; WITH :g DELETE { ?s ?p ?o }
    WHERE { ?s ?p ?o FILTER(!isBlank(?s)) FILTER NOT EXISTS { GRAPH :b { ?s ?p ?o } } }""",
]


def case(cluster):
    start_small(cluster)
    wrong = []
    for number, text in enumerate(UPDATES):
        must(cluster.update("DROP ALL; INSERT DATA { GRAPH :g { :s :p 1, 2 } GRAPH :a { :s :p 0 } }"))
        reply = cluster.update(text)
        assert reply.status in (204, 400), reply
        if answer(cluster, "SELECT ?o { GRAPH :g { ?s ?p ?o } }") != ["1", "2"]:
            wrong.append(number)
    expect(not wrong, f"the graph loses its triples to the updates {wrong}")


main(case)
