#!/usr/bin/env python3
"""A command whose order was accepted must not exit with 1, which says that nothing changed, if its node then goes away."""
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

from harness import expect, main


class Accept(BaseHTTPRequestHandler):
    def do_POST(self):
        self.server.server_close()
        self.send_response(202)
        self.end_headers()

    do_DELETE = do_POST


def case(cluster):
    for order in (["retire", "4"], ["copies", "2"], ["split", "0000-4096"]):
        node = HTTPServer(("127.0.0.1", 0), Accept)
        threading.Thread(target=node.handle_request, daemon=True).start()
        ended = cluster.hexad("cluster", *order, "--endpoint", f"http://127.0.0.1:{node.server_port}")
        expect(ended.returncode == 3, f"{order} exited with {ended.returncode}: {ended.stderr}")


main(case)
