#!/usr/bin/env python3
"""Pages that are ordered by a node from `BNODE` that is joined afterwards must add up."""
from cases import must, start_small
from harness import expect, main


def case(cluster):
    start_small(cluster)
    triples = "".join(f':s{n} :id "{n}" ; :kind 1 . ' for n in range(100))
    at = must(cluster.update(f"INSERT DATA {{ {triples} }}")).headers["Hexad-Commit"]
    query = "SELECT ?b ?id { ?s :id ?id BIND(BNODE(?id) AS ?b) ?s :kind ?k } ORDER BY ?b ?id"
    paged = {row.split()[1] for offset in range(0, 100, 10) for row in cluster.rows(f"{query} LIMIT 10 OFFSET {offset}", at=at)}
    expect(len(paged) == 100, f"the pages have {len(paged)} of 100 rows")


main(case)
