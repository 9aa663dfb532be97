// The cells of YASGUI's table. It pastes values from the store into HTML, and its sanitiser keeps styles and images, so
// a writer could cover the page with a link. These cells are built from text nodes, and only then written as HTML.

import { element, span } from "./page.js";

export function drawCellsAsText({ prototype: table }) {
  const columnsOf = table.getColumns;
  table.getColumns = function () {
    const prefixes = this.yasr.getPrefixes();
    const render = (term, purpose) => {
      if (term === "") return term;
      // The search box and the sorting take what they are given for HTML too.
      if (purpose !== "display") return element("div", {}, term.value).innerHTML;
      return element("div", {}, cell(term, prefixes, this.persistentConfig.compact)).outerHTML;
    };
    // The first column holds the rows' numbers.
    return columnsOf.call(this).map((column, index) => (index ? { ...column, render } : column));
  };
}

function cell({ type, value, datatype, "xml:lang": language }, prefixes, isCompact) {
  if (type === "uri") return element("span", {}, link(value, prefixes, isCompact));
  if (type === "bnode") return span("nonIri", `_:${value}`);
  if (isCompact || !(language || datatype)) return span("nonIri", value);
  const suffix = language ? `@${language}` : ["^^", link(datatype, prefixes, false)];
  return span("nonIri", [`"${value}"`, element("sup", {}, suffix)]);
}

function link(iri, prefixes, isCompact) {
  const [name, namespace] = Object.entries(prefixes).find(([, namespace]) => iri.startsWith(namespace)) ?? [];
  // Other schemes, such as "javascript:", lead nowhere.
  const target = /^(https?|ftp|mailto):/i.test(iri) && { href: iri, target: "_blank", rel: "noopener noreferrer" };
  const anchor = element("a", { className: "iri", ...target }, namespace ? `${name}:${iri.slice(namespace.length)}` : iri);
  return namespace || isCompact ? anchor : ["<", anchor, ">"];
}
