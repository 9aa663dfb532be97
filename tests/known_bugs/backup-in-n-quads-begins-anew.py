#!/usr/bin/env python3
"""A backup in N-Quads that lacks only its manifest must not write its parts again, if the store has not changed."""
import threading

from bucket import Bucket, serve
from cases import links, load, start_small
from harness import expect, main

is_mended, parts = threading.Event(), []


class Refusing(Bucket):
    def do_PUT(self):
        if "/part-" in self.key():
            parts.append(self.key())
        if "manifest" in self.key() and not is_mended.is_set():
            self.body()
            self.reply(403)
        else:
            super().do_PUT()


def case(cluster):
    start_small(cluster)
    load(cluster, links(1000))
    environment = serve(Refusing)
    failed = cluster.hexad("backup", "s3://bucket/b", env=environment)
    assert failed.returncode == 1 and parts, failed.stderr
    parts.clear()
    is_mended.set()
    cluster.hexad("backup", "s3://bucket/b", env=environment, check=True)
    expect(not parts, f"the second command wrote {parts} anew")


main(case)
