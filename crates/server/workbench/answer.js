// An answer as a table, or as text if it is a graph.

import { count, element, several, span, table } from "./page.js";
import { declaredIn, shorten } from "./vocabulary.js";

const ROWS_SHOWN_MAX = 1000;

/** Gives { view, size }. Clicking an IRI calls `explore` with a query for what is said of it. */
export async function drawAnswer(response, query, explore) {
  if (!response.headers.get("Content-Type").includes("json")) {
    const lines = (await response.text()).split("\n").filter(Boolean);
    return { view: element("pre", {}, lines.slice(0, ROWS_SHOWN_MAX).join("\n")), size: size(lines.length, "triple") };
  }
  const { head, results, boolean } = await response.json();
  if (!results) return { view: element("pre", {}, String(boolean)), size: "Answered" };
  const declared = declaredIn(query);
  const row = (solution) => head.vars.map((name) => solution[name] && cell(solution[name], declared, explore));
  const rows = results.bindings.slice(0, ROWS_SHOWN_MAX).map(row);
  return { view: table("rows", head.vars.map((name) => `?${name}`), rows), size: size(results.bindings.length, "row") };
}

function size(number, unit) {
  const shown = number > ROWS_SHOWN_MAX ? ` (${count(ROWS_SHOWN_MAX)} shown)` : "";
  return several(number, unit) + shown;
}

function cell({ type, value, datatype, "xml:lang": language }, declared, explore) {
  if (type === "bnode") return span("faint", `_:${value}`);
  if (type === "literal") return [element("span", { title: datatype ?? "" }, value), language && span("faint", ` @${language}`)];
  const onclick = () => explore(`SELECT * {\n  <${value}> ?predicate ?object\n}\nLIMIT 1000\n`);
  return element("a", { href: "#query", title: value, onclick }, shorten(value, declared).short);
}
