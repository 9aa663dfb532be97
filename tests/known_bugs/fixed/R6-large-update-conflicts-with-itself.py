#!/usr/bin/env python3
"""After a purge, a large update with one UUID() in both templates must commit on an idle cluster."""
from cases import answer, links, load, purge, start_small
from harness import expect, main

UPDATE = """DELETE { ?s :chosenFor ?run } INSERT { ?chosen :chosenFor ?run }
WHERE { { SELECT (UUID() AS ?run) {} } { ?s :cites ?o } OPTIONAL { ?s :pick ?chosen } }"""


def case(cluster):
    start_small(cluster, "--shards", 1)
    load(cluster, links(200_000) + "<http://e/s7> <http://e/pick> <http://e/s7> .\n")
    purge(cluster)
    reply = cluster.update(UPDATE, wait=200)
    expect(200 <= reply.status < 300, f"with no other client, it gets {reply[:2]}")
    expect(len(answer(cluster, "SELECT * { ?s :chosenFor ?run }")) == 1, "not just one is chosen")


main(case)
