#!/usr/bin/env python3
"""An endpoint cuts answers at 100 rows, and allows one request a minute. Its 429 with `Retry-After` to the probe for a cap
must not make a query take the cut answer for whole."""
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from cases import must, start_small
from harness import expect, http, main

A, QUOTA, seen = "http://127.0.0.1:26001/a", 1, []


class Endpoint(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_POST(self):
        seen.append(self.rfile.read(int(self.headers["Content-Length"])))
        if len(seen) > QUOTA:
            self.send_response(429)
            self.send_header("Retry-After", "60")
            self.end_headers()
            return
        answer = json.loads(must(http("POST", "http://127.0.0.1:7878/sparql?default-graph-uri=http://e/remote", seen[-1],
                                      {"Content-Type": "application/x-www-form-urlencoded"})).text)
        del answer["results"]["bindings"][100:]
        self.send_response(200)
        self.send_header("Content-Type", "application/sparql-results+json")
        self.end_headers()
        self.wfile.write(json.dumps(answer).encode())


def case(cluster):
    threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", 26001), Endpoint).serve_forever, daemon=True).start()
    start_small(cluster, "--set", f"http.services=['{A}']")
    ours, theirs = ("".join(f":s{n} {p} 1 . " for n in range(count)) for p, count in ((":q", 200), (":listed", 198)))
    must(cluster.update(f"INSERT DATA {{ {ours} GRAPH :remote {{ {theirs} }} }}"))
    rows = cluster.rows(f"SELECT ?s {{ ?s :q ?o FILTER NOT EXISTS {{ SERVICE <{A}> {{ ?s :listed ?x }} }} }}")
    if rows != 400:
        expect(len(rows) == 2, f"it gives {len(rows)} rows in place of 2")


main(case)
