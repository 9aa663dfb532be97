#!/usr/bin/env python3
"""A graph must not be replaced by a CONSTRUCT that its source has cut, with the headers that Virtuoso 7.2.5 then sends."""
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

from cases import answer, links, load, start_small
from harness import expect, main


class Source(BaseHTTPRequestHandler):
    def do_GET(self):
        body = links(101).encode()
        self.send_response(200)
        self.send_header("Content-Type", "text/turtle; charset=UTF-8")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def case(cluster):
    source = HTTPServer(("127.0.0.1", 0), Source)
    threading.Thread(target=source.serve_forever, daemon=True).start()
    url = f"http://127.0.0.1:{source.server_port}/"
    start_small(cluster, "--set", f'http.load_from=["{url}"]')
    load(cluster, links(2000), "--graph", "http://e/g")
    assert cluster.update(f"LOAD <{url}> INTO GRAPH :other").status == 204
    reply = cluster.update(f"CLEAR GRAPH :g; LOAD <{url}> INTO GRAPH :g")
    left = answer(cluster, "SELECT (COUNT(*) AS ?n) { GRAPH :g { ?s ?p ?o } }")
    assert left is not None
    expect(left == ["2000"], f"after a {reply.status}, {left} of 2000 triples are left")


main(case)
