#!/usr/bin/env python3
"""How often a limited token's large update calls its SERVICE must not tell whether a hidden graph has a term."""
import os

import service
from cases import links, load, must, purge, start_small
from harness import expect, main
from sign_in import ADMIN_TOKEN, TOKENS, bearer, limited_token

UPDATE = f"""DELETE {{ GRAPH :lab {{ ?s :x "GUESS" }} }}
WHERE {{ {{ GRAPH :lab {{ ?s :cites ?o }} }} UNION {{ SERVICE <{service.URL}> {{ ?s ?p ?o }} }} }} ;
INSERT DATA {{ GRAPH :lab {{ :a :guess "GUESS" }} }}"""


def case(cluster):
    calls, counts = [], {}
    service.serve(lambda request: calls.append(request) or service.NO_ROWS)
    start_small(cluster, *TOKENS, *service.ALLOWED)
    os.environ["HEXAD_TOKEN"] = ADMIN_TOKEN
    token = bearer(limited_token(cluster, "http://e/lab*"))
    load(cluster, links(200_000), "--graph", "http://e/lab")
    must(cluster.update('INSERT DATA { GRAPH :hidden { :donor :name "Bo Ek" } }', headers=bearer(ADMIN_TOKEN)))
    purge(cluster)
    for guess in "Bo Ek", "Nobody Here":
        calls.clear()
        must(cluster.update(UPDATE.replace("GUESS", guess), headers=token))
        counts[guess] = len(calls)
    expect(len(set(counts.values())) == 1, f"calls of the SERVICE for each guess: {counts}")


main(case)
