#!/usr/bin/env python3
"""Data must not conform while imported shapes are unchecked. With CONTROL=1 those shapes are in the file itself."""
from cases import must, start_small
from harness import IS_CONTROL, expect, main

PREFIXES = "@prefix : <http://e/> . @prefix sh: <http://www.w3.org/ns/shacl#> .\n"
OWN = ":named a sh:NodeShape; sh:targetClass :Gene; sh:nodeKind sh:IRI .\n"
IMPORTED = ":labelled a sh:NodeShape; sh:targetClass :Gene; sh:property [ sh:path :label; sh:minCount 1 ] .\n"


def case(cluster) -> None:
    start_small(cluster)
    must(cluster.update("INSERT DATA { :brca1 a :Gene }"))
    imports = f":shapes <http://www.w3.org/2002/07/owl#imports> <{cluster.file('more.ttl', PREFIXES + IMPORTED).as_uri()}> .\n"
    done = cluster.hexad("validate", "--shapes", cluster.file("shapes.ttl", PREFIXES + OWN + (IMPORTED if IS_CONTROL else imports)))
    print(done.returncode, done.stderr)
    expect(done.returncode != 0, "a gene without a label conforms")


main(case)
