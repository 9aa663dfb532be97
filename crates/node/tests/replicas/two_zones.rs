//! A write or a load is acknowledged only when two zones could each recover it alone, and the cluster itself never takes
//! such a copy away.

use std::time::Duration;

use hexad_log::{IdempotencyKey, KeyState, LoadOutcome, LoadRecord, LoadStep, Staged};
use hexad_model::{Commit, Error, NodeId, Order, Result, ShardId};
use hexad_node::load::{Call, Upload};
use hexad_node::recovery::Plan;
use hexad_node::testing::{TestCluster, TestConfig, count_rows};
use hexad_node::{PlacementOrder, WriteRequest};
use hexad_runtime::sim::World;
use hexad_store::RunWriter;
use tokio::time::{Instant, sleep};

use crate::for_each_seed;
use crate::lagging_zone::{forgetful, recover, reports, start_and_read, write, written};

/// The zones of six nodes. The first node of each has the first shard, and the other the second.
const B: [NodeId; 2] = [2, 5];
const C: [NodeId; 2] = [3, 6];
const SECOND_SHARD: &str = "2048-4096";

/// A copy takes about a minute once `0..100` have been written.
fn with_slow_copies(config: TestConfig) -> TestConfig {
    let mut config = forgetful(config);
    config.settings.copy_bytes_per_second = 1500;
    config
}

/// Takes a bulk load of one empty file up to its commit. Only `holders` get the file.
pub async fn load_on(cluster: &TestCluster, shard: ShardId, holders: Vec<NodeId>) -> Result<LoadOutcome> {
    load_around(cluster, shard, holders, || ()).await
}

/// As [`load_on`], with a `fault` just before the commit.
pub async fn load_around(
    cluster: &TestCluster,
    shard: ShardId,
    holders: Vec<NodeId>,
    fault: impl FnOnce(),
) -> Result<LoadOutcome> {
    let opened =
        LoadRecord::Open { token: cluster.node(1).env().random.u64() }.answer(&cluster.node(1)).await;
    let Ok(LoadOutcome::Done(load)) = opened else { panic!("{opened:?}") };
    for &node in &holders {
        let mut upload = Upload::begin(&cluster.node(node), load, shard, "run", 0).await.unwrap();
        upload.append(RunWriter::new(Vec::new(), Order::Spo).finish().unwrap().into()).await.unwrap();
        upload.finish().await.unwrap();
    }
    let step = async |step| LoadRecord::Step(load, step).answer(&cluster.node(1)).await;
    step(LoadStep::PinHubs(Vec::new())).await.unwrap();
    fault();
    step(LoadStep::Commit(vec![Staged { shard, files: vec!["run".into()], holders, offered_after: load }]))
        .await
}

/// Cuts the power of every node, and gives the zones that could each recover `commit` alone.
pub fn zones_that_recover(cluster: &TestCluster, commit: Commit) -> Vec<String> {
    let mut members = cluster.layout().placement.members().to_vec();
    members.iter().for_each(|member| cluster.world.crash(member.id));
    members.sort_by(|a, b| a.zone.cmp(&b.zone));
    let able = members.chunk_by(|a, b| a.zone == b.zone).filter(|zone| {
        let reports = reports(cluster, &Vec::from_iter(zone.iter().map(|member| member.id))).unwrap();
        Plan::new(&reports).is_ok_and(|plan| plan.commit >= commit)
    });
    able.map(|zone| zone[0].zone.clone()).collect()
}

async fn write_round(cluster: &TestCluster, round: u32) -> Result<Commit> {
    cluster.insert(1, &Vec::from_iter(written(round..round + 1))).await
}

/// Takes zone B down. A write must then be refused in words that hold `reason`, and leave nothing. Reads go on.
async fn assert_refused_without_b(cluster: &TestCluster, reason: &str) {
    let rows = count_rows(&cluster.node(1), "?s ?p ?o").await;
    B.into_iter().for_each(|node| cluster.world.kill(node));
    sleep(Duration::from_secs(3)).await;
    let refusal = write_round(cluster, 999).await;
    assert!(matches!(&refusal, Err(Error::Unavailable(text)) if text.contains(reason)), "{refusal:?}");
    assert_eq!(count_rows(&cluster.node(1), "?s ?p ?o").await, rows);
}

/// Once zone C is ready, it takes a write together with zone A, and recovers that and all before it.
async fn assert_c_counts_when_ready(cluster: &TestCluster, rounds: u32) {
    sleep(Duration::from_secs(100)).await;
    cluster.wait_ready().await;
    write_round(cluster, rounds).await.unwrap();
    assert!(recover(cluster, &C).keeps_everything());
    assert_eq!(start_and_read(cluster, &C).await, written(0..rounds + 1));
}

async fn restart_and_vote(cluster: &TestCluster, nodes: &[NodeId]) {
    for &node in nodes {
        cluster.restart(node).await.unwrap();
    }
    cluster.wait_until("they can vote", || nodes.iter().all(|&it| cluster.node(it).status().can_vote)).await;
}

/// Node 6 is left down.
async fn cluster_whose_node_6_missed_a_load(world: &World) -> TestCluster {
    let cluster = TestCluster::start_with(world, with_slow_copies(TestConfig::with_three_voters(6))).await;
    write(&cluster, 0..100).await;
    world.kill(6);
    let outcome = load_on(&cluster, SECOND_SHARD.parse().unwrap(), vec![4, 5]).await;
    assert!(matches!(outcome, Ok(LoadOutcome::Committed(_))), "{outcome:?}");
    cluster
}

#[test]
fn a_zone_that_missed_a_load_counts_for_no_write_until_it_has_copied_the_shard() {
    // The node that misses the files has no vote. Its zone's voter has every entry throughout.
    for is_back in [true, false] {
        for_each_seed(async |world| {
            let cluster = cluster_whose_node_6_missed_a_load(world).await;
            if is_back {
                // Or it would fetch the files at once, as in the next test.
                let has_files = |node| world.disk(node).files().iter().any(|it| it.starts_with("loads/"));
                cluster.wait_until("the load's files have gone", || !has_files(4) && !has_files(5)).await;
                cluster.restart(6).await.unwrap();
            }
            assert_refused_without_b(&cluster, "zone3 has no complete replica of shard 2048-4096").await;
            if !is_back {
                cluster.restart(6).await.unwrap();
            }
            assert_c_counts_when_ready(&cluster, 100).await;
        });
    }
}

#[test]
fn a_zone_that_has_fetched_the_files_of_a_load_recovers_the_writes_that_it_counted_for() {
    for_each_seed(async |world| {
        let cluster = cluster_whose_node_6_missed_a_load(world).await;
        cluster.restart(6).await.unwrap();
        B.into_iter().for_each(|node| world.kill(node));
        sleep(Duration::from_secs(3)).await;
        write_round(&cluster, 100).await.unwrap();
        assert!(recover(&cluster, &C).keeps_everything());
        assert_eq!(start_and_read(&cluster, &C).await, written(0..101));
    });
}

/// How zone C comes to be copying.
#[derive(Debug, Clone, Copy)]
enum Gap {
    EmptyDisks,
    OldDisk,
    LongOutage,
    Damage,
}

async fn make_gap(world: &World, cluster: &TestCluster, gap: Gap) {
    let image = world.disk(6).image();
    if let Gap::LongOutage = gap {
        C.into_iter().for_each(|node| world.kill(node));
    }
    write(cluster, 0..100).await;
    match gap {
        Gap::EmptyDisks => C.into_iter().for_each(|node| {
            world.kill(node);
            world.disk(node).wipe();
        }),
        Gap::OldDisk => {
            world.kill(6);
            world.disk(6).restore(&image);
        }
        Gap::LongOutage => {}
        Gap::Damage => {
            let files = world.disk(6).files().into_iter().filter(|file| file.starts_with("shards/"));
            files.for_each(|file| _ = world.disk(6).corrupt(&file));
            let is_found = || cluster.node(6).status().replicas[0].problem.is_some();
            return cluster.wait_until("the scrub finds it", is_found).await;
        }
    }
    restart_and_vote(cluster, &Vec::from_iter(C.into_iter().filter(|&node| !world.is_running(node)))).await;
}

#[test]
fn a_zone_that_is_copying_counts_for_no_write_however_it_came_to_lack_the_data() {
    for gap in [Gap::EmptyDisks, Gap::OldDisk, Gap::LongOutage, Gap::Damage] {
        for_each_seed(async |world| {
            println!("{gap:?}");
            let cluster = TestCluster::start_with(world, with_slow_copies(TestConfig::new(6))).await;
            make_gap(world, &cluster, gap).await;
            assert_refused_without_b(&cluster, "zone3 has no complete replica").await;
            assert_c_counts_when_ready(&cluster, 100).await;
        });
    }
}

/// Node 6 has no vote, and never comes back to say that its disk is gone.
#[test]
fn a_zone_that_is_replacing_a_lost_machine_counts_for_no_write() {
    for is_retired in [true, false] {
        for_each_seed(async |world| {
            let mut config = with_slow_copies(TestConfig::with_three_voters(6));
            if !is_retired {
                config.settings.dead_after = Duration::from_secs(10);
            }
            let cluster = TestCluster::start_with(world, config).await;
            write(&cluster, 0..100).await;
            world.kill(6);
            world.disk(6).wipe();
            if is_retired {
                retire(&cluster, 6).await;
            }
            sleep(Duration::from_secs(12)).await;
            assert_refused_without_b(&cluster, "zone3 has no complete replica of shard 2048-4096").await;
        });
    }
}

/// Node 6 lags, and has no vote. Node 3 has lost the log that it kept for it, although its own replica is sound again.
#[test]
fn a_voter_whose_log_does_not_reach_back_to_a_lagging_neighbour_counts_for_no_write() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start_with(world, forgetful(TestConfig::with_three_voters(6))).await;
        write(&cluster, 0..10).await;
        world.kill(6);
        write(&cluster, 10..100).await;
        world.kill(3);
        world.disk(3).wipe();
        cluster.restart(3).await.unwrap();
        cluster.wait_ready().await;
        assert_refused_without_b(&cluster, "zone3 has no voter").await;
        cluster.restart(6).await.unwrap();
        assert_c_counts_when_ready(&cluster, 100).await;
    });
}

async fn cluster_where_c_copies_and_b_follows(world: &World) -> TestCluster {
    let cluster = TestCluster::start_with(world, with_slow_copies(TestConfig::new(6))).await;
    make_gap(world, &cluster, Gap::EmptyDisks).await;
    B.into_iter().for_each(|node| cluster.node(node).log().resign());
    cluster.wait_until("another zone leads", || cluster.leader().is_some_and(|it| !B.contains(&it))).await;
    sleep(Duration::from_secs(1)).await;
    cluster
}

/// Zone B fails with the write on its way, so that zones A and C commit it.
#[test]
fn a_write_that_only_one_whole_zone_has_is_not_acknowledged_when_it_is_repeated() {
    for_each_seed(async |world| {
        let cluster = cluster_where_c_copies_and_b_follows(world).await;
        let send = async || {
            let mut request = WriteRequest::new(Instant::now() + Duration::from_secs(5));
            request.key = Some(IdempotencyKey::new("key", 0));
            cluster.node(1).write(request).await
        };
        B.into_iter().for_each(|node| world.isolate(node));
        let (first, second) = (send().await, send().await);
        assert!(matches!((&first, &second), (Err(Error::Timeout(_)), Err(_))), "{first:?}, {second:?}");
        let committed = cluster.node(1).log().read_commit().await.unwrap().commit;
        world.heal();
        cluster.wait_until("B is back", || B.iter().all(|&node| cluster.node(node).is_ready())).await;
        assert!(send().await.unwrap() <= committed);
    });
}

#[test]
fn a_write_that_only_one_whole_zone_has_is_not_acknowledged_when_its_repeat_fails() {
    for_each_seed(async |world| {
        let cluster = cluster_where_c_copies_and_b_follows(world).await;
        let (node, deadline) = (cluster.node(1), || Instant::now() + Duration::from_secs(5));
        let mut request = WriteRequest::new(deadline());
        request.key = Some(IdempotencyKey::new("key", 0));
        B.into_iter().for_each(|node| world.isolate(node));
        assert!(matches!(node.write(request).await, Err(Error::Timeout(_))));
        let early = node.log().withdraw_sendings("key", deadline()).await;
        assert!(early.is_err(), "{early:?}");
        world.heal();
        cluster.wait_until("B is back", || B.iter().all(|&node| cluster.node(node).is_ready())).await;
        let late = node.log().withdraw_sendings("key", deadline()).await;
        assert!(matches!(late, Ok(KeyState::Used { .. })), "{late:?}");
    });
}

#[test]
fn a_load_waits_until_a_new_zone_has_every_shard() {
    for_each_seed(async |world| {
        let mut config = TestConfig { shards: Some(12), zones: 3, ..TestConfig::new(1) };
        config.settings.review_interval = Duration::from_secs(2);
        let cluster = TestCluster::start_with(world, config).await;
        restart_and_vote(&cluster, &[2, 3]).await;
        cluster.wait_until("every zone votes", || cluster.layout().placement.voters().count() == 3).await;
        let last = cluster.layout().placement.shards()[11].clone();
        assert_eq!(Vec::from_iter(last.serving()), [1]);
        let refusal = load_on(&cluster, last.id, vec![1]).await;
        assert!(matches!(refusal, Err(Error::Unavailable(_))), "{refusal:?}");

        cluster.wait_ready().await;
        let Ok(LoadOutcome::Committed(commit)) = load_on(&cluster, last.id, vec![1, 3]).await else {
            panic!()
        };
        // The zone that missed the load may fetch its file before the answer comes.
        let has_fetched = cluster.world.disk(2).files().iter().any(|file| file.ends_with("/run"));
        let mut able = zones_that_recover(&cluster, commit);
        able.retain(|zone| !(has_fetched && zone == "zone2"));
        assert_eq!(able, ["zone1", "zone3"]);
    });
}

async fn retire(cluster: &TestCluster, node: NodeId) {
    let deadline = Instant::now() + Duration::from_secs(30);
    cluster.node(1).order(&PlacementOrder::Drain(node), deadline).await.unwrap();
}

/// Node 8 takes over from node 5, and would flush only after an hour. Zone C is down, so every write relies on zone B.
#[test]
fn a_retired_nodes_folder_can_be_deleted_as_soon_as_it_has_left() {
    for_each_seed(async |world| {
        let mut config = TestConfig { shards: Some(2), ..forgetful(TestConfig::with_three_voters(9)) };
        config.settings.review_interval = Duration::from_secs(20);
        let mut cluster = TestCluster::start_with(world, config).await;
        cluster.config.settings.flush_interval = Duration::from_secs(3600);
        restart_and_vote(&cluster, &[8]).await;
        [3, 6, 9].into_iter().for_each(|node| world.kill(node));
        write(&cluster, 0..10).await;

        retire(&cluster, 5).await;
        let mut commit = 0;
        for round in (10..1000).take_while(|_| cluster.layout().placement.member(5).is_some()) {
            commit = write_round(&cluster, round).await.unwrap();
            sleep(Duration::from_millis(300)).await;
        }
        assert!(cluster.layout().placement.member(5).is_none(), "the successor is asked to flush");
        assert_eq!(zones_that_recover(&cluster, commit), ["zone1", "zone2"]);
    });
}

/// Node 4 was no founder, so once it has left, no layout that the survivors hold names it.
#[test]
fn a_recovery_uses_the_replica_of_a_node_that_has_been_removed() {
    for_each_seed(async |world| {
        let mut config = TestConfig { shards: Some(2), ..TestConfig::with_three_voters(3) };
        config.settings.log_retained_bytes = 64 << 20;
        let cluster = TestCluster::start_with(world, config).await;
        // Neither shard can be built again from the log alone.
        for shard in cluster.layout().placement.shards() {
            load_on(&cluster, shard.id, vec![1, 2, 3]).await.unwrap();
        }
        cluster.restart(4).await.unwrap();
        let moved = || {
            let layout = cluster.layout();
            layout.placement.shards().iter().find(|it| it.serving().any(|node| node == 4)).map(|it| it.id)
        };
        cluster.wait_until("a shard has moved", || moved().is_some()).await;
        write(&cluster, 0..10).await;
        let (folder, files) = (format!("shards/{}", moved().unwrap()), world.disk(4).contents());
        retire(&cluster, 4).await;
        let has_left = || cluster.node(4).log().layout().placement.member(4).is_none();
        cluster.wait_until("it has left", has_left).await;
        write(&cluster, 10..20).await;

        // Node 4 has yet to delete its replica, and the one that took its place is lost.
        let [successor, removed] = [1, 4].map(|node| world.start(node).disk);
        let copies = successor.list("shards").unwrap().into_iter().map(|name| format!("shards/{name}"));
        copies.filter(|path| path.starts_with(&folder)).for_each(|path| successor.remove_dir(path).unwrap());
        removed.remove_dir("shards").unwrap();
        for (file, bytes) in files.iter().filter(|(file, _)| file.starts_with(&folder)) {
            removed.create_dir(file.rsplit_once('/').unwrap().0).unwrap();
            removed.write_atomically(file, bytes).unwrap();
        }
        [successor, removed].iter().for_each(|disk| disk.sync_dir("shards").unwrap());
        assert!(recover(&cluster, &[1, 4]).keeps_everything());
        assert_eq!(start_and_read(&cluster, &[1, 4]).await, written(0..20));
    });
}

/// The successor would flush only after an hour, and the retired node's log goes with its folder.
#[test]
fn the_only_replica_has_synced_what_a_retired_node_had_before_that_leaves() {
    for_each_seed(async |world| {
        let mut config = TestConfig { zones: 1, shards: Some(2), ..forgetful(TestConfig::new(2)) };
        config.settings.flush_interval = Duration::from_secs(3600);
        let cluster = TestCluster::start_with(world, config).await;
        write(&cluster, 0..10).await;
        retire(&cluster, 1).await;
        cluster.wait_until("it has left", || cluster.layout().placement.member(1).is_none()).await;
        world.crash(1);
        world.crash(2);
        assert_eq!(start_and_read(&cluster, &[2]).await, written(0..10));
    });
}

/// Node 2's log is all that leads from node 5's store to the latest writes. Its heir, node 8, gets a shorter one.
#[test]
fn a_retiring_voter_stays_and_keeps_its_log_while_a_neighbour_lags() {
    for_each_seed(async |world| {
        let config = TestConfig { shards: Some(2), ..forgetful(TestConfig::with_three_voters(9)) };
        let cluster = TestCluster::start_with(world, config).await;
        write(&cluster, 0..10).await;
        world.kill(5);
        write(&cluster, 10..100).await;
        retire(&cluster, 2).await;
        cluster.wait_until("its heir votes", || cluster.node(8).status().voter).await;
        write(&cluster, 100..150).await;
        let has_log = || world.disk(2).files().iter().any(|file| file.starts_with("log/voter/"));
        assert!(cluster.layout().placement.member(2).is_some() && has_log());

        cluster.restart(5).await.unwrap();
        cluster.wait_until("it has left", || cluster.layout().placement.member(2).is_none()).await;
        write(&cluster, 150..151).await;
        cluster.wait_until("its log has gone", || !has_log()).await;
    });
}

/// Zone B is down, so the writes rely on the history that node 3 keeps for node 6.
#[test]
fn a_node_that_is_short_of_room_discards_nothing_until_two_other_zones_have_it() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start_with(world, forgetful(TestConfig::with_three_voters(6))).await;
        write(&cluster, 0..10).await;
        world.kill(6);
        write(&cluster, 10..100).await;
        B.into_iter().for_each(|node| world.isolate(node));
        sleep(Duration::from_secs(3)).await;
        let commit = write_round(&cluster, 100).await.unwrap();
        let kept_bytes = cluster.node(3).log().status().disk_bytes;
        let is_trimmed = || cluster.node(3).log().status().disk_bytes * 2 < kept_bytes;
        world.disk(3).set_capacity(Some(world.disk(3).used_bytes() + (1 << 20)));
        sleep(Duration::from_secs(60)).await;
        assert!(!is_trimmed());

        world.heal();
        cluster.wait_until("the log is trimmed", is_trimmed).await;
        assert_eq!(zones_that_recover(&cluster, commit), ["zone1", "zone2"]);
    });
}

#[test]
fn an_idle_cluster_makes_no_commits() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start_with(world, forgetful(TestConfig::new(6))).await;
        write(&cluster, 0..50).await;
        sleep(Duration::from_secs(30)).await;
        let before = cluster.node(1).log().read_commit().await.unwrap();
        sleep(Duration::from_secs(60)).await;
        assert_eq!(cluster.node(1).log().read_commit().await.unwrap(), before);
    });
}

#[test]
fn a_zone_whose_files_are_removed_while_it_runs_counts_for_no_write_until_it_has_them_again() {
    for removed in [&["shards"][..], &["log", "shards"]] {
        for_each_seed(async |world| {
            let mut config = TestConfig::new(3);
            // So that no flush or scrub comes upon the loss.
            config.settings.flush_interval = Duration::from_secs(60);
            let cluster = TestCluster::start_with(world, config).await;
            write(&cluster, 0..5).await;
            world.kill(3);
            sleep(Duration::from_secs(3)).await;
            let disk = cluster.node(2).env().disk.clone();
            removed.iter().for_each(|folder| disk.remove_dir(folder).unwrap());
            sleep(Duration::from_secs(2)).await;
            let is_rebuilt = world.disk(2).files().iter().any(|file| file.ends_with("/manifest"));
            assert!(is_rebuilt || !cluster.node(2).is_ready(), "{removed:?}");
            match write_round(&cluster, 5).await {
                Ok(commit) => assert_eq!(zones_that_recover(&cluster, commit).len(), 2, "{removed:?}"),
                Err(_) => {
                    cluster.restart(3).await.unwrap();
                    cluster.wait_ready().await;
                    let commit = write_round(&cluster, 5).await.unwrap();
                    assert!(zones_that_recover(&cluster, commit).len() >= 2, "{removed:?}");
                }
            }
        });
    }
}

/// The node cannot have noticed yet, so this is like a removal just after the answer.
#[test]
fn a_write_just_after_a_zones_replicas_are_removed_is_in_the_logs_of_two_zones_and_is_kept() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start_with(world, with_slow_copies(TestConfig::new(3))).await;
        write(&cluster, 0..100).await;
        world.kill(3);
        sleep(Duration::from_secs(5)).await;
        cluster.node(2).env().disk.remove_dir("shards").unwrap();
        cluster.node(2).env().disk.sync_dir("").unwrap();
        let commit = write_round(&cluster, 100).await.unwrap();
        [1, 2].into_iter().for_each(|node| world.crash(node));
        for node in [1, 2] {
            let log = hexad_log::recovery::inspect(&world.start(node).disk).unwrap();
            assert!(log.entries.unwrap().committed >= commit, "node {node}");
        }
        recover(&cluster, &[1, 2, 3]);
        assert_eq!(start_and_read(&cluster, &[1, 2, 3]).await, written(0..101));
    });
}

#[test]
fn a_replica_that_has_lost_only_its_manifest_writes_it_again() {
    for_each_seed(async |world| {
        let mut config = TestConfig::new(3);
        // Two flushes come before the next scrub, which would quarantine it.
        config.settings.flush_interval = Duration::from_secs(60);
        let cluster = TestCluster::start_with(world, config).await;
        let files = |is_wanted: fn(&String) -> bool| {
            Vec::from_iter(
                world.disk(1).files().into_iter().filter(|it| it.starts_with("shards/") && is_wanted(it)),
            )
        };
        let manifests = || files(|it| it.ends_with("/manifest"));
        write(&cluster, 0..5).await;
        while files(|it| it.ends_with(".run")).is_empty() {
            sleep(Duration::from_millis(100)).await;
        }
        sleep(Duration::from_secs(1)).await;
        write(&cluster, 5..6).await;
        let removed = manifests();
        removed.iter().for_each(|path| cluster.node(1).env().disk.remove(path).unwrap());
        sleep(Duration::from_secs(60)).await;
        // A replica that had been built again would be in another folder.
        assert_eq!(manifests(), removed);
    });
}
