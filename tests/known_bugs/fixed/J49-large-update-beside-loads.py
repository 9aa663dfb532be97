#!/usr/bin/env python3
"""A large update must get its turn beside loads, and beside large updates on any node, none of which may fail."""
import threading
import time
from collections.abc import Callable

from cases import links, load, start_small
from harness import Cluster, expect, main
from rivals import LARGE_PART, LARGE_RIVAL, SLOW_PART
from service import ALLOWED, NO_ROWS, serve


def case(cluster: Cluster) -> None:
    done, successes = threading.Event(), list[bool]()

    def repeat(write: Callable[[], bool]) -> None:
        while not done.wait(0.3):
            successes.append(write())

    def take_a_while(_: object) -> object:
        time.sleep(4)
        return NO_ROWS

    start_small(cluster, *ALLOWED, "--set", "logged_quads_max=100", "--set", "threads=4", nodes=2)
    load(cluster, links(200))
    load(cluster, links(50_000), "--graph", "http://e/g")
    serve(take_a_while)
    file = cluster.file("more.nt", links(20_000))
    writes = [
        lambda: cluster.update(LARGE_RIVAL, node=1, wait=70).status == 204,
        lambda: cluster.update(LARGE_RIVAL, node=2, wait=70).status == 204,
        lambda: cluster.hexad("load", "--graph", "http://e/g", file).returncode == 0,
    ]
    rivals = [threading.Thread(target=repeat, args=[write]) for write in writes]
    for rival in rivals:
        rival.start()
    reply = cluster.update(f"{LARGE_PART}; {SLOW_PART}", timeout=50, wait=100)
    done.set()
    for rival in rivals:
        rival.join()
    expect(reply.status == 204, f"the large update gets a {reply.status}")
    expect(len(successes) >= len(rivals) and all(successes), f"the rivals' successes are {successes}")


main(case)
