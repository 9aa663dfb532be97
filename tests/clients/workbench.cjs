// The workbench in a real browser, on the benchmark's graph. With a folder, it also takes the screenshots.

const assert = require("node:assert/strict");
const { readFileSync } = require("node:fs");
const { launch } = require("./browser.cjs");

const SLOW = `SELECT (SUM(STRLEN(SHA512(CONCAT(STR(?a), STR(?b), STR(?c))))) AS ?sum) {
  { SELECT ?a { ?a a ?x } LIMIT 1000 } { SELECT ?b { ?b a ?y } LIMIT 1000 } { SELECT ?c { ?c a ?z } LIMIT 1000 }
}`;

async function main(url, screenshots) {
  const browser = await launch();
  const page = await browser.newPage({ viewport: { width: 1400, height: 800 } });
  const photograph = (name) => screenshots && page.screenshot({ path: `${screenshots}/${name}.png` });
  const shown = (selector, hasText) => page.locator(`.tabPanel.active ${selector}`, { hasText }).first().waitFor();
  const editor = page.locator(".tabPanel.active .yasqe .CodeMirror");
  const text = () => editor.evaluate(({ CodeMirror }) => CodeMirror.getValue());
  const write = (value) => editor.evaluate(({ CodeMirror }, it) => (CodeMirror.setValue(it), CodeMirror.focus()), value);
  const start = () => page.click(".tabPanel.active .yasqe_queryButton");
  const committed = () => page.locator("#commit", { hasText: /commit \d+/ }).waitFor();
  const run = async (query) => (await write(query), start());
  const faults = [];
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (message) => message.text().includes("Content Security") && faults.push(message.text()));
  page.on("request", (request) => request.url().startsWith(url) || faults.push(`fetched ${request.url()}`));
  await page.goto(url);

  // Every example, some of which are made from the store's vocabulary, runs.
  await page.locator("#examples option", { hasText: "What is said of a" }).first().waitFor({ state: "attached" });
  for (const label of (await page.locator("#examples option").allTextContents()).slice(1)) {
    await page.selectOption("#examples", { label });
    await start();
    await committed();
  }

  // Completion finds a predicate and a class of the store's, and declares their prefix.
  const complete = async (typed, candidate) => {
    await page.keyboard.type(typed);
    await page.locator(".CodeMirror-hint-active", { hasText: candidate }).waitFor();
    // The editor binds the key only after it has drawn the hints.
    await page.evaluate(() => new Promise((done) => requestAnimationFrame(() => requestAnimationFrame(done))));
    await page.keyboard.press("Tab");
  };
  await write("");
  await complete("SELECT * { ?gene enco", ":encodes");
  await complete(" ?protein . ?protein a Prot", ":Protein");
  await page.keyboard.type(" } LIMIT 7");
  const [, namespace] = (await text()).match(/^PREFIX \w+: <(.*)>\nSELECT \* { \?gene \w+:encodes /);
  await page.keyboard.press("Control+Enter");
  await shown(".yasr_response_chip", "7 results");

  await run("SELECT * {\n  ?s nope:p ?o\n}");
  await shown(".errorMessage", "line 2");
  await run("SELECT ('<img src=x> {{braces}}' AS ?literal) {}");
  await shown("td", "<img src=x> {{braces}}");

  // No term becomes markup: not an IRI with a quote, as a value or as a datatype, nor a literal that the search box reads.
  const iri = "http://example.org/a'style='position:fixed;inset:0'x='";
  const literal = "& <img src=http://example.org/seen>";
  await run(`SELECT (<${iri}> AS ?iri) ("1"^^<${iri}> AS ?typed) ("${literal}" AS ?text) (<javascript:0> AS ?script) {}`);
  await shown("td", literal);
  await page.locator(".tabPanel.active .tableFilter").pressSequentially("<img");
  await shown("td", literal);
  const links = page.locator(".tabPanel.active td a");
  const attributes = await links.evaluateAll((all) => all.map((it) => [it.getAttribute("href"), it.getAttribute("style")]));
  assert.deepEqual(attributes, [iri, iri, "javascript:0"].map((resource) => [`#${new URLSearchParams({ resource })}`, null]));

  await run("ASK { ?s ?p ?o }");
  await shown(".booleanResult", "True");
  await run("CONSTRUCT WHERE { ?s ?p ?o } LIMIT 3");
  await shown(".yasr_response_chip", "3 results");

  // An update that is sent twice, as a browser does when a kept connection closes, is applied once.
  const answerOnce = (handler) => page.route(/\/sparql\?$/, handler, { times: 1 });
  await answerOnce(async (route) => (await route.fetch(), route.fulfill({ response: await route.fetch() })));
  await run("INSERT DATA { <urn:sample> <urn:aliquot> [] }");
  await shown(".CodeMirror", "Committed.");
  await run("ASK { <urn:sample> <urn:aliquot> ?one, ?other FILTER (?one != ?other) }");
  await shown(".booleanResult", "False");
  // Neither a proxy's own page nor a lost answer is taken for the outcome.
  await answerOnce((route) => route.fulfill({ contentType: "text/html", body: "Please log in." }));
  await run("INSERT DATA { <urn:sample> <urn:aliquot> [] }");
  await shown(".errorResult", /names no commit.*may or may not/s);
  await answerOnce((route) => route.abort());
  await run("INSERT DATA { <urn:sample> <urn:aliquot> [] }");
  await shown(".errorResult", /does not answer.*may or may not/s);

  // The table's download is the node's own answer to the query on show, whatever the editor holds by now.
  const asCsv = async (query) => (await fetch(`${url}/sparql?${new URLSearchParams({ query })}`, { headers: { Accept: "text/csv" } })).text();
  const download = async () => {
    const [file] = await Promise.all([page.waitForEvent("download"), page.click(".tabPanel.active .yasr_downloadIcon")]);
    assert.match(file.suggestedFilename(), /-commit-\d+\.(csv|ttl)$/);
    return readFileSync(await file.path(), "utf8");
  };
  const awkward = String.raw`VALUES ?v { UNDEF "" "a,\"b\"\n{{v}}\\" 0 false UNDEF }`;
  for (const columns of ["?v", "?v ?constructor"]) {
    const query = `SELECT ${columns} { { <urn:sample> <urn:aliquot> ?v } UNION { ${awkward} } } ORDER BY ?v`;
    await run(query);
    await committed();
    const file = await download();
    assert.equal(file, await asCsv(query));
    assert.equal(file.split("\r\n").filter(Boolean).length, 8);
    await shown("td", "_:");
  }
  for (const [name, extension, start] of [["Parquet", "parquet", "50415231"], ["Arrow", "arrows", "ffffffff"]]) {
    const [file] = await Promise.all([page.waitForEvent("download"), page.click(`.tabPanel.active .frames :text("${name}")`)]);
    assert.ok(file.suggestedFilename().endsWith(`.${extension}`));
    assert.equal(readFileSync(await file.path()).toString("hex", 0, 4), start);
  }
  await run("CONSTRUCT WHERE { <urn:sample> ?p ?o }");
  await shown("td", "urn:aliquot");
  assert.equal(await page.locator(".tabPanel.active .frames").count(), 0);
  await write("ASK {}");
  assert.match(await download(), /<urn:sample> <urn:aliquot> _:/);
  await answerOnce((route) => route.abort());
  const warning = page.waitForEvent("dialog").then(async (dialog) => (await dialog.dismiss(), dialog.message()));
  await page.click(".tabPanel.active .yasr_downloadIcon");
  assert.match(await warning, /Nothing was downloaded/);

  // However Run is pressed twice, an update is applied once. A later run asks, and the next applies it again.
  const tubes = async (name) => Number((await asCsv(`SELECT (COUNT(*) AS ?n) { <urn:${name}> <urn:tube> ?o }`)).split("\n")[1]);
  const insertTube = (name) => write(`INSERT DATA { <urn:${name}> <urn:tube> [] }`);
  const press = () => page.keyboard.press("Control+Enter");
  const twice = {
    doubleClick: () => page.dblclick(".tabPanel.active .yasqe_queryButton"),
    slowDoubleClick: () => page.dblclick(".tabPanel.active .yasqe_queryButton", { delay: 700 }),
    keys: async () => (await press(), press()),
    heldKey: async () => {
      for (const key of ["Control", "Enter", "Enter"]) await page.keyboard.down(key), await page.waitForTimeout(600);
      for (const key of ["Enter", "Control"]) await page.keyboard.up(key);
    },
  };
  for (const [name, gesture] of Object.entries(twice)) {
    await insertTube(name);
    await gesture();
    await committed();
    assert.equal(await tubes(name), 1, name);
  }
  await start();
  await shown(".yasr_results", "was not sent");
  await page.waitForTimeout(600);
  await start();
  await committed();
  assert.equal(await tubes("heldKey"), 2);

  // Stop leaves no earlier outcome on the screen. Whether or not the update had been committed, running it again is safe.
  const outcome = () => page.locator(".tabPanel.active .yasr_results").innerText();
  for (const [name, count] of [["stoppedEarly", 0], ["stoppedLate", 1]]) {
    const { promise: isHeld, resolve } = Promise.withResolvers();
    await answerOnce(async (route) => resolve(count && (await route.fetch())));
    await insertTube(name);
    await press();
    await isHeld;
    await press();
    await start();
    await shown(".yasr_results", /Stopped.*may or may not/s);
    assert.doesNotMatch(await outcome(), /Committed/);
    assert.deepEqual([await page.textContent("#commit"), await tubes(name)], ["", count]);
    await page.waitForTimeout(600);
    await start();
    await committed();
    assert.equal(await tubes(name), 1, name);
  }

  // A commit's number is shown only with the tab whose request it answers.
  const { promise: held, resolve: hold } = Promise.withResolvers();
  await answerOnce(hold);
  await run("ASK {}");
  const response = await (await held).fetch();
  await page.click(".addTab");
  await (await held).fulfill({ response });
  await page.locator(".booleanResult").waitFor({ state: "attached" });
  assert.equal(await page.textContent("#commit"), "");
  await page.click(".tab.active .closeTab");
  assert.equal(await page.textContent("#commit"), `commit ${response.headers()["hexad-commit"]}`);

  await run(chain(namespace));
  await shown(".yasr_response_chip", "20 results");
  await page.click("#analyze");
  await shown(".stages", "Shipped");
  assert((await page.locator(".stages tr").count()) > 2);
  await photograph("workbench");

  // A query is seen on the cluster's page, and cancelled from there.
  await run(SLOW);
  await page.click("#cluster-link");
  await page.locator("#requests code", { hasText: "SHA512" }).waitFor();
  assert.deepEqual([await page.locator(".zone").count(), await page.locator(".node").count()], [3, 6]);
  await photograph("workbench-cluster");
  await page.click("#requests button");
  await page.click("#query-link");
  await shown(".errorMessage", "cancelled");

  // While a query runs, the editor's button stops it.
  await run(SLOW);
  await page.click("#cluster-link");
  await page.locator("#requests code", { hasText: "SHA512" }).waitFor();
  await page.click("#query-link");
  await start();
  await shown(".yasr_results", "Stopped.");
  await page.click("#cluster-link");
  await page.locator("#requests", { hasText: "Nothing." }).waitFor();
  await page.click("#query-link");

  // A link opens its text in a tab and does not run it: any page can make a browser follow a link.
  const planted = "{ <urn:link> <urn:wrote> 1 }";
  await page.goto("about:blank");
  await page.goto(`${url}/#${new URLSearchParams({ query: `INSERT DATA ${planted}`, endpoint: `${url}/sparql` })}`);
  await shown(".CodeMirror", "urn:link");
  await page.waitForLoadState("networkidle");
  await run(`ASK ${planted}`);
  await shown(".booleanResult", "False");

  assert.deepEqual(faults, []);
  await browser.close();
}

const chain = (namespace) => `PREFIX lg: <${namespace}>

# Which compounds have the most evidence behind them,
# from genes to trials that are recruiting?
SELECT ?compound (COUNT(*) AS ?paths) {
  ?gene lg:encodes ?protein .
  ?protein lg:interactsWith ?partner .
  ?compound lg:targets ?partner .
  ?paper lg:mentions ?compound ;
         lg:reportsOn ?trial .
  ?trial lg:phase 3 ;
         lg:status lg:Recruiting .
}
GROUP BY ?compound
ORDER BY DESC(?paths)
LIMIT 20
`;

main(...process.argv.slice(2));
