#!/usr/bin/env python3
"""Writes to a hidden graph must not give a 409 to a token with a prefix, whose update reads `GRAPH ?g`."""
import itertools
import threading

from cases import must, start_small
from harness import expect, main, wait_until
from sign_in import ADMIN_TOKEN, TOKENS, bearer

NUMBERS = " ".join(map(str, range(500)))
SLOW = f"VALUES ?a {{ {NUMBERS} }} VALUES ?b {{ {NUMBERS} }} FILTER(SHA512(CONCAT(STR(?a), STR(?b))) = '')"
UPDATE = f"INSERT {{ GRAPH :own {{ :s :p :o }} }} WHERE {{ {{}} UNION {{ {SLOW} }} UNION {{ GRAPH ?g {{ :ann :has :gout }} }} }}"


def keep_writing(cluster):
    for verb in itertools.cycle(["INSERT", "DELETE"]):
        cluster.update(verb + " DATA { GRAPH :hidden { :ann :has :gout } }", headers=bearer(ADMIN_TOKEN))


def case(cluster):
    start_small(cluster, *TOKENS, "--set", "threads=4")
    token = cluster.hexad("token", "create", "lab", "--role", "write", "--write-graph", "http://e/own*",
                          "--token", ADMIN_TOKEN, check=True).stdout.strip()
    must(cluster.update(UPDATE, headers=bearer(token)))
    threading.Thread(target=keep_writing, args=[cluster], daemon=True).start()
    conflicts = wait_until(lambda: cluster.update(UPDATE, headers=bearer(token), timeout=5).status == 409, 90)
    expect(not conflicts, "a 409 tells the token that a hidden triple is being written")


main(case)
