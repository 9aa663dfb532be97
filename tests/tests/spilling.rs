//! What a query holds besides its rows may be larger than a node's memory, too.

use hexad_tests::{Builder, Cluster};

const MEMORY_MIB: u64 = 128;

/// One node with the least memory, and `count` subjects that each have a number.
fn start(builder: Builder, count: usize) -> Cluster {
    let cluster = builder.nodes(1).memory(&format!("{MEMORY_MIB}MiB")).start();
    let triples: String = (0..count).map(|n| format!("<n{n}> <v> {n} . ")).collect();
    cluster.update(1, &format!("INSERT DATA {{ {triples} }}")).ok();
    cluster
}

fn assert_answer(cluster: &Cluster, query: &str, expected: &[usize]) {
    assert_eq!(cluster.select(1, query), [expected.iter().map(usize::to_string).collect::<Vec<_>>()]);
    assert!(cluster.peak_mib(1) < MEMORY_MIB, "{} MiB", cluster.peak_mib(1));
}

/// Each term is computed twice, far apart, and must get the same id both times.
#[test]
fn computed_terms_spill() {
    let cluster = start(Cluster::builder(), 600);
    let terms = format!(
        "{{ ?a <v> ?x . ?b <v> ?y BIND(CONCAT('{}', STR(1000000 + 600 * ?x + ?y)) AS ?t) }}",
        "x".repeat(93)
    );
    let query = format!(
        "SELECT (COUNT(*) AS ?n) (SUM(STRLEN(?t)) AS ?length) {{ SELECT DISTINCT ?t {{ {terms} UNION {terms} }} }}"
    );
    assert_answer(&cluster, &query, &[360_000, 36_000_000]);
}

/// A step that may stay in place rules out every way but the search among the shards, which remembers each pair.
#[test]
fn the_nodes_that_a_path_has_reached_spill() {
    let cluster = start(Cluster::builder(), 0);
    let edges: String = (0..1_200).map(|n| format!("<a{n}> <p> <hub> . <hub> <p> <b{n}> . ")).collect();
    cluster.update(1, &format!("INSERT DATA {{ {edges} }}")).ok();
    let (to_themselves, in_one_step, in_two_steps) = (2_401, 2_400, 1_200 * 1_200);
    let query = "SELECT (COUNT(*) AS ?n) { ?x (<p>?)+ ?y }";
    assert_answer(&cluster, query, &[to_themselves + in_one_step + in_two_steps]);
}

#[test]
fn the_answer_of_a_service_spills() {
    let remote = start(Cluster::builder(), 400);
    let endpoint = format!("{}/sparql", remote.url(1));
    let cluster = start(Cluster::builder().set("http.services", &format!("['{endpoint}']")), 0);
    let pattern = format!("?a <v> ?x . ?b <v> ?y BIND(CONCAT('{}', STR(1000 + ?x)) AS ?t)", "x".repeat(196));
    let query = format!(
        "SELECT (SUM(?x) AS ?sum) (SUM(STRLEN(?t)) AS ?length) {{ SERVICE <{endpoint}> {{ {pattern} }} }}"
    );
    assert_answer(&cluster, &query, &[400 * 399 * 200, 400 * 400 * 200]);
}

/// Each row occurs 90,000 times, so one small batch makes 300 strings of 450 kB.
#[test]
fn groups_that_grow_within_one_batch_spill() {
    let cluster = start(Cluster::builder(), 300);
    let groups = "SELECT (GROUP_CONCAT(STR(1000 + ?v)) AS ?all) (COUNT(*) AS ?rows) { ?s <v> ?v . ?a <v> ?b . ?c <v> ?d } GROUP BY ?s";
    let query = format!("SELECT (SUM(?rows) AS ?n) (SUM(STRLEN(?all)) AS ?length) {{ {groups} }}");
    assert_answer(&cluster, &query, &[300 * 90_000, 300 * (5 * 90_000 - 1)]);
}
