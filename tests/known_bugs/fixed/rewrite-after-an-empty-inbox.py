#!/usr/bin/env python3
"""A lasting graph may take an empty inbox, and then be rewritten in place."""
from cases import must, start_small
from harness import expect, main

REWRITE = "WITH :g DELETE { ?s ?p ?o } INSERT { ?s ?p ?n } WHERE { ?s ?p ?o BIND(UCASE(?o) AS ?n) }"


def case(cluster):
    start_small(cluster)
    must(cluster.update('INSERT DATA { GRAPH :g { :s :p "text" } }'))
    reply = cluster.update("ADD SILENT :inbox TO :g; " + REWRITE)
    expect(reply.status != 400, reply.text)
    must(reply)


main(case)
