#!/usr/bin/env python3
"""Voters that took writes while they were out of inodes must start again once inodes are back.

CONTROL=1 leaves the inodes alone. FULL=1 starves only node 1. MIB is the memory. WAIT is the time between relief and restart.
"""
import contextlib
import itertools
import os
import re
import threading
import time

from cases import answer, insist, small_disks
from harness import expect, main

FULL = [] if os.environ.get("CONTROL") else [int(it) for it in os.environ.get("FULL", "1,2").split(",")]
MIB, WAIT = int(os.environ.get("MIB", "128")), int(os.environ.get("WAIT", "5"))


def case(cluster):
    with small_disks("2g,nr_inodes=1500", *map(cluster.folder, (1, 2, 3))):
        cluster.up("--nodes", 3, "--zones", 3, "--memory", f"{MIB}MiB")
        insist(cluster, "INSERT DATA { :s :is :kept }")
        relieved, names = threading.Event(), itertools.count()

        def starve():
            while not relieved.wait(0.01):
                for node in FULL:
                    with contextlib.suppress(OSError):
                        for name in names:
                            (cluster.folder(node) / f"filler-{name}").touch()

        (thread := threading.Thread(target=starve, daemon=True)).start()
        time.sleep(1)
        taken, end = set(), time.monotonic() + 30
        while len(taken) < MIB * 1.7 and time.monotonic() < end:
            n = str(next(names))
            if cluster.update(f'INSERT DATA {{ :n :n {n} . :s :t "{os.urandom(100000).hex()}" }}', node=3, timeout=3).status == 204:
                taken.add(n)
        relieved.set()
        thread.join()
        for node in FULL:
            for file in cluster.folder(node).glob("filler-*"):
                file.unlink()
        for n in range(WAIT):
            insist(cluster, f"INSERT DATA {{ :s :is {n} }}", node=3)
            time.sleep(1)
        sizes = [max(it.stat().st_size >> 20 for it in cluster.folder(n).glob("log/voter/*.segment")) for n in (1, 2, 3)]
        print(f"{len(taken)} writes, largest segments {sizes} MiB")
        cluster.down()
        up = cluster.up(check=False)
        if up.returncode:
            cluster.down()
            toml = cluster.dir / "cluster.toml"
            toml.write_text(re.sub(r"(?m)^memory *=.*", f'memory = "{MIB * 4}MiB"', toml.read_text()))
            print("with four times the memory, up exits with", cluster.up(check=False).returncode)
        kept = taken <= set(answer(cluster, "SELECT ?o { :n :n ?o }", 15, node=3, timeout=3) or [])
        expect(kept and not up.returncode, f"all writes kept: {kept}; a restart exits with {up.returncode}: {re.findall('over budget[^.]*', up.stderr)[:1]}")


main(case)
