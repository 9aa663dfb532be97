// Has YASGUI's table sort and filter a short answer as `rows-worker.js` does a long one, and mends its measuring of cells.

import { labels, learnLabels } from "./labels.js";
import { rowFilter } from "./names.js";
import { sortKey } from "./order.js";

/** @typedef {import("./reading.js").Term} Term */

/** @param {any} table The plugin's prototype. */
export function sortByValue(table) {
  const { getColumns } = table;
  table.getColumns = function () {
    if (this.config.tableConfig.serverSide) return getColumns.call(this);
    /** @type {(column: any, index: number) => object} */
    const ranked = (column, index) => {
      // DataTables would fold the case of a key, so it gets the key's rank.
      const keys = this.getRows().map((/** @type {Term[]} */ row) => sortKey(row[index])).sort();
      const ranks = new Map(Array.from(keys, (key, rank) => [key, rank]));
      /** @type {(term: Term, purpose: string) => unknown} */
      const render = (term, purpose) => (purpose === "sort" ? ranks.get(sortKey(term)) : column.render(term, purpose));
      // The first column holds the rows' numbers.
      return index ? { ...column, type: "rank", render } : column;
    };
    return getColumns.call(this).map(ranked);
  };
}

/** @param {any} table The plugin's prototype. */
export function filterByNames(table) {
  const { drawControls } = table;
  table.drawControls = function () {
    drawControls.call(this);
    const { tableFilterField: field, dataTable } = this;
    /** @type {Promise<unknown> | undefined} */
    let labelled;
    field.removeEventListener("keyup", this.handleTableSearch);
    field.oninput = async () => {
      if (this.config.tableConfig.serverSide) return dataTable.search(field.value).draw();
      const iriOf = (/** @type {Term} */ term) => (term.type === "uri" ? term.value : []);
      await (labelled ??= learnLabels(this.getRows().flat().flatMap(iriOf)));
      const isMatch = rowFilter(field.value, { prefixes: this.yasr.getPrefixes(), labels });
      if (dataTable === this.dataTable) dataTable.search((/** @type {string} */ _, /** @type {Term[]} */ row) => isMatch(row)).draw();
    };
  };
}

/** The switches above the table make a new one. @param {any} table The plugin's prototype. */
export function keepSortAndFilter(table) {
  const { draw } = table;
  /** @this {any} @param {object} choices */
  table.draw = function (choices) {
    const isSame = this.dataTable && this.drawnResults === this.yasr.results;
    const [order, words] = isSame ? [this.dataTable.order(), this.tableFilterField.value] : [[], ""];
    this.drawnResults = this.yasr.results;
    draw.call(this, choices);
    if (order.length) this.dataTable.order(order).draw();
    if (words) Object.assign(this.tableFilterField, { value: words }).oninput();
  };
}

/** @param {any} table The plugin's prototype. */
export function measureWhenShown(table) {
  const { draw } = table;
  /** @this {any} @param {object} choices */
  table.draw = function (choices) {
    this.setEllipsisHandlers = () => markCutCells(this.tableEl);
    draw.call(this, choices);
    const { tableEl, yasr } = this;
    if (yasr.resultsEl.clientWidth) return;
    // On a hidden page or tab, every column has been given a width of nothing.
    new ResizeObserver((_, observer) => {
      if (!yasr.resultsEl.clientWidth) return;
      observer.disconnect();
      requestAnimationFrame(() => tableEl.isConnected && this.draw(this.persistentConfig));
    }).observe(yasr.resultsEl);
  };
}

/** It measures all cells before it changes any. YASGUI takes turns, and searches the table for each. @param {Element} tableEl */
function markCutCells(tableEl) {
  const width = (/** @type {Element | null} */ it) => it?.getBoundingClientRect().width ?? 0;
  const cells = /** @type {HTMLElement[]} */ ([...tableEl.querySelectorAll("td > div")]);
  const isCut = cells.map((cell) => width(cell.firstElementChild) > width(cell));
  cells.forEach((cell, index) => {
    const expand = (/** @type {Event} */ event) => {
      if (!cell.classList.contains("expanded")) event.preventDefault();
      cell.classList.add("expanded");
    };
    cell.classList.toggle("expandable", isCut[index]);
    cell.onclick = isCut[index] ? expand : null;
  });
}
