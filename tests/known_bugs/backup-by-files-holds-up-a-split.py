#!/usr/bin/env python3
"""A shard must split while a backup by files waits for a slow bucket."""
import threading
from concurrent.futures import ThreadPoolExecutor

from bucket import Bucket, serve
from cases import links, load, start_small
from harness import expect, main, wait_until

has_begun, may_go_on = threading.Event(), threading.Event()


class Slow(Bucket):
    def do_PUT(self):
        if "/chunks/" in self.key():
            has_begun.set()
            may_go_on.wait()
        super().do_PUT()


def case(cluster):
    start_small(cluster)
    load(cluster, links(1000))
    commands = ThreadPoolExecutor()
    backup = commands.submit(cluster.hexad, "backup", "--files", "s3://bucket/b", env=serve(Slow), check=True)
    assert has_begun.wait(60)
    split = commands.submit(cluster.hexad, "cluster", "split", "0000-4096", check=True)
    has_split = wait_until(split.done, 15)
    may_go_on.set()
    backup.result()
    split.result()
    expect(has_split, "the shard split only once the backup had ended")


main(case)
