#!/usr/bin/env python3
"""`hexad load --replace` must not pass over a file of data whose first line is bad, whatever its name."""
from cases import answer, links, load, start_small
from harness import expect, main


def case(cluster):
    start_small(cluster)
    load(cluster, links(1000), "--graph", "http://e/g")
    lines = links(1000).splitlines(keepends=True)
    (cluster.scratch / "new").mkdir()
    cluster.file("new/drugs.nt", "".join(lines[:920]))
    cluster.file("new/release-42-genes.txt", "".join(['<urn:a b> <urn:p> "v" .\n', *lines[920:]]))
    done = cluster.hexad("load", cluster.scratch / "new", "--graph", "http://e/g", "--replace")
    count = answer(cluster, "SELECT (COUNT(*) AS ?n) { GRAPH :g { ?s ?p ?o } }")
    assert count is not None
    expect(count == ["1000"], f"the load exits with {done.returncode}, and leaves {count} of 1000 triples")


main(case)
