#!/usr/bin/env python3
"""Nodes 1 to 3 each lose their vote for being down, and come back to hold nothing. Nodes 4 to 6, which now vote, are imaged and then retired, so the votes
return. After a power cut the images start first. They must neither answer from their old data nor acknowledge a write."""
from lost_zones import *


def case(cluster):
    cluster.up("--nodes", 6, "--shards", 1, "--set", "voters_max=3", "--set", "dead_after=3s")
    names = insert_all(cluster, "early", 3)
    for node in (1, 2, 3):
        cluster.kill(node)
        assert wait_until(lambda: node + 3 in voters(cluster, 4) and node not in voters(cluster, 4), 40)
        cluster.up("--wait", 60)
    time.sleep(3)
    cluster.down()
    save(cluster, "image", 4, 5, 6)
    cluster.up()
    for node in (4, 5, 6):
        assert wait_until(lambda: http("DELETE", f"{cluster.urls[1]}/admin/nodes/{node}").status == 204, 60)
    names |= insert_all(cluster, "late", 3)
    cluster.kill(*cluster.urls)
    put_back(cluster, "image", 4, 5, 6)
    start(cluster, 4, 5, 6, flags=("--wait", 10))
    seen, alone = written(cluster, 4, seconds=8), try_inserts(cluster, "alone", 2, node=4, seconds=4)
    expect((seen is None or names <= seen) and not alone, f"the images answered with {seen}, and acknowledged {alone}")


main(case)
