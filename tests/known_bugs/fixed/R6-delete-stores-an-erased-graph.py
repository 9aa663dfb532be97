#!/usr/bin/env python3
"""Dropping a purged graph again must not store its name, even where a token is limited to graphs."""
import os

from cases import files_with, must, purge, start_small
from harness import expect, main
from sign_in import ADMIN_TOKEN, TOKENS, bearer, limited_token


def case(cluster):
    def update(text):
        must(cluster.update(text, headers=bearer(ADMIN_TOKEN)))

    start_small(cluster, *TOKENS)
    limited_token(cluster, "http://e/lab*")
    os.environ["HEXAD_TOKEN"] = ADMIN_TOKEN
    update("INSERT DATA { GRAPH :quenneville { :s :p :o } }")
    update("DROP GRAPH :quenneville")
    purge(cluster)
    assert not files_with(cluster.folder(1), b"quenneville")
    update("DROP SILENT GRAPH :quenneville")
    files = files_with(cluster.folder(1), b"quenneville")
    expect(not files, f"the name is in {files} again")


main(case)
