#!/usr/bin/env python3
"""A JWT that was used before a purge must keep others' commits to its erased graph, also if that is the first named one.

CONTROL=1 writes another named graph before the JWT's read. RESTART=1 restarts the node after that read, and purges late.
"""
import json
import os
import time

from cases import insist, must, purge
from harness import expect, http, main
from sign_in import ADMIN_TOKEN, Provider, bearer


def case(cluster):
    os.environ["HEXAD_TOKEN"], admin, provider = ADMIN_TOKEN, bearer(ADMIN_TOKEN), Provider(cluster)
    provider.serve()
    provider.start_cluster()
    reader = provider.jwt(hexad_role="read", hexad_read_graphs=["urn:lab:*"])
    insist(cluster, "INSERT DATA { :s :p 1 }", headers=admin)
    if os.environ.get("CONTROL"):
        insist(cluster, "INSERT DATA { GRAPH <urn:other> { :s :p 1 } }", headers=admin)
    must(cluster.query("ASK {}", headers=reader))
    time.sleep(10.5)
    if os.environ.get("RESTART"):
        cluster.down()
        cluster.up()
    insist(cluster, "INSERT DATA { GRAPH <urn:lab:1> { :s :p 2 } }", headers=admin)
    must(cluster.update("DELETE WHERE { GRAPH ?g { ?s ?p ?o } }", headers=admin))
    time.sleep(6 if os.environ.get("RESTART") else 0)
    purge(cluster)
    commits = json.loads(must(http("GET", f"{cluster.urls[1]}/log", headers=reader)).text)["commits"]
    expect(len(commits) == 2, f"the JWT's log has {len(commits)} of its 2 commits")


main(case)
