#!/usr/bin/env python3
"""No kind of write to a hidden graph may give a 409 to a small or a large update of a token with a prefix.

The update calls a `SERVICE` that makes the write, so that falls within its attempt.
"""
import itertools

import service
from cases import links, load, must, start_small
from harness import expect, main
from sign_in import ADMIN_TOKEN, TOKENS, bearer, limited_token

NUMBERS = " ".join(map(str, range(200)))
MANY = f"VALUES ?a {{ {NUMBERS} }} VALUES ?b {{ {NUMBERS} }} BIND(1000 * ?a + ?b AS ?n)"


def case(cluster):
    pending, calls = [], []

    def update(text):
        # The other node, since each runs one large update at a time.
        must(cluster.update(text, node=2, headers=bearer(ADMIN_TOKEN), timeout=100))

    writes = {
        "load": lambda graph: load(cluster, "<http://e/ann> <http://e/has> <http://e/asthma> .\n" + links(20_000),
                                   "--graph", f"http://e/{graph}", "--token", ADMIN_TOKEN),
        "small": lambda graph: update(f"INSERT DATA {{ GRAPH :{graph} {{ :ann :has :asthma }} }}"),
        "large": lambda graph: update(f"INSERT {{ GRAPH :{graph} {{ :ann :has :asthma, ?n }} }} WHERE {{ {MANY} }}"),
    }

    def write_meanwhile(request):
        calls.append(request)
        for write, graph in [pending.pop()] if pending else []:
            write(graph)
        return service.NO_ROWS

    service.serve(write_meanwhile)
    start_small(cluster, *TOKENS, *service.ALLOWED, "--shards", 2, nodes=3)
    token = bearer(limited_token(cluster, "http://e/lab*"))
    for number, (rows, kind, prefix) in enumerate(itertools.product(["BIND(1 AS ?n)", MANY], writes, ["hidden", "lab"])):
        graph = f"{prefix}{number}"
        calls.clear()
        pending.append((writes[kind], graph))
        must(cluster.update(f"""INSERT {{ GRAPH :lab {{ :s :p ?n . ?g a :Seen }} }} WHERE {{ {{ {rows} }}
            UNION {{ SERVICE <{service.URL}> {{ ?s ?p ?o }} }} UNION {{ GRAPH ?g {{ :ann :has :asthma }} }} }}""",
                            headers=token, timeout=100))
        is_seen = bool(cluster.rows(f"SELECT * {{ GRAPH :lab {{ :{graph} a ?seen }} }}", headers=token))
        expect((len(calls), is_seen) == ((2, True) if prefix == "lab" else (1, False)),
               f"beside a {kind} write to {graph}, it takes {len(calls)} attempts, and sees it: {is_seen}")


main(case)
