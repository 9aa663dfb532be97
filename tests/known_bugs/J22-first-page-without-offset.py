#!/usr/bin/env python3
"""A first page with `LIMIT` alone, and the rest with `OFFSET`, must together be the answer."""
from cases import answer, links, load
from harness import expect, main

COUNT, PAGE = 200_000, 100


def case(cluster):
    cluster.up("--nodes", 2, "--zones", 1, "--memory", "256MiB")
    load(cluster, links(COUNT))
    # No variable is a subject in both arms. The rows cannot come in the order of both ends.
    for end in "?a", "?c":
        query = f"SELECT {end} {{ {{ ?a :cites ?b . ?b :cites ?c }} UNION {{ ?x :absent ?y }} }}"
        first, later = f"{query} LIMIT {PAGE}", set(answer(cluster, f"{query} LIMIT {COUNT} OFFSET {PAGE}"))
        assert len(later.union(answer(cluster, f"{first} OFFSET 0"))) == COUNT
        missed = COUNT - len(later.union(answer(cluster, first)))
        expect(not missed, f"{missed} of {COUNT} rows are on no page")


main(case)
