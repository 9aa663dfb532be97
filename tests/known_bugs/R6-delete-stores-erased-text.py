#!/usr/bin/env python3
"""Deleting a purged triple again must not store its text, even if the update is large or reads its own changes."""
from cases import files_with, links, load, must, purge, start_small
from harness import expect, main

UPDATES = {
    "reads its own changes": "DELETE DATA { TRIPLE }; DELETE WHERE { :donor :name ?other }",
    "is large": "DELETE DATA { TRIPLE }; DELETE WHERE { ?s :cites ?o }",
}
NAME = "Philippa Quenneville"


def case(cluster):
    start_small(cluster)
    load(cluster, links(100_000))
    triple, stored = f':donor :name "{NAME}"', []
    for verb in "INSERT", "DELETE":
        must(cluster.update(f"{verb} DATA {{ {triple} }}"))
    for kind, update in UPDATES.items():
        purge(cluster)
        assert not files_with(cluster.folder(1), NAME.encode())
        must(cluster.update(update.replace("TRIPLE", triple)))
        if files_with(cluster.folder(1), NAME.encode()):
            stored.append(kind)
    expect(not stored, f"the name is stored again by an update that {' or '.join(stored)}")


main(case)
