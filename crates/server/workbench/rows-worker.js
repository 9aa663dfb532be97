// Holds the rows of a long answer as the lines that the node wrote, which take far less memory than parsed ones.
// It is sent more lines as one string, or is asked for a page of them, sorted and filtered.
// For the filter it names their IRIs, a batch at a time, and is sent the labels.

import { rowFilter } from "./names.js";
import { sortKey } from "./order.js";

/** @typedef {import("./reading.js").Term} Term */
/** @typedef {import("./long-answer.js").Page} Page */

const [IRIS_PER_BATCH, REMEMBERED_IRIS_MAX] = [1000, 1_000_000];

/** @type {string[]} */
const lines = [];
/** @type {import("./names.js").Names} */
const names = { prefixes: {}, labels: new Map() };
const sorted = rememberingLast(sortedRows);
let matching = rememberingLast(matchingRows);
const batches = batchesOfIris();
/** The IRIs whose labels are the page's, which may be stale. Those serve only until all are fetched. @type {Set<string> | undefined} */
let borrowed = new Set();

addEventListener("message", ({ data }) => {
  if (data instanceof Map) return postMessage(learn(data));
  if (typeof data !== "string") return postMessage(page(data));
  if (data) for (const line of data.split("\n")) lines.push(line);
  postMessage(null);
});

/** Takes the labels of one batch, and gives the next. @param {Map<string, string>} labels */
function learn(labels) {
  for (const [iri, text] of labels) {
    names.labels.set(iri, text);
    borrowed?.delete(iri);
  }
  const { value: iris, done } = batches.next();
  if (done) {
    borrowed?.forEach((iri) => names.labels.delete(iri));
    borrowed = undefined;
  }
  if (done || labels.size) matching = rememberingLast(matchingRows);
  return iris;
}

/** @param {Map<string, string>} labels */
function borrow(labels) {
  for (const [iri, text] of labels) {
    if (!borrowed || names.labels.has(iri)) continue;
    names.labels.set(iri, text);
    borrowed.add(iri);
    matching = rememberingLast(matchingRows);
  }
}

function* batchesOfIris() {
  const [named, batch] = [new Set(), /** @type {string[]} */ ([])];
  for (const line of lines) {
    for (const { type, value } of Object.values(parse(line))) {
      if (type !== "uri" || named.has(value)) continue;
      named.add(value);
      if (batch.push(value) === IRIS_PER_BATCH) yield batch.splice(0);
    }
    if (named.size > REMEMBERED_IRIS_MAX) named.clear();
  }
  if (batch.length) yield batch;
}

/** Each row begins with its number, and an unbound cell is "". @param {Page} request */
function page({ variables, start, length, words, names: latestNames, sortBy, isDescending }) {
  names.prefixes = latestNames.prefixes;
  borrow(latestNames.labels);
  const [order, isMatch] = [sorted(sortBy ?? ""), matching(words.trim().toLowerCase())];
  const rows = order.filter((row) => isMatch[row]);
  if (isDescending) rows.reverse();
  const cells = (/** @type {number} */ row) => {
    const terms = parse(lines[row]);
    return [row + 1, ...variables.map((name) => (Object.hasOwn(terms, name) ? terms[name] : ""))];
  };
  return { matches: rows.length, rows: rows.slice(start, start + length).map(cells) };
}

/** @param {string} variable */
function sortedRows(variable) {
  const rows = lines.map((_, row) => row);
  if (!variable) return rows;
  const keys = lines.map((line) => sortKey(parse(line)[variable]));
  return rows.sort((a, b) => (keys[a] < keys[b] ? -1 : keys[a] === keys[b] ? 0 : 1));
}

/** @param {string} text */
function matchingRows(text) {
  const isMatch = rowFilter(text, names);
  return lines.map((line) => !text || isMatch(Object.values(parse(line))));
}

/** A row of SPARQL's JSON, or a triple of N-Triples. @param {string} line @returns {import("./reading.js").Row} */
function parse(line) {
  if (line.startsWith("{")) return JSON.parse(line.endsWith(",") ? line.slice(0, -1) : line);
  const [subject, predicate, object] = (/^([^ ]+) ([^ ]+) (.+) \.$/s.exec(line) ?? []).slice(1).map(parseTerm);
  return { subject, predicate, object };
}

/** The node uses only the escapes that N-Triples shares with JSON. @param {string} text @returns {Term} */
function parseTerm(text) {
  if (text.startsWith("<")) return { type: "uri", value: text.slice(1, -1) };
  if (text.startsWith("_")) return { type: "bnode", value: text.slice(2) };
  const end = text.lastIndexOf('"') + 1;
  const [literal, suffix] = [{ type: "literal", value: JSON.parse(text.slice(0, end)) }, text.slice(end)];
  return suffix.startsWith("@") ? { ...literal, "xml:lang": suffix.slice(1) } : { ...literal, datatype: suffix.slice(3, -1) };
}

/** @template T @param {(argument: string) => T} compute @returns {(argument: string) => T} */
function rememberingLast(compute) {
  /** @type {{ argument: string, result: T } | undefined} */
  let last;
  return (argument) => (last?.argument === argument ? last : (last = { argument, result: compute(argument) })).result;
}
