//! Recoveries from a zone in which a replica has lost all three orderings of a side.

use std::collections::BTreeSet;
use std::time::Duration;

use hexad_model::{NodeId, Side};
use hexad_node::testing::{TestCluster, TestConfig};
use hexad_runtime::sim::World;
use tokio::time::sleep;

use crate::audit::Triple;
use crate::damage::{cluster_at_rest, runs_of};
use crate::for_each_seed;
use crate::lagging_zone::{start_and_read, try_recover_beside, write, written};
use crate::recovery::triples;

fn lose_side(world: &World, node: NodeId, side: Side) {
    let runs = side.orders().into_iter().flat_map(|order| runs_of(world, node, Some(order)));
    runs.for_each(|run| _ = world.disk(node).edit(run, Vec::clear));
}

#[test]
fn a_lost_side_of_the_only_shard_is_built_again_from_the_other() {
    for side in Side::BOTH {
        for_each_seed(async |world| {
            let (cluster, mut graph) = cluster_at_rest(world).await;
            cluster.insert(1, &triples("late")).await.unwrap();
            graph.extend(triples("late"));
            sleep(Duration::from_millis(100)).await;
            (1..=3).for_each(|node| world.kill(node));
            lose_side(world, 1, side);
            assert!(try_recover_beside(&cluster, &[1]) && start_and_read(&cluster, &[1]).await == graph);
        });
    }
}

/// Six nodes with a hub and a trimmed log, whose power is cut while their stores have synced different commits.
async fn stopped_cluster(world: &World) -> (TestCluster, BTreeSet<Triple>) {
    let cluster = TestCluster::start_with(world, TestConfig::with_three_voters(6)).await;
    let members = (0..200).map(|number| [format!("<member{number}"), "<in".into(), "<hub".into()]);
    let mut graph = BTreeSet::from_iter(members);
    cluster.insert(1, &Vec::from_iter(graph.iter().cloned())).await.unwrap();
    write(&cluster, 0..60).await;
    assert!(cluster.layout().hubs.iter().any(|(_, hub)| hub.spread_from.is_some()));
    let rounds = 61 + world.random().below(10) as u32;
    for round in 60..rounds {
        cluster.insert(1, &Vec::from_iter(written(round..round + 1))).await.unwrap();
        sleep(Duration::from_millis(300)).await;
    }
    graph.extend(written(0..rounds));
    (1..=6).for_each(|node| world.crash(node));
    (cluster, graph)
}

#[test]
fn a_lost_side_is_built_again_from_the_other_side_of_all_shards() {
    for side in Side::BOTH {
        for losers in [&[1][..], &[1, 4]] {
            for_each_seed(async |world| {
                let (cluster, graph) = stopped_cluster(world).await;
                losers.iter().for_each(|&node| lose_side(world, node, side));
                assert!(
                    try_recover_beside(&cluster, &[1, 4]) && start_and_read(&cluster, &[1, 4]).await == graph
                );
            });
        }
    }
}

/// Some quads have their subject in the one shard and their object in the other.
#[test]
fn lost_sides_are_not_built_again_if_some_quads_are_nowhere() {
    for_each_seed(async |world| {
        let (cluster, _) = stopped_cluster(world).await;
        lose_side(world, 1, Side::Subject);
        lose_side(world, 4, Side::Object);
        assert!(!try_recover_beside(&cluster, &[1, 4]));
    });
}
