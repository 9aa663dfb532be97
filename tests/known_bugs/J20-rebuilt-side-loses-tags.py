#!/usr/bin/env python3
"""A recovery that rebuilds one side of a shard must keep its tags, since the other side has every version."""
import re

from cases import answer, must, start_small, wait_until_flushed
from harness import expect, main

# The manifest is MessagePack, and gives each file's number and then its ordering.
RUN = re.compile(rb"\xa6number(.).*?\xa5order\xa3(...)", re.DOTALL)


def case(cluster):
    start_small(cluster, "--set", 'flush_interval="100ms"')
    must(cluster.update("INSERT DATA { :s :version 1 }"))
    cluster.hexad("tag", "create", "first", check=True)
    reply = must(cluster.update("DELETE DATA { :s :version 1 }; INSERT DATA { :s :version 2 }"))
    wait_until_flushed(cluster, reply)
    cluster.down()
    for manifest in (cluster.folder(1) / "shards").rglob("manifest"):
        for number, order in RUN.findall(manifest.read_bytes()):
            if order in (b"Ops", b"Osp", b"Pos"):
                manifest.with_name(f"{ord(number):08}.run").write_text("damaged")

    cluster.hexad("recover", "--dir", cluster.dir, "--roll-back", check=True)
    cluster.up()
    assert answer(cluster, "SELECT ?o { ?s :version ?o }") == ["2"]
    tagged = cluster.rows("SELECT ?o { ?s :version ?o }", at="first")
    expect(tagged not in (400, 404, 410), f"a query at the tag gets a {tagged}")
    assert tagged == ["1"], tagged


main(case)
