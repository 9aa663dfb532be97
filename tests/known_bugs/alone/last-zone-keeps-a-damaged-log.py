#!/usr/bin/env python3
"""`retire` down to one zone gives up two sound commit logs, although the one that stays has damage that nobody has read.

CONTROL=1 leaves the damage out, and CONTROL=stay the retirement. All settings are the defaults.
"""
import os
import shutil
import time

from cases import answer, keep_files_in_memory, must, start_small
from harness import expect, main

CONTROL = os.environ.get("CONTROL")


def case(cluster):
    keep_files_in_memory(cluster)
    start_small(cluster, nodes=3)
    for n in range(100):
        must(cluster.update(f"INSERT DATA {{ :s :kept {n} }}"))
    time.sleep(1)
    if CONTROL != "1":
        with open(min(cluster.folder(1).glob("log/voter/*.segment")), "r+b") as file:
            file.seek(3000)
            file.write(b"rot")
    if CONTROL != "stay":
        done = cluster.hexad("cluster", "retire", "--dir", cluster.dir, "--fewer-zones", 2, 3, check=True)
        assert "their folders can be deleted" in done.stdout
        for node in (2, 3):
            shutil.rmtree(cluster.folder(node))
    for n in range(100, 120):
        must(cluster.update(f"INSERT DATA {{ :s :kept {n} }}"))
    cluster.kill(1)
    up = cluster.up(check=False)
    if up.returncode:
        print(up.stderr.splitlines()[-1])
        for flags in ([], ["--give-up-absent"], ["--give-up-absent", "--roll-back"]):
            done = cluster.hexad("recover", "--dir", cluster.dir, *flags)
            print(flags, done.returncode, done.stdout, done.stderr)
            if not done.returncode:
                break
        cluster.up(check=False)
    count = answer(cluster, "SELECT (COUNT(*) AS ?n) { :s :kept ?o }", 20)
    expect(count == ["120"] and not up.returncode, f"a restart exits with {up.returncode}, and {count} of 120 writes are left")


main(case)
