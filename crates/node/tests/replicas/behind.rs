//! What a client is told when every replica of a shard lacks the commit that it needs.

use hexad_model::{Error, NodeId};
use hexad_node::testing::{TestCluster, TestConfig, try_count_rows};
use hexad_runtime::sim::World;

use crate::for_each_seed;

/// They hold the last shard, and have no vote.
const REPLICAS: [NodeId; 3] = [7, 8, 9];

/// The error of a query through node 4, which is no voter, after `fault` has kept a write from the last shard.
async fn error_after(world: &World, fault: impl Fn(NodeId)) -> Error {
    let config = TestConfig { shards: Some(3), ..TestConfig::with_three_voters(9) };
    let cluster = TestCluster::start_with(world, config).await;
    // So many that a replica applies them on another thread.
    let triples = Vec::from_iter((0..2000).map(|it| [format!("<s{it}"), "<p".into(), format!("<o{it}")]));
    cluster.insert(4, &triples).await.unwrap();
    // The entry node has the terms in its cache, and the shards' word that they take writes.
    cluster.insert(4, &triples[..1000]).await.unwrap();
    REPLICAS.into_iter().for_each(fault);
    cluster.change(4, &triples, &[]).await.unwrap();
    try_count_rows(&cluster.node(4), "?s ?p ?o").await.unwrap_err()
}

#[test]
fn replicas_that_are_cut_off_from_the_log_are_an_outage() {
    for_each_seed(async |world| {
        let error = error_after(world, |node| (1..=3).for_each(|voter| world.cut(voter, node))).await;
        assert!(matches!(error, Error::Unavailable(_)), "{error}");
    });
}

#[test]
fn replicas_whose_disks_block_are_an_outage() {
    for_each_seed(async |world| {
        let error = error_after(world, |node| world.disk(node).stall(true)).await;
        assert!(matches!(error, Error::Unavailable(_)), "{error}");
    });
}

#[test]
fn replicas_that_are_slow_to_apply_a_commit_are_overload() {
    for_each_seed(async |world| {
        let error = error_after(world, |node| world.disk(node).starve(true)).await;
        assert!(matches!(error, Error::Overloaded(_)), "{error}");
    });
}
