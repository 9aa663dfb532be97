//! Updates whose later operations read many changes of their earlier ones, on nodes with little memory.

use hexad_tests::Cluster;

/// Stores a chain of `links` triples, and gives an operation that makes `links`² changes from it.
fn squaring(cluster: &Cluster, links: usize) -> &'static str {
    let chain: String = (0..links).map(|n| format!("<urn:n{n}> <urn:p> <urn:n{}> . ", n + 1)).collect();
    cluster.update(1, &format!("INSERT DATA {{ {chain} }}")).ok();
    "INSERT { ?a ?b ?c } WHERE { ?a <urn:p> ?b . ?c <urn:p> ?d }"
}

/// An operation that stores the number of solutions of a union. Each arm also makes the update run a query of its
/// own, to find out which subjects it has read.
fn counting(graph: usize, arms: usize) -> String {
    let arms: Vec<_> = (0..arms).map(|n| format!("{{ <urn:n{n}> ?p ?o . ?o <urn:p> ?next }}")).collect();
    format!(
        "INSERT {{ GRAPH <urn:g{graph}> {{ <urn:s> <urn:count> ?n }} }} WHERE {{ SELECT (COUNT(*) AS ?n) {{ {} }} }}",
        arms.join(" UNION ")
    )
}

#[test]
fn the_concurrent_queries_of_an_update_share_one_copy_of_its_changes() {
    let cluster = Cluster::builder().nodes(6).memory("128MiB").set("threads", "8").start();
    let operations = [squaring(&cluster, 240).into(), counting(0, 130), counting(1, 130), counting(2, 130)];
    cluster.update(1, &format!("{} ; CLEAR DEFAULT", operations.join(" ; "))).ok();

    let counts =
        format!("ASK {{ {} }}", [0, 1, 2].map(|n| format!("GRAPH <urn:g{n}> {{ ?s ?p 31330 }}")).join(" "));
    assert!(cluster.query(1, &counts).ok().text().contains("true"));
    for node in cluster.ids() {
        assert!(cluster.peak_mib(node) < 128, "{} MiB", cluster.peak_mib(node));
    }
}

#[test]
fn a_lone_update_whose_changes_cannot_be_indexed_is_not_told_to_try_again() {
    let cluster = Cluster::builder().nodes(1).memory("128MiB").set("threads", "8").start();
    let reply = cluster.update(1, &format!("{} ; {}", squaring(&cluster, 290), counting(0, 40)));
    assert_ne!(reply.status, 429);
    assert!(reply.text().contains("no room for the changes of the earlier operations"), "{}", reply.text());
    assert!(cluster.peak_mib(1) < 128, "{} MiB", cluster.peak_mib(1));
}

#[test]
fn a_lone_update_whose_solutions_do_not_fit_beside_its_changes_is_not_told_to_try_again() {
    let cluster = Cluster::builder().nodes(1).memory("128MiB").set("threads", "8").start();
    let text = format!("{} ; DELETE WHERE {{ ?s ?p ?o }} ; CLEAR DEFAULT", squaring(&cluster, 270));
    let reply = cluster.update(1, &text);
    assert!(matches!(reply.status, 204 | 422), "{}", reply.text());
}
