#!/usr/bin/env python3
"""A large update must commit during a split, as a small one does. A frozen replica makes the split last."""
import json
import os
import signal
import subprocess

from cases import insist, links, load, start_small
from harness import expect, http, main


def shards(cluster):
    return json.loads(http("GET", f"{cluster.urls[1]}/admin/shards").text)


def is_splitting(cluster):
    return any(shard["splitting"] for shard in shards(cluster))


def case(cluster):
    start_small(cluster, "--shards", 4, "--set", "logged_quads_max=100", nodes=3)
    load(cluster, links(400_000))
    load(cluster, links(200), "--graph", "http://e/g")
    for shard in shards(cluster):  # The next one, if the replica was done before it froze.
        pid = next(node["pid"] for node in cluster.status()[1:] if not node["leader"])
        split = subprocess.Popen([cluster.binary, "cluster", "split", shard["shard"]], stderr=subprocess.DEVNULL)
        while not is_splitting(cluster) and split.poll() is None:
            pass
        os.kill(pid, signal.SIGSTOP)
        insist(cluster, "INSERT DATA { [] :is :small }")
        reply = cluster.update("INSERT { [] :is ?s } WHERE { GRAPH :g { ?s ?p ?o } }", timeout=10)
        has_lasted = is_splitting(cluster)
        os.kill(pid, signal.SIGCONT)
        expect("is splitting" not in reply.text, f"the large update gets a {reply.status}: {reply.text}")
        if has_lasted and reply.status == 204:
            return
        split.wait(60)
    raise RuntimeError("no split lasted")


main(case)
