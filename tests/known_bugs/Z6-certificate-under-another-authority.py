#!/usr/bin/env python3
"""Beside an authority that the operator has, `hexad certificates` must issue what that vouches for, or refuse."""
import os
import subprocess

from harness import expect, main
from sign_in import certify


def case(cluster):
    os.chdir(cluster.scratch)
    certify("ca")
    if cluster.hexad("certificates", "--dir", ".", "127.0.0.1").returncode == 0:
        verified = subprocess.run(["openssl", "verify", "-CAfile", "ca.pem", "127.0.0.1.pem"],
                                  capture_output=True, text=True, check=False)
        expect(verified.returncode == 0, f"it exited with 0, and its certificate is not valid: {verified.stderr}")


main(case)
