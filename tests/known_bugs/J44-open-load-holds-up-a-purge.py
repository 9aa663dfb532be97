#!/usr/bin/env python3
"""A write token's slow load must not hold up a purge. A paused one, within a long `load_timeout`, stands for it."""
import os
import signal
import subprocess

from cases import links, must, start_small
from harness import expect, http, main, wait_until
from sign_in import ADMIN_TOKEN, TOKENS, bearer


def case(cluster):
    def purge(method):
        return http(method, f"{cluster.urls[1]}/admin/purge", None, bearer(ADMIN_TOKEN))

    start_small(cluster, *TOKENS, "--set", "load_timeout=10m")
    os.environ["HEXAD_TOKEN"] = ADMIN_TOKEN
    token = cluster.hexad("token", "create", "lab", "--role", "write", check=True).stdout.strip()
    for verb in "INSERT", "DELETE":
        must(cluster.update(f"{verb} DATA {{ :donor :name 'Philippa' }}", headers=bearer(ADMIN_TOKEN)))
    command = [cluster.binary, "load", cluster.file("data.nt", links(500_000)),
               "--graph", "http://e/lab", "--token", token]
    loader = subprocess.Popen(command)
    while not (staged := list(cluster.folder(1).glob("loads/*"))) and loader.poll() is None:
        pass
    assert staged
    loader.send_signal(signal.SIGSTOP)
    must(purge("POST"))
    wait_until(lambda: purge("GET").status == 204, 45)
    reply = purge("GET")
    loader.kill()
    assert reply.status == 204 or "files of a load" in reply.text, reply[:2]
    expect(reply.status == 204, f"the purge waits: {' '.join(reply.text.split())}")


main(case)
