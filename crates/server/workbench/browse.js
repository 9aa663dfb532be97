// The pages for looking around without SPARQL: what the store holds, a search of its labels, and one resource.
// They read every graph that the token may.

import { cell, link } from "./cells.js";
import { LABELS } from "./labels.js";
import { ask, count, element, several, span, table } from "./page.js";
import { ALL_GRAPHS, ANY_ORDER, isIri, quoted, select, sizes } from "./reading.js";
import { declared, terms, vocabularyLearnt } from "./vocabulary.js";

/** @typedef {import("./reading.js").Row} Row */

const SYNONYMS = [
  "http://www.w3.org/2004/02/skos/core#altLabel",
  ...["Exact", "Related", "Broad", "Narrow"].map((kind) => `http://www.geneontology.org/formats/oboInOwl#has${kind}Synonym`),
];
/** Of the store's predicates that are called so. */
const OWN_SYNONYMS_MAX = 8;
const COUNTING_SECONDS = 10;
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
const PREVIEW = `${ALL_GRAPHS}&${ANY_ORDER}`;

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

/** @type {(text: string, query: string, settings?: object) => HTMLElement} */
const queryLink = (text, query, settings) => element("a", { className: "more", href: `#${new URLSearchParams({ query, ...settings })}` }, text);

/** @type {(text: string, query: string) => HTMLElement} */
const previewLink = (text, query) => queryLink(text, `${query}LIMIT 100\n`, { order: "any" });

/** It gives the same rows however the switch for all graphs stands. @type {(columns: string, pattern: string) => string} */
const inAnyGraph = (columns, pattern) =>
  `SELECT DISTINCT ${columns} {\n  { ${pattern} }\n  UNION\n  { GRAPH ?graph { ${pattern} } }\n}\n`;

/** @type {(pattern: string, signal: AbortSignal) => Promise<number>} */
const total = async (pattern, signal) =>
  Number((await select(`SELECT (COUNT(*) AS ?n) { ${pattern} }`, signal, "union-default-graph=false"))[0].n.value);

/** @param {AbortSignal} signal */
export function drawData(signal) {
  /** @type {(counted: Promise<Row[]>, headings: string[], first?: Promise<unknown[]>) => Promise<unknown>} */
  const listing = async (counted, headings, first) => {
    const [found, firstRow] = await Promise.all([counted, first]);
    const rows = found.slice(0, LISTED_MAX).map(({ term, n }) => [cell(term), count(Number(n.value))]);
    const rest = found.length > LISTED_MAX ? remark(`These are the largest ${count(LISTED_MAX)}.`) : null;
    return [table("sizes", headings, firstRow ? [firstRow, ...rows] : rows), rest];
  };
  const byGraph = (/** @type {string} */ pattern) => sizes(pattern, LISTED_MAX + 1, signal);
  const members = select(`SELECT ?term (COUNT(*) AS ?n) { ?s a ?term } GROUP BY ?term ORDER BY DESC(?n) LIMIT ${LISTED_MAX + 1}`,
    signal, `${ALL_GRAPHS}&timeout=${COUNTING_SECONDS}`);
  const classes = listing(members, ["Class", "Members"]).catch(async () =>
    [remark("A member counts here once for each graph that has it."), await listing(byGraph("?s a ?term"), ["Class", "Triples"])]);
  const defaultGraph = total("?s ?p ?o", signal).then((size) => ["The default graph", count(size)]);
  return element("div", {}, element("div", { className: "columns" },
    section("Graphs", listing(byGraph("GRAPH ?term { ?s ?p ?o }"), ["Graph", "Triples"], defaultGraph)),
    section("Classes", classes),
    section("Predicates", listing(byGraph("?s ?term ?o"), ["Predicate", "Triples"])
      .then((list) => [remark("A triple counts here once for each graph that has it."), list]))),
    section("What each class has", schema(signal)));
}

/** @param {AbortSignal} signal */
async function schema(signal) {
  const response = await ask(".well-known/void", { headers: { Accept: "application/n-triples" }, signal });
  /** By subject, and then by the predicate's last name. Only IRIs and blank nodes are needed. @type {Map<string, string[]>} */
  const objects = new Map();
  for (const [, subject, name, object] of (await response.text()).matchAll(/^(\S+) <\S*#(\w+)> ([<_]\S+) \.$/gm)) {
    const key = `${subject.startsWith("<") ? "dataset" : subject} ${name}`;
    if (!objects.get(key)?.push(object)) objects.set(key, [object]);
  }
  const of = (/** @type {string} */ subject, /** @type {string} */ name) => objects.get(`${subject} ${name}`) ?? [];
  const links = (/** @type {string[]} */ parts, /** @type {string} */ name) => parts.slice(0, VALUES_MAX)
    .flatMap((part) => of(part, name)).map((term) => element("div", {}, term.startsWith("<") ? link(term.slice(1, -1)) : "a blank node"))
    .concat(parts.length > VALUES_MAX ? remark(`And ${count(parts.length - VALUES_MAX)} more.`) : []);
  const rows = of("dataset", "classPartition").flatMap((owner) => of(owner, "propertyPartition").map((part, index) => ({ owner, part, index })));
  const row = (/** @type {{ owner: string, part: string, index: number }} */ { owner, part, index }) => [
    index ? "" : links([owner], "class"),
    links([part], "property"),
    [links(of(part, "classPartition"), "class"), links(of(part, "datatypePartition"), "datatype")],
  ];
  const warning = response.headers.get("Hexad-Warning");
  return [
    warning ? remark(`Note that ${warning}.`) : null,
    rows.length ? table("schema", ["Class", "Property", "Leads to"], rows.slice(0, LISTED_MAX).map(row)) : remark("Nothing has a class."),
    rows.length > LISTED_MAX ? remark(`These are the first ${count(LISTED_MAX)}.`) : null,
  ];
}

/** @type {(text: string, signal: AbortSignal) => HTMLElement} */
export const drawSearch = (text, signal) =>
  element("div", {},
    later(vocabularyLearnt.then(() => named(text))),
    section(`Labels with “${text}”`, vocabularyLearnt.then(() => hits(text, signal))));

/** @param {string} text */
const named = (text) => {
  const [, prefix, local] = text.match(/^([\w-]*):(\S*)$/) ?? [];
  const iri = Object.hasOwn(declared(), prefix) ? declared()[prefix] + local : text.replace(/^<(.*)>$/, "$1");
  return isIri(iri) ? element("p", { id: "named" }, "Open ", link(iri)) : null;
};

/** @type {(text: string, signal: AbortSignal) => Promise<unknown>} */
const hits = async (text, signal) => {
  if (!/[\p{L}\p{N}]/u.test(text)) return remark("Type a word, or its beginning.");
  // Nothing is an operator: OR and NOT are in lower case, and each sign is escaped. The signs put the exact name first.
  const words = text.toLowerCase()
    .replace(/[^\p{L}\p{N}\p{M}\p{P}\p{S}]|\\/gu, " ")
    .replace(/[\p{P}\p{S}]/gu, "\\$&")
    .replace(/^.*[\p{L}\p{N}]\p{M}*/u, "$&*");
  const own = terms.map(({ iri }) => iri).filter((iri) => /synonyms?$/i.test(iri) && !SYNONYMS.includes(iri)).slice(0, OWN_SYNONYMS_MAX);
  const rows = await select(`SELECT * { (?s ?score ?label) <http://jena.apache.org/text#query>
    (${[...LABELS, ...SYNONYMS, ...own].map(quoted).join(" ")} ${JSON.stringify(words)} ${HITS_MAX}) }`, signal);
  const best = rows.filter(({ s }, index) => rows.findIndex((row) => row.s.value === s.value) === index);
  if (!best.length) return [
    remark("No label has all of these words. Only the last may be unfinished, and none is found inside another word."),
    previewLink("Look for them anywhere in a label, which reads every label", inAnyGraph("?resource ?label",
      `VALUES ?p { ${LABELS.map(quoted).join(" ")} }\n    ?resource ?p ?label${text.toLowerCase().split(/\s+/).filter(Boolean)
        .map((word) => `\n    FILTER CONTAINS(LCASE(?label), ${JSON.stringify(word)})`).join("")}`)),
  ];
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
    select(`SELECT DISTINCT ?g { GRAPH ?g { ${it} ?p ?o } } LIMIT ${VALUES_MAX + 1}`, signal, PREVIEW),
    total(asPredicate, signal), total(`GRAPH ?g { ${asPredicate} }`, signal), total(asGraph, signal)]);
  const uses = inDefault + inNamed;
  const names = graphs.map(({ g }, index) => [index ? ", " : "", index < VALUES_MAX ? cell(g) : "and others"]);
  return [
    graphs.length ? ["Described in ", names] : null,
    uses ? previewLink(`The predicate of ${several(uses, "triple")}`, inAnyGraph("?subject ?object", asPredicate)) : null,
    held ? previewLink(`A graph of ${several(held, "triple")}`, `SELECT * {\n  ${asGraph}\n}\n`) : null,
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
    const rows = await select(`SELECT * {
      { SELECT ?value (COUNT(?p) AS ?n) {
        { SELECT ?value { ${where} } LIMIT ${VALUES_MAX} } OPTIONAL { ?value ?p ?o FILTER isBlank(?value) } } GROUP BY ?value }
      OPTIONAL { ?value ?p ?o FILTER(isBlank(?value) && ?n <= ${LISTED_MAX}) } } ORDER BY ?value ?p`, signal, PREVIEW);
    /** @type {Map<string, Row[]>} */
    const groups = new Map(rows.map((row) => [JSON.stringify(row.value), []]));
    for (const row of rows) groups.get(JSON.stringify(row.value))?.push(row);
    const sizeOf = (/** @type {Row[]} */ own) => Number(own[0].n.value);
    /** @param {Row[]} own */
    const blank = (own) => element("div", { className: "blank" },
      own.slice(0, VALUES_MAX).filter((row) => row.p).map((row) => element("div", {}, cell(row.p), " → ", cell(row.o))),
      sizeOf(own) > VALUES_MAX ? queryLink(`All ${count(sizeOf(own))}, as a query`, inAnyGraph("?value ?p ?o", `${where} . ?value ?p ?o`)) : null);
    const shown = [...groups.values()].map((own) => (sizeOf(own) ? blank(own) : element("div", {}, cell(own[0].value))));
    const size = Number(n.value);
    return [shown, size > VALUES_MAX ? queryLink(`All ${count(size)}, as a query`, inAnyGraph("?value", where)) : null];
  };
  return [
    table("statements", [], predicates.map((row) => [link(row.p.value), later(values(row))])),
    predicates.length === LISTED_MAX ? remark(`These are its ${count(LISTED_MAX)} rarest predicates.`) : null,
  ];
};
