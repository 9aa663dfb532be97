// The names by which a table shows an IRI, and its filter finds it. The page and the worker of a long answer share this.

/** From prefix to namespace, and from IRI to label. @typedef {{ prefixes: Record<string, string>, labels: Map<string, string> }} Names */

/** @type {(iri: string, prefixes: Record<string, string>) => string} */
export const prefixed = (iri, prefixes) => {
  let [best, length] = ["", 0];
  for (const name in prefixes) if (prefixes[name].length > length && iri.startsWith(prefixes[name])) [best, length] = [name, prefixes[name].length];
  return length ? `${best}:${iri.slice(length)}` : iri;
};

/**
 * Whether a row has all the words of `text`, in any of its cells.
 * @type {(text: string, names: Names) => (terms: import("./reading.js").Term[]) => boolean}
 */
export const rowFilter = (text, { prefixes, labels }) => {
  const words = text.toLowerCase().split(/\s+/);
  return (terms) => {
    const texts = terms.map(({ type, value }) => (type === "uri" ? `${value} ${prefixed(value, prefixes)} ${labels.get(value) ?? ""}` : value));
    const all = texts.join(" ").toLowerCase();
    return words.every((word) => all.includes(word));
  };
};
