#!/usr/bin/env python3
"""A `timeout` in a long form must bound the wait for a silent OpenID provider. With CONTROL=1 the form is short."""
import time

from harness import IS_CONTROL, expect, http, main
from sign_in import Provider


def case(cluster):
    provider = Provider(cluster)  # It listens, but never serves.
    provider.start_cluster()
    headers = {**provider.jwt(hexad_role="admin"), "Content-Type": "application/x-www-form-urlencoded"}
    form = "timeout=1&query=ASK%7B%7D" + "+" * (0 if IS_CONTROL else 20_000)
    began = time.monotonic()
    reply = http("POST", f"{cluster.urls[1]}/sparql", form, headers)
    seconds = time.monotonic() - began
    assert reply.status == 503, reply[:2]
    # A request that outlasts the fetch is told of its failure instead.
    expect("in time" in reply.text, f"with timeout=1, it waits {seconds:.1f} s for the fetch to fail: {reply.text}")


main(case)
