#!/usr/bin/env python3
"""A node that stalls now and then has missed a bulk load. It must become ready while further loads go on."""
import threading

from harness import *


def triples(predicate, count):
    return "".join(f'<http://e/{predicate}{n}> <http://e/{predicate}> "{predicate} {n}" .\n' for n in range(count))


def case(cluster):
    cluster.up("--nodes", 3, "--shards", 1, "--set", "copy_bytes_per_second=300000")
    cluster.hexad("load", "--endpoint", cluster.urls[1], cluster.file("base.nt", triples("base", 50_000)), check=True)
    release = cluster.file("release.nt", triples("release", 15_000))
    statuses = []

    def keep_loading():
        while True:
            statuses.append(cluster.hexad("load", "--endpoint", cluster.urls[1], "--replace", "--graph", "http://e/g", release).returncode)
            time.sleep(1)

    def keep_stalling():
        while True:
            time.sleep(4)
            cluster.pause(3)
            time.sleep(1.5)
            cluster.wake(3)

    cluster.kill(3)
    threading.Thread(target=keep_loading, daemon=True).start()
    assert wait_until(lambda: statuses.count(0) >= 3, 60)
    cluster.up("--only", 3, check=False)
    threading.Thread(target=keep_stalling, daemon=True).start()
    is_ready = wait_until(lambda: all(node["state"] == "ready" for node in cluster.status()), 45)
    copies = (cluster.dir / "logs/3.log").read_text().count('"took"')
    expect(is_ready, f"node 3 was not ready after 45 s and {copies} finished copies of its shard")


main(case)
