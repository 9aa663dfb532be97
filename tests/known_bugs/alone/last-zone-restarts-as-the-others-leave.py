#!/usr/bin/env python3
"""The node that stays alone restarts in the seconds between the others' loss of their votes and their leaving.
Writes must pause for "a few seconds", not for a whole second check of its files.

CONTROL=1 leaves the restart out. The slow `copy_bytes_per_second` stands for a large shard.
"""
import os
import subprocess
import time

from cases import keep_files_in_memory, load, noise, start_small
from harness import expect, main, wait_until


def case(cluster):
    keep_files_in_memory(cluster)
    start_small(cluster, "--set=copy_bytes_per_second=300000", "--set=flush_interval=300ms", nodes=3)
    load(cluster, noise(8000))
    time.sleep(3)
    subprocess.Popen([cluster.binary, "cluster", "retire", "--dir", cluster.dir, "--fewer-zones", "2", "3"],
                     stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    assert wait_until(lambda: sum(bool(it.get("voter")) for it in cluster.status()) == 1, 120)
    began, replies = time.monotonic(), []
    if not os.environ.get("CONTROL"):
        cluster.kill(1)
        cluster.up("--only", 1, check=False)
    assert wait_until(lambda: replies.append(cluster.update("INSERT DATA { :a :b 1 }", timeout=3)) or replies[-1].status == 204, 120)
    paused = time.monotonic() - began
    print(f"writes paused for {paused:.0f} s", replies[0][:2])
    expect(paused < 15, f"writes pause for {paused:.0f} s")


main(case)
