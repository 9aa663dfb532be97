#!/usr/bin/env python3
"""A PUT must refuse a release that has shrunk to a tenth, as `hexad load --replace` does. With CONTROL=1 that command loads it."""
from cases import links, must, start_small
from harness import IS_CONTROL, expect, http, main


def case(cluster) -> None:
    start_small(cluster)
    url, headers = f"{cluster.urls[1]}/store?graph=http://e/g", {"Content-Type": "application/n-triples"}
    must(http("PUT", url, links(1000), headers))
    stump = "".join(links(1000).splitlines(keepends=True)[:100])
    if IS_CONTROL:
        cluster.hexad("load", "--graph", "http://e/g", "--replace", cluster.file("stump.nt", stump))
    else:
        http("PUT", url, stump, headers)
    left = cluster.rows("SELECT (COUNT(*) AS ?n) { GRAPH :g { ?s ?p ?o } }")
    assert left in (["100"], ["1000"]), left
    expect(left == ["1000"], "100 of 1,000 triples are left")


main(case)
