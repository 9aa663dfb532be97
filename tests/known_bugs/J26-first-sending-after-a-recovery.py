#!/usr/bin/env python3
"""A keyed write must apply once, although a proxy holds its first sending until a recovery has lost the key."""
import time

from cases import answer, files_with, insist, start_small
from harness import expect, main, wait_until

MARK = b"Xk3wQ9zr7LmV2bTe5NyH"
UPDATE, KEY = f'INSERT DATA {{ [] :by "{MARK.decode()}" }}', {"Idempotency-Key": "once"}


def case(cluster):
    start_small(cluster, "--set", "flush_interval=200ms", nodes=3)
    insist(cluster, UPDATE, headers=KEY)
    assert all(answer(cluster, "SELECT * { ?s :by ?o }", node=node) for node in cluster.urls)
    assert wait_until(lambda: all(any(cluster.folder(node).glob("shards/*/*.run")) for node in cluster.urls), 60)
    insist(cluster, "INSERT DATA { :later :is 1 }")
    assert all(answer(cluster, "SELECT * { :later :is ?o }", node=node) for node in cluster.urls)
    time.sleep(2)  # Ten flushes, since the first may have come before the write.
    cluster.down()
    for log in (cluster.folder(node) / "log" for node in cluster.urls):
        (segment,) = files_with(log, MARK)
        (log / segment).write_bytes((log / segment).read_bytes().replace(MARK, MARK.lower()))
    cluster.hexad("recover", "--dir", cluster.dir, check=True)
    cluster.up()
    assert len(answer(cluster, "SELECT * { ?s :by ?o }")) == 1
    status = cluster.update(UPDATE, headers={**KEY, "Hexad-New-Key": "true"}).status
    expect(len(answer(cluster, "SELECT * { ?s :by ?o }")) == 1, f"the first sending got a {status}, and applied again")


main(case)
