#!/usr/bin/env python3
"""The values that a `SERVICE` is sent must not tell a limited token which of them a hidden graph has."""
import itertools
import re

import service
from cases import must, start_small
from harness import expect, main
from sign_in import ADMIN_TOKEN, TOKENS, bearer, limited_token


def case(cluster):
    sent = []

    def note(request):
        sent.extend(int(it) for it in re.findall(r"name(\d+)", request))
        return service.NO_ROWS

    service.serve(note)
    start_small(cluster, *TOKENS, *service.ALLOWED, "--shards", 1)
    token = bearer(limited_token(cluster, "http://e/lab*"))
    names = [f":name{n}" for n in range(600)]
    must(cluster.update(f"INSERT DATA {{ GRAPH :hidden {{ :s :p {','.join(names[::2])} }} }}", headers=bearer(ADMIN_TOKEN)))
    for pattern in f"VALUES ?o {{ {' '.join(names)} }}", "GRAPH :lab { :s :p ?o }":
        sent.clear()
        must(cluster.query(f"SELECT * {{ {pattern} SERVICE <{service.URL}> {{ ?x ?y ?o }} }}", headers=token))
        assert len(sent) == len(names)
        alike = sum(a % 2 == b % 2 for a, b in itertools.pairwise(sent))
        expect(alike < 450, f"from {pattern[:10]}, {alike} of 599 neighbours are both stored or both not")
        for part in range(8):
            must(cluster.update(f"INSERT DATA {{ GRAPH :lab {{ :s :q {','.join(f':f{part}_{n}' for n in range(5000))} }} }}", headers=token))
        must(cluster.update(f"INSERT DATA {{ GRAPH :lab {{ :s :p {','.join(names)} }} }}", headers=token))


main(case)
