#!/usr/bin/env python3
"""P61: a voter that goes on from its note's copy starts on a disk that has bytes, but no inodes left.

All nodes are killed amid a write, and the leader's note loses its last records.
"""
import contextlib
import itertools
import subprocess

from cases import answer, insist, small_disks, start_small
from harness import expect, main, wait_until

RECORD_BYTES = 56


def case(cluster):
    with small_disks("200m,nr_inodes=2000", *map(cluster.folder, (1, 2, 3))):
        start_small(cluster, nodes=3)
        while True:
            for _ in range(3):
                insist(cluster, "INSERT DATA { :s :is :kept }")
            leaders = []
            assert wait_until(lambda leaders=leaders: leaders.extend(it["id"] for it in cluster.status() if it["leader"]) or leaders, 60)
            leader = leaders[0]
            others = [node for node in (1, 2, 3) if node != leader]
            cluster.pause(*others)
            cluster.update("INSERT DATA { :s :was :kept }", node=leader, wait=2)
            cluster.kill(1, 2, 3)
            note, copy = (cluster.folder(leader) / "log/voter" / name for name in ("synced", "last-synced"))
            # A kill between the two leaves an old copy, which is another case.
            if copy.exists() and note.read_bytes()[-RECORD_BYTES:] == copy.read_bytes():
                break
            cluster.up("--only", "1,2,3")
        with open(note, "r+b") as file:
            file.seek(-4 * RECORD_BYTES, 2)
            file.write(bytes(4 * RECORD_BYTES))
        with contextlib.suppress(OSError):
            for number in itertools.count():
                (cluster.folder(leader) / f"filler-{number}").touch()
        with contextlib.suppress(subprocess.TimeoutExpired):
            cluster.up("--only", "1,2,3", check=False, timeout=10)
        rows = answer(cluster, "SELECT ?o { :s :is ?o }", node=others[0], timeout=3)
    expect(rows == [":kept"], f"the cluster answers {rows} while a disk has no inodes")


main(case)
