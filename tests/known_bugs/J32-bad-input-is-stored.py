#!/usr/bin/env python3
"""A load must not store a server's error page, or a line of a literal that is never closed and has unescaped quotes or a dot."""
from cases import answer, start_small
from harness import expect, main

FILES = {
    "error-page.rdf": '<Outage xmlns="http://e/api#"><reason>Locked</reason></Outage>',
    "unclosed.nt": '<http://e/s> <http://e/p> "As an example:\n<http://e/never> <http://e/was> "stated" .\n',
    "sentence.nt": '<http://e/s> <http://e/p> "Here is an example.\n<http://e/never> <http://e/was> <http://e/stated> .\n',
}


def case(cluster):
    start_small(cluster)
    for name, content in FILES.items():
        flags = ["--lenient"] if name.endswith(".nt") else []
        cluster.hexad("load", *flags, "--graph", f"http://e/{name}", cluster.file(name, content))
    stored = answer(cluster, "SELECT DISTINCT ?g { GRAPH ?g { ?s ?p ?o } }")
    assert stored is not None
    expect(not stored, f"there are triples from {stored}")


main(case)
