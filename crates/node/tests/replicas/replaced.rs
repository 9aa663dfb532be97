//! Two processes with one node's number: the one that started later is the node, and the other stops.

use std::time::Duration;

use hexad_model::NodeId;
use hexad_node::testing::{TestCluster, TestConfig, count_rows, try_count_rows};
use hexad_node::{Bootstrap, PlacementOrder};
use hexad_runtime::sim::{DiskImage, World};
use tokio::time::{Instant, sleep, timeout};

use crate::for_each_seed;

const LONG: Duration = Duration::from_secs(20);

async fn write(cluster: &TestCluster, node: NodeId, name: &str) -> bool {
    cluster.insert(node, &[[format!("<x:/{name}"), "<x:/p".into(), "<x:/o".into()]]).await.is_ok()
}

/// Starts node `id` on another machine. Unless it `has_moved`, that machine takes over the old one's address.
async fn start_elsewhere(cluster: &TestCluster, id: NodeId, has_moved: bool) {
    let mut config = cluster.config.node(id);
    if has_moved {
        config.me.peer_address = "elsewhere:1".into();
    }
    cluster.world.set_address(id, &config.me.peer_address);
    cluster.start_node(&Bootstrap::new(cluster.world.start(id), config)).await.unwrap();
    cluster.wait_ready().await;
}

async fn freeze_and_replace(world: &World, has_moved: bool, is_copy: bool, is_clock_behind: bool) {
    let cluster = TestCluster::start(world, 3).await;
    assert!(write(&cluster, 1, "first").await);
    let (id, first) = (cluster.leader().unwrap(), cluster.node(cluster.leader().unwrap()));
    let (with_old, with_new) = (id % 3 + 1, (id + 1) % 3 + 1);
    world.set_address(id, &first.config().me.peer_address);
    world.pause(id);
    let disk = if is_copy { world.disk(id).image() } else { DiskImage::default() };
    let old = world.replace_machine(id);
    world.disk(id).restore(&disk);
    if is_clock_behind {
        world.turn_back_clocks();
    }
    start_elsewhere(&cluster, id, has_moved).await;

    // Each of the two processes would be a majority with one other voter.
    [id, with_new].into_iter().for_each(|node| world.pause(node));
    old.set_paused(false);
    sleep(LONG).await;
    assert!(!write(&cluster, with_old, "second").await, "the old process has helped to commit a write");
    let reason = timeout(LONG, first.env().halted()).await.expect("the old process stops").to_string();
    assert!(reason.contains(&format!("another process has started as node {id}")), "{reason}");

    world.pause(with_old);
    [id, with_new].into_iter().for_each(|node| world.resume(node));
    sleep(LONG).await;
    assert!(write(&cluster, with_new, "third").await);
    world.resume(with_old);
    cluster.wait_ready().await;
    for node in 1..=3 {
        assert_eq!(count_rows(&cluster.node(node), "?s <p> ?o").await, 2);
    }
}

#[test]
fn a_frozen_voter_that_was_replaced_counts_for_nothing_when_it_wakes_and_stops() {
    for case in 0..8 {
        for_each_seed(async |world| {
            freeze_and_replace(world, case & 1 > 0, case & 2 > 0, case & 4 > 0).await
        });
    }
}

#[test]
fn a_frozen_node_without_a_vote_that_was_replaced_stops_when_it_wakes() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start_with(world, TestConfig::with_three_voters(6)).await;
        world.set_address(5, &cluster.config.member(5).peer_address);
        world.pause(5);
        let old = world.replace_machine(5);
        start_elsewhere(&cluster, 5, true).await;
        old.set_paused(false);
        cluster.wait_until("the old process stops", || !old.is_running()).await;
        assert!(write(&cluster, 5, "first").await);
    });
}

#[test]
fn a_node_registers_again_if_the_process_that_it_replaced_is_registered_late() {
    for id in [3, 5] {
        for_each_seed(async |world| {
            let cluster = TestCluster::start_with(world, TestConfig::with_three_voters(6)).await;
            let old = cluster.config.member(id);
            world.kill(id);
            start_elsewhere(&cluster, id, true).await;
            let address =
                || cluster.node(1).log().layout().placement.member(id).unwrap().peer_address.clone();
            cluster.wait_until("it has registered", || address() == "elsewhere:1").await;

            // As a peer does that the old process, frozen while it started, asks for an introduction when it wakes.
            cluster.node(1).order(&PlacementOrder::Add(old), Instant::now() + LONG).await.unwrap();
            sleep(LONG).await;
            assert_eq!(address(), "elsewhere:1");
            cluster.wait_ready().await;
            assert!(write(&cluster, id, "first").await);
        });
    }
}

/// The replaced process is half of the voters, and has been running all along. Only node 3 knows better.
#[test]
fn a_replaced_process_and_an_old_copy_wait_for_the_other_members() {
    for_each_seed(async |world| {
        let config = TestConfig { zones: 2, shards: Some(1), ..TestConfig::new(3) };
        let cluster = TestCluster::start_with(world, config).await;
        assert!(write(&cluster, 1, "first").await);
        world.set_address(1, &cluster.config.member(1).peer_address);
        world.pause(1);
        // So that no connection tells the old process of its successor.
        (2..=3).for_each(|id| world.crash(id));
        let images = [1, 2].map(|id| world.disk(id).image());
        let old = world.replace_machine(1);
        world.disk(1).restore(&images[0]);
        for id in 2..=3 {
            cluster.launch(id).await.unwrap();
        }
        start_elsewhere(&cluster, 1, true).await;
        assert!(write(&cluster, 2, "second").await);

        (1..=3).for_each(|id| world.crash(id));
        world.disk(2).restore(&images[1]);
        old.set_paused(false);
        cluster.launch(2).await.unwrap();
        sleep(LONG).await;
        let refusal = try_count_rows(&cluster.node(2), "?s <p> ?o").await.unwrap_err().to_string();
        assert!(refusal.contains("waits for node 3"), "{refusal}");

        old.kill();
        cluster.launch(3).await.unwrap();
        start_elsewhere(&cluster, 1, true).await;
        assert_eq!(count_rows(&cluster.node(2), "?s <p> ?o").await, 2);
    });
}
