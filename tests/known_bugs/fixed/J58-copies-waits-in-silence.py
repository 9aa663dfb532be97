#!/usr/bin/env python3
"""If no node has room for a further copy, `hexad cluster copies 2` must end, or say what it waits for."""
import json
import subprocess

from cases import load, must, noise, small_disks, start_small
from harness import expect, http, main, wait_until


def case(cluster):
    start_small(cluster, "--set", "voters_max=3", nodes=3)
    load(cluster, noise(5000))
    with small_disks("1m", *map(cluster.folder, (4, 5, 6))):
        cluster.up("--nodes", 6, "--only", "4,5,6")
        url = f"{cluster.urls[1]}/admin/cluster"
        assert wait_until(lambda: len(json.loads(must(http("GET", url)).text)["nodes"]) == 6, 60)
        try:
            cluster.hexad("cluster", "copies", 2, timeout=20)
        except subprocess.TimeoutExpired as waiting:
            expect(waiting.stdout or waiting.stderr, "after 20 s the command has neither ended nor said a word")


main(case)
