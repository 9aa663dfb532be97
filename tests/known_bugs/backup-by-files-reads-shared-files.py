#!/usr/bin/env python3
"""A second backup by files of an unchanged store must not download all that the first has written."""
from bucket import OBJECTS, Bucket, serve
from cases import links, load, start_small
from harness import expect, main

downloaded = set()


class Counting(Bucket):
    def do_GET(self):
        downloaded.add(self.key())
        super().do_GET()


def case(cluster):
    start_small(cluster)
    load(cluster, links(50_000))
    environment = serve(Counting)
    for _ in range(2):
        chunks = {key for key in OBJECTS if "/chunks/" in key}
        downloaded.clear()
        cluster.hexad("backup", "--files", "s3://bucket/b", env=environment, check=True)
    assert chunks
    expect(len(chunks & downloaded) < len(chunks) / 4, f"it read {len(chunks & downloaded)} of {len(chunks)} chunks back")


main(case)
