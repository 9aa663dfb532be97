#!/usr/bin/env python3
"""A purge must empty the logs that `hexad cluster up` keeps, a retired node's too."""
from cases import answer, files_with, insist, purge, start_small
from harness import expect, main, wait_until

NAME = "Xk3wQ9zr7LmV2bTe5NyH"


def case(cluster):
    start_small(cluster, "--shards", 1, "--set", "http.slow_query=0s", nodes=4)
    insist(cluster, f'INSERT DATA {{ :donor :name "{NAME}" }}')
    assert answer(cluster, f'SELECT ?s {{ ?s :name "{NAME}" }}', node=4)
    assert wait_until(lambda: "4.log" in files_with(cluster.dir / "logs", NAME.encode()), 30)
    cluster.hexad("cluster", "retire", 4, "--dir", cluster.dir, check=True)
    insist(cluster, "DELETE WHERE { :donor ?p ?o }")
    purge(cluster)
    expect("4.log" not in files_with(cluster.dir / "logs", NAME.encode()), "the purged name is still in logs/4.log")


main(case)
