//! Every node notes the last commit that it has seen, so that voters on old disks cannot go on beside it.

use std::time::Duration;

use hexad_model::NodeId;
use hexad_node::recovery::undo::Undo;
use hexad_node::recovery::{self, Plan, Report, SetAside};
use hexad_node::testing::{TestCluster, TestConfig, count_rows};
use hexad_runtime::sim::{DiskImage, ReadFaults, World};
use tokio::time::{Instant, sleep, timeout};

use crate::absent::{assert_everywhere, insert, restart_all};
use crate::for_each_seed;
use crate::lagging_zone::{recover, reports};
use crate::lost_disks::refusal;

const SECOND: Duration = Duration::from_secs(1);
const FILE: &str = "last-commit";
const ALL: [NodeId; 6] = [1, 2, 3, 4, 5, 6];
const VOTERS: [NodeId; 3] = [1, 2, 3];

/// Makes five writes, copies every disk, and makes five more. No store is flushed meanwhile.
async fn write_after_copying(world: &World) -> (TestCluster, [DiskImage; 6]) {
    let mut config = TestConfig::with_three_voters(6);
    (config.settings.flush_interval, config.settings.log_retained_bytes) = (3600 * SECOND, 1 << 30);
    let cluster = TestCluster::start_with(world, config).await;
    insert(&cluster, 1, "kept", 5).await;
    sleep(3 * SECOND).await;
    let old = ALL.map(|node| world.disk(node).image());
    insert(&cluster, 4, "new", 5).await;
    (cluster, old)
}

/// Cuts the power everywhere, and gives these nodes their `images`. Returns the disks as they were.
fn swap_disks(world: &World, nodes: &[NodeId], images: &[DiskImage; 6]) -> [DiskImage; 6] {
    ALL.into_iter().for_each(|node| world.crash(node));
    let former = ALL.map(|node| world.disk(node).image());
    nodes.iter().for_each(|&node| world.disk(node).restore(&images[node as usize - 1]));
    former
}

/// With old disks everywhere else, node 4 alone must hold the cluster up until they are put right.
async fn assert_node_four_remembers(cluster: &TestCluster, old: &[DiskImage; 6], writes: usize) {
    let current = swap_disks(&cluster.world, &[1, 2, 3, 5, 6], old);
    restart_all(cluster, &ALL).await;
    let reason = refusal(cluster, 1).await;
    assert!(reason.contains("node 4 (zone zone1, node4) has seen commit"), "{reason}");
    assert!(
        reason.contains("put their current disks back") && reason.contains("`hexad recover`"),
        "{reason}"
    );

    swap_disks(&cluster.world, &VOTERS, &current);
    restart_all(cluster, &ALL).await;
    cluster.wait_ready().await;
    assert_everywhere(cluster, [5, writes]).await;
}

#[test]
fn a_member_remembers_commits_after_a_second_or_a_clean_stop() {
    for is_clean in [false, true] {
        for_each_seed(async |world| {
            let (cluster, old) = write_after_copying(world).await;
            match is_clean {
                true => cluster.node(4).hand_over().await,
                false => sleep(SECOND * 5 / 4).await,
            }
            assert_node_four_remembers(&cluster, &old, 5).await;
        });
    }
}

#[test]
fn a_member_that_keeps_being_asked_has_noted_a_snapshot_before_it_shows_it() {
    for_each_seed(async |world| {
        let (cluster, _) = write_after_copying(world).await;
        let node = cluster.node(4);
        let wait_for_disk = async || {
            let began = Instant::now();
            node.note_snapshots_and_appends().await;
            began.elapsed()
        };
        world.disk(4).slow_down(Some(SECOND / 30));
        let mut repeats = 0;
        for writes in 6..=45 {
            // The log has commits of its own, and no disk can have noted one that was made a moment ago.
            for tries in 1.. {
                assert!(tries <= 3, "at write {writes} the log keeps making commits");
                node.expect_to_show_commits();
                let written = cluster.insert(1, &[["<x:/s0", "<x:/new", "<x:/o"]]).await.unwrap();
                sleep(SECOND / 10).await;
                node.log().read_commit().await.unwrap();
                if node.log().last_snapshot() == written {
                    break;
                }
                repeats += 1;
                assert!(
                    node.log().last_snapshot() > written && repeats <= 6,
                    "{repeats} rounds were overtaken"
                );
                sleep(SECOND / 10).await;
                assert!(wait_for_disk().await.is_zero() || writes < 10, "after write {writes}");
            }
            assert!(wait_for_disk().await.is_zero() || writes < 10, "at write {writes}");
        }

        // Nor does it wait for a later commit, which it has only heard of.
        world.disk(4).stall(true);
        let commit = cluster.insert(1, &[["<later", "<p", "<o"]]).await.unwrap();
        node.replicas().latest_snapshot(cluster.layout().placement.shards()[1].id, commit).await.unwrap();
        assert!(node.log().last_snapshot() >= commit || wait_for_disk().await.is_zero());
    });
}

#[test]
fn a_member_remembers_a_snapshot_that_it_has_shown_just_before_a_crash() {
    for_each_seed(async |world| {
        let (cluster, _) = write_after_copying(world).await;
        sleep(3 * SECOND).await;
        let old = ALL.map(|node| world.disk(node).image());
        insert(&cluster, 1, "new", 6).await;
        cluster.node(4).log().read_commit().await.unwrap();
        cluster.node(4).note_snapshots_and_appends().await;
        assert_node_four_remembers(&cluster, &old, 6).await;
    });
}

#[test]
fn the_note_outlasts_damage_and_is_mended_while_the_node_is_idle() {
    for_each_seed(async |world| {
        let (cluster, old) = write_after_copying(world).await;
        sleep(2 * SECOND).await;
        assert!(world.disk(4).edit(FILE, |bytes| bytes.fill(0)));
        sleep(35 * SECOND).await;
        assert!(world.disk(4).corrupt(FILE));
        assert_node_four_remembers(&cluster, &old, 5).await;
    });
}

#[test]
fn a_full_or_stalled_disk_holds_up_neither_writes_nor_a_stop_and_the_note_catches_up() {
    for is_full in [false, true] {
        for_each_seed(async |world| {
            let (cluster, old) = write_after_copying(world).await;
            world.disk(4).set_capacity(is_full.then_some(0));
            world.disk(4).stall(!is_full);
            insert(&cluster, 1, "new", 8).await;
            sleep(2 * SECOND).await;
            let asked_at = Instant::now();
            cluster.node(4).hand_over().await;
            assert!(asked_at.elapsed() < 2 * SECOND);

            world.disk(4).set_capacity(None);
            world.disk(4).stall(false);
            sleep(3 * SECOND).await;
            assert_node_four_remembers(&cluster, &old, 8).await;
        });
    }
}

#[test]
fn a_member_remembers_the_commits_that_it_has_seen_while_its_disk_was_full() {
    for_each_seed(async |world| {
        let (cluster, _) = write_after_copying(world).await;
        sleep(3 * SECOND).await;
        world.disk(4).set_capacity(Some(0));
        sleep(3 * SECOND).await;
        let old = ALL.map(|node| world.disk(node).image());
        insert(&cluster, 1, "new", 8).await;
        sleep(3 * SECOND).await;
        world.crash(4);
        world.disk(4).set_capacity(None);
        assert_node_four_remembers(&cluster, &old, 8).await;
    });
}

/// 0.2.0 wrote no `shown-commits`. The old voters know of more than its `last-commit` does, and tell it so at the first start.
#[test]
fn a_member_remembers_commits_although_its_disk_has_been_full_since_an_older_version() {
    for_each_seed(async |world| {
        let (cluster, _) = write_after_copying(world).await;
        sleep(3 * SECOND).await;
        let disk = world.start(4).disk;
        disk.remove("shown-commits").and_then(|()| disk.sync_dir("")).unwrap();
        world.disk(4).set_capacity(Some(0));
        cluster.restart(4).await.unwrap();
        insert(&cluster, 1, "new", 6).await;
        sleep(5 * SECOND).await;
        let old = ALL.map(|node| world.disk(node).image());
        insert(&cluster, 4, "new", 8).await;
        cluster.node(4).note_shown_commits().await;
        swap_disks(world, &[1, 2, 3, 5, 6], &old);
        for capacity in [Some(0), None, None] {
            world.disk(4).set_capacity(capacity);
            restart_all(&cluster, &ALL).await;
            let reason = refusal(&cluster, 1).await;
            assert!(reason.contains("node 4 (zone zone1, node4) has seen commit"), "{reason}");
            sleep(3 * SECOND).await;
            cluster.node(4).note_shown_commits().await;
            ALL.into_iter().for_each(|node| world.crash(node));
        }
    });
}

#[test]
fn a_member_remembers_commits_although_its_disk_has_been_full_since_a_recovery() {
    for_each_seed(async |world| {
        let (cluster, _) = write_after_copying(world).await;
        ALL.into_iter().for_each(|node| world.crash(node));
        recover(&cluster, &ALL);
        world.disk(4).set_capacity(Some(0));
        for node in ALL {
            cluster.launch(node).await.unwrap();
        }
        assert_node_four_remembers_on_its_full_disk(&cluster).await;
    });
}

#[test]
fn a_member_remembers_commits_although_its_disk_has_been_full_since_it_got_its_identity() {
    for_each_seed(async |world| {
        let cluster = TestCluster::stopped(world, TestConfig::with_three_voters(6));
        let founder = cluster.boot(1);
        let fill = async {
            while !world.disk(4).files().contains(&"identity.copy".into()) {
                sleep(Duration::from_micros(10)).await;
            }
            world.disk(4).set_capacity(Some(0));
        };
        let others = futures::future::join_all((2..=6).map(|node| cluster.restart(node)));
        let _started =
            tokio::join!(cluster.start_node(&founder), founder.found_when_possible(), others, fill);
        assert_node_four_remembers_on_its_full_disk(&cluster).await;
    });
}

async fn assert_node_four_remembers_on_its_full_disk(cluster: &TestCluster) {
    let world = &cluster.world;
    sleep(10 * SECOND).await;
    insert(cluster, 1, "new", 6).await;
    sleep(5 * SECOND).await;
    let old = ALL.map(|node| world.disk(node).image());
    insert(cluster, 4, "new", 8).await;
    cluster.node(4).note_shown_commits().await;
    swap_disks(world, &[1, 2, 3, 5, 6], &old);
    for node in ALL {
        cluster.launch(node).await.unwrap();
    }
    sleep(30 * SECOND).await;
    assert!(!cluster.node(1).is_ready(), "it has forgotten writes that it showed");
    let reason = refusal(cluster, 1).await;
    assert!(reason.contains("node 4 (zone zone1, node4) has seen commit"), "{reason}");
}

/// No copy of the later writes is left, and every folder is as if they had never been made.
#[test]
fn a_member_with_a_stalled_disk_goes_on_answering_and_then_starts_beside_old_disks() {
    for_each_seed(async |world| {
        let (cluster, _) = write_after_copying(world).await;
        sleep(3 * SECOND).await;
        let (old, rows) =
            (ALL.map(|node| world.disk(node).image()), count_rows(&cluster.node(4), "?s ?p ?o").await);
        world.disk(4).stall(true);
        sleep(3 * SECOND).await;
        insert(&cluster, 4, "new", 8).await;
        // The server does this before it answers.
        timeout(SECOND, cluster.node(4).note_shown_commits())
            .await
            .expect("the answer does not wait for the disk");
        swap_disks(world, &[1, 2, 3, 5, 6], &old);
        world.disk(4).stall(false);
        restart_all(&cluster, &ALL).await;
        cluster.wait_ready().await;
        for node in ALL {
            assert_eq!(count_rows(&cluster.node(node), "?s ?p ?o").await, rows, "node {node}");
        }
    });
}

/// The members sync their notes at the last moment, when the voters have had the least time to note the same.
#[test]
fn no_note_holds_up_a_start_after_a_power_cut_whether_it_is_current_damaged_or_missing() {
    for_each_seed(async |world| {
        let (cluster, _) = write_after_copying(world).await;
        for round in 0..12 {
            let cut = async {
                sleep(world.random().duration(SECOND / 10, SECOND / 2)).await;
                cluster.node(ALL[round % 6]).note_last_commit().await;
            };
            tokio::select! {
                biased;
                () = cut => ALL.into_iter().for_each(|node| world.crash(node)),
                () = insert(&cluster, 5, "busy", usize::MAX) => unreachable!(),
            }
            world.disk(ALL[(round + 1) % 6]).edit(FILE, |bytes| bytes.fill(7));
            world.start(ALL[(round + 2) % 6]).disk.remove(FILE).unwrap();
            restart_all(&cluster, &ALL).await;
            cluster.wait_ready().await;
            assert_everywhere(&cluster, [5, 5]).await;
        }
    });
}

#[test]
fn a_recovery_names_the_commits_that_members_noted_and_forgets_them_until_it_is_undone() {
    for_each_seed(async |world| {
        let (cluster, old) = write_after_copying(world).await;
        sleep(2 * SECOND).await;
        let current = swap_disks(world, &VOTERS, &old);
        let envs = ALL.map(|node| world.start(node));
        let reports: Vec<Report> = envs.iter().map(|env| recovery::inspect(env).unwrap().unwrap()).collect();
        let plan = Plan::new(&reports).unwrap();
        assert!(!plan.keeps_everything() && plan.newest_seen >= plan.commit + 5);
        envs.iter().zip(&reports).for_each(|(env, report)| drop(plan.apply(env, report).unwrap()));
        for node in ALL {
            cluster.launch(node).await.unwrap();
        }
        cluster.wait_ready().await;
        assert_everywhere(&cluster, [5, 0]).await;
        sleep(2 * SECOND).await;

        for node in ALL {
            let disk = world.start(node).disk;
            Undo::plan(&disk, 2).unwrap().apply(&disk).unwrap();
        }
        restart_all(&cluster, &ALL).await;
        assert!(refusal(&cluster, 1).await.contains("has seen commit"));
        swap_disks(world, &VOTERS, &current);
        restart_all(&cluster, &ALL).await;
        cluster.wait_ready().await;
        assert_everywhere(&cluster, [5, 5]).await;
    });
}

#[test]
fn old_voters_wait_while_all_other_members_are_unmounted() {
    for_each_seed(async |world| {
        let (cluster, old) = write_after_copying(world).await;
        let current = swap_disks(world, &VOTERS, &old);
        (4..=6).for_each(|node| world.disk(node).wipe());
        restart_all(&cluster, &ALL).await;
        assert!(refusal(&cluster, 1).await.contains("waits for the disk of node 4"));

        swap_disks(world, &ALL, &current);
        restart_all(&cluster, &ALL).await;
        cluster.wait_ready().await;
        assert_everywhere(&cluster, [5, 5]).await;
    });
}

/// With one disk empty and all others old, every node sees an ordinary start at which one disk has been replaced.
/// See journal/bugs/J1-one-unmounted-member.md.
#[test]
fn old_voters_wait_for_the_unmounted_disks_of_the_members_that_know_better() {
    for_each_seed(async |world| {
        let (cluster, old) = write_after_copying(world).await;
        sleep(2 * SECOND).await;
        swap_disks(world, &[1, 2, 3, 5, 6], &old);
        world.disk(4).wipe();
        restart_all(&cluster, &ALL).await;
        sleep(10 * SECOND).await;
        let snapshot = cluster.node(1).log().read_commit().await;
        assert!(snapshot.is_err(), "old voters went on beside empty members");
    });
}

#[test]
fn a_recovery_keeps_a_write_that_a_member_acknowledged_and_its_voter_only_holds() {
    for_each_seed(async |world| {
        let (cluster, _) = write_after_copying(world).await;
        sleep(3 * SECOND).await;
        let voter = cluster.leader().unwrap() % 3 + 1;
        let (member, note) = (voter + 3, "log/voter/synced");
        let before = world.disk(voter).contents().remove(note).unwrap();
        let commit = cluster.insert(member, &[["<late", "<p", "<o"]]).await.unwrap();
        cluster.node(member).note_shown_commits().await;
        let notes = [voter, member].map(|node| (node, world.disk(node).contents().remove(FILE).unwrap()));
        sleep(SECOND / 20).await;
        ALL.into_iter().for_each(|node| world.kill(node));
        // As if the voter had died between syncing the entry and noting it, and the member just after its answer.
        crate::notes::lose_copy_of_note(world, voter);
        world.disk(voter).edit(note, |bytes| *bytes = before);
        for (node, noted) in notes {
            world.disk(node).edit(FILE, |bytes| *bytes = noted);
        }

        let plan = Plan::new(&reports(&cluster, &[voter, member]).unwrap()).unwrap();
        assert!(plan.commit >= commit && plan.keeps_everything(), "{} of {commit}", plan.commit);
    });
}

#[test]
fn a_member_that_is_set_aside_shows_the_write_that_it_acknowledged() {
    for_each_seed(async |world| {
        let (cluster, old) = write_after_copying(world).await;
        cluster.node(4).note_shown_commits().await;
        swap_disks(world, &[1, 2, 3, 5, 6], &old);
        let disk = world.start(4).disk;
        disk.remove(FILE).unwrap();
        let plan = Plan::new(&reports(&cluster, &[2, 5]).unwrap()).unwrap();
        assert_eq!(plan.losses_in(&[SetAside::read(&disk).unwrap().unwrap()]).unwrap().len(), 1);
    });
}

#[test]
fn a_note_that_cannot_be_read_is_a_doubt_and_stops_no_recovery() {
    for file in [FILE, "shown-commits"] {
        for_each_seed(async |world| {
            let (cluster, _) = write_after_copying(world).await;
            ALL.into_iter().for_each(|node| world.crash(node));
            world.disk(4).fail_reads(ReadFaults::File(file.into()));
            let plan = recover(&cluster, &ALL);
            assert!(plan.doubts.iter().any(|doubt| doubt.contains(file)), "{:?}", plan.doubts);
            for node in ALL {
                cluster.launch(node).await.unwrap();
            }
            cluster.wait_ready().await;
            assert_everywhere(&cluster, [5, 5]).await;
        });
    }
}
