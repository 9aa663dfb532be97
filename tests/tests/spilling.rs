//! What a query holds besides its rows may be larger than a node's memory, too.

use hexad_tests::{Builder, Cluster, Request};

const MEMORY_MIB: u64 = 128;

/// One node with the least memory, and `count` subjects that each have a number.
fn start(builder: Builder, count: usize) -> Cluster {
    let cluster = builder.nodes(1).memory(&format!("{MEMORY_MIB}MiB")).start();
    let triples: String = (0..count).map(|n| format!("<n{n}> <v> {n} . ")).collect();
    cluster.update(1, &format!("INSERT DATA {{ {triples} }}")).ok();
    cluster
}

fn assert_answer(cluster: &Cluster, query: &str, expected: &[usize]) {
    // Long queries run at a low priority, so on a busy machine they may take far longer than usual.
    let request = cluster.query_request(1, query).header("Accept", "text/tab-separated-values");
    let reply = request.parameter("timeout", "600").send().ok();
    assert_eq!(reply.rows(), [expected.iter().map(usize::to_string).collect::<Vec<_>>()]);
    assert!(cluster.peak_mib(1) < MEMORY_MIB, "{} MiB", cluster.peak_mib(1));
}

/// Each term is computed twice, far apart, and must get the same id both times.
#[test]
fn computed_terms_spill() {
    let cluster = start(Cluster::builder(), 400);
    let terms = format!(
        "{{ ?a <v> ?x . ?b <v> ?y BIND(CONCAT('{}', STR(1000000 + 400 * ?x + ?y)) AS ?t) }}",
        "x".repeat(193)
    );
    let query = format!(
        "SELECT (COUNT(*) AS ?n) (SUM(STRLEN(?t)) AS ?length) {{ SELECT DISTINCT ?t {{ {terms} UNION {terms} }} }}"
    );
    assert_answer(&cluster, &query, &[160_000, 32_000_000]);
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

/// The text is held once, but a request spells it out for each row.
#[test]
fn a_long_text_in_every_row_goes_to_a_service_in_several_requests() {
    let cluster = start(Cluster::builder().set("http.services", "['http://127.0.0.1:{port}/sparql']"), 40);
    cluster.update(1, &format!("INSERT DATA {{ <a> <text> '{}' }}", "x".repeat(200_000))).ok();
    let service = format!("SERVICE <{}/sparql> {{ ?s <v> ?v . ?owner <text> ?t }}", cluster.url(1));
    assert_answer(
        &cluster,
        &format!("SELECT (SUM(?v) AS ?sum) {{ <a> <text> ?t . ?s <v> ?v {service} }}"),
        &[40 * 39 / 2],
    );
}

/// Each of the queries has dozens of spill files at once.
#[cfg(target_os = "linux")]
#[test]
fn many_spills_leave_open_files_for_each_other_and_for_writes() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};

    let cluster = start(Cluster::builder().set("operator_bytes_max", "65536"), 300);
    let limit = Rlimit { current: Some(128), maximum: Some(128) };
    prlimit(Pid::from_raw(cluster.pid(1).unwrap()), Resource::Nofile, limit).unwrap();
    let query =
        "SELECT (COUNT(*) AS ?n) { SELECT DISTINCT ?t { ?a <v> ?x . ?b <v> ?y BIND(300 * ?x + ?y AS ?t) } }";
    let ask = || {
        Request::send_until_admitted(|| {
            cluster.query_request(1, query).header("Accept", "text/tab-separated-values")
        })
    };
    std::thread::scope(|scope| {
        let readers = [(); 12].map(|()| scope.spawn(|| assert_eq!(ask().ok().rows(), [["90000"]])));
        while !readers.iter().all(|reader| reader.is_finished()) {
            cluster.update(1, "INSERT DATA { [] <w> 1 }").ok();
        }
    });
    assert!(!cluster.log(1).contains("open files"), "{}", cluster.log(1));
}
