#!/usr/bin/env python3
"""A copy of a cluster's folders must not make the original's latest backup, however many commits it has made."""
import shutil

from cases import insist, must, start_small
from harness import expect, main, wait_until


def commit(cluster, triple):
    return int(must(cluster.update(f"INSERT DATA {{ {triple} }}")).headers["Hexad-Commit"])


def case(cluster):
    backups, copy = cluster.scratch / "backups", cluster.scratch / "copy"
    start_small(cluster)
    insist(cluster, "INSERT DATA { :s :in :both }")
    cluster.pause(1)
    shutil.copytree(cluster.folder(1), copy)
    cluster.wake(1)

    insist(cluster, "INSERT DATA { :s :in :original }")
    cluster.hexad("backup", "--files", backups, check=True)
    latest = commit(cluster, ":s :after :backup")
    cluster.down()
    shutil.rmtree(cluster.folder(1))
    copy.rename(cluster.folder(1))

    def has_passed():
        """Each election skips a random count of numbers."""
        cluster.down()
        cluster.up()
        return commit(cluster, "[] :in :copy") > latest

    assert wait_until(has_passed, 120)
    done = cluster.hexad("backup", "--files", backups)
    expect(done.returncode != 0, "the copy's backup is the latest, although it lacks a triple of the one before")


main(case)
