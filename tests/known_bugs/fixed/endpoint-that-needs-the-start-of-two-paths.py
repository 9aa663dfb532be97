#!/usr/bin/env python3
"""A join through two paths with `+` must be answered at an endpoint that refuses them without a start, as Virtuoso does."""
from cases import start_small
from harness import expect, main
from service import ALLOWED, NO_ROWS, URL, serve


def case(cluster) -> None:
    serve(lambda request: NO_ROWS if "kinase" in request else "transitive start not given")
    start_small(cluster, *ALLOWED)
    rows = cluster.rows(f"SELECT ?p {{ VALUES ?c {{ :kinase }} SERVICE <{URL}> {{ ?c :sub+ ?m . ?m :part+ ?p }} }}")
    assert rows in (400, []), rows
    expect(rows != 400, "it is sent no start, and the query gets a 400")


main(case)
