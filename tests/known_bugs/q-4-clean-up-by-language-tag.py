#!/usr/bin/env python3
"""A clean-up that spares "en-GB" must keep a label that was written with `@en-GB`."""
from cases import answer, must, start_small
from harness import expect, main

CONDITIONS = (
    'OPTIONAL { ?x :code ?tag } FILTER(?tag != "en-GB")',
    'FILTER(IF(?tag = "", "N/A", ?tag) != "en-GB")',
    'VALUES ?wanted { "en-GB" } FILTER(!REGEX(?wanted, ?tag))',
    'VALUES ?wanted { "en-GB" } FILTER(!STRSTARTS(?wanted, ?tag))',
    'FILTER(REPLACE(?tag, "-", "_") != "en_GB")',
    'FILTER(!REGEX(?tag, IF(EXISTS { ?s a :German }, "de", "en-GB")))',
)


def deletes_it(cluster, condition):
    must(cluster.update('INSERT DATA { :s :label "colour"@en-GB }'))
    must(cluster.update(f"DELETE {{ ?s :label ?l }} WHERE {{ ?s :label ?l BIND(LANG(?l) AS ?tag) {condition} }}"))
    return answer(cluster, "SELECT ?l { :s :label ?l }") == []


def case(cluster):
    start_small(cluster)
    wrong = [condition for condition in CONDITIONS if deletes_it(cluster, condition)]
    expect(not wrong, f"these delete it: {wrong}")


main(case)
