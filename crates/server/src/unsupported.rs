//! Parameters and headers that would change what a request means, and that we would otherwise ignore.
//!
//! Clients add parameters of their own, such as a cache buster, so an unknown one is no error. But an answer that
//! ignores `reasoning=true` is wrong, and an update that ignores `dry-run` does damage. These lists hold our own
//! parameters, which a handler takes where they apply, and those of other stores. Names are compared by their letters
//! alone, and in the singular, so a misspelling of one of ours is refused too.

use axum::http::HeaderMap;

use crate::Problem;

/// Parameters that ask for one kind of thing.
struct Family {
    names: &'static [&'static str],
    /// Stores spell these in too many ways to list, so any name that holds one belongs to the family.
    stems: &'static [&'static str],
    /// The values that ask for nothing.
    neutral: &'static [&'static str],
    way_on: &'static str,
}

const OFF: &[&str] = &["false", "0", "off", "no", "none"];
/// As the unused fields of an HTML form are.
const EMPTY: &[&str] = &[""];

const LATEST: &str = "leave it out to use the latest commit. A query or GET /store reads an earlier one with at=COMMIT or at=TAG";
const STORED: &str = "leave it out to match only stored triples. A query or an update at /sparql also matches what \
                      follows from the ontology with infer=true, and `axioms` names its graphs";
const ONE_DATASET: &str = "a cluster has one dataset; choose its graphs with default-graph-uri, named-graph-uri or \
                           union-default-graph in a query, using-graph-uri or using-named-graph-uri in an update, and \
                           graph or default at /store";

const FAMILIES: &[Family] = &[
    // No form has this field, so an empty one is a script's unset variable.
    Family { names: &["at"], stems: &[], neutral: &[], way_on: LATEST },
    Family {
        names: &[
            "version",
            "version-id",
            "rev",
            "tag",
            "branch",
            "ref",
            "time",
            "date",
            "at-time",
            "valid-at",
            "scn",
        ],
        stems: &[
            "commit",
            "snapshot",
            "revision",
            "asof",
            "timestamp",
            "datetime",
            "pointintime",
            "dataversion",
        ],
        neutral: EMPTY,
        way_on: LATEST,
    },
    Family {
        names: &["tx", "txid", "txn"],
        stems: &["transaction"],
        neutral: EMPTY,
        way_on: "each request is a transaction, so join the operations with `;` and send them as one",
    },
    Family {
        names: &[],
        stems: &["infer", "reasoning", "reasoner", "entail", "sameas"],
        neutral: OFF,
        way_on: STORED,
    },
    Family {
        names: &["axiom", "schema", "rule", "rulebase"],
        stems: &["ruleset"],
        neutral: EMPTY,
        way_on: STORED,
    },
    Family {
        names: &["union-default-graph", "union-graph", "union", "default"],
        stems: &[],
        neutral: OFF,
        way_on: ONE_DATASET,
    },
    Family {
        names: &[
            "from",
            "from-named",
            "using",
            "using-named",
            "context",
            "context-uri",
            "named-context",
            "collection",
            "database",
            "db",
            "repository",
            "repo",
            "namespace",
            "ledger",
            "should-sponge",
        ],
        stems: &["graph", "dataset"],
        neutral: EMPTY,
        way_on: ONE_DATASET,
    },
    Family {
        names: &["subject", "predicate", "object", "subj", "pred", "obj", "binding"],
        stems: &[],
        neutral: EMPTY,
        way_on: IN_THE_TEXT,
    },
    Family {
        names: &["base", "base-uri", "base-iri"],
        stems: &[],
        neutral: EMPTY,
        way_on: "declare BASE in the text",
    },
    Family { names: &["distinct"], stems: &[], neutral: OFF, way_on: "write DISTINCT in a query" },
    Family {
        names: &["limit", "offset", "max-rows", "page", "page-size", "page-length"],
        stems: &[],
        neutral: &["", "0"],
        way_on: "write LIMIT and OFFSET in a query",
    },
    Family {
        names: &["order"],
        stems: &[],
        neutral: EMPTY,
        way_on: "order=any is for a query at /sparql; to sort rows, write ORDER BY",
    },
    Family {
        names: &["explain", "analyze", "dry-run"],
        stems: &[],
        neutral: OFF,
        way_on: "a query takes explain=plan or explain=analyze; to try an update, send its WHERE clause as a query",
    },
    Family {
        names: &["format", "output", "result-format", "results-format", "output-format", "accept"],
        stems: &[],
        neutral: EMPTY,
        way_on: "choose the answer's format with `format`, or with the Accept header",
    },
    Family {
        names: &["query", "update", "timeout"],
        stems: &[],
        neutral: EMPTY,
        way_on: "these are spelled `query`, `update` and `timeout`, and the first two go to /sparql",
    },
    Family { names: &["query-ln"], stems: &[], neutral: &["sparql"], way_on: "write the query in SPARQL" },
];
const IN_THE_TEXT: &str =
    "write the term in the text of a query or an update at /sparql, or bind it there with VALUES";

/// Proxies add headers of every kind, so these match only by their whole name, with or without `X-`.
const HEADERS: &[(&[&str], &str)] = &[
    (
        &[
            "accept-datetime",
            "memento-datetime",
            "accept-revision",
            "revision",
            "as-of",
            "snapshot",
            "hexad-commit",
            "ml-effective-timestamp",
            "terminusdb-data-version",
        ],
        LATEST,
    ),
    (&["infer", "inference", "reasoning", "sd-connection-string"], STORED),
    (&["graphdb-repository", "fluree-ledger", "default-graph-uri", "named-graph-uri"], ONE_DATASET),
];

/// What clients add to any request, and that says nothing about what a write does.
const HARMLESS: &[&str] = &["format", "output", "results", "stream", "debug", "callback", "query-id"];

/// What to do instead, if ignoring this parameter could give a wrong answer or make a wrong change.
pub fn way_around(name: &str, value: &str) -> Option<&'static str> {
    // These bind a variable, in the protocols of RDF4J and MarkLogic.
    if name.starts_with('$') || name.starts_with("bind:") {
        return (!value.is_empty()).then_some(IN_THE_TEXT);
    }
    family_of(name).filter(|family| !is_among(value, family.neutral)).map(|family| family.way_on)
}

/// As [`way_around`], for an update. There an unknown parameter that holds an IRI is taken for the choice of a graph,
/// whatever its name: without it, the update would change the default graph.
pub fn way_around_in_update(name: &str, value: &str) -> Option<&'static str> {
    // Any `a:b` is an IRI, but so is many a gateway's key.
    let is_iri = value.contains("://") || value.trim_start_matches('<').starts_with("urn:");
    way_around(name, value).or((is_iri && !is_harmless(name, value)).then_some(ONE_DATASET))
}

/// Whether this parameter is known to change nothing about a write.
pub fn is_harmless(name: &str, value: &str) -> bool {
    let is_switched_off = |family: &Family| family.neutral == OFF && is_among(value, OFF);
    name == "_" || is_listed(&normalized(name), HARMLESS) || family_of(name).is_some_and(is_switched_off)
}

/// Whether a parameter with this `value` asks for nothing.
pub fn is_off(value: &str) -> bool {
    is_among(value, OFF)
}

/// Fails if a header asks for other data than the request would get.
pub fn refuse_headers(headers: &HeaderMap) -> Result<(), Problem> {
    for (name, value) in headers {
        let bare_name = name.as_str().trim_start_matches("x-");
        let Some(&(_, way_on)) = HEADERS.iter().find(|(names, _)| names.contains(&bare_name)) else {
            continue;
        };
        let is_off = value.to_str().is_ok_and(|value| is_among(value.trim_start_matches("reasoning="), OFF));
        if !(value.is_empty() || way_on == STORED && is_off) {
            return Err(refusal(&format!("the header `{name}`"), way_on));
        }
    }
    Ok(())
}

pub fn refusal(what: &str, way_on: &str) -> Problem {
    Problem::bad_request(format!("hexad does not support {what}, so the request was not run: {way_on}"))
}

fn family_of(name: &str) -> Option<&'static Family> {
    let mut name = normalized(name);
    // As in `default-grpah-uri`.
    if name.ends_with("ri") && ["default", "named", "using"].iter().any(|start| name.starts_with(start)) {
        name = "graph".into();
    }
    FAMILIES.iter().find(|it| is_listed(&name, it.names) || it.stems.iter().any(|stem| name.contains(stem)))
}

fn normalized(name: &str) -> String {
    name.chars().filter(|it| it.is_alphanumeric()).map(|it| it.to_ascii_lowercase()).collect()
}

fn is_listed(normalized: &str, names: &[&str]) -> bool {
    let forms = [normalized, normalized.strip_suffix('s').unwrap_or(normalized)];
    names.iter().any(|name| forms.iter().any(|form| name.bytes().filter(|&it| it != b'-').eq(form.bytes())))
}

fn is_among(value: &str, values: &[&str]) -> bool {
    values.iter().any(|known| value.eq_ignore_ascii_case(known))
}
