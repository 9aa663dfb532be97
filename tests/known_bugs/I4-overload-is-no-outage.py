#!/usr/bin/env python3
"""No node has failed, but there is far too much work for the core. Requests may get a 429, and never a 503."""
from busy_cores import *


def case(cluster):
    start_on_one_core(cluster, 60)
    with asking(cluster, SCAN, list(cluster.urls), 480) as replies:
        time.sleep(25)
    outages = [reply.text for _, _, reply in replies if reply.status == 503]
    expect(not outages, f"{len(outages)} of {len(replies)} queries got a 503, such as {outages[:1]}")


main(case)
