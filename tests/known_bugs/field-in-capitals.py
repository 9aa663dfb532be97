#!/usr/bin/env python3
"""A Lucene field in a search must be understood or refused, also in capitals."""
from cases import must, start_small
from harness import expect, main


def case(cluster):
    start_small(cluster)
    must(cluster.update("INSERT DATA { :d :label 'allergic asthma' }"))
    lower, upper = (
        cluster.rows(f"SELECT ?s {{ ?s <http://jena.apache.org/text#query> '{field}:asthma' }}")
        for field in ("disease", "DISEASE")
    )
    assert lower == 400
    expect(upper == 400, f"DISEASE:asthma is not refused, and finds {upper}")


main(case)
