#!/usr/bin/env python3
"""`timeout=1` must bound a query with a JWT, although the provider does not answer."""
import time

from harness import expect, main, wait_until
from sign_in import Provider


def case(cluster):
    provider = Provider(cluster)
    provider.start_cluster()
    jwt = provider.jwt(hexad_role="admin")

    def is_late():
        began = time.monotonic()
        cluster.query("ASK {}", headers=jwt, timeout=1)
        return time.monotonic() - began > 3

    expect(not wait_until(is_late, 60), "a query with timeout=1 took over 3 s")


main(case)
