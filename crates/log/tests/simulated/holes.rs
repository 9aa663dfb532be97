//! Logs that are all damaged, each in other places.

use hexad_log::LogConfig;
use hexad_model::NodeId;
use hexad_runtime::sim;
use tokio::time::sleep;

use crate::cluster::{Cluster, SECOND, assert_only_errors, insert, placement, quad};

const WRITES: u64 = 30;
const SNAPSHOT: &str = "log/voter/base";

/// Three voters whose logs are alike, and have several terms and segments.
async fn cluster_with_history(world: sim::World) -> Cluster {
    let config = LogConfig { segment_bytes: 1000, ..LogConfig::new(placement(3, 3)) };
    let mut cluster = Cluster::start_with(world, config, 128 << 20).await;
    for number in 0..WRITES {
        cluster.write(0, insert(number)).await;
        if number % 8 == 7 {
            cluster.restart(cluster.leader()).await;
            cluster.settle().await;
        }
    }
    sleep(SECOND).await;
    cluster
}

/// The file and the offset of each frame of a voter's log.
fn frames(cluster: &Cluster, node: NodeId) -> Vec<(String, usize)> {
    let mut frames = Vec::new();
    for (file, bytes) in cluster.world.disk(node).contents().iter().filter(|it| it.0.ends_with(".segment")) {
        let starts = (0..bytes.len()).filter(|&at| bytes[at..].starts_with(b"\xF8hxl"));
        frames.extend(starts.map(|start| (file.clone(), start)));
    }
    frames
}

/// Flips a bit in the header or the body of each of the frames whose number `is_victim` picks.
fn damage(cluster: &Cluster, node: NodeId, is_victim: impl Fn(usize) -> bool) {
    for (_, (file, start)) in frames(cluster, node).into_iter().enumerate().filter(|it| is_victim(it.0)) {
        let at = start + cluster.world.random().below(34) as usize;
        cluster.world.disk(node).edit(file, |bytes| bytes[at] ^= 1);
    }
}

async fn restart_all(cluster: &mut Cluster) {
    (0..3).for_each(|node| cluster.world.crash(node));
    for node in 0..3 {
        cluster.restart(node).await;
    }
}

async fn assert_nothing_is_lost(cluster: &Cluster) {
    cluster.settle().await;
    cluster.write(0, insert(WRITES)).await;
    for node in 0..3 {
        assert_eq!(cluster.inserted(node).await, (0..=WRITES).map(quad).collect::<Vec<_>>());
    }
}

#[test]
fn voters_come_back_if_each_entry_is_intact_on_one_of_them() {
    for seed in sim::seeds(0..60) {
        println!("HEXAD_SEEDS={seed}");
        sim::run(seed, async |world| {
            let mut cluster = cluster_with_history(world).await;
            let (random, share) = (cluster.world.random(), [0.1, 0.3, 1.0][seed as usize % 3]);
            let keepers = Vec::from_iter(frames(&cluster, 0).iter().map(|_| random.below(3) as NodeId));
            for node in 0..3 {
                damage(&cluster, node, |frame| keepers[frame] != node && random.chance(share));
            }
            // Otherwise the scrub finds it, on one voter after the other.
            if seed % 2 == 0 {
                restart_all(&mut cluster).await;
            }
            sleep(90 * SECOND).await;
            assert_nothing_is_lost(&cluster).await;
        });
    }
}

#[test]
fn a_voter_that_has_lost_its_snapshot_still_lends_its_entries() {
    sim::run(1, async |world| {
        let mut cluster = cluster_with_history(world).await;
        cluster.world.disk(0).edit(SNAPSHOT, Vec::clear);
        [1, 2].into_iter().for_each(|node| damage(&cluster, node, |frame| frame == 5));
        restart_all(&mut cluster).await;
        assert_nothing_is_lost(&cluster).await;
    });
}

#[test]
fn a_flipped_bit_in_every_voters_snapshot_loses_nothing() {
    for seed in 0..10 {
        sim::run(seed, async |world| {
            let mut cluster = cluster_with_history(world).await;
            for _ in 0..2 {
                (0..3).for_each(|node| assert!(cluster.world.disk(node).corrupt(SNAPSHOT)));
                restart_all(&mut cluster).await;
                cluster.settle().await;
            }
            assert_nothing_is_lost(&cluster).await;
        });
    }
}

#[test]
fn a_mending_can_be_cut_short_at_any_write() {
    for writes in 0..80 {
        sim::run(writes, async |world| {
            let mut cluster = cluster_with_history(world).await;
            (0..3).for_each(|node| damage(&cluster, node, |frame| frame % 12 == 4 * node as usize + 1));
            restart_all(&mut cluster).await;
            sleep(SECOND).await;
            (0..3).for_each(|node| cluster.world.disk(node).stop_process_after(writes));
            sleep(30 * SECOND).await;
            restart_all(&mut cluster).await;
            assert_nothing_is_lost(&cluster).await;
        });
    }
}

#[test]
fn the_entries_behind_one_that_is_intact_nowhere_do_not_get_the_log_going() {
    sim::run(1, async |world| {
        let mut cluster = cluster_with_history(world).await;
        (0..3).for_each(|node| damage(&cluster, node, |frame| frame == 20 || frame == 3 + node as usize));
        restart_all(&mut cluster).await;
        sleep(60 * SECOND).await;
        assert_only_errors(&cluster, &[0, 1, 2]).await;
        assert!(cluster.log(0).status().problem.unwrap().contains("damaged on every voter"));
    });
}
