// The pages for looking around without SPARQL: what the store holds, a search of its labels, and one resource.
// They read every graph that the token may.

import { cell, link } from "./cells.js";
import { LABELS } from "./labels.js";
import { count, element, several, span, table } from "./page.js";
import { isIri, quoted, select, sizes } from "./reading.js";
import { declared } from "./vocabulary.js";

/** @typedef {import("./reading.js").Row} Row */

const SYNONYMS = ["http://www.w3.org/2004/02/skos/core#altLabel", "http://www.geneontology.org/formats/oboInOwl#hasExactSynonym"];
/** A hierarchy comes first on a resource's page, and OWL's blank nodes for lists and annotations last. @type {Record<string, number>} */
const PLACES = {
  "http://www.w3.org/2000/01/rdf-schema#subClassOf": -1,
  "http://www.w3.org/2004/02/skos/core#broader": -1,
  "http://www.w3.org/1999/02/22-rdf-syntax-ns#first": 1,
  "http://www.w3.org/2002/07/owl#annotatedSource": 1,
  "http://www.w3.org/2002/07/owl#annotatedTarget": 1,
};
const HITS_MAX = 100;
const LISTED_MAX = 1000;
const VALUES_MAX = 20;

/** A part of a page that comes, or fails, by itself. @param {Promise<unknown>} content */
function later(content) {
  const part = element("div", {}, span("faint", "Loading…"));
  content.then(
    (children) => part.replaceChildren(...element("div", {}, children).childNodes),
    (problem) => part.replaceChildren(span("problem", problem.message)));
  return part;
}

/** @type {(title: string, content: Promise<unknown>) => HTMLElement} */
const section = (title, content) => element("section", {}, element("h2", {}, title), later(content));

/** @param {string} text */
const remark = (text) => element("p", { className: "faint" }, text);

/** @type {(text: string, query: string) => HTMLElement} */
const queryLink = (text, query) => element("a", { className: "more", href: `#${new URLSearchParams({ query })}` }, text);

/** It gives the same rows however the switch for all graphs stands. @type {(columns: string, pattern: string) => string} */
const inAnyGraph = (columns, pattern) =>
  `SELECT DISTINCT ${columns} {\n  { ${pattern} }\n  UNION\n  { GRAPH ?graph { ${pattern} } }\n}\n`;

/** @type {(pattern: string, signal: AbortSignal) => Promise<number>} */
const total = async (pattern, signal) =>
  Number((await select(`SELECT (COUNT(*) AS ?n) { ${pattern} }`, signal, "union-default-graph=false"))[0].n.value);

/** @param {AbortSignal} signal */
export function drawData(signal) {
  /** @type {(pattern: string, headings: string[], first?: Promise<unknown[]>) => Promise<unknown>} */
  const listing = async (pattern, headings, first) => {
    const [found, firstRow] = await Promise.all([sizes(pattern, LISTED_MAX, signal), first]);
    const rows = found.slice(0, LISTED_MAX).map(([iri, size]) => [link(iri), count(size)]);
    const rest = found.length >= LISTED_MAX ? remark(`These are the largest ${count(LISTED_MAX)}.`) : null;
    return [table("sizes", headings, firstRow ? [firstRow, ...rows] : rows), rest];
  };
  const defaultGraph = total("?s ?p ?o", signal).then((size) => ["The default graph", count(size)]);
  return element("div", { className: "columns" },
    section("Graphs", listing("GRAPH ?term { ?s ?p ?o }", ["Graph", "Triples"], defaultGraph)),
    section("Classes", listing("?s a ?term", ["Class", "Members"])),
    section("Predicates", listing("?s ?term ?o", ["Predicate", "Triples"])));
}

/** @type {(text: string, signal: AbortSignal) => HTMLElement} */
export const drawSearch = (text, signal) => {
  const [, prefix, local] = text.match(/^([\w-]*):(\S*)$/) ?? [];
  const iri = Object.hasOwn(declared(), prefix) ? declared()[prefix] + local : text.replace(/^<(.*)>$/, "$1");
  return element("div", {},
    isIri(iri) ? element("p", { id: "named" }, "Open ", link(iri)) : null,
    section(`Labels with “${text}”`, hits(text, signal)));
};

/** @type {(text: string, signal: AbortSignal) => Promise<unknown>} */
const hits = async (text, signal) => {
  // Only letters and digits reach the query, and in lower case, so that OR and NOT are words like any other.
  const words = text.toLowerCase().match(/[\p{L}\p{N}][\p{L}\p{N}\p{M}]*/gu);
  if (!words) return remark("Type a word, or its beginning.");
  const rows = await select(`SELECT * { (?s ?score ?label) <http://jena.apache.org/text#query>
    (${[...LABELS, ...SYNONYMS].map(quoted).join(" ")} "${words.join(" ")}*" ${HITS_MAX}) }`, signal);
  const best = rows.filter(({ s }, index) => rows.findIndex((row) => row.s.value === s.value) === index);
  if (!best.length) return remark("No label has all of these words.");
  return [
    table("hits", ["Resource", "Matching label"], best.map(({ s, label }) => [cell(s), label.value])),
    rows.length === HITS_MAX ? remark("These are the best matches. Add a word to find others.") : null,
  ];
};

/** @type {(iri: string, signal: AbortSignal) => HTMLElement} */
export const drawResource = (iri, signal) => {
  if (!isIri(iri)) return span("problem", `This is not an IRI: ${iri}`);
  const it = quoted(iri);
  // Other schemes, such as "javascript:", lead nowhere.
  const web = /^https?:/i.test(iri) ? element("a", { href: iri, target: "_blank", rel: "noopener noreferrer" }, "Open on the web") : null;
  return element("div", {},
    element("h2", { className: "title" }, link(iri)),
    element("p", {}, element("code", {}, iri), " ", web),
    later(roles(it, signal)),
    element("div", { className: "columns" },
      section("Its values and links", statements((predicate) => `${it} ${predicate} ?value`, signal)),
      section("Links to it", statements((predicate) => `?value ${predicate} ${it}`, signal))));
};

/** Where it is described, and its use as a predicate or a graph. @type {(it: string, signal: AbortSignal) => Promise<unknown>} */
const roles = async (it, signal) => {
  const [asPredicate, asGraph] = [`?subject ${it} ?object`, `GRAPH ${it} { ?subject ?predicate ?object }`];
  const [graphs, inDefault, inNamed, held] = await Promise.all([
    select(`SELECT DISTINCT ?g { GRAPH ?g { ${it} ?p ?o } } LIMIT ${VALUES_MAX + 1}`, signal),
    total(asPredicate, signal), total(`GRAPH ?g { ${asPredicate} }`, signal), total(asGraph, signal)]);
  const uses = inDefault + inNamed;
  const names = graphs.map(({ g }, index) => [index ? ", " : "", index < VALUES_MAX ? cell(g) : "and others"]);
  return [
    graphs.length ? ["Described in ", names] : null,
    uses ? queryLink(`The predicate of ${several(uses, "triple")}`, `${inAnyGraph("?subject ?object", asPredicate)}LIMIT 100\n`) : null,
    held ? queryLink(`A graph of ${several(held, "triple")}`, `SELECT * {\n  ${asGraph}\n}\nLIMIT 100\n`) : null,
  ].filter(Boolean).map((line) => element("p", {}, line));
};

/**
 * Each predicate is asked for by itself, so that one with a million values does not hide the others.
 * @type {(pattern: (predicate: string) => string, signal: AbortSignal) => Promise<unknown>}
 */
const statements = async (pattern, signal) => {
  const predicates = await select(`SELECT ?p (COUNT(*) AS ?n) { ${pattern("?p")} } GROUP BY ?p ORDER BY ?n ?p LIMIT ${LISTED_MAX}`, signal);
  if (!predicates.length) return remark("None.");
  predicates.sort((a, b) => (PLACES[a.p.value] ?? 0) - (PLACES[b.p.value] ?? 0));
  /** @param {Row} row */
  const values = async ({ p, n }) => {
    const where = pattern(quoted(p.value));
    // A blank node has no page, since no query can name it. So its own values are shown in its place.
    const rows = await select(`SELECT * { { SELECT ?value { ${where} } LIMIT ${VALUES_MAX} }
      OPTIONAL { ?value ?p ?o FILTER isBlank(?value) } } ORDER BY ?value ?p`, signal);
    const groups = new Map();
    for (const row of rows) {
      const key = JSON.stringify(row.value);
      if (!groups.has(key)) groups.set(key, element("div", { className: row.p ? "blank" : "" }, row.p ? null : cell(row.value)));
      if (row.p) groups.get(key).append(element("div", {}, cell(row.p), " → ", cell(row.o)));
    }
    const size = Number(n.value);
    return [[...groups.values()], size > VALUES_MAX ? queryLink(`All ${count(size)}, as a query`, inAnyGraph("?value", where)) : null];
  };
  return [
    table("statements", [], predicates.map((row) => [link(row.p.value), later(values(row))])),
    predicates.length === LISTED_MAX ? remark(`These are its ${count(LISTED_MAX)} rarest predicates.`) : null,
  ];
};
