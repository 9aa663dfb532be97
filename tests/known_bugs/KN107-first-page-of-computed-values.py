#!/usr/bin/env python3
"""A first page of distinct values from a huge join must not time out. With CONTROL=1 the query sends `order=any`."""
from cases import load, start_small
from harness import IS_CONTROL, expect, main

QUERY = "SELECT DISTINCT (CONCAT(STR(?a), STR(?b)) AS ?pair) { ?a :type ?t . ?b :type ?t } LIMIT 10"


def case(cluster):
    start_small(cluster)
    load(cluster, "".join(f"<http://e/s{n}> <http://e/type> <http://e/Sample> .\n" for n in range(100_000)))
    reply = cluster.query(QUERY, timeout=5, **({"order": "any"} if IS_CONTROL else {}))
    expect(reply.status == 200, f"ten rows get a {reply.status}: {reply.text}")


main(case)
