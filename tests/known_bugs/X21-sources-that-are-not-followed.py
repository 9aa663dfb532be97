#!/usr/bin/env python3
"""A missing source must cost no graph its triples, even if the text does not show that it was to be copied."""
from cases import answer, must, start_small
from harness import expect, main

FILL = "INSERT { GRAPH :g { ?s ?p ?o } } "
REFILL = "CLEAR GRAPH :g; " + FILL
SPELLINGS = {
    "a condition": REFILL + "WHERE { GRAPH :a { :s :p 0 } GRAPH :typo { ?s ?p ?o } }",
    "an EXISTS": REFILL + "WHERE { GRAPH :typo { ?s ?p ?o } FILTER EXISTS { GRAPH :a { :s :p 0 } } }",
    "a late VALUES": REFILL + "WHERE { GRAPH :typo { ?s ?p ?o } OPTIONAL { GRAPH :a { ?d :p ?l } } VALUES ?d { :s } }",
    "a late BIND": REFILL + "WHERE { GRAPH ?x { ?s ?p ?o BIND(:typo AS ?x) } }",
    "a namesake": REFILL + "WHERE { { SELECT ?s ?p ?o { VALUES ?x { :typo } GRAPH ?x { ?s ?p ?o } } } BIND(1 AS ?x) }",
    "a computed value": REFILL + "WHERE { GRAPH :typo { ?s ?p ?o } BIND(isLiteral(?o) AS ?l) VALUES ?l { true } }",
    "itself, by a filter": REFILL + "USING NAMED :g WHERE { GRAPH ?x { ?s ?p ?o } FILTER(?x IN (:g)) }",
    "a LOAD without INTO": "ADD :a TO :stage; LOAD SILENT :typo; MOVE :stage TO :g",
    "such a LOAD first": "LOAD SILENT :typo; ADD :a TO :stage; MOVE :stage TO :g",
    "a stored name": REFILL + "WHERE { GRAPH :a { :s :p ?v } BIND(IRI(CONCAT(STR(:v), STR(?v))) AS ?x) GRAPH ?x { ?s ?p ?o } }",
    "a LIMIT": REFILL + "WHERE { SELECT * { GRAPH :typo { ?s ?p ?o } } LIMIT 1000000 }",
    "257 sources": REFILL + "WHERE { " + "{ GRAPH :a { ?s ?p ?o } } UNION " * 256 + "{ GRAPH :typo { ?s ?p ?o } } }",
    "a selective DELETE": "DELETE { GRAPH ?x { ?s ?p ?o } } WHERE { GRAPH ?x { ?s ?p ?o } FILTER(?x != :typo) }; "
    + FILL + "WHERE { GRAPH :typo { ?s ?p ?o } }",
}


def case(cluster):
    start_small(cluster)
    wrong = []
    for name, text in SPELLINGS.items():
        must(cluster.update("DROP ALL; INSERT DATA { GRAPH :g { :s :p 1, 2 } GRAPH :a { :s :p 0 } }"))
        reply = cluster.update(text)
        assert reply.status == 204 or reply.status == 400 and "has emptied" in reply.text, reply
        left = answer(cluster, "SELECT ?o { GRAPH :g { :s :p ?o } }")
        assert left is not None
        if left != ["1", "2"]:
            wrong.append(name)
    expect(not wrong, f"the graph is emptied by a copy with {wrong}")


main(case)
