#!/usr/bin/env python3
"""A label that was written with `@en-GB` must be found by "en-GB", also if its tag is joined or computed."""
from cases import answer, must, start_small
from harness import expect, main

PATTERNS = (
    ":reader :prefers ?tag . { ?s :label ?l BIND(LANG(?l) AS ?tag) }",
    'VALUES ?tag { "en-GB" } { ?s :label ?l BIND(LANG(?l) AS ?tag) }',
    '{ SELECT ?s (MIN(LANG(?l)) AS ?tag) { ?s :label ?l } GROUP BY ?s } FILTER(?tag = "en-GB")',
    '?s :label ?l FILTER(CONCAT("@", LANG(?l)) = "@en-GB")',
)


def case(cluster):
    start_small(cluster)
    must(cluster.update('INSERT DATA { :s :label "colour"@en-GB . :reader :prefers "en-GB" }'))
    missing = [pattern for pattern in PATTERNS if answer(cluster, f"SELECT ?s {{ {pattern} }}") == []]
    expect(not missing, f"these find nothing: {missing}")


main(case)
