#!/usr/bin/env python3
"""A load must not store a server's error page, a hole in a file, or a line of a literal that is never closed."""
from cases import answer, start_small
from harness import expect, main

FILES = {
    "error-page.rdf": '<D:multistatus xmlns:D="DAV:"><D:responsedescription>Locked</D:responsedescription>'
                      "</D:multistatus>",
    "hole.nt": '<http://e/s> <http://e/p> "before' + "\0" * 4096 + 'after" .\n',
    "unclosed.nt": '<http://e/s> <http://e/p> "As an example:\n<http://e/never> <http://e/was> <http://e/stated> .\n',
}


def case(cluster):
    start_small(cluster)
    for name, content in FILES.items():
        flags = ["--lenient"] if name == "unclosed.nt" else []
        cluster.hexad("load", *flags, "--graph", f"http://e/{name}", cluster.file(name, content))
    stored = answer(cluster, "SELECT DISTINCT ?g { GRAPH ?g { ?s ?p ?o } }")
    assert stored is not None
    expect(not stored, f"there are triples from {stored}")


main(case)
