#!/usr/bin/env python3
"""A backup by files must not give up an upload that takes 40 s, and never stalls."""
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from bucket import Bucket, serve
from cases import load, noise, start_small
from harness import expect, main, wait_until

SECONDS, STEPS = 40, 400
slow_upload, is_repeated = {}, threading.Event()


class Distant(Bucket):
    def body(self):
        size = int(self.headers["Content-Length"] or 0)
        if size < 500_000:
            return super().body()
        first = slow_upload.setdefault("first", self)
        if first is not self:
            if first.key() == self.key():
                is_repeated.set()
            return super().body()
        self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        body = b""
        for step in range(1, STEPS + 1):
            body += self.rfile.read(size * step // STEPS - len(body))
            time.sleep(SECONDS / STEPS)
        return body


def case(cluster):
    start_small(cluster)
    load(cluster, noise(10_000))
    backup = ThreadPoolExecutor().submit(cluster.hexad, "backup", "--files", "s3://bucket/b", env=serve(Distant))
    assert wait_until(lambda: backup.done() or is_repeated.is_set(), 120)
    expect(not is_repeated.is_set(), "an upload that was making progress was given up, and begun again")
    assert slow_upload and backup.result().returncode == 0, backup.result().stderr


main(case)
