#!/usr/bin/env python3
"""Writes go on while two of three voters have bytes but no inodes, since a log's last segment can still grow."""
import contextlib
import itertools
import time

from cases import insist, small_disks, start_small
from harness import expect, main


def case(cluster):
    with small_disks("200m,nr_inodes=2000", *map(cluster.folder, (1, 2, 3))):
        start_small(cluster, nodes=3)
        insist(cluster, "INSERT DATA { :s :is :kept }")
        names, statuses = itertools.count(), []
        for number in range(50):
            # Again and again, since a node gives inodes back.
            for node in 1, 2:
                with contextlib.suppress(OSError):
                    for name in names:
                        (cluster.folder(node) / f"filler-{name}").touch()
            statuses.append(cluster.update(f"INSERT DATA {{ :s :is {number} }}", node=3, timeout=2).status)
            time.sleep(0.2)
    expect(set(statuses) == {204}, f"writes get {statuses}")


main(case)
