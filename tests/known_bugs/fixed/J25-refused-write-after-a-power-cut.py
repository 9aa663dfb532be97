#!/usr/bin/env python3
"""A PUT that got a 412 must not be there after `recover --roll-back`.

It reaches only the leader's log, and a rival wins in the other zones. The old leader loses power within an append to
its note, and its zone is recovered alone. The cut must come before the others elect a leader, which is a race.
"""
import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

from cases import answer, files_with, filter_packets, must, noise, start_small
from harness import expect, http, main, wait_until


def put(cluster, node, author, headers):
    body = f'<http://e/s> <http://e/by> "{author}" .\n{noise(1)}'
    return http("PUT", f"{cluster.urls[node]}/store?graph=http://e/g", body, {"Content-Type": "text/turtle", **headers})


def case(cluster):
    start_small(cluster, "--set", "voters_max=3", nodes=6)
    must(put(cluster, 1, "first", {}))
    unchanged = {"If-Match": must(http("GET", f"{cluster.urls[1]}/store?graph=http://e/g")).headers["ETag"]}
    nodes = cluster.status()
    leader = next(node for node in nodes if node["leader"])
    kept = [node["id"] for node in nodes if node["zone"] == leader["zone"]]
    lost = [node for node in cluster.urls if node not in kept]
    loser, winner = (node for node in nodes if node["id"] in lost and not node["voter"])
    log = cluster.folder(leader["id"]) / "log"

    # Heartbeats pass, and entries do not.
    filter_packets(f"ip saddr {leader['address']} meta length > 1000 drop")
    refusal = ThreadPoolExecutor().submit(put, cluster, loser["id"], "refused", unchanged)
    assert wait_until(lambda: files_with(log, b"refused"), 10)
    os.kill(loser["pid"], signal.SIGSTOP)
    cluster.cut(kept, lost)
    assert wait_until(lambda: put(cluster, winner["id"], "rival", unchanged).status in (200, 204, 412), 30)
    cluster.wake(loser["id"])
    assert refusal.result().status == 412, refusal.result()[:2]

    cluster.kill(*cluster.urls)
    cluster.heal()
    for node in lost:
        shutil.rmtree(cluster.folder(node))
    note = (log / "voter/synced").read_bytes()
    (log / "voter/synced").write_bytes(note + note[-56:][:20])  # The beginning of one more record.
    cluster.hexad("recover", "--dir", cluster.dir, "--give-up-absent", "--roll-back", check=True)
    cluster.up("--only", ",".join(map(str, kept)))
    authors = answer(cluster, "SELECT ?by { GRAPH :g { :s :by ?by } }", node=kept[0])
    assert authors is not None
    expect("refused" not in authors, "a PUT that got a 412 is there after the recovery")


main(case)
