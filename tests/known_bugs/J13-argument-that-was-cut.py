#!/usr/bin/env python3
"""In `hexad update "$(producer)"`, the producer dies between a DROP and its INSERT. The graph must not end empty."""
import subprocess

from cases import answer, must, start_small
from harness import expect, main

PRODUCER = """printf 'DROP GRAPH <http://e/g>'
kill -9 $$
printf '; INSERT DATA { GRAPH <http://e/g> { <http://e/s> <http://e/p> 2 } }'
"""


def case(cluster):
    start_small(cluster)
    must(cluster.update("INSERT DATA { GRAPH :g { :s :p 1 } }"))
    command = ["sh", "-c", '"$0" update "$(sh "$1")"', cluster.binary, cluster.file("producer", PRODUCER)]
    status = subprocess.run(command, check=False).returncode
    expect(answer(cluster, "SELECT * { GRAPH :g { ?s ?p ?o } }") != [], f"it exited with {status}, and emptied the graph")


main(case)
