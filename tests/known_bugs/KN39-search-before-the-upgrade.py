#!/usr/bin/env python3
"""In format 16, a search for `IL6` must find `IL-6`, or say that it cannot yet. With CONTROL=1 the cluster is upgraded first."""
import json
import os

from cases import insist, unpack
from harness import IS_CONTROL, expect, main
from sign_in import bearer

SEARCH = "SELECT ?s { ?s <http://jena.apache.org/text#query> '%s' }"


def case(cluster) -> None:
    unpack("format-16/hubs_tokens_keys", cluster.scratch / "old")
    facts = json.loads((cluster.scratch / "old/facts.json").read_text())
    os.environ.update(HEXAD_TOKEN=facts["admin_token"], HEXAD_ENDPOINT=f"http://127.0.0.1:{facts['port']}")
    admin = bearer(facts["admin_token"])
    cluster.dir = cluster.scratch / "old/cluster"
    cluster.up()
    if IS_CONTROL:
        cluster.hexad("cluster", "upgrade", check=True)
    insist(cluster, "INSERT DATA { :interleukin :label 'IL-6' }", headers=admin)
    typed = cluster.query(SEARCH % "IL-6", headers=admin)
    assert "interleukin" in typed.text, typed
    reply = cluster.query(SEARCH % "IL6", headers=admin)
    assert reply.status in (200, 400, 409), reply
    expect(reply.status != 200 or "interleukin" in reply.text or "Hexad-Warning" in reply.headers, "it finds nothing, in silence")


main(case)
