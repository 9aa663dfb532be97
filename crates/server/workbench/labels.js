// Gives each link to a resource its label, as it comes onto the page. Rows that are never shown cost nothing.

import { currentToken, span } from "./page.js";
import { isIri, quoted, select } from "./reading.js";

/** The most preferred first. */
export const LABELS = [
  "http://www.w3.org/2004/02/skos/core#prefLabel",
  "http://www.w3.org/2000/01/rdf-schema#label",
  "http://purl.org/dc/terms/title",
  "http://purl.org/dc/elements/1.1/title",
  "http://xmlns.com/foaf/0.1/name",
  "http://schema.org/name",
  "https://schema.org/name",
];
const IRIS_PER_QUERY = 500;
const GATHERING_MS = 30;

/** By IRI, those that have been asked for. @type {Map<string, string>} */
export const labels = new Map();

export function labelLinks() {
  let isDue = false;
  new MutationObserver(() => {
    if (isDue) return;
    isDue = true;
    setTimeout(() => {
      isDue = false;
      const links = [...document.querySelectorAll("a.unlabelled")];
      links.forEach((link) => link.classList.remove("unlabelled"));
      label(links);
    }, GATHERING_MS);
  }).observe(document.body, { childList: true, subtree: true });
}

/** @param {Element[]} links */
async function label(links) {
  const iriOf = (/** @type {Element} */ link) => link.getAttribute("title") ?? "";
  await learnLabels(links.map(iriOf));
  for (const link of links) {
    const text = labels.get(iriOf(link));
    if (text) link.replaceChildren(span("name", text), " ", span("faint", link.textContent));
  }
}

/** It never fails, since a link without its label still shows its IRI. @param {string[]} iris */
export async function learnLabels(iris) {
  const rest = [...new Set(iris)].filter(isIri);
  const asked = [];
  while (rest.length) asked.push(askForLabels(rest.splice(0, IRIS_PER_QUERY)));
  await Promise.allSettled(asked);
}

/** @param {string[]} iris */
async function askForLabels(iris) {
  const token = currentToken();
  const found = await labelsOf(iris);
  if (token !== currentToken()) return;
  for (const iri of iris) labels.delete(iri);
  found.forEach((text, iri) => labels.set(iri, text));
}

/** The best label of each that has one. @param {string[]} iris @param {AbortSignal} [signal] */
export async function labelsOf(iris, signal) {
  const rows = await select(`SELECT ?s ?p ?label {
    VALUES ?s { ${iris.filter(isIri).map(quoted).join(" ")} } VALUES ?p { ${LABELS.map(quoted).join(" ")} }
    ?s ?p ?label FILTER isLiteral(?label) }`, signal);
  rows.sort((a, b) => rank(b) - rank(a) || b.label.value.localeCompare(a.label.value));
  return new Map(rows.map((row) => [row.s.value, row.label.value]));
}

/** Lower is better: the reader's language, English, none, any other; then the predicate. @param {import("./reading.js").Row} row */
function rank({ p, label }) {
  const languages = [navigator.language.split("-")[0], "en", ""];
  const place = languages.indexOf((label["xml:lang"] ?? "").split("-")[0]);
  return (place < 0 ? languages.length : place) * LABELS.length + LABELS.indexOf(p.value);
}
