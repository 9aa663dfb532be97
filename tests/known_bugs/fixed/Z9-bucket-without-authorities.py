#!/usr/bin/env python3
"""On a machine with no certificate authorities, a backup to S3 over plain HTTP must work, or name what is missing."""
import os

from bucket import serve
from cases import must, start_small
from harness import expect, main


def case(cluster):
    start_small(cluster)
    must(cluster.update("INSERT DATA { :s :p 1 }"))
    environment, empty = serve(), cluster.scratch / "empty"
    empty.mkdir()
    cluster.hexad("backup", "s3://bucket/with", env=environment, check=True)
    environment.update(SSL_CERT_FILE=os.devnull, SSL_CERT_DIR=empty)
    done = cluster.hexad("backup", "s3://bucket/bare", env=environment)
    expect(done.returncode == 0 or "certificate" in done.stderr.lower(), f"the backup fails: {done.stderr}")


main(case)
