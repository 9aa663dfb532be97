"""An endpoint that cuts its answers without a word, as a public Virtuoso does."""
import json
import threading
import urllib.parse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import http

PORT, ROWS_MAX = 26001, 10_000


def start_with_capped_endpoint(cluster):
    """It serves the graph `urn:remote`. It lists whether each request had `VALUES`, and its uncut length."""
    sent = []

    class Capped(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"])).decode()
            query = urllib.parse.parse_qs(body)["query"][0] if "form" in self.headers["Content-Type"] else body
            headers = {"Content-Type": "application/sparql-query", "Accept": "application/sparql-results+json"}
            result = json.loads(
                http("POST", cluster.urls[1] + "/sparql?default-graph-uri=urn:remote", query, headers).text)
            rows = result["results"]["bindings"]
            sent.append(("VALUES" in query, len(rows)))
            rows.sort(key=lambda row: row.get("x", {}).get("value", ""))
            del rows[ROWS_MAX:]
            self.send_response(200)
            self.send_header("Content-Type", headers["Accept"])
            self.end_headers()
            self.wfile.write(json.dumps(result).encode())

        def log_message(self, *_):
            pass

    threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", PORT), Capped).serve_forever, daemon=True).start()
    cluster.up("--nodes", 1, "--zones", 1, "--memory", "512MiB", "--set", f"http.services=['http://127.0.0.1:{PORT}/']")
    return sent
