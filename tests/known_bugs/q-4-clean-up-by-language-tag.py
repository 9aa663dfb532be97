#!/usr/bin/env python3
"""A clean-up that spares "en-GB" must keep a label that was written with `@en-GB`, even if no string in it spells that tag."""
from cases import answer, must, start_small
from harness import expect, main

CONDITIONS = (
    ":reader :wants ?wanted FILTER(!STRSTARTS(?wanted, ?tag))",
    "FILTER NOT EXISTS { :reader :wants ?tag }",
    'FILTER(IRI(CONCAT("http://e/", ?tag)) != :en-GB)',
    'OPTIONAL { ?x :code ?tag } FILTER(!REGEX(?tag, "^en-(GB|US)$"))',
)


def deletes_it(cluster, condition):
    must(cluster.update('INSERT DATA { :s :label "colour"@en-GB . :reader :wants "en-GB" }'))
    must(cluster.update(f"DELETE {{ ?s :label ?l }} WHERE {{ ?s :label ?l BIND(LANG(?l) AS ?tag) {condition} }}"))
    return answer(cluster, "SELECT ?l { :s :label ?l }") == []


def case(cluster):
    start_small(cluster)
    wrong = [condition for condition in CONDITIONS if deletes_it(cluster, condition)]
    expect(not wrong, f"these delete it: {wrong}")


main(case)
