#!/usr/bin/env python3
"""A delete of all that no named graph has must get a 400 if there is no named graph, also if it has a UNION.
CONTROL=1 has only the first branch."""
from harness import IS_CONTROL, expect, main

BRANCHES = [f"{{ ?s a :{kind}; ?p ?o FILTER NOT EXISTS {{ GRAPH ?g {{ ?s a :{kind} }} }} }}" for kind in ("Gene", "Protein")]


def case(cluster) -> None:
    cluster.up("--nodes", 1, "--memory", "256MiB")
    assert cluster.update("INSERT DATA { :a a :Gene . :b a :Protein }").status == 204
    status = cluster.update(f"DELETE {{ ?s ?p ?o }} WHERE {{ {BRANCHES[0] if IS_CONTROL else ' UNION '.join(BRANCHES)} }}").status
    left = cluster.rows("SELECT ?s { ?s ?p ?o }")
    expect((status, len(left)) == (400, 2), f"it gets a {status}, and {len(left)} of 2 triples are left")


main(case)
