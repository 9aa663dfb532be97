"""An endpoint for `SERVICE`, whose answers a case makes up."""
import json
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

URL = "http://127.0.0.1:26001/"
ALLOWED = "--set", f"http.services=['{URL}']"


def serve(find):
    """`find` takes the body of a request, and gives the literals of each row by their variables."""

    class Endpoint(BaseHTTPRequestHandler):
        def do_POST(self):
            rows = find(self.rfile.read(int(self.headers["Content-Length"])).decode())
            bindings = [{name: {"type": "literal", "value": text} for name, text in row.items()} for row in rows]
            head = {"vars": sorted(set().union(*rows))}
            self.send_response(200)
            self.send_header("Content-Type", "application/sparql-results+json")
            self.end_headers()
            self.wfile.write(json.dumps({"head": head, "results": {"bindings": bindings}}).encode())

    threading.Thread(target=HTTPServer(("127.0.0.1", 26001), Endpoint).serve_forever, daemon=True).start()
