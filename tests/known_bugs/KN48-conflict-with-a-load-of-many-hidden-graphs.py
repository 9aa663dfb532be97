#!/usr/bin/env python3
"""A load of 1,100 hidden graphs must not make a limited token's update start again. With CONTROL=1 it has 100.

The update calls a `SERVICE` that makes the load, so that falls within its attempt.
"""
import service
from cases import links, must, start_small
from harness import IS_CONTROL, expect, main
from sign_in import ADMIN_TOKEN, TOKENS, bearer, limited_token

HIDDEN = "".join(f"<http://e/ann> <http://e/has> <http://e/asthma> <http://e/hidden{n}> .\n"
                 for n in range(100 if IS_CONTROL else 1100))


def case(cluster) -> None:
    calls = []

    def load_meanwhile(request):
        calls.append(request)
        if len(calls) == 1:
            quads = cluster.file("hidden.nq", HIDDEN + links(20_000))
            cluster.hexad("load", "--token", ADMIN_TOKEN, quads, check=True)
        return service.NO_ROWS

    service.serve(load_meanwhile)
    start_small(cluster, *TOKENS, *service.ALLOWED)
    token = bearer(limited_token(cluster, "http://e/lab*"))
    must(cluster.update(f"""INSERT {{ GRAPH :lab {{ :s :p 1 . ?g a :Seen }} }} WHERE {{ {{}}
        UNION {{ SERVICE <{service.URL}> {{ ?s ?p ?o }} }} UNION {{ GRAPH ?g {{ :ann :has :asthma }} }} }}""",
                        headers=token, timeout=60))
    expect(len(calls) == 1, f"it takes {len(calls)} attempts")


main(case)
