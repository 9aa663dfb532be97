#!/usr/bin/env python3
"""A dump must refuse a name under which it cannot be loaded. With CONTROL=1 the names are those of N-Quads."""
from cases import must, start_small
from harness import IS_CONTROL, expect, main

NAMES = ["all.nq", "all.nq.gz"] if IS_CONTROL else ["all.parquet", "all.csv", "all.nq.zip", "all.tar.gz", "all.hdt"]


def case(cluster):
    start_small(cluster)
    must(cluster.update("INSERT DATA { :gene :exons 11 }"))
    for file in (cluster.scratch / name for name in NAMES):
        if cluster.hexad("dump", file).returncode == 0:
            loaded = cluster.hexad("load", file)
            expect(loaded.returncode == 0, f"the dump {file.name} was written, and does not load: {loaded.stderr}")


main(case)
