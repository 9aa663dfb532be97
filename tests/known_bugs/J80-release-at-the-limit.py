#!/usr/bin/env python3
"""A release of just 90% must replace its graph, although a writer inserts and deletes a triple after every count."""
import os
import subprocess
import threading
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from cases import links, load, must, start_small
from harness import expect, main, wait_until

COUNTS_MAX = 10


def case(cluster):
    counts = []

    class Proxy(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            node = HTTPConnection(cluster.urls[1].removeprefix("http://"))
            node.request(self.command, self.path.removeprefix(cluster.urls[1]), body, dict(self.headers))
            reply = node.getresponse()
            if self.path.endswith("/load/triples"):
                counts.append(reply)
                for verb in "INSERT", "DELETE":
                    must(cluster.update(verb + " DATA { GRAPH :g { :s :p 1 } }"))
            self.send_response_only(reply.status)
            for header in reply.headers.items():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(reply.read())

        do_GET = do_POST

    start_small(cluster)
    load(cluster, links(100), "--graph", "http://e/g")
    proxy = ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    url = f"http://127.0.0.1:{proxy.server_port}"
    through_proxy = {**os.environ, "http_proxy": url, "HTTP_PROXY": url, "NO_PROXY": "<-loopback>"}
    command = [cluster.binary, "load", "--replace", "--graph", "http://e/g", cluster.file("release.nt", links(90))]
    with subprocess.Popen(command, env=through_proxy) as loader:
        wait_until(lambda: loader.poll() is not None or len(counts) >= COUNTS_MAX, 120)
        loader.kill()
    expect(len(counts) < COUNTS_MAX, "the load counts the graph again and again")
    assert counts and loader.returncode == 0


main(case)
