#!/usr/bin/env python3
"""Beside three busy processes on its core, an export must end within one and a half times what a fair share would take."""
import math
import os
import subprocess
import sys
from pathlib import Path

from cases import links, load, must, start_small
from harness import expect, main

SPINNERS = 3


def cpu_seconds(pid):
    user, system = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def case(cluster):
    def export(seconds):
        return cluster.query("SELECT * { ?s ?p ?o } ORDER BY MD5(STR(?s))", timeout=seconds, wait=seconds + 30)

    start_small(cluster)
    load(cluster, links(300_000))
    core, pid = max(os.sched_getaffinity(0)), cluster.status()[0]["pid"]
    subprocess.run(["taskset", "-apc", str(core), str(pid)], check=True, capture_output=True)
    began = cpu_seconds(pid)
    must(export(60))
    seconds = math.ceil((cpu_seconds(pid) - began) * (SPINNERS + 1) * 1.5)
    spin = ["taskset", "-c", str(core), sys.executable, "-c", "while True: pass"]
    spinners = [subprocess.Popen(spin) for _ in range(SPINNERS)]
    try:
        reply = export(seconds)
    finally:
        for spinner in spinners:
            spinner.kill()
    expect(reply.status == 200, f"the export got {reply.status} within {seconds} s")


main(case)
