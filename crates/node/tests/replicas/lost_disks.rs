//! An empty voter counts as a lost disk only on the operator's word. Without that, it takes a running majority.

use std::time::Duration;

use hexad_model::NodeId;
use hexad_node::testing::{TestCluster, TestConfig, try_count_rows};
use hexad_runtime::sim::{ReadFaults, World};
use tokio::time::sleep;

use crate::absent::{assert_everywhere, insert, restart_all};
use crate::for_each_seed;

const SECOND: Duration = Duration::from_secs(1);

/// For half a minute node `at` must refuse reads and writes. Gives the last reason.
pub async fn refusal(cluster: &TestCluster, at: NodeId) -> String {
    let mut last = String::new();
    for _ in 0..4 {
        let write = cluster.insert(at, &[["<x:/refused", "<x:/new", "<x:/o"]]).await;
        let read = try_count_rows(&cluster.node(at), "?s ?p ?o").await;
        let (read, write) = (read.expect_err("a read is answered"), write.expect_err("a write is taken"));
        assert!(read.is_unavailable() && write.is_unavailable(), "{read}; {write}");
        last = read.to_string();
    }
    last
}

async fn assert_waits_for_disk(cluster: &TestCluster, at: NodeId, empty: NodeId) -> String {
    let reason = refusal(cluster, at).await;
    assert!(reason.contains(&format!("waits for the disk of node {empty} (zone ")), "{reason}");
    assert!(reason.contains("put the disk back") && reason.contains("`--replaces-lost-disk`"), "{reason}");
    reason
}

#[test]
fn the_last_copy_of_a_write_is_waited_for_when_its_disk_or_its_log_is_not_mounted() {
    for missing in [None, Some("log"), Some("log/voter")] {
        for_each_seed(async |world| {
            let cluster = TestCluster::start(world, 3).await;
            insert(&cluster, 1, "kept", 5).await;
            let old = world.disk(2).image();
            world.crash(3);
            insert(&cluster, 1, "new", 1).await;
            (1..=2).for_each(|node| world.crash(node));
            world.disk(2).restore(&old);
            let sound = world.disk(1).image();
            match missing {
                None => world.disk(1).wipe(),
                Some(folder) => world.start(1).disk.remove_dir(folder).unwrap(),
            }
            // The second time, the folder is no longer empty.
            for _ in 0..2 {
                restart_all(&cluster, &[2, 3, 1]).await;
                let reason = refusal(&cluster, 2).await;
                assert!(reason.contains("node 1 (zone ") && reason.contains("unmounted"), "{reason}");
            }

            world.crash(1);
            world.disk(1).restore(&sound);
            cluster.restart(1).await.unwrap();
            cluster.wait_ready().await;
            assert_everywhere(&cluster, [5, 1]).await;
        });
    }
}

#[test]
fn a_running_majority_lets_an_empty_zone_in_unasked() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 6).await;
        insert(&cluster, 1, "kept", 5).await;
        let first = (cluster.leader().unwrap() - 1) % 3 + 1;
        for node in [first, first + 3] {
            world.crash(node);
            world.disk(node).wipe();
        }
        restart_all(&cluster, &[first, first + 3]).await;
        cluster.wait_ready().await;
        assert_everywhere(&cluster, [5, 0]).await;
    });
}

#[test]
fn the_operators_word_counts_for_one_node_and_one_start() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 6).await;
        let declaring = cluster.replacing_lost_disks();
        insert(&cluster, 1, "kept", 5).await;
        (1..=6).for_each(|node| world.crash(node));
        [2, 5].into_iter().for_each(|node| world.disk(node).wipe());
        restart_all(&declaring, &[1, 2, 3, 4, 6]).await;
        cluster.restart(5).await.unwrap();
        assert!(!assert_waits_for_disk(&cluster, 1, 5).await.contains("node 2 (zone "));

        cluster.restart(2).await.unwrap();
        declaring.restart(5).await.unwrap();
        assert_waits_for_disk(&cluster, 1, 2).await;

        // While the machine is off, the error must not say that only a recovery would help.
        world.crash(2);
        let reason = refusal(&cluster, 1).await;
        assert!(
            reason.contains("Start what is down") && reason.contains("`--replaces-lost-disk`"),
            "{reason}"
        );

        declaring.restart(2).await.unwrap();
        cluster.wait_ready().await;
        assert_everywhere(&cluster, [5, 0]).await;
    });
}

#[test]
fn the_operators_word_does_not_cover_a_log_that_goes_later() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        insert(&cluster, 1, "kept", 5).await;
        (1..=3).for_each(|node| world.crash(node));
        // The disk fails at first, and then its log drops out of sight.
        world.disk(1).fail_reads(ReadFaults::File("log/voter/base".into()));
        cluster.replacing_lost_disks().restart(1).await.unwrap();
        sleep(SECOND).await;
        cluster.node(1).env().disk.remove_dir("log/voter").unwrap();
        sleep(120 * SECOND).await;
        restart_all(&cluster, &[2, 3]).await;
        assert_waits_for_disk(&cluster, 2, 1).await;

        cluster.replacing_lost_disks().restart(1).await.unwrap();
        cluster.wait_ready().await;
        assert_everywhere(&cluster, [5, 0]).await;
    });
}

#[test]
fn the_operators_word_outlasts_failures_to_begin_the_new_log() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        insert(&cluster, 1, "kept", 5).await;
        (1..=3).for_each(|node| world.crash(node));
        // At first the new disk has room for an identity and its copy, and for neither a layout nor a log.
        let identity_bytes = world.disk(1).contents()["identity.json"].len() as u64;
        world.disk(1).wipe();
        world.disk(1).set_capacity(Some(2 * identity_bytes + 64));
        restart_all(&cluster, &[2, 3]).await;
        cluster.replacing_lost_disks().restart(1).await.unwrap();
        sleep(5 * SECOND).await;
        assert!(!world.disk(1).contents().contains_key("log/voter/synced"));

        world.disk(1).set_capacity(None);
        cluster.wait_ready().await;
        assert_everywhere(&cluster, [5, 0]).await;
    });
}

#[test]
fn a_voter_whose_log_goes_while_it_runs_holds_the_others_up_for_what_it_remembers() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        insert(&cluster, 1, "kept", 5).await;
        let old = world.disk(2).image();
        world.crash(3);
        insert(&cluster, 1, "new", 1).await;
        world.crash(2);
        world.disk(2).restore(&old);
        cluster.node(1).env().disk.remove_dir("log/voter").unwrap();
        sleep(120 * SECOND).await;
        restart_all(&cluster, &[2, 3]).await;
        assert!(refusal(&cluster, 2).await.contains("has seen commit"));
    });
}

#[test]
fn a_power_cut_between_getting_a_vote_and_beginning_a_log_takes_no_flag() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        insert(&cluster, 1, "kept", 5).await;
        cluster.restart(4).await.unwrap();
        cluster.wait_ready().await;
        restart_all(&cluster, &[5, 6]).await;
        let mut layouts = cluster.node(4).log().watch_layout();
        let has_vote = layouts.wait_for(|it| it.placement.voters().any(|voter| voter.id == 4));
        let version = has_vote.await.unwrap().version;
        cluster.node(4).log().sync_layout(version).unwrap();

        (1..=6).for_each(|node| world.crash(node));
        // The layout and the log's first file are written side by side. Here the layout has won.
        let disk = world.start(4).disk;
        disk.remove_dir("log/voter").unwrap();
        assert_eq!(disk.list("log").unwrap(), ["layout"]);
        restart_all(&cluster, &[1, 2, 3, 4, 5, 6]).await;
        cluster.wait_ready().await;
        assert_everywhere(&cluster, [5, 0]).await;
    });
}

/// The one folder that is left knows of nothing but the founding, so the log would be founded a second time.
#[test]
fn a_voter_that_has_missed_every_commit_does_not_found_the_log_with_unmounted_ones() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        for node in 1..=3 {
            world.crash(node);
            world.disk(node).wipe();
        }
        let processes = [1, 2, 3].map(|node| cluster.boot(node));
        let third = async {
            cluster.start_node(&processes[2]).await.unwrap();
            world.disk(3).image()
        };
        let (first, second) = (cluster.start_node(&processes[0]), cluster.start_node(&processes[1]));
        let (.., at_founding) = futures::join!(first, second, processes[0].found_when_possible(), third);
        cluster.wait_ready().await;
        insert(&cluster, 1, "kept", 5).await;

        (1..=3).for_each(|node| world.crash(node));
        (1..=2).for_each(|node| world.disk(node).wipe());
        world.disk(3).restore(&at_founding);
        restart_all(&cluster, &[3, 1, 2]).await;
        assert!(refusal(&cluster, 3).await.contains("unmounted"));
    });
}

/// Cuts the power after five writes, and starts every node again, those of `wiped` on empty folders. None is a voter.
async fn start_cold_with_empty_members(world: &World, nodes: NodeId, wiped: &[NodeId]) -> TestCluster {
    let voters = Some(Vec::from_iter(1..=if nodes < 6 { 3 } else { 6 }));
    let cluster = TestCluster::start_with(world, TestConfig { voters, ..TestConfig::new(nodes) }).await;
    insert(&cluster, 1, "kept", 5).await;
    assert!(cluster.layout().placement.voters().all(|voter| !wiped.contains(&voter.id)));
    (1..=nodes).for_each(|node| world.crash(node));
    wiped.iter().for_each(|&node| world.disk(node).wipe());
    restart_all(&cluster, &Vec::from_iter(1..=nodes)).await;
    cluster
}

#[test]
fn empty_members_take_the_flag_however_many_others_answer() {
    for (nodes, wiped) in [(4, &[4][..]), (7, &[7]), (9, &[7, 9]), (12, &[10, 11, 12]), (15, &[7, 10])] {
        for_each_seed(async |world| {
            let cluster = start_cold_with_empty_members(world, nodes, wiped).await;
            assert_waits_for_disk(&cluster, 2, wiped[0]).await;
            restart_all(&cluster.replacing_lost_disks(), wiped).await;
            cluster.wait_ready().await;
            assert_everywhere(&cluster, [5, 0]).await;
        });
    }
}

#[test]
fn empty_members_are_waited_for_if_they_are_half_of_a_zone_or_all_that_have_no_vote() {
    for (nodes, wiped) in [(9, &[7, 8, 9][..]), (12, &[7, 10])] {
        for_each_seed(async |world| {
            let cluster = start_cold_with_empty_members(world, nodes, wiped).await;
            assert_waits_for_disk(&cluster, 2, 7).await;
            // The folders now have an identity, and whatever the others have told them.
            restart_all(&cluster, wiped).await;
            assert_waits_for_disk(&cluster, 2, 7).await;

            restart_all(&cluster.replacing_lost_disks(), wiped).await;
            cluster.wait_ready().await;
            assert_everywhere(&cluster, [5, 0]).await;
        });
    }
}

#[test]
fn a_power_cut_just_as_a_member_is_added_takes_no_flag() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start_with(world, TestConfig::with_three_voters(4)).await;
        insert(&cluster, 1, "kept", 5).await;
        let mut layouts = cluster.node(cluster.leader().unwrap()).log().watch_layout();
        cluster.restart(5).await.unwrap();
        layouts.wait_for(|it| it.placement.member(5).is_some()).await.unwrap();
        (1..=5).for_each(|node| world.crash(node));
        world.disk(4).wipe();
        // A node whose folder has not heard of node 5 waits for it.
        for node in [1, 2, 3, 5] {
            cluster.launch(node).await.unwrap();
        }
        cluster.replacing_lost_disks().restart(4).await.unwrap();
        cluster.wait_ready().await;
        assert_everywhere(&cluster, [5, 0]).await;
    });
}

#[test]
fn a_newcomer_is_not_added_while_its_disk_cannot_note_that_it_replaces_none() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        cluster.restart(4).await.unwrap();
        world.disk(4).fail_syncs(true);
        sleep(10 * SECOND).await;
        assert!(cluster.layout().placement.member(4).is_none());

        world.disk(4).fail_syncs(false);
        cluster.wait_until("it is added", || cluster.layout().placement.member(4).is_some()).await;
    });
}
