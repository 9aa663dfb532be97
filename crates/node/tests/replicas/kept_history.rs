//! A node discards nothing that its zone's base has not passed, however short of disk it is.

use std::time::Duration;

use hexad_model::Error;
use hexad_node::ReplicaState;
use hexad_node::testing::{TestCluster, TestConfig};
use hexad_runtime::sim::World;
use tokio::time::sleep;

use crate::for_each_seed;
use crate::lagging_zone::{ZONE, forgetful, miss_a_purge, recover, start_and_read, write, written};

/// Both nodes of the first zone are down. Rounds 5 to 9 of the second shard are only in node 1's log, and the other zones
/// have trimmed theirs far beyond it.
async fn zone_behind_the_log(world: &World) -> TestCluster {
    let cluster = TestCluster::start_with(world, forgetful(TestConfig::with_three_voters(6))).await;
    write(&cluster, 0..5).await;
    world.kill(4);
    write(&cluster, 5..10).await;
    world.kill(1);
    write(&cluster, 10..100).await;
    cluster
}

fn has_file(world: &World, part_of_name: &str) -> bool {
    world.disk(1).files().iter().any(|file| file.contains(part_of_name))
}

async fn wait_for_raft_snapshot(cluster: &TestCluster) {
    let log = cluster.node(1).log().clone();
    cluster
        .wait_until("node 1 votes", || {
            log.logged_writes().and_then(|it| it.intact()).is_some() && !log.status().is_abstaining
        })
        .await;
    sleep(Duration::from_secs(2)).await;
}

async fn assert_zone_recovers_its_writes(cluster: &TestCluster) {
    cluster.world.disk(1).set_capacity(None);
    // Or the power cut might bring back a file that has been removed.
    cluster.world.start(1).disk.sync_dir("log/voter").unwrap();
    recover(cluster, &ZONE);
    assert_eq!(start_and_read(cluster, &ZONE).await, written(0..10));
}

/// The leader has heard from the lost nodes up to the moment in which the disk fills.
#[test]
fn a_full_disk_keeps_its_replaced_segments_once_the_other_copies_are_gone() {
    for lost in [&[5, 6][..], &[2, 3, 5, 6]] {
        for pause_ms in [0, 500, 4500] {
            for_each_seed(async |world| {
                let cluster = zone_behind_the_log(world).await;
                cluster.restart(1).await.unwrap();
                wait_for_raft_snapshot(&cluster).await;
                lost.iter().for_each(|&node| world.kill(node));
                sleep(Duration::from_millis(pause_ms)).await;
                world.disk(1).set_capacity(Some(world.disk(1).used_bytes()));
                sleep(Duration::from_secs(30)).await;
                assert_zone_recovers_its_writes(&cluster).await;
            });
        }
    }
}

#[test]
fn a_raft_snapshot_takes_no_entries_from_a_short_disk_while_the_other_copies_are_gone() {
    for free_bytes in [0, 10 << 20, 20 << 20] {
        for_each_seed(async |world| {
            let cluster = zone_behind_the_log(world).await;
            [5, 6].into_iter().for_each(|node| world.kill(node));
            world.disk(1).set_capacity(Some(world.disk(1).used_bytes() + free_bytes));
            cluster.restart(1).await.unwrap();
            sleep(Duration::from_secs(30)).await;
            assert_zone_recovers_its_writes(&cluster).await;
        });
    }
}

/// On the full disk, the Raft snapshot itself has to wait for that room.
#[test]
fn a_short_disk_gives_up_its_replaced_segments_once_two_other_zones_stand_in() {
    for free_bytes in [0, 10 << 20] {
        for_each_seed(async |world| {
            let cluster = zone_behind_the_log(world).await;
            let first = world.disk(1).files().into_iter().find(|file| file.ends_with(".segment")).unwrap();
            world.disk(1).set_capacity(Some(world.disk(1).used_bytes() + free_bytes));
            let node = cluster.restart(1).await.unwrap();
            let last_needed = cluster.node(4).status().replicas[0].applied;
            cluster.wait_until("the old log is gone", || !has_file(world, &first)).await;
            assert!(node.log().standing().base > last_needed, "the log still counts on those entries");
            wait_for_raft_snapshot(&cluster).await;
            assert!(has_file(world, "log/voter/base") && !has_file(world, ".replaced-by-"));

            world.disk(1).set_capacity(None);
            world.kill(3);
            let outcome = cluster.insert(2, &Vec::from_iter(written(100..101))).await;
            assert!(outcome.is_err(), "a zone that has given up a shard's history counts for it");
        });
    }
}

#[test]
fn segments_that_are_set_aside_outlast_a_raft_snapshot_until_their_zone_has_passed_them() {
    for is_zone_lost in [true, false] {
        for_each_seed(async |world| {
            let cluster = zone_behind_the_log(world).await;
            world.start(1).disk.remove("log/voter/base").unwrap();
            cluster.restart(1).await.unwrap();
            wait_for_raft_snapshot(&cluster).await;
            sleep(Duration::from_secs(20)).await;
            if is_zone_lost {
                assert_zone_recovers_its_writes(&cluster).await;
            } else {
                cluster.restart(4).await.unwrap();
                cluster.wait_until("they are gone", || !has_file(world, ".damaged")).await;
            }
        });
    }
}

async fn restart_last_replica(cluster: &TestCluster) {
    let node = cluster.restart(4).await.unwrap();
    let is_current = || node.status().replicas.iter().any(|it| it.state == ReplicaState::Current);
    cluster.wait_until("the last replica has caught up", is_current).await;
}

/// Node 7's own shard is well, so only the leader can tell that the other zones no longer stand in.
#[test]
fn a_neighbours_full_disk_does_not_take_the_folder_of_a_last_replica_that_missed_a_purge() {
    for_each_seed(async |world| {
        let cluster = miss_a_purge(world, 9).await;
        world.disk(7).set_capacity(Some(world.disk(7).used_bytes()));
        tokio::join!(restart_last_replica(&cluster), cluster.restart(7)).1.unwrap();
        sleep(Duration::from_secs(30)).await;
        world.disk(7).set_capacity(None);
        sleep(Duration::from_secs(5)).await;
        recover(&cluster, &[1, 4, 7]);
        assert_eq!(start_and_read(&cluster, &[1, 4, 7]).await, written(0..10));
    });
}

/// The copy has the later generation, so it is the first that the replica tries.
#[test]
fn the_copy_that_a_replica_made_before_an_erasure_is_not_erased_after_a_quarantine() {
    for_each_seed(async |world| {
        let cluster = miss_a_purge(world, 6).await;
        restart_last_replica(&cluster).await;
        let (node, shard) = (cluster.node(4), cluster.layout().placement.shards()[1].id);
        let erased_at = cluster.layout().purge.erased_at;
        cluster.wait_until("the erasure is synced", || node.status().replicas[0].durable >= erased_at).await;
        node.replicas().report_corrupt(shard, &Error::Corrupt("a false alarm".into()));
        sleep(Duration::from_secs(30)).await;
        assert_eq!(node.status().replicas[0].state, ReplicaState::Current);
        assert_zone_recovers_its_writes(&cluster).await;
    });
}

#[test]
fn no_log_is_retained_for_a_replica_that_cannot_use_it_and_has_no_room_for_a_copy() {
    for_each_seed(async |world| {
        let cluster = zone_behind_the_log(world).await;
        cluster.restart(1).await.unwrap();
        sleep(Duration::from_secs(60)).await;
        let log_bytes = || cluster.node(2).log().status().disk_bytes;
        let retained_bytes = log_bytes();
        world.disk(4).set_capacity(Some(world.disk(4).used_bytes() + 4096));
        cluster.launch(4).await.unwrap();
        cluster.wait_until("the log is trimmed", || log_bytes() < retained_bytes / 2).await;
    });
}
