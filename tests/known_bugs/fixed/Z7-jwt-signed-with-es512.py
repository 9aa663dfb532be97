#!/usr/bin/env python3
"""A sound JWT with an ES512 signature must be accepted, and checked like any other."""
from harness import expect, main
from sign_in import Provider


def case(cluster):
    provider = Provider(cluster, "ES512")
    provider.serve()
    provider.start_cluster()
    reply = cluster.query("ASK {}", headers=provider.jwt(hexad_role="admin"))
    expect(reply.status == 200, f"the JWT gets a {reply.status}: {reply.text}")
    signed = provider.jwt(hexad_role="admin")["Authorization"].rpartition(".")[0]
    signature = provider.jwt(hexad_role="read")["Authorization"].rpartition(".")[2]
    unsound = [{"Authorization": f"{signed}.{it}"} for it in (signature, "", "A" * 176)]
    for claims in {"aud": "other"}, {"iss": "other"}, {"exp": 1}, {"nbf": 2**32}, {"key": "other"}:
        unsound.append(provider.jwt(hexad_role="admin", **claims))
    statuses = [cluster.query("ASK {}", headers=headers).status for headers in unsound]
    expect(set(statuses) == {401}, f"unsound JWTs get {statuses}")


main(case)
