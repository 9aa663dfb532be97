#!/usr/bin/env python3
"""Ancestors that are not deprecated must be found at an endpoint that refuses a path without a start, as Virtuoso does.
CONTROL=1 has no FILTER."""
import json
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

from harness import IS_CONTROL, expect, main

URL = "http://127.0.0.1:21001/"
PATTERN = "?c :sub+ ?p OPTIONAL { ?p :deprecated ?d }" + ("" if IS_CONTROL else " FILTER(!BOUND(?d))")


class Endpoint(BaseHTTPRequestHandler):
    def do_POST(self):
        has_start = b"kinase" in self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(200 if has_start else 500)
        self.send_header("Content-Type", "application/sparql-results+json")
        self.end_headers()
        no_rows = json.dumps({"head": {"vars": []}, "results": {"bindings": []}})
        self.wfile.write((no_rows if has_start else "transitive start not given").encode())


def case(cluster) -> None:
    threading.Thread(target=HTTPServer(("127.0.0.1", 21001), Endpoint).serve_forever, daemon=True).start()
    cluster.up("--nodes", 1, "--memory", "256MiB", "--set", f"http.services=['{URL}']")
    rows = cluster.rows(f"SELECT ?p {{ VALUES ?c {{ :kinase }} SERVICE <{URL}> {{ {PATTERN} }} }}")
    expect(rows == [], f"the path is sent no start, and the query gets {rows}")


main(case)
