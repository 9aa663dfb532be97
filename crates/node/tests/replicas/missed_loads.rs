//! Replicas that bulk loads go on without.

use std::collections::BTreeSet;
use std::time::Duration;

use hexad_log::{LoadId, LoadOutcome, LoadRecord, LoadStep, Staged};
use hexad_model::{Commit, Error, Id, NodeId, Order, ShardId};
use hexad_node::load::{Call, Upload};
use hexad_node::testing::{TestCluster, TestConfig};
use hexad_runtime::sim::World;
use hexad_store::RunWriter;
use tokio::time::{sleep, timeout};

use crate::for_each_seed;
use crate::lagging_zone::{forgetful, write};
use crate::two_zones::zones_that_recover;

const SECOND: Duration = Duration::from_secs(1);
const SHARD: ShardId = ShardId::ALL;
/// The node that is left out.
const SLOW: NodeId = 3;

/// Three nodes with one shard, which takes about half a minute to copy.
async fn start(world: &World) -> TestCluster {
    let mut config = forgetful(TestConfig { shards: Some(1), ..TestConfig::new(3) });
    config.settings.copy_bytes_per_second = 1500;
    let cluster = TestCluster::start_with(world, config).await;
    write(&cluster, 0..40).await;
    cluster
}

/// Commits a load of `quads` quads in two files, which only nodes 1 and 2 get, although `holders` are said to.
async fn load(cluster: &TestCluster, quads: u64, holders: &[NodeId]) -> Commit {
    load_on(cluster, quads, &[1, 2], holders).await
}

async fn load_on(cluster: &TestCluster, quads: u64, receivers: &[NodeId], holders: &[NodeId]) -> Commit {
    let (node, random) = (cluster.node(1), cluster.world.random());
    let opened = LoadRecord::Open { token: random.u64() }.answer(&node).await;
    let Ok(LoadOutcome::Done(load)) = opened else { panic!("{opened:?}") };
    let files = [("spo", Order::Spo), ("sop", Order::Sop)];
    for (name, order) in files {
        let mut run = RunWriter::new(Vec::new(), order);
        for number in 1..=quads {
            run.push([Id(load), Id(number), Id(1 + random.below(1 << 40)), Id(0)]).unwrap();
        }
        let run = run.finish().unwrap();
        for &holder in receivers {
            let mut upload = Upload::begin(&cluster.node(holder), load, SHARD, name, 0).await.unwrap();
            upload.append(run.clone().into()).await.unwrap();
            upload.finish().await.unwrap();
        }
    }
    let step = async |step| LoadRecord::Step(load, step).answer(&node).await;
    step(LoadStep::PinHubs(Vec::new())).await.unwrap();
    let files = files.map(|(name, _)| name.to_owned()).into();
    let staged = Staged { shard: SHARD, files, holders: holders.into(), offered_after: load };
    loop {
        match step(LoadStep::Commit(vec![staged.clone()])).await {
            Ok(LoadOutcome::Committed(commit)) => return commit,
            Ok(LoadOutcome::Wait(_)) => sleep(SECOND).await,
            other => panic!("{other:?}"),
        }
    }
}

/// The folders of the slow node's shard. Each copy makes a new one.
fn folders(world: &World) -> BTreeSet<String> {
    let files = world.disk(SLOW).files();
    let in_shards = files.iter().filter_map(|file| file.strip_prefix("shards/")?.split('/').next());
    in_shards.map(|folder| folder.trim_end_matches(".part").to_owned()).collect()
}

fn staged(world: &World, node: NodeId) -> Vec<String> {
    world.disk(node).files().into_iter().filter(|file| file.starts_with("loads/")).collect()
}

/// Waits until the slow node has `commit`, and checks that it has all that the others have, durably.
async fn assert_caught_up(cluster: &TestCluster, commit: Commit) {
    let has_it = || cluster.node(SLOW).replicas().applied(SHARD) >= Some(commit);
    cluster.wait_until("the slow node has the load", has_it).await;
    cluster.wait_ready().await;
    let at = cluster.insert(1, &[["<a", "<p", "<b"]]).await.unwrap();
    let quads = async |node| {
        cluster.node(node).replicas().snapshot(SHARD, at).await.unwrap().quads_after(None, 1 << 20).unwrap()
    };
    assert_eq!(quads(SLOW).await, quads(1).await);
    cluster.wait_until("no file is staged", || (1..=3).all(|it| staged(&cluster.world, it).is_empty())).await;
    assert_eq!(zones_that_recover(cluster, commit).len(), 3);
}

#[test]
fn a_replica_that_does_not_merge_holds_up_no_load_and_takes_no_more_runs_than_it_can_hold() {
    check_that_the_last_zone_holds_up_no_load(4);
}

#[test]
fn nor_does_one_of_only_three() {
    check_that_the_last_zone_holds_up_no_load(3);
}

fn check_that_the_last_zone_holds_up_no_load(zones: NodeId) {
    for_each_seed(async |world| {
        let mut config =
            TestConfig { shards: Some(1), zones: zones as _, ..TestConfig::with_three_voters(zones) };
        config.settings.piece_bytes_min = 1 << 20;
        let (cluster, all) = (TestCluster::start_with(world, config).await, Vec::from_iter(1..=zones));
        // The file of one load fits, and that of a merge does not.
        world.disk(zones).set_file_bytes_max(Some(40_000));
        let mut commit = 0;
        for number in 0..70 {
            let committed = timeout(60 * SECOND, load_on(&cluster, 3_000, &all, &all)).await;
            commit = committed.unwrap_or_else(|_| panic!("load {number} waits"));
        }
        sleep(5 * SECOND).await;
        let slow = cluster.node(zones);
        assert!((40..60).contains(&slow.replicas().longest_list()), "{}", slow.replicas().longest_list());
        assert!(slow.replicas().applied(SHARD) < Some(commit));
        world.disk(zones).set_file_bytes_max(None);
        cluster.wait_until("it has caught up", || slow.replicas().applied(SHARD) >= Some(commit)).await;
    });
}

#[test]
fn a_replica_that_misses_every_load_while_it_copies_needs_only_one_copy() {
    for_each_seed(async |world| {
        let cluster = start(world).await;
        world.kill(SLOW);
        sleep(3 * SECOND).await;
        load(&cluster, 20, &[1, 2]).await;
        cluster
            .wait_until("a dead node is given up", || (1..=2).all(|it| staged(world, it).is_empty()))
            .await;

        let (before, mut made) = (folders(world), BTreeSet::new());
        cluster.restart(SLOW).await.unwrap();
        sleep(SECOND).await;
        let mut commit = 0;
        for _ in 0..40 {
            commit = load(&cluster, 20, &[1, 2]).await;
            sleep(3 * SECOND).await;
            made.extend(folders(world).difference(&before).cloned());
        }
        assert_eq!(made.len(), 1, "{made:?}");
        assert!(cluster.node(SLOW).is_ready());
        assert_caught_up(&cluster, commit).await;
    });
}

#[test]
fn a_replica_that_was_frozen_during_a_load_copies_nothing() {
    for_each_seed(async |world| {
        let cluster = start(world).await;
        let (before, mut commit) = (folders(world), 0);
        for _ in 0..3 {
            world.pause(SLOW);
            sleep(3 * SECOND).await;
            commit = load(&cluster, 500, &[1, 2]).await;
            sleep(5 * SECOND).await;
            world.resume(SLOW);
            sleep(10 * SECOND).await;
        }
        assert_eq!(folders(world), before);
        assert_caught_up(&cluster, commit).await;
    });
}

#[test]
fn no_write_relies_on_a_replica_while_it_fetches_files_even_if_the_load_counted_it() {
    for holders in [&[1, 2][..], &[1, 2, SLOW]] {
        for_each_seed(async |world| {
            let cluster = start(world).await;
            let commit = load(&cluster, 4000, holders).await;
            sleep(2 * SECOND).await;
            world.kill(2);
            sleep(3 * SECOND).await;
            let refusal = cluster.insert(1, &[["<refused", "<p", "<b"]]).await.unwrap_err();
            assert!(refusal.to_string().contains("zone3 has no complete replica"), "{refusal}");
            cluster.restart(2).await.unwrap();
            assert_caught_up(&cluster, commit).await;
        });
    }
}

#[test]
fn a_fetch_survives_a_crash_and_takes_no_damaged_file() {
    for damaged in [1, 2] {
        for_each_seed(async |world| {
            let cluster = start(world).await;
            let before = folders(world);
            let commit = load(&cluster, 1000, &[1, 2]).await;
            sleep(world.random().duration(SECOND, 6 * SECOND)).await;
            world.crash(SLOW);
            for file in staged(world, damaged) {
                // The file is replaced and not edited, since the store's run is a link to it and must stay sound.
                let disk = cluster.node(damaged).env().disk.clone();
                let mut bytes = disk.read(&file).unwrap().unwrap();
                bytes[100] ^= 1;
                disk.write_atomically(&file, &bytes).unwrap();
            }
            cluster.restart(SLOW).await.unwrap();
            assert_caught_up(&cluster, commit).await;
            assert_eq!(folders(world), before);
        });
    }
}

#[test]
fn files_are_not_kept_for_a_peer_on_a_disk_that_is_nearly_full() {
    for_each_seed(async |world| {
        let cluster = start(world).await;
        world.kill(SLOW);
        sleep(3 * SECOND).await;
        load(&cluster, 4000, &[1, 2]).await;
        sleep(2 * SECOND).await;
        world.disk(1).set_capacity(Some(world.disk(1).used_bytes() + (100 << 10)));
        sleep(5 * SECOND).await;
        assert_eq!((staged(world, 1).len(), staged(world, 2).len()), (0, 2));
    });
}

pub fn staged_loads(world: &World, node: NodeId) -> BTreeSet<LoadId> {
    staged(world, node).iter().filter_map(|file| file.split('/').nth(1)?.parse().ok()).collect()
}

#[test]
fn a_replica_that_is_always_some_loads_behind_removes_the_files_that_it_has_adopted() {
    for_each_seed(async |world| {
        let cluster = start(world).await;
        let (mut commits, mut most_staged) = (Vec::new(), 0);
        for _ in 0..60 {
            commits.push(load(&cluster, 200, &[1, 2]).await);
            // The next load comes as soon as the replica is only two behind.
            let due = commits.iter().rev().nth(2).copied();
            cluster.wait_until("it follows", || cluster.node(SLOW).replicas().applied(SHARD) >= due).await;
            most_staged = most_staged.max(staged_loads(world, SLOW).len());
        }
        assert!(most_staged <= 10, "the files of {most_staged} loads");
        assert_caught_up(&cluster, commits[59]).await;
    });
}

/// After a restart, a node cannot tell whether a replica without a store had adopted them.
#[test]
fn kept_files_go_after_a_restart_once_a_damaged_replica_is_whole_again() {
    for_each_seed(async |world| {
        let cluster = start(world).await;
        world.disk(SLOW).stall(true);
        let commit = load(&cluster, 4000, &[1, 2]).await;
        sleep(30 * SECOND).await;
        world.crash(1);
        assert_eq!(staged_loads(world, 1).len(), 1);
        let files = world.disk(1).files();
        let mut manifests = files.iter().filter(|it| it.starts_with("shards/") && it.contains("manifest"));
        assert!(world.disk(1).corrupt(manifests.next().unwrap()));
        world.disk(SLOW).stall(false);
        cluster.restart(1).await.unwrap();
        // This also waits until no node has a staged file.
        assert_caught_up(&cluster, commit).await;
    });
}

#[test]
fn kept_files_make_way_for_the_copy_of_a_damaged_replica() {
    for_each_seed(async |world| {
        let cluster = start(world).await;
        // It answers, but applies nothing.
        world.disk(SLOW).stall(true);
        load(&cluster, 4000, &[1, 2]).await;
        sleep(30 * SECOND).await;
        assert_eq!(staged_loads(world, 1).len(), 1);
        world.disk(1).set_capacity(Some(world.disk(1).used_bytes() + (10 << 10)));
        cluster.node(1).replicas().report_corrupt(SHARD, &Error::Corrupt("a bad checksum".into()));
        sleep(10 * SECOND).await;
        assert_eq!(staged_loads(world, 1), BTreeSet::new());
    });
}
