#!/usr/bin/env python3
"""The leader is cut off while small joins and writes keep the cores full. No other node's joins may stop for over 2 s.

As in the checker, each node has a reader and a writer of its own. A crowd also sends joins at a nearly fixed rate,
so that they pile up during the election. What rate fills a core depends on the machine, so it is adjusted from round to
round. A fault counts only if every node kept the limit with room to spare just before it, since plain overload is not
this bug. That makes a false alarm rarer, but does not rule it out.
"""
from busy_cores import *

LIMIT_S, CALM_LIMIT_S, WATCH_S, TRYING_S = 2, 1.5, 4.5, 180
CROWD = 300


def stops_before_and_during_a_fault(cluster, rate):
    nodes = cluster.status()
    leader = next((node["id"] for node in nodes if node["leader"]), 1)
    others = [node["id"] for node in nodes if node["id"] != leader]
    with (sending(cluster, write, others, len(others), len(others) / rate),
          sending(cluster, join, others, len(others), 0.25) as joins,
          sending(cluster, join, others, CROWD, CROWD / rate) as crowd):
        time.sleep(2)
        before = longest_stop([joins, crowd], others, WATCH_S)
        if before > CALM_LIMIT_S:
            return before, None
        cluster.cut([leader], others)
        during = longest_stop([joins, crowd], others, WATCH_S)
        cluster.heal()
    return before, during


def case(cluster):
    start_on_one_core(cluster, 30)
    rate, faults, deadline = 40, 0, time.monotonic() + TRYING_S
    while time.monotonic() < deadline:
        before, during = stops_before_and_during_a_fault(cluster, rate)
        if during is None:
            rate *= 0.8
            continue
        rate, faults = rate * 1.5, faults + 1
        expect(during <= LIMIT_S, f"a node answered no join for {during:.2f} s, against {before:.2f} s before fault {faults}")
    if not faults:
        raise RuntimeError("the core was always too busy, even without a fault")


main(case)
