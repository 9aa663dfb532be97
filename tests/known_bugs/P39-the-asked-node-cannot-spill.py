#!/usr/bin/env python3
"""The node that is asked cannot spill its sort. Every shard is in reach, so it may refuse the query, but not with a 503."""
from harness import *

SORT = "SELECT ?s { ?s ?p ?o } ORDER BY DESC(CONCAT(?o, ?o, ?o, ?o)) OFFSET 79990"


def case(cluster):
    cluster.up("--nodes", 3, "--memory", "128MiB")
    triples = "".join(f'<urn:s{i}> <urn:p> "{str(i).zfill(8) * 30}" .\n' for i in range(80_000))
    cluster.hexad("load", cluster.file("wide.nt", triples), check=True)
    # A folder that is only missing would be made again.
    spill = cluster.folder(1) / "spill"
    shutil.rmtree(spill, ignore_errors=True)
    spill.touch()
    reply = cluster.query(SORT, wait=130, timeout=120)
    expect(reply.status != 503, reply.text)
    if reply.status not in (200, 429):
        raise RuntimeError(reply)


main(case)
