//! A node that its peers cannot dial is not ready.

use std::time::Duration;

use hexad_model::NodeId;
use hexad_node::Bootstrap;
use hexad_node::testing::{TestCluster, TestConfig};
use hexad_runtime::sim::World;
use tokio::time::sleep;

use crate::for_each_seed;

/// Restarts a node that does not lead, behind a firewall that stops those whom `is_kept_out` accepts by number and lead.
async fn stays_unready(world: &World, candidates: [NodeId; 2], is_kept_out: impl Fn(NodeId, bool) -> bool) {
    let cluster = TestCluster::start_with(world, TestConfig::with_three_voters(6)).await;
    let leader = cluster.leader().unwrap();
    let id = candidates.into_iter().find(|&id| id != leader).unwrap();
    world.kill(id);
    let kept_out = (1..=6).filter(|&peer| peer != id && is_kept_out(peer, peer == leader));
    kept_out.for_each(|peer| world.cut_calls(peer, id));
    cluster.launch(id).await.unwrap();
    for _ in 0..300 {
        sleep(Duration::from_millis(100)).await;
        assert!(!cluster.node(id).is_ready());
    }
    world.heal();
    cluster.wait_ready().await;
}

#[test]
fn a_voter_is_not_ready_until_every_running_voter_has_reached_it() {
    for_each_seed(async |world| stays_unready(world, [1, 2], |peer, leads| peer <= 3 && !leads).await);
}

#[test]
fn a_member_is_not_ready_until_the_leader_has_reached_it() {
    for_each_seed(async |world| stays_unready(world, [4, 5], |_, leads| leads).await);
}

#[test]
fn a_member_that_only_the_leader_reaches_is_not_ready() {
    for_each_seed(async |world| stays_unready(world, [4, 5], |_, leads| !leads).await);
}

#[test]
fn a_silent_zone_does_not_keep_a_node_unready() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start_with(world, TestConfig::with_three_voters(6)).await;
        [3, 6].into_iter().for_each(|id| world.isolate(id));
        cluster.launch(4).await.unwrap();
        cluster.wait_until("it is ready", || cluster.node(4).is_ready()).await;
    });
}

/// As when its own file has a wildcard, or the address behind a NAT.
#[test]
fn a_node_is_ready_if_its_peers_reach_it_at_the_address_in_their_own_files() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        let mut config = cluster.config.node(3);
        world.kill(3);
        world.set_address(3, &config.me.peer_address);
        config.me.peer_address = "0.0.0.0:1".into();
        cluster.start_node(&Bootstrap::new(world.start(3), config)).await.unwrap();
        cluster.wait_ready().await;
    });
}
