#!/usr/bin/env python3
"""A trial on a current copy of the folders must not take the original's place for backups."""
import shutil

from cases import insist, start_small
from harness import expect, main


def case(cluster):
    place, original = cluster.scratch / "place", cluster.scratch / "original"
    start_small(cluster)
    insist(cluster, "INSERT DATA { :s :is :kept }")
    cluster.hexad("backup", "--files", place, check=True)
    cluster.down()
    cluster.folder(1).rename(original)
    shutil.copytree(original, cluster.folder(1))
    cluster.up()
    insist(cluster, "INSERT DATA { :s :is :trial }")
    cluster.hexad("backup", "--files", place)
    cluster.down()
    shutil.rmtree(cluster.folder(1))
    original.rename(cluster.folder(1))
    cluster.up()
    done = cluster.hexad("backup", "--files", place)
    expect("lacks commits" not in done.stderr, f"the original is refused: {done.stderr}")
    assert done.returncode == 0, done.stderr


main(case)
