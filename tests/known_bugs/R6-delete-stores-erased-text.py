#!/usr/bin/env python3
"""A `DELETE DATA` that is sent again after a purge, and changes nothing, must not bring its text back."""
from cases import files_with, must, purge, start_small
from harness import expect, main

NAME = "Xk3wQ9zr7LmV2bTe5NyH"
DATA = f'DATA {{ :donor :name "{NAME}" }}'


def case(cluster):
    start_small(cluster)
    must(cluster.update(f"INSERT {DATA}"))
    must(cluster.update(f"DELETE {DATA}"))
    purge(cluster)
    assert not files_with(cluster.folder(1), NAME.encode())
    must(cluster.update(f"DELETE {DATA}"))
    found = files_with(cluster.folder(1), NAME.encode())
    expect(not found, f"the purged name is back in {found}")


main(case)
