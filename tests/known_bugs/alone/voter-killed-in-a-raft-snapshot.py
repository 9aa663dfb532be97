#!/usr/bin/env python3
"""A voter is killed between renaming its segments and writing a Raft snapshot, and is started again. Its zone still recovers its writes.

strace only times the SIGKILL.
"""
import contextlib
import shutil
import subprocess
import time

from cases import answer, insist, keep_files_in_memory, load, noise, start_small
from harness import expect, main, wait_until


def case(cluster):
    def start(nodes):
        with contextlib.suppress(subprocess.TimeoutExpired):
            cluster.up("--only", nodes, check=False, timeout=5)

    def first_segment(node):
        return min((file.name for file in (cluster.folder(node) / "log/voter").glob("*.segment")), default="~")

    keep_files_in_memory(cluster)
    # The two settings stand for 512 MiB of writes, and for a shard that takes a while to copy.
    start_small(cluster, "--set=log_retained_bytes=200000", "--set=copy_bytes_per_second=20000", nodes=3)
    load(cluster, noise(2000))
    first = first_segment(1)
    for _ in range(30):
        insist(cluster, f"INSERT DATA {{ {noise(20)} }}", node=3)
    assert wait_until(lambda: first_segment(1) > first, 60)
    time.sleep(3)
    cluster.pause(2)
    for n in range(20):
        insist(cluster, f"INSERT DATA {{ :s :kept {n} }}", node=3)
    cluster.kill(1)
    cluster.wake(2)

    own = first_segment(1)
    for _ in range(30):
        insist(cluster, f"INSERT DATA {{ {noise(20)} }}", node=3)
    assert wait_until(lambda: min(first_segment(2), first_segment(3)) > own, 120), "the log is not trimmed"
    time.sleep(2)
    voter = cluster.folder(1) / "log/voter"
    cluster.pause(2, 3)
    start("1")
    [pid] = [node["pid"] for node in cluster.status() if node["id"] == 1]
    subprocess.Popen(["strace", "-fqq", "-o/dev/null", f"-p{pid}", "-P", voter / "base.tmp", "-einject=openat:signal=KILL"])
    time.sleep(2)
    cluster.wake(2, 3)
    assert wait_until(lambda: any(voter.glob("*.replaced*")) or first_segment(1) != own, 30)
    time.sleep(1)
    cluster.kill(1)
    start("1")
    time.sleep(3)

    cluster.kill(1, 2, 3)
    for lost in 2, 3:
        shutil.rmtree(cluster.folder(lost))
    recovery = cluster.hexad("recover", "--dir", cluster.dir, "--give-up-absent", "--roll-back")
    expect(recovery.returncode == 0, f"the zone cannot be recovered: {recovery.stderr}")
    start("1")
    count = answer(cluster, "SELECT (COUNT(*) AS ?n) { :s :kept ?o }")
    expect(count == ["20"], f"node 1 recovers {count} of the 20 writes that it acknowledged")


main(case)
