#!/usr/bin/env python3
"""A purge must erase a number that so many triples had as their object that it became a hub."""
from cases import files_with, insist, must, purge
from harness import expect, main, wait_until

NUMBER = 87_345_120_968_431


def case(cluster):
    cluster.up("--nodes", 2, "--zones", 1, "--set", "flush_interval=200ms", "--set", "hub_entries_min=100")

    def layouts():
        return [file for file in files_with(cluster.dir, NUMBER.to_bytes(6, "big")) if file.endswith("/layout")]

    triples = " ".join(f":sample{n} :donor {NUMBER} ." for n in range(5000))
    must(cluster.update(f"INSERT DATA {{ GRAPH :g {{ {triples} }} }}"))
    wait_until(layouts, 60)
    insist(cluster, "DROP SILENT GRAPH :g")
    purge(cluster)
    cluster.down()
    expect(not layouts(), f"the purged number is still in {layouts()}")


main(case)
