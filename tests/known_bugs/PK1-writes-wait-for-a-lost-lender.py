#!/usr/bin/env python3
"""Writes may stop for at most 2 s if a zone is lost while a node of another one fetches a load that it has missed.

Node 1 is cut off when the load begins, and is back before it commits. It may ask either other node for the files, so
each is cut off in turn. With CONTROL=1 node 1 misses nothing.
"""
import itertools
import signal
import subprocess
import time

from busy_cores import sending, write
from cases import keep_files_in_memory, links, start_small
from harness import IS_CONTROL, expect, main, wait_until

LIMIT_S, ROUNDS = 2, 6


def heal(cluster):
    cluster.heal()
    assert wait_until(lambda: all(node["state"] == "ready" for node in cluster.status()), 60)


def held_load(cluster, entry, graph):
    """A loader that is paused once it has begun to send its sorted files."""

    def staged():
        return set(cluster.folder(entry).glob("loads/*/*/spo"))

    earlier, file = staged(), cluster.file("data.nt", links(300_000))
    loader = subprocess.Popen([cluster.binary, "load", "--quiet", "--threads=1", "--graph", graph,
                               "--endpoint", cluster.urls[entry], file])
    while staged() <= earlier and loader.poll() is None:
        time.sleep(0.002)
    loader.send_signal(signal.SIGSTOP)
    return loader


def case(cluster):
    keep_files_in_memory(cluster)
    start_small(cluster, nodes=3)
    for number, (lost, entry) in zip(range(ROUNDS), itertools.cycle([(2, 3), (3, 2)])):
        if not IS_CONTROL:
            cluster.cut([1], [2, 3])
            time.sleep(1)
        loader = held_load(cluster, entry, f"http://e/g{number}")
        heal(cluster)
        with sending(cluster, write, [entry], 1, 0.02) as writes:
            time.sleep(1)
            cluster.cut([lost], [1, entry])
            time.sleep(1)
            began = time.monotonic()
            loader.send_signal(signal.SIGCONT)
            wait_until(lambda loader=loader: loader.poll() is not None, 20)
            time.sleep(4)
            times = [began, *(end for _, _, end in writes if end > began), time.monotonic()]
            heal(cluster)
        loader.wait()
        stop = max(later - earlier for earlier, later in itertools.pairwise(times))
        has_waited = "cannot fetch a file of a load" in (cluster.dir / "logs/1.log").read_text()
        expect(stop <= LIMIT_S or not has_waited, f"writes stopped for {stop:.1f} s while node 1 asked node {lost}")


main(case)
