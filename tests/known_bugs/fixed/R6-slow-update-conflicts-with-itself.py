#!/usr/bin/env python3
"""After a purge, a large update that has time for only two attempts must not conflict with itself in both."""
import time

from cases import answer, links, load, purge, start_small
from harness import expect, main
from service import ALLOWED, NO_ROWS, URL, serve

UPDATE = f"INSERT {{ ?s :seen 1 }} WHERE {{ SERVICE <{URL}> {{ ?s ?p ?o }} }};" + """
DELETE { ?s :chosenFor ?run } INSERT { ?chosen :chosenFor ?run }
WHERE { { SELECT (UUID() AS ?run) {} } { ?s :cites ?o } OPTIONAL { ?s :pick ?chosen } }"""


def case(cluster):
    # The endpoint takes a fifth of the timeout, so no fourth attempt fits, however fast the machine is.
    serve(lambda _: time.sleep(20) or NO_ROWS)
    start_small(cluster, "--shards", 1, *ALLOWED)
    load(cluster, links(200_000) + "<http://e/s7> <http://e/pick> <http://e/s7> .\n")
    purge(cluster)
    reply = cluster.update(UPDATE, timeout=100, wait=120)
    expect(200 <= reply.status < 300, f"with no other client, it gets {reply[:2]}")
    expect(len(answer(cluster, "SELECT * { ?s :chosenFor ?run }")) == 1, "not just one is chosen")


main(case)
