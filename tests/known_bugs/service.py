"""An endpoint for `SERVICE`, whose answers a case makes up."""
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

URL = "http://127.0.0.1:26001/"
ALLOWED = "--set", f"http.services=['{URL}']"
NO_ROWS = '{"head": {"vars": []}, "results": {"bindings": []}}'


def serve(reply_to, port=26001):
    """`reply_to` takes the body of a request, and gives an answer in JSON."""

    class Endpoint(BaseHTTPRequestHandler):
        def do_POST(self):
            reply = reply_to(self.rfile.read(int(self.headers["Content-Length"])).decode())
            self.send_response(200)
            self.send_header("Content-Type", "application/sparql-results+json")
            self.end_headers()
            self.wfile.write(reply.encode())

    threading.Thread(target=HTTPServer(("127.0.0.1", port), Endpoint).serve_forever, daemon=True).start()
