#!/usr/bin/env python3
"""The JWT of an administrator who is also a reader of all graphs limits nothing, and must be accepted."""
from cases import must
from harness import expect, main
from sign_in import Provider


def case(cluster):
    provider = Provider(cluster)
    provider.serve()
    provider.start_cluster()

    def ask(*roles):
        return cluster.query("ASK {}", headers=provider.jwt(hexad_role=roles, hexad_read_graphs=["*", "default"]))

    must(ask("read"))
    reply = ask("read", "admin")
    expect(reply.status != 403, f"the JWT gets a 403: {reply.text}")
    must(reply)


main(case)
