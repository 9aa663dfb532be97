#!/usr/bin/env python3
"""With no fault, a slight overload must not keep a node from answering its reader's small joins for over 2 s.

Thirty nodes share all cores but one, and get 1.2 times the benchmark's queries that those can serve. The readers have
the same address, so they count as the same client. With CONTROL=1 the rate is a third of that. Give it four cores.
"""
import time

from busy_cores import longest_stop, sending
from cases import load, must
from harness import IS_CONTROL, expect, main
from overload import benchmark, capacity, start_with_a_graph

LIMIT_S, WATCH_S = 2, 12


def join(cluster, node, _):
    return cluster.query("SELECT (COUNT(*) AS ?n) { ?a :p ?b . ?b :p ?c . ?c :p ?d . ?d :p ?e FILTER(?a != ?e) }", node=node)


def case(cluster):
    start_with_a_graph(cluster, "--nodes", 30, "--shards", 14, "--set", "threads=1")
    load(cluster, "".join(f"<http://e/n{n}> <http://e/p> <http://e/n{(n * step + 1) % 300}> .\n"
                          for n in range(300) for step in (3, 7)))
    must(join(cluster, 1, 0))
    nodes = list(cluster.urls)
    rate = (0.4 if IS_CONTROL else 1.2) * capacity(cluster, lambda: benchmark(cluster, 200, 5).wait(), 1000)
    with sending(cluster, join, nodes, len(nodes), 0.3) as joins, benchmark(cluster, rate, WATCH_S + 4):
        time.sleep(3)
        stop = longest_stop([joins], nodes, WATCH_S)
    expect(stop <= LIMIT_S, f"at {rate:.0f} queries a second, a node answered none of its reader's joins for {stop:.1f} s")


main(case)
