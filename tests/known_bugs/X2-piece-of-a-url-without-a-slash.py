#!/usr/bin/env python3
"""A piece of a URL without a slash must not switch the guard of language tags off. CONTROL=1 has "/en-gb/"."""
import os

from cases import must, start_small
from harness import expect, main


def case(cluster):
    start_small(cluster)
    lost = []
    for piece in ["/en-gb/"] if os.environ.get("CONTROL") else ["?hl=en-gb", "#en-gb", ".en-gb.", "en-gb.ttl", "_en-gb", "/en-gb/|/en-US/"]:
        must(cluster.update('INSERT DATA { :a :label "colour"@en-GB }'))
        condition = f'ENCODE_FOR_URI(LANG(?l)) != "en-GB" && !CONTAINS(STR(?s), "{piece}")'
        cluster.update(f"DELETE {{ ?s :label ?l }} WHERE {{ ?s :label ?l FILTER({condition}) }}")
        lost += [piece] * (not cluster.rows("SELECT * { ?s :label ?l }"))
    expect(not lost, f"the label that was to be spared is gone with {lost}")


main(case)
