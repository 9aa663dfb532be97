#!/usr/bin/env python3
"""A piece of a URL, "/en-gb/", must not switch the guard of language tags off."""
from cases import must, start_small
from harness import expect, main

PIECE = "/en-gb/"


def case(cluster):
    start_small(cluster)
    must(cluster.update('INSERT DATA { :a :label "colour"@en-GB }'))
    condition = f'ENCODE_FOR_URI(LANG(?l)) != "en-GB" && !CONTAINS(STR(?s), "{PIECE}")'
    reply = cluster.update(f"DELETE {{ ?s :label ?l }} WHERE {{ ?s :label ?l FILTER({condition}) }}")
    expect(cluster.rows("SELECT * { ?s :label ?l }"), f"a {reply.status}, and the label that was to be spared is gone")


main(case)
