#!/usr/bin/env python3
"""A node whose disk is full answers queries, so it must also give a dump to another disk."""
import subprocess

from cases import answer, must, noise, small_disks, start_small
from harness import expect, main, wait_until


def case(cluster):
    with small_disks("300m", cluster.dir):
        start_small(cluster)
        must(cluster.update("INSERT DATA { :s :is :kept }"))
        subprocess.run(["cp", "--sparse=never", "/dev/zero", cluster.dir / "logs/filler"], check=False)
        assert wait_until(lambda: cluster.update(f"INSERT DATA {{ {noise(100)} }}", timeout=3).status == 503, 60)
        assert answer(cluster, "SELECT ?o { :s :is ?o }") == [":kept"]
        done = cluster.hexad("dump", cluster.scratch / "dump.nq")
    expect(done.returncode == 0, f"the dump fails: {done.stderr}")
    assert "kept" in (cluster.scratch / "dump.nq").read_text()


main(case)
