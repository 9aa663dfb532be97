//! Disks that block, fail or fill up while their nodes go on answering, and loads that would hold others up.

use std::time::Duration;

use hexad_log::{LoadId, LoadOutcome, LoadRecord, LoadStep, Staged};
use hexad_model::{Commit, Id, NodeId, Order, ShardId};
use hexad_node::PlacementOrder;
use hexad_node::load::{Call, Upload};
use hexad_node::testing::{TestCluster, TestConfig, count_rows};
use hexad_runtime::sim::World;
use hexad_store::RunWriter;
use tokio::time::{Instant, sleep};

use crate::for_each_seed;
use crate::missed_loads::staged_loads;
use crate::traffic::Traffic;

const SECOND: Duration = Duration::from_secs(1);
const LOADED_QUADS: u64 = 2000;

/// Makes a node's disk sick, or well again.
type Sickness = fn(&World, NodeId, bool);
const SICKNESSES: [Sickness; 2] = [
    |world, node, is_sick| world.disk(node).fail_syncs(is_sick),
    |world, node, is_sick| world.disk(node).stall(is_sick),
];

fn for_each_sickness(test: impl AsyncFn(&World, Sickness)) {
    for sickness in SICKNESSES {
        for_each_seed(async |world| test(world, sickness).await);
    }
}

async fn start(world: &World, nodes: u32, dead_after: Duration) -> TestCluster {
    let mut config = TestConfig::new(nodes);
    config.settings.dead_after = dead_after;
    TestCluster::start_with(world, config).await
}

async fn split(cluster: &TestCluster, shard: ShardId) {
    cluster.node(2).order(&PlacementOrder::Split(shard), Instant::now() + 30 * SECOND).await.unwrap();
}

/// Waits until a load may open, for at most a minute.
async fn open_load(cluster: &TestCluster, token: u64) -> LoadId {
    for _ in 0..60 {
        if let Ok(LoadOutcome::Done(load)) = (LoadRecord::Open { token }).answer(&cluster.node(2)).await {
            return load;
        }
        sleep(SECOND).await;
    }
    panic!("no load opens");
}

/// Opens a load of [`LOADED_QUADS`], stages it on the `holders` of the last shard, and gives the record that commits it.
async fn stage(cluster: &TestCluster, token: u64, holders: &[NodeId]) -> LoadRecord {
    let (load, shard) = (open_load(cluster, token).await, last_shard(cluster));
    let mut run = RunWriter::new(Vec::new(), Order::Spo);
    for number in 1..=LOADED_QUADS {
        run.push([Id(token + 1), Id(number), Id(1 + cluster.world.random().below(1 << 40)), Id(0)]).unwrap();
    }
    let run = run.finish().unwrap();
    for &node in holders {
        let mut upload = Upload::begin(&cluster.node(node), load, shard, "run", 0).await.unwrap();
        upload.append(run.clone().into()).await.unwrap();
        upload.finish().await.unwrap();
    }
    LoadRecord::Step(load, LoadStep::PinHubs(Vec::new())).answer(&cluster.node(2)).await.unwrap();
    let staged = Staged { shard, files: vec!["run".into()], holders: holders.to_vec(), offered_after: load };
    LoadRecord::Step(load, LoadStep::Commit(vec![staged]))
}

fn last_shard(cluster: &TestCluster) -> ShardId {
    cluster.layout().placement.shards().last().unwrap().id
}

#[test]
fn a_node_whose_disk_is_sick_is_replaced_and_given_nothing_until_it_is_well() {
    for_each_sickness(async |world, set_sick| {
        let cluster = start(world, 9, 4 * SECOND).await;
        let traffic = Traffic::start(&cluster);
        let sick = cluster.leader().unwrap();
        let is_replaced = || {
            let placement = &cluster.node(9).log().layout().placement;
            let has_three = placement.shards().iter().all(|shard| shard.serving().count() == 3);
            has_three
                && placement.shards_of(sick).count() == 0
                && placement.voters().filter(|voter| voter.id != sick).count() == 6
        };
        traffic.writes(30).await;
        set_sick(world, sick, true);
        cluster.wait_until("it is replaced", is_replaced).await;
        sleep(20 * SECOND).await;
        assert!(is_replaced() && !cluster.node(sick).is_ready());

        set_sick(world, sick, false);
        cluster.wait_ready().await;
        traffic.check().await;
    });
}

#[test]
fn a_sickness_of_all_disks_stops_no_read_and_costs_no_node_its_place() {
    for_each_sickness(async |world, set_sick| {
        let cluster = start(world, 6, 4 * SECOND).await;
        cluster.insert(1, &[["<a", "<p", "<b"]]).await.unwrap();
        let before = cluster.layout().placement.clone();
        (1..=6).for_each(|node| set_sick(world, node, true));
        let _ = cluster.insert(1, &[["<a", "<q", "<c"]]).await;
        sleep(30 * SECOND).await;
        cluster.node(1).log().read_commit().await.unwrap();

        (1..=6).for_each(|node| set_sick(world, node, false));
        cluster.wait_ready().await;
        cluster.insert(1, &[["<a", "<p", "<d"]]).await.unwrap();
        assert_eq!(cluster.layout().placement, before);
    });
}

#[test]
fn a_disk_that_is_full_or_slow_is_not_sick() {
    for_each_seed(async |world| {
        let cluster = start(world, 6, 4 * SECOND).await;
        let traffic = Traffic::start(&cluster);
        world.disk(4).set_capacity(Some(0));
        world.disk(5).slow_down(Some(SECOND));
        for _ in 0..30 {
            sleep(SECOND).await;
            assert!([4, 5].iter().all(|&node| cluster.node(node).status().disk_sickness.is_none()));
        }
        world.disk(4).set_capacity(None);
        traffic.check().await;
    });
}

#[test]
fn a_stalled_leader_hands_over_although_the_other_disks_are_busy() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 6).await;
        let traffic = Traffic::start(&cluster);
        (1..=6).for_each(|node| world.disk(node).slow_down(Some(SECOND / 2)));
        sleep(15 * SECOND).await;
        let (sick, began) = (cluster.leader().unwrap(), Instant::now());
        world.disk(sick).stall(true);
        cluster.wait_until("another leads", || cluster.leader().is_some_and(|it| it != sick)).await;
        assert!(began.elapsed() < 10 * SECOND, "{:?}", began.elapsed());
        traffic.writes(10).await;
        world.disk(sick).stall(false);
        traffic.check().await;
    });
}

#[test]
fn a_sick_disk_holds_up_no_hub() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 6).await;
        let layout = cluster.layout();
        // The first turn of the first shard is this node's.
        let sick = layout.placement.shards()[0].serving().next().unwrap();
        let triples = |subjects: std::ops::Range<u32>| -> Vec<_> {
            let of_hub =
                |hub| subjects.clone().map(move |it| [format!("<s{it}"), "<p".into(), format!("<hub{hub}")]);
            (0..8).flat_map(of_hub).collect()
        };
        world.disk(sick).stall(true);
        sleep(2 * SECOND).await;
        cluster.insert(sick % 6 + 1, &triples(0..100)).await.unwrap();
        let spread = || {
            let layout = cluster.node(sick % 6 + 1).log().layout();
            layout.hubs.iter().filter(|(_, hub)| hub.spread_from.is_some()).count()
        };
        cluster.wait_until("the hubs have spread", || spread() == 8).await;
        assert_eq!(count_rows(&cluster.node(sick % 6 + 1), "?s ?p ?o").await, 800);
    });
}

#[test]
fn a_sick_disk_keeps_no_split_waiting_and_so_no_load() {
    for_each_sickness(async |world, set_sick| {
        let cluster = start(world, 6, 3600 * SECOND).await;
        let traffic = Traffic::start(&cluster);
        traffic.writes(30).await;
        set_sick(world, 4, true);
        split(&cluster, last_shard(&cluster)).await;
        open_load(&cluster, 1).await;
        set_sick(world, 4, false);
        traffic.check().await;
    });
}

/// The disk has room, and passes its probe.
fn refuse_all_but_small_files(world: &World, node: NodeId, refuses: bool) {
    world.disk(node).set_file_bytes_max(refuses.then_some(16));
}

#[test]
fn a_node_that_keeps_failing_to_build_keeps_no_split_waiting_and_so_no_load() {
    for_each_seed(async |world| {
        let cluster = start(world, 6, 3600 * SECOND).await;
        let traffic = Traffic::start(&cluster);
        traffic.writes(30).await;
        refuse_all_but_small_files(world, 4, true);
        split(&cluster, last_shard(&cluster)).await;
        open_load(&cluster, 1).await;
        refuse_all_but_small_files(world, 4, false);
        traffic.check().await;
    });
}

#[test]
fn a_repair_goes_round_a_node_that_keeps_failing_to_build() {
    for failing in [4, 7] {
        for_each_seed(async |world| {
            let mut config = TestConfig { shards: Some(1), ..TestConfig::with_three_voters(9) };
            config.settings.dead_after = 4 * SECOND;
            let cluster = TestCluster::start_with(world, config).await;
            cluster.insert(2, &[["<a", "<p", "<b"]]).await.unwrap();
            sleep(5 * SECOND).await;
            let is_served_by = |node| cluster.layout().placement.shards()[0].serving().any(|it| it == node);
            assert!(is_served_by(1));
            refuse_all_but_small_files(world, failing, true);
            world.kill(1);
            let sound = if failing == 4 { 7 } else { 4 };
            cluster.wait_until("the zone's third node serves", || is_served_by(sound)).await;
        });
    }
}

#[test]
fn a_node_that_cannot_write_is_replaced_if_its_zone_has_room() {
    let fill: Sickness = |world, node, is_full| world.disk(node).set_capacity(is_full.then_some(0));
    for set_unwritable in [fill, refuse_all_but_small_files] {
        for_each_seed(async |world| {
            let cluster = start(world, 9, 4 * SECOND).await;
            let traffic = Traffic::start(&cluster);
            let full = cluster.leader().unwrap();
            traffic.writes(30).await;
            set_unwritable(world, full, true);
            let is_replaced = || {
                let placement = &cluster.layout().placement;
                placement.shards().iter().all(|shard| shard.serving().filter(|&it| it != full).count() == 3)
                    && placement.voters().filter(|voter| voter.id != full).count() == 6
            };
            cluster.wait_until("it is replaced", is_replaced).await;
            sleep(60 * SECOND).await;
            assert!(is_replaced());

            set_unwritable(world, full, false);
            cluster.wait_ready().await;
            traffic.check().await;
        });
    }
}

/// A voter refuses writes with this little room, although it can still sync.
fn nearly_fill(world: &World, node: NodeId) {
    world.disk(node).set_capacity(Some(world.disk(node).used_bytes() + (12 << 20)));
}

#[test]
fn newcomers_whose_disks_are_nearly_full_get_no_vote_and_stop_no_write() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        for node in 4..=6 {
            nearly_fill(world, node);
            cluster.restart(node).await.unwrap();
        }
        sleep(60 * SECOND).await;
        cluster.wait_ready().await;
        cluster.insert(1, &[["s", "p", "o"]]).await.unwrap();
        assert_eq!(cluster.layout().placement.voters().count(), 3);

        (4..=6).for_each(|node| world.disk(node).set_capacity(None));
        cluster.wait_until("they vote", || cluster.layout().placement.voters().count() == 6).await;
    });
}

#[test]
fn newcomers_whose_logs_would_leave_their_disks_nearly_full_stop_no_write() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        for node in 4..=6 {
            world.disk(node).set_capacity(Some(18 << 20));
            cluster.restart(node).await.unwrap();
        }
        sleep(60 * SECOND).await;
        cluster.insert(1, &[["s", "p", "o"]]).await.unwrap();
        assert_eq!(cluster.layout().placement.voters().count(), 3);
    });
}

#[test]
fn a_voter_whose_disk_is_nearly_full_gives_its_vote_to_a_node_with_room() {
    for_each_seed(async |world| {
        let cluster = start(world, 9, 4 * SECOND).await;
        let full = cluster.leader().unwrap();
        nearly_fill(world, full);
        let is_replaced = || cluster.layout().placement.voters().filter(|it| it.id != full).count() == 6;
        cluster.wait_until("it is replaced", is_replaced).await;
        sleep(30 * SECOND).await;
        cluster.wait_ready().await;
        assert!(is_replaced());
    });
}

/// A shard's replicas grow alike, so their disks tend to fill together.
#[test]
fn a_shard_moves_off_its_nodes_although_all_of_them_are_full() {
    for is_written_to in [false, true] {
        for_each_seed(async |world| {
            let mut config = TestConfig::with_three_voters(6);
            config.settings.dead_after = 4 * SECOND;
            let cluster = TestCluster::start_with(world, config).await;
            let traffic = Traffic::start(&cluster);
            traffic.writes(30).await;
            let traffic = if is_written_to {
                Some(traffic)
            } else {
                traffic.check().await;
                sleep(60 * SECOND).await;
                None
            };
            (4..=6).for_each(|node| world.disk(node).set_capacity(Some(0)));
            let has_moved = || {
                let placement = &cluster.layout().placement;
                placement.shards().iter().all(|shard| shard.serving().filter(|&it| it < 4).count() == 3)
            };
            cluster.wait_until("the nodes with room serve both shards", has_moved).await;
            (4..=6).for_each(|node| world.disk(node).set_capacity(None));
            if let Some(traffic) = traffic {
                traffic.check().await;
            }
        });
    }
}

#[test]
fn full_disks_on_all_nodes_of_a_zone_cost_none_its_place() {
    for_each_seed(async |world| {
        let cluster = start(world, 6, 4 * SECOND).await;
        let (traffic, before) = (Traffic::start(&cluster), cluster.layout().placement.clone());
        [2, 5].into_iter().for_each(|node| world.disk(node).set_capacity(Some(0)));
        sleep(30 * SECOND).await;
        assert_eq!(cluster.layout().placement, before);
        [2, 5].into_iter().for_each(|node| world.disk(node).set_capacity(None));
        traffic.check().await;
    });
}

#[test]
fn a_load_that_stays_open_keeps_no_other_waiting_for_a_split() {
    for_each_seed(async |world| {
        let mut config = TestConfig::new(6);
        config.settings.load_timeout = 3600 * SECOND;
        let cluster = TestCluster::start_with(world, config).await;
        let (dump, shard) = (open_load(&cluster, 1).await, last_shard(&cluster));
        split(&cluster, shard).await;
        for load in [open_load(&cluster, 2).await, dump] {
            LoadRecord::Step(load, LoadStep::Abort).answer(&cluster.node(2)).await.unwrap();
        }
        cluster.wait_until("it has split", || cluster.layout().placement.shard(shard).is_none()).await;
    });
}

#[test]
fn a_split_that_waits_for_an_open_load_holds_up_no_retirement() {
    for_each_seed(async |world| {
        let mut config = TestConfig::new(6);
        config.settings.load_timeout = 3600 * SECOND;
        let cluster = TestCluster::start_with(world, config).await;
        let (_dump, shard) = (open_load(&cluster, 1).await, last_shard(&cluster));
        split(&cluster, shard).await;
        cluster.node(2).order(&PlacementOrder::Drain(4), Instant::now() + 30 * SECOND).await.unwrap();
        let has_moved =
            || cluster.layout().placement.shards().iter().all(|shard| shard.serving().all(|it| it != 4));
        cluster.wait_until("its replica has moved", has_moved).await;
    });
}

#[test]
fn a_load_that_commits_on_full_disks_is_read_and_survives_a_crash() {
    for crashes_while_full in [false, true] {
        for_each_seed(async |world| {
            let mut config = TestConfig::with_three_voters(6);
            (config.settings.flush_interval, config.settings.hub_entries_min) = (60 * SECOND, Some(u64::MAX));
            let cluster = TestCluster::start_with(world, config).await;
            let (holders, shard) = ([4, 5, 6], last_shard(&cluster));
            let triples: Vec<_> = (0..50).map(|it| [format!("<s{it}"), "<p".into(), "<o".into()]).collect();
            cluster.insert(1, &triples).await.unwrap();
            let entries = async |node, at: Commit| {
                let snapshot = cluster.node(node).replicas().snapshot(shard, at).await.unwrap();
                snapshot.quads_after(None, 10_000).unwrap().len() as u64
            };
            let record = stage(&cluster, 1, &holders).await;
            let before = entries(4, cluster.node(4).log().read_commit().await.unwrap().commit).await;
            holders.into_iter().for_each(|node| world.disk(node).set_capacity(Some(0)));
            let Ok(LoadOutcome::Committed(commit)) = record.answer(&cluster.node(2)).await else { panic!() };

            for is_full in [true, false] {
                holders.into_iter().for_each(|node| world.disk(node).set_capacity(is_full.then_some(0)));
                sleep(10 * SECOND).await;
                if is_full == crashes_while_full {
                    world.crash(4);
                    cluster.restart(4).await.unwrap();
                    sleep(10 * SECOND).await;
                }
                for node in holders {
                    assert_eq!(entries(node, commit).await, before + LOADED_QUADS);
                    assert_eq!(world.disk(node).files().iter().any(|it| it.starts_with("loads/")), is_full);
                }
            }
        });
    }
}

#[test]
fn files_that_were_kept_for_a_peer_leave_a_full_disk_but_those_of_a_load_in_memory_stay() {
    for_each_seed(async |world| {
        let mut config = TestConfig::with_three_voters(6);
        (config.settings.dead_after, config.settings.hub_entries_min) = (3600 * SECOND, Some(u64::MAX));
        let cluster = TestCluster::start_with(world, config).await;
        // It answers, but applies nothing.
        world.disk(6).stall(true);
        stage(&cluster, 1, &[4, 5]).await.answer(&cluster.node(2)).await.unwrap();
        sleep(30 * SECOND).await;
        let record = stage(&cluster, 2, &[4, 5]).await;
        let mut loads = staged_loads(world, 4);
        assert_eq!(loads.len(), 2);
        world.disk(4).set_capacity(Some(0));
        let Ok(LoadOutcome::Committed(commit)) = record.answer(&cluster.node(2)).await else { panic!() };
        sleep(10 * SECOND).await;
        assert!(cluster.node(4).replicas().applied(last_shard(&cluster)) >= Some(commit));
        loads.pop_first();
        assert_eq!(staged_loads(world, 4), loads);
    });
}

/// The loader does not count a node whose last sync failed. The node may see the file even so, until its power fails.
#[test]
fn a_replica_that_a_load_did_not_count_stays_marked_until_it_has_synced_the_load() {
    for_each_seed(async |world| {
        let mut config = TestConfig::with_three_voters(6);
        (config.settings.dead_after, config.settings.hub_entries_min) = (3600 * SECOND, Some(u64::MAX));
        let cluster = TestCluster::start_with(world, config).await;
        let (mut record, shard) = (stage(&cluster, 1, &[4, 5, 6]).await, last_shard(&cluster));
        let LoadRecord::Step(_, LoadStep::Commit(staged)) = &mut record else { panic!() };
        staged[0].holders = vec![5, 6];
        world.disk(4).fail_syncs(true);
        let Ok(LoadOutcome::Committed(commit)) = record.answer(&cluster.node(2)).await else { panic!() };
        let is_sound = || cluster.node(4).log().standing().sound.contains_key(&shard);

        sleep(10 * SECOND).await;
        assert!(cluster.node(4).replicas().applied(shard) >= Some(commit) && !is_sound());
        world.disk(4).fail_syncs(false);
        cluster.wait_until("its mark is cleared", is_sound).await;
    });
}

#[test]
fn loads_wait_for_the_merging_of_their_runs() {
    check_whether_loads_wait(256 << 20, 40, false, true);
}

#[test]
fn a_node_with_memory_for_more_runs_has_loads_wait_only_while_queries_read_it() {
    check_whether_loads_wait(1 << 30, 40, false, false);
    check_whether_loads_wait(1 << 30, 40, true, true);
}

/// Its merges aim at 144 runs.
#[test]
fn a_large_node_whose_merges_are_behind_takes_more_loads_than_they_aim_at() {
    check_whether_loads_wait(1152 << 20, 155, false, false);
}

#[test]
fn a_small_node_does_not_take_that_many() {
    check_whether_loads_wait(256 << 20, 155, false, true);
}

/// Leaves these of the last shard's replicas room to adopt a load, and none to merge two. One alone holds nobody up.
fn keep_from_merging(world: &hexad_runtime::sim::World, nodes: &[u32]) {
    for disk in nodes.iter().map(|&node| world.disk(node)) {
        let run_bytes = disk.contents().values().map(Vec::len).max().unwrap() as u64;
        disk.set_capacity(Some(disk.used_bytes() + 2 * run_bytes));
    }
}

fn check_whether_loads_wait(memory_bytes: usize, loads: u64, is_queried: bool, must_wait: bool) {
    for_each_seed(async |world| {
        let mut config = TestConfig { memory_bytes, ..TestConfig::with_three_voters(6) };
        config.settings.load_timeout = 3600 * SECOND;
        let cluster = TestCluster::start_with(world, config).await;
        let mut records = Vec::new();
        for token in 0..loads {
            records.push(stage(&cluster, token, &[4, 5, 6]).await);
        }
        if loads <= 40 {
            keep_from_merging(world, &[4, 5]);
        } else {
            // If two zones' disks stayed full for this long, the log would refuse loads. So a merge's file is too large instead.
            for disk in [4, 5].map(|node| world.disk(node)) {
                let run_bytes = disk.contents().values().map(Vec::len).max().unwrap();
                disk.set_file_bytes_max(Some(run_bytes * 3 / 2));
            }
        }
        let mut waits = 0;
        for record in records {
            while let LoadOutcome::Wait(_) = record.clone().answer(&cluster.node(2)).await.unwrap() {
                waits += 1;
                for disk in [4, 5].map(|node| world.disk(node)) {
                    disk.set_capacity(None);
                    disk.set_file_bytes_max(None);
                }
                sleep(SECOND).await;
            }
            sleep(3 * SECOND).await;
            if is_queried {
                for node in [4, 5] {
                    count_rows(&cluster.node(node), "SELECT (COUNT(*) AS ?n) { ?s ?p ?o }").await;
                }
            }
        }
        assert_eq!(waits > 0, must_wait);
    });
}

#[test]
fn terms_wait_for_the_merging_of_earlier_loads() {
    for_each_seed(async |world| {
        let mut config = TestConfig::with_three_voters(6);
        config.settings.load_timeout = 3600 * SECOND;
        let cluster = TestCluster::start_with(world, config).await;
        let (node, mut records) = (cluster.node(2), Vec::new());
        for token in 0..40 {
            records.push(stage(&cluster, token, &[4, 5, 6]).await);
        }
        keep_from_merging(world, &[4, 5]);
        for record in records {
            if let LoadOutcome::Wait(_) = record.clone().answer(&node).await.unwrap() {
                let LoadRecord::Step(load, LoadStep::Commit(mut staged)) = record else { panic!() };
                let terms = LoadRecord::Step(load, LoadStep::AdoptTerms(staged.remove(0)));
                return assert!(matches!(terms.answer(&node).await, Ok(LoadOutcome::Wait(_))));
            }
            sleep(3 * SECOND).await;
        }
        panic!("no load has had to wait");
    });
}

#[test]
fn loads_commit_in_turns_if_together_they_could_use_up_the_open_files() {
    for_each_seed(async |world| {
        let mut config = TestConfig::with_three_voters(6);
        config.settings.load_timeout = 3600 * SECOND;
        let cluster = TestCluster::start_with(world, config).await;
        let (node, mut records) = (cluster.node(2), Vec::new());
        for token in 0..10 {
            records.push(stage(&cluster, token, &[4, 5, 6]).await);
        }
        world.disk(4).set_open_files_max(Some(100));
        let commit_all = async || {
            let answers = futures::future::join_all(records.iter().map(|it| it.clone().answer(&node))).await;
            answers.iter().filter(|answer| matches!(answer, Ok(LoadOutcome::Committed(_)))).count()
        };
        assert!(commit_all().await < records.len() / 2);
        for _ in 0..2 * records.len() {
            sleep(SECOND).await;
            commit_all().await;
        }
        assert_eq!(commit_all().await, records.len());
    });
}

#[test]
fn a_replica_that_meets_many_loads_at_once_merges_between_them_if_open_files_are_scarce() {
    for_each_seed(async |world| {
        let mut config = TestConfig::with_three_voters(6);
        config.settings.load_timeout = 3600 * SECOND;
        let cluster = TestCluster::start_with(world, config).await;
        let (disk, mut records) = (world.disk(4), Vec::new());
        for token in 0..20 {
            records.push(stage(&cluster, token, &[4, 5, 6]).await);
        }
        world.kill(4);
        for record in records {
            while let LoadOutcome::Wait(_) = record.clone().answer(&cluster.node(2)).await.unwrap() {
                sleep(SECOND).await;
            }
        }
        disk.set_open_files_max(Some(4));
        let is_run = |name: &&String| name.starts_with("shards/") && name.ends_with(".run");
        let mut runs_max = 0;
        let watch = async {
            for _ in 0..6000 {
                runs_max = runs_max.max(disk.files().iter().filter(is_run).count());
                sleep(SECOND / 200).await;
            }
        };
        tokio::join!(cluster.restart(4), watch).0.unwrap();
        let has_adopted_all = disk.files().iter().all(|name| !name.starts_with("loads/"));
        assert!(has_adopted_all && runs_max <= 8, "{runs_max}");
    });
}
