#!/usr/bin/env python3
"""A new node must not take all its shards from one slow lender while two others that have them are idle."""
import re

from cases import load, noise, purge, start_small
from harness import expect, http, main, wait_until

SHARDS, TRIPLES = 8, 8000
SHARD_BYTES = TRIPLES * 1000 // SHARDS


def sent_bytes(cluster, node):
    metrics = http("GET", f"{cluster.urls[node]}/metrics").text
    return sum(map(float, re.findall(r"^hexad_network_sent_bytes_total\S* (\S+)", metrics, re.MULTILINE)))


def case(cluster):
    def has_its_half():
        lists = re.findall(r"on nodes \[(.*?)\]$", cluster.hexad("cluster", "shards").stdout, re.MULTILINE)
        return lists.count("2, 3, 4") >= SHARDS // 2 - 1

    start_small(cluster, "--shards", SHARDS, "--set", f"copy_bytes_per_second={SHARD_BYTES // 2}", nodes=3)
    load(cluster, noise(TRIPLES))
    purge(cluster)  # It trims the log, from which a node could otherwise replay the load.
    before = {node: sent_bytes(cluster, node) for node in cluster.urls}
    cluster.up("--nodes", 4)
    assert wait_until(has_its_half, 120)
    lent = [round((sent_bytes(cluster, node) - before[node]) / SHARD_BYTES, 2) for node in before]
    assert sum(lent) > 2, lent
    expect(sorted(lent)[-2] > 0.8, f"the three nodes that had its shards sent {lent} times a shard's size")


main(case)
