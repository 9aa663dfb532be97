#!/usr/bin/env python3
"""A recovery that rebuilds one side of a shard must keep the history, or ask for `--roll-back`."""
import re
import shutil

from cases import answer, links, load, must, start_small
from harness import expect, main, wait_until


def object_side(store):
    """The manifest is MessagePack, and gives each file's number and ordering."""
    runs = re.findall(rb"\xa6number(.).*?\xa5order.(...)", (store / "manifest").read_bytes(), re.DOTALL)
    return {store / f"{number[0]:08}.run" for number, order in runs if order.lower() in (b"ops", b"osp", b"pos")}


def case(cluster):
    start_small(cluster, "--set", "flush_interval=1s", nodes=3)
    before = must(cluster.update("INSERT DATA { :s :p :o }")).headers["Hexad-Commit"]
    must(cluster.update("DELETE DATA { :s :p :o }"))
    load(cluster, links(20_000))
    store = next((cluster.folder(1) / "shards").iterdir())
    assert wait_until(lambda: sum(run.stat().st_size > 20_000 for run in object_side(store)) >= 3, 20)
    cluster.down()
    for node in 2, 3:
        shutil.rmtree(cluster.folder(node))
    for run in object_side(store):
        content = bytearray(run.read_bytes())
        content[len(content) // 2] ^= 255
        run.write_bytes(content)

    done = cluster.hexad("recover", "--dir", cluster.dir, "--give-up-absent")
    if done.returncode:
        assert "--roll-back" in done.stdout + done.stderr, done.stderr
        return
    cluster.up()
    assert answer(cluster, "SELECT ?o { :s0 :cites ?o }")
    reply = cluster.query("ASK { :s :p :o }", at=before)
    expect(reply.status != 410, f"after a recovery without --roll-back: {reply.text}")
    must(reply)


main(case)
