// The workbench's pages for looking around, large answers, kept text and the cluster's troubles, in a real browser.

const assert = require("node:assert/strict");
const { launch } = require("./browser.cjs");

const EX = "http://example.org/zoo/";
const MARKUP = "Quagga <img src=x> \\u0022 } #";
const SCRIPT = "javascript:document.title=1//https://example.org/";
const ZOO = `DROP SILENT GRAPH <urn:zoo:terms>; INSERT DATA {
  GRAPH <urn:zoo:terms> {
    <${EX}quagga> a owl:Class; rdfs:label "Quägga zebra"@en, "Steppenzebra"@de; rdfs:subClassOf <${EX}equid>, [ owl:onProperty <${EX}eats> ] .
    [] owl:annotatedSource <${EX}equid> . <${EX}horse> rdfs:subClassOf <${EX}equid> .
    <${EX}equid> rdfs:label "equid"; rdfs:seeAlso <${SCRIPT}> . <${EX}odd'&=#%20> rdfs:label ${JSON.stringify(MARKUP)} .
  }
  GRAPH <urn:zoo:animals> { ${Array.from({ length: 30 }, (_, n) => `<${EX}animal${n}> a <${EX}quagga> .`).join(" ")} }
}`;

async function main(url) {
  const update = await fetch(`${url}/sparql`, { method: "POST", body: new URLSearchParams({ update: ZOO }) });
  assert(update.ok, await update.text());
  const browser = await launch();
  const context = await browser.newContext({ viewport: { width: 1400, height: 800 } });
  const faults = [];
  context.on("weberror", (fault) => faults.push(fault.error().stack));
  context.on("request", (request) => request.url().startsWith(url) || faults.push(`fetched ${request.url()}`));
  const open = async (address = "") => {
    const page = await context.newPage();
    await page.goto(`${url}/${address}`);
    return page;
  };
  for (const check of [browsing, answers, longAnswers, drafts, cluster]) {
    const page = await open();
    await check(page, open);
    await page.close();
  }
  assert.deepEqual(faults, []);
  await browser.close();
}

const see = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
const editor = (page) => page.locator(".tabPanel.active .yasqe .CodeMirror");
const textOf = (page) => editor(page).evaluate(({ CodeMirror }) => CodeMirror.getValue());
const write = (page, text) => editor(page).evaluate(({ CodeMirror }, it) => CodeMirror.setValue(it), text);
const run = async (page, query) => (await write(page, query), page.click(".tabPanel.active .yasqe_queryButton"));

async function browsing(page) {
  const search = async (words) => (await page.fill("#words", words), page.press("#words", "Enter"));
  await search("ZEBRA quag");
  await page.locator(".hits a", { hasText: "Quägga zebra" }).click();
  await see(page, ".title", "Quägga zebra");
  await see(page, "#browse p", /Described in .*terms/);
  await see(page, ".blank", /onProperty.*eats/);
  await page.locator(".statements .name", { hasText: "equid" }).click();
  await see(page, ".title", "equid");
  await see(page, "section:last-child .statements", /Quägga zebra.*annotatedSource/);
  await page.goBack();
  await page.click("text=All 30, as a query");
  await page.click(".tabPanel.active .yasqe_queryButton");
  await see(page, ".tabPanel.active .yasr_response_chip", "30 results");

  // What is typed or stored stays text, in queries and on the page.
  await search('quagga") } <img');
  await page.locator(".hits a", { hasText: MARKUP }).click();
  await see(page, "#browse code", `${EX}odd'&=#%20`);
  await see(page, ".statements", MARKUP);
  assert.equal(await page.locator("#browse img").count(), 0);
  await search("quagga OR equid");
  await see(page, "#browse", "No label has");
  await search(`${EX}equid`);
  await see(page, "#named .name", "equid");
  // Only an IRI of the web is ever a link's own target.
  await page.click("#named a");
  assert.equal(await page.getAttribute("text=Open on the web", "href"), `${EX}equid`);
  await page.click(`.statements a[title="${SCRIPT}"]`);
  await see(page, "#browse code", SCRIPT);
  assert.equal(await page.locator("#browse a:not([href^='#'])").count(), 0);
  await page.evaluate(() => (location.hash = "resource=urn:a> ?p ?o } #"));
  await see(page, "#browse .problem", "not an IRI");

  await page.click("#data-link");
  await see(page, ".sizes tr", /animals30$/);
  await see(page, ".sizes tr", /Quägga zebra.*30$/);
  await see(page, ".sizes tr", /onProperty1$/);
}

async function answers(page) {
  const query = `SELECT ?class { <${EX}animal1> a ?class }`;
  await run(page, query);
  await see(page, ".tabPanel.active .yasr_response_chip", "0 results");
  await page.check("#all-graphs");
  await run(page, query);
  await page.locator(".tabPanel.active td .name", { hasText: "Quägga zebra" }).click();
  await see(page, ".title", "Quägga zebra");
  await page.goBack();
  await page.uncheck("#all-graphs");

  // This would never end if it were run.
  await write(page, "SELECT (MAX(CONCAT(STR(?a), STR(?d), STR(?g))) AS ?n) { ?a ?b ?c . ?d ?e ?f . ?g ?h ?i }");
  await page.click("#plan");
  await see(page, ".plan", "Expected rows");
}

async function longAnswers(page) {
  page.setDefaultTimeout(180_000);
  const shown = page.locator(".tabPanel.active .yasr");
  const sortBy = (name) => shown.locator("th", { hasText: new RegExp(`^${name}$`) }).click();
  // The table draws some time after a click, so this waits until the column is as expected.
  const seeColumn = (index, expected) => page.waitForFunction(([selector, wanted]) => {
    const cells = [...document.querySelectorAll(selector)].map((cell) => cell.textContent.replace(/^"(.*)"\^\^xsd:integer$/, "$1"));
    return JSON.stringify(cells) === wanted;
  }, [`.tabPanel.active .yasr tbody td:nth-child(${index + 1})`, JSON.stringify(expected)]);
  const numbers = (name, length) => `VALUES ?${name} { ${Array.from({ length }, (_, n) => n).join(" ")} }`;
  const fifty = (first, step) => Array.from({ length: 50 }, (_, n) => `${first + step * n}`);

  await run(page, `SELECT (1000 * ?a + ?b AS ?n) { ${numbers("a", 1000)} ${numbers("b", 1000)} }`);
  await see(shown, ".yasr_response_chip", "1000000 results");
  assert.equal(await shown.locator(".warning:visible").count(), 0);
  await sortBy("n");
  await seeColumn(1, fifty(0, 1));
  await shown.locator(".dt-paging-button.last").click();
  await seeColumn(1, fifty(999_950, 1));
  await sortBy("n");
  await seeColumn(1, fifty(999_999, -1));
  await shown.locator(".dt-paging-button.last").click();
  await shown.locator(".tableFilter").pressSequentially("876 543");
  await seeColumn(1, ["876543", "543876"]);

  // Triples, whose text stays text.
  const object = `STRLANG(CONCAT(${JSON.stringify(MARKUP)}, STR(100 * ?a + ?b)), "en")`;
  await run(page, `CONSTRUCT { [] <urn:p> ?o } { ${numbers("a", 30)} ${numbers("b", 100)} BIND(${object} AS ?o) }`);
  await see(shown, ".yasr_response_chip", "3000 results");
  await sortBy("object");
  const texts = Array.from({ length: 3000 }, (_, n) => `"${MARKUP}${n}"@en`);
  await seeColumn(3, texts.sort().slice(0, 50));
  assert.equal(await shown.locator("td img").count(), 0);

  // On either side of what the page itself holds, with a column that is never bound.
  for (const rows of [2000, 2001]) {
    await run(page, `SELECT ?a ?constructor { ${numbers("a", rows)} } ORDER BY ?a`);
    await see(shown, ".yasr_response_chip", `${rows} results`);
    await shown.locator(".dt-paging-button.last").click();
    const last = rows === 2000 ? fifty(1950, 1) : ["2000"];
    await seeColumn(1, last);
    await seeColumn(2, last.map(() => ""));
  }
  await shown.locator(".select_response").click();
  await see(shown, ".warning", /has 2,001 rows.*first 2,000\./);
  await shown.locator(".select_table").click();

  await run(page, `SELECT ?none { ${numbers("a", 2001)} ${numbers("b", 1000)} }`);
  await see(shown, ".warning", /has 2,001,000 rows.*first 2,000,000/);
}

async function drafts(page, open) {
  const type = async (where, text) => (await write(where, ""), await editor(where).click(), where.keyboard.type(text));
  await type(page, "# first");
  await page.reload();
  assert.equal(await textOf(page), "# first");
  const second = await open();
  assert.equal(await textOf(second), "# first");
  await type(second, "# second");
  await page.reload();
  await second.reload();
  assert.deepEqual([await textOf(page), await textOf(second)], ["# first", "# second"]);
  await second.selectOption("#examples", { label: "The named graphs" });
  assert.match(await textOf(second), /GRAPH/);
  await second.close();

  const link = `#${new URLSearchParams({ query: "# shared" })}`;
  await (await open(link)).close();
  const third = await open(link);
  await write(third, "# shared, and changed");
  await third.reload();
  const texts = [];
  for (const tab of await third.locator(".tab > a").all()) await tab.click(), texts.push(await textOf(third));
  assert.deepEqual(texts.filter((text) => text.startsWith("#")).sort(), ["# first", "# second", "# shared, and changed"]);
  await third.close();
}

async function cluster(page) {
  const real = await (await page.request.get(new URL("admin/cluster", page.url()).href)).json();
  const answer = async (handler) => (await page.unrouteAll(), page.route("**/admin/cluster", handler));
  const report = (nodes) => answer((route) => route.fulfill({ json: { ...real, nodes } }));
  await page.click("#cluster-link");
  await see(page, "#cluster-summary", "6 of 6");
  assert.equal(await page.textContent("#cluster-problems"), "");

  await report(Array.from({ length: 400 }, (_, n) => ({ ...real.nodes[n % 6], id: n + 1, ...(n === 76 && { report: null }) })));
  await see(page, ".node", /Node 77.*unreachable/);
  assert.deepEqual([await page.locator(".tile").count(), await page.locator(".node").count()], [400, 1]);
  await page.click(".tile[title^='Node 399:']");
  await see(page, ".node", "Node 399");

  await report(real.nodes.map((node) => (node.report.status.replicas.some((it) => it.shard.start === 0) ? { ...node, report: null } : node)));
  await see(page, "#cluster-problems", /cannot serve.*since.*50%/);
  await answer((route) => route.abort());
  await see(page, ".stale #cluster-problems", /stopped answering.*is from/);
}

main(...process.argv.slice(2));
