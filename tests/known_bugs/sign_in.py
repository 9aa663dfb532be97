"""A cluster that asks for tokens, and an OpenID Connect provider for it."""
import base64
import hashlib
import json
import re
import subprocess
import threading
import time
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

from cases import start_small

ADMIN_TOKEN = "hexad_known-bugs"
TOKENS = "--set", f'http.admin_token_sha256="{hashlib.sha256(ADMIN_TOKEN.encode()).hexdigest()}"'
CURVES = {"ES256": ("P-256", 32), "ES512": ("P-521", 66)}


def bearer(token):
    return {"Authorization": f"Bearer {token}"}


def limited_token(cluster, graphs):
    return cluster.hexad("token", "create", "lab", "--role", "write", "--write-graph", graphs,
                         "--token", ADMIN_TOKEN, check=True).stdout.strip()


def openssl(*arguments, given=None):
    return subprocess.run(["openssl", *arguments], input=given, capture_output=True, check=True).stdout


def certify(name, *flags):
    """Writes NAME.key and NAME.pem into the current folder."""
    openssl("req", "-x509", "-nodes", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-subj", f"/CN={name}",
            "-keyout", f"{name}.key", "-out", f"{name}.pem", *flags)


def base64url(data):
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


class Provider:
    """Serves two files, and has one key, called `sound`."""

    def __init__(self, cluster, algorithm="ES256", other_keys=()):
        self.cluster, self.algorithm, self.key = cluster, algorithm, cluster.scratch / "provider.key"
        self.server = ThreadingHTTPServer(("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=cluster.scratch))
        self.issuer = f"http://127.0.0.1:{self.server.server_port}"
        curve, self.size = CURVES[algorithm]
        openssl("genpkey", "-algorithm", "EC", "-pkeyopt", f"ec_paramgen_curve:{curve}", "-out", self.key)
        point = openssl("pkey", "-in", self.key, "-pubout", "-outform", "DER")[-2 * self.size:]
        key = {"kid": "sound", "kty": "EC", "crv": curve,
               "x": base64url(point[:self.size]), "y": base64url(point[self.size:])}
        cluster.file("keys", json.dumps({"keys": [key, *other_keys]}))
        (cluster.scratch / ".well-known").mkdir()
        description = {"issuer": self.issuer, "jwks_uri": f"{self.issuer}/keys"}
        cluster.file(".well-known/openid-configuration", json.dumps(description))

    def start_cluster(self):
        start_small(self.cluster, *TOKENS, "--set", f'http.oidc={{issuer="{self.issuer}",audience="hexad"}}')

    def serve(self):
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def jwt(self, key="sound", **claims):
        claims = {"iss": self.issuer, "aud": "hexad", "sub": "ann", "exp": int(time.time()) + 600, **claims}
        signed = ".".join(base64url(json.dumps(part).encode()) for part in ({"alg": self.algorithm, "kid": key}, claims))
        signature = openssl("dgst", f"-sha{self.algorithm[2:]}", "-sign", self.key, given=signed.encode())
        numbers = re.findall(rb"INTEGER +:(\w+)", openssl("asn1parse", "-inform", "DER", given=signature))
        return bearer(f"{signed}.{base64url(b''.join(int(it, 16).to_bytes(self.size, 'big') for it in numbers))}")
