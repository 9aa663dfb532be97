#!/usr/bin/env python3
"""A large PUT that runs out of its `timeout` on a sound cluster must get a 504, and not the 503 of an outage.

The timeout grows until it is enough, so that it ends in every phase of the work. With CONTROL=1 it is enough at once.
"""
from cases import start_small
from harness import IS_CONTROL, expect, http, main


def case(cluster):
    start_small(cluster, "--set", "logged_quads_max=100", nodes=3)
    timeout = 60 if IS_CONTROL else 0.02
    for attempt in range(60):
        triples = "".join(f'<http://e/s{n}> <http://e/p> "{attempt} {n}" .\n' for n in range(100_000))
        reply = http("PUT", f"{cluster.urls[1]}/store?graph=http://e/g{attempt}&timeout={timeout:.3f}", triples,
                     {"Content-Type": "application/n-triples"})
        if reply.status == 201:
            return
        expect(reply.status != 503, f"with a timeout of {timeout:.2f} s it gets a 503: {reply.text}")
        timeout *= 1.15
    raise RuntimeError("no timeout was enough")


main(case)
