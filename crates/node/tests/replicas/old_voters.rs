//! Starts on folders from before the cluster grew, moved its votes, or was recovered.

use std::time::Duration;

use hexad_model::{Error, NodeId};
use hexad_node::recovery::undo::{Undo, write_since};
use hexad_node::testing::{TestCluster, TestConfig, count_rows, try_count_rows};
use hexad_node::{PlacementOrder, recovery};
use hexad_runtime::sim::DiskImage;
use tokio::time::{Instant, sleep};

use crate::for_each_seed;
use crate::membership::{recover, write};

const LONG: Duration = Duration::from_secs(30);

async fn launch(cluster: &TestCluster, ids: impl IntoIterator<Item = NodeId>) {
    for id in ids {
        cluster.launch(id).await.unwrap();
    }
}

async fn assert_nothing_is_served(cluster: &TestCluster) {
    sleep(LONG).await;
    for node in cluster.running() {
        assert!(try_count_rows(&node, "?s <p> ?o").await.is_err(), "old folders have answered");
        assert!(write(cluster, node.env().node, "stray").await.is_err_and(|error| error.is_unavailable()));
    }
}

async fn assert_all_have(cluster: &TestCluster, writes: usize) {
    cluster.wait_ready().await;
    for node in cluster.running() {
        assert_eq!(count_rows(&node, "?s <p> ?o").await, writes);
    }
}

async fn retire(cluster: &TestCluster, nodes: &[NodeId]) {
    let order = PlacementOrder::DrainAll { nodes: nodes.to_vec(), allows_fewer_zones: true };
    cluster.node(nodes[0]).order(&order, Instant::now() + LONG).await.unwrap();
    let have_left = || nodes.iter().all(|&id| cluster.layout().placement.member(id).is_none());
    cluster.wait_until("they have left", have_left).await;
}

#[test]
fn old_disks_of_the_founders_wait_for_the_machines_that_joined_since() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        write(&cluster, 1, "early").await.unwrap();
        let images = [1, 2, 3].map(|id| (id, world.disk(id).image()));
        launch(&cluster, 4..=6).await;
        cluster.wait_until("six vote", || cluster.layout().placement.voters().count() == 6).await;
        write(&cluster, 1, "late").await.unwrap();
        sleep(LONG).await;
        (1..=6).for_each(|id| world.crash(id));
        images.iter().for_each(|(id, image)| world.disk(*id).restore(image));

        launch(&cluster, 1..=3).await;
        assert_nothing_is_served(&cluster).await;
        launch(&cluster, 4..=6).await;
        assert_all_have(&cluster, 2).await;
    });
}

/// Those machines answer, but with the founding's layout. Only their logs or their replicas show the second write.
#[test]
fn old_disks_of_the_founders_wait_although_those_that_joined_since_have_lost_their_layouts() {
    for last in [4, 6] {
        for_each_seed(async |world| {
            let cluster = TestCluster::start(world, 3).await;
            write(&cluster, 1, "early").await.unwrap();
            let images = [1, 2, 3].map(|id| (id, world.disk(id).image()));
            launch(&cluster, 4..=last).await;
            sleep(LONG).await;
            write(&cluster, 1, "late").await.unwrap();
            sleep(LONG).await;
            (1..=last).for_each(|id| world.crash(id));
            images.iter().for_each(|(id, image)| world.disk(*id).restore(image));
            for id in 4..=last {
                assert!(world.disk(id).edit("log/layout", |bytes| bytes.fill(0)));
            }

            launch(&cluster, 1..=last).await;
            assert_nothing_is_served(&cluster).await;
        });
    }
}

#[test]
fn old_disks_of_former_voters_wait_for_the_members_that_their_votes_went_to() {
    // With one shard, those members hold nothing when the disks are copied.
    for shards in [None, Some(1)] {
        for_each_seed(async |world| {
            let config = TestConfig { shards, ..TestConfig::with_three_voters(6) };
            let cluster = TestCluster::start_with(world, config).await;
            write(&cluster, 1, "early").await.unwrap();
            let images = [1, 2, 3].map(|id| (id, world.disk(id).image()));
            retire(&cluster, &[1, 2, 3]).await;
            write(&cluster, 4, "late").await.unwrap();
            (1..=6).for_each(|id| world.crash(id));
            images.iter().for_each(|(id, image)| world.disk(*id).restore(image));

            launch(&cluster, 1..=3).await;
            assert_nothing_is_served(&cluster).await;
            let refusal = cluster.node(1).log().read_commit().await.unwrap_err().to_string();
            assert!(refusal.contains("waits for node 4"), "{refusal}");
            launch(&cluster, 4..=6).await;
            assert_all_have(&cluster, 2).await;
        });
    }
}

#[test]
fn old_disks_wait_for_former_voters_that_have_come_back() {
    for_each_seed(async |world| {
        let mut config = TestConfig::with_three_voters(6);
        config.settings.dead_after = Duration::from_secs(10);
        let cluster = TestCluster::start_with(world, config).await;
        write(&cluster, 1, "early").await.unwrap();
        for id in 1..=3 {
            let serves =
                || cluster.layout().placement.shards().iter().any(|it| it.serving().any(|it| it == id));
            let votes = || cluster.layout().placement.voters().any(|it| it.id == id);
            world.kill(id);
            cluster.wait_until("it is replaced", || !serves() && !votes()).await;
            cluster.restart(id).await.unwrap();
            cluster.wait_until("it serves again", serves).await;
            cluster.wait_ready().await;
        }
        sleep(LONG).await;
        let images = [4, 5, 6].map(|id| (id, world.disk(id).image()));
        retire(&cluster, &[4, 5, 6]).await;
        write(&cluster, 1, "late").await.unwrap();
        (1..=6).for_each(|id| world.crash(id));
        images.iter().for_each(|(id, image)| world.disk(*id).restore(image));

        launch(&cluster, 4..=6).await;
        assert_nothing_is_served(&cluster).await;
        launch(&cluster, 1..=3).await;
        assert_all_have(&cluster, 2).await;
    });
}

/// Puts the `images` back after a power cut, and starts them with `others`. Only the `last` nodes know of the second write.
async fn assert_images_wait(
    cluster: &TestCluster,
    images: [(NodeId, DiskImage); 3],
    others: &[NodeId],
    last: &[NodeId],
) {
    write(cluster, last[0], "late").await.unwrap();
    (1..=cluster.config.nodes).for_each(|id| cluster.world.crash(id));
    images.iter().for_each(|(id, image)| cluster.world.disk(*id).restore(image));
    launch(cluster, images.iter().map(|(id, _)| *id).chain(others.iter().copied())).await;
    assert_nothing_is_served(cluster).await;
    let refusal = cluster.node(images[0].0).log().read_commit().await.unwrap_err().to_string();
    assert!(refusal.contains(&format!("waits for node {}", last[0])), "{refusal}");
    launch(cluster, last.iter().copied()).await;
    sleep(LONG).await;
    for &id in last {
        assert_eq!(count_rows(&cluster.node(id), "?s <p> ?o").await, 2);
    }
}

#[test]
fn old_disks_wait_for_former_voters_that_have_come_back_and_hold_nothing() {
    for_each_seed(async |world| {
        let mut config = TestConfig { shards: Some(1), ..TestConfig::with_three_voters(6) };
        config.settings.dead_after = Duration::from_secs(10);
        let cluster = TestCluster::start_with(world, config).await;
        write(&cluster, 1, "early").await.unwrap();
        for id in 1..=3 {
            let serves = || cluster.layout().placement.shards_of(id).next().is_some();
            let votes = || cluster.layout().placement.voters().any(|it| it.id == id);
            world.kill(id);
            cluster.wait_until("it is replaced", || !serves() && !votes()).await;
            cluster.restart(id).await.unwrap();
            cluster.wait_ready().await;
        }
        let images = [4, 5, 6].map(|id| (id, world.disk(id).image()));
        retire(&cluster, &[4, 5, 6]).await;
        assert_images_wait(&cluster, images, &[], &[1, 2, 3]).await;
    });
}

#[test]
fn old_disks_wait_for_zones_that_had_no_vote() {
    for_each_seed(async |world| {
        let config = TestConfig { zones: 6, ..TestConfig::with_three_voters(6) };
        let cluster = TestCluster::start_with(world, config).await;
        write(&cluster, 1, "early").await.unwrap();
        let images = [1, 2, 3].map(|id| (id, world.disk(id).image()));
        for id in 1..=3 {
            retire(&cluster, &[id]).await;
        }
        assert_images_wait(&cluster, images, &[], &[4, 5, 6]).await;
    });
}

/// Nodes 4 to 6 come first in their zones, but were down when the votes moved, and know no more than the copies.
#[test]
fn old_disks_do_not_start_on_the_word_of_members_that_have_been_down_since() {
    for_each_seed(async |world| {
        let mut config = TestConfig { shards: Some(1), ..TestConfig::with_three_voters(9) };
        config.settings.dead_after = Duration::from_secs(10);
        let cluster = TestCluster::start_with(world, config).await;
        write(&cluster, 1, "early").await.unwrap();
        let images = [1, 2, 3].map(|id| (id, world.disk(id).image()));
        (4..=6).for_each(|id| world.crash(id));
        retire(&cluster, &[1, 2, 3]).await;
        assert_images_wait(&cluster, images, &[4, 5, 6], &[7, 8, 9]).await;
    });
}

/// The images do not wait for node `last`, which had been retired or lost when they were made. But it has joined again,
/// has the second write, and is there to be asked.
#[test]
fn old_disks_ask_the_listed_machines_that_they_do_not_wait_for() {
    for (last, is_recovered) in [(3, true), (3, false), (4, false)] {
        for_each_seed(async |world| {
            let cluster = TestCluster::start(world, last).await;
            let others = Vec::from_iter(1..last);
            write(&cluster, 1, "early").await.unwrap();
            if is_recovered {
                (1..=last).for_each(|id| world.crash(id));
                crate::lagging_zone::recover(&cluster, &others);
                launch(&cluster, others.clone()).await;
            } else {
                retire(&cluster, &[last]).await;
            }
            sleep(LONG).await;
            let images = Vec::from_iter(others.iter().map(|&id| (id, world.disk(id).image())));
            world.crash(last);
            world.disk(last).wipe();
            launch(&cluster, [last]).await;
            sleep(LONG).await;
            write(&cluster, 1, "late").await.unwrap();
            sleep(LONG).await;
            (1..=last).for_each(|id| world.crash(id));
            images.iter().for_each(|(id, image)| world.disk(*id).restore(image));

            launch(&cluster, [last]).await;
            // It answers later than the others, but within the time that it is given.
            world.pause(last);
            let wake = async {
                sleep(Duration::from_secs(2)).await;
                world.resume(last);
            };
            let ask = async {
                futures::future::try_join_all(others.iter().map(|&id| cluster.launch(id))).await.unwrap();
                try_count_rows(&cluster.node(1), "?s <p> ?o").await
            };
            let (rows, ()) = futures::join!(ask, wake);
            assert!(
                matches!(rows, Ok(2) | Err(Error::Unavailable(_) | Error::LogUnanswered(_))),
                "{last} {is_recovered} {rows:?}"
            );
            sleep(LONG).await;
            assert_eq!(cluster.running().len(), last as usize, "the images have made a history of their own");
            // Node 4 has no vote, and so no log to go on from.
            if last == 3 {
                assert_all_have(&cluster, 2).await;
            }
        });
    }
}

#[test]
fn a_cold_start_waits_for_a_member_without_a_vote_unless_it_was_given_up_or_has_a_stand_in() {
    for is_given_up in [false, true] {
        for_each_seed(async |world| {
            let mut config = TestConfig::with_three_voters(9);
            config.settings.dead_after = Duration::from_secs(10);
            let cluster = TestCluster::start_with(world, config).await;
            write(&cluster, 1, "early").await.unwrap();
            world.crash(9);
            if is_given_up {
                let is_replaced = || cluster.layout().placement.shards_of(9).next().is_none();
                cluster.wait_until("it is replaced", is_replaced).await;
            }
            (1..=8).for_each(|id| world.crash(id));
            launch(&cluster, 1..=8).await;
            if !is_given_up {
                assert_nothing_is_served(&cluster).await;
                world.disk(9).wipe();
                launch(&cluster.replacing_lost_disks(), [9]).await;
            }
            sleep(LONG).await;
            assert_all_have(&cluster, 1).await;
        });
    }
}

#[test]
fn a_cluster_that_has_left_its_first_zone_starts_with_or_without_the_retired_founder() {
    for ids in [&[1, 2][..], &[2, 1], &[2]] {
        for_each_seed(async |world| {
            let cluster = TestCluster::start_with(world, TestConfig { zones: 2, ..TestConfig::new(1) }).await;
            launch(&cluster, [2]).await;
            cluster.wait_ready().await;
            write(&cluster, 1, "kept").await.unwrap();
            retire(&cluster, &[1]).await;
            sleep(LONG).await;
            (1..=2).for_each(|id| world.crash(id));

            launch(&cluster, ids.iter().copied()).await;
            sleep(LONG).await;
            assert_eq!(count_rows(&cluster.node(2), "?s <p> ?o").await, 1);
        });
    }
}

/// Without its layout it goes by the founding, at which it had a vote, and so takes its log for lost.
#[test]
fn a_retired_founder_whose_layout_is_damaged_stays_out() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start_with(world, TestConfig::with_three_voters(6)).await;
        retire(&cluster, &[1]).await;
        sleep(LONG).await;
        world.crash(1);
        assert!(world.disk(1).edit("log/layout", |bytes| *bytes.last_mut().unwrap() ^= 1));
        launch(&cluster, [1]).await;
        sleep(LONG).await;
        assert!(cluster.layout().placement.member(1).is_none(), "it has joined again");
    });
}

/// Node 1 is recovered behind a cut, while the other two go on and take a second write.
async fn recovered_behind_a_cut(world: &hexad_runtime::sim::World, is_single_copy: bool) -> TestCluster {
    let cluster = TestCluster::start(world, 3).await;
    write(&cluster, 1, "early").await.unwrap();
    sleep(LONG).await;
    world.isolate(1);
    recover(world, 1, is_single_copy);
    cluster.restart(1).await.unwrap();
    sleep(LONG).await;
    write(&cluster, 2, "late").await.unwrap();
    cluster
}

#[test]
fn a_recovered_zone_that_has_taken_no_write_gives_way_to_later_ones_and_can_be_undone() {
    for case in 0..8 {
        let (is_single_copy, stopped) = (case & 1 > 0, [&[][..], &[1], &[2, 3], &[1, 2, 3]][case / 2]);
        for_each_seed(async |world| {
            let cluster = recovered_behind_a_cut(world, is_single_copy).await;
            stopped.iter().for_each(|&id| world.crash(id));
            world.heal();
            for &id in stopped.iter().rev() {
                let is_refused = cluster.launch(id).await.is_err();
                // Old nodes that are starting may stop before the recovered one has met them.
                assert!(stopped.contains(&2) || is_refused, "it would answer without the later write");
            }
            sleep(LONG).await;
            assert!(!world.is_running(1));
            if stopped.contains(&2) {
                assert!(!world.is_running(2) || !world.is_running(3), "they would begin to serve");
                for id in [2, 3] {
                    let disk = world.start(id).disk;
                    Undo::plan(&disk, 2).unwrap().apply(&disk).unwrap();
                    cluster.launch(id).await.unwrap();
                }
            } else {
                write(&cluster, 2, "late").await.unwrap();
            }
            world.isolate(1);
            let refusal = cluster.restart(1).await.err().expect("it remembers").to_string();
            assert!(refusal.contains("hexad recover --undo 2"), "{refusal}");
            world.heal();

            // The undoing is cut short at one write after another, until it gets through.
            for writes in 0.. {
                let disk = world.start(1).disk;
                assert_eq!(write_since(&disk, 2), Ok(None));
                world.disk(1).stop_process_after(writes);
                let outcome = Undo::plan(&disk, 2).and_then(|undo| undo.apply(&disk));
                world.crash(1);
                if outcome.is_ok() {
                    break;
                }
            }
            cluster.restart(1).await.unwrap();
            assert_all_have(&cluster, 2).await;
        });
    }
}

/// As when the first recovery refuses writes, and the operator repeats it with `--single-copy`.
#[test]
fn a_zone_that_was_recovered_twice_gives_way_too_unless_it_took_a_write_in_between() {
    for has_written in [false, true] {
        for_each_seed(async |world| {
            let cluster = recovered_behind_a_cut(world, has_written).await;
            if has_written {
                write(&cluster, 1, "new").await.unwrap();
            }
            recover(world, 1, true);
            cluster.restart(1).await.unwrap();
            sleep(LONG).await;
            world.heal();
            sleep(LONG).await;
            assert_eq!([1, 2, 3].map(|id| world.is_running(id)), [has_written, !has_written, !has_written]);
            if has_written {
                return;
            }

            let refusal = cluster.restart(1).await.err().expect("it remembers").to_string();
            assert!(refusal.contains("--undo 3") && refusal.contains("each earlier recovery"), "{refusal}");
            let disk = world.start(1).disk;
            for number in [3, 2] {
                assert_eq!(write_since(&disk, number), Ok(None));
                Undo::plan(&disk, number).unwrap().apply(&disk).unwrap();
            }
            cluster.restart(1).await.unwrap();
            assert_all_have(&cluster, 2).await;
        });
    }
}

/// The second recovery begins the log again, which then shows no write. The layout shows whether there can have been one.
#[test]
fn a_zone_that_was_recovered_again_from_a_damaged_log_gives_way_if_it_could_take_no_write() {
    for (lost, has_written) in [("/base", false), (".segment", false), ("/base", true), (".segment", true)] {
        for_each_seed(async |world| {
            let cluster = recovered_behind_a_cut(world, has_written).await;
            if has_written {
                write(&cluster, 1, "new").await.unwrap();
                sleep(LONG).await;
            }
            recover_again(&cluster, Some(lost)).await;
            assert_stops_on_meeting(&cluster, if has_written { &[2, 3] } else { &[1] }).await;
        });
    }
}

/// Recovers node 1 and starts it, after emptying the files of its log whose names end in `lost`.
async fn recover_again(cluster: &TestCluster, lost: Option<&str>) {
    let world = &cluster.world;
    world.crash(1);
    let is_lost = |file: &String| file.starts_with("log/") && lost.is_some_and(|lost| file.ends_with(lost));
    let files = world.disk(1).files().into_iter().filter(is_lost);
    files.for_each(|file| _ = world.disk(1).edit(file, Vec::clear));
    recover(world, 1, false);
    cluster.restart(1).await.unwrap();
    sleep(LONG).await;
}

/// Heals the cut. Of the first three nodes, just `stopping` must then stop.
async fn assert_stops_on_meeting(cluster: &TestCluster, stopping: &[NodeId]) {
    cluster.world.heal();
    sleep(LONG).await;
    assert_eq!(Vec::from_iter((1..=3).filter(|&id| !cluster.world.is_running(id))), stopping);
}

#[test]
fn a_third_recovery_from_a_damaged_log_remembers_the_first_unless_a_write_came_after_that() {
    for (lost_before, has_written) in [(None, false), (Some("/base"), false), (None, true)] {
        for_each_seed(async |world| {
            let cluster = recovered_behind_a_cut(world, has_written).await;
            if has_written {
                write(&cluster, 1, "new").await.unwrap();
            }
            recover_again(&cluster, lost_before).await;
            recover_again(&cluster, Some("/base")).await;
            assert_stops_on_meeting(&cluster, if has_written { &[2, 3] } else { &[1] }).await;
        });
    }
}

/// Node 5 is left behind by a second recovery, and calls before the nodes from before the first do.
#[test]
fn a_caller_from_between_two_recoveries_does_not_hide_those_from_before_both() {
    for_each_seed(async |world| {
        let cluster = recovered_behind_a_cut(world, false).await;
        [2, 3].into_iter().for_each(|id| world.crash(id));
        world.heal();
        launch(&cluster, [5]).await;
        cluster.wait_ready().await;
        world.crash(5);
        recover_again(&cluster, None).await;
        assert!(cluster.launch(5).await.is_err());
        sleep(LONG).await;
        assert!(cluster.launch(2).await.is_err());
        assert_stops_on_meeting(&cluster, &[1, 2, 3]).await;
    });
}

/// Node 4 has no vote, so it cannot say whether its zone has written. The old nodes stop for good when they meet it.
#[test]
fn a_recovered_voter_that_was_down_hears_of_later_writes_from_its_neighbour() {
    for_each_seed(async |world| {
        let cluster = recovered_behind_a_cut(world, false).await;
        [2, 3].into_iter().for_each(|id| world.crash(id));
        world.heal();
        launch(&cluster, [4]).await;
        cluster.wait_ready().await;
        world.crash(1);
        assert!(cluster.launch(2).await.is_err());
        sleep(LONG).await;
        world.crash(4);
        launch(&cluster, [4]).await;

        let refusal = cluster.restart(1).await.err().expect("it starts without the later write");
        assert!(refusal.to_string().contains("writes that it lacks"), "{refusal}");
        sleep(LONG).await;
        assert!(!world.is_running(1));

        // The operator keeps the recovery, and does not stop node 4 for that.
        world.start(1).disk.remove("contested.json").unwrap();
        if !world.is_running(4) {
            world.start(4).disk.remove("contested.json").unwrap();
            launch(&cluster, [4]).await;
        }
        launch(&cluster, [1]).await;
        sleep(LONG).await;
        assert_eq!(count_rows(&cluster.node(1), "?s <p> ?o").await, 1);
    });
}

/// The only voter that node 4 knows of is gone, after a write that made the recovery final.
#[test]
fn a_node_with_a_reminder_starts_beside_voters_that_it_has_not_heard_of() {
    for_each_seed(async |world| {
        let cluster = only_a_neighbour_has_heard(world).await;
        world.crash(4);
        // What they last sent must not arrive.
        [2, 4].into_iter().for_each(|id| world.cut(id, 1));
        world.rejoin(1);
        launch(&cluster, [5, 6]).await;
        cluster.wait_until("three vote", || cluster.layout().placement.voters().count() == 3).await;
        sleep(LONG).await;
        write(&cluster, 1, "final").await.unwrap();
        world.crash(1);
        let node = cluster.restart(4).await.unwrap();
        sleep(LONG).await;
        assert_eq!(count_rows(&node, "?s <p> ?o").await, 2);
    });
}

/// Only node 4, which has no vote, has heard of the later write. Node 1, the recovered voter, is cut off.
async fn only_a_neighbour_has_heard(world: &hexad_runtime::sim::World) -> TestCluster {
    let cluster = recovered_behind_a_cut(world, false).await;
    [2, 3].into_iter().for_each(|id| world.crash(id));
    world.heal();
    launch(&cluster, [4]).await;
    cluster.wait_ready().await;
    world.isolate(1);
    assert!(cluster.launch(2).await.is_err());
    sleep(LONG).await;
    cluster
}

#[test]
fn a_recovered_voter_that_starts_waits_for_a_neighbour_that_has_heard_of_later_writes() {
    for_each_seed(async |world| {
        let cluster = only_a_neighbour_has_heard(world).await;
        [1, 4].into_iter().for_each(|id| world.crash(id));
        world.heal();
        let node = cluster.restart(1).await.unwrap();
        sleep(LONG).await;
        assert!(try_count_rows(&node, "?s <p> ?o").await.is_err(), "it answers without the later write");
    });
}

#[test]
fn a_recovered_voter_that_dies_before_it_has_noted_later_writes_is_told_again() {
    for_each_seed(async |world| {
        let cluster = only_a_neighbour_has_heard(world).await;
        world.disk(1).stall(true);
        world.heal();
        sleep(LONG).await;
        world.crash(1);
        world.disk(1).stall(false);
        let _ = cluster.launch(1).await;
        sleep(LONG).await;
        if world.is_running(1) {
            let rows = try_count_rows(&cluster.node(1), "?s <p> ?o").await;
            assert!(rows.is_err(), "it answers without the later write");
        }
    });
}

/// The voter's disk takes no note, and it is killed. The old nodes may have been killed meanwhile too.
#[test]
fn old_nodes_keep_telling_until_the_recovered_voter_has_noted_their_writes() {
    for (is_restarted, was_running) in [(false, false), (true, false), (false, true), (true, true)] {
        for_each_seed(async |world| {
            let cluster = recovered_behind_a_cut(world, false).await;
            [2, 3].into_iter().for_each(|id| world.crash(id));
            world.disk(1).stall(true);
            let start = |id| {
                let (cluster, process) = (cluster.clone(), cluster.boot(id));
                let tasks = process.env().tasks.clone();
                tasks.spawn(async move { drop(cluster.start_node(&process).await) }).detach();
            };
            if was_running {
                start(2);
                sleep(LONG).await;
                world.heal();
            } else {
                world.heal();
                start(2);
            }
            sleep(3 * LONG).await;
            let rows = try_count_rows(&cluster.node(1), "?s <p> ?o").await;
            assert!(rows.is_err(), "it has been told, and answers while it waits for its disk");
            world.crash(1);
            world.disk(1).stall(false);
            sleep(LONG).await;
            if is_restarted {
                world.crash(2);
                start(2);
            }
            start(1);
            sleep(LONG).await;
            assert!(!world.is_running(1), "it answers without the later write");
            assert!(!world.is_running(2), "the old node stays although it has been heard");
            assert!(cluster.restart(2).await.is_err());
        });
    }
}

/// A known issue. All that the voter can read or hear is what it would be had the other zones been destroyed.
#[test]
#[should_panic(expected = "it answers without the later write")]
fn a_recovered_voter_that_is_cut_off_does_not_answer_without_later_writes() {
    for_each_seed(async |world| {
        let cluster = only_a_neighbour_has_heard(world).await;
        let node = cluster.node(1);
        assert!(try_count_rows(&node, "?s <p> ?o").await.is_err(), "it answers without the later write");
    });
}

/// The old nodes cannot reach the machines that have joined since, and stop as soon as they have met the survivor.
#[test]
fn nodes_that_have_joined_a_recovered_zone_give_way_with_it() {
    for_each_seed(async |world| {
        let cluster = recovered_behind_a_cut(world, false).await;
        [2, 3].into_iter().for_each(|id| world.crash(id));
        world.heal();
        launch(&cluster, [5, 6]).await;
        cluster.wait_until("three vote", || cluster.layout().placement.voters().count() == 3).await;
        cluster.wait_ready().await;

        for (old, new) in [(2, 5), (2, 6), (3, 5), (3, 6)] {
            world.cut(old, new);
            world.cut(new, old);
        }
        for id in [2, 3] {
            let process = hexad_node::Bootstrap::new(world.start(id), cluster.config.node(id));
            assert!(cluster.start_node(&process).await.is_err() || id == 3);
        }
        sleep(LONG).await;
        assert!(!world.is_running(1));
        for node in cluster.running().iter().filter(|node| node.env().node > 3) {
            assert!(try_count_rows(node, "?s <p> ?o").await.is_err(), "it answers without the later write");
        }
    });
}

#[test]
fn a_recovered_zone_that_has_taken_a_write_goes_on_and_the_old_nodes_name_what_it_lacks() {
    for_each_seed(async |world| {
        let cluster = recovered_behind_a_cut(world, true).await;
        write(&cluster, 1, "new").await.unwrap();
        world.heal();
        sleep(LONG).await;
        assert_eq!([1, 2, 3].map(|id| world.is_running(id)), [true, false, false]);
        let refusal = cluster.restart(2).await.err().expect("it remembers").to_string();
        assert!(
            refusal.contains("lacks the writes among commits") && refusal.contains("superseded.json"),
            "{refusal}"
        );

        // The note is the only thing that keeps it stopped, so damage must not let it go.
        world.crash(1);
        assert!(world.disk(2).edit("superseded.json", |bytes| {
            let digit = bytes.windows(10).position(|it| it == b"number\": 2").unwrap() + 9;
            bytes[digit] = b'0';
        }));
        assert_eq!(cluster.restart(2).await.err().map(|error| error.to_string()), Some(refusal));
        assert!(recovery::inspect(&world.start(2)).is_ok());
    });
}

/// They are half of the machines in the file, so no majority tells them that they are the strangers.
#[test]
fn the_folders_of_a_smaller_cluster_do_not_start_on_the_word_of_this_ones_machines() {
    for_each_seed(async |world| {
        TestCluster::start(world, 3).await;
        let foreign = [1, 2, 3].map(|node| {
            world.crash(node);
            let image = world.disk(node).image();
            world.disk(node).wipe();
            (node, image)
        });
        let cluster = TestCluster::start(world, 6).await;
        for (node, image) in &foreign {
            world.crash(*node);
            world.disk(*node).restore(image);
        }
        futures::future::try_join_all([1, 2, 3].map(|node| cluster.launch(node))).await.unwrap();
        sleep(Duration::from_secs(20)).await;
        assert!(cluster.running().iter().all(|node| node.env().node > 3));
    });
}
