#!/usr/bin/env python3
"""Others' commits to a graph that a token reads must be in its `hexad log`, even if it was made after a purge."""
import json

from cases import must, start_small
from harness import expect, main, wait_until
from sign_in import ADMIN_TOKEN, TOKENS, bearer, limited_token


def listed(cluster, token):
    return {entry["commit"] for entry in json.loads(cluster.hexad("log", "--json", "--token", token, check=True).stdout)}


def case(cluster):
    start_small(cluster, *TOKENS)
    updates = "INSERT DATA { GRAPH :lab1 { :s :p :o } }", "DROP GRAPH :lab1"
    made = {int(must(cluster.update(text, headers=bearer(ADMIN_TOKEN))).headers["Hexad-Commit"]) for text in updates}
    assert made <= listed(cluster, ADMIN_TOKEN)
    assert wait_until(lambda: cluster.hexad("purge", "--token", ADMIN_TOKEN).returncode == 0, 90)
    token = limited_token(cluster, "http://e/lab*")
    missing = made - listed(cluster, token)
    expect(not missing, f"the token's log has lost {len(missing)} of the 2 commits")


main(case)
