// A long answer, whose rows `rows-worker.js` holds. YASGUI's table asks it for one page at a time, as it would ask a server.

import { labels, labelsOf } from "./labels.js";
import { element } from "./page.js";

/** @typedef {import("./names.js").Names} Names */
/** @typedef {{ variables: string[], start: number, length: number, words: string, names: Names, sortBy?: string, isDescending: boolean }} Page */

/** A browser gives a page a few gigabytes, and a sort needs room beside the rows. Those beyond either limit are only counted. */
const [ROWS_MAX, CHARACTERS_MAX] = [2_000_000, 600_000_000];
const PAGE_ROWS_MAX = 1000;

export class LongAnswer {
  rows = 0;
  keptRows = 0;
  #characters = 0;
  #worker = new Worker(new URL("rows-worker.js", import.meta.url), { type: "module" });
  /** The worker answers in order. @type {{ resolve: (reply: any) => void, reject: (problem: Error) => void }[]} */
  #waiting = [];
  /** @type {Error | undefined} */
  #problem;
  #closing = new AbortController();
  hasSoughtLabels = false;

  constructor() {
    this.#worker.onmessage = ({ data }) => this.#waiting.shift()?.resolve(data);
    this.#worker.onerror = ({ message = "its worker could not be loaded" }) => {
      this.#problem = new Error(`The browser cannot hold this answer: ${message}.`);
      for (const { reject } of this.#waiting.splice(0)) reject(this.#problem);
    };
  }

  /** @param {string[]} lines */
  add(lines) {
    const kept = lines.slice(0, this.#characters < CHARACTERS_MAX ? ROWS_MAX - this.keptRows : 0);
    const text = kept.join("\n");
    this.rows += lines.length;
    this.keptRows += kept.length;
    this.#characters += text.length;
    return this.ask(text);
  }

  /** @param {string | Page | Map<string, string>} message */
  ask(message) {
    if (this.#problem) return Promise.reject(this.#problem);
    this.#worker.postMessage(message);
    return new Promise((resolve, reject) => this.#waiting.push({ resolve, reject }));
  }

  /** Gives the worker the labels of all its IRIs, by one query at a time. It says whether it or the page had any. */
  async learnLabels() {
    this.hasSoughtLabels = true;
    for (let [found, hasAny] = [new Map(), labels.size > 0]; ; hasAny ||= found.size > 0) {
      const iris = await this.ask(found);
      if (!iris) return hasAny;
      found = await labelsOf(iris, this.#closing.signal);
    }
  }

  close() {
    this.#closing.abort();
    this.#worker.terminate();
  }
}

/** @type {(Yasr: any, longAnswerOf: (yasr: any) => LongAnswer | undefined) => void} */
export const showLongAnswers = ({ prototype: yasr, plugins }, longAnswerOf) => {
  const { prototype: table, defaults } = plugins.table;
  const [{ draw, getSizeFirstColumn }, { updateResponseInfo }] = [table, yasr];
  /** @this {any} @param {{ pageSize?: number }} [choices] */
  table.draw = function (choices) {
    const long = longAnswerOf(this.yasr);
    this.config = defaults;
    if (!long) return draw.call(this, choices);
    this.config = { ...defaults, tableConfig: { ...defaults.tableConfig, serverSide: true, ajax: pagesOf(long, this) } };
    draw.call(this, choices?.pageSize === -1 ? { ...choices, pageSize: PAGE_ROWS_MAX } : choices);
    this.tableSizeField.querySelector("[value='-1']").remove();
  };
  table.getSizeFirstColumn = function () {
    return Math.max(getSizeFirstColumn.call(this), 8 * `${longAnswerOf(this.yasr)?.keptRows ?? ""}`.length);
  };
  yasr.updateResponseInfo = function () {
    updateResponseInfo.call(this);
    const long = longAnswerOf(this);
    if (long) this.dataElement.textContent = this.dataElement.textContent.replace(/^\d+/, long.rows);
  };
};

/**
 * https://datatables.net/manual/server-side. Of the requests that come while the worker is busy, it gets only the last.
 * @type {(long: LongAnswer, table: any) => (request: any, show: (page: object) => void) => void}
 */
const pagesOf = (long, table) => {
  const { results, resultsEl } = table.yasr;
  let [latest, queue] = [0, Promise.resolve()];
  return ({ draw, start, length, order: [by], search }, show) => {
    const common = { draw, recordsTotal: long.keptRows };
    // YASGUI measures the columns at once, so the first page cannot wait.
    if (draw === 1) return show({ ...common, recordsFiltered: long.keptRows, data: table.getRows().slice(0, length) });
    const [variables, { tableEl }] = [results.getVariables(), table];
    const page = { variables, start, length, words: search.value, sortBy: by?.dir ? variables[by.column - 1] : undefined };
    if (search.value.trim() && !long.hasSoughtLabels) completeFilter(long, table);
    latest = draw;
    tableEl.ariaBusy = "true";
    queue = queue.then(async () => {
      if (draw !== latest) return;
      const names = { prefixes: table.yasr.getPrefixes(), labels };
      const { matches, rows } = await long.ask({ ...page, names, isDescending: by?.dir === "desc" });
      if (draw !== latest || tableEl !== table.tableEl) return;
      tableEl.ariaBusy = null;
      resultsEl.scrollTop = 0;
      show({ ...common, recordsFiltered: matches, data: rows });
    }).catch(({ message }) => resultsEl.replaceChildren(message));
  };
};

/** Meanwhile the filter finds what it can without the labels. @param {LongAnswer} long @param {any} table */
async function completeFilter(long, table) {
  const warning = element("p", { className: "warning of-labels" }, "The filter is still fetching labels, and may find more rows.");
  table.yasr.rootEl.prepend(warning);
  try {
    if (await long.learnLabels()) table.dataTable?.draw(false);
    warning.remove();
  } catch (problem) {
    warning.textContent = `The filter lacks some labels, until the query is run again: ${/** @type {Error} */ (problem).message}`;
  }
}
