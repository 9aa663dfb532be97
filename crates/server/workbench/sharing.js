// The editor's link and curl command. YASGUI's own know nothing of the tab's settings, on which an answer depends.

import { inferenceOf, parametersOf, settingsOf, toLink } from "./settings.js";

/** @param {string} text */
const forShell = (text) => `'${text.replaceAll("'", "'\\''")}'`;

/** @this {any} YASGUI's tab. */
export function shareableLink() {
  const address = { query: this.getQuery(), tabTitle: this.getName(), ...toLink(settingsOf(this)) };
  return new URL(`#${new URLSearchParams(address)}`, location.href).href;
}

/** @param {any} tab */
export function curlCommand(tab) {
  const [kind, url] = [tab.getYasqe().getQueryMode(), new URL("sparql", location.href)];
  url.search = (kind === "query" ? parametersOf : inferenceOf)(settingsOf(tab));
  // Its field has one line, so the text is encoded here and not by curl.
  return `curl ${forShell(url.href)} --data ${forShell(`${new URLSearchParams({ [kind]: tab.getYasqe().getValue() })}`)}`;
}
