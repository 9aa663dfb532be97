// Comunica is given only a URL, and has to find out from the service description that it is an endpoint.

const assert = require("node:assert/strict");
const { QueryEngine } = require("@comunica/query-sparql");

async function main(endpoint) {
  const engine = new QueryEngine();
  const context = () => ({ sources: [endpoint] });
  await engine.queryVoid('INSERT DATA { <urn:comunica> <urn:next> <urn:b> . <urn:b> <urn:name> "gène"@fr }', context());

  const pattern = "{ <urn:comunica> <urn:next> ?b . ?b <urn:name> ?name }";
  const rows = await (await engine.queryBindings(`SELECT ?name ${pattern}`, context())).toArray();
  assert.deepEqual(rows.map((row) => [row.get("name").value, row.get("name").language]), [["gène", "fr"]]);
  const quads = await (await engine.queryQuads(`CONSTRUCT WHERE ${pattern}`, context())).toArray();
  assert.equal(quads.length, 2);

  await engine.queryVoid(`DELETE WHERE ${pattern}`, context());
  assert.equal(await engine.queryBoolean(`ASK ${pattern}`, context()), false);
}

main(process.argv[2]);
