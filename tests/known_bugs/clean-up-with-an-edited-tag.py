#!/usr/bin/env python3
"""A clean-up that spells "en-GB" out in a string must spare that label, or get a 400."""
from cases import must, start_small
from harness import expect, main

CONDITIONS = (
    'FILTER(!REGEX(LANG(?l), "^(en-GB|fr)(-[a-z]+)?$"))',
    'BIND("en-GB,fr" AS ?keep) FILTER(!CONTAINS(CONCAT(",", ?keep, ","), CONCAT(",", LANG(?l), ",")))',
    'MINUS { VALUES ?t { "en-US" "en-us" "en-GB" } { ?s :label ?l BIND(LANG(?l) AS ?t) } }',
    'MINUS { VALUES ?locale { "en_GB" } BIND(REPLACE(?locale, "_", "-") AS ?t) { ?s :label ?l BIND(LANG(?l) AS ?t) } }',
    'MINUS { VALUES ?t { "en-GB" } { ?s :label ?l BIND(SUBSTR(LANG(?l), 1, 5) AS ?t) } }',
    'FILTER(REPLACE(SUBSTR(LANG(?l), 1, 5), "-", "_") != "en_GB")',
    'FILTER(!STRENDS(CONCAT(STR(?l), "|", LANG(?l)), "en-GB"))',
    'FILTER(STRAFTER("en-GB fr", LANG(?l)) = "")',
)


def deletes_it(cluster, condition):
    must(cluster.update('INSERT DATA { :s :label "colour"@en-GB }'))
    assert cluster.update(f"DELETE {{ ?s :label ?l }} WHERE {{ ?s :label ?l {condition} }}").status in (204, 400)
    return cluster.rows("SELECT ?l { :s :label ?l }") == []


def case(cluster):
    start_small(cluster)
    lost = [it for it in CONDITIONS if deletes_it(cluster, it)]
    expect(not lost, f"{len(lost)} of {len(CONDITIONS)} delete it: {lost}")


main(case)
