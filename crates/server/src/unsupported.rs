//! Parameters that would change what a request means, and that we would otherwise ignore.
//!
//! Clients add parameters of their own, such as `format` or a cache buster, so an unknown one is no error. But an
//! answer that ignores `infer=true` is wrong, and an update that ignores `dry-run` does damage. These lists hold
//! our own parameters, which a handler takes where they apply, and those of other stores. Names are compared
//! without case, `-` and `_`, so a misspelling of one of ours is refused too.

/// They change a request's meaning unless they are switched off.
const SWITCHES: &[&str] = &[
    "union-default-graph",
    "default",
    "explain",
    "analyze",
    "dry-run",
    "distinct",
    "infer",
    "inference",
    "include-inferred",
    "reasoning",
    "reasoner",
    "entailment",
    "same-as",
];
const OFF: &[&str] = &["false", "0", "off", "no", "none"];

/// They change a request's meaning unless they are empty, as the unused fields of an HTML form are.
const SETTINGS: &[&str] = &[
    // Ours.
    "query",
    "update",
    "graph",
    "timeout",
    "default-graph-uri",
    "named-graph-uri",
    "using-graph-uri",
    "using-named-graph-uri",
    // Other ways to choose graphs or triples.
    "default-graph",
    "named-graph",
    "using-graph",
    "using-named-graph",
    "graph-uri",
    "insert-graph-uri",
    "remove-graph-uri",
    "context",
    "context-uri",
    "subject",
    "predicate",
    "object",
    "subj",
    "pred",
    "obj",
    "should-sponge",
    // Another base, other rules, or another moment.
    "base",
    "base-uri",
    "base-iri",
    "schema",
    "ruleset",
    "at",
    "as-of",
    "timestamp",
    "txid",
    "transaction",
];

/// They cut an answer short unless they are 0 or empty.
const LIMITS: &[&str] = &["limit", "offset", "max-rows"];

/// What clients add to any request, and that says nothing about what it does.
const HARMLESS: &[&str] = &["format", "output", "results", "stream", "debug", "callback", "query-id", "_"];

/// Whether ignoring this parameter could give a wrong answer, or make a wrong change.
pub fn changes_meaning(name: &str, value: &str) -> bool {
    if is_among(name, SWITCHES) {
        return !is_off(value);
    }
    if is_among(name, LIMITS) {
        return !matches!(value, "" | "0");
    }
    if is_among(name, &["query-ln"]) {
        return !value.eq_ignore_ascii_case("sparql");
    }
    // `$name=TERM` binds a variable, in RDF4J's protocol.
    let is_binding = name.starts_with('$');
    let singular = name.strip_suffix("[]").or(name.strip_suffix('s')).unwrap_or(name);
    (is_binding || is_among(name, SETTINGS) || is_among(singular, SETTINGS)) && !value.is_empty()
}

/// Whether this parameter is known to change nothing.
pub fn is_harmless(name: &str, value: &str) -> bool {
    is_among(name, HARMLESS) || (is_among(name, SWITCHES) && is_off(value))
}

fn is_off(value: &str) -> bool {
    OFF.iter().any(|off| value.eq_ignore_ascii_case(off))
}

fn is_among(name: &str, names: &[&str]) -> bool {
    fn letters(name: &str) -> impl Iterator<Item = u8> {
        name.bytes().filter(|byte| !b"-_".contains(byte)).map(|byte| byte.to_ascii_lowercase())
    }
    names.iter().any(|known| letters(known).eq(letters(name)))
}
