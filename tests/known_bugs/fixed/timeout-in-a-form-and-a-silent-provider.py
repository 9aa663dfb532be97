#!/usr/bin/env python3
"""A `timeout` in a form must bound the wait for a silent OpenID provider, as one in the URL does."""
import threading
import time

from harness import expect, http, main
from sign_in import Provider


def case(cluster):
    provider = Provider(cluster)  # It listens, but has yet to serve.
    provider.start_cluster()
    headers = {**provider.jwt(hexad_role="admin"), "Content-Type": "application/x-www-form-urlencoded"}
    began = time.monotonic()
    reply = http("POST", f"{cluster.urls[1]}/sparql", "query=ASK%7B%7D&timeout=1", headers)
    seconds = time.monotonic() - began
    expect(seconds < 3, f"with timeout=1, it gets a {reply.status} after {seconds:.1f} s")
    # A request that outlasts the fetch is told of its failure instead.
    expect(reply.status == 503 and "in time" in reply.text, f"with timeout=1, it gets {reply[:2]}")
    threading.Timer(1, provider.serve).start()
    reply = http("POST", f"{cluster.urls[1]}/sparql", "query=ASK%7B%7D&timeout=30", headers)
    expect(reply.status == 200, f"a form that has waited gets {reply[:2]}")


main(case)
