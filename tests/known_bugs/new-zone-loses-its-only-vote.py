#!/usr/bin/env python3
"""The first zone must not get all votes back when the only voter of a second dies while the votes move.

One vote moves at each review. A long `review_interval` leaves the time to kill it between two.
"""
from harness import expect, main, wait_until


def case(cluster):
    def is_logged(voter):
        return any(f'"node":4,"voter":{voter}' in log.read_text() for log in cluster.dir.glob("logs/*.log"))

    settings = "--set", "dead_after=5s", "--set", "review_interval=10s"
    cluster.up("--nodes", 3, "--zones", 1, "--memory", "128MiB", *settings)
    cluster.up("--nodes", 4, "--zones", 2, "--only", 4)
    assert wait_until(lambda: is_logged("true"), 90)
    cluster.kill(4)
    expect(not wait_until(lambda: is_logged("false"), 90), "the second zone has lost its only vote")


main(case)
