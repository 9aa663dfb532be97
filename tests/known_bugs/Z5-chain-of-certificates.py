#!/usr/bin/env python3
"""A node whose certificate is followed by an intermediate authority's must present both, or refuse the file."""
import os
import subprocess
from pathlib import Path

from harness import expect, main, wait_until
from sign_in import certify


def case(cluster):
    os.chdir(cluster.scratch)
    certify("ca")
    certify("middle", "-CA", "ca.pem", "-CAkey", "ca.key")
    certify("127.0.0.1", "-CA", "middle.pem", "-CAkey", "middle.key",
            "-addext", "basicConstraints=critical,CA:FALSE", "-addext", "subjectAltName=IP:127.0.0.1")
    cluster.file("127.0.0.1.pem", Path("127.0.0.1.pem").read_text() + Path("middle.pem").read_text())
    config = cluster.file("one.toml", 'cluster = "one"\ncertificates = "."\n[[machines]]\nzone = "a"\nhost = "127.0.0.1"')
    node = subprocess.Popen([cluster.binary, "node", "--config", config, "--id", "1", "--dir", cluster.folder(1)])

    def presented():
        command = ["openssl", "s_client", "-showcerts", "-connect", "127.0.0.1:7878"]
        return subprocess.run(command, input=b"", capture_output=True, check=False).stdout.count(b"BEGIN CERTIFICATE")

    assert wait_until(lambda: node.poll() or presented(), 60)
    expect(presented() != 1, "the node took the chain, and presents only its first certificate")


main(case)
