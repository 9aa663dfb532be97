#!/usr/bin/env python3
"""A bulk load into a hidden graph must not give a 409 to an update of a token with a prefix.

The update calls a `SERVICE` that makes the load, so one falls within each of its attempts.
"""
import service
from cases import links, load, must, start_small
from harness import expect, main, wait_until
from sign_in import ADMIN_TOKEN, TOKENS, bearer, limited_token

UPDATE = f"""INSERT {{ GRAPH :lab1 {{ :s :p :o }} }}
WHERE {{ {{ SERVICE <{service.URL}> {{ ?s ?p ?o }} }} UNION {{ GRAPH ?g {{ :ann :has :asthma }} }} }}"""


def case(cluster):
    replies = []

    def load_hidden_triple(_request):
        triple = "<http://e/ann> <http://e/has> <http://e/asthma> .\n"
        # A load of a few triples would not do.
        load(cluster, triple + links(20_000), "--graph", "http://e/hidden", "--token", ADMIN_TOKEN)
        return service.NO_ROWS

    def ends_in_time():
        replies.append(cluster.update(UPDATE, headers=bearer(token), timeout=5))
        return replies[-1].status != 504

    service.serve(load_hidden_triple)
    start_small(cluster, *TOKENS, *service.ALLOWED)
    token = limited_token(cluster, "http://e/lab*")
    assert wait_until(ends_in_time, 200)
    expect(replies[-1].status != 409, f"the update gets a 409: {replies[-1].text}")
    must(replies[-1])


main(case)
