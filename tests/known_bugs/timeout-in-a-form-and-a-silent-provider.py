#!/usr/bin/env python3
"""A `timeout` in a form must bound the wait for a silent OpenID provider, as one in the URL does."""
import time

from harness import expect, http, main
from sign_in import Provider


def case(cluster):
    provider = Provider(cluster)  # It listens, but is never told to serve.
    provider.start_cluster()
    headers = {**provider.jwt(hexad_role="admin"), "Content-Type": "application/x-www-form-urlencoded"}
    began = time.monotonic()
    status = http("POST", f"{cluster.urls[1]}/sparql", "query=ASK%7B%7D&timeout=1", headers).status
    seconds = time.monotonic() - began
    expect(seconds < 3, f"with timeout=1, it gets a {status} after {seconds:.1f} s")


main(case)
