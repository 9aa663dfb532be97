#!/usr/bin/env python3
"""Even before `hexad cluster upgrade`, a refused keyed write must stay refused, and a late order undo no later one."""
from cases import insist, must, start_in_format_15
from harness import expect, http, main

MOVE, KEY = "MOVE :staging TO :live", {"Idempotency-Key": "move"}


def case(cluster):
    start_in_format_15(cluster)
    insist(cluster, "INSERT DATA { GRAPH :live { :s :p 2 } }")
    assert cluster.update(MOVE, headers=KEY).status == 400
    insist(cluster, "INSERT DATA { GRAPH :staging { :s :p 1 } }")
    repeat = cluster.update(MOVE, headers=KEY).status

    tag = f"{cluster.urls[1]}/tags/moved"
    must(http("POST", tag))
    date = must(http("GET", f"{cluster.urls[1]}/admin/date")).text.strip()
    for method in "DELETE", "POST":
        must(http(method, tag))
    late = http("DELETE", tag, headers={"Hexad-Sent-After": date}).status
    expect(204 not in (repeat, late), f"the repeat of the refused MOVE gets a {repeat}, and the late order a {late}")


main(case)
