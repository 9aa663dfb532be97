//! A zone that has missed a purge, and in which a replica has moved away meanwhile.

use std::time::Duration;

use hexad_node::testing::{TestCluster, TestConfig};
use hexad_runtime::sim::World;
use tokio::time::sleep;

use crate::lagging_zone::{forgetful, recover, start_and_read, write, written};
use crate::two_zones::load_on;
use crate::{for_each_seed, purge};

/// Node 1, the zone's voter, stays down. Node 7 has taken node 4's shard by the time that node 4 is back.
/// The shard then moves back, unless node 7 is killed.
async fn return_to_a_retired_replica(world: &World, kills_successor: bool) -> TestCluster {
    let mut config = forgetful(TestConfig::with_three_voters(9));
    config.settings.log_retained_bytes = 64 << 20;
    config.settings.dead_after = Duration::from_secs(200);
    let cluster = TestCluster::start_with(world, config).await;
    let shard = cluster.layout().placement.shards_of(4).next().unwrap().clone();
    // With a load in it, the shard cannot be had from the log.
    load_on(&cluster, shard.id, shard.serving().collect()).await.unwrap();
    let ghosts = String::from_iter((0..30).map(|number| format!("<a> <b> 'ghost{number}' . ")));
    for verb in ["INSERT", "DELETE"] {
        purge::update(&cluster.node(2), &format!("{verb} DATA {{ {ghosts} }}")).await.unwrap();
    }
    write(&cluster, 0..10).await;
    world.kill(4);
    sleep(Duration::from_secs(150)).await;
    [1, 7].into_iter().for_each(|node| world.kill(node));
    write(&cluster, 10..15).await;
    // The purge is about to trim the log.
    let _pin = cluster.node(2).log().pin(shard.id, 0);
    cluster.node(2).begin_purge(purge::deadline()).await.unwrap();
    let layout = || cluster.node(2).log().layout();
    cluster.wait_until("terms are erased", || layout().purge.erased_at > 0).await;
    cluster.launch(7).await.unwrap();
    cluster.wait_until("the shard has moved", || layout().placement.shards_of(4).count() == 0).await;
    if kills_successor {
        world.kill(7);
    }
    cluster.restart(4).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    cluster
}

#[test]
fn a_retired_replica_that_missed_a_purge_leaves_its_zone_able_to_recover() {
    for kills_successor in [true, false] {
        for_each_seed(async |world| {
            let cluster = return_to_a_retired_replica(world, kills_successor).await;
            recover(&cluster, &[1, 4, 7]);
            assert_eq!(start_and_read(&cluster, &[1, 4, 7]).await, written(0..10));
        });
    }
}

#[test]
fn a_purge_ends_and_takes_the_text_from_a_retired_replica_once_its_zone_is_back() {
    for kills_successor in [true, false] {
        for_each_seed(async |world| {
            let cluster = return_to_a_retired_replica(world, kills_successor).await;
            let has_ghosts = || {
                let mut files = world.disk(4).contents().into_values();
                files.any(|bytes| bytes.windows(5).any(|it| it == b"ghost"))
            };
            assert!(has_ghosts());
            for node in [1, 7] {
                cluster.launch(node).await.unwrap();
            }
            cluster.wait_until("the text is gone", || !has_ghosts()).await;
            cluster.wait_until("the purge has ended", || cluster.layout().purge.has_ended()).await;
        });
    }
}
