#!/usr/bin/env python3
"""A large PUT must stay within `spill_bytes_max` on a node that holds no shard, or be refused. The peak is sampled."""
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import expect, http, main

LIMIT = 16 << 20


def bytes_beside_the_log(folder):
    return int(subprocess.run(["du", "-sb", "--exclude=log", folder], capture_output=True, check=False).stdout.split()[0])


def case(cluster):
    cluster.up("--nodes", 2, "--zones", 1, "--shards", 1, "--memory", "128MiB", "--set", f"spill_bytes_max={LIMIT}")
    node = next(node for node in cluster.urls if not any(cluster.folder(node).glob("shards/*")))
    pick = random.Random(0).randrange
    body = "".join(f"<e:{pick(100_000)}> <e:p{pick(30)}> <e:{pick(100_000)}> .\n" for _ in range(800_000))
    url, peak = f"{cluster.urls[node]}/store?graph=http://e/g", 0
    reply = ThreadPoolExecutor().submit(http, "PUT", url, body, {"Content-Type": "application/n-triples"})
    while not reply.done():
        peak = max(peak, bytes_beside_the_log(cluster.folder(node)))
        time.sleep(0.01)
    expect(peak <= LIMIT * 1.25, f"the update took {peak >> 20} MiB of disk, with a limit of {LIMIT >> 20} MiB")
    assert reply.result().status in (201, 422), reply.result()[:2]


main(case)
