#!/usr/bin/env python3
"""The leader's zone freezes while the cores are full. No other node's reads may stop for more than 2 s."""
from busy_cores import *


def case(cluster):
    start_on_one_core(cluster, 24)
    nodes = cluster.status()
    zone = next(node["zone"] for node in nodes if node["leader"])
    others = [node["id"] for node in nodes if node["zone"] != zone]
    with asking(cluster, SCAN, others, 48), asking(cluster, LOOK_UP, others, len(others)) as replies:
        time.sleep(3)
        began = time.monotonic()
        cluster.pause(*(node["id"] for node in nodes if node["zone"] == zone))
        time.sleep(10)
    for node in others:
        times = [began, *(at for by, at, reply in replies if by == node and at > began and reply.status == 200), time.monotonic()]
        gap = max(later - earlier for earlier, later in zip(times, times[1:]))
        expect(gap <= 2, f"node {node} answered no look-up for {gap:.1f} s")


main(case)
