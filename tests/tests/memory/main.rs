//! Requests that multiply something after its memory was reserved. None may take a node beyond its budget.

mod commits;
mod nesting;

use hexad_tests::Cluster;

/// One node with the least memory that there can be.
fn small_node() -> Cluster {
    Cluster::builder().nodes(1).memory("128MiB").start()
}

#[track_caller]
fn assert_within_budget(cluster: &Cluster, node: u32) {
    assert!(cluster.peak_mib(node) < 128, "node {node} took {} MiB", cluster.peak_mib(node));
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
