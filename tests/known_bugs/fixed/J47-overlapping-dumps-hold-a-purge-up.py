#!/usr/bin/env python3
"""A purge must end although each load or dump begins before the last has ended. Later ones may be held back.

This takes dumps, since one stays open for as long as nobody reads it.
"""
import select
import subprocess
import time

from cases import load, must, noise, start_small
from harness import expect, http, main

SECONDS = 20


def begin_dump(cluster):
    dump = subprocess.Popen([cluster.binary, "dump"], stdout=subprocess.PIPE)
    select.select([dump.stdout], [], [], 30)
    return dump


def case(cluster):
    start_small(cluster)
    load(cluster, noise(10_000) + '<http://e/donor> <http://e/name> "to be erased" .\n')
    must(cluster.update("DELETE WHERE { :donor ?p ?o }"))
    url, dump = f"{cluster.urls[1]}/admin/purge", begin_dump(cluster)
    must(http("POST", url, b""))
    deadline = time.monotonic() + SECONDS
    while time.monotonic() < deadline:
        earlier, dump = dump, begin_dump(cluster)
        earlier.communicate()
        time.sleep(4)
    state = must(http("GET", url))
    expect(state.status == 204, f"after {SECONDS} s the purge still waits: {state.text}")


main(case)
