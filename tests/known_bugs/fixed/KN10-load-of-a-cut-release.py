#!/usr/bin/env python3
"""CLEAR and LOAD must not replace a graph with a release that has been cut to a tenth. With CONTROL=1 it is whole."""
from cases import links, load, start_small
from harness import IS_CONTROL, expect, main


def case(cluster) -> None:
    release = cluster.file("release.nt", "".join(links(1000).splitlines(keepends=True)[:1000 if IS_CONTROL else 100]))
    start_small(cluster, "--set", f"http.load_from=['{cluster.scratch.as_uri()}']")
    load(cluster, links(1000), "--graph", "http://e/g")
    print(cluster.update(f"CLEAR GRAPH :g; LOAD <{release.as_uri()}> INTO GRAPH :g").status)
    left = cluster.rows("SELECT (COUNT(*) AS ?n) { GRAPH :g { ?s ?p ?o } }")
    assert left in (["100"], ["1000"]), left
    expect(left == ["1000"], "100 of 1,000 triples are left")


main(case)
