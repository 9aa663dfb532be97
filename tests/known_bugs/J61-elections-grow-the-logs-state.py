#!/usr/bin/env python3
"""The commit log's state must not grow with each election. A lone node holds one at each start."""
from cases import insist, purge, start_small
from harness import expect, main

ELECTIONS = 20


def size_after(cluster, elections):
    for number in range(ELECTIONS):
        if number < elections:
            cluster.down()
            cluster.up()
        insist(cluster, "INSERT DATA { :s :p 1 }")
    insist(cluster, "DELETE DATA { :s :p 1 }")
    purge(cluster)  # It ends the history, and has the log store its state.
    return (cluster.folder(1) / "log/voter/base").stat().st_size


def case(cluster):
    start_small(cluster, "--set", "founding_delay=0s")
    first, calm, last = (size_after(cluster, elections) for elections in (0, 0, ELECTIONS))
    growth = (last - calm - (calm - first)) / ELECTIONS
    expect(growth < 8, f"each election added {growth} bytes: the state had {first}, then {calm}, and after them {last}")


main(case)
