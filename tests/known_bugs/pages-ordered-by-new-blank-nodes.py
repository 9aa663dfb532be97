#!/usr/bin/env python3
"""Pages that are ordered by a node from `BNODE` that is joined afterwards, or made under `GRAPH ?g`, must add up."""
from cases import must, start_small
from harness import expect, main

PATTERNS = (
    "?s :id ?id BIND(BNODE(?id) AS ?b) ?s :kind ?k",
    "GRAPH ?g { SELECT ?id (BNODE() AS ?b) { ?s :id ?id } }",
)


def case(cluster):
    start_small(cluster)
    triples = "".join(f':s{n} :id "{n}" ; :kind 1 . ' for n in range(100))
    at = must(cluster.update(f"INSERT DATA {{ {triples} GRAPH :g {{ {triples} }} }}")).headers["Hexad-Commit"]
    counts = []
    for pattern in PATTERNS:
        query = f"SELECT ?b ?id {{ {pattern} }} ORDER BY ?b ?id"
        counts.append(len({row.split()[1] for offset in range(0, 100, 10) for row in cluster.rows(f"{query} LIMIT 10 OFFSET {offset}", at=at)}))
    expect(counts == [100, 100], f"the pages have {counts} of 100 rows")


main(case)
