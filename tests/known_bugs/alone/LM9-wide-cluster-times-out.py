#!/usr/bin/env python3
"""At four times its capacity, a cluster of 99 nodes must refuse queries early, and not let them time out.

Each node sees too few of the arrivals to tell a surge. With CONTROL=1 they all enter at three nodes. Give it four
cores or more.
"""
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, expect, main
from overload import capacity, start_with_a_graph

PREFIX = "PREFIX lg: <http://example.org/lifegraph/> "
CHAIN = ("lg:encodes ?p1 . ?p1 lg:interactsWith ?p2 . ?c lg:targets ?p2 . "
         "?paper lg:mentions ?c; lg:reportsOn ?t . ?t lg:phase 3; lg:status lg:Recruiting")


def case(cluster):
    def ask(node, gene):
        return cluster.query(f"{PREFIX} SELECT ?c ?t {{ <{gene}> {CHAIN} }}", node=node, timeout=10).status

    def send(rate, seconds):
        began, sent = time.monotonic(), []
        with ThreadPoolExecutor(4000) as clients:
            for number in range(int(rate * seconds)):
                time.sleep(max(0, began + number / rate - time.monotonic()))
                sent.append(clients.submit(ask, draw.choice(entries), draw.choice(genes)))
        return Counter(it.result() for it in sent)

    start_with_a_graph(cluster, "--nodes", 99)
    draw, entries = random.Random(1), [4, 5, 6] if IS_CONTROL else list(cluster.urls)
    genes = cluster.rows(PREFIX + "SELECT ?g { ?g a lg:Gene } LIMIT 2000")
    statuses = send(min(4 * capacity(cluster, lambda: send(20, 10), 200), 600), 20)
    expect(statuses[200] + statuses[429] >= 0.98 * statuses.total(), f"the statuses were {dict(statuses)}")


main(case)
