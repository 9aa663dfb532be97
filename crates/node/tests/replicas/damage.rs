//! Shards of which no replica is sound, although every part is intact somewhere.

use std::collections::BTreeSet;
use std::time::Duration;

use hexad_model::{NodeId, Order};
use hexad_node::PlacementOrder;
use hexad_node::recovery::{Plan, inspect};
use hexad_node::testing::{TestCluster, TestConfig, try_count_rows};
use hexad_runtime::sim::{ReadFaults, World};
use tokio::time::{Instant, sleep};

use crate::audit::{Triple, read_graph};
use crate::for_each_seed;
use crate::lagging_zone::{recover, reports, start_and_read, try_recover_beside, write, written};
use crate::recovery::triples;
use crate::two_zones::load_on;

/// Three nodes with one shard, whose log no longer reaches back to its first writes. Also gives what was written.
pub async fn cluster_at_rest(world: &World) -> (TestCluster, BTreeSet<Triple>) {
    at_rest(world, TestConfig::new(3)).await
}

/// As [`cluster_at_rest`], for tests that choose what to damage by taking each file for a run.
pub async fn cluster_with_whole_runs(world: &World) -> (TestCluster, BTreeSet<Triple>) {
    let mut config = TestConfig::new(3);
    config.settings.piece_bytes_min = hexad_store::PIECE_BYTES_MIN;
    at_rest(world, config).await
}

async fn at_rest(world: &World, config: TestConfig) -> (TestCluster, BTreeSet<Triple>) {
    let cluster = TestCluster::start_with(world, TestConfig { shards: Some(1), ..config }).await;
    let mut written = BTreeSet::new();
    for round in 0..100 {
        let batch = triples(&format!("round{round}/"));
        cluster.insert(1, &batch).await.unwrap();
        written.extend(batch);
        sleep(Duration::from_millis(50)).await;
    }
    sleep(Duration::from_secs(20)).await;
    (cluster, written)
}

/// The node's runs of one ordering, or with `None`, of the dictionary.
pub fn runs_of(world: &World, node: NodeId, order: Option<Order>) -> Vec<String> {
    // A run ends in its root and a footer. The root begins with the kind of run, and for an index, the ordering.
    let is_wanted =
        |bytes: &[u8]| {
            let (rest, footer) = bytes.split_last_chunk::<28>()?;
            let root = &rest[rest.len().checked_sub(u32::from_le_bytes(*footer.first_chunk()?) as usize)?..];
            Some(order.map_or(
                root.starts_with(&[1]),
                |order| matches!(*root, [0 | 2, of, ..] if of == order as u8),
            ))
        };
    let runs = world.disk(node).contents().into_iter().filter(|(file, _)| file.ends_with(".run"));
    runs.filter(|(_, bytes)| is_wanted(bytes) == Some(true)).map(|(file, _)| file).collect()
}

fn damage(world: &World, node: NodeId, order: Option<Order>) {
    assert!(world.disk(node).corrupt(world.random().choose(&runs_of(world, node, order)).unwrap()));
}

async fn assert_holds(cluster: &TestCluster, nodes: &[NodeId], written: &BTreeSet<Triple>) {
    cluster.wait_ready().await;
    for node in nodes.iter().map(|&id| cluster.node(id)) {
        let (layout, at) = (node.log().layout(), node.log().read_commit().await.unwrap().commit);
        let snapshot = node.replicas().snapshot(layout.placement.shards()[0].id, at).await.unwrap();
        assert!(read_graph(&layout, at, &[snapshot]).unwrap() == *written);
    }
}

#[test]
fn a_zone_with_a_damaged_ordering_is_recovered_with_everything() {
    for order in Order::ALL {
        for_each_seed(async |world| {
            let (cluster, mut written) = cluster_at_rest(world).await;
            cluster.insert(1, &triples("late")).await.unwrap();
            written.extend(triples("late"));
            sleep(Duration::from_millis(100)).await;
            (1..=3).for_each(|node| world.kill(node));
            damage(world, 1, Some(order));

            let env = world.start(1);
            let report = inspect(&env).unwrap().unwrap();
            let plan = Plan::new(std::slice::from_ref(&report)).unwrap();
            assert!(plan.keeps_everything() && report.repairable_damage().count() == 1);
            plan.apply(&env, &report).unwrap();
            cluster.restart(1).await.unwrap();
            assert_holds(&cluster, &[1], &written).await;
        });
    }
}

/// Changes one bit of a file, this far into it.
fn flip(world: &World, node: NodeId, file: &str, percent: usize) {
    world.disk(node).edit(file, |bytes| {
        let at = bytes.len() * percent / 100;
        bytes[at] ^= 1;
    });
}

fn largest_dictionary_run(world: &World, node: NodeId) -> String {
    let contents = world.disk(node).contents();
    runs_of(world, node, None).into_iter().max_by_key(|file| contents[file].len()).unwrap()
}

/// A load has gone around the log, so the shard cannot be built again from that alone.
#[test]
fn a_zone_with_a_damaged_dictionary_is_recovered_with_everything_if_its_log_has_the_terms() {
    for percent in [5, 30, 55, 80] {
        for_each_seed(async |world| {
            let mut config = TestConfig { shards: Some(1), ..TestConfig::new(3) };
            config.settings.log_retained_bytes = 64 << 20;
            let cluster = TestCluster::start_with(world, config).await;
            load_on(&cluster, cluster.layout().placement.shards()[0].id, vec![1, 2, 3]).await.unwrap();
            let batch = Vec::from_iter((0..30).flat_map(|part| triples(&format!("{part}/"))));
            cluster.insert(1, &batch).await.unwrap();
            sleep(Duration::from_secs(20)).await;
            (1..=3).for_each(|node| world.kill(node));
            flip(world, 1, &largest_dictionary_run(world, 1), percent);

            assert!(recover(&cluster, &[1]).keeps_everything());
            cluster.restart(1).await.unwrap();
            assert_holds(&cluster, &[1], &BTreeSet::from_iter(batch)).await;
        });
    }
}

/// Changes a bit of a run at the first of `percents` where that costs terms which the node has nowhere else.
fn lose_terms(cluster: &TestCluster, node: NodeId, run: &str, percents: [usize; 3]) {
    for percent in percents {
        flip(&cluster.world, node, run, percent);
        if Plan::new(&reports(cluster, &[node]).unwrap()).is_err() {
            return;
        }
        flip(&cluster.world, node, run, percent);
    }
    panic!("node {node} can make up for every page of {run}");
}

/// Two voters of three that have restarted are no quorum, so their replicas cannot mend each other.
#[test]
fn a_recovery_mends_the_dictionaries_of_two_replicas_from_each_other() {
    // Each loses a page, and node 2 may have stopped earlier. Or node 1 loses a whole run, and node 2 all orderings.
    for (is_run_lost, is_behind) in [(false, false), (false, true), (true, false)] {
        for_each_seed(async |world| {
            let (cluster, mut written) = cluster_with_whole_runs(world).await;
            if is_behind {
                world.kill(2);
                cluster.insert(1, &triples("late")).await.unwrap();
                written.extend(triples("late"));
                sleep(Duration::from_secs(3)).await;
            }
            (1..=3).for_each(|node| world.kill(node));
            let runs = [1, 2].map(|node| largest_dictionary_run(world, node));
            if is_run_lost {
                world.disk(1).edit(&runs[0], |bytes| bytes.fill(0));
                let orderings = Order::ALL.map(|order| runs_of(world, 2, Some(order)));
                orderings.iter().flatten().for_each(|run| flip(world, 2, run, 0));
            } else {
                lose_terms(&cluster, 1, &runs[0], [35, 40, 45]);
                lose_terms(&cluster, 2, &runs[1], [75, 70, 65]);
            }
            assert!(Plan::new(&reports(&cluster, &[1, 2]).unwrap()).is_err());

            assert!(try_recover_beside(&cluster, &[1, 2]));
            assert!(start_and_read(&cluster, &[1, 2]).await == written);
        });
    }
}

/// A load has gone around the log, so the shard cannot be built again from that alone.
#[test]
fn a_lost_run_of_the_dictionary_is_written_again_if_the_log_has_its_terms() {
    // With many flushes, the run comes from a merge.
    for flushes in [1, 20] {
        for_each_seed(async |world| {
            let cluster = cluster_with_a_long_log(world).await;
            load_on(&cluster, cluster.layout().placement.shards()[0].id, vec![1, 2, 3]).await.unwrap();
            write(&cluster, 0..flushes).await;
            (1..=3).for_each(|node| world.kill(node));
            world.disk(1).edit(largest_dictionary_run(world, 1), Vec::clear);

            assert!(recover(&cluster, &[1]).keeps_everything());
            assert_eq!(start_and_read(&cluster, &[1]).await, written(0..flushes));
        });
    }
}

/// The log has been trimmed, and neither replica has a bucket left that is sure to be whole.
#[test]
fn replicas_that_have_each_lost_another_run_of_the_dictionary_are_recovered() {
    for_each_seed(async |world| {
        let (cluster, mut written) = cluster_at_rest(world).await;
        // A merge may put the last write's terms with older ones, and then both lost runs would share some.
        let ends_with_one_write =
            |node| world.disk(node).contents()[runs_of(world, node, None).last().unwrap()].len() < 1500;
        for round in 0.. {
            let batch = triples(&format!("late{round}/"));
            cluster.insert(1, &batch).await.unwrap();
            written.extend(batch);
            sleep(Duration::from_secs(3)).await;
            if (1..=2).all(ends_with_one_write) {
                break;
            }
        }
        (1..=3).for_each(|node| world.kill(node));
        let runs = [largest_dictionary_run(world, 1), runs_of(world, 2, None).pop().unwrap()];
        assert_ne!(runs[1], largest_dictionary_run(world, 2));
        (1..).zip(runs).for_each(|(node, run)| _ = world.disk(node).edit(run, Vec::clear));

        assert!(try_recover_beside(&cluster, &[1, 2]));
        assert!(start_and_read(&cluster, &[1, 2]).await == written);
    });
}

/// Three nodes with one shard, whose log is never trimmed.
pub async fn cluster_with_a_long_log(world: &World) -> TestCluster {
    let mut config = TestConfig { shards: Some(1), ..TestConfig::new(3) };
    config.settings.log_retained_bytes = 64 << 20;
    TestCluster::start_with(world, config).await
}

/// Cuts the power, and edits each file whose name ends with `suffix` on all three nodes.
fn edit_everywhere(world: &World, suffix: &str, edit: impl Fn(&mut Vec<u8>)) {
    for node in 1..=3 {
        world.crash(node);
        let files = world.disk(node).files().into_iter().filter(|file| file.ends_with(suffix));
        files.for_each(|file| _ = world.disk(node).edit(file, &edit));
    }
}

#[test]
fn a_manifest_or_a_raft_snapshot_that_is_cut_behind_its_first_copy_costs_nothing() {
    for (file, percent) in [("/manifest", 50), ("/manifest", 90), ("/base", 50), ("/base", 90)] {
        for_each_seed(async |world| {
            let (cluster, written) = cluster_at_rest(world).await;
            edit_everywhere(world, file, |bytes| bytes.truncate(bytes.len() * percent / 100));
            assert!(start_and_read(&cluster, &[1, 2, 3]).await == written);
        });
    }
}

#[test]
fn voters_that_have_lost_their_notes_do_not_go_on_without_a_damaged_last_entry() {
    for_each_seed(async |world| {
        let mut config = TestConfig::new(3);
        config.settings.flush_interval = Duration::from_secs(3600);
        let cluster = TestCluster::start_with(world, config).await;
        cluster.insert(1, &triples("last")).await.unwrap();
        ["/synced", "/last-synced", "/committed"]
            .into_iter()
            .for_each(|file| edit_everywhere(world, file, Vec::clear));
        edit_everywhere(world, ".segment", |bytes| {
            let at = bytes.windows(4).position(|text| text == b"last");
            at.into_iter().for_each(|at| bytes[at] ^= 1);
        });
        for node in 1..=3 {
            cluster.launch(node).await.unwrap();
        }
        sleep(Duration::from_secs(20)).await;
        assert_eq!(cluster.leader(), None);
        assert!(!recover(&cluster, &[1, 2, 3]).keeps_everything());
    });
}

#[test]
fn logs_that_look_whole_but_have_no_notes_are_a_doubt() {
    for_each_seed(async |world| {
        let cluster = cluster_with_a_long_log(world).await;
        write(&cluster, 0..1).await;
        let earlier = [1, 2, 3].map(|node| world.disk(node).contents());
        cluster.insert(1, &triples("lost")).await.unwrap();
        ["/synced", "/last-synced", "/committed"]
            .into_iter()
            .for_each(|file| edit_everywhere(world, file, Vec::clear));
        for (node, files) in (1..).zip(earlier) {
            for (file, bytes) in files.iter().filter(|(file, _)| file.ends_with(".segment")) {
                world.disk(node).edit(file, |segment| segment.truncate(bytes.len()));
            }
        }
        assert!(!recover(&cluster, &[1, 2, 3]).keeps_everything());
    });
}

/// The first recovery begins the log again. The second has only its entries to tell the layout.
#[test]
fn a_log_that_a_recovery_has_begun_again_can_be_salvaged_in_turn() {
    for_each_seed(async |world| {
        let cluster = cluster_with_a_long_log(world).await;
        for (round, shards) in [(0, 2), (1, 3)] {
            let split = PlacementOrder::Split(cluster.layout().placement.shards()[0].id);
            cluster.node(1).order(&split, Instant::now() + Duration::from_secs(30)).await.unwrap();
            cluster.wait_until("it has split", || cluster.layout().placement.shards().len() == shards).await;
            write(&cluster, round..round + 1).await;
            ["/base", "/layout"].into_iter().for_each(|file| edit_everywhere(world, file, Vec::clear));
            assert!(recover(&cluster, &[1, 2, 3]).keeps_everything());
            assert_eq!(start_and_read(&cluster, &[1, 2, 3]).await, written(0..round + 1));
            assert_eq!(cluster.layout().placement.shards().len(), shards);
        }
    });
}

#[test]
fn the_raft_snapshot_of_a_log_that_a_recovery_has_begun_again_knows_the_hubs() {
    for_each_seed(async |world| {
        let mut config = TestConfig { shards: Some(2), ..TestConfig::new(3) };
        config.settings.log_retained_bytes = 64 << 20;
        let cluster = TestCluster::start_with(world, config).await;
        let star = Vec::from_iter((0..100).map(|it| [format!("<{it}"), "<p".into(), "<hub".into()]));
        cluster.insert(1, &star).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        let hubs = cluster.layout().hubs.clone();
        assert_eq!(hubs.iter().count(), 1);
        for lost in [&["/base"][..], &[".segment", "/layout"]] {
            lost.iter().for_each(|file| edit_everywhere(world, file, Vec::clear));
            recover(&cluster, &[1, 2, 3]);
            assert!(start_and_read(&cluster, &[1, 2, 3]).await == BTreeSet::from_iter(star.clone()));
            assert_eq!(cluster.layout().hubs, hubs);
            sleep(Duration::from_secs(5)).await;
        }
    });
}

#[test]
fn a_shard_that_has_lost_every_manifest_is_recovered_if_the_log_holds_all_of_it() {
    // Without the notes, nothing shows that the last write was committed. It may have been acknowledged all the same.
    for lost in [&["/manifest"][..], &["/manifest", "/synced", "/last-synced", "/committed"]] {
        for_each_seed(async |world| {
            let cluster = cluster_with_a_long_log(world).await;
            write(&cluster, 0..1).await;
            cluster.insert(1, &Vec::from_iter(written(1..2))).await.unwrap();
            lost.iter().for_each(|file| edit_everywhere(world, file, |bytes| bytes.fill(0)));
            recover(&cluster, &[1, 2, 3]);
            assert_eq!(start_and_read(&cluster, &[1, 2, 3]).await, written(0..2));
        });
    }
}

#[test]
fn replicas_that_are_each_damaged_in_another_ordering_come_back() {
    for is_stopped in [false, true] {
        for_each_seed(async |world| {
            let (cluster, written) = cluster_at_rest(world).await;
            for (node, order) in (1..).zip([Order::Spo, Order::Pso, Order::Pos]) {
                damage(world, node, Some(order));
            }
            for node in (1..=3).filter(|_| is_stopped) {
                cluster.restart(node).await.unwrap();
            }
            sleep(Duration::from_secs(20)).await;
            assert_holds(&cluster, &[1, 2, 3], &written).await;
        });
    }
}

#[test]
fn replicas_that_each_have_a_bad_sector_come_back() {
    for_each_seed(async |world| {
        let (cluster, written) = cluster_at_rest(world).await;
        for (node, order) in (1..).zip([Order::Sop, Order::Osp, Order::Ops]) {
            world.disk(node).fail_reads(ReadFaults::File(runs_of(world, node, Some(order)).remove(0)));
        }
        sleep(Duration::from_secs(60)).await;
        assert_holds(&cluster, &[1, 2, 3], &written).await;
    });
}

#[test]
fn replicas_whose_dictionaries_are_each_damaged_in_another_place_come_back() {
    for_each_seed(async |world| {
        let cluster =
            TestCluster::start_with(world, TestConfig { shards: Some(1), ..TestConfig::new(3) }).await;
        let mut written = BTreeSet::new();
        for round in 0..10 {
            let batch = Vec::from_iter((0..30).flat_map(|part| triples(&format!("round{round}/{part}/"))));
            cluster.insert(1, &batch).await.unwrap();
            written.extend(batch);
            sleep(Duration::from_millis(300)).await;
        }
        sleep(Duration::from_secs(20)).await;
        for (node, percent) in [(1, 10), (2, 45), (3, 80)] {
            let contents = world.disk(node).contents();
            let largest =
                runs_of(world, node, None).into_iter().max_by_key(|file| contents[file].len()).unwrap();
            world.disk(node).edit(&largest, |bytes| bytes[contents[&largest].len() * percent / 100] ^= 1);
        }
        sleep(Duration::from_secs(30)).await;
        assert_holds(&cluster, &[1, 2, 3], &written).await;
        assert!((1..=3).flat_map(|node| world.disk(node).files()).all(|file| !file.contains(".part")));
    });
}

/// Cuts the power, and zeroes every run on all three nodes. No replica can then mend another.
async fn cluster_without_a_sound_run(world: &World, has_load: bool) -> TestCluster {
    let cluster = cluster_with_a_long_log(world).await;
    write(&cluster, 0..2).await;
    if has_load {
        load_on(&cluster, cluster.layout().placement.shards()[0].id, vec![1, 2, 3]).await.unwrap();
    }
    write(&cluster, 2..4).await;
    edit_everywhere(world, ".run", |bytes| bytes.fill(0));
    cluster
}

#[test]
fn a_shard_that_no_replica_can_mend_comes_back_if_the_log_holds_all_of_it() {
    for are_manifests_lost in [false, true] {
        for_each_seed(async |world| {
            let cluster = cluster_without_a_sound_run(world, false).await;
            if are_manifests_lost {
                edit_everywhere(world, "/manifest", Vec::clear);
            }
            for node in 1..=3 {
                cluster.launch(node).await.unwrap();
            }
            sleep(Duration::from_secs(20)).await;
            assert!((1..=3).all(|node| !runs_of(world, node, None).is_empty()), "it stays out of service");
            write(&cluster, 4..5).await;
            assert_holds(&cluster, &[1, 2, 3], &written(0..5)).await;
        });
    }
}

#[test]
fn a_shard_that_no_replica_can_mend_is_left_as_it_is_if_a_load_went_around_the_log() {
    for_each_seed(async |world| {
        let cluster = cluster_without_a_sound_run(world, true).await;
        let files_of_shards = || {
            [1, 2, 3].map(|node| {
                let files = world.disk(node).files().into_iter();
                Vec::from_iter(files.filter(|file| file.starts_with("shards/") && !file.contains(".part")))
            })
        };
        let before = files_of_shards();
        for node in 1..=3 {
            cluster.launch(node).await.unwrap();
        }
        sleep(Duration::from_secs(30)).await;
        assert!(try_count_rows(&cluster.node(1), "?s ?p ?o").await.is_err());
        assert_eq!(files_of_shards(), before);
    });
}

/// Without a manifest, nothing shows that the store had not come further than the log.
#[test]
fn a_recovery_that_builds_a_damaged_shard_again_from_the_log_has_no_doubt_unless_a_manifest_is_lost() {
    for survivors in [&[1][..], &[1, 2, 3]] {
        for is_manifest_lost in [false, true] {
            for_each_seed(async |world| {
                let cluster = cluster_without_a_sound_run(world, false).await;
                if is_manifest_lost {
                    edit_everywhere(world, "/manifest", Vec::clear);
                }
                let plan = recover(&cluster, survivors);
                assert_eq!(plan.keeps_everything(), !is_manifest_lost, "{:?}", plan.doubts);
                assert_eq!(start_and_read(&cluster, survivors).await, written(0..4));
            });
        }
    }
}

#[test]
fn a_replica_beyond_repair_is_no_doubt_if_a_sound_one_reaches_its_last_commit() {
    for_each_seed(async |world| {
        let (cluster, graph) = cluster_at_rest(world).await;
        (1..=3).for_each(|node| world.crash(node));
        let runs = world.disk(2).files().into_iter().filter(|file| file.ends_with(".run"));
        runs.for_each(|run| _ = world.disk(2).edit(run, Vec::clear));
        assert!(recover(&cluster, &[1, 2]).keeps_everything());
        assert!(start_and_read(&cluster, &[1, 2]).await == graph);
    });
}

#[test]
fn a_damaged_store_that_has_come_further_than_the_log_needs_a_roll_back() {
    for_each_seed(async |world| {
        let cluster = cluster_with_a_long_log(world).await;
        write(&cluster, 0..2).await;
        let earlier = world.disk(1).contents();
        write(&cluster, 2..4).await;
        edit_everywhere(world, ".run", |bytes| bytes.fill(0));
        for (file, bytes) in earlier.iter().filter(|(file, _)| file.starts_with("log/")) {
            world.disk(1).edit(file, |now| now.clone_from(bytes));
        }
        assert!(!recover(&cluster, &[1]).keeps_everything());
    });
}

#[test]
fn a_damaged_store_that_has_come_further_than_the_log_is_not_built_again_from_it() {
    for_each_seed(async |world| {
        let cluster = cluster_with_a_long_log(world).await;
        write(&cluster, 0..2).await;
        sleep(Duration::from_secs(5)).await;
        let earlier = [1, 2, 3].map(|node| world.disk(node).contents());
        write(&cluster, 2..4).await;
        sleep(Duration::from_secs(5)).await;
        edit_everywhere(world, ".run", |bytes| bytes.fill(0));
        for (node, earlier) in (1..).zip(&earlier) {
            for (file, bytes) in earlier.iter().filter(|(file, _)| file.starts_with("log/")) {
                world.disk(node).edit(file, |now| now.clone_from(bytes));
            }
        }
        let boots = [1, 2, 3].map(|node| cluster.boot(node));
        let starts = futures::future::join_all(boots.iter().map(|it| cluster.start_node(it)));
        let _ = tokio::time::timeout(Duration::from_secs(30), starts).await;
        sleep(Duration::from_secs(30)).await;
        assert!((1..=3).all(|node| runs_of(world, node, None).is_empty()), "the old log was replayed");
    });
}
