#!/usr/bin/env python3
"""Matching language tags without regard to case must neither double rows, nor find capitals in a tag that has none."""
from cases import answer, must, start_small
from harness import expect, main

ROWS = {
    'BIND(LANG(?l) AS ?tag) VALUES ?tag { "en-GB" "en-gb" }': [":s"],
    'FILTER(REGEX(LANG(?l), "^[A-Z]"))': [],
}


def case(cluster):
    start_small(cluster)
    must(cluster.update('INSERT DATA { :s :label "colour"@en-GB }'))
    wrong = [rest for rest, rows in ROWS.items() if answer(cluster, f"SELECT ?s {{ ?s :label ?l {rest} }}") != rows]
    expect(not wrong, f"these find too much: {wrong}")


main(case)
