#!/usr/bin/env python3
"""Deleting a purged triple again must not store its text, even in a large update of a token that is limited to graphs."""
import os

from cases import files_with, links, load, must, purge, start_small
from harness import expect, main
from sign_in import ADMIN_TOKEN, TOKENS, bearer, limited_token

DATA = 'DATA { GRAPH :lab { :donor :name "Philippa Quenneville" } }'


def case(cluster):
    start_small(cluster, *TOKENS)
    token = bearer(limited_token(cluster, "http://e/lab*"))
    os.environ["HEXAD_TOKEN"] = ADMIN_TOKEN
    load(cluster, links(100_000), "--graph", "http://e/lab")
    for verb in "INSERT", "DELETE":
        must(cluster.update(f"{verb} {DATA}", headers=token))
    purge(cluster)
    assert not files_with(cluster.folder(1), b"Quenneville")
    must(cluster.update(f"DELETE {DATA}; DELETE WHERE {{ GRAPH :lab {{ ?s :cites ?o }} }}", headers=token))
    files = files_with(cluster.folder(1), b"Quenneville")
    expect(not files, f"the name is in {files} again")


main(case)
