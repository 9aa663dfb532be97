#!/usr/bin/env python3
"""A recovered zone must stop when it meets old nodes that have a later write, also if it has been upgraded since.

The cluster has tokens and no certificates. In format 15 each of its machines has made a `peers.key` of its own.
"""
import json
import os
import shutil
import subprocess

from cases import answer, insist, unpack
from harness import expect, http, main, wait_until
from sign_in import bearer

QUERY = "SELECT ?n { :write :number ?n }"


def case(cluster):
    def place(node):
        return "--config", cluster.scratch / f"machine-{node}/cluster.toml", "--dir", old / f"cluster/node-{node}"

    def start(*nodes):
        for node in nodes:
            running[node] = subprocess.Popen([cluster.binary, "node", "--id", str(node), *place(node)])

    def serve(*nodes):
        start(*nodes)
        assert wait_until(lambda: all(http("GET", f"{cluster.urls[it]}/ready").status == 200 for it in nodes), 60)

    def stop(*nodes):
        for node in nodes:
            running[node].kill()
            running[node].wait()

    old, running = cluster.scratch / "old", {}
    unpack("format-15/hubs_tokens_keys", old)
    facts = json.loads((old / "facts.json").read_text())
    os.environ["HEXAD_TOKEN"], admin = facts["admin_token"], bearer(facts["admin_token"])
    for node in 1, 2, 3:
        cluster.urls[node] = f"http://127.0.0.{node}:{facts['port']}"
        (machine := cluster.scratch / f"machine-{node}").mkdir()
        shutil.copy(old / "cluster/cluster.toml", machine)
    serve(1, 2, 3)
    insist(cluster, "INSERT DATA { :write :number 1 }", headers=admin)
    stop(1)
    insist(cluster, "INSERT DATA { :write :number 2 }", headers=admin, node=2)
    stop(2, 3)

    report = cluster.file("report.json", cluster.hexad("recover", *place(1), "--report", check=True).stdout)
    cluster.hexad("recover", *place(1), "--give-up-absent", report, check=True)
    serve(1)
    cluster.hexad("cluster", "upgrade", "--endpoint", cluster.urls[1], check=True)
    stop(1)
    serve(1)
    assert answer(cluster, QUERY, headers=admin) is not None

    start(2, 3)
    wait_until(lambda: running[1].poll() is not None, 20)
    rows = cluster.rows(QUERY, headers=admin)
    stopped = [node for node in running if running[node].poll() is not None]
    stop(*running)
    expect(not isinstance(rows, list), f"nodes {stopped} stopped, and the recovered one answers {rows} without write 2")


main(case)
