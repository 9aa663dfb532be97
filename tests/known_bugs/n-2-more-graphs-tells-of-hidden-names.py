#!/usr/bin/env python3
"""A token's log of a commit with over 1,024 graphs must not tell whether a hidden graph uses a name that it dropped."""
import json

from cases import must, start_small
from harness import expect, main
from sign_in import ADMIN_TOKEN, TOKENS, bearer

MANY = " ".join(f"GRAPH :own{number} {{ :s :p 1 }}" for number in range(1024))


def case(cluster):
    start_small(cluster, *TOKENS)
    must(cluster.update("INSERT DATA { GRAPH :hidden { :ownUsed :p 1 } }", headers=bearer(ADMIN_TOKEN)))
    token = cluster.hexad("token", "create", "lab", "--role", "write", "--write-graph", "http://e/own*",
                          "--token", ADMIN_TOKEN, check=True).stdout.strip()
    for name in (":ownUsed", ":ownUnused"):
        must(cluster.update(f"DROP SILENT GRAPH {name}; INSERT DATA {{ {MANY} }}", headers=bearer(token)))
    unused, used = json.loads(cluster.hexad("log", "--json", "--token", token, check=True).stdout)
    expect(used["more_graphs"] == unused["more_graphs"], "`more_graphs` tells the two names apart")


main(case)
