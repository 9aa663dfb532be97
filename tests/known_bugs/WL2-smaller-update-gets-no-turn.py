#!/usr/bin/env python3
"""An update that keeps conflicting must get its turn, even if it fits in one record of the log.

With CONTROL=1 the same update counts as a large one.
"""
from cases import keep_files_in_memory, start_small
from harness import IS_CONTROL, expect, main
from turns import ALLOWED, contested_update


def case(cluster):
    keep_files_in_memory(cluster)
    start_small(cluster, *ALLOWED, *(["--set", "logged_quads_max=100"] if IS_CONTROL else []), nodes=3)
    reply = cluster.update(contested_update(cluster, "quick"))
    assert reply.status in (204, 409), reply[:2]
    expect(reply.status == 204, f"beside writes of one triple, the update gets a 409: {reply.text}")


main(case)
