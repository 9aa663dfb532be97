//! Requests that read all axioms, or the whole schema.

use std::time::Duration;

use hexad_tests::{Cluster, Request};

use crate::{PREFIXES, assert_within_budget, at_once, load, pieces, small_node};

#[test]
fn explain_cuts_the_axioms_that_it_lists() {
    let cluster = small_node();
    let text = r"\u0001".repeat(120_000);
    load(&cluster, &format!("{PREFIXES}{}", pieces(100, |n| format!(":s{n} owl:sameAs '{n}{text}' ."))));
    let request = cluster.request(1, "GET", "/sparql?infer=true&explain=plan").parameter("query", "ASK {}");
    assert_eq!(request.send().ok().json()["inference"]["not_honoured"].as_array().unwrap().len(), 100);
    assert_within_budget(&cluster, 1);
}

#[test]
fn one_query_reads_a_large_ontology_while_the_others_wait_and_the_past_does_not_evict_it() {
    let cluster = Cluster::builder().nodes(1).memory("1GiB").start();
    load(
        &cluster,
        &format!("{PREFIXES}{}", pieces(50_000, |n| format!(":C{} rdfs:subClassOf :C{} .", n + 1, n / 4))),
    );
    let past = format!("at={}", cluster.update(1, "INSERT DATA { <urn:a> a <urn:C50000> }").ok().commit());
    let reads_of = |clients: usize, parameters: &str| {
        let before = cluster.metric(1, "hexad_axiom_reads_total");
        let request = || {
            let request = cluster.request(1, "GET", &format!("/sparql?infer=true&format=tsv&{parameters}"));
            request.parameter("query", "SELECT * { ?s a <urn:C12499> }")
        };
        at_once(clients, || assert_eq!(Request::send_until_admitted(request).ok().rows(), [["<urn:a>"]]));
        cluster.metric(1, "hexad_axiom_reads_total") - before
    };
    for round in 0..2 {
        cluster.update(1, &format!("{PREFIXES} INSERT DATA {{ :New{round} rdfs:subClassOf :C0 }}")).ok();
        assert_eq!(reads_of(12, ""), 1.0);
    }
    assert_eq!([reads_of(4, &past), reads_of(1, ""), reads_of(1, &past)], [1.0, 0.0, 0.0]);
}

#[test]
fn requests_for_the_schema_take_turns() {
    const CLIENTS: u32 = 12;
    let cluster = small_node();
    let thing = |n: usize| {
        format!(":s{n} a :C{}; :label 'thing {n}'; :p{} :s{} .", n % 5000, n % 3001, n * 7 % 40_000)
    };
    load(&cluster, &format!("{PREFIXES}{}", pieces(40_000, thing)));
    let cost_of = |clients: u32| {
        let before = cluster.cpu_time(1);
        at_once(clients as usize, || cluster.request(1, "GET", "/.well-known/void").unhurried().send().ok());
        cluster.cpu_time(1) - before
    };
    let alone = cost_of(1).max(Duration::from_millis(100));
    let together = cost_of(CLIENTS);
    assert!(together < 3 * CLIENTS * alone, "{together:?} against {alone:?} for one");
    assert_within_budget(&cluster, 1);
}
