#!/usr/bin/env python3
"""Another store's option must be met or refused, also if it is computed, in a comment or in an unused prefix."""
from cases import must, start_small
from harness import expect, main

# Each finds :rex in the store that it was written for.
QUERIES = {
    "a computed name": 'SELECT ?s { BIND(IRI("urn:x-arq:UnionGraph") AS ?g) GRAPH ?g { ?s a :Pet } }',
    "a comment": "\n#pragma reasoning on\nSELECT ?s { ?s a :Animal }",
    "a prefix": "PREFIX franzOption_defaultDatasetBehavior: <franz:all> SELECT ?s { ?s a :Pet }",
}


def case(cluster):
    start_small(cluster)
    must(cluster.update("""INSERT DATA {
        :rex a :Dog . :Dog <http://www.w3.org/2000/01/rdf-schema#subClassOf> :Animal . GRAPH :g { :rex a :Pet } }"""))
    answers = {kind: cluster.rows(query) for kind, query in QUERIES.items()}
    assert all(rows in ([], [":rex"], 400) for rows in answers.values()), answers
    ignored = [kind for kind, rows in answers.items() if rows == []]
    expect(not ignored, f"an option is ignored in {', '.join(ignored)}")


main(case)
