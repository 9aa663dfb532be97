#!/usr/bin/env python3
"""A dump must not destroy the only copy of two fifths of the store, which a delete has removed. With CONTROL=1 it is three fifths."""
from cases import links, load, must, start_small
from harness import IS_CONTROL, expect, main


def case(cluster) -> None:
    start_small(cluster)
    load(cluster, links(1000))
    dump = cluster.scratch / "all.nq"
    cluster.hexad("dump", dump, check=True)
    must(cluster.update(f"DELETE DATA {{ {''.join(links(1000).splitlines()[:600 if IS_CONTROL else 400])} }}"))
    cluster.hexad("dump", dump)
    expect(any(file.read_text().count("cites") == 1000 for file in cluster.scratch.glob("all.nq*")), "the whole dump is gone")


main(case)
