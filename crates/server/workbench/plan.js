// The joins and operators of `explain=plan`, or what `explain=analyze` measured:
// the totals, then each stage in turn with bars for its rows, bytes and time.

import { bar, bytes, count, element, span, table } from "./page.js";
import { shorten } from "./vocabulary.js";

/** Draws an analysis among YASGUI's views of an answer. */
export class PlanView {
  priority = 15; // Above the raw response, below an error.
  hideFromSelection = true;
  constructor(yasr) {
    this.yasr = yasr;
  }
  canHandleResults() {
    const answer = this.yasr.results?.getData();
    return Boolean(answer?.plan ?? answer?.unfinished);
  }
  draw() {
    const [answer, declared] = [this.yasr.results.getData(), this.yasr.getPrefixes()];
    const short = (text) => text.replace(/<([^<>\s]+)>/g, (_, iri) => shorten(iri, declared).short);
    // A word joiner keeps a line from breaking after a variable's question mark.
    const step = (text) => element("div", {}, element("code", {}, short(text).replaceAll("?", "?\u2060")));
    this.yasr.resultsEl.append((answer.totals || answer.unfinished ? drawAnalysis : drawPlan)(answer, step));
    const ignored = answer.inference?.not_honoured ?? [];
    if (ignored.length) this.yasr.resultsEl.append(table("", ["Axiom that infers nothing", "Why"], ignored.map((it) => [step(it.axiom), it.why])));
    const unread = answer.inference?.unread_graphs ?? [];
    if (unread.length) this.yasr.resultsEl.append(table("", ["Graph whose axioms are not used"], unread.map((it) => [it])));
  }
}

function drawPlan({ plan, joins = [] }, step) {
  const row = (it) => [it.step, step([it.with ?? []].flat().join(" . ")), it.estimated_rows == null ? "" : count(it.estimated_rows)];
  const operator = ({ operator: name, binds, columns, detail, inputs = [] }) => element("li", {},
    element("b", {}, name), " ", span("faint", (columns ?? binds ?? []).join(" ")),
    joins[detail?.join] ? table("", ["Step", "With", "Expected rows"], joins[detail.join].map(row)) : null,
    element("ul", {}, inputs.map(operator)));
  return element("ul", { className: "plan" }, operator(plan));
}

function drawAnalysis(analysis, step) {
  const { totals, stages = [], time_ms, unfinished } = analysis;
  const figure = (value, label) => element("div", {}, element("b", {}, value), span("faint", label));
  const measure = (stage, field, write) =>
    stage[field] == null ? "unfinished" : [write(stage[field]), bar(stage[field], Math.max(...stages.map((other) => other[field] ?? 0)))];
  const row = (stage, index) => [
    [element("b", {}, index + 1), element("div", { className: "faint" }, `on ${stage.tasks}`)],
    stage.steps.map(step),
    [measure(stage, "actual_rows", count), span("faint", `expected ${count(stage.estimated_rows)}`)],
    [measure(stage, "bytes_shipped", bytes), stage.messages == null ? null : span("faint", `${count(stage.messages)} messages`)],
    measure(stage, "time_ms", milliseconds),
  ];
  return element("div", {},
    unfinished ? element("p", { className: "problem" }, `${unfinished}. These are its stages so far.`) : element("div", { className: "totals" },
      figure(milliseconds(time_ms), "in the engine"),
      figure(count(totals.nodes_touched), "nodes"),
      figure(count(totals.messages), "messages"),
      figure(count(totals.rows_shipped), "rows shipped"),
      figure(bytes(totals.bytes_shipped), "shipped"),
      figure(bytes(totals.spilled_bytes), "spilled")),
    table("stages", ["Stage", "Each shard", "Rows", "Shipped", "Time"], stages.map(row)));
}

const milliseconds = (number) => `${number.toFixed(1)} ms`;
