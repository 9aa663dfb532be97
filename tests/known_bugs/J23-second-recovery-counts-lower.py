#!/usr/bin/env python3
"""A later recovery must count above an earlier one, also if the whole cluster's folder was put back.

Each draws its numbers. Twelve are in order by chance once in 479 million times.
"""
import shutil

from cases import insist, start_small
from harness import expect, main


def case(cluster):
    start_small(cluster)
    insist(cluster, "INSERT DATA { :a :b 0 }")
    cluster.down()
    old, last = shutil.copytree(cluster.dir, cluster.scratch / "old"), 0
    for _ in range(12):
        shutil.rmtree(cluster.dir)
        shutil.copytree(old, cluster.dir)
        cluster.hexad("recover", "--dir", cluster.dir, check=True)
        cluster.up()
        insist(cluster, "INSERT DATA { :a :b 1 }")
        number = int(cluster.query("ASK { ?s ?p ?o }").headers["Hexad-Commit"])
        expect(number > last, f"a recovery gives commit {number} after {last}")
        last = number
        cluster.down()


main(case)
