#!/usr/bin/env python3
"""A node that wakes from a pause of six seconds answers a query with a 503, "the commit log has no leader", although it has one.

The query has most of its minute left, and the node is not the leader. CONTROL=1 pauses it for only two seconds.
"""
import os
import threading
import time

from harness import expect, main


def leaders(cluster):
    return [node["id"] for node in cluster.status() if node["leader"]]


def pause_a_follower(cluster):
    before, refusals, stop = leaders(cluster), [], threading.Event()
    node = next(node["id"] for node in cluster.status() if not node["leader"])

    def ask():
        while not stop.is_set():
            reply = cluster.query("ASK { ?s ?p ?o }", node=node)
            if reply.status == 503:
                refusals.append(reply.text)

    clients = [threading.Thread(target=ask) for _ in range(30)]
    for client in clients:
        client.start()
    time.sleep(0.5)
    cluster.pause(node)
    time.sleep(2 if os.environ.get("CONTROL") else 6)
    stop.set()
    cluster.wake(node)
    for client in clients:
        client.join()
    time.sleep(1)
    expect(not refusals or leaders(cluster) != before, f"queries were refused under an unchanged leader: {refusals[:1]}")


def case(cluster):
    cluster.up("--nodes", 6)
    assert cluster.update("INSERT DATA { :a :p :b }").status == 204
    for _ in range(8):
        pause_a_follower(cluster)


main(case)
