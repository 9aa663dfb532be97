"""As much of S3 as a first backup needs."""
import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit

OBJECTS = {}


class Bucket(BaseHTTPRequestHandler):
    def reply(self, status, body=b""):
        self.send_response(status)
        self.send_header("ETag", '"1"')
        self.send_header("Last-Modified", self.date_time_string())
        self.send_header("Content-Length", len(body))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def key(self):
        return unquote(urlsplit(self.path).path).removeprefix("/bucket/")

    def body(self):
        return self.rfile.read(int(self.headers["Content-Length"] or 0))

    def do_PUT(self):
        body = self.body()
        if self.headers["If-None-Match"] and self.key() in OBJECTS:
            self.reply(412)
        else:
            OBJECTS[self.key()] = body
            self.reply(200)

    def do_POST(self):
        deleted = ""
        for key in re.findall("<Key>(.*?)</Key>", self.body().decode()):
            OBJECTS.pop(key, None)
            deleted += f"<Deleted><Key>{key}</Key></Deleted>"
        self.reply(200, f"<DeleteResult>{deleted}</DeleteResult>".encode())

    def do_GET(self):
        query = parse_qs(urlsplit(self.path).query)
        if "list-type" in query:
            entry = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
            prefix = query.get("prefix", [""])[0]
            listed = (entry.format(key, len(body)) for key, body in sorted(OBJECTS.items()) if key.startswith(prefix))
            self.reply(200, f"<ListBucketResult>{''.join(listed)}</ListBucketResult>".encode())
        else:
            self.reply(200 if self.key() in OBJECTS else 404, OBJECTS.get(self.key(), b""))

    do_HEAD = do_GET


def serve(handler=Bucket):
    """Gives the environment in which it is s3://bucket."""
    threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", 9000), handler).serve_forever, daemon=True).start()
    return {"AWS_ENDPOINT": "http://127.0.0.1:9000", "AWS_ALLOW_HTTP": "true", "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "made", "AWS_SECRET_ACCESS_KEY": "up"}
