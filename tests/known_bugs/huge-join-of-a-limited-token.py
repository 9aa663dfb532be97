#!/usr/bin/env python3
"""A join with a LIMIT that the administrator gets at once must not time out for a token that is limited to graphs."""
from cases import load, must, start_small
from harness import expect, main
from sign_in import ADMIN_TOKEN, TOKENS, bearer, limited_token

QUERY = "SELECT * { GRAPH :g { ?a :type ?t . ?b :type ?t . ?c :type ?t } } LIMIT 10"


def case(cluster):
    start_small(cluster, *TOKENS)
    token = limited_token(cluster, "http://e/g*")
    triples = "".join(f"<http://e/s{n}> <http://e/type> <http://e/C{n % 3}> .\n" for n in range(300_000))
    load(cluster, triples, "--graph", "http://e/g", "--token", ADMIN_TOKEN)
    must(cluster.query(QUERY, headers=bearer(ADMIN_TOKEN)))
    reply = cluster.query(QUERY, headers=bearer(token), timeout=3)
    expect(reply.status == 200, f"the limited token gets a {reply.status}: {reply.text}")


main(case)
