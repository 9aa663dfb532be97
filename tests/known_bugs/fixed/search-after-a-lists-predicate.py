#!/usr/bin/env python3
"""The list before `text:query` is no subject, so another predicate of it must be refused, whichever comes first."""
from cases import must, start_small
from harness import expect, main

SEARCH = '<http://jena.apache.org/text#query> "word"'


def case(cluster):
    start_small(cluster)
    must(cluster.update('INSERT DATA { :a :k 1; :l "word" . (1 2) :k 3 }'))
    for pattern in [f"(?s ?c) :k ?k; {SEARCH}", f"(?s ?c) {SEARCH}; :k ?k"]:
        answer = cluster.query(f"SELECT * {{ {pattern} }}")
        expect(answer.status == 400, f"{pattern} gets {answer.status}: {answer.text}")
    for pattern in [f"?s :k ?k; {SEARCH}", f"(?s ?c) {SEARCH}. ?s :k ?k", f"[ :k ?k; {SEARCH} ]", "(?s ?c) :k ?k"]:
        rows = cluster.rows(f"SELECT ?k {{ {pattern} }}")
        expect(len(rows) == 1, f"{pattern} gives {rows}")


main(case)
