#!/usr/bin/env python3
"""If only the command trusts a bucket's authority, a backup by files must succeed, or soon name the certificate.

The nodes repeat their handshake for two minutes. With CONTROL=1 they trust the authority too.
"""
import os
import ssl
import subprocess

import bucket
from cases import must, start_small
from harness import IS_CONTROL, Bug, expect, main

LIMIT_S = 30


def case(cluster):
    folder, tls = cluster.scratch / "authority", ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    cluster.hexad("certificates", "--dir", folder, "127.0.0.1", check=True)
    tls.load_cert_chain(folder / "127.0.0.1.pem", folder / "127.0.0.1.key")

    class PrivateBucket(bucket.Bucket):
        def setup(self):
            self.request = tls.wrap_socket(self.request, server_side=True)
            super().setup()

    trusting = {"PATH": os.environ["PATH"], "SSL_CERT_FILE": str(folder / "ca.pem")}
    variables = {**bucket.serve(PrivateBucket), **trusting, "AWS_ENDPOINT": "https://127.0.0.1:9000"}
    start_small(cluster, env=trusting if IS_CONTROL else None)
    must(cluster.update("INSERT DATA { :gene :exons 11 }"))
    try:
        done = cluster.hexad("backup", "--files", "s3://bucket/genes", env=variables, timeout=LIMIT_S)
    except subprocess.TimeoutExpired:
        raise Bug(f"the backup has neither ended nor failed after {LIMIT_S} s") from None
    expect(done.returncode == 0 or "certificate" in done.stderr, f"the error names no certificate: {done.stderr}")


main(case)
