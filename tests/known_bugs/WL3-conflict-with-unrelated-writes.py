#!/usr/bin/env python3
"""An update must not start again for writes that it does not read.

During its first attempt, another graph is replaced, and then more triples are written than the leader remembers
exactly. With CONTROL=1 that graph is only added to.
"""
from cases import must, start_small
from harness import IS_CONTROL, expect, http, main
from service import ALLOWED, URL, serve

ONE_ROW = '{"head": {"vars": ["n"]}, "results": {"bindings": [{"n": {"type": "literal", "value": "BRCA1"}}]}}'
BATCHES, BATCH = 100, 5000


def case(cluster):
    attempts, statuses = [], []

    def write(method, target, triples):
        url = f"{cluster.urls[1]}/store?{target}"
        statuses.append(http(method, url, triples, {"Content-Type": "application/n-triples"}).status)

    def write_meanwhile(request):
        attempts.append(request)
        if len(attempts) == 1:
            write("POST" if IS_CONTROL else "PUT", "graph=http://e/status", '<http://e/job> <http://e/is> "done" .')
            for batch in range(BATCHES):
                notes = (f"<http://e/s{n}> <http://e/note> <http://e/b{batch}> .\n" for n in range(BATCH))
                write("POST", "default", "".join(notes))
        return ONE_ROW

    start_small(cluster, *ALLOWED)
    must(cluster.update("INSERT DATA { :gene :needs :name GRAPH :status { :job :is :running } }"))
    serve(write_meanwhile)
    must(cluster.update(f"INSERT {{ :gene :name ?n }} WHERE {{ :gene :needs :name SERVICE <{URL}> {{ [] :name ?n }} }}",
                        timeout=200, wait=200))
    assert set(statuses) == {204}, statuses
    expect(len(attempts) == 1, f"the update took {len(attempts)} attempts, although nobody wrote what it reads")


main(case)
