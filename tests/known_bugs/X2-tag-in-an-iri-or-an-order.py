#!/usr/bin/env python3
"""A label that was written with `@en-GB` must be found by that spelling, also in an IRI and with `<` and `>`."""
from cases import answer, must, start_small
from harness import expect, main

FILTERS = (
    'IRI(CONCAT("http://e/", LANG(?l))) = :en-GB',
    'STRDT(LANG(?l), xsd:language) = "en-GB"^^xsd:language',
    'LANG(?l) > "en-AU" && LANG(?l) < "en-US"',
)


def case(cluster):
    start_small(cluster)
    must(cluster.update('INSERT DATA { :s :label "tumour"@en-GB }'))
    missed = [test for test in FILTERS if answer(cluster, f"SELECT ?s {{ ?s :label ?l FILTER({test}) }}") == []]
    expect(not missed, f"these miss the label: {missed}")


main(case)
