// Gives each link to a resource its label, as it comes onto the page. Rows that are never shown cost nothing.

import { span } from "./page.js";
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

export function labelLinks() {
  let isDue = false;
  new MutationObserver(() => {
    if (isDue) return;
    isDue = true;
    setTimeout(() => {
      isDue = false;
      const links = [...document.querySelectorAll("a.unlabelled")];
      links.forEach((link) => link.classList.remove("unlabelled"));
      // A link without its label still shows its IRI.
      while (links.length) label(links.splice(0, IRIS_PER_QUERY)).catch(() => {});
    }, GATHERING_MS);
  }).observe(document.body, { childList: true, subtree: true });
}

/** @param {Element[]} links */
async function label(links) {
  const iriOf = (/** @type {Element} */ link) => link.getAttribute("title") ?? "";
  const iris = [...new Set(links.map(iriOf))].filter(isIri);
  const rows = await select(`SELECT ?s ?p ?label {
    VALUES ?s { ${iris.map(quoted).join(" ")} } VALUES ?p { ${LABELS.map(quoted).join(" ")} }
    ?s ?p ?label FILTER isLiteral(?label) }`);
  rows.sort((a, b) => rank(b) - rank(a) || b.label.value.localeCompare(a.label.value));
  const best = new Map(rows.map((row) => [row.s.value, row.label.value]));
  for (const link of links) {
    const text = best.get(iriOf(link));
    if (text) link.replaceChildren(span("name", text), " ", span("faint", link.textContent));
  }
}

/** Lower is better: the reader's language, English, none, any other; then the predicate. @param {import("./reading.js").Row} row */
function rank({ p, label }) {
  const languages = [navigator.language.split("-")[0], "en", ""];
  const place = languages.indexOf((label["xml:lang"] ?? "").split("-")[0]);
  return (place < 0 ? languages.length : place) * LABELS.length + LABELS.indexOf(p.value);
}
