#!/usr/bin/env python3
"""A keyed write that got a final 400 must not apply when it is repeated after a restore. CONTROL=1 keeps the first cluster."""
import shutil

from cases import must, start_small
from harness import IS_CONTROL, expect, main

WRITE, KEY = "CREATE GRAPH :g; INSERT DATA { [] a :Tube }", {"Idempotency-Key": "k"}


def case(cluster) -> None:
    start_small(cluster)
    must(cluster.update("INSERT DATA { GRAPH :g { :a :b :c } }"))
    assert cluster.update(WRITE, headers=KEY).status == 400
    must(cluster.update("DROP GRAPH :g; INSERT DATA { :a :b :c }"))
    cluster.hexad("backup", cluster.scratch / "backup", check=True)
    if not IS_CONTROL:
        cluster.down()
        shutil.rmtree(cluster.dir)
        start_small(cluster)
        cluster.hexad("restore", cluster.scratch / "backup", check=True)
    status = cluster.update(WRITE, headers=KEY).status
    tubes = cluster.rows("SELECT * { ?s a :Tube }")
    assert isinstance(tubes, list), tubes
    expect(not tubes, f"it gets a {status}, and is applied")


main(case)
