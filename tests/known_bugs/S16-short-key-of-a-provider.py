#!/usr/bin/env python3
"""A JWT that names an Ed25519 key which the provider lists with only 31 bytes must be refused, and not with a 500."""
from cases import must
from harness import expect, main
from sign_in import Provider, base64url, bearer


def case(cluster):
    provider = Provider(cluster, other_keys=[{"kid": "short", "kty": "OKP", "crv": "Ed25519", "x": base64url(b"k" * 31)}])
    provider.serve()
    provider.start_cluster()
    must(cluster.query("ASK {}", headers=provider.jwt(hexad_role="admin")))
    jwt = ".".join(map(base64url, [b'{"alg":"EdDSA","kid":"short"}', b"{}", bytes(64)]))
    reply = cluster.query("ASK {}", headers=bearer(jwt))
    expect(reply.status != 500, f"the JWT gets a 500: {reply.text}")
    assert reply.status in (401, 503), reply[:2]


main(case)
