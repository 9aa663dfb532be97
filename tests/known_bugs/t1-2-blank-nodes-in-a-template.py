#!/usr/bin/env python3
"""An `INSERT … WHERE` with `[]` in its template must commit at every size."""
from cases import must, start_small
from harness import expect, main


def case(cluster):
    start_small(cluster)
    for thousands in range(30, 100, 6):
        a, b = (" ".join(map(str, range(count))) for count in (1000, thousands))
        reply = cluster.update(f"INSERT {{ [] :p ?a }} WHERE {{ VALUES ?a {{ {a} }} VALUES ?b {{ {b} }} }}")
        expect(reply.status != 422, f"{thousands},000 triples get a 422: {reply.text}")
        must(reply)


main(case)
