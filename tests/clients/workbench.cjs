// The workbench in a real browser, on the benchmark's graph. With a folder, it also takes the screenshots.

const assert = require("node:assert/strict");
const { execSync } = require("node:child_process");
const { chromium } = require("playwright-core");

const FLAGS = ["--disable-background-networking", "--disable-component-update", "--disable-quic", "--disable-sync"];
const SLOW = `SELECT (SUM(STRLEN(SHA512(CONCAT(STR(?a), STR(?b), STR(?c))))) AS ?sum) {
  { SELECT ?a { ?a a ?x } LIMIT 1000 } { SELECT ?b { ?b a ?y } LIMIT 1000 } { SELECT ?c { ?c a ?z } LIMIT 1000 }
}`;

async function main(url, screenshots) {
  const executablePath = process.env.CHROMIUM ?? execSync("command -v chromium").toString().trim();
  const browser = await chromium.launch({ executablePath, args: FLAGS });
  const page = await browser.newPage({ viewport: { width: 1400, height: 800 } });
  const photograph = (name) => screenshots && page.screenshot({ path: `${screenshots}/${name}.png` });
  const summary = (text) => page.locator("#summary", { hasText: text }).waitFor();
  const faults = [];
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (message) => message.text().includes("Content Security") && faults.push(message.text()));
  page.on("request", (request) => request.url().startsWith(url) || faults.push(`fetched ${request.url()}`));
  await page.goto(url);

  // Every example, some of which are made from the store's vocabulary, runs.
  await page.locator("#examples option", { hasText: "What is said of a" }).first().waitFor({ state: "attached" });
  for (const label of (await page.locator("#examples option").allTextContents()).slice(1)) {
    await page.selectOption("#examples", { label });
    await page.click("#run");
    await summary(/commit \d+/);
  }

  // Completion finds a predicate of the store's, and declares its prefix.
  await page.fill("#text", "");
  await page.locator("#text").pressSequentially("SELECT * { ?gene enco");
  await page.keyboard.press("Tab");
  await page.locator("#text").pressSequentially("?protein } LIMIT 7");
  const [, namespace] = (await page.inputValue("#text")).match(/^PREFIX \w+: <(.*)>\nSELECT \* { \?gene \w+:encodes /);
  await page.keyboard.press("Control+Enter");
  await summary("7 rows");
  await page.locator("#answer a").first().click();
  await page.locator("#answer th", { hasText: "?predicate" }).waitFor();

  await page.fill("#text", "SELECT * {\n  ?s nope:p ?o\n}");
  await page.click("#run");
  assert.equal(await page.locator(".mistake").textContent(), "nope:p");

  await page.fill("#text", "SELECT ('<img src=x>' AS ?markup) {}");
  await page.click("#run");
  await summary("1 row");
  assert.equal(await page.locator("#answer td").textContent(), "<img src=x>");

  await page.fill("#text", chain(namespace));
  await page.click("#run");
  await summary("20 rows");
  await page.click("#analyze");
  await summary("Analyzed");
  assert((await page.locator(".stages tr").count()) > 2);
  await photograph("workbench");

  // A query is seen on the cluster's page, and cancelled from there.
  await page.fill("#text", SLOW);
  await page.click("#run");
  await page.click("#cluster-link");
  await page.locator("#requests code", { hasText: "SHA512" }).waitFor();
  assert.deepEqual([await page.locator(".zone").count(), await page.locator(".node").count()], [3, 6]);
  await photograph("workbench-cluster");
  await page.click("#requests button");
  await page.click("#query-link");
  await page.locator("#answer", { hasText: "cancelled" }).waitFor();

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
