#!/usr/bin/env python3
"""A shard must answer queries while a purge rewrites its dictionary."""
from cases import load, must, noise
from harness import expect, http, main


def case(cluster):
    def answers_meanwhile(number):
        must(cluster.update(f"DELETE WHERE {{ :s{number} ?p ?o }}"))
        must(http("POST", url))
        sightings = 0
        while (waits := http("GET", url)).status != 204:
            sightings += "has yet to erase its terms" in waits.text
            must(cluster.query("ASK { :s999 :p ?o }"))
        # There is one erasure, so a query has come between two sightings of it.
        return sightings > 1

    cluster.up("--nodes", 1, "--zones", 1, "--shards", 1, "--memory", "1GiB")
    load(cluster, noise(100_000))
    url = f"{cluster.urls[1]}/admin/purge"
    expect(any(map(answers_meanwhile, range(3))), "each query has waited until the dictionary was rewritten")


main(case)
