#!/usr/bin/env python3
"""The turn of a token that is limited to graphs must not last for as long as it likes, nor hold up loads of other graphs."""
import os

from cases import links, load, must
from harness import Cluster, expect, main
from rivals import SLOW_PART
from service import ALLOWED, NO_ROWS, serve
from sign_in import ADMIN_TOKEN, TOKENS, bearer

WIDE_PART = "INSERT { GRAPH :remote-copy { ?s ?p ?o } } WHERE { GRAPH ?g { ?s ?p ?o } }"
SMALL_WRITE = "INSERT DATA { GRAPH :hidden { :a :b :c } }"
LARGE_WRITE = "INSERT { GRAPH :hidden { ?s ?p ?o } } WHERE { ?s ?p ?o }"


def case(cluster: Cluster) -> None:
    attempts, statuses = list[object](), list[int]()

    def write_meanwhile(request: object) -> object:
        attempts.append(request)
        if len(attempts) == 1:
            must(cluster.update("INSERT DATA { GRAPH :remote-data { [] :is :new } }", node=2, headers=admin))
        elif len(attempts) == 2:
            # The first attempt was short, so a turn that is guessed from it ends well within these timeouts.
            for write in (LARGE_WRITE, SMALL_WRITE):
                statuses.append(cluster.update(write, node=2, headers=admin, timeout=20).status)
        return NO_ROWS

    cluster.up("--nodes", 2, "--zones", 2, "--memory", "256MiB", *TOKENS, *ALLOWED,
               "--set", "logged_quads_max=100", "--set", "threads=4")
    os.environ["HEXAD_TOKEN"], admin = ADMIN_TOKEN, bearer(ADMIN_TOKEN)
    rights = "--role=write", "--read-graph=http://e/remote*", "--write-graph=http://e/remote*"
    token = cluster.hexad("token", "create", "lab", *rights, check=True).stdout.strip()
    load(cluster, links(200))
    load(cluster, links(200), "--graph", "http://e/remote-data")
    serve(write_meanwhile)
    reply = cluster.update(f"{WIDE_PART}; {SLOW_PART}", headers=bearer(token))
    assert len(statuses) == 2, reply[:2]
    expect(statuses == [204, 204], f"a large and a small write to a hidden graph get {statuses}")
    expect(reply.status == 204, f"the limited token's update gets {reply[:2]}")


main(case)
