#!/usr/bin/env python3
"""`hexad certificates` must issue under an authority whose name has two `DC`s, as Active Directory's do."""
from harness import expect, main
from sign_in import openssl


def case(cluster):
    openssl("req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/DC=org/DC=example/CN=CA",
            "-keyout", cluster.scratch / "ca.key", "-out", cluster.scratch / "ca.pem")
    done = cluster.hexad("certificates", "--dir", cluster.scratch, "127.0.0.1")
    expect("UnknownIssuer" not in done.stderr, done.stderr)
    assert done.returncode == 0, done.stderr


main(case)
