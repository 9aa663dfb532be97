#!/usr/bin/env python3
"""After a restore by files and a purge, a limited token's log must not show commits to graphs that it could never read."""
import json
import os

from cases import insist, must, purge, start_small
from harness import expect, http, main
from sign_in import ADMIN_TOKEN, TOKENS, bearer

DELETE = "DELETE WHERE { GRAPH ?g { ?s ?p ?o } }"


def case(cluster):
    def log():
        return json.loads(must(http("GET", f"{cluster.urls[1]}/log?limit=1000", headers=reader)).text)["commits"]

    os.environ["HEXAD_TOKEN"], admin, place = ADMIN_TOKEN, bearer(ADMIN_TOKEN), cluster.scratch / "place"
    start_small(cluster, *TOKENS)
    made = cluster.hexad("token", "create", "lab", "--role", "read", "--read-graph", "urn:lab:*", check=True)
    reader = bearer(made.stdout.strip())
    quads = "".join(f"<urn:s> <urn:p> <urn:o> <urn:lab:{n}> .\n" for n in range(2000))
    cluster.hexad("load", cluster.file("data.nq", "<urn:s> <urn:p> <urn:o> .\n" + quads), check=True)
    insist(cluster, DELETE, headers=admin)
    purge(cluster)
    cluster.hexad("backup", "--files", place, check=True)
    cluster.down()

    cluster.dir = cluster.scratch / "new"
    start_small(cluster, *TOKENS)
    cluster.hexad("restore", place, check=True)
    for n in range(100):
        insist(cluster, f"INSERT DATA {{ GRAPH <urn:hidden:{n}> {{ :s :p 1 }} }}", headers=admin)
    insist(cluster, DELETE, headers=admin)
    purge(cluster)
    shown = log()
    expect(len(shown) <= 1, f"its log has {len(shown)} commits, and only the restore is not hidden")


main(case)
