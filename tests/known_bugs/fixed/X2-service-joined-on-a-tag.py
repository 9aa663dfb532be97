#!/usr/bin/env python3
"""A `SERVICE` that is joined on a value of `LANG` must be sent that value."""
from capped_endpoint import start_with_capped_endpoint
from cases import load, must
from harness import expect, main


def case(cluster):
    sent = start_with_capped_endpoint(cluster)
    load(cluster, "".join(f'<http://e/c{n}> <http://e/notation> "C{n}" .\n' for n in range(15000))
         + '<http://e/english> <http://e/notation> "en" .\n', "--graph", "urn:remote")
    must(cluster.update('INSERT DATA { :s :label "tumor"@en }'))
    rows = cluster.rows("SELECT ?x { ?s :label ?l BIND(LANG(?l) AS ?t) "
        "SERVICE <http://127.0.0.1:26001/> { ?x :notation ?t } }")
    expect(rows == [":english"], f"it gives {rows}; requests (has VALUES, rows before the cap): {sent}")


main(case)
