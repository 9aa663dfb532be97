#!/usr/bin/env python3
"""A COPY of a large graph must get its turn while others write to that graph. They may be held back."""
import threading

from cases import links, load, start_small
from harness import expect, main, wait_until


def keep_writing(cluster):
    while True:
        cluster.update("INSERT DATA { GRAPH :g { [] :is :new } }")


def case(cluster):
    start_small(cluster, "--set", "threads=4")
    load(cluster, links(100_000), "--graph", "http://e/g")
    threading.Thread(target=keep_writing, args=[cluster], daemon=True).start()
    starves = wait_until(lambda: all(cluster.update("COPY :g TO :h", timeout=8).status == 409 for _ in range(2)), 90)
    expect(not starves, "the COPY got a 409, and so did its repeat")


main(case)
