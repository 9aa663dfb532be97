// YASGUI's completers know where a prefix, a predicate or a class may stand, but ask public services for the
// candidates. These ask the store's own vocabulary.

import { prefixes, shorten, terms } from "./vocabulary.js";

const CANDIDATES_MAX = 20;

export function completeFromTheStore({ Autocompleters }) {
  Object.assign(Autocompleters.property, completer("predicate"));
  Object.assign(Autocompleters.class, completer("class"));
  // This one also declares a prefix when it is first used.
  Object.assign(Autocompleters.prefixes, { bulk: false, get: declarations });
}

/** What is typed may begin an IRI, its short form, or its local name. */
function completer(kind) {
  const get = (yasqe, token) => {
    const typed = token.string.trim().toLowerCase();
    const declared = yasqe.getPrefixesFromQuery();
    const forms = ({ iri }) => [shorten(iri, declared).short, `<${iri}>`, iri.split(/[:#/]/).at(-1)];
    const fits = (names) => names[0] !== token.string && names.some((name) => name.toLowerCase().startsWith(typed));
    // A lone "a" is complete already, and Enter after a space must begin a new line.
    if (["", "a"].includes(typed)) return [];
    return terms.filter((term) => term.kind === kind).map(forms).filter(fits).slice(0, CANDIDATES_MAX).map(([short]) => short);
  };
  return { get, autoShow: true, preProcessToken: undefined, postProcessSuggestion: undefined };
}

function declarations(_yasqe, token) {
  const typed = (token.autocompletionString ?? token.string).trim();
  return [...prefixes].map(([namespace, name]) => `${name}: <${namespace}>`).filter((it) => it.startsWith(typed));
}
