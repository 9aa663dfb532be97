//! Going on from the folders of one zone.

use std::time::Duration;

use futures::future::join_all;
use hexad_node::testing::{TestCluster, TestConfig};
use hexad_node::{Node, recovery};
use hexad_runtime::sim::World;
use tokio::time::sleep;

use crate::audit::{Triple, read_graph};
use crate::for_each_seed;

/// A folder where the file of the terms is written first.
const OBSTACLE: &str = "log/terms.tmp";

/// Enough triples to be on every shard.
fn triples(name: &str) -> Vec<Triple> {
    (0..20).map(|number| [format!("<{name}{number}"), "<p".into(), format!("<of/{name}{number}")]).collect()
}

/// The survivor's log ends in entries that were never committed. Its neighbour has applied the commits that
/// took their numbers, so replaying them would leave the two shards with halves of different writes.
#[test]
fn the_last_entries_of_a_deposed_leader_are_not_replayed() {
    for_each_seed(async |world| recover_from_a_deposed_leaders_zone(world, Twist::None).await);
}

#[test]
fn a_recovery_that_was_cut_short_goes_on_from_the_same_commit() {
    for_each_seed(async |world| recover_from_a_deposed_leaders_zone(world, Twist::CutShort).await);
}

#[test]
fn a_feed_tells_a_replica_of_a_term_that_it_missed() {
    for_each_seed(async |world| {
        recover_from_a_deposed_leaders_zone(world, Twist::MissedTerm { is_trimmed: false }).await
    });
}

#[test]
fn a_copy_tells_a_replica_of_a_term_that_it_missed() {
    for_each_seed(async |world| {
        recover_from_a_deposed_leaders_zone(world, Twist::MissedTerm { is_trimmed: true }).await
    });
}

#[test]
fn a_replica_syncs_nothing_of_a_term_whose_start_is_not_saved() {
    for_each_seed(async |world| recover_from_a_deposed_leaders_zone(world, Twist::UnsavedTerm).await);
}

#[derive(Clone, Copy, PartialEq)]
enum Twist {
    None,
    CutShort,
    /// The neighbour is down for the whole of the next term.
    MissedTerm {
        is_trimmed: bool,
    },
    /// The neighbour can write every file but that of the terms.
    UnsavedTerm,
}

async fn recover_from_a_deposed_leaders_zone(world: &World, twist: Twist) {
    let mut config = TestConfig::with_three_voters(6);
    if twist == (Twist::MissedTerm { is_trimmed: false }) {
        config.settings.log_retained_bytes = 64 << 20;
    }
    let cluster = TestCluster::start_with(world, config).await;
    cluster.insert(1, &triples("kept")).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    let leader = cluster.leader().unwrap();
    let (neighbour, outsider) = (leader + 3, leader % 3 + 4);
    let survivors = [leader, neighbour];
    (1..=3).filter(|&voter| voter != leader).for_each(|voter| world.cut(leader, voter));
    let (stray, cluster) = (["a", "b", "c"].map(triples), &cluster);
    let overtake = async {
        sleep(Duration::from_millis(200)).await;
        world.isolate(leader);
        match twist {
            Twist::MissedTerm { .. } => world.kill(neighbour),
            Twist::UnsavedTerm => cluster.node(neighbour).env().disk.create_dir(OBSTACLE).unwrap(),
            Twist::None | Twist::CutShort => {}
        }
        for name in ["x", "y", "z", "w"] {
            cluster.insert(outsider, &triples(name)).await.unwrap();
        }
        if let Twist::MissedTerm { is_trimmed } = twist {
            for round in 0..if is_trimmed { 100 } else { 0 } {
                cluster.insert(outsider, &triples(&format!("filler{round}/"))).await.unwrap();
                sleep(Duration::from_millis(100)).await;
            }
            let status = || cluster.node(outsider).log().status();
            let missed = status();
            world.isolate(missed.leader.unwrap());
            sleep(Duration::from_secs(10)).await;
            world.rejoin(missed.leader.unwrap());
            cluster.wait_until("another term has begun", || status().term > missed.term).await;
            cluster.insert(outsider, &triples("v")).await.unwrap();
            cluster.restart(neighbour).await.unwrap();
        }
        sleep(Duration::from_secs(5)).await;
    };
    let strays = async {
        let outcomes = join_all(stray.iter().map(|it| cluster.insert(leader, it))).await;
        assert!(outcomes.iter().all(Result::is_err), "{outcomes:?}");
        std::future::pending().await
    };
    tokio::select! {
        biased;
        () = strays => {}
        () = overtake => {}
    }
    (1..=6).for_each(|node| world.crash(node));
    world.heal();

    let envs = survivors.map(|node| world.start(node));
    envs[1].disk.remove_dir(OBSTACLE).unwrap();
    let plan = || {
        let reports = envs.each_ref().map(|env| recovery::inspect(env).unwrap().unwrap());
        recovery::Plan::new(&reports).unwrap()
    };
    let first = plan();
    if twist == Twist::CutShort {
        first.apply(&envs[0]).unwrap();
    }
    let plan = plan();
    assert_eq!(plan.commit, first.commit);
    assert_eq!(plan.newest_seen > plan.commit, twist != Twist::UnsavedTerm, "whether something is lost");
    let mut nodes = Vec::new();
    for env in envs {
        plan.apply(&env).unwrap();
        let config = cluster.config.node(env.node);
        nodes.push(Node::start(env, config).await.unwrap());
    }
    sleep(Duration::from_secs(10)).await;

    let (layout, at) = (nodes[0].log().layout(), nodes[0].log().read_commit().await.unwrap().commit);
    let mut snapshots = Vec::new();
    for (shard, node) in layout.placement.shards().iter().zip(&nodes) {
        snapshots.push(node.replicas().snapshot(shard.id, at).await.unwrap());
    }
    // If no survivor holds anything of the next term, the old leader's entries are a history like any other.
    let replayed = stray.into_iter().flatten().filter(|_| twist == Twist::UnsavedTerm);
    assert_eq!(
        read_graph(&layout, at, &snapshots).unwrap(),
        triples("kept").into_iter().chain(replayed).collect()
    );
}
