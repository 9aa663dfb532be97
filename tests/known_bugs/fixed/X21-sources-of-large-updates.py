#!/usr/bin/env python3
"""After spooled changes, a missing source must empty no graph, and a sound one must not be refused."""
from cases import answer, links, load, start_small
from harness import expect, main


def case(cluster):
    start_small(cluster)
    load(cluster, links(100000), "--graph", "http://e/g")
    reply = cluster.update(
        "DELETE WHERE { GRAPH :g { ?s ?p ?o } }; INSERT { GRAPH :g { ?s ?p ?o } } WHERE { GRAPH :typo { ?s ?p ?o } }"
    )
    left = answer(cluster, "SELECT (COUNT(*) AS ?n) { GRAPH :g { ?s ?p ?o } }")
    expect(left == ["100000"], f"after a {reply.status}, {left} triples are left")
    reply = cluster.update(
        "CLEAR GRAPH :h; WITH :g INSERT { ?o :citedBy ?s } WHERE { ?s :cites ?o };"
        "INSERT { GRAPH :h { ?s ?p ?o } } WHERE { GRAPH :g { ?s :p ?o } BIND(:p AS ?p) }"
    )
    expect(reply.status == 204, f"a sound update gets a {reply.status}")


main(case)
