#!/usr/bin/env python3
"""An endpoint allows two requests a minute. ONE `SERVICE SILENT` needs two, and the probe for a cap must not make it fail."""
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from cases import must, start_small
from harness import expect, http, main

A, QUOTA, seen = "http://127.0.0.1:26001/a", 2, []


class Endpoint(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        seen.append("probe" if b"hexad%5Fa" in body else "data")
        if len(seen) > QUOTA:
            self.send_response(429)
            self.end_headers()
            return
        reply = http("POST", "http://127.0.0.1:7878/sparql?default-graph-uri=http://e/remote", body,
                     {"Content-Type": "application/x-www-form-urlencoded", "Accept": "application/sparql-results+json"})
        self.send_response(200)
        self.send_header("Content-Type", "application/sparql-results+json")
        self.end_headers()
        self.wfile.write(must(reply).text.encode())


def case(cluster):
    threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", 26001), Endpoint).serve_forever, daemon=True).start()
    start_small(cluster, "--set", f"http.services=['{A}']")
    ours = "".join(f":s{n} :q {n} . " for n in range(200))
    must(cluster.update(f"INSERT DATA {{ {ours} GRAPH :remote {{ :s1 :recalled [] . :s2 :recalled [] }} }}"))
    pattern = f"?s :q ?o SERVICE SILENT <{A}> {{ ?s :recalled ?x }}"
    reply = cluster.update(f"DELETE {{ ?s :q ?o }} INSERT {{ ?s :recall ?x }} WHERE {{ {pattern} }}")
    left = len(cluster.rows("SELECT * { ?s :q ?o }"))
    expect(left == (198 if reply.status == 204 else 200), f"a {reply.status}, and {left} of 200 rows are left; 2 were to go")


main(case)
