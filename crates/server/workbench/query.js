// YASGUI: its tabs, its editor (Yasqe) and its views of an answer (Yasr). We send the requests ourselves,
// because its own client shows a problem as "[object Object]" and keeps whole answers in the browser's storage.

import { drawCellsAsText } from "./cells.js";
import { completeFromTheStore } from "./completion.js";
import { byId, sparql } from "./page.js";
import { PlanView } from "./plan.js";
import { examples, prefixes } from "./vocabulary.js";

const { Yasqe, Yasr } = Yasgui;

completeFromTheStore(Yasqe);
drawCellsAsText(Yasr.plugins.table);
Yasr.registerPlugin("plan", PlanView);
Yasqe.prototype.query = () => run("");

const yasgui = new Yasgui(byId("yasgui"), {
  // YASGUI would run the text of a link at once, so any page could write to the store by linking to it.
  populateFromUrl: false,
  requestConfig: { endpoint: new URL("sparql", location.href).href },
  yasqe: { value: examples()[0][1], resizeable: false },
  yasr: { prefixes: () => Object.fromEntries([...prefixes].map(([namespace, name]) => [name, namespace])) },
});

export const analyze = () => run("explain=analyze");

export const setText = (text) => yasgui.getTab().setQuery(text);

export const openTab = (name, value) => yasgui.addTab(true, { name: name ?? undefined, yasqe: { value } });

/** Aborting a request closes its connection, and that cancels it on every node. */
async function run(parameters) {
  const tab = yasgui.getTab();
  const [yasqe, yasr] = [tab.getYasqe(), tab.getYasr()];
  const running = new AbortController();
  const start = performance.now();
  yasqe.abortQuery();
  yasqe.emit("query", running, running); // Turns the button into one that stops the request.
  byId("commit").textContent = "";
  const outcome = await send(yasqe, parameters, running.signal).catch((problem) => failure(yasqe, problem));
  if (running.signal.aborted) return;
  yasqe.emit("queryAbort"); // Turns it back.
  byId("commit").textContent = outcome.commit ? `commit ${outcome.commit}` : "";
  yasr.setResponse(outcome, Math.round(performance.now() - start));
  // Yasr takes "{{name}}" in a literal for a template. It draws later, so we can put the true values back.
  if (outcome.data?.results) yasr.results.json = outcome.data;
}

async function send(yasqe, parameters, signal) {
  const kind = yasqe.getQueryMode();
  const accept = parameters ? "application/json" : "application/sparql-results+json, text/turtle";
  const request = sparql(yasqe.getValue(), { kind, accept, parameters, signal });
  if (kind === "update") return outcomeOfUpdate(request);
  const response = await request;
  const commit = response.headers.get("Hexad-Commit");
  const contentType = response.headers.get("Content-Type");
  const data = contentType.includes("json") ? await response.json() : (await response.text()) || "# No triples.";
  return { commit, contentType, data };
}

/** The browser may have sent the update twice, so only a refusal of the update itself shows that nothing changed. */
async function outcomeOfUpdate(request) {
  try {
    const commit = (await request).headers.get("Hexad-Commit");
    if (commit === null) throw new Error("The answer names no commit, so it is not from hexad.");
    return { commit, contentType: "text/plain", data: "Committed." };
  } catch (problem) {
    const isRefused = problem.status < 500 && ![401, 403, 429].includes(problem.status);
    if (!isRefused) problem.message += "\nThe update may or may not have been committed. Look before you run it again.";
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
