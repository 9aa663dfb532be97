#!/usr/bin/env python3
"""A node that the others can no longer dial must not say that it is ready. With CONTROL=1 it starts in that state."""
import subprocess

from cases import filter_packets, start_small
from harness import IS_CONTROL, expect, http, main, wait_until


def case(cluster):
    start_small(cluster, nodes=3)
    node = next(node for node in cluster.status() if not node["leader"])
    if IS_CONTROL:
        cluster.kill(node["id"])
    filter_packets(f"ip daddr {node['address']} tcp flags syn / syn,ack reject with tcp reset")
    subprocess.run(["ss", "-K", "-t", "-n", "state", "established"], capture_output=True, check=False)
    if IS_CONTROL:
        cluster.up("--wait", 10, check=False)
    has_noticed = wait_until(lambda: http("GET", f"{node['http']}/ready").status == 503, 20)
    expect(has_noticed, "it is still ready after 20 s in which nobody could dial it")


main(case)
