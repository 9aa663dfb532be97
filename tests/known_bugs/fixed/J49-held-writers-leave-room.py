#!/usr/bin/env python3
"""Writers that wait for a large update must not stop the writes of an unrelated graph."""
import collections
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cases import links, load, start_small
from harness import expect, main


def write_100_a_second(cluster):
    while True:
        threading.Thread(target=cluster.update, args=["INSERT DATA { GRAPH :g { [] :is :new } }"], daemon=True).start()
        time.sleep(0.01)


def case(cluster):
    start_small(cluster, "--set", "threads=4")
    load(cluster, links(1_000_000), "--graph", "http://e/g")
    threading.Thread(target=write_100_a_second, args=[cluster], daemon=True).start()
    copy = ThreadPoolExecutor().submit(cluster.update, "COPY :g TO :h", timeout=40)
    statuses, longest = collections.Counter(), 0
    while not copy.done():
        began = time.monotonic()
        reply = cluster.update("INSERT DATA { GRAPH :unrelated { [] :a :b } }", timeout=3)
        statuses[reply.status, reply.text[-110:]] += 1
        longest = max(longest, time.monotonic() - began)
        time.sleep(0.05)
    print("COPY:", copy.result().status, dict(statuses), f"longest {longest:.1f} s")
    expect(all(status == 204 for status, _ in statuses), f"writes of an unrelated graph got {dict(statuses)}")


main(case)
