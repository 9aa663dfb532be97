// What the workbench shows and sends must agree with the node, whatever is slow, lost or reloaded. Each check has a
// browser profile of its own. Further arguments name the checks to run.

const assert = require("node:assert/strict");
const { execFileSync, execSync } = require("node:child_process");
const { launch } = require("./browser.cjs");

const [hexad, url, ...chosen] = process.argv.slice(2);
const TAB = ".tabPanel.active";
const see = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
const write = (page, text) => page.locator(`${TAB} .yasqe .CodeMirror`).evaluate(({ CodeMirror }, it) => CodeMirror.setValue(it), text);
const run = async (page, text) => (await write(page, text), page.click(`${TAB} .yasqe_queryButton`));
async function outcome(page, text) {
  await see(page, `${TAB} .yasr_results`, text);
  // A question takes longer to read than a double click.
  if ((await page.innerText(`${TAB} .yasr_results`)).includes("was not sent")) await page.waitForTimeout(600);
}
const numbers = (length) => `VALUES ?n { ${Array.from({ length }, (_, n) => n).join(" ")} }`;
const column = (page, number) => page.locator(`${TAB} tbody td:nth-child(${number + 1})`).allTextContents();
const delay = (page, address) => page.route(address, (route) => setTimeout(() => route.continue().catch(() => {}), 2000));
const loseAnswer = (page) => onceForUpdate(page, async (route) => (await route.fetch(), route.abort()));
const insertTube = (name) => `INSERT DATA { GRAPH <urn:w:tubes> { <urn:w:${name}> <urn:w:tube> [] } }`;
const tubes = async (name) => Number((await send({ query: `SELECT (COUNT(*) AS ?n) { GRAPH ?g { <urn:w:${name}> ?p ?o } }` })).split("\n")[1]);

const TWINS = "SELECT (CONCAT('n=', STR(COUNT(*))) AS ?n) { ?s a <urn:w:Twin> }";

const updateHandlers = new WeakMap();

// One route serves a page throughout, since Playwright removes a spent one in the background.
async function onceForUpdate(page, handler) {
  if (!updateHandlers.has(page)) {
    updateHandlers.set(page, []);
    await page.route(/\/sparql\?$/, (route) => (updateHandlers.get(page).shift() ?? ((it) => it.fallback()))(route));
  }
  updateHandlers.get(page).push(handler);
}

async function send(form) {
  const response = await fetch(`${url}/sparql`, { method: "POST", headers: { Accept: "text/csv" }, body: new URLSearchParams(form) });
  const text = await response.text();
  assert(response.ok, text);
  return text;
}

const checks = {
  async anAnalysisThatRunsOutOfTimeShowsItsStagesAndOffersMore(page) {
    await page.route(/explain=analyze(?!.*timeout)/, (route) => route.continue({ url: `${route.request().url()}&timeout=1` }));
    await write(page, "SELECT (COUNT(*) AS ?n) { ?a ?p ?x . ?b ?p ?y FILTER(STRLEN(CONCAT(STR(?x), STR(?y))) = 3) }");
    await page.click("#analyze");
    await outcome(page, "stages so far");
    assert.doesNotMatch(await page.innerText(`${TAB} .yasr_results`), /NaN|undefined/);
    const repeat = page.waitForRequest(/timeout=600/);
    await page.getByText("Run it for up to 10 minutes").click();
    await repeat;
  },

  async cancelSurvivesARedraw(page) {
    const slow = send({ query: "SELECT (COUNT(*) AS ?slow) { ?a ?p ?x . ?b ?p ?y FILTER(STRLEN(CONCAT(STR(?x), STR(?y))) = 3) }" });
    const ended = assert.rejects(slow, /cancelled/);
    await page.click("#cluster-link");
    const button = page.locator("#requests tr", { hasText: "?slow" }).getByRole("button");
    await button.focus();
    await page.waitForTimeout(2500);
    assert.equal(await page.evaluate(() => document.activeElement.textContent), "Cancel");
    await button.click({ delay: 2500 });
    await ended;
  },

  async theSchemaIsShownAndAFailedSearchSaysWhy(page) {
    await send({ update: "INSERT DATA { <urn:w:il> a <urn:w:Cytokine>; rdfs:label 'IL-6', 'acetylsalicylic' }" });
    await page.click("#data-link");
    await see(page, ".schema", /Entity.*accession.*string/s);
    for (const [words, expected] of [["IL6", "IL-6"], ["salicylic", "inside another word"]]) {
      await page.fill("#words", words);
      await page.press("#words", "Enter");
      await see(page, "#browse", expected);
    }
    await page.getByText("anywhere in a label").click();
    await page.click(`${TAB} .yasqe_queryButton`);
    await outcome(page, "acetylsalicylic");
    await send({ update: "DELETE WHERE { <urn:w:il> ?p ?o }" });
  },

  async aSilentNodeAndAClippedTokenAreToldApartOnAPhone(page) {
    await page.setViewportSize({ width: 380, height: 700 });
    for (const id of ["#token", "#analyze"]) assert(await page.locator(id).evaluate((it) => it.getBoundingClientRect().right <= 380), id);
    await page.route("**/sparql?*", (route) => route.abort());
    await run(page, "ASK {}");
    await outcome(page, "does not answer");
    await page.fill("#token", "hexad_abc…");
    await page.press("#token", "Enter");
    await run(page, "ASK {}");
    await outcome(page, "a character that no token has");
  },

  async anUpdateInDoubtOutlastsAReload(page) {
    await loseAnswer(page);
    await run(page, insertTube("reloaded"));
    await outcome(page, "may or may not");
    await page.reload();
    await outcome(page, "may or may not");
    await run(page, insertTube("reloaded"));
    await outcome(page, /Committed/);
    assert.equal(await tubes("reloaded"), 1);
  },

  // The old page gets the answer while the new one is on its way, so nobody reads it.
  async anUpdateThatCommitsDuringAReloadIsNotAppliedAgain(page) {
    await run(page, insertTube("unread"));
    await outcome(page, /Committed/);
    await page.reload();
    await run(page, insertTube("unread"));
    await outcome(page, /Committed|was not sent/);
    assert.equal(await tubes("unread"), 1);
    await page.reload();
    await outcome(page, /was applied at .*, as commit \d+/);
    for (const expected of [/was not sent/, /Committed/]) {
      await run(page, insertTube("unread"));
      await outcome(page, expected);
    }
    assert.equal(await tubes("unread"), 2);
  },

  async aDoubtPromisesNothingOfAnotherAddress(page) {
    await loseAnswer(page);
    await run(page, insertTube("elsewhere"));
    await outcome(page, "may or may not");
    assert.match(await page.innerText(`${TAB} .yasr_results`), /at this address.*another node's address cannot tell/s);
    await page.route("**/admin/cluster", (route) => route.abort());
    await page.click("#cluster-link");
    await see(page, "#cluster-problems", /Try another's address.*cannot tell/);
  },

  async anUpdateThatCannotBeNotedIsHeldBack(page) {
    await page.evaluate(() => {
      for (let size = 1 << 23; size; size >>= 1) {
        try {
          localStorage.setItem(size, "x".repeat(size));
        } catch {
          // A smaller one may fit.
        }
      }
    });
    for (const [expected, count] of [[/was not sent.*storage is full/s, 0], [/Committed/, 1]]) {
      await run(page, insertTube("unnoted"));
      await outcome(page, expected);
      assert.equal(await tubes("unnoted"), count);
    }
  },

  async aLossIsAllowedForOneRunOfOneText(page, open) {
    const sent = [];
    page.on("request", (request) => request.headers()["idempotency-key"] && sent.push(new URL(request.url()).search));
    await write(page, insertTube("edited"));
    await page.check("#allow-loss");
    await write(page, insertTube("allowed"));
    assert(!(await page.isChecked("#allow-loss")));
    await page.check("#allow-loss");
    await page.click(`${TAB} .yasqe_share`);
    const link = await page.inputValue(".yasqe_sharePopup input");
    assert.doesNotMatch(link, /loss/);
    for (const [expected, shown] of [["?allow-loss=true", /Committed/], [undefined, /was not sent/], ["", /Committed/]]) {
      await page.click(`${TAB} .yasqe_queryButton`);
      await outcome(page, shown);
      assert.equal(sent.pop(), expected);
      assert(!(await page.isChecked("#allow-loss")));
      await page.waitForTimeout(600);
    }
    for (const leave of [() => page.reload(), async () => (await page.click(".addTab"), page.click(".tab.active .closeTab"))]) {
      await page.check("#allow-loss");
      await leave();
      assert(!(await page.isChecked("#allow-loss")));
    }
    assert(!(await (await open(`${link}&allow-loss=true`)).isChecked("#allow-loss")));
  },

  async aRepeatThatForgetsToAllowLossKeepsTheDoubt(page) {
    await page.route(/allow-loss/, async (route) => (await route.fetch(), route.abort()), { times: 1 });
    await write(page, insertTube("forgetful"));
    await page.check("#allow-loss");
    await page.click(`${TAB} .yasqe_queryButton`);
    await outcome(page, "may or may not");
    await page.reload();
    await outcome(page, /may or may not.*Tick “Allow loss”/s);
    const refusal = { status: 422, headers: { "Hexad-Refused": "true" }, json: { status: 422, detail: "The key is used." } };
    await onceForUpdate(page, (route) => route.fulfill(refusal));
    await page.click(`${TAB} .yasqe_queryButton`);
    await outcome(page, /The key is used.*Tick “Allow loss”/s);
    await page.check("#allow-loss");
    await page.click(`${TAB} .yasqe_queryButton`);
    await outcome(page, /Committed/);
    assert.equal(await tubes("forgetful"), 1);
  },

  async anUpdateInDoubtOutlastsAnother(page) {
    await loseAnswer(page);
    for (const [name, expected] of [["first", /may or may not/], ["second", /Committed/], ["first", /applied already/]]) {
      await run(page, insertTube(name));
      await outcome(page, expected);
    }
    assert.equal(await tubes("first"), 1);
  },

  async aRepeatAfterItsUndoingDoesNotSayCommitted(page) {
    await loseAnswer(page);
    for (const [text, expected, count] of [
      [insertTube("undone"), /may or may not/, 1],
      ["DELETE WHERE { GRAPH <urn:w:tubes> { <urn:w:undone> ?p ?o } }", /Committed/, 0],
      [insertTube("undone"), /This run changed nothing/, 0],
      [insertTube("undone"), /Committed/, 1],
    ]) {
      await run(page, text);
      await outcome(page, expected);
      assert.equal(await tubes("undone"), count);
      // Longer than a double click.
      await page.waitForTimeout(600);
    }
  },

  async aRepeatThatComesTooLateIsHeldBack(page) {
    await loseAnswer(page);
    await run(page, insertTube("late"));
    await outcome(page, "may or may not");
    await page.clock.setSystemTime(Date.now() + 11 * 60_000);
    await run(page, insertTube("late"));
    await outcome(page, "was not sent");
    await loseAnswer(page);
    await run(page, insertTube("late"));
    await outcome(page, "does not answer");
    await page.clock.setSystemTime(Date.now() + 22 * 60_000);
    await run(page, insertTube("late"));
    await outcome(page, "was not sent");
    await run(page, insertTube("late"));
    await outcome(page, /Committed/);
  },

  async aRefusedTokenLeavesNoNewDoubt(page) {
    const refuse = () => onceForUpdate(page, (route) => route.fulfill({ status: 403, json: { status: 403, detail: "Forbidden." } }));
    await refuse();
    await run(page, insertTube("refused"));
    await see(page, `${TAB} .errorMessage`, /^Forbidden.$/);
    await loseAnswer(page);
    await run(page, insertTube("refused"));
    await outcome(page, "may or may not");
    await refuse();
    await run(page, insertTube("refused"));
    await outcome(page, /Forbidden.*may or may not/s);
  },

  async aColumnSortsAsOrderByDoes(page) {
    const typed = (type, values) => values.split(" ").map((value) => `"${value}"^^xsd:${type}`).join(" ");
    const values = `10 100 2.5 9 -2.5 -2.55 0 1e-9 -1e300 9007199254740993 9007199254740992 "NA" "a" "B" "B"@en "😀" "ﬁ" <urn:b> UNDEF
      true false ${typed("double", "NaN INF -INF")} ${typed("integer", "x")} ${typed("date", "-0044-03-15 -0500-01-01 0001-01-01 2023-02-30")}
      ${typed("dateTime", "2020-01-01T12:00:00+09:00 2020-01-01T05:00:00.5Z 2020-01-01T05:00:00Z 2020-01-01T04:45:00-00:30")}
      ${typed("byte", "300 127 -128 -129")} ${typed("positiveInteger", "0")} ${typed("long", "9223372036854775807 9223372036854775808")}
      ${typed("duration", "P1Y P2M -P1D PT9.5S PT10S")} ${typed("gYear", "999999 2000")} ${typed("time", "09:00:00+05:00 08:00:00Z")}`;
    for (const padding of [1, 2001]) {
      const query = `SELECT ?v { { VALUES ?v { ${values} } } UNION { ${numbers(padding)} BIND("z"^^<urn:z> AS ?v) } }`;
      await run(page, `${query} ORDER BY ?v`);
      await see(page, `${TAB} td`, "NaN");
      const expected = await column(page, 1);
      await run(page, query);
      await page.locator(`${TAB} th`, { hasText: /^v$/ }).click();
      await see(page, `${TAB} table:not([aria-busy]) tbody tr:nth-child(2)`, "urn:b");
      assert.deepEqual(await column(page, 1), expected);
    }
  },

  async whatIsSharedReadsTheSameGraphs(page, open) {
    await page.check("#all-graphs");
    await write(page, "SELECT (CONCAT('n=', STR(COUNT(*))) AS ?n) {\n ?s a <urn:w:Twin> }");
    await page.click(`${TAB} .yasqe_share`);
    const link = await page.inputValue(".yasqe_sharePopup input");
    await page.click(".yasqe_sharePopup .curl");
    assert.match(execSync(`${await page.inputValue(".yasqe_sharePopup input")} --silent`).toString(), /n=1/);
    const other = await open(link);
    await other.reload();
    await other.click(`${TAB} .yasqe_queryButton`);
    await outcome(other, "n=1");
  },

  async aSharedLinkSetsOnlyTheTabThatItOpens(page) {
    await page.check("#all-graphs");
    await write(page, TWINS);
    await page.goto(`${url}/#${new URLSearchParams({ query: TWINS, "all-graphs": false, order: "any" })}`);
    for (const isOwn of [false, true]) {
      await page.reload();
      if (isOwn) await page.locator(".tab").first().click();
      const request = page.waitForRequest((it) => it.postData() === TWINS);
      await page.click(`${TAB} .yasqe_queryButton`);
      await outcome(page, isOwn ? "n=1" : "n=0");
      assert.equal(new URL((await request).url()).search, isOwn ? "?union-default-graph=true" : "?order=any");
      assert.deepEqual([await page.isChecked("#all-graphs"), await page.isChecked("#any-order")], [isOwn, !isOwn]);
    }
  },

  async reasoningBelongsToATabAndItsLink(page, open) {
    const axioms = "<urn:w:Twin> rdfs:subClassOf <urn:w:Sibling>; owl:disjointWith <urn:w:OnlyChild>";
    const prefixes = "PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#> PREFIX owl: <http://www.w3.org/2002/07/owl#>";
    await send({ update: `${prefixes} INSERT DATA { ${axioms} }` });
    await page.check("#all-graphs");
    await run(page, TWINS.replace("Twin", "Sibling"));
    await outcome(page, "n=0");
    await page.selectOption("#infer", "true");
    await page.fill("#axioms", "default");
    await page.click("#plan");
    await outcome(page, "OnlyChild");
    await page.click(`${TAB} .yasqe_share`);
    const other = await open(await page.inputValue(".yasqe_sharePopup input"));
    await other.reload();
    await other.click(`${TAB} .yasqe_queryButton`);
    await outcome(other, "n=1");
    await run(other, "DELETE WHERE { ?s a <urn:w:Sibling> }");
    await outcome(other, "may only insert");
    await send({ update: `${prefixes} DELETE DATA { ${axioms} }` });
  },

  async theToolbarShowsWhatIsSentHoweverATabIsOpened(page) {
    const menu = async (item) => (await page.click(".tab.active", { button: "right" }), page.getByText(item, { exact: true }).click());
    const shown = async () => [
      (await page.isChecked("#all-graphs")) && "union-default-graph=true",
      (await page.isChecked("#any-order")) && "order=any",
      (await page.inputValue("#infer")) && `infer=${await page.inputValue("#infer")}`,
    ].filter(Boolean).join("&");
    const assertSent = async (expected, way) => {
      assert.equal(await shown(), expected, way);
      const request = page.waitForRequest((it) => it.url().includes("explain=plan"));
      await page.click("#plan");
      assert.equal(new URL((await request).url()).search.replace(/^\?explain=plan&?/, ""), expected, way);
    };
    const OWN = "union-default-graph=true&order=any&infer=true";
    await write(page, TWINS);
    await page.check("#all-graphs");
    await page.check("#any-order");
    await page.selectOption("#infer", "true");
    for (const [way, open, expected] of [
      ["plus", () => page.click(".addTab"), "union-default-graph=true"],
      ["link", () => page.goto(`${url}/#query=ASK{}&all-graphs=false&infer=relations`), "infer=relations"],
      ["example", () => page.selectOption("#examples", { index: 2 }), "union-default-graph=true"],
      ["copy", () => menu("Copy Tab"), OWN],
      ["undo", async () => (await menu("Copy Tab"), await menu("Close Tab"), menu("Undo close Tab")), OWN],
    ]) {
      await open();
      await page.locator(".tab.active:not(:first-child)").waitFor();
      await assertSent(expected, way);
      await page.uncheck("#any-order");
      await page.selectOption("#infer", "");
      await assertSent(expected.startsWith("union") ? "union-default-graph=true" : "", way);
      await menu("Close Tab");
      await assertSent(OWN, `after ${way}`);
    }
  },

  async aLossIsNotAllowedForAnotherTab(page) {
    await write(page, insertTube("meant"));
    await page.check("#allow-loss");
    await page.goto(`${url}/#${new URLSearchParams({ query: insertTube("linked") })}`);
    await see(page, `${TAB} .CodeMirror`, "linked");
    assert((await page.isVisible("#allow-loss")) && !(await page.isChecked("#allow-loss")));
  },

  async anUpdateIsSentAgainOnlyAfterAQuestion(page) {
    for (const [expected, count] of [[/Committed/, 1], [/was not sent/, 1], [/Committed/, 2], [/was not sent/, 2]]) {
      await run(page, insertTube("twice"));
      await outcome(page, expected);
      assert.equal(await tubes("twice"), count);
      await page.waitForTimeout(600);
    }
  },

  async aSecondPressDoesNotAnswerTheQuestion(page) {
    await run(page, insertTube("pressed"));
    await outcome(page, /Committed/);
    await page.waitForTimeout(600);
    await page.locator(`${TAB} .yasqe .CodeMirror`).evaluate(({ CodeMirror }) => CodeMirror.query().then(() => CodeMirror.query()));
    await outcome(page, /was not sent/);
    assert.equal(await tubes("pressed"), 1);
  },

  async anOntologyInANamedGraphCanBeChosen(page, open) {
    await send({ update: "INSERT DATA { GRAPH <urn:w:ontology> { <urn:w:Twin> rdfs:subClassOf <urn:w:Relative> } }" });
    await page.check("#all-graphs");
    await page.selectOption("#infer", "true");
    await run(page, TWINS.replace("Twin", "Relative"));
    await outcome(page, /urn:w:ontology.*box beside/s);
    await page.fill("#axioms", "<urn:w:ontology>");
    await page.click(`${TAB} .yasqe_share`);
    const other = await open(await page.inputValue(".yasqe_sharePopup input"));
    await other.click(`${TAB} .yasqe_queryButton`);
    await outcome(other, "n=1");
    await send({ update: "DROP GRAPH <urn:w:ontology>" });
  },

  async aQueryOfTheDefaultGraphSaysThatThereAreOthers(page) {
    await page.waitForLoadState("networkidle");
    await run(page, TWINS);
    await outcome(page, "n=0");
    await see(page, `${TAB} .warning`, "also has named graphs");
  },

  async aDownloadHasTheTimeOfItsRun(page) {
    await page.route(/sparql\?$/, (route) => route.fulfill({ status: 504, json: { status: 504, detail: "Late." } }));
    await run(page, "SELECT ('slow' AS ?a) {}");
    await see(page, `${TAB} .warning`, "ran out of time");
    await write(page, insertTube("typedMeanwhile"));
    await page.getByText("Run it for up to 10 minutes").click();
    await see(page, `${TAB} td`, "slow");
    const download = page.waitForEvent("download");
    await page.click(`${TAB} .yasr_downloadIcon`);
    await download;
  },

  async anOutageDecidesNothingAboutTheGraphs(page) {
    let isDown = true;
    await page.route(/sparql\?timeout=10/, (route) => {
      if (isDown) return route.fulfill({ status: 503, json: { status: 503, detail: "No leader." } });
      return route.request().postData().includes("GRAPH") ? route.continue() : route.fulfill({ json: { results: { bindings: [] } } });
    });
    await page.reload();
    await run(page, TWINS);
    await outcome(page, /No leader|n=/);
    isDown = false;
    await run(page, TWINS);
    await outcome(page, /n=/);
    assert.match(await page.innerText(`${TAB} .yasr_results`), /n=1/);
    // Now the default graph has triples.
    await page.unrouteAll();
    await page.reload();
    await run(page, TWINS);
    await outcome(page, "n=1");
  },

  async aLongAnswerSortsBothWays(page) {
    await run(page, `SELECT ?n { ${numbers(3000)} } ORDER BY ?n`);
    for (const first of ["0", "2999"]) {
      await page.locator(`${TAB} th`, { hasText: /^n$/ }).click();
      await see(page, `${TAB} table:not([aria-busy]) tbody tr:first-child td:last-child`, new RegExp(`^"?${first}\\b`));
    }
    await page.fill(`${TAB} .tableFilter`, "2998");
    await see(page, `${TAB} tbody tr:only-child`, "2998");
  },

  async simpleViewKeepsTheSortAndTheFilter(page) {
    for (const [length, first] of [[300, "277"], [3000, "2977"]]) {
      const top = (text) => see(page, `${TAB} table:not([aria-busy]) tbody tr:first-child td:last-child`, new RegExp(`^"?${text}\\b`));
      await run(page, `SELECT ?n { ${numbers(length)} } ORDER BY ?n`);
      await top("0");
      for (const text of ["0", length - 1]) await page.locator(`${TAB} th`, { hasText: /^n$/ }).click(), await top(text);
      await page.fill(`${TAB} .tableFilter`, "77");
      await top(first);
      await page.getByText("Simple view").click();
      assert.equal(await page.inputValue(`${TAB} .tableFilter`), "77");
      await top(first);
    }
  },

  async previewsTakeAnyRows(page) {
    const previews = [];
    page.on("request", (request) => /LIMIT (1|20|21)\b/.test(request.postData() ?? "") && previews.push(request.url()));
    await page.goto(`${url}/#resource=urn:w:one`);
    await page.reload();
    await see(page, ".blank", "All 30, as a query");
    assert(previews.length > 2 && previews.every((it) => it.includes("order=any")), `${previews}`);
  },

  async dataCountsAMemberOnceAndSaysWhereItStops(page) {
    await page.click("#data-link");
    await see(page, ".sizes tr", /Herd100$/);
    await see(page, "#browse section:first-child", "the largest 1,000");
    await see(page, "#browse section:first-child td", "_:");
  },

  async aSearchWaitsForThePrefixes(page) {
    await delay(page, "**/prefixes");
    await page.goto(`${url}/#search=lifegraph:Gene`);
    await page.reload();
    assert.equal(await page.getAttribute("#named a", "title"), "http://example.org/lifegraph/Gene");
  },

  async aQueryWaitsForTheSwitch(page) {
    const empty = (route) => setTimeout(() => route.fulfill({ json: { results: { bindings: [] } } }).catch(() => {}), 3000);
    await page.route(/sparql\?timeout=10/, (route) => (route.request().postData().includes("GRAPH") ? route.continue() : empty(route)));
    await page.reload();
    await run(page, "SELECT ?s { ?s a <urn:w:Twin> }");
    await outcome(page, "Castor");
  },

  async anAnswerThatCameUnseenIsShown(page) {
    await delay(page, /\/sparql\?$/);
    await run(page, "SELECT ('one' AS ?a) ('two' AS ?b) {}");
    await page.click("#cluster-link");
    await page.locator(`${TAB} td`).first().waitFor({ state: "attached" });
    await page.click("#query-link");
    await page.waitForFunction((cell) => document.querySelector(cell).clientWidth > 100, `${TAB} td:last-child`);
  },

  async aLongPageIsNotStyledCellByCell(page) {
    await run(page, `SELECT * { ${numbers(200)} ${[..."abc"].map((name) => `BIND(SHA512(STR(?n)) AS ?${name})`).join(" ")} }`);
    await see(page, `${TAB} td`, "1");
    const session = await page.context().newCDPSession(page);
    await session.send("Performance.enable");
    await page.selectOption(`${TAB} .tableSizer`, "1000");
    const { metrics } = await session.send("Performance.getMetrics");
    assert(metrics.find(({ name }) => name === "RecalcStyleCount").value < 100);
    await page.locator(".expandable").last().click();
    await see(page, ".expanded", "");
  },

  async theFilterFindsWhatIsShown(page) {
    for (const rows of [60, 2001]) {
      await run(page, `SELECT ?s { { VALUES ?s { <urn:w:one> owl:Thing } } UNION { ${numbers(rows)} BIND(?n AS ?s) } } ORDER BY ?s`);
      await outcome(page, "Castor");
      for (const text of ["Castor", "owl:Thing"]) {
        await page.fill(`${TAB} .tableFilter`, "");
        await page.locator(`${TAB} .tableFilter`).pressSequentially(text);
        await see(page, `${TAB} tbody tr:only-child`, text);
      }
    }
    await page.click(`${TAB} .yasr_downloadIcon`);
    await see(page, `${TAB} .warning`, "has all rows");
  },

  async theFilterFindsALabelThatWasNeverShown(page) {
    await run(page, `SELECT ?s { { VALUES ?s { <urn:w:one> } } UNION { ${numbers(3000)} BIND(IRI(CONCAT("urn:a", STR(?n))) AS ?s) } } ORDER BY ?s`);
    await outcome(page, "urn:a0");
    await page.fill(`${TAB} .tableFilter`, "castor");
    await see(page, `${TAB} tbody tr:only-child`, "Castor");
    await page.locator(".of-labels").waitFor({ state: "detached" });
  },

  async theFilterForgetsALabelThatHasChanged(page) {
    const label = (text) => `DATA { GRAPH <urn:w:tubes> { <urn:w:renamed> <http://schema.org/name> "${text}" } }`;
    await send({ update: `INSERT ${label("Byzantium")}` });
    await run(page, "SELECT (<urn:w:renamed> AS ?s) {}");
    await outcome(page, "Byzantium");
    await send({ update: `DELETE ${label("Byzantium")}; INSERT ${label("Istanbul")}` });
    await run(page, `SELECT ?s { { VALUES ?s { <urn:w:renamed> } } UNION { ${numbers(3000)} BIND(IRI(CONCAT("urn:a", STR(?n))) AS ?s) } } ORDER BY ?s`);
    await outcome(page, "urn:a0");
    await page.fill(`${TAB} .tableFilter`, "istanbul");
    await see(page, `${TAB} tbody tr:only-child`, "Istanbul");
  },

  async aHugeBlankNodeIsNotFetched(page) {
    const bodies = [];
    page.on("response", (response) => response.url().includes("/sparql") && bodies.push(response.text().catch(() => "")));
    await page.goto(`${url}/#resource=urn:w:hoarder`);
    await see(page, ".blank", "All 1,500, as a query");
    assert(!(await Promise.all(bodies)).join().includes("coin1499"));
  },

  async anotherTokenSeesNoEarlierAnswer(page) {
    await run(page, "SELECT ('secret' AS ?s) {}");
    await outcome(page, "secret");
    await page.fill("#token", "other");
    await page.press("#token", "Tab");
    await outcome(page, "The token has changed");
    await page.fill("#token", "");
    await run(page, "ASK {}");
    await outcome(page, "True");
  },

  async anEarlierClustersCommitOvertakesNothing(page) {
    await onceForUpdate(page, (route) => route.fulfill({ status: 204, headers: { "Hexad-Commit": "999999999999999" } }));
    await run(page, insertTube("earlier"));
    await outcome(page, /Committed/);
    await loseAnswer(page);
    for (const expected of [/may or may not/, /Committed/]) {
      await run(page, insertTube("refounded"));
      await outcome(page, expected);
    }
  },

  async aNumberIsNeverCutOff(page) {
    await run(page, `SELECT ${[..."abcdef"].map((name) => `(1.2345678901234e-200 AS ?${name})`).join(" ")} {}`);
    await outcome(page, /e-200/i);
    assert(await page.locator(`${TAB} td div:has(.nonIri)`).evaluateAll((all) => all.every((it) => it.scrollWidth <= it.clientWidth)));
  },

  async everyUpdateIsSentAsOne(page) {
    for (const start of ["WITH rdfs:g", "\uFEFF", "# SELECT\nPREFIX a: <urn:a#> BASE <urn:b> with a:g"]) {
      await run(page, `${start} DELETE { <urn:w:none> <urn:p> 1 } WHERE {}`);
      await outcome(page, /Committed/);
    }
    await run(page, "# DROP ALL\nPREFIX add: <urn:a> ASK {}");
    await outcome(page, "True");
  },

  async theEditorKnowsStoredPrefixes(page) {
    await write(page, "SELECT * {\n ?s rdfs:label ?o .\n ?s ?p ?o .\n ?s ) }");
    await see(page, ".CodeMirror-gutter-wrapper:has(.parseErrorIcon) .CodeMirror-linenumber", "4");
    await page.click(".tab.active .closeTab");
    await page.click("#plan");
  },

  async theExactNameIsFoundFirst(page) {
    const names = ["HLA-A*02:01", "HLA-A*01:02", "CD4+ T cell", "CD4- T cell", "T cell CD4+", "T cell CD4-"];
    await send({ update: `INSERT DATA { GRAPH <urn:w:tubes> { ${names.map((name, n) => `<urn:w:name${n}> rdfs:label "${name}" .`).join(" ")} } }` });
    for (const search of names) {
      await page.goto(`${url}/#${new URLSearchParams({ search })}`);
      await see(page, "#browse section:has(.hits)", `“${search}”`);
      assert.equal(await page.locator(".hits td:last-child").first().textContent(), search);
    }
  },

  async everySynonymIsFound(page) {
    for (const word of ["dioscurus", "geminus"]) {
      await page.goto(`${url}/#search=${word}`);
      await see(page, ".hits", word);
    }
  },

  async aBlankNodeShowsAPageOfItsValues(page) {
    await page.goto(`${url}/#resource=urn:w:one`);
    await see(page, ".blank", "All 30, as a query");
    assert.equal(await page.locator(".blank > div").count(), 20);
  },

  async aDoubleClickCancelsOneRequest(page) {
    const cluster = await (await fetch(`${url}/admin/cluster`)).json();
    const requests = ["a", "b"].map((id) => ({ id, client: "", seconds: 1e6, text: id }));
    cluster.nodes[0].report.requests = requests;
    await page.route("**/admin/cluster", (route) => route.fulfill({ json: cluster }));
    await page.route("**/requests/*", (route) => (requests.shift(), route.fulfill({ status: 204 })));
    await page.click("#cluster-link");
    await page.locator("#requests button").first().hover();
    for (const clickCount of [1, 2]) {
      await page.mouse.down({ clickCount });
      await page.mouse.up({ clickCount });
      await page.waitForTimeout(400);
    }
    assert.equal(requests.length, 1);
  },

  async aNodeWithoutALogIsUp(page) {
    const cluster = await (await fetch(`${url}/admin/cluster`)).json();
    cluster.nodes[0].report.status.state = "unreachable";
    await page.route("**/ready", (route) => route.fulfill({ status: 503, json: { status: 503, outage: "no leader" } }));
    await page.route("**/admin/cluster", (route) => route.fulfill({ json: cluster }));
    await page.click("#cluster-link");
    await see(page, ".node", "up, without a log");
    await page.route("**/admin/cluster", (route) => route.abort());
    await see(page, "#cluster-problems", /This node is up.*no leader/);
    assert.equal(await page.textContent("#cluster-summary"), "");
  },

  async anotherTokenSeesNothingOfTheEarlierOnes(page) {
    const examples = page.locator("#examples option", { hasText: "What is said of" });
    await examples.first().waitFor({ state: "attached" });
    await page.click("#cluster-link");
    await see(page, ".node", "Node 1");
    await page.route(/sparql|prefixes|admin/, (route) => route.fulfill({ status: 401, json: { status: 401, detail: "Unknown." } }));
    await page.fill("#token", "other");
    await page.press("#token", "Tab");
    await see(page, "#cluster-problems", "Unknown.");
    assert.deepEqual([await examples.count(), await page.locator(".node").count()], [0, 0]);
  },
};

async function main() {
  const graphs = Array.from({ length: 1005 }, (_, n) => `GRAPH <urn:w:g${n}> { <urn:w:one> a <urn:w:Twin> }`).join(" ");
  await send({ update: `DROP SILENT GRAPH <urn:w:tubes>; INSERT DATA { ${graphs} GRAPH <urn:w:tubes> {
    <urn:w:one> rdfs:label "Castor"; <urn:w:synonym> "dioscurus"; <http://www.geneontology.org/formats/oboInOwl#hasRelatedSynonym> "geminus";
      <urn:w:owns> [ <urn:w:member> ${Array.from({ length: 30 }, (_, n) => n)} ] } }` });
  await send({ update: `INSERT { GRAPH <urn:w:g1> { ?s a <urn:w:Herd> } GRAPH <urn:w:g2> { ?s a <urn:w:Herd> } }
    WHERE { ${numbers(100)} BIND(IRI(CONCAT("urn:w:cow", STR(?n))) AS ?s) }` });
  const coins = Array.from({ length: 1500 }, (_, n) => `"coin${n}"`);
  await send({ update: `INSERT DATA { GRAPH <urn:w:tubes> { <urn:w:hoarder> <urn:w:owns> [ <urn:w:member> ${coins} ] } }` });
  execFileSync(hexad, ["load", "--quiet", "--format", "nq"], {
    input: '<urn:w:a> <urn:w:b> "1" _:g .\n<urn:w:a> <urn:w:b> "2" _:g .\n',
    env: { ...process.env, HEXAD_ENDPOINT: url },
  });
  const browser = await launch();
  for (const name of chosen.length ? chosen : Object.keys(checks)) {
    const [pages, faults] = [[], []];
    const open = async (address) => {
      const page = await browser.newPage({ viewport: { width: 1400, height: 800 } });
      pages.push(page.on("pageerror", (fault) => faults.push(fault)));
      await page.goto(address);
      return page;
    };
    await checks[name](await open(url), open).catch((fault) => faults.push(fault));
    console.log(`${faults.length ? "FAILED" : "ok"}: ${name}`, ...faults);
    if (faults.length) process.exitCode = 1;
    for (const page of pages) await page.close();
  }
  await browser.close();
}

main();
