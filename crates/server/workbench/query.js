// YASGUI: its tabs, its editor (Yasqe) and its views of an answer (Yasr). We send the requests ourselves,
// because its own client shows a problem as "[object Object]" and keeps whole answers in the browser's storage.

import { drawCellsAsText } from "./cells.js";
import { completeFromTheStore } from "./completion.js";
import { LastUpdate } from "./keys.js";
import { byId, sparql } from "./page.js";
import { PlanView } from "./plan.js";
import { examples, prefixes } from "./vocabulary.js";

const { Yasqe, Yasr } = Yasgui;
const IN_DOUBT =
  "The update may or may not have been committed. Run it again unchanged, in this tab and within ten minutes, " +
  "and it is applied only once.";
/** By YASGUI's tab: its latest `request`, and its `lastUpdate`. */
const states = new WeakMap();

completeFromTheStore(Yasqe);
drawCellsAsText(Yasr.plugins.table);
// The table's own CSV leaves out rows in which nothing is bound, and the "_:" of blank nodes.
const downloadAsShown = Yasr.prototype.download;
Yasr.prototype.download = function () {
  return this.drawnPlugin === "table" ? downloadAnswer() : downloadAsShown.call(this);
};
Yasr.plugins.table.prototype.download = () => ({ title: "Run this query again and download its answer" });
Yasr.registerPlugin("plan", PlanView);
Yasqe.prototype.query = () => run("");

const yasgui = new Yasgui(byId("yasgui"), {
  // YASGUI would run the text of a link at once, so any page could write to the store by linking to it.
  populateFromUrl: false,
  requestConfig: { endpoint: new URL("sparql", location.href).href },
  yasqe: { value: examples()[0][1], resizeable: false },
  yasr: { prefixes: () => Object.fromEntries([...prefixes].map(([namespace, name]) => [name, namespace])) },
});

// YASGUI says so before it has made the tab the current one.
yasgui.on("tabSelect", () => queueMicrotask(showCommit));

// The second click of a double click would stop what the first began, or run it again. So would a key that is held.
const ignoreRepeat = (event) => {
  const isSecondClick = event.detail > 1 && event.target.closest(".yasqe_queryButton");
  const isRunKey = event.key === "Enter" && (event.ctrlKey || event.metaKey || event.target.closest(".yasqe_queryButton"));
  if (!isSecondClick && !(isRunKey && event.repeat)) return;
  event.preventDefault();
  event.stopPropagation();
};
for (const name of ["click", "keydown"]) byId("yasgui").addEventListener(name, ignoreRepeat, { capture: true });

export const analyze = () => run("explain=analyze");

export const setText = (text) => yasgui.getTab().setQuery(text);

export const openTab = (name, value) => yasgui.addTab(true, { name: name ?? undefined, yasqe: { value } });

function stateOf(tab) {
  if (!states.has(tab)) states.set(tab, { request: undefined, lastUpdate: new LastUpdate() });
  return states.get(tab);
}

function showCommit() {
  const commit = states.get(yasgui.getTab())?.request?.commit;
  byId("commit").textContent = commit ? `commit ${commit}` : "";
}

/** A tab shows only what became of its latest request. Aborting one closes its connection, which cancels it on every node. */
async function run(parameters) {
  const tab = yasgui.getTab();
  const [yasqe, yasr, state] = [tab.getYasqe(), tab.getYasr(), stateOf(tab)];
  // A query can give way to the next. An update's outcome would be lost.
  if (state.request?.kind === "update" && state.request.isRunning) return;
  yasqe.abortQuery();
  const controller = new AbortController();
  const request = { kind: yasqe.getQueryMode(), text: yasqe.getValue(), parameters, signal: controller.signal, isRunning: true };
  state.request = request;
  yasqe.emit("query", controller, controller); // Turns the button into one that stops the request.
  yasr.setResponse(notice("Running…"));
  showCommit();

  const start = performance.now();
  const sent = request.kind === "update" ? sendUpdate(request, state.lastUpdate) : sendQuery(request);
  const outcome = await sent.catch((problem) => failure(yasqe, problem));
  Object.assign(request, { isRunning: false, commit: outcome.commit });
  if (state.request !== request) return;
  yasqe.emit("queryAbort"); // Turns it back.
  showCommit();
  yasr.setResponse(outcome, Math.round(performance.now() - start));
  // Yasr takes "{{name}}" in a literal for a template. It draws later, so we can put the true values back.
  if (outcome.data?.results) yasr.results.json = outcome.data;
}

/** Saves the node's own answer to the query on show. That may read a later commit, so the file's name gives it. */
async function downloadAnswer() {
  const tab = yasgui.getTab();
  const { request } = stateOf(tab);
  if (request.isDownloading) return;
  request.isDownloading = true;
  try {
    const response = await sparql(request.text, { accept: "text/csv, text/turtle" });
    const extension = response.headers.get("Content-Type").includes("csv") ? "csv" : "ttl";
    const download = `${tab.getName()}-commit-${response.headers.get("Hexad-Commit")}.${extension}`;
    const href = URL.createObjectURL(await response.blob());
    Object.assign(document.createElement("a"), { href, download }).click();
    URL.revokeObjectURL(href);
  } catch (problem) {
    alert(`Nothing was downloaded: ${problem.message}`);
  } finally {
    request.isDownloading = false;
  }
}

const notice = (data) => ({ contentType: "text/plain", data });

async function sendQuery({ text, parameters, signal }) {
  const accept = parameters ? "application/json" : "application/sparql-results+json, text/turtle";
  try {
    const response = await sparql(text, { accept, parameters, signal });
    const commit = response.headers.get("Hexad-Commit");
    const contentType = response.headers.get("Content-Type");
    const data = contentType.includes("json") ? await response.json() : (await response.text()) || "# No triples.";
    return { commit, contentType, data };
  } catch (problem) {
    if (signal.aborted) return notice("Stopped.");
    throw problem;
  }
}

/** The browser may have sent the update twice, so only a refusal of the update itself shows that nothing changed. */
async function sendUpdate({ text, parameters, signal }, lastUpdate) {
  if (parameters) return notice("Only a query can be analyzed. The update was not sent.");
  const isRepeat = lastUpdate.begin(text);
  try {
    const commit = (await sparql(text, { kind: "update", key: lastUpdate.key, signal })).headers.get("Hexad-Commit");
    if (commit === null) throw new Error("The answer names no commit, so it is not from hexad.");
    lastUpdate.isInDoubt = false;
    const remark = isRepeat ? "\nThis run repeated the one before it, so the update was applied only once." : "";
    return { commit, ...notice(`Committed.${remark}`) };
  } catch (problem) {
    if (signal.aborted) return notice(`Stopped.\n${IN_DOUBT}`);
    lastUpdate.isInDoubt = !(problem.status < 500) || [401, 403, 429].includes(problem.status);
    if (lastUpdate.isInDoubt) problem.message += `\n${IN_DOUBT}`;
    throw problem;
  }
}

function failure(yasqe, { status, title, message, line, column }) {
  if (line) {
    yasqe.getDoc().setCursor({ line: line - 1, ch: column - 1 });
    yasqe.focus();
  }
  return { error: { status, statusText: title, text: message } };
}
