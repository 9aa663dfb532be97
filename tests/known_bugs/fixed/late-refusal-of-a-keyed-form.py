#!/usr/bin/env python3
"""A keyed update that fails after the default timeout, but within that of its form, must get its 400."""
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer
from urllib.parse import urlencode

from cases import start_small
from harness import expect, http, main


class Source(BaseHTTPRequestHandler):
    def do_GET(self):
        time.sleep(8)
        self.send_error(404)


def case(cluster):
    source = HTTPServer(("127.0.0.1", 0), Source)
    threading.Thread(target=source.serve_forever, daemon=True).start()
    url = f"http://127.0.0.1:{source.server_port}/"
    start_small(cluster, "--set", f'http.load_from=["{url}"]', "--set", "http.timeout=6s")
    form = urlencode({"update": f"LOAD <{url}>", "timeout": 60})
    reply = http("POST", cluster.urls[1] + "/sparql", form, {"Idempotency-Key": "once"})
    expect(reply.status == 400, f"it gets a {reply.status}: {reply.text}")


main(case)
