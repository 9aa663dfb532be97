#!/usr/bin/env python3
"""The repeat of a keyed write must get the first answer, although its gzip file has been made anew."""
import gzip

from cases import links, must, start_small
from harness import expect, http, main

HEADERS = {"Content-Type": "text/turtle", "Idempotency-Key": "once"}


def case(cluster):
    start_small(cluster)
    url = f"{cluster.urls[1]}/store?graph=http://e/g"
    first, repeat = (http("POST", url, gzip.compress(links(1).encode(), mtime=when), HEADERS) for when in (1, 2))
    must(first)
    expect(repeat.status != 422, f"the repeat gets a 422: {repeat.text}")
    assert repeat.status == first.status, repeat[:2]


main(case)
