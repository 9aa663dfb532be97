#!/usr/bin/env python3
"""The repeat of a keyed `POST /store` must not wait behind requests for `/changes`."""
import threading
import urllib.request

from cases import links, load, start_small
from harness import expect, http, main

MIRRORS = 16


def case(cluster):
    start_small(cluster)
    load(cluster, links(500000))
    headers = {"Content-Type": "text/turtle", "Idempotency-Key": "k"}
    assert http("POST", cluster.urls[1] + "/store", "<urn:d> <urn:p> 1 .", headers).status == 201
    served, has_begun = [], threading.Event()

    def mirror():
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            opener.open(f"{cluster.urls[1]}/changes?after=0&timeout=600").close()
        except OSError:
            pass
        served.append(True)
        has_begun.set()

    for _ in range(MIRRORS):
        threading.Thread(target=mirror, daemon=True).start()
    has_begun.wait()
    reply = http("POST", cluster.urls[1] + "/store", "<urn:d> <urn:p> 1 .", headers)
    expect(reply.status == 201 and len(served) <= MIRRORS // 2, f"a {reply.status}, after {len(served)} mirrors")


main(case)
