// Joins the parts: the buttons, the two tabs, and the token.

import { drawAnswer } from "./answer.js";
import { drawCluster } from "./cluster.js";
import * as editor from "./editor.js";
import { byId, count, element, sparql } from "./page.js";
import { drawPlan } from "./plan.js";
import { examples, learnVocabulary } from "./vocabulary.js";

const REFRESH_MS = 2000;

/** Aborting a request closes its connection, and that cancels it on every node. */
let running = null;

/** Runs `work`, which gives { response, view, size }, and shows that or its failure. */
async function show(work) {
  running?.abort();
  const mine = (running = new AbortController());
  const start = performance.now();
  byId("stop").disabled = false;
  byId("summary").textContent = "Running…";
  try {
    const { response, view, size } = await work(mine.signal);
    const commit = response.headers.get("Hexad-Commit");
    byId("summary").textContent = `${size} in ${count(performance.now() - start)} ms · commit ${commit}`;
    if (view) byId("answer").replaceChildren(view);
  } catch (error) {
    if (running !== mine) return;
    byId("summary").textContent = mine.signal.aborted ? "Stopped" : (error.title ?? "No answer");
    byId("answer").replaceChildren(element("p", { className: "problem" }, mine.signal.aborted ? "" : error.message));
    if (error.line) editor.markMistake(error.line, error.column);
  }
  byId("stop").disabled = true;
}

function run() {
  const text = editor.text();
  return show(async (signal) => {
    if (editor.isUpdate()) {
      return { response: await sparql(text, { kind: "update", signal }), view: element("p", {}), size: "Committed" };
    }
    const response = await sparql(text, { accept: "application/sparql-results+json, text/turtle", signal });
    return { response, ...(await drawAnswer(response, text, (query) => (editor.setText(query), run()))) };
  });
}

function analyze() {
  const text = editor.text();
  return show(async (signal) => {
    const response = await sparql(text, { parameters: "explain=analyze", signal });
    return { response, view: drawPlan(await response.json(), text), size: "Analyzed" };
  });
}

function download([extension, accept]) {
  return show(async (signal) => {
    const response = await sparql(editor.text(), { accept, signal });
    const href = URL.createObjectURL(await response.blob());
    element("a", { href, download: `answer.${extension}` }).click();
    URL.revokeObjectURL(href);
    return { response, size: "Downloaded" };
  });
}

/** Without a token, or on a busy store, there are only the general examples. */
async function offerExamples() {
  await learnVocabulary().catch(() => {});
  const menu = byId("examples");
  menu.replaceChildren(menu.options[0], ...examples().map(([title, query]) => new Option(title, query)));
}

function onChoice(id, act) {
  byId(id).onchange = ({ target }) => {
    act(target.value);
    target.value = "";
  };
}

function showTab() {
  const shown = location.hash === "#cluster" ? "cluster" : "query";
  for (const tab of ["query", "cluster"]) {
    byId(tab).hidden = tab !== shown;
    byId(`${tab}-link`).ariaCurrent = tab === shown ? "page" : null;
  }
  if (shown === "cluster") return drawCluster();
}

async function keepFresh() {
  if (!document.hidden) await showTab();
  setTimeout(keepFresh, REFRESH_MS);
}

byId("run").onclick = run;
byId("analyze").onclick = analyze;
byId("stop").onclick = () => running?.abort();
byId("text").addEventListener("keydown", (event) => event.key === "Enter" && (event.ctrlKey || event.metaKey) && run());
onChoice("examples", editor.setText);
onChoice("download", (value) => download(value.split(" ")));
byId("token").value = sessionStorage.getItem("token") ?? "";
byId("token").onchange = () => {
  sessionStorage.setItem("token", byId("token").value);
  offerExamples();
};
addEventListener("hashchange", showTab);

editor.setText(localStorage.getItem("text") ?? examples()[0][1]);
offerExamples();
keepFresh();
