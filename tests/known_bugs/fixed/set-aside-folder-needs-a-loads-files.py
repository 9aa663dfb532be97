#!/usr/bin/env python3
"""A zone that acknowledged a load must recover it, also if one of its replicas has since been copied afresh.

The zone is nodes 1 and 4. Node 4 has staged the load's files, but its shard's folder takes no writes. Then the zone dies and
misses a purge, and only node 4 comes back.
"""
import contextlib
import shutil
import subprocess

from cases import answer, insist, links, load, start_small
from harness import expect, main, wait_until


def case(cluster):
    def start(nodes):
        with contextlib.suppress(subprocess.TimeoutExpired):
            cluster.up("--only", nodes, check=False, timeout=5)

    start_small(cluster, "--set=voters_max=3", nodes=6)
    load(cluster, links(100))
    cluster.kill(6)
    [store] = (cluster.folder(4) / "shards").iterdir()
    subprocess.run(["mount", "--bind", "-o", "ro", store, store], check=True)
    load(cluster, links(100_000).replace("cites", "knows"))
    cluster.kill(1, 4)
    subprocess.run(["umount", "--lazy", store], check=True)
    start("6")

    insist(cluster, 'INSERT DATA { :a :b "secret" }', node=2)
    insist(cluster, 'DELETE DATA { :a :b "secret" }', node=2)
    with contextlib.suppress(subprocess.TimeoutExpired):
        cluster.hexad("purge", "--endpoint", cluster.urls[2], timeout=12)
    start("4")
    wait_until(lambda: not any((cluster.folder(4) / "loads").iterdir()), 15)

    cluster.kill(*cluster.urls)
    for lost in 2, 3, 5, 6:
        shutil.rmtree(cluster.folder(lost))
    recovery = cluster.hexad("recover", "--dir", cluster.dir, "--give-up-absent", "--roll-back")
    expect(recovery.returncode == 0, f"the zone cannot be recovered: {recovery.stderr}")
    start("1,4")
    count = answer(cluster, "SELECT (COUNT(*) AS ?n) { ?s :knows ?o }")
    expect(count == ["100000"], f"the zone recovers {count} of the 100000 triples that it acknowledged")


main(case)
