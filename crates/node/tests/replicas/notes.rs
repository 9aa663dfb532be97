//! What a crash can do to a voter's note is not taken for damage.

use std::time::Duration;

use hexad_model::{Commit, NodeId};
use hexad_node::recovery::{Plan, inspect};
use hexad_node::testing::{TestCluster, TestConfig};
use hexad_node::{Identity, PlacementOrder};
use hexad_runtime::sim::World;
use tokio::time::{Instant, sleep, timeout};

use crate::absent::{assert_waits, restart_all};
use crate::for_each_seed;
use crate::lagging_zone::{recover, reports, start_and_read, write, written};
use crate::two_zones::load_on;

const NOTE: &str = "log/voter/synced";
/// Two copies of a record.
const WRITE_BYTES: usize = 112;

/// For tests of what is left when nothing makes up for a damaged note.
pub fn lose_copy_of_note(world: &World, node: NodeId) {
    assert!(world.disk(node).edit("log/voter/last-synced", Vec::clear));
}

#[test]
fn a_zone_is_recovered_without_a_doubt_if_the_last_write_to_its_note_was_cut_short() {
    for bytes in [1, 56, 111] {
        for_each_seed(async |world| {
            let cluster = TestCluster::start(world, 3).await;
            write(&cluster, 0..2).await;
            (1..=3).for_each(|node| world.crash(node));
            lose_copy_of_note(world, 1);
            world.disk(1).edit(NOTE, |note| {
                let last = note.len() - WRITE_BYTES;
                note.extend_from_within(last..last + bytes);
            });
            let plan = recover(&cluster, &[1]);
            assert!(plan.keeps_everything(), "{:?}", plan.doubts);
            assert_eq!(start_and_read(&cluster, &[1]).await, written(0..2));
        });
    }
}

/// Damage that cuts into the record of the last commit leaves the same bytes as a crash before its acknowledgement.
#[test]
fn a_note_that_is_cut_within_its_last_record_does_not_hide_an_acknowledged_write() {
    for (bytes, has_copy) in [(1, false), (57, false), (111, false), (57, true), (112, true), (224, true)] {
        for_each_seed(async |world| {
            let cluster = TestCluster::start(world, 3).await;
            write(&cluster, 0..2).await;
            cluster.insert(1, &Vec::from_iter(written(2..3))).await.unwrap();
            (1..=3).for_each(|node| world.crash(node));
            let plan_of = |node| Plan::new(&reports(&cluster, &[node]).unwrap()).unwrap();
            let node = (1..=3).max_by_key(|&node| plan_of(node).commit).unwrap();
            let commit = plan_of(node).commit;
            if !has_copy {
                lose_copy_of_note(world, node);
            }
            world.disk(node).edit(NOTE, |note| note.truncate(note.len() - bytes));
            let plan = recover(&cluster, &[node]);
            assert_eq!(plan.commit, commit, "{:?}", plan.doubts);
            assert_eq!(start_and_read(&cluster, &[node]).await, written(0..3));
        });
    }
}

#[test]
fn a_founder_that_had_no_room_to_begin_a_log_has_lost_none() {
    for_each_seed(async |world| {
        let cluster = TestCluster::stopped(world, TestConfig::new(3));
        let founder = cluster.boot(1);
        let fill = async {
            while !["identity.json", "identity.copy"]
                .iter()
                .all(|&it| world.disk(3).files().contains(&it.into()))
            {
                sleep(Duration::from_micros(10)).await;
            }
            world.disk(3).set_capacity(Some(0));
        };
        let _started = tokio::join!(
            founder.start(),
            founder.found_when_possible(),
            cluster.restart(2),
            cluster.restart(3),
            fill
        );
        sleep(Duration::from_secs(10)).await;
        assert!(!world.disk(3).files().iter().any(|file| file == NOTE));
        world.disk(3).set_capacity(None);
        [1, 2].into_iter().for_each(|node| world.kill(node));
        sleep(Duration::from_secs(5)).await;
        world.kill(3);
        assert!(!inspect(&world.start(3)).unwrap().unwrap().identity.has_lost_log);
    });
}

#[test]
fn a_founding_voter_without_its_log_and_its_incarnation_is_a_doubt() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        let shard = cluster.layout().placement.shards()[0].id;
        // So that every node has saved a layout.
        load_on(&cluster, shard, vec![1, 2, 3]).await.unwrap();
        write(&cluster, 0..20).await;
        cluster.insert(1, &Vec::from_iter(written(20..21))).await.unwrap();
        (1..=3).for_each(|node| world.crash(node));
        for node in 1..=3 {
            world.start(node).disk.remove_dir("log/voter").unwrap();
            world.start(node).disk.remove("log/incarnations").unwrap();
        }
        let plan = Plan::new(&reports(&cluster, &[1, 2, 3]).unwrap());
        assert!(!plan.unwrap().keeps_everything());
    });
}

/// A start gives each a new note, which says nothing of the write that node 3 has missed.
#[test]
fn voters_that_have_lost_their_logs_are_still_a_doubt_after_a_start() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        write(&cluster, 0..2).await;
        world.kill(3);
        let commit = cluster.insert(1, &Vec::from_iter(written(2..3))).await.unwrap();
        (1..=2).for_each(|node| world.crash(node));
        (1..=2).for_each(|node| world.start(node).disk.remove_dir("log/voter").unwrap());
        for node in 1..=3 {
            cluster.launch(node).await.unwrap();
        }
        sleep(Duration::from_secs(10)).await;
        (1..=3).for_each(|node| world.crash(node));
        let plan = Plan::new(&reports(&cluster, &[1, 2, 3]).unwrap()).unwrap();
        assert!(plan.commit >= commit || !plan.keeps_everything(), "the write is dropped without a word");
    });
}

/// Node 3 misses a write, and its note is the only one at hand.
#[test]
fn the_note_of_a_zone_that_lagged_does_not_excuse_a_lost_one() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        write(&cluster, 0..2).await;
        world.kill(3);
        let commit = cluster.insert(1, &Vec::from_iter(written(2..3))).await.unwrap();
        (1..=2).for_each(|node| world.crash(node));
        world.start(1).disk.remove_dir("log/voter").unwrap();
        world.kill(1);
        let plan = Plan::new(&reports(&cluster, &[1, 3]).unwrap()).unwrap();
        assert!(plan.commit >= commit || !plan.keeps_everything(), "the write is dropped without a word");
    });
}

/// Node 3 misses a write. The voters of `struck` then lose their logs, and start again within their processes.
async fn lose_logs_while_running(world: &World, struck: &[NodeId], way: usize) -> (TestCluster, Commit) {
    let mut config = TestConfig::new(3);
    // So that only the logs know of the write.
    config.settings.flush_interval = Duration::from_secs(600);
    let cluster = TestCluster::start_with(world, config).await;
    write(&cluster, 0..2).await;
    world.kill(3);
    let commit = cluster.insert(1, &Vec::from_iter(written(2..3))).await.unwrap();
    for &node in struck {
        let disk = cluster.node(node).env().disk.clone();
        match way {
            0 => disk.rename("log/voter", "moved").unwrap(),
            1 => disk.remove_dir("log").unwrap(),
            _ => disk.remove_dir("log/voter").and_then(|()| disk.create_dir("log/voter")).unwrap(),
        }
    }
    if way == 3 {
        // It is left to the scrub to notice.
        sleep(Duration::from_secs(45)).await;
    } else {
        assert!(cluster.insert(1, &Vec::from_iter(written(3..4))).await.is_err());
        sleep(Duration::from_secs(2)).await;
    }
    (cluster, commit)
}

fn is_marked(cluster: &TestCluster, node: NodeId) -> bool {
    Identity::read(&cluster.node(node).env().disk).unwrap().unwrap().has_lost_log
}

#[test]
fn a_voter_that_loses_its_log_while_it_runs_is_a_stand_in_after_a_restart() {
    for way in 0..4 {
        for_each_seed(async |world| {
            let (cluster, _) = lose_logs_while_running(world, &[2], way).await;
            (1..=2).for_each(|node| world.crash(node));
            let unmounted = world.disk(1).image();
            world.disk(1).wipe();
            restart_all(&cluster.replacing_lost_disks(), &[2, 3, 1]).await;
            // The reason may name damage and no stand-ins, since a voter can begin a segment before it notices.
            assert_waits(&cluster, 3, &[]).await;

            (1..=3).for_each(|node| world.crash(node));
            world.disk(1).restore(&unmounted);
            assert!(
                start_and_read(&cluster.replacing_lost_disks(), &[1, 2, 3]).await.is_superset(&written(0..3))
            );
        });
    }
}

#[test]
fn voters_that_lose_their_logs_while_they_run_are_a_doubt() {
    for way in 0..4 {
        for_each_seed(async |world| {
            let (cluster, commit) = lose_logs_while_running(world, &[1, 2], way).await;
            (1..=2).for_each(|node| world.crash(node));
            let plan = Plan::new(&reports(&cluster, &[1, 2, 3]).unwrap()).unwrap();
            assert!(plan.commit >= commit || !plan.keeps_everything(), "the write is dropped without a word");
        });
    }
}

#[test]
fn a_folder_that_lost_its_log_while_in_use_is_marked_only_until_a_quorum_answers() {
    for_each_seed(async |world| {
        let (cluster, _) = lose_logs_while_running(world, &[2], 0).await;
        assert!(is_marked(&cluster, 2));
        cluster.restart(3).await.unwrap();
        cluster.wait_ready().await;
        cluster.wait_until("the mark is gone", || !is_marked(&cluster, 2)).await;
    });
}

/// Nodes 1 and 2 are damaged in different entries, so each would mend its log from the other's. Before node 2 does, its
/// log goes. Without a leader it writes nothing, and so does not notice.
#[test]
fn a_voter_that_loses_its_log_before_it_mends_it_is_marked() {
    for_each_seed(async |world| {
        let mut config = TestConfig::new(3);
        config.settings.flush_interval = Duration::from_secs(600);
        let cluster = TestCluster::start_with(world, config).await;
        world.kill(3);
        let words = ["earlier", "precious"];
        for word in words {
            cluster.insert(1, &[["urn:s", "urn:p", &format!("urn:{word}")]]).await.unwrap();
        }
        (1..=2).for_each(|node| world.crash(node));
        for (node, word) in (1..=2).zip(words) {
            for path in world.disk(node).files().iter().filter(|path| path.ends_with(".segment")) {
                world.disk(node).edit(path, |bytes| {
                    let at = bytes.windows(word.len()).position(|text| text == word.as_bytes());
                    at.into_iter().for_each(|at| bytes[at] ^= 1);
                });
            }
            cluster.launch(node).await.unwrap();
        }
        sleep(Duration::from_millis(700)).await;
        let disk = world.disk(2);
        cluster.node(2).env().disk.rename("log/voter", "moved").unwrap();
        cluster.wait_until("it has a new note", || disk.files().iter().any(|path| path == NOTE)).await;
        assert!(is_marked(&cluster, 2));
    });
}

/// The power goes after node 6 has saved the layout that gives it a vote, and before it has begun a log.
#[test]
fn a_node_that_has_just_been_given_a_vote_has_no_note_to_lose() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start_with(world, TestConfig::with_three_voters(6)).await;
        let order = PlacementOrder::DrainAll { nodes: vec![3], allows_fewer_zones: false };
        cluster.node(1).order(&order, Instant::now() + Duration::from_secs(30)).await.unwrap();
        cluster.wait_until("node 3 has left", || cluster.layout().placement.member(3).is_none()).await;
        write(&cluster, 0..2).await;
        (1..=6).for_each(|node| world.crash(node));
        let keeps_everything =
            || Plan::new(&reports(&cluster, &[6]).unwrap()).is_ok_and(|it| it.keeps_everything());
        world.start(6).disk.remove_dir("log/voter").unwrap();
        assert!(!keeps_everything(), "its incarnation shows that it has had a log");
        world.start(6).disk.remove("log/incarnations").unwrap();
        assert!(keeps_everything());
        world.start(6).disk.remove_dir("log").unwrap();
        assert!(!keeps_everything(), "nothing shows that it has had no log");
    });
}

/// Starts a cluster in which some voter is about to fetch the log. Gives it, and its last node.
async fn cluster_with_a_new_voter(world: &World) -> (TestCluster, NodeId) {
    match world.random().below(3) {
        // New nodes join.
        0 => {
            let cluster = TestCluster::start(world, 3).await;
            for node in 4..=6 {
                cluster.launch(node).await.unwrap();
            }
            (cluster, 6)
        }
        // A node that has replicas inherits a vote.
        1 => {
            let cluster = TestCluster::start_with(world, TestConfig::with_three_voters(6)).await;
            write(&cluster, 0..1).await;
            let order = PlacementOrder::DrainAll { nodes: vec![3], allows_fewer_zones: false };
            cluster.node(1).order(&order, Instant::now() + Duration::from_secs(30)).await.unwrap();
            (cluster, 6)
        }
        // A voter comes back, often to a log that has been trimmed.
        _ => {
            let cluster = TestCluster::start(world, 3).await;
            world.kill(3);
            write(&cluster, 0..world.random().below(60) as u32).await;
            cluster.launch(3).await.unwrap();
            (cluster, 3)
        }
    }
}

#[test]
fn no_power_cut_makes_a_recovery_take_a_note_for_lost() {
    for_each_seed(async |world| {
        let (random, (cluster, nodes)) = (world.random(), cluster_with_a_new_voter(world).await);
        let longest_ms = *random.choose(&[50, 500, 5000]).unwrap();
        if random.chance(0.5) {
            (1..=nodes).for_each(|node| world.disk(node).stop_process_after(random.below(longest_ms / 5)));
        }
        let writes = async {
            for round in 100..u32::MAX {
                let _ = cluster.insert(1, &Vec::from_iter(written(round..round + 1))).await;
                sleep(Duration::from_millis(1)).await;
            }
        };
        let _ = timeout(random.duration(Duration::ZERO, Duration::from_millis(longest_ms)), writes).await;
        (1..=nodes).for_each(|node| world.crash(node));

        let reports = Vec::from_iter((1..=nodes).filter_map(|node| inspect(&world.start(node)).unwrap()));
        for zone in 0..3 {
            let of_zone = Vec::from_iter(reports.iter().filter(|it| it.identity.node % 3 == zone).cloned());
            let doubts = Plan::new(&of_zone).map(|plan| plan.doubts).unwrap_or_default();
            assert!(!doubts.iter().any(|doubt| doubt.contains("how far the commit log went")), "{doubts:?}");
        }
    });
}

/// Node 3 loses its vote to node 6 while it is down, and discards its log when it is back.
async fn cluster_with_a_former_voter(world: &World) -> TestCluster {
    let mut config = TestConfig::with_three_voters(6);
    config.settings.dead_after = Duration::from_secs(5);
    let cluster = TestCluster::start_with(world, config).await;
    write(&cluster, 0..1).await;
    world.kill(3);
    cluster.wait_until("node 6 has the vote", || !cluster.layout().placement.member(3).unwrap().voter).await;
    cluster.restart(3).await.unwrap();
    for round in 1..20 {
        write(&cluster, round..round + 1).await;
        let files = world.disk(3).files();
        if files.iter().any(|file| file.ends_with(".run"))
            && !files.iter().any(|file| file.starts_with("log/voter/"))
        {
            return cluster;
        }
    }
    panic!("node 3 has kept its log, or has no store");
}

/// A folder is in the way of node 3's new note, which draws out the moment before it has begun its log.
async fn give_vote_back_without_a_note(cluster: &TestCluster) {
    cluster.node(3).env().disk.create_dir("log/voter/synced.tmp").unwrap();
    cluster.node(1).order(&PlacementOrder::Drain(6), Instant::now() + Duration::from_secs(30)).await.unwrap();
    cluster.wait_until("node 3 has the vote", || cluster.layout().placement.member(3).unwrap().voter).await;
}

#[test]
fn a_former_voter_that_gets_its_vote_back_has_no_note_to_lose() {
    for_each_seed(async |world| {
        let cluster = cluster_with_a_former_voter(world).await;
        give_vote_back_without_a_note(&cluster).await;
        sleep(Duration::from_secs(10)).await;
        (1..=6).for_each(|node| world.crash(node));
        let plan = || Plan::new(&reports(&cluster, &[3, 6]).unwrap()).unwrap();
        assert!(plan().keeps_everything(), "{:?}", plan().doubts);
        world.start(3).disk.remove_dir("log/former-voter").unwrap();
        assert!(!plan().keeps_everything(), "nothing else shows that its log was discarded");
    });
}

#[test]
fn a_former_voter_that_has_voted_again_and_lost_its_log_is_a_doubt() {
    for_each_seed(async |world| {
        let cluster = cluster_with_a_former_voter(world).await;
        cluster
            .node(1)
            .order(&PlacementOrder::Drain(6), Instant::now() + Duration::from_secs(30))
            .await
            .unwrap();
        cluster.wait_until("node 6 has left", || cluster.layout().placement.member(6).is_none()).await;
        write(&cluster, 100..101).await;
        (1..=6).for_each(|node| world.crash(node));
        let keeps_everything =
            || Plan::new(&reports(&cluster, &[3]).unwrap()).is_ok_and(|it| it.keeps_everything());
        assert!(keeps_everything());
        world.start(3).disk.remove_dir("log/voter").unwrap();
        assert!(!keeps_everything());
    });
}

/// Only node 6 has noted the last writes of its zone. That node 3 has nothing to lose must not hide their loss.
#[test]
fn a_discarded_log_does_not_hide_that_the_voter_before_has_lost_its_own() {
    for_each_seed(async |world| {
        let cluster = cluster_with_a_former_voter(world).await;
        write(&cluster, 100..103).await;
        give_vote_back_without_a_note(&cluster).await;
        (1..=6).for_each(|node| world.crash(node));
        world.start(6).disk.remove_dir("log/voter").unwrap();
        for survivors in [&[3, 6][..], &[3]] {
            let plan = Plan::new(&reports(&cluster, survivors).unwrap());
            assert!(!plan.is_ok_and(|it| it.keeps_everything()), "{survivors:?}");
        }
    });
}
