#!/usr/bin/env python3
"""`/mcp` gives 1,000 triples of a CONSTRUCT, so a huge one must not fail. With CONTROL=1 the query is a SELECT."""
import json

from cases import load, must, start_small
from harness import IS_CONTROL, PREFIXES, expect, http, main

FORM = "SELECT ?a ?b" if IS_CONTROL else "CONSTRUCT { ?a :meets ?b }"


def case(cluster):
    start_small(cluster, "--set", "query_time_max=5s")
    load(cluster, "".join(f"<http://e/s{n}> <http://e/type> <http://e/Sample> .\n" for n in range(20_000)))
    arguments = {"query": f"{PREFIXES} {FORM} WHERE {{ ?a :type ?t . ?b :type ?t }}"}
    call = {"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": "query", "arguments": arguments}}
    headers = {"Content-Type": "application/json", "Accept": "application/json, text/event-stream"}
    result = json.loads(must(http("POST", f"{cluster.urls[1]}/mcp", json.dumps(call), headers)).text)["result"]
    expect(not result.get("isError"), f"the tool fails: {result['content']}")


main(case)
