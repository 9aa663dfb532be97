#!/usr/bin/env python3
"""A limited token's `hexad log` must keep a load of 1,100 graphs, although a recovery then rebuilds a side.

The leader stores their list at its next review. A long `review_interval` stands for a failure before that.
"""
import json
import os

from cases import answer, start_small
from harness import expect, main
from sign_in import ADMIN_TOKEN, TOKENS, bearer, limited_token

ONE_SIDE = slice(1, 4)  # Of the load's seven files.


def case(cluster):
    def listed(token):
        return cluster.hexad("log", "--json", "--token", token, check=True).stdout

    os.environ["HEXAD_TOKEN"] = ADMIN_TOKEN
    start_small(cluster, *TOKENS, "--set", "review_interval=1h")
    quads = "".join(f'<http://e/s{n}> <http://e/p> "{n}" <http://e/g{n % 1100}> .\n' for n in range(55_000))
    cluster.hexad("load", cluster.file("data.nq", quads), check=True)
    named = listed(ADMIN_TOKEN)
    token = limited_token(cluster, next(f"http://e/g{n}" for n in range(1100) if f'/g{n}"' not in named))
    assert json.loads(listed(token))
    cluster.down()
    runs = sorted(cluster.folder(1).glob("shards/*/*.run"))
    assert len(runs) == 7, runs
    for run in runs[ONE_SIDE]:
        run.unlink()
    cluster.hexad("recover", "--dir", cluster.dir, "--roll-back", check=True)
    cluster.up()
    assert answer(cluster, "SELECT (COUNT(*) AS ?n) { GRAPH ?g { ?s ?p ?o } }", headers=bearer(token)) == ["50"]
    expect(json.loads(listed(token)), "the token reads what the load wrote, but its list is empty")


main(case)
