#!/usr/bin/env python3
"""P171: a voter that returns to a trimmed log must get its shard again if its disk has room for the copy once the old log is gone.

Node 1 has 49 MiB of old log, and 16 MiB less free than a copy asks for. CONTROL=1 leaves it 50 MiB more.
"""
import contextlib
import os
import shutil
import subprocess
import time

from cases import insist, keep_files_in_memory, load, noise, small_disks, start_small
from harness import expect, http, main, wait_until

# The first stands for 512 MiB of writes.
SETTINGS = "log_retained_bytes=60000000 history=2s query_time_max=5s flush_interval=1s"


def case(cluster):
    def segments(node):
        return sorted(file.name for file in (cluster.folder(node) / "log/voter").glob("*.segment"))

    def write(mib):
        for _ in range(mib):
            insist(cluster, f"INSERT DATA {{ {noise(500)} }}", node=3)

    def shard_mib(node):
        return sum(file.stat().st_size for file in cluster.folder(node).glob("shards/*/*")) >> 20

    def free_mib():
        return shutil.disk_usage(cluster.folder(1)).free >> 20

    keep_files_in_memory(cluster)
    with small_disks("400m", cluster.folder(1)):
        start_small(cluster, *[f"--set={setting}" for setting in SETTINGS.split()], nodes=3)
        load(cluster, noise(25000))
        cluster.pause(2)
        write(45)
        cluster.kill(1)
        cluster.wake(2)
        last, [old] = segments(1)[-1], (cluster.folder(1) / "shards").iterdir()
        while min(segments(2)[0], segments(3)[0]) <= last:
            write(5)
        time.sleep(8)
        left = min(shard_mib(2), shard_mib(3)) * 5 // 4 - 16 + 50 * bool(os.environ.get("CONTROL"))
        print("shards:", [shard_mib(node) for node in (1, 2, 3)], "free:", left)
        subprocess.run(["fallocate", "-l", f"{free_mib() - left}M", cluster.folder(1) / "lost+found"], check=True)
        with contextlib.suppress(subprocess.TimeoutExpired):
            cluster.up("--only", "1", check=False, timeout=4)
        is_copied = wait_until(lambda: not old.exists(), 45)
        print(cluster.hexad("cluster", "status", "--dir", cluster.dir).stdout, sorted(os.listdir(cluster.folder(1) / "log/voter")))
        if not is_copied and os.environ.get("WRITE"):
            write(int(os.environ["WRITE"]))
            is_copied = wait_until(lambda: not old.exists(), 20)
        expect(is_copied, f"node 1 has no copy of its shard, {free_mib()} MiB free, and /ready gives {http('GET', cluster.urls[1] + '/ready').status}")


main(case)
