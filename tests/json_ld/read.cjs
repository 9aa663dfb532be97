// Reads documents with jsonld.js. The lines of input and output are those of crates/formats/examples/read_json_ld.rs.
const jsonld = require("jsonld");
const readline = require("node:readline");

async function read(line) {
  const [document, ...remote] = line.split("\t");
  const documentLoader = async (url) => ({ documentUrl: url, document: JSON.parse(remote[remote.indexOf(url) + 1]) });
  const options = { base: "http://base/folder/document", format: "application/n-quads", documentLoader };
  const quads = await jsonld.toRDF(JSON.parse(document), options);
  return quads.replaceAll("\t", "\\t").replaceAll("\n", "\t");
}

(async () => {
  for await (const line of readline.createInterface({ input: process.stdin })) {
    console.log(await read(line).catch((error) => "!" + JSON.stringify(error.message)));
  }
})();
