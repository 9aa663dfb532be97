#!/usr/bin/env python3
"""A slow backup must not outrank a later one whose manifest names no cluster, as those of 0.2.0 do not."""
import re
import shutil
import signal
import subprocess

from cases import answer, insist, load, must, noise, start_small
from harness import expect, main


def case(cluster):
    def number():
        return must(cluster.query("ASK { ?s ?p ?o }")).headers["Hexad-Commit"]

    place = cluster.scratch / "place"
    start_small(cluster)
    load(cluster, noise(20000))
    before = number()
    slower = subprocess.Popen([cluster.binary, "backup", "--files", place])
    while number() == before and slower.poll() is None:
        pass
    slower.send_signal(signal.SIGSTOP)
    insist(cluster, "INSERT DATA { :new :is 1 }")
    cluster.hexad("backup", "--files", place, check=True)
    for manifest in list(place.glob("*.manifest")):
        manifest.rename(place / re.sub(r"-write-.*", ".manifest", manifest.name))
    slower.send_signal(signal.SIGCONT)
    assert slower.wait() == 0

    cluster.down()
    shutil.rmtree(cluster.dir)
    start_small(cluster)
    cluster.hexad("restore", place, check=True)
    expect(answer(cluster, "SELECT ?o { :new :is ?o }") == ["1"], "a restore lacks a write that was backed up")


main(case)
