#!/usr/bin/env python3
"""A `timeout` in a form must bound the wait for a silent OpenID provider, as one in the URL does."""
import threading

from harness import expect, http, main
from sign_in import Provider


def case(cluster):
    provider = Provider(cluster)  # It listens, but has yet to serve.
    provider.start_cluster()
    headers = {**provider.jwt(hexad_role="admin"), "Content-Type": "application/x-www-form-urlencoded"}
    reply = http("POST", f"{cluster.urls[1]}/sparql", "query=ASK%7B%7D&timeout=1", headers)
    # A request that outlasts the fetch is told of its failure instead.
    expect(reply.status == 503 and "in time" in reply.text, f"with timeout=1, it gets {reply[:2]}")
    threading.Timer(1, provider.serve).start()
    reply = http("POST", f"{cluster.urls[1]}/sparql", "query=ASK%7B%7D&timeout=30", headers)
    expect(reply.status == 200, f"a form that has waited gets {reply[:2]}")


main(case)
