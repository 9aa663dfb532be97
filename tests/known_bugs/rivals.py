"""A large update whose SERVICE has a rival write to `:g` during each attempt, so that no race decides."""
import threading
import time

from cases import links, load, start_small
from harness import expect
from service import ALLOWED, NO_ROWS, URL, serve

LARGE_PART = "ADD :g TO :h"
SLOW_PART = f"INSERT {{ GRAPH :remote {{ ?s ?p ?o }} }} WHERE {{ SERVICE <{URL}> {{ ?s ?p ?o }} }}"
SMALL_RIVAL = "INSERT DATA { GRAPH :g { [] :is :new } }"
LARGE_RIVAL = "INSERT { GRAPH :g { [] :is ?s } } WHERE { ?s :cites ?o }"


def expect_a_turn(cluster, update, rival, attempts_s, timeout):
    """`attempts_s` gives the least duration of each attempt."""

    def write_meanwhile(_):
        rivals.append(threading.Thread(target=cluster.update, args=[rival], kwargs={"node": 2}))
        rivals[-1].start()
        time.sleep(next(attempts_s))
        rivals[-1].join(10)
        return NO_ROWS

    rivals = []
    start_small(cluster, *ALLOWED, "--set", "logged_quads_max=100", "--set", "threads=4", nodes=2)
    load(cluster, links(200))
    load(cluster, links(50_000), "--graph", "http://e/g")
    serve(write_meanwhile)
    reply = cluster.update(update, timeout=timeout, wait=2 * timeout)
    assert reply.status in (204, 409, 504) and len(rivals) > 1, reply[:2]
    expect(reply.status == 204, f"after {len(rivals)} attempts, the large update gets a {reply.status}")
