#!/usr/bin/env python3
"""Behind a reverse proxy, the service description must not send clients to another address than the public one."""
import re
from urllib.parse import urljoin

from cases import must, start_small
from harness import expect, http, main

PUBLIC = "https://kg.example.org/hexad/"
FORWARDED = {"X-Forwarded-Proto": "https", "X-Forwarded-Host": "kg.example.org", "X-Forwarded-Prefix": "/hexad"}


def case(cluster):
    start_small(cluster, "--set", f"http.base_iri={PUBLIC}")
    description = must(http("GET", f"{cluster.urls[1]}/sparql", headers={"Accept": "text/turtle", **FORWARDED})).text
    for endpoint in re.findall(r"endpoint>? +<(.*?)>", description):
        expect(urljoin(f"{PUBLIC}sparql", endpoint) == f"{PUBLIC}sparql", f"it names {endpoint}")


main(case)
