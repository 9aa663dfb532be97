#!/usr/bin/env python3
"""A JWT whose `alg` is Ed25519 (RFC 9864) must be accepted, or be refused as unsupported. With CONTROL=1 it says EdDSA."""
import json
import time

from harness import IS_CONTROL, expect, main
from sign_in import Provider, base64url, bearer, openssl


def case(cluster):
    key = cluster.scratch / "edwards.key"
    openssl("genpkey", "-algorithm", "Ed25519", "-out", key)
    point = openssl("pkey", "-in", key, "-pubout", "-outform", "DER")[-32:]
    provider = Provider(cluster, other_keys=[{"kid": "edwards", "kty": "OKP", "crv": "Ed25519", "x": base64url(point)}])
    provider.serve()
    provider.start_cluster()
    header = {"alg": "EdDSA" if IS_CONTROL else "Ed25519", "kid": "edwards"}
    claims = {"iss": provider.issuer, "aud": "hexad", "sub": "ann", "exp": int(time.time()) + 600, "hexad_role": "admin"}
    signed = ".".join(base64url(json.dumps(part).encode()) for part in (header, claims))
    signature = openssl("pkeyutl", "-sign", "-rawin", "-inkey", key, "-in", cluster.file("signed", signed))
    reply = cluster.query("ASK {}", headers=bearer(f"{signed}.{base64url(signature)}"))
    assert reply.status in (200, 401), reply[:2]
    is_explained = "Ed25519" in reply.text and "HS256" not in reply.text
    expect(reply.status == 200 or is_explained, f"a sound JWT gets a 401: {reply.text}")


main(case)
