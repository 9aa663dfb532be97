//! The tests of JSON-LD's `toRdf` which demand that an invalid statement is dropped, through `hexad load`.

use std::path::PathBuf;

use hexad_tests::Cluster;
use hexad_tests::answers::{Answer, Endpoint};
use oxrdfio::{RdfFormat, RdfParser};
use serde_json::Value;

const NAMES: [&str; 12] =
    ["e060", "e111", "e112", "e122", "li12", "li14", "wf01", "wf02", "wf03", "wf04", "wf05", "wf07"];

#[test]
#[ignore = "needs HEXAD_JSON_LD_TESTS, the path of the tests in a checkout of w3c/json-ld-api"]
fn an_invalid_statement_fails_a_load_or_is_left_out_and_named() {
    let folder = PathBuf::from(std::env::var_os("HEXAD_JSON_LD_TESTS").expect("it is set"));
    let read = |path: &str| std::fs::read(folder.join(path)).unwrap();
    let manifest: Value = serde_json::from_slice(&read("toRdf-manifest.jsonld")).unwrap();
    let cluster = Cluster::start(1);
    let endpoint = Endpoint::new(cluster.url(1));
    for name in NAMES {
        let tests = manifest["sequence"].as_array().unwrap();
        let test = tests.iter().find(|test| test["@id"] == format!("#t{name}")).unwrap();
        let [input, expect] = ["input", "expect"].map(|key| test[key].as_str().unwrap());
        let own_address = format!("https://w3c.github.io/json-ld-api/tests/{input}");
        let (base, file) = (test["option"]["base"].as_str().unwrap_or(&own_address), folder.join(input));
        let load = ["load", "--base", base, file.to_str().unwrap()];

        endpoint.update("DROP ALL").unwrap();
        assert_eq!(cluster.hexad(&load).status.code(), Some(1), "{name}");
        let output = cluster.hexad(&[&load[..], &["--lenient"]].concat());
        let said = String::from_utf8(output.stderr).unwrap();
        let names_one = said.lines().any(|line| line.contains(input) && line.contains("left out: "));
        assert!(output.status.success() && names_one, "{name}: {said}");
        let text = read(expect);
        let quads = RdfParser::from_format(RdfFormat::NQuads).for_slice(&text).map(Result::unwrap);
        endpoint.contents().unwrap().check_equals(&Answer::of_quads(quads)).expect(name);
    }
}
