#!/usr/bin/env python3
"""Where tokens are limited, a delete from 1,100 graphs must not store an erased graph's name again. With CONTROL=1 it has 100."""
import os

from cases import files_with, must, purge, start_small
from harness import IS_CONTROL, expect, main
from sign_in import ADMIN_TOKEN, TOKENS, bearer, limited_token

ERASED = "GRAPH :Quenneville { :donor :has :asthma }"
OTHERS = " ".join(f"GRAPH :g{n} {{ :s :p :o }}" for n in range(100 if IS_CONTROL else 1100))


def case(cluster) -> None:
    start_small(cluster, *TOKENS)
    limited_token(cluster, "http://e/lab*")
    os.environ["HEXAD_TOKEN"] = ADMIN_TOKEN
    admin = bearer(ADMIN_TOKEN)
    must(cluster.update(f"INSERT DATA {{ {ERASED} {OTHERS} }}", headers=admin))
    must(cluster.update(f"DELETE DATA {{ {ERASED} }}", headers=admin))
    purge(cluster)
    assert not files_with(cluster.folder(1), b"Quenneville")
    must(cluster.update(f"DELETE DATA {{ {ERASED} {OTHERS} }}", headers=admin))
    files = files_with(cluster.folder(1), b"Quenneville")
    expect(not files, f"the name is in {files} again")


main(case)
