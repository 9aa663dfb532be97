#!/usr/bin/env python3
"""JSON-LD 1.1 ignores `@propagate` in an array of contexts, so a nested node keeps its terms. CONTROL=1 leaves it out."""
import json

from cases import start_small
from harness import IS_CONTROL, expect, main


def case(cluster) -> None:
    start_small(cluster)
    inner = {"name": "http://e/inner", **({} if IS_CONTROL else {"@propagate": False})}
    gene = {"@context": [inner], "@id": "http://e/gene", "http://e/encodes": {"@id": "http://e/protein", "name": "p53"}}
    document = {"@context": {"name": "http://e/outer"}, "@id": "http://e/set", "http://e/has": gene}
    cluster.hexad("load", cluster.file("data.jsonld", json.dumps(document)), check=True)
    rows = cluster.rows("SELECT ?p { :protein ?p ?o }")
    assert rows in ([":inner"], [":outer"]), rows
    expect(rows == [":inner"], "the nested node has the outer context")


main(case)
