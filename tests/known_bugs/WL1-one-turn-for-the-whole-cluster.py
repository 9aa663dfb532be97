#!/usr/bin/env python3
"""A large update must get its turn while one of other graphs has a turn too. With CONTROL=1 there is no such update."""
import threading

from cases import keep_files_in_memory, start_small
from harness import IS_CONTROL, expect, main
from turns import ALLOWED, contested_update


def case(cluster):
    has_turn, is_over = threading.Event(), threading.Event()

    def keep_the_turn():
        has_turn.set()
        is_over.wait(40)

    keep_files_in_memory(cluster)
    start_small(cluster, *ALLOWED, "--set", "logged_quads_max=100", nodes=3)
    quick, slow = contested_update(cluster, "quick"), contested_update(cluster, "slow", keep_the_turn)
    if not IS_CONTROL:
        threading.Thread(target=cluster.update, args=[slow], kwargs={"timeout": 200, "wait": 200}).start()
        assert has_turn.wait(60), "the slow update got no turn"
    reply = cluster.update(quick, node=2, timeout=25)
    is_over.set()
    assert reply.status in (204, 409, 504), reply[:2]
    expect(reply.status == 204, f"an update gets a {reply.status}, since one of other graphs has the only turn")


main(case)
