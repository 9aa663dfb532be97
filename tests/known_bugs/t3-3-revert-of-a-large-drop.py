#!/usr/bin/env python3
"""A revert must undo a DROP of any size. `spill_bytes_max` is scaled down, and the graph with it."""
from cases import links, load, must, start_small
from harness import expect, main


def case(cluster):
    start_small(cluster, "--set", f"spill_bytes_max={1 << 20}")
    load(cluster, links(400_000), "--graph", "http://e/g")
    done = cluster.hexad("revert", must(cluster.update("DROP GRAPH :g")).headers["Hexad-Commit"])
    expect("spill_bytes_max" not in done.stderr, f"the revert is refused: {done.stderr}")
    assert done.returncode == 0, done.stderr


main(case)
