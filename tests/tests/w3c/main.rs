//! The [W3C's SPARQL 1.0 and 1.1 tests](https://github.com/w3c/rdf-tests), over HTTP, on a cluster of four shards.
//!
//! ```text
//! HEXAD_RDF_TESTS=path/to/rdf-tests HEXAD_JSON_LD_TESTS=path/to/json-ld-api/tests \
//!   cargo test -p hexad-tests --test w3c -- --ignored --nocapture
//! ```
//!
//! Every test in the manifests runs, approved or not. `HEXAD_W3C_ONLY=text` keeps those with `text` in their
//! name. A test that is listed as skipped still runs, and is reported if it passes, so the list cannot go stale.

mod evaluation;
mod lenient;
mod manifest;
mod protocol;

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use hexad_tests::Cluster;
use hexad_tests::answers::Endpoint;
use manifest::{MF, Node, Suite};

const MANIFESTS: [&str; 2] = ["sparql10/manifest.ttl", "sparql11/manifest-all.ttl"];
/// These tests run with `infer=true`.
const ENTAILMENT: &str = "sparql11/entailment/";

/// How a test's name begins, and why it cannot pass.
const SKIPS: &[(&str, &str)] = &[
    (
        "sparql11/cast/cast-decimal",
        "expects a stored 0E1 back as 0.0, where cast-float and cast-double expect it unchanged",
    ),
    ("sparql11/csv-tsv-res/tsv03", "expects a stored 1.0E6 back as 1.0e6, where csv03 expects it unchanged"),
];

/// The tests of entailment that need more than the rules of `infer=true`, and what that is.
const BEYOND_THE_RULES: &[(&str, &str)] = &[
    ("parent3 parent4 parent5 parent6 parent7 parent8 parent9 parent10", "restrictions as classes"),
    (
        "simple1 simple2 simple3 simple4 simple5 simple6 simple7 simple8",
        "intersections, unions and restrictions",
    ),
    ("paper-sparqldl-Q2 paper-sparqldl-Q3", "intersections and complements"),
    ("paper-sparqldl-Q1 sparqldl-11 sparqldl-12", "owl:Thing or owl:Nothing"),
    ("sparqldl-10 sparqldl-13", "owl:sameAs"),
    ("sparqldl-02 sparqldl-03", "that a class which no hierarchy mentions is its own subclass"),
    ("rdf01", "that every predicate is an rdf:Property"),
    ("rif01 rif03 rif04 rif06", "rules in RIF"),
];

fn reason_to_skip(name: &str) -> Option<String> {
    let is_among = |names: &str| names.split(' ').any(|it| name.strip_prefix(ENTAILMENT) == Some(it));
    let beyond =
        BEYOND_THE_RULES.iter().find(|(names, _)| is_among(names)).map(|(_, what)| format!("needs {what}"));
    beyond.or(SKIPS.iter().find(|(start, _)| name.starts_with(start)).map(|&(_, reason)| reason.into()))
}

#[derive(Default)]
struct Counts {
    passed: usize,
    failed: usize,
    skipped: usize,
}

#[test]
#[ignore = "needs HEXAD_RDF_TESTS, the path of a checkout of w3c/rdf-tests"]
fn the_w3c_suites_pass() -> Result<()> {
    let checkout = std::env::var("HEXAD_RDF_TESTS")?;
    let only = std::env::var("HEXAD_W3C_ONLY").unwrap_or_default();
    let cluster = Cluster::builder()
        .nodes(6)
        .flag("--shards=4")
        .set("http.services", "['http://127.0.0.1:{port}/sparql']")
        .start();
    let suite = Suite::new(checkout.as_ref(), cluster.url(1));
    let mut kinds: BTreeMap<String, Counts> = BTreeMap::new();
    let mut nodes = (1..=6).cycle();
    for (name, test) in suite.tests(&MANIFESTS)? {
        if !name.contains(&only) {
            continue;
        }
        let parameters = if name.starts_with(ENTAILMENT) { "infer=true" } else { "" };
        let endpoint = Endpoint { parameters, ..Endpoint::new(cluster.url(nodes.next().unwrap_or(1))) };
        let kind = test.kind().trim_start_matches(MF).trim_end_matches("11").to_owned();
        let outcome = run(&suite, &kind, &test, &endpoint);
        let counts = kinds.entry(kind).or_default();
        match (outcome, reason_to_skip(&name)) {
            (Ok(()), None) => counts.passed += 1,
            (Err(_), Some(reason)) => {
                println!("skipped {name}: {reason}");
                counts.skipped += 1;
            }
            (outcome, _) => {
                let why =
                    outcome.err().map_or("it passes, but is listed as skipped".into(), |e| format!("{e:#}"));
                println!("FAILED {name}: {why}");
                counts.failed += 1;
            }
        }
    }
    for (kind, Counts { passed, failed, skipped }) in &kinds {
        println!("{kind:>26} {passed:>4} pass {failed:>4} fail {skipped:>4} skip");
    }
    let total = |count: fn(&Counts) -> usize| kinds.values().map(count).sum::<usize>();
    let (passed, failed) = (total(|counts| counts.passed), total(|counts| counts.failed));
    println!("w3c: {passed} passed, {failed} failed, {} skipped", total(|counts| counts.skipped));
    assert!(passed > 0 && failed == 0);
    Ok(())
}

fn run(suite: &Suite, kind: &str, test: &Node, endpoint: &Endpoint) -> Result<()> {
    match kind {
        "PositiveSyntaxTest" | "PositiveUpdateSyntaxTest" => evaluation::syntax(suite, test, endpoint, true),
        "NegativeSyntaxTest" | "NegativeUpdateSyntaxTest" => evaluation::syntax(suite, test, endpoint, false),
        "QueryEvaluationTest" | "CSVResultFormatTest" => evaluation::query(suite, test, endpoint),
        "UpdateEvaluationTest" => evaluation::update(suite, test, endpoint),
        "ProtocolTest" | "GraphStoreProtocolTest" => protocol::exchange(suite, test, endpoint),
        "ServiceDescriptionTest" => protocol::service_description(test, endpoint),
        _ => bail!("the runner does not know this kind of test"),
    }
}
