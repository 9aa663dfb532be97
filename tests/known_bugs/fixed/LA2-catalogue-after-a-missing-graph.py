#!/usr/bin/env python3
"""An update must get a 400 if its GRAPH ?g finds no graph, since the name that a catalogue stores is of a missing one.
CONTROL=1 looks the name up before the GRAPH ?g, and not after it."""
from harness import IS_CONTROL, expect, main

PARTS = ["GRAPH ?release { ?s :label ?o }", "GRAPH :catalogue { :genes :release ?release }"]
REFRESH = f"""DELETE WHERE {{ GRAPH :genes {{ ?s :label ?o }} }} ;
              INSERT {{ GRAPH :genes {{ ?s :label ?o }} }} WHERE {{ {" ".join(reversed(PARTS) if IS_CONTROL else PARTS)} }}"""


def case(cluster) -> None:
    cluster.up("--nodes", 1, "--memory", "256MiB")
    data = "GRAPH :genes { :a a :Gene; :label 'A' } GRAPH :catalogue { :genes :release :never-loaded }"
    assert cluster.update(f"INSERT DATA {{ {data} }}").status == 204
    status = cluster.update(REFRESH).status
    labels = cluster.rows("SELECT ?o { GRAPH :genes { ?s :label ?o } }")
    expect((status, labels) == (400, ["A"]), f"it gets a {status}, and the labels are {labels}")


main(case)
