//! Going on from the folders of one zone.

use std::time::Duration;

use futures::future::join_all;
use hexad_node::testing::TestCluster;
use hexad_node::{Node, NodeConfig, initial_placement, recovery};
use hexad_runtime::sim::World;
use tokio::time::sleep;

use crate::audit::{Triple, read_graph};
use crate::for_each_seed;

/// Enough triples to be on every shard.
fn triples(name: &str) -> Vec<Triple> {
    (0..20).map(|number| [format!("<{name}{number}"), "<p".into(), format!("<of/{name}{number}")]).collect()
}

/// The survivor's log ends in entries that were never committed. Its neighbour has applied the commits that
/// took their numbers, so replaying them would leave the two shards with halves of different writes.
#[test]
fn the_last_entries_of_a_deposed_leader_are_not_replayed() {
    for_each_seed(async |world| recover_from_a_deposed_leaders_zone(world, false).await);
}

#[test]
fn a_recovery_that_was_cut_short_goes_on_from_the_same_commit() {
    for_each_seed(async |world| recover_from_a_deposed_leaders_zone(world, true).await);
}

async fn recover_from_a_deposed_leaders_zone(world: &World, is_cut_short: bool) {
    let cluster = TestCluster::start(world, 6).await;
    cluster.insert(1, &triples("kept")).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    let leader = cluster.leader().unwrap();
    let survivors = [leader, leader + 3];
    (1..=3).filter(|&voter| voter != leader).for_each(|voter| world.cut(leader, voter));
    let (stray, cluster) = (["a", "b", "c"].map(triples), &cluster);
    let overtake = async {
        sleep(Duration::from_millis(200)).await;
        world.isolate(leader);
        for name in ["x", "y", "z", "w"] {
            cluster.insert(leader + 3, &triples(name)).await.unwrap();
        }
        sleep(Duration::from_secs(5)).await;
    };
    tokio::select! {
        biased;
        outcomes = join_all(stray.iter().map(|it| cluster.insert(leader, it))) => panic!("{outcomes:?}"),
        () = overtake => {}
    }
    (1..=6).for_each(|node| world.crash(node));
    world.heal();

    let envs = survivors.map(|node| world.start(node));
    let founding = initial_placement(&cluster.config.node(1).founders, None).unwrap();
    let plan = || {
        let reports = envs.each_ref().map(|env| recovery::inspect(env).unwrap().unwrap());
        recovery::Plan::new(&reports, &founding, "recovered").unwrap()
    };
    let first = plan();
    if is_cut_short {
        first.apply(&envs[0]).unwrap();
    }
    let plan = plan();
    assert_eq!(plan.commit, first.commit);
    assert!(plan.newest_seen > plan.commit, "it says that something is lost");
    let mut nodes = Vec::new();
    for env in envs {
        plan.apply(&env).unwrap();
        let config = NodeConfig { cluster: "recovered".into(), ..cluster.config.node(env.node) };
        nodes.push(Node::start(env, config).await.unwrap());
    }
    sleep(Duration::from_secs(10)).await;

    let (layout, at) = (nodes[0].log().layout(), nodes[0].log().read_commit().await.unwrap().commit);
    let mut snapshots = Vec::new();
    for (shard, node) in layout.placement.shards().iter().zip(&nodes) {
        snapshots.push(node.replicas().snapshot(shard.id, at).await.unwrap());
    }
    assert_eq!(read_graph(&layout, at, &snapshots).unwrap(), triples("kept").into_iter().collect());
}
