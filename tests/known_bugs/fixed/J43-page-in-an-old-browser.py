#!/usr/bin/env python3
"""A foreign page's image must not run a query on a cluster without tokens, even from a browser without `Sec-Fetch-Site`."""
from cases import start_small
from harness import expect, http, main


def case(cluster):
    start_small(cluster)
    headers = {"User-Agent": "Mozilla/5.0", "Accept": "image/webp,*/*"}
    status = http("GET", f"{cluster.urls[1]}/sparql?query=ASK%7B%7D", None, headers).status
    expect(status != 200, "the query is run")


main(case)
