#!/usr/bin/env python3
"""Two overlapping backups must both outrank that of an idle copy with higher commit numbers."""
import shutil
import signal
import subprocess

from cases import answer, insist, load, must, noise, start_small
from harness import expect, main


def case(cluster):
    place, other, aside = (cluster.scratch / name for name in ("place", "other", "aside"))

    def number():
        return int(must(cluster.query("ASK { ?s ?p ?o }")).headers["Hexad-Commit"])

    def swap():
        cluster.down()
        cluster.folder(1).rename(aside)
        other.rename(cluster.folder(1))
        aside.rename(other)
        cluster.up()

    start_small(cluster)
    load(cluster, noise(20000))
    cluster.down()
    shutil.copytree(cluster.folder(1), other)
    cluster.up()
    beyond = number() + (1 << 37)
    swap()
    while number() <= beyond:
        cluster.down()
        cluster.up()
    cluster.hexad("backup", "--files", place, check=True)
    swap()
    insist(cluster, "INSERT DATA { :new :is 1 }")

    before = number()
    slower = subprocess.Popen([cluster.binary, "backup", "--files", place])
    while number() == before and slower.poll() is None:
        pass
    slower.send_signal(signal.SIGSTOP)
    cluster.hexad("backup", "--files", place, check=True)
    slower.send_signal(signal.SIGCONT)
    assert slower.wait() == 0

    cluster.down()
    shutil.rmtree(cluster.dir)
    start_small(cluster)
    cluster.hexad("restore", place, check=True)
    expect(answer(cluster, "SELECT ?o { :new :is ?o }") == ["1"], "a restore lacks a write that the last two backups hold")


main(case)
