#!/usr/bin/env python3
"""The entry that begins a split is damaged in every log, long after the stores have synced it. Five later writes are intact in every log,
so `hexad recover` must keep them."""
from harness import *
from voters import *


def case(cluster):
    cluster.up("--nodes", 3, "--set", "flush_interval=1h")
    writes = Writes(cluster)
    writes.make("first", padding="MARK")
    cluster.hexad("cluster", "split", "--endpoint", cluster.urls[1], "0000-4096", check=True, timeout=60)
    cluster.down()
    cluster.up()
    time.sleep(1)
    for number in range(5):
        writes.make(f"new{number}")
    cluster.kill(1, 2, 3)
    for path in cluster.dir.glob("node-*/log/voter/*.segment"):
        content = bytearray(path.read_bytes())
        next_frame = content.index(b"\xf8hxl", content.rindex(b"MARK"))
        content[next_frame + 20] ^= 1
        path.write_bytes(content)
    if cluster.hexad("recover", "--dir", cluster.dir).returncode:
        print("refused without --roll-back", flush=True)
        cluster.hexad("recover", "--dir", cluster.dir, "--roll-back", check=True)
    writes.come_back("after the recovery")


main(case)
