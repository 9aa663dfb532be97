#!/usr/bin/env python3
"""P61: full disks serve reads, also after a power cut that tore one voter's last append to its segment.

CONTROL=1 leaves the segment whole.
"""
import os
import subprocess

from cases import must, small_disks, start_small
from harness import expect, main, wait_until


def case(cluster):
    with small_disks("200m", *map(cluster.folder, (1, 2, 3))):
        start_small(cluster, nodes=3)
        must(cluster.update("INSERT DATA { :s :is :kept }"))
        segments = lambda: sorted((cluster.folder(1) / "log/voter").glob("*.segment"))
        assert wait_until(lambda: segments() and segments()[-1].stat().st_size >= 20, 60)
        cluster.kill(1, 2, 3)
        if not os.environ.get("CONTROL"):
            with open(segments()[-1], "r+b") as file:
                file.write(file.read()[:20])
        subprocess.run(["cp", "--sparse=never", "/dev/zero", cluster.folder(1) / "filler"], check=False)
        cluster.up("--only", "1,2,3")
        is_served = lambda: cluster.rows("SELECT ?o { :s :is ?o }", node=3, timeout=3) == [":kept"]
        was_served = wait_until(is_served, 20)
        (cluster.folder(1) / "filler").unlink()
        assert wait_until(is_served, 120)
    expect(was_served, "no reads until the disk has room")


main(case)
