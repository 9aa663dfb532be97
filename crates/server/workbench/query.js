// YASGUI: its tabs, its editor (Yasqe) and its views of an answer (Yasr). We send the requests ourselves,
// because its own client shows a problem as "[object Object]" and keeps whole answers in the browser's storage.

import { readAnswer, ROWS_IN_PAGE_MAX } from "./answer.js";
import { drawCellsAsText } from "./cells.js";
import { completeFromTheStore } from "./completion.js";
import { keepDrafts } from "./drafts.js";
import { earlierOutcome, isOvertaken, noteCommit, SentUpdates } from "./keys.js";
import { showLongAnswers } from "./long-answer.js";
import { byId, count, currentToken, element, sparql } from "./page.js";
import { PlanView } from "./plan.js";
import {
  followTabs, inferenceOf, missesNamedGraphs, readsAllGraphs, settingsOf, settledParameters, showSettings, takeAllowLoss,
} from "./settings.js";
import { curlCommand, shareableLink } from "./sharing.js";
import { filterByNames, keepSortAndFilter, measureWhenShown, sortByValue } from "./table.js";
import { declared, examples, storedPrefixes } from "./vocabulary.js";

const { Yasqe, Yasr } = Yasgui;
const LONG_SECONDS = 600;
const OVERTAKEN =
  "This run changed nothing: it repeated one that had been applied already.\n" +
  "You have run other updates since, which may have undone it. Run it again to apply it anew.";
const DEFAULT_GRAPH_ONLY = "The store also has named graphs. Tick “All graphs” to be sure that a query reads them.";
const NAMES_GRAPHS = /\b(GRAPH|FROM)\b/i;
/** YASGUI's own test fails at the first thing that its grammar does not know. */
const UPDATE = /^(?:\s|#.*$|(?:BASE|PREFIX(?:\s|#.*$)*[^\s#:]*:)(?:\s|#.*$)*<[^>]*>)*(?:INSERT|DELETE|WITH|LOAD|CLEAR|CREATE|DROP|COPY|MOVE|ADD)/imy;
/** The data frames that a table can be downloaded as. */
const FRAMES = {
  Parquet: { type: "application/vnd.apache.parquet", extension: "parquet" },
  Arrow: { type: "application/vnd.apache.arrow.stream", extension: "arrows" },
};
/** By YASGUI's tab: its latest `request`, and its `updates`. */
const states = new WeakMap();
/** By a tab's Yasr: the answer that it shows, if that is long. */
const longAnswers = new WeakMap();

showLongAnswers(Yasr, (yasr) => longAnswers.get(yasr));
completeFromTheStore(Yasqe);
drawCellsAsText(Yasr.plugins.table);
for (const mend of [sortByValue, filterByNames, measureWhenShown, keepSortAndFilter]) mend(Yasr.plugins.table.prototype);
// The table's own CSV leaves out rows in which nothing is bound, and the "_:" of blank nodes.
const downloadAsShown = Yasr.prototype.download;
Yasr.prototype.download = function () {
  return this.drawnPlugin === "table" || longAnswers.has(this) ? downloadAnswer() : downloadAsShown.call(this);
};
Yasr.plugins.table.prototype.download = () => ({ title: "Run this query again and download all its rows" });
const updateExportHeaders = Yasr.prototype.updateExportHeaders;
Yasr.prototype.updateExportHeaders = function () {
  updateExportHeaders.call(this);
  this.headerEl.querySelector(".frames")?.remove();
  if (this.results?.getType() !== "json" || !this.results.getAsJson()?.head?.vars) return;
  const button = (name) =>
    element("button", { title: `Run this query again and download it as ${name}, with its types`, onclick: () => downloadAnswer(name) }, name);
  this.downloadBtn.before(element("span", { className: "frames" }, ...Object.keys(FRAMES).map(button)));
};
Yasr.registerPlugin("plan", PlanView);
Yasqe.prototype.query = () => run("");
Yasqe.prototype.getAsCurlString = () => curlCommand(yasgui.getTab());
Yasqe.prototype.getQueryMode = function () {
  return this.getValue().search(UPDATE) === 0 ? "update" : "query";
};
// The editor stops checking at a prefix that it does not know.
Yasqe.extendMode("sparql11", {
  startState() {
    return { ...this._startState(), prefixes: Object.create(storedPrefixes) };
  },
});

const yasgui = new Yasgui(byId("yasgui"), {
  // YASGUI would run the text of a link at once, so any page could write to the store by linking to it.
  populateFromUrl: false,
  persistenceId: null,
  autoAddOnInit: false,
  requestConfig: { endpoint: new URL("sparql", location.href).href },
  yasqe: { value: examples()[0][1], resizeable: false },
  yasr: { prefixes: declared },
});
followTabs(() => yasgui.getTab());
keepDrafts(yasgui, (isKept) => (byId("unsaved").hidden = isKept), showBoxes);
Object.getPrototypeOf(yasgui.getTab()).getShareableLink = shareableLink;
queueMicrotask(showTab);

// YASGUI says so before it has made the tab the current one, and does not call a new tab selected.
for (const event of ["tabAdd", "tabSelect"]) yasgui.on(event, () => queueMicrotask(showTab));
yasgui.on("tabClose", (_, tab) => {
  if (stateOf(tab).request?.kind === "query") tab.getYasqe().abortQuery();
  forgetAnswer(tab.getYasr());
});

// The second click of a double click would stop what the first began, or run it again. So would a key that is held.
const ignoreRepeat = (event) => {
  const isSecondClick = event.detail > 1 && event.target.closest(".yasqe_queryButton");
  const isRunKey = event.key === "Enter" && (event.ctrlKey || event.metaKey || event.target.closest(".yasqe_queryButton"));
  if (!isSecondClick && !(isRunKey && event.repeat)) return;
  event.preventDefault();
  event.stopPropagation();
};
for (const name of ["click", "keydown"]) byId("yasgui").addEventListener(name, ignoreRepeat, { capture: true });

export const explain = (how) => run(`explain=${how}`);

/** An editor that was made while its page was hidden has measured nothing. */
export const refreshEditor = () => yasgui.getTab()?.getYasqe().refresh();

/** Has them read their text anew, with the stored prefixes that are now known. */
export function checkEditors() {
  for (const id of yasgui.persistentConfig.getTabs()) {
    const editor = yasgui.getTab(id).getYasqe();
    editor?.setOption("mode", "sparql11");
    editor?.checkSyntax();
  }
}

/** The settings are those that a link asks for. They never change a tab that is open. */
export function openTab(name, value, asked = {}) {
  const textOf = (tab) => tab.getYasqe()?.getValue() ?? tab.getPersistedJson().yasqe.value;
  const fits = (settings) =>
    (asked.allGraphs === undefined || asked.allGraphs === readsAllGraphs(settings)) && settings.anyOrder === Boolean(asked.anyOrder) &&
    settings.infer === (asked.infer ?? "") && settings.axioms === (asked.axioms ?? "");
  const same = yasgui.persistentConfig.getTabs().find((id) => textOf(yasgui.getTab(id)) === value && fits(settingsOf(yasgui.getTab(id))));
  if (same) yasgui.selectTabId(same);
  else {
    const tab = yasgui.addTab(true, { name: name ?? yasgui.createTabName(), yasqe: { value } });
    Object.assign(settingsOf(tab), asked);
  }
  refreshEditor();
}

/** It takes the place of another example, but never of the user's own text. */
export function openExample(title, text) {
  const current = yasgui.getTab()?.getYasqe().getValue();
  if (current === "" || examples().some(([, example]) => example === current)) yasgui.getTab().setQuery(text);
  else openTab(title, text);
}

function stateOf(tab) {
  if (!states.has(tab)) states.set(tab, { request: undefined, updates: new SentUpdates() });
  return states.get(tab);
}

function forgetAnswer(yasr) {
  longAnswers.get(yasr)?.close();
  longAnswers.delete(yasr);
  yasr?.rootEl.querySelectorAll(".warning").forEach((warning) => warning.remove());
}

/** What became of an update stays, since it may be in doubt. */
export function forgetQueries() {
  for (const tab of yasgui.persistentConfig.getTabs().map((id) => yasgui.getTab(id))) {
    if (stateOf(tab).request?.kind !== "query") continue;
    stateOf(tab).request = undefined;
    tab.getYasqe().abortQuery();
    tab.getYasqe().emit("queryAbort");
    forgetAnswer(tab.getYasr());
    tab.getYasr().setResponse(notice("The token has changed. Run the query again."));
  }
  showCommit();
}

function showTab() {
  const tab = yasgui.getTab();
  showCommit();
  showBoxes();
  // It may have been sent before a reload, or from another window.
  const earlier = tab && !stateOf(tab).request && earlierOutcome(sentText(tab.getYasqe()));
  if (earlier) tab.getYasr().setResponse(notice(earlier));
}

function showBoxes() {
  const tab = yasgui.getTab();
  if (tab) showSettings(tab.getYasqe().getQueryMode() === "update");
}

const sentText = (yasqe) => yasqe.getValue().replace(/^\uFEFF/, "");

function showCommit() {
  const commit = states.get(yasgui.getTab())?.request?.commit;
  byId("commit").textContent = commit ? `commit ${commit}` : "";
}

/** A tab shows only what became of its latest request. Aborting one closes its connection, which cancels it on every node. */
async function run(parameters, timeout, repeated) {
  const tab = yasgui.getTab();
  if (!tab) return;
  const [yasqe, yasr, state] = [tab.getYasqe(), tab.getYasr(), stateOf(tab)];
  // A query can give way to the next. An update's outcome would be lost.
  if (state.request?.kind === "update" && state.request.isRunning) return;
  yasqe.abortQuery();
  const controller = new AbortController();
  const { kind, text } = repeated ?? { kind: yasqe.getQueryMode(), text: sentText(yasqe) };
  const request = { kind, text, parameters, timeout, signal: controller.signal, isRunning: true };
  state.request = Object.assign(request, { settings: settingsOf(tab), wantsLoss: takeAllowLoss() });
  forgetAnswer(yasr);
  yasqe.emit("query", controller, controller); // Turns the button into one that stops the request.
  yasr.setResponse(notice("Running…"));
  showCommit();

  const start = performance.now();
  const sent = request.kind === "update" ? sendUpdate(request, state.updates) : sendQuery(request);
  const outcome = await sent.catch((problem) => failure(yasqe, problem));
  Object.assign(request, { isRunning: false, commit: outcome.commit });
  if (state.request !== request) return outcome.long?.close();
  if (outcome.long) longAnswers.set(yasr, outcome.long);
  yasqe.emit("queryAbort"); // Turns it back.
  showCommit();
  yasr.setResponse(outcome, Math.round(performance.now() - start));
  // Yasr takes "{{name}}" in a literal for a template. It draws later, so we can put the true values back.
  if (outcome.data?.results) yasr.results.json = outcome.data;
  if (outcome.long) yasr.rootEl.prepend(...warnings(outcome.long));
  if (outcome.warning) yasr.rootEl.prepend(element("p", { className: "warning" }, `Note that ${outcome.warning}.`));
  if (outcome.hint) yasr.rootEl.prepend(element("p", { className: "warning" }, outcome.hint));
  if (outcome.isLate && request.kind === "query" && !timeout) {
    const again = element("button", { onclick: () => run(parameters, LONG_SECONDS, request) }, `Run it for up to ${LONG_SECONDS / 60} minutes`);
    yasr.rootEl.prepend(element("p", { className: "warning" }, "The query ran out of time. ", again));
  }
}

function warnings({ rows, keptRows }) {
  const warning = (className, shown) =>
    element("p", { className }, `The answer has ${count(rows)} rows. ${shown} Download it for all of them.`);
  const ofText = warning("warning of-text", `This view shows the first ${count(ROWS_IN_PAGE_MAX)}.`);
  return keptRows < rows ? [ofText, warning("warning", `The table shows, sorts and filters the first ${count(keptRows)}.`)] : [ofText];
}

/** Saves the node's own answer to the query on show. That may read a later commit, so the file's name gives it. */
async function downloadAnswer(format) {
  const tab = yasgui.getTab();
  const { request } = stateOf(tab);
  if (request.isDownloading) return;
  request.isDownloading = true;
  try {
    const response = await sparql(request.text, { accept: FRAMES[format]?.type ?? "text/csv, text/turtle", parameters: request.settled });
    const extension = FRAMES[format]?.extension ?? (response.headers.get("Content-Type").includes("csv") ? "csv" : "ttl");
    const download = `${tab.getName()}-commit-${response.headers.get("Hexad-Commit")}.${extension}`;
    const href = URL.createObjectURL(await response.blob());
    Object.assign(document.createElement("a"), { href, download }).click();
    URL.revokeObjectURL(href);
    const { rootEl } = tab.getYasr();
    if (rootEl.querySelector(".tableFilter")?.value && !rootEl.querySelector(".of-download")) {
      rootEl.prepend(element("p", { className: "warning of-download" }, "The download has all rows, whatever the filter shows."));
    }
  } catch (problem) {
    alert(`Nothing was downloaded: ${problem.message}`);
  } finally {
    request.isDownloading = false;
  }
}

const notice = (data) => ({ contentType: "text/plain", data });

async function sendQuery(request) {
  const { text, parameters, timeout, signal } = request;
  const stopped = new Promise((resolve) => signal.addEventListener("abort", () => resolve("")));
  const chosen = await Promise.race([settledParameters(request.settings), stopped]);
  request.settled = [chosen, timeout && `timeout=${timeout}`].filter(Boolean).join("&");
  const accept = parameters ? "application/json" : "application/sparql-results+json, application/n-triples";
  try {
    const response = await sparql(text, { accept, parameters: [parameters, request.settled].filter(Boolean).join("&"), signal });
    const answer = parameters ? { contentType: accept, data: await response.json() } : await readAnswer(response);
    const hint = missesNamedGraphs(request.settings) && !NAMES_GRAPHS.test(text) && DEFAULT_GRAPH_ONLY;
    return { commit: response.headers.get("Hexad-Commit"), warning: response.headers.get("Hexad-Warning"), hint, ...answer };
  } catch (problem) {
    if (signal.aborted) return notice("Stopped.");
    throw problem;
  }
}

/** The browser may have sent the update twice, so only a refusal of the update itself shows that nothing changed. */
async function sendUpdate({ text, parameters, signal, settings, wantsLoss }, updates) {
  if (parameters) return notice("Only a query can be planned or analyzed. The update was not sent.");
  const token = currentToken();
  const { warning, key, sentAtMs, isRepeat, wasInDoubt, isSameRequest, allowsLoss, doubt, settle } =
    updates.begin(text, token, wantsLoss, inferenceOf(settings));
  if (warning) return notice(`The update was not sent. ${warning}`);
  try {
    const options = [allowsLoss && "allow-loss=true", inferenceOf(settings)].filter(Boolean).join("&");
    const { headers } = await sparql(text, { kind: "update", parameters: options, key, signal });
    const commit = headers.get("Hexad-Commit");
    if (commit === null) throw new Error("The answer names no commit, so it is not from hexad.");
    settle(commit);
    // Only the run that applied it has counts.
    if (isRepeat && !headers.has("Hexad-Inserts") && isOvertaken(commit, sentAtMs)) return { commit, ...notice(OVERTAKEN) };
    noteCommit(commit);
    const remark = isRepeat ? "\nThis run repeated an earlier one, so the update was applied only once. Another run would apply it again." : "";
    const scope = readsAllGraphs(settings) ? "\n“All graphs” is for queries: where an update names no graph, it means the default graph alone." : "";
    return { commit, warning: headers.get("Hexad-Warning"), ...notice(`Committed.${remark}${scope}`) };
  } catch (problem) {
    if (signal.aborted) return notice(`Stopped.\n${doubt}`);
    const isRefusal = problem.status < 500 && problem.status !== 429;
    // A refusal of the token, or of another request with its key, or a proxy's, says nothing of an earlier run.
    const coversEarlierRuns = problem.isRefused && isSameRequest && ![401, 403].includes(problem.status);
    if (problem.status === 401 && !token) problem.message = "An update needs a token with the write role.";
    if (problem.status === 400 && problem.message.includes("allow-loss")) problem.message += "\nIf that is meant, tick “Allow loss” and run it again.";
    if (isRefusal && (coversEarlierRuns || !wasInDoubt)) settle();
    else problem.message += `\n${doubt}`;
    throw problem;
  }
}

function failure(yasqe, { status, title, message, line, column, stages }) {
  const isLate = status === 504;
  if (stages?.length) return { isLate, contentType: "application/json", data: { unfinished: message, stages } };
  if (status === 400 && /`axioms`|there are axioms in/.test(message)) message += "\nType the ontology's graphs into the box beside “Infer”.";
  if (line) {
    yasqe.getDoc().setCursor({ line: line - 1, ch: column - 1 });
    yasqe.focus();
  }
  return { isLate, error: { status, statusText: title, text: message } };
}
