#!/usr/bin/env python3
"""A restore that refuses a damaged backup must change nothing, so the cluster must still take bands of its own."""
import shutil

from cases import start_small
from harness import expect, main


def sample(cluster, *hosts):
    lines = (f'<http://{host}.example/{n}> <http://e/p> "{host} {n}" .\n' for host in hosts for n in range(15_000))
    return cluster.file("sample.nt", "".join(lines))


def case(cluster):
    backups = cluster.scratch / "backups"
    start_small(cluster, "--shards", 4)
    for command in ["cluster", "bands"], ["load"]:
        cluster.hexad(*command, sample(cluster, "genes", "drugs"), check=True)
    cluster.hexad("backup", "--files", backups, check=True)
    cluster.down()
    shutil.rmtree(cluster.dir)
    max(backups.glob("chunks/*/*"), key=lambda chunk: chunk.stat().st_size).write_text("damaged")

    start_small(cluster, "--shards", 4)
    assert cluster.hexad("restore", backups).returncode == 1
    done = cluster.hexad("cluster", "bands", sample(cluster, "books", "films", "songs"))
    expect(done.returncode == 0, f"after the refused restore: {done.stderr}")


main(case)
