#!/usr/bin/env python3
"""A node that is started on format 12's folder of another cluster with the same name must stop, and change nothing."""
from cases import unpack
from harness import expect, main


def case(cluster):
    unpack("bca937f/stopped", cluster.scratch / "old")
    config, folder = (cluster.scratch / "old/cluster" / name for name in ("cluster.toml", "node-3"))
    cluster.up("--config", config)
    cluster.kill(3)
    before = {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}
    done = cluster.hexad("node", "--config", config, "--id", 3, "--dir", folder, timeout=90)
    changed = [file.name for file in before if not file.exists() or file.read_bytes() != before[file]]
    expect(not changed, f"the node changed {changed}, and then said: {done.stderr[-200:]}")


main(case)
