//! The W3C's suites for the syntaxes of RDF 1.1, and for JSON-LD.
//!
//! ```text
//! HEXAD_RDF_TESTS=path/to/rdf-tests HEXAD_JSON_LD_TESTS=path/to/json-ld-api/tests \
//!   cargo test --workspace --test syntaxes w3c -- --ignored --nocapture
//! ```
//!
//! A test that is listed as an exception still runs, and is reported if it passes, so the lists cannot go stale.

use std::path::{Path, PathBuf};

use hexad_formats::{BlankNodes, Document};
use hexad_model::Result;
use oxrdf::{Graph, NamedNodeRef, TermRef};
use oxrdfio::RdfFormat;
use serde_json::Value;

use crate::json_ld::JSON_LD;
use crate::{Found, canonical};

const RDF_TESTS: &str = "https://w3c.github.io/rdf-tests/";
pub const JSON_LD_TESTS: &str = "https://w3c.github.io/json-ld-api/tests/";
const MANIFEST: &str = "http://www.w3.org/2001/sw/DataAccess/tests/test-manifest#";

/// These have a statement with an invalid term, which the specification drops without a word. hexad refuses the document
/// for the reason beside its name, and gives the expected quads when it is lenient.
const ONLY_LENIENTLY: [(&str, &str); 13] = [
    ("e060", "not an absolute IRI"),
    ("e068", "cannot be a property"),
    ("e111", "not an absolute IRI"),
    ("e112", "not an absolute IRI"),
    ("e122", "stands for no IRI"),
    ("li12", "not an absolute IRI"),
    ("li14", "not an absolute IRI"),
    ("wf01", "not an absolute IRI"),
    ("wf02", "not an absolute IRI"),
    ("wf03", "not an absolute IRI"),
    ("wf04", "not an absolute IRI"),
    ("wf05", "not a language tag"),
    ("wf07", "not an absolute IRI"),
];
/// Options that hexad does not have. So are JSON-LD 1.0 and its mode of processing.
const OPTIONS_LACKED: [&str; 3] = ["produceGeneralizedRdf", "rdfDirection", "expandContext"];

#[derive(Default)]
struct Outcomes {
    passed: usize,
    failed: Vec<String>,
}

impl Outcomes {
    /// `expected` is `None` for a text that must be refused, and `Some(None)` if any quads will do.
    fn judge(&mut self, name: &str, found: Result<Found>, expected: Option<Option<PathBuf>>) {
        let quads_in = |path: &Path| {
            let text = std::fs::read(path).unwrap();
            canonical(oxttl::NQuadsParser::new().for_slice(&text).map(Result::unwrap))
        };
        match (found.map(|found| canonical(found.quads)), expected) {
            (Ok(_), None) => self.failed.push(format!("{name} is accepted")),
            (Err(error), Some(_)) => self.failed.push(format!("{name} is refused: {error}")),
            (Ok(quads), Some(Some(path))) if quads != quads_in(&path) => {
                self.failed.push(format!("{name} gives {quads:#?}, not {:#?}", quads_in(&path)));
            }
            _ => self.passed += 1,
        }
    }

    fn conclude(self, suite: &str) {
        println!("{suite}: {} passed, {} failed", self.passed, self.failed.len());
        assert!(self.passed > 0 && self.failed.is_empty(), "{}", self.failed.join("\n"));
    }
}

fn read(format: RdfFormat, path: &Path, base: &str, mut found: Found) -> Result<Found> {
    let text = std::fs::read(path).unwrap();
    Document::new(format, Some(base), BlankNodes::Fresh(0))?.read(&text[..], &mut found).map(|()| found)
}

fn checkout(variable: &str) -> PathBuf {
    std::env::var_os(variable).unwrap_or_else(|| panic!("{variable} is not set")).into()
}

#[test]
#[ignore = "needs HEXAD_RDF_TESTS, the path of a checkout of w3c/rdf-tests"]
fn the_syntaxes_of_rdf_1_1() {
    let mut outcomes = Outcomes::default();
    let path_of = |iri: &str| checkout("HEXAD_RDF_TESTS").join(iri.strip_prefix(RDF_TESTS).unwrap());
    for (folder, format) in [
        ("rdf-n-triples", RdfFormat::NTriples),
        ("rdf-n-quads", RdfFormat::NQuads),
        ("rdf-turtle", RdfFormat::Turtle),
        ("rdf-trig", RdfFormat::TriG),
        ("rdf-xml", RdfFormat::RdfXml),
    ] {
        let manifest = format!("{RDF_TESTS}rdf/rdf11/{folder}/manifest.ttl");
        let text = std::fs::read(path_of(&manifest)).unwrap();
        let parser = oxttl::TurtleParser::new().with_base_iri(manifest).unwrap();
        let graph: Graph = parser.for_slice(&text).map(Result::unwrap).collect();
        let [action, result] = ["action", "result"].map(|name| format!("{MANIFEST}{name}"));
        for test in graph.triples_for_predicate(NamedNodeRef::new_unchecked(&action)).map(|it| it.subject) {
            let iri_of = |property: &str| match graph
                .object_for_subject_predicate(test, NamedNodeRef::new_unchecked(property))
            {
                Some(TermRef::NamedNode(iri)) => Some(iri.as_str()),
                _ => None,
            };
            let (input, kind) = (iri_of(&action).unwrap(), iri_of(oxrdf::vocab::rdf::TYPE.as_str()).unwrap());
            let expected = (!kind.contains("Negative")).then(|| iri_of(&result).map(path_of));
            outcomes.judge(input, read(format, &path_of(input), input, Found::default()), expected);
        }
    }
    outcomes.conclude("RDF 1.1");
}

#[test]
#[ignore = "needs HEXAD_JSON_LD_TESTS, the path of the tests in a checkout of w3c/json-ld-api"]
fn json_ld_to_rdf() {
    let (folder, mut outcomes) = (checkout("HEXAD_JSON_LD_TESTS"), Outcomes::default());
    let manifest: Value =
        serde_json::from_slice(&std::fs::read(folder.join("toRdf-manifest.jsonld")).unwrap()).unwrap();
    for test in manifest["sequence"].as_array().unwrap() {
        let [name, input] = ["@id", "input"].map(|key| test[key].as_str().unwrap());
        let (name, options) = (name.trim_start_matches("#t"), &test["option"]);
        let is_of_1_0 = ["specVersion", "processingMode"].iter().any(|key| options[key] == "json-ld-1.0");
        // One test borrows its input from the suite of expansion, which a partial checkout lacks.
        let is_absent = !input.starts_with("toRdf/") && !folder.join(input).exists();
        if is_of_1_0 || is_absent || OPTIONS_LACKED.iter().any(|option| !options[option].is_null()) {
            println!("skipped {name}: {}", if is_absent { &test["input"] } else { options });
            continue;
        }
        let base = options["base"].as_str().map_or_else(|| format!("{JSON_LD_TESTS}{input}"), str::to_owned);
        let read = |is_lenient| {
            let found = Found { is_lenient, suite: Some(folder.clone()), ..Found::default() };
            read(JSON_LD, &folder.join(input), &base, found)
        };
        let reason = ONLY_LENIENTLY.iter().find(|(other, _)| *other == name).map(|(_, reason)| reason);
        if reason.is_some_and(|reason| !read(false).is_err_and(|error| error.to_string().contains(reason))) {
            outcomes.failed.push(format!("{name} is not refused for its reason"));
        }
        let expected =
            test["expectErrorCode"].is_null().then(|| test["expect"].as_str().map(|path| folder.join(path)));
        outcomes.judge(name, read(reason.is_some()), expected);
    }
    outcomes.conclude("JSON-LD");
}
