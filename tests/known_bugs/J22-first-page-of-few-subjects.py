#!/usr/bin/env python3
"""A first page without `OFFSET 0` must fit the later ones.

Here the answer has ten pages, ?study is a subject in all its rows, and no count comes near a million. But there are fewer
studies than a page has rows."""
from cases import load, start_small
from harness import expect, main

STUDIES, SAMPLES, PAGE = 20, 100_000, 100
QUERY = "SELECT ?study ?donor ?sample { ?study :kind :Study ; :sample ?sample . ?sample :donor ?donor FILTER NOT EXISTS { ?donor :consent ?c } }"


def case(cluster):
    start_small(cluster, nodes=6)
    triples = [(f"study{n}", "kind", "Study") for n in range(STUDIES)]
    triples += [(f"study{n % STUDIES}", "sample", f"sample{n}") for n in range(SAMPLES)]
    triples += [(f"sample{n}", "donor", f"donor{n * 31 % 50_000}") for n in range(SAMPLES)]
    triples += [(f"donor{n}", "consent", "given") for n in range(50_000) if n % 101]
    load(cluster, "".join(f"<http://e/{s}> <http://e/{p}> <http://e/{o}> .\n" for s, p, o in triples))
    whole = cluster.rows(QUERY)
    paged = cluster.rows(f"{QUERY} LIMIT {PAGE}")
    for offset in range(PAGE, len(whole), PAGE):
        paged += cluster.rows(f"{QUERY} LIMIT {PAGE} OFFSET {offset}")
    expect(sorted(paged) == whole, f"{len(set(whole) - set(paged))} of {len(whole)} rows are on no page, and {len(paged) - len(set(paged))} on two")


main(case)
