//! Requests that multiply something after its memory was reserved. None may take a node beyond its budget.

mod answers;
mod calls;
mod commits;
mod connections;
mod datasets;
mod expressions;
mod heads;
mod large_nodes;
mod loads;
mod nesting;
mod ontologies;
mod reports;
mod semantic_fuzz;
mod shapes;
mod sick_disk;
mod stages;

use std::time::Duration;

use hexad_tests::{Cluster, wait_until};

/// One node with the least memory that there can be.
fn small_node() -> Cluster {
    Cluster::builder().nodes(1).memory("128MiB").start()
}

#[track_caller]
fn assert_within_budget(cluster: &Cluster, node: u32) {
    assert!(cluster.peak_mib(node) < 128, "node {node} took {} MiB", cluster.peak_mib(node));
}

/// A second after a request has ended, the node must be using less than a third of a core.
#[track_caller]
fn assert_comes_to_rest(cluster: &Cluster, after: &str) {
    std::thread::sleep(Duration::from_secs(1));
    let before = cluster.cpu_time(1);
    std::thread::sleep(Duration::from_secs(1));
    let used = cluster.cpu_time(1) - before;
    assert!(used < Duration::from_millis(300), "after {after}, the node computed for {used:?} in a second");
}

const PREFIXES: &str = "PREFIX : <urn:> PREFIX sh: <http://www.w3.org/ns/shacl#> PREFIX owl: <http://www.w3.org/2002/07/owl#>
    PREFIX rdf: <http://www.w3.org/1999/02/22-rdf-syntax-ns#> PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#> ";

/// Runs `work`, and gives the most that any of the `nodes` held meanwhile. Unlike [`Cluster::peak_mib`], that leaves out
/// the program's own pages.
fn peak_mib_during(cluster: &Cluster, nodes: &[u32], work: impl FnOnce() + Send) -> u64 {
    std::thread::scope(|scope| {
        let (working, mut peak_mib) = (scope.spawn(work), 0);
        while !working.is_finished() {
            peak_mib = nodes.iter().map(|&node| cluster.resident_mib(node)).fold(peak_mib, u64::max);
            std::thread::sleep(Duration::from_millis(5));
        }
        peak_mib
    })
}

/// As [`Cluster::select`], but it asks again after a 429. On busy cores, a node with many shards may well give one.
fn select_patiently(cluster: &Cluster, node: u32, text: &str) -> Vec<Vec<String>> {
    let mut reply = None;
    wait_until("the query is admitted", || reply.insert(cluster.query(node, text)).status != 429);
    reply.unwrap().ok().rows()
}

/// Loads N-Triples or Turtle.
fn load(cluster: &Cluster, text: &str) {
    let file = cluster.dir().join("input.ttl");
    std::fs::write(&file, text).unwrap();
    let output = cluster.hexad(&["load", file.to_str().unwrap()]);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

/// The pieces for the numbers below `count`, each followed by a space.
fn pieces(count: usize, piece: impl Fn(usize) -> String) -> String {
    (0..count).map(|number| piece(number) + " ").collect()
}

/// The outcomes of so many `clients`, which all begin together.
fn at_once<T: Send>(clients: usize, client: impl Fn() -> T + Sync) -> Vec<T> {
    std::thread::scope(|scope| {
        let running: Vec<_> = (0..clients).map(|_| scope.spawn(&client)).collect();
        running.into_iter().map(|client| client.join().unwrap()).collect()
    })
}
