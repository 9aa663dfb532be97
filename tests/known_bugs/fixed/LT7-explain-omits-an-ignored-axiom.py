#!/usr/bin/env python3
"""`explain` must list a class assertion whose class expression is ignored. With CONTROL=1 it is in a subclass axiom."""
import json

from cases import must, start_small
from harness import IS_CONTROL, expect, main

SUBCLASS = "<http://www.w3.org/2000/01/rdf-schema#subClassOf>"
EXPRESSION = "[ <http://www.w3.org/2002/07/owl#intersectionOf> (:Donor :Adult) ]"
AXIOM = f":a a :C . :C {SUBCLASS} {EXPRESSION}" if IS_CONTROL else f":a a {EXPRESSION}"
QUERY = "SELECT * { ?s a :Donor }"


def case(cluster) -> None:
    start_small(cluster)
    must(cluster.update(f"INSERT DATA {{ :X {SUBCLASS} :Y . {AXIOM} }}"))
    plan = must(cluster.query(QUERY, infer="true", explain="plan", headers={"Accept": "application/json"}))
    is_listed = json.loads(plan.text)["inference"]["not_honoured"]
    expect(is_listed or cluster.rows(QUERY, infer="true") == [":a"], "the axiom is neither honoured nor listed")


main(case)
