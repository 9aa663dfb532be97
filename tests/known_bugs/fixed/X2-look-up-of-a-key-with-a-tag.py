#!/usr/bin/env python3
"""A key that is made with `LANG` must be sought in the index."""
from cases import load
from harness import expect, main


def case(cluster):
    cluster.up("--nodes", 1, "--zones", 1, "--memory", "512MiB")
    load(cluster, "".join(f'<http://e/s{n}> <http://e/key> "label {n}@en" .\n' for n in range(500_000))
         + "".join(f'<http://e/n{n}> <http://e/label> "new {n}"@en .\n' for n in range(100)))
    rows = cluster.rows('SELECT ?s { ?s :label ?l BIND(CONCAT(STR(?l), "@", LANG(?l)) AS ?k) '
        'FILTER NOT EXISTS { ?x :key ?k } }', timeout=20)
    expect(isinstance(rows, list) and len(rows) == 100, f"it gets {rows}")


main(case)
