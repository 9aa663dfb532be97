#!/usr/bin/env python3
"""A backup by files must outlast an outage of S3 that begins just after its first write, and lasts 40 s."""
import threading
from concurrent.futures import ThreadPoolExecutor

from bucket import Bucket, serve
from cases import filter_packets, must, start_small
from harness import expect, main, wait_until

has_begun = threading.Event()


class Restarting(Bucket):
    def do_PUT(self):
        if self.key().endswith("hexad-backups") and not has_begun.is_set():
            has_begun.set()
            filter_packets("tcp dport 9000 tcp flags syn reject with tcp reset")
        super().do_PUT()


def case(cluster):
    start_small(cluster)
    must(cluster.update("INSERT DATA { :s :p 1 }"))
    backup = ThreadPoolExecutor().submit(cluster.hexad, "backup", "--files", "s3://bucket/b", env=serve(Restarting))
    assert has_begun.wait(60)
    wait_until(backup.done, 40)
    cluster.heal()
    expect(backup.result().returncode == 0, f"the backup gave up: {backup.result().stderr}")


main(case)
