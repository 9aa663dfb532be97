// How a term is shown. YASGUI's table pastes values from the store into HTML, and its sanitiser keeps styles and images, so
// a writer could cover the page with a link. These cells are built from text nodes, and only then written as HTML.

import { prefixed } from "./names.js";
import { element, span } from "./page.js";
import { declared } from "./vocabulary.js";

const UNCUT_LENGTH_MAX = 64;

export function drawCellsAsText({ prototype: table }) {
  const columnsOf = table.getColumns;
  table.getColumns = function () {
    const prefixes = this.yasr.getPrefixes();
    const render = (term, purpose) => {
      if (term === "") return term;
      // An unbound ?constructor arrives as the function of that name.
      if (typeof term === "function") term = { type: "literal", value: "" };
      // The search box takes what it is given for HTML too. It asks for every row.
      if (purpose !== "display") return term.value.replaceAll("&", "&amp;").replaceAll("<", "&lt;").replaceAll(">", "&gt;");
      return element("div", {}, cell(term, prefixes, this.persistentConfig.compact)).outerHTML;
    };
    // The first column holds the rows' numbers.
    return columnsOf.call(this).map((column, index) => (index ? { ...column, render } : column));
  };
}

export function cell({ type, value, datatype = "", "xml:lang": language = "" }, prefixes = declared(), isCompact = false) {
  if (type === "uri") return element("span", {}, link(value, prefixes));
  if (type === "bnode") return span("nonIri", `_:${value}`);
  // A number or a date that is cut off reads as another one.
  const className = datatype && value.length <= UNCUT_LENGTH_MAX ? "nonIri uncut" : "nonIri";
  if (isCompact || !(language || datatype)) return span(className, value);
  const suffix = language ? `@${language}` : ["^^", link(datatype, prefixes, "iri")];
  return span(className, [`"${value}"`, element("sup", {}, suffix)]);
}

/** It opens the resource's page. `labels.js` gives an unlabelled one its label. */
export function link(iri, prefixes = declared(), className = "iri unlabelled") {
  const href = `#${new URLSearchParams({ resource: iri })}`;
  return element("a", { className, href, title: iri }, prefixed(iri, prefixes));
}
