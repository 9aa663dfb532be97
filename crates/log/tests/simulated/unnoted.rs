//! An entry that a member has been fed, but that no voter has yet noted as committed, and that is then damaged.

use std::time::Duration;

use hexad_log::{LogConfig, Record};
use hexad_model::NodeId;
use hexad_runtime::sim;
use tokio::time::sleep;

use crate::cluster::{ALL_BUCKETS, Cluster, SECOND, assert_only_errors, followers, insert, placement, quad};

/// It is retiring, so it still serves, and a cold start does not wait for it.
const MEMBER: NodeId = 3;

fn last_segment(cluster: &Cluster, node: NodeId) -> (String, usize) {
    let files = cluster.world.disk(node).contents().into_iter();
    files.map(|(file, bytes)| (file, bytes.len())).rfind(|(file, _)| file.ends_with(".segment")).unwrap()
}

/// Cuts the voters' power once the member has an entry, and gives its holders, the leader first. No disk has done a job since the one
/// that wrote the entry, one follower has never had it, and the member is cut off.
async fn cut_power_once_fed(world: sim::World) -> (Cluster, NodeId, NodeId) {
    let mut founding = placement(4, 3);
    founding.draining.insert(MEMBER);
    let cluster = Cluster::start_with(world, LogConfig::new(founding), 128 << 20).await;
    let before = cluster.write(0, insert(0)).await;
    sleep(SECOND).await;
    let (leader, [holder, absent]) = (cluster.leader(), followers(&cluster));
    cluster.world.fix_delay(Duration::from_millis(5));
    cluster.world.isolate(absent);

    let stall_after_entry = async |node| {
        let old = last_segment(&cluster, node);
        while last_segment(&cluster, node) == old {
            sleep(Duration::from_millis(1)).await;
        }
        cluster.world.disk(node).stall(true);
    };
    let is_fed = async {
        let mut feed = cluster.log(MEMBER).follow(ALL_BUCKETS, before);
        while feed.next().await.unwrap().events.is_empty() {}
    };
    tokio::select! {
        biased;
        _ = async { tokio::join!(stall_after_entry(leader), stall_after_entry(holder), is_fed) } => {}
        outcome = cluster.append(leader, Record::Write(insert(1))) => panic!("{outcome:?}"),
    }
    cluster.world.isolate(MEMBER);
    cluster.world.rejoin(absent);
    for node in 0..3 {
        cluster.world.crash(node);
        cluster.world.disk(node).stall(false);
    }
    (cluster, leader, holder)
}

fn damage_last_entry(cluster: &Cluster, node: NodeId) {
    cluster.world.disk(node).edit(last_segment(cluster, node).0, |bytes| *bytes.last_mut().unwrap() ^= 1);
}

#[test]
fn the_log_does_not_go_on_without_an_entry_that_a_member_was_fed() {
    for (seed, is_leaders_disk_lost) in (0..8).zip([false, true].into_iter().cycle()) {
        sim::run(seed, async |world| {
            let (mut cluster, leader, holder) = cut_power_once_fed(world).await;
            damage_last_entry(&cluster, holder);
            damage_last_entry(&cluster, leader);
            if is_leaders_disk_lost {
                cluster.world.disk(leader).wipe();
                (cluster.config.is_folder_new, cluster.config.replaces_lost_disk) = (true, true);
            }
            for node in 0..3 {
                cluster.restart(node).await;
            }
            sleep(10 * SECOND).await;
            assert_only_errors(&cluster, &[holder]).await;
            assert!(cluster.log(holder).status().problem.unwrap().contains("damaged on every voter"));
        });
    }
}

#[test]
fn the_log_waits_for_an_absent_leader_that_has_the_last_sound_copy_of_it() {
    for seed in 0..4 {
        sim::run(seed, async |world| {
            let (mut cluster, leader, holder) = cut_power_once_fed(world).await;
            damage_last_entry(&cluster, holder);
            for node in (0..3).filter(|&node| node != leader) {
                cluster.restart(node).await;
            }
            assert_only_errors(&cluster, &[holder]).await;
            cluster.restart(leader).await;
            cluster.world.heal();
            cluster.settle().await;
            assert_eq!(cluster.inserted(MEMBER).await, [quad(0), quad(1)]);
        });
    }
}
