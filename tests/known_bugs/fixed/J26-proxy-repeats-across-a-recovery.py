#!/usr/bin/env python3
"""`hexad update` must apply a write once, although a proxy sends it again after a recovery that has lost its key."""
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from cases import answer, files_with, insist, start_small
from harness import expect, http, main, wait_until

MARK = b"Xk3wQ9zr7LmV2bTe5NyH"
UPDATE, QUERY = f'INSERT DATA {{ [] <http://e/by> "{MARK.decode()}" }}', "SELECT * { ?s :by ?o }"


def lose_the_key(cluster):
    assert all(answer(cluster, QUERY, node=node) for node in cluster.urls)
    assert wait_until(lambda: all(any(cluster.folder(node).glob("shards/*/*.run")) for node in cluster.urls), 60)
    insist(cluster, "INSERT DATA { :later :is 1 }")
    assert all(answer(cluster, "SELECT * { :later :is ?o }", node=node) for node in cluster.urls)
    time.sleep(2)  # Ten flushes, since the first may have come before the write.
    cluster.down()
    for log in (cluster.folder(node) / "log" for node in cluster.urls):
        (segment,) = files_with(log, MARK)
        (log / segment).write_bytes((log / segment).read_bytes().replace(MARK, MARK.lower()))
    cluster.hexad("recover", "--dir", cluster.dir, check=True)
    cluster.up()
    insist(cluster, "INSERT DATA { :later :is 2 }")


def case(cluster):
    start_small(cluster, "--port", 27000, "--set", "flush_interval=200ms", nodes=3)
    insist(cluster, "INSERT DATA { :early :is 1 }")
    statuses = []

    class Proxy(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0))) or None

            def forward():
                reply = http(self.command, cluster.urls[1] + self.path, body, self.headers)
                if body:
                    statuses.append(reply.status)
                return reply

            del self.headers["Host"], self.headers["Accept-Encoding"]
            reply = forward()
            if body and len(statuses) == 1:
                lose_the_key(cluster)
                reply = forward()
            self.send_response_only(reply.status or 502)
            for name, value in reply.headers.items():
                if name.lower().startswith(("hexad", "content-type")):
                    self.send_header(name, value)
            self.end_headers()
            self.wfile.write(reply.text.encode())

        do_GET = do_POST

    threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", 27900), Proxy).serve_forever, daemon=True).start()
    status = cluster.hexad("update", "--endpoint", "http://127.0.0.1:27900", UPDATE).returncode
    assert statuses[:2] == [204, 503], statuses
    copies = len(answer(cluster, QUERY))
    expect((status, copies) == (3, 1), f"it exits with {status}, and is applied {copies} times")


main(case)
