#!/usr/bin/env python3
"""`VALUES` must take a list of 600 names to search for. With CONTROL=1 it has 100."""
from cases import must, start_small
from harness import IS_CONTROL, expect, main

NAMES = " ".join(f'"ZNF{number}"' for number in range(100 if IS_CONTROL else 600))


def case(cluster):
    start_small(cluster)
    must(cluster.update('INSERT DATA { :gene :label "ZNF7" }'))
    found = cluster.rows(f"SELECT ?s {{ VALUES ?name {{ {NAMES} }} ?s <http://jena.apache.org/text#query> ?name }}")
    assert found in (400, [":gene"]), found
    expect(found != 400, "the search gets a 400")


main(case)
