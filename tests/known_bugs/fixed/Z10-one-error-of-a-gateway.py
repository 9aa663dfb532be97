#!/usr/bin/env python3
"""A backup by files must repeat an upload that a gateway answers with a 520, as it does after a 502."""
import threading

from bucket import Bucket, serve
from cases import must, start_small
from harness import expect, main

has_failed = threading.Lock()


class Gateway(Bucket):
    def do_PUT(self):
        if "/chunks/" in self.key() and has_failed.acquire(blocking=False):
            self.body()
            self.reply(520)
        else:
            super().do_PUT()


def case(cluster):
    start_small(cluster)
    must(cluster.update("INSERT DATA { :s :p 1 }"))
    done = cluster.hexad("backup", "--files", "s3://bucket/b", env=serve(Gateway))
    expect(done.returncode == 0 or " 520" not in done.stderr, f"one error ended the backup: {done.stderr}")
    assert done.returncode == 0 and has_failed.locked(), done.stderr


main(case)
