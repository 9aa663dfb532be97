//! Queries whose number of stages follows the data must keep nothing for each.

use hexad_tests::{Cluster, Reply, Request};

use crate::{pieces, small_node};

/// Takes a few stages for each combination of three out of so many `graphs`. Those of the `UNION` share their input.
fn visit_graphs(cluster: &Cluster, graphs: usize, explain: Option<&str>) -> Reply {
    let quads = pieces(graphs, |n| format!("GRAPH <g{n}> {{ <s> <p> <o{n}>, <s> . <o{n}> <q> <s> }}"));
    cluster.update(1, &format!("INSERT DATA {{ {quads} }}")).ok();
    let union = "{ ?o <q> ?x . ?x <p> ?y } UNION { ?o <p> ?x . ?x <q> ?y }";
    let inner = format!("{{ SELECT ?o {{ ?s <p> ?o }} LIMIT 5 }} {union}");
    let query = format!("SELECT (COUNT(*) AS ?n) {{ GRAPH ?g {{ GRAPH ?h {{ GRAPH ?i {{ {inner} }} }} }} }}");
    let request = || {
        let request = cluster.query_request(1, &query).parameter("timeout", "110");
        explain.into_iter().fold(request, |request, how| request.parameter("explain", how))
    };
    Request::send_until_admitted(request).ok()
}

#[test]
fn an_analysis_lists_the_first_stages_and_adds_up_the_rest() {
    let analysis = visit_graphs(&small_node(), 12, Some("analyze")).json();
    let stages = analysis["stages"].as_array().unwrap();
    assert!(stages.len() <= 1_001, "{} stages", stages.len());
    assert!(stages.last().unwrap()["steps"][0].as_str().unwrap().ends_with("more stages, added up"));
}

#[test]
fn the_rows_that_a_union_shares_are_freed_while_the_query_runs() {
    let cluster = Cluster::builder().nodes(1).flag("--shards=2").set("threads", "2").memory("128MiB").start();
    // The first run brings in the code, and fills the allocator's caches.
    visit_graphs(&cluster, 8, None);
    let before_mib = cluster.peak_mib(1);
    let answer = visit_graphs(&cluster, 24, None).json();
    assert_eq!(answer["results"]["bindings"][0]["n"]["value"], (3 * 24 * 24 * 24).to_string());
    // Every combination used to leave two kilobytes behind, which is 30 MiB.
    let growth_mib = cluster.peak_mib(1) - before_mib;
    assert!(growth_mib < 16, "{growth_mib} MiB");
}
