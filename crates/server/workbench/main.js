// Joins the parts: the two pages, the examples, and the token.

import { drawCluster } from "./cluster.js";
import { byId } from "./page.js";
import { analyze, openTab, setText } from "./query.js";
import { examples, learnVocabulary } from "./vocabulary.js";

const REFRESH_MS = 2000;

/** Without a token, or on a busy store, there are only the general examples. */
async function offerExamples() {
  await learnVocabulary().catch(() => {});
  const menu = byId("examples");
  menu.replaceChildren(menu.options[0], ...examples().map(([title, query]) => new Option(title, query)));
}

function showPage() {
  const shown = location.hash === "#cluster" ? "cluster" : "query";
  for (const page of ["query", "cluster"]) {
    byId(page).hidden = page !== shown;
    byId(`${page}-link`).ariaCurrent = page === shown ? "page" : null;
  }
  if (shown === "cluster") return drawCluster();
}

async function keepFresh() {
  if (!document.hidden) await showPage();
  setTimeout(keepFresh, REFRESH_MS);
}

byId("analyze").onclick = analyze;
byId("examples").onchange = ({ target }) => {
  setText(target.value);
  target.value = "";
};
byId("token").value = sessionStorage.getItem("token") ?? "";
byId("token").onchange = () => {
  sessionStorage.setItem("token", byId("token").value);
  offerExamples();
};
addEventListener("hashchange", showPage);

const link = new URLSearchParams(location.hash.slice(1));
if (link.get("query")) openTab(link.get("tabTitle"), link.get("query"));
offerExamples();
keepFresh();
