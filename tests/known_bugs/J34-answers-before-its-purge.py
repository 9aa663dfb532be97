#!/usr/bin/env python3
"""A node that missed a purge must answer no query while it has the old dictionary. The queries race with its purge."""
import threading
import time

from cases import answer, insist, links, load, must, noise, start_small
from harness import expect, http, main, wait_until


def case(cluster):
    start_small(cluster, nodes=3)
    load(cluster, links(200_000) + noise(5000) + '<http://e/donor> <http://e/name> "to be erased" .\n')
    assert answer(cluster, "SELECT * { :donor ?p ?o }", node=3)
    cluster.down()
    dictionary = max(cluster.folder(3).glob("shards/*/*.run"), key=lambda file: file.stat().st_size)
    cluster.up()
    cluster.kill(3)
    insist(cluster, "DELETE WHERE { :donor ?p ?o }")
    url = f"{cluster.urls[1]}/admin/purge"
    must(http("POST", url, b""))
    assert wait_until(lambda: all(line.startswith("node 3") for line in must(http("GET", url)).text.splitlines()), 60)
    assert dictionary.exists()

    threading.Thread(target=cluster.up, args=("--only", 3), daemon=True).start()
    deadline = time.monotonic() + 60
    while cluster.query("ASK { :s1 ?p ?o }", node=3).status != 200:
        assert time.monotonic() < deadline
        time.sleep(0.005)
    expect(not dictionary.exists(), "node 3 answered while its dictionary held the purged name")


main(case)
