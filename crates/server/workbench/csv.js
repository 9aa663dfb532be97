// The table's download. It is written from the answer that the node sent, because asking again would read another
// snapshot. YASGUI's own writer leaves out rows in which nothing is bound, and the "_:" of blank nodes.

/** @typedef {{type: string, value: string}} Term */
/** @typedef {{head: {vars: string[]}, results: {bindings: Record<string, Term>[]}}} Solutions */

/**
 * The same bytes as a node gives for `text/csv`: https://www.w3.org/TR/sparql11-results-csv-tsv/#csv
 * @param {Solutions} solutions
 * @returns {string}
 */
export function csv({ head, results }) {
  const rows = results.bindings.map((row) => head.vars.map((name) => (Object.hasOwn(row, name) ? field(row[name]) : "")));
  // Most readers skip an empty line.
  return [head.vars, ...rows].map((fields) => `${fields.join(",") || '""'}\r\n`).join("");
}

/**
 * @param {Term} term
 * @returns {string}
 */
function field({ type, value }) {
  if (type === "bnode") return `_:${value}`;
  return /^$|[",\r\n]/.test(value) ? `"${value.replaceAll('"', '""')}"` : value;
}
