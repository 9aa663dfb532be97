#!/usr/bin/env python3
"""An optional source, or one that a rule has rightly left empty, is not missing."""
from cases import must, start_small
from harness import expect, main

UPDATES = [
    """INSERT { GRAPH :b { ?s :anc ?z } } USING :a USING :b WHERE { ?s :anc ?y . ?y :anc ?z } ; CLEAR GRAPH :g ;
    INSERT { GRAPH :g { ?s ?p ?o } } USING :a USING :b WHERE { ?s ?p ?o }""",
    """CLEAR GRAPH :g ; INSERT { GRAPH :g { ?s ?p ?o } } WHERE { OPTIONAL { GRAPH :override { ?s ?p ?o } }
    OPTIONAL { GRAPH :a { ?s ?p ?o } } }""",
    """CLEAR GRAPH :g ; INSERT { GRAPH :g { ?s ?p ?o } } WHERE { VALUES (?s ?p ?o) { (:s :p 7) } } ; DELETE { ?s
    ?p ?o } INSERT { GRAPH :g { ?s ?p ?o } } WHERE { ?s ?p ?o }""",
    """CLEAR GRAPH :g ; INSERT { GRAPH :g { :report :lists ?s } } WHERE { GRAPH :a { ?s :p ?o } } ; DELETE { ?s
    ?p ?o } INSERT { GRAPH :g { ?s ?p ?o } } WHERE { ?s ?p ?o }""",
    """CLEAR GRAPH :g ; INSERT { GRAPH :g { ?s ?p ?o } } WHERE { GRAPH ?x { ?s ?p ?o } FILTER(?x = :override ||
    STRSTARTS(STR(?x), STR(:a))) }""",
    """LOAD SILENT :missing INTO GRAPH :b ; CLEAR GRAPH :g ; INSERT { GRAPH :g { ?s :bad ?o } } WHERE { GRAPH ?x
    { ?s :p ?o FILTER(?o < 0) } }""",
    """LOAD SILENT :missing INTO GRAPH :b ; WITH :g DELETE { :s :p 1 } INSERT { :s :p "failed" } WHERE { FILTER
    NOT EXISTS { GRAPH :b { ?s ?p ?o } } }""",
    """LOAD SILENT :missing INTO GRAPH :b ; DELETE { GRAPH :g { ?s :p ?o } } WHERE { GRAPH :g { ?s :p ?o } GRAPH :b
    { ?s :gone true FILTER NOT EXISTS { ?s :pinned true } } } ; DELETE DATA { GRAPH :g { :s :p 1 } }""",
    """LOAD SILENT :missing INTO GRAPH :b ; WITH :g DELETE { ?s :p ?o } INSERT { ?s :q ?o ; :label ?l } WHERE { ?s :p ?o
    OPTIONAL { GRAPH :b { ?s :label ?l FILTER NOT EXISTS { ?s :deprecated true } } } }""",
    """LOAD SILENT :missing INTO GRAPH :b ; CLEAR GRAPH :g ; INSERT { GRAPH :g { ?s :bad ?o ; :label ?l } } WHERE {
    GRAPH :a { ?s :p ?o FILTER(?o < 0) } OPTIONAL { GRAPH :b { ?s :label ?l } } }""",
    """LOAD SILENT :missing INTO GRAPH :b ; CLEAR GRAPH :g ; INSERT { GRAPH :g { ?s :bad ?o } } WHERE { VALUES ?x { :a }
    GRAPH ?x { ?s :p ?o FILTER(?o < 0) } }""",
]


def case(cluster):
    start_small(cluster)
    wrong = []
    for number, text in enumerate(UPDATES):
        must(cluster.update("DROP ALL; INSERT DATA { GRAPH :g { :s :p 1, 2 } GRAPH :a { :s :p 0 } }"))
        reply = cluster.update(text)
        assert reply.status == 204 or reply.status == 400 and "has emptied" in reply.text, reply
        if reply.status == 400:
            wrong.append(number)
    expect(not wrong, f"a 400 for the updates {wrong}")


main(case)
