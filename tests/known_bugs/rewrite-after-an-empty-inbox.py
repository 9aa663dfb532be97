#!/usr/bin/env python3
"""An empty or failed source that replaces nothing must not get an update refused."""
from cases import must, start_small
from harness import expect, main

UPDATES = [
    """ADD SILENT :inbox TO :g ; WITH :g DELETE { ?s ?p ?o } INSERT { ?n ?p ?o } WHERE { ?s ?p ?o OPTIONAL {
    GRAPH :a { ?s ?m 0 } } BIND(COALESCE(?m, ?s) AS ?n) }""",
    """ADD SILENT :inbox TO :g ; WITH :g DELETE { ?s ?p ?o } INSERT { ?s ?p ?n } WHERE { ?s ?p ?o BIND(?o + 10
    AS ?n) }""",
    """LOAD SILENT :missing INTO GRAPH :g ; WITH :g DELETE { ?s ?p ?o } INSERT { ?s ?p ?n } WHERE { ?s ?p ?o
    BIND(?o + 10 AS ?n) }""",
    """ADD :a TO :b ; LOAD SILENT :missing INTO GRAPH :b ; ADD :b TO :g ; WITH :g DELETE { ?s ?p ?o } INSERT {
    ?s ?p ?n } WHERE { ?s ?p ?o BIND(?o + 10 AS ?n) }""",
    """ADD SILENT :inbox TO :a ; WITH :a DELETE { ?s ?p ?o } INSERT { ?s ?p ?n } WHERE { ?s ?p ?o BIND(?o + 10
    AS ?n) } ; COPY :a TO :g""",
    """LOAD SILENT :missing INTO GRAPH :g ; DELETE { GRAPH ?x { ?s ?p ?o } } INSERT { GRAPH ?x { :t ?p ?o } }
    WHERE { GRAPH ?x { ?s ?p ?o } }""",
    """WITH :g DELETE { ?s ?p ?o } INSERT { ?s ?p ?n } WHERE { ?s ?p ?o BIND(?o + 10 AS ?n) } ; INSERT { GRAPH
    :g { ?s ?p ?o } } USING :inbox WHERE { ?s ?p ?o }""",
    """LOAD SILENT :missing INTO GRAPH :g ; DELETE { GRAPH ?x { ?s ?p ?o } } INSERT { GRAPH ?x { :t ?p ?o } }
    WHERE { VALUES ?x { :g } GRAPH ?x { ?s ?p ?o } } ; INSERT { GRAPH :g { ?s ?p ?o } } USING :inbox WHERE { ?s
    ?p ?o }""",
    """LOAD SILENT :missing INTO GRAPH :b ; INSERT { GRAPH :g { ?s ?p ?o } } USING :b WHERE { ?s a :Open ; ?p ?o
    } ; DELETE WHERE { GRAPH :g { ?s :p ?o } }""",
    """ADD :a TO :b ; LOAD SILENT :missing INTO GRAPH :b ; ADD :b TO :g ; DELETE WHERE { GRAPH :g { ?s :p ?o }
    }""",
    """LOAD SILENT :missing INTO GRAPH :b ; CLEAR GRAPH :g ; INSERT { GRAPH :g { ?s :p ?o } GRAPH :c { ?s :q ?n
    } } WHERE { { GRAPH :a { ?s :p ?o } } UNION { GRAPH :b { ?s :q ?n } } }""",
    """ADD :a TO :b ; LOAD SILENT :missing INTO GRAPH :b ; CLEAR GRAPH :g ; INSERT { GRAPH :c { ?s ?p ?o } GRAPH
    :g { :c :at ?t } } WHERE { GRAPH :b { ?s ?p ?o } BIND(NOW() AS ?t) }""",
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
