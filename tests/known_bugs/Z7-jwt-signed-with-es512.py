#!/usr/bin/env python3
"""A sound JWT with an ES512 signature must be accepted, or refused in words that name the algorithm as the reason."""
from harness import expect, main
from sign_in import Provider


def case(cluster):
    provider = Provider(cluster, "ES512")
    provider.serve()
    provider.start_cluster()
    reply = cluster.query("ASK {}", headers=provider.jwt(hexad_role="admin"))
    expect("JSON error" not in reply.text, f"the JWT gets a {reply.status}: {reply.text}")
    assert reply.status == 200 or "ES512" in reply.text, reply[:2]


main(case)
