#!/usr/bin/env python3
"""Accidents that missing_sources.txt refuses must be refused for a large graph too."""
from cases import answer, links, load, must, start_small
from harness import expect, main

FAIL = "LOAD SILENT :missing INTO GRAPH :b; "
UPDATES = {
    "one operation": FAIL + "WITH :g DELETE { ?s :cites ?o } INSERT { ?a :cites ?c } "
                            "WHERE { { ?s :cites ?o } UNION { GRAPH :b { ?a :cites ?c } } }",
    "half a release, then the delete": "ADD :a TO :b; " + FAIL + "ADD :b TO :g; DELETE WHERE { GRAPH :g { ?s :cites ?o } }",
}


def case(cluster):
    start_small(cluster)
    size, wrong = 300_000, []
    for name, text in UPDATES.items():
        must(cluster.update("DROP ALL; INSERT DATA { GRAPH :a { :s :p 0 } }"))
        load(cluster, links(size), "--graph", "http://e/g")
        reply = cluster.update(text)
        left = answer(cluster, "SELECT (COUNT(*) AS ?n) { GRAPH :g { ?s ?p ?o } }")
        if left != [str(size)]:
            wrong.append((name, reply.status, left))
    expect(not wrong, f"of {size} triples, these leave: {wrong}")


main(case)
