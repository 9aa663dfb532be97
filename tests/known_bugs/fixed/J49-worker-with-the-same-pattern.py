#!/usr/bin/env python3
"""A large update must get its turn beside a worker that takes items by the same pattern."""
import threading
import time

from cases import links, load, start_small
from harness import expect, main


def keep_taking(cluster):
    while True:
        cluster.update("DELETE { GRAPH :g { ?s :cites ?o } } WHERE { SELECT * { GRAPH :g { ?s :cites ?o } } LIMIT 1 }")
        time.sleep(0.02)


def case(cluster):
    start_small(cluster, "--set", "threads=4")
    load(cluster, links(100_000), "--graph", "http://e/g")
    threading.Thread(target=keep_taking, args=[cluster], daemon=True).start()
    reply = cluster.update("INSERT { GRAPH :h { ?s :cited ?o } } WHERE { GRAPH :g { ?s :cites ?o } }", timeout=20)
    expect(reply.status == 204, f"an update of one second got a {reply.status} after 20: {reply.text}")


main(case)
