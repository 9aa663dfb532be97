// The editor's link and curl command. YASGUI's own know nothing of the switch for all graphs, on which an answer depends.

import { shownParameter, SWITCH } from "./all-graphs.js";

/** @param {string} text */
const forShell = (text) => `'${text.replaceAll("'", "'\\''")}'`;

/** @this {any} YASGUI's tab. */
export function shareableLink() {
  const address = { query: this.getQuery(), tabTitle: this.getName(), [SWITCH]: `${shownParameter() !== ""}` };
  return new URL(`#${new URLSearchParams(address)}`, location.href).href;
}

/** @this {any} The editor. */
export function curlCommand() {
  const [kind, url] = [this.getQueryMode(), new URL("sparql", location.href)];
  if (kind === "query") url.search = shownParameter();
  // Its field has one line, so the text is encoded here and not by curl.
  return `curl ${forShell(url.href)} --data ${forShell(`${new URLSearchParams({ [kind]: this.getValue() })}`)}`;
}
