#!/usr/bin/env python3
"""A read by a JWT must not keep a cluster that has never held data from taking a backup's bands."""
import os
import time

from cases import answer, insist
from harness import expect, main
from sign_in import ADMIN_TOKEN, Provider, bearer


def case(cluster):
    os.environ["HEXAD_TOKEN"], place, provider = ADMIN_TOKEN, cluster.scratch / "place", Provider(cluster)
    provider.serve()
    provider.start_cluster()
    lines = (f'<http://{host}.example/{n}> <http://e/p> "{host} {n}" .\n' for host in ("genes", "drugs") for n in range(15_000))
    sample = cluster.file("sample.nt", "".join(lines))
    for command in ["cluster", "bands", sample], ["load", sample], ["backup", "--files", place]:
        cluster.hexad(*command, check=True)
    cluster.down()
    cluster.dir = cluster.scratch / "new"
    provider.start_cluster()
    insist(cluster, "DROP ALL", headers=bearer(ADMIN_TOKEN))  # As a restore script does, to be sure.
    reader = provider.jwt(hexad_role="read", hexad_read_graphs=["urn:lab:*"])
    assert answer(cluster, "SELECT * { ?s ?p ?o }", headers=reader) == []
    time.sleep(1)  # Only the bug needs this, to store its terms.
    done = cluster.hexad("restore", place, check=True)
    expect("bands are left out" not in done.stderr, done.stderr)


main(case)
