#!/usr/bin/env python3
"""The guard's reads must not grow with failed LOADs times later operations, or they would not fit the commit."""
from cases import answer, must, start_small
from harness import expect, main


def case(cluster):
    start_small(cluster)
    feeds = " ".join(f"GRAPH :feed{n} {{ :s{n} :p {n} }}" for n in range(200))
    must(cluster.update(f"INSERT DATA {{ {feeds} }}"))
    loads = [f"LOAD SILENT :missing{n} INTO GRAPH :feed{n}" for n in range(200)]
    rules = [f"INSERT {{ GRAPH :g {{ :s{n} :q ?o }} }} WHERE {{ GRAPH ?x {{ :s{n} :p ?o }} }}" for n in range(300)]
    reply = cluster.update(";".join(loads + rules))
    expect(reply.status == 204, f"{reply.status} {reply.text}")
    count = answer(cluster, "SELECT (COUNT(*) AS ?n) { GRAPH :g { ?s :q ?o } }")
    expect(count == ["200"], f"{count} triples")


main(case)
