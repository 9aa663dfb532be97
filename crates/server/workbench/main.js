// Joins the parts: the pages and their addresses, the examples, and the token.

import { drawData, drawResource, drawSearch } from "./browse.js";
import { drawCluster, forgetCluster } from "./cluster.js";
import { labelLinks, labels } from "./labels.js";
import { byId } from "./page.js";
import { checkEditors, explain, forgetQueries, openExample, openTab, refreshEditor } from "./query.js";
import { fromLink, guessAnew } from "./settings.js";
import { examples, learnVocabulary, vocabularyLearnt } from "./vocabulary.js";

const REFRESH_MS = 2000;
/** Ends the queries of the page that is left. */
let leaving = new AbortController();

/** Without a token, or on a busy store, there are only the general examples. */
function offerExamples() {
  const menu = byId("examples");
  menu.replaceChildren(menu.options[0], ...examples().map(([title, query]) => new Option(title, query)));
}

function showPage() {
  const address = new URLSearchParams(location.hash.slice(1));
  if (address.get("query")) history.replaceState(null, "", "#query"); // Or a reload would open it again.
  const name = ["cluster", "data", "search", "resource"].find((it) => address.has(it)) ?? "query";
  const shown = ["query", "cluster"].includes(name) ? name : "browse";
  for (const page of ["query", "browse", "cluster"]) byId(page).hidden = page !== shown;
  for (const page of ["query", "data", "cluster"]) byId(`${page}-link`).ariaCurrent = page === name ? "page" : null;
  leaving.abort();
  leaving = new AbortController();
  const [{ signal }, subject] = [leaving, address.get(name)];
  if (name === "query") return subject ? openTab(address.get("tabTitle"), subject, fromLink(address)) : refreshEditor();
  if (name === "cluster") return drawCluster();
  if (name === "search") byId("words").value = subject;
  const draw = { data: () => drawData(signal), search: () => drawSearch(subject, signal), resource: () => drawResource(subject, signal) };
  byId("browse").replaceChildren(draw[name]());
  byId("browse").scrollTop = 0;
}

async function keepFresh() {
  if (!document.hidden && !byId("cluster").hidden) await drawCluster();
  setTimeout(keepFresh, REFRESH_MS);
}

async function meetStore() {
  labels.clear();
  forgetCluster();
  forgetQueries();
  byId("browse").replaceChildren();
  learnVocabulary();
  offerExamples();
  guessAnew();
  showPage();
  await vocabularyLearnt;
  offerExamples();
  checkEditors();
}

byId("plan").onclick = () => explain("plan");
byId("analyze").onclick = () => explain("analyze");
byId("examples").onchange = ({ target }) => {
  openExample(target.selectedOptions[0].text, target.value);
  target.value = "";
};
byId("search").onsubmit = (event) => {
  event.preventDefault();
  history.pushState(null, "", `#${new URLSearchParams({ search: byId("words").value.trim() })}`);
  showPage();
};
byId("token").value = sessionStorage.getItem("token") ?? "";
byId("token").onchange = () => {
  sessionStorage.setItem("token", byId("token").value);
  meetStore();
};
addEventListener("hashchange", showPage);

labelLinks();
meetStore();
setTimeout(keepFresh, REFRESH_MS);
