"""The official client of the Model Context Protocol, against /mcp.

mcp_client.py ENDPOINT
"""

import asyncio
import sys
import urllib.request
from typing import Any

from mcp import Client

DATA = """INSERT DATA { GRAPH <urn:mcp> {
  <urn:allele> a <urn:Allele>; rdfs:label "CYP2D6*4" . <urn:other> rdfs:label "CYP2D6*41" .
  <urn:donor> a <urn:Donor>; <urn:carries> <urn:allele> } }"""


def update(endpoint: str, text: str) -> int:
    request = urllib.request.Request(f"{endpoint}/sparql", text.encode(), {"Content-Type": "application/sparql-update"})
    with urllib.request.urlopen(request) as response:
        return int(response.headers["Hexad-Commit"])


async def converse(endpoint: str, mode: str) -> None:
    commit = update(endpoint, DATA)
    async with Client(f"{endpoint}/mcp", mode=mode) as client:

        async def call(tool: str, **arguments: Any) -> Any:
            result = await client.call_tool(tool, arguments)
            assert not result.is_error and result.structured_content["commit"] >= commit, result
            return result.structured_content

        assert sorted(tool.name for tool in (await client.list_tools()).tools) == ["find", "query", "schema"]
        schema = await call("schema", graph="urn:mcp")
        donor = next(it for it in schema["classes"] if it["class"] == "<urn:Donor>")
        assert donor["properties"]["<urn:carries>"] == ["<urn:Allele>"]
        allele = (await call("find", name="CYP2D6*4"))["hits"][0]["resource"]
        query = f"SELECT ?donor {{ ?donor <urn:carries> {allele} }}"
        assert (await call("query", query=query))["rows"] == [["<urn:donor>"]]
        assert (await client.call_tool("query", {"query": "CLEAR ALL"})).is_error
        update(endpoint, "DROP GRAPH <urn:mcp>")
        assert (await call("query", query=query))["rows"] == []
        assert (await call("query", query=query, at=commit))["rows"] == [["<urn:donor>"]]


for negotiation in ("auto", "legacy"):
    asyncio.run(converse(sys.argv[1], negotiation))
