//! Going on without a voter at an operator's word, and that voter's return.

use std::time::Duration;

use hexad_log::{LoadOutcome, LoadRecord, LoadStep, Staged};
use hexad_model::{Error, NodeId, Order, Result};
use hexad_node::load::{Call, Upload};
use hexad_node::testing::{TestCluster, TestConfig, count_rows, try_count_rows};
use hexad_node::{PlacementOrder, ResumeOptions, Resumed, recovery};
use hexad_runtime::sim::World;
use hexad_store::RunWriter;
use tokio::time::{Instant, sleep};

use crate::for_each_seed;

const SECOND: Duration = Duration::from_secs(1);

async fn resume(cluster: &TestCluster, at: NodeId, without: &[NodeId]) -> Result<Resumed> {
    cluster.node(at).resume(without, ResumeOptions::default(), Instant::now() + 30 * SECOND).await
}

/// Goes on without half of the voters, which must be refused until the operator vouches for them.
async fn resume_half(cluster: &TestCluster, at: NodeId, without: &[NodeId]) -> Result<Resumed> {
    assert!(refusal(resume(cluster, at, without).await).contains("--confirm-stopped"));
    let options = ResumeOptions { confirms_stopped: true, ..ResumeOptions::default() };
    cluster.node(at).resume(without, options, Instant::now() + 30 * SECOND).await
}

async fn insert(cluster: &TestCluster, at: NodeId, predicate: &str, count: usize) {
    for number in 0..count {
        cluster
            .insert(at, &[[format!("<x:/s{number}"), format!("<x:/{predicate}"), "<x:/o".into()]])
            .await
            .unwrap();
    }
}

/// Every running node must give these numbers of triples for the predicates `kept`, `lost` and `new`.
async fn assert_everywhere(cluster: &TestCluster, expected: [usize; 3]) {
    for node in cluster.running() {
        for (predicate, count) in ["kept", "lost", "new"].into_iter().zip(expected) {
            assert_eq!(count_rows(&node, &format!("?s <{predicate}> ?o")).await, count, "{predicate}");
        }
    }
}

fn set_aside(world: &World, node: NodeId) -> Vec<String> {
    world.disk(node).files().into_iter().filter(|file| file.starts_with("set-aside/")).collect()
}

fn refusal(outcome: Result<Resumed>) -> String {
    match outcome {
        Err(Error::Conflict(reason)) => reason,
        other => panic!("not refused: {other:?}"),
    }
}

/// Zones 1 and 2 acknowledge twenty writes while zone 3 is cut off. Then voter 2 returns on a disk from before
/// them, while voter 1 stays cut off from the others but runs.
async fn leave_writes_on_node_one(world: &World, nodes: u32) -> TestCluster {
    let cluster = TestCluster::start_with(world, TestConfig::with_three_voters(nodes)).await;
    insert(&cluster, 1, "kept", 5).await;
    sleep(3 * SECOND).await;
    let image = world.disk(2).image();
    (3..=nodes).step_by(3).for_each(|node| world.isolate(node));
    sleep(3 * SECOND).await;
    insert(&cluster, 1, "lost", 20).await;
    sleep(3 * SECOND).await;
    world.crash(2);
    world.disk(2).restore(&image);
    world.heal();
    world.isolate(1);
    cluster.restart(2).await.unwrap();
    cluster
}

#[test]
fn the_error_names_the_missing_machine_and_the_command_that_goes_on_without_it() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        insert(&cluster, 1, "kept", 5).await;
        assert!(refusal(resume(&cluster, 2, &[1]).await).contains("has a leader"));
        sleep(3 * SECOND).await;
        (1..=3).for_each(|node| world.crash(node));
        cluster.restart(2).await.unwrap();
        let error = cluster.node(2).log().read_commit().await.unwrap_err().to_string();
        assert!(
            error.contains("node 1 (zone zone1, node1) and node 3") && !error.contains("resume"),
            "{error}"
        );
        assert!(refusal(resume(&cluster, 2, &[1, 3]).await).contains("too few"));

        cluster.restart(3).await.unwrap();
        let error = cluster.node(2).log().read_commit().await.unwrap_err().to_string();
        assert!(error.contains("`hexad cluster resume --endpoint http://node2 --without 1`"), "{error}");
        assert!(refusal(resume(&cluster, 2, &[3]).await).contains("node 3 answers"));
        let dry_run = ResumeOptions { is_dry_run: true, ..ResumeOptions::default() };
        cluster.node(2).resume(&[1], dry_run, Instant::now() + SECOND).await.unwrap();
        assert!(cluster.node(2).log().read_commit().await.is_err(), "a dry run changes nothing");

        assert_eq!(resume(&cluster, 2, &[1]).await.unwrap().absent, [1]);
        insert(&cluster, 3, "new", 5).await;
        assert_eq!(cluster.node(2).log().status().outage, None);
        cluster.restart(1).await.unwrap();
        cluster.wait_ready().await;
        assert_everywhere(&cluster, [5, 0, 5]).await;
    });
}

#[test]
fn it_is_refused_if_a_replica_has_seen_writes_that_would_be_lost() {
    for_each_seed(async |world| {
        let cluster = leave_writes_on_node_one(world, 6).await;
        assert!(refusal(resume(&cluster, 3, &[1]).await).contains("writes would be lost"));
        assert!(cluster.node(3).log().read_commit().await.is_err());
        world.heal();
        cluster.wait_ready().await;
        assert_everywhere(&cluster, [5, 20, 0]).await;
        assert_eq!(set_aside(world, 1), [""; 0]);
    });
}

/// After a resumption, nodes 2 and 3 acknowledge writes that node 1 lacks. Then `mishap` befalls each of the two.
async fn restart_after(world: &World, mishap: impl Fn(NodeId)) {
    let cluster = leave_writes_on_node_one(world, 3).await;
    resume(&cluster, 3, &[1]).await.unwrap();
    world.crash(1);
    world.heal();
    cluster.restart(1).await.unwrap();
    cluster.wait_ready().await;
    world.crash(1);
    sleep(3 * SECOND).await;
    insert(&cluster, 2, "new", 3).await;
    (2..=3).for_each(|node| world.crash(node));
    (2..=3).for_each(mishap);
    for node in 1..=3 {
        cluster.restart(node).await.unwrap();
    }
    cluster.wait_ready().await;
    assert_everywhere(&cluster, [5, 0, 3]).await;
}

#[test]
fn a_damaged_record_of_a_resumption_costs_no_later_write() {
    for_each_seed(async |world| {
        restart_after(world, |node| assert!(world.disk(node).corrupt("resumptions"))).await;
    });
}

#[test]
fn undoing_a_recovery_of_a_cluster_that_was_resumed_costs_no_later_write() {
    for_each_seed(async |world| {
        let recover_and_undo = |node| {
            let env = world.start(node);
            let report = recovery::inspect(&env).unwrap().unwrap();
            let plan = recovery::Plan::new(std::slice::from_ref(&report)).unwrap();
            let kept = plan.apply(&env, &report).unwrap();
            for name in env.disk.list("").unwrap().iter().filter(|name| !kept.starts_with(*name)) {
                env.disk.rename(name, format!("before-recovery/{name}")).unwrap();
            }
            for name in env.disk.list(&kept).unwrap() {
                env.disk.rename(format!("{kept}/{name}"), name).unwrap();
            }
        };
        restart_after(world, recover_and_undo).await;
    });
}

/// It is ahead of the new history at first, and so would have answered for it without waiting.
#[test]
fn a_voter_that_alone_held_writes_sets_them_aside_and_answers_like_the_others() {
    for is_running in [false, true] {
        for_each_seed(async |world| {
            let cluster = leave_writes_on_node_one(world, 3).await;
            let absent = cluster.node(1);
            let old_disk = world.disk(1).image();
            resume(&cluster, 3, &[1]).await.unwrap();
            insert(&cluster, 2, "new", 3).await;
            if is_running {
                world.heal();
                let snapshot = tokio::time::timeout(SECOND, absent.log().read_commit()).await;
                assert!(!matches!(snapshot, Ok(Ok(_))), "it has been let in: {snapshot:?}");
                cluster.wait_until("it stops", || absent.env().tasks.is_shut_down()).await;
                assert_everywhere(&cluster, [5, 0, 3]).await;
            }
            // The second time, its disk has gone back to before it set anything aside.
            for _ in 0..2 {
                world.crash(1);
                world.disk(1).restore(&old_disk);
                world.heal();
                cluster.restart(1).await.unwrap();
                cluster.wait_ready().await;
                assert_everywhere(&cluster, [5, 0, 3]).await;
                let kept = set_aside(world, 1);
                assert!(
                    ["/log/voter/", "/shards/"].iter().all(|it| kept.iter().any(|file| file.contains(it)))
                );
            }

            (1..=3).for_each(|node| world.crash(node));
            for node in 1..=3 {
                cluster.restart(node).await.unwrap();
            }
            cluster.wait_ready().await;
            assert_everywhere(&cluster, [5, 0, 3]).await;
            assert_eq!([2, 3].map(|node| set_aside(world, node).len()), [0, 0]);
        });
    }
}

#[test]
fn a_command_that_is_cut_short_at_any_moment_can_be_given_again() {
    for cut_after_ms in [0, 3, 6, 9, 12, 15, 20, 30, 100] {
        for_each_seed(async |world| {
            let cluster = TestCluster::start(world, 3).await;
            insert(&cluster, 1, "kept", 5).await;
            (1..=3).for_each(|node| world.crash(node));
            for is_cut_short in [true, false] {
                for node in [2, 3] {
                    cluster.restart(node).await.unwrap();
                }
                sleep(3 * SECOND).await;
                if is_cut_short {
                    let _ =
                        tokio::time::timeout(Duration::from_millis(cut_after_ms), resume(&cluster, 2, &[1]))
                            .await;
                    [2, 3].into_iter().for_each(|node| world.crash(node));
                }
            }
            resume(&cluster, 3, &[1]).await.unwrap();
            cluster.restart(1).await.unwrap();
            cluster.wait_ready().await;
            assert_everywhere(&cluster, [5, 0, 0]).await;
            assert_eq!([2, 3].map(|node| set_aside(world, node).len()), [0, 0]);
        });
    }
}

/// The last write is on the three that are lost and on only one of the others, which is not the first to stand.
#[test]
fn half_of_the_voters_go_on_by_themselves_and_keep_what_any_of_them_holds() {
    for (lost, laggards) in [([1, 2, 3], [4, 5]), ([1, 4, 5], [2, 3]), ([2, 3, 6], [1, 4])] {
        for_each_seed(async |world| {
            let cluster =
                TestCluster::start_with(world, TestConfig { shards: Some(1), ..TestConfig::new(6) }).await;
            laggards.into_iter().for_each(|node| world.isolate(node));
            sleep(3 * SECOND).await;
            insert(&cluster, lost[0], "kept", 1).await;
            lost.into_iter().for_each(|node| world.crash(node));
            world.heal();
            let error = cluster.node(laggards[0]).log().read_commit().await.unwrap_err().to_string();
            assert!(error.contains(&format!("--without {},{},{}`", lost[0], lost[1], lost[2])), "{error}");

            resume_half(&cluster, laggards[0], &lost).await.unwrap();
            if lost != [1, 2, 3] {
                insert(&cluster, laggards[0], "new", 1).await;
            }
            for node in lost {
                cluster.restart(node).await.unwrap();
            }
            cluster.wait_until("all vote again", || cluster.layout().placement.voters().count() == 6).await;
            cluster.wait_ready().await;
            assert_everywhere(&cluster, [1, 0, usize::from(lost != [1, 2, 3])]).await;
        });
    }
}

#[test]
fn one_of_two_zones_goes_on_with_reads_and_takes_writes_again_when_the_other_returns() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 2).await;
        insert(&cluster, 1, "kept", 5).await;
        world.crash(1);
        sleep(3 * SECOND).await;
        resume_half(&cluster, 2, &[1]).await.unwrap();
        assert_everywhere(&cluster, [5, 0, 0]).await;
        assert!(
            cluster.insert(2, &[["<x:/s", "<x:/lost", "<x:/o"]]).await.is_err(),
            "one zone acknowledged it"
        );
        cluster.restart(1).await.unwrap();
        cluster.wait_ready().await;
        insert(&cluster, 1, "new", 1).await;
        assert_everywhere(&cluster, [5, 0, 1]).await;
    });
}

#[test]
fn a_retired_node_that_passes_the_command_on_is_not_shut_out_by_it() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        cluster.restart(4).await.unwrap();
        cluster.wait_ready().await;
        cluster.node(2).order(&PlacementOrder::Drain(1), Instant::now() + 30 * SECOND).await.unwrap();
        cluster.wait_until("it has retired", || cluster.layout().placement.member(1).is_none()).await;
        sleep(3 * SECOND).await;
        (1..=4).for_each(|node| world.crash(node));
        for node in [1, 2, 4] {
            cluster.restart(node).await.unwrap();
        }
        sleep(3 * SECOND).await;
        resume(&cluster, 1, &[3]).await.unwrap();
        insert(&cluster, 1, "new", 1).await;
        assert_everywhere(&cluster, [0, 0, 1]).await;
    });
}

/// Resumes a cluster of six without nodes 2 and 5, which must be out of reach.
async fn resume_without_second_zone(cluster: &TestCluster) {
    for node in [1, 3, 4, 6] {
        cluster.world.kill(node);
    }
    for node in [1, 3, 4, 6] {
        cluster.restart(node).await.unwrap();
    }
    sleep(3 * SECOND).await;
    resume(cluster, 1, &[2, 5]).await.unwrap();
}

#[test]
fn nodes_that_wake_after_the_cluster_went_on_without_them_are_never_ready() {
    // If they wake cut off, no refusal can tell them.
    for is_cut_off in [true, false] {
        for_each_seed(async |world| {
            let cluster = TestCluster::start(world, 6).await;
            insert(&cluster, 1, "kept", 5).await;
            let sleepers = [2, 5].map(|node| cluster.node(node));
            [2, 5].into_iter().for_each(|node| world.pause(node));
            insert(&cluster, 1, "new", 3).await;
            resume_without_second_zone(&cluster).await;
            for node in [2, 5] {
                if is_cut_off {
                    world.isolate(node);
                }
                world.resume(node);
            }
            for _ in 0..1000 {
                assert!(!sleepers.iter().any(|node| node.is_ready()));
                sleep(SECOND / 100).await;
            }
            world.heal();
            let have_stopped = || sleepers.iter().all(|node| node.env().tasks.is_shut_down());
            cluster.wait_until("they stop", have_stopped).await;
            for node in [2, 5] {
                cluster.restart(node).await.unwrap();
            }
            cluster.wait_ready().await;
            assert_everywhere(&cluster, [5, 0, 3]).await;
        });
    }
}

#[test]
fn a_node_that_is_refused_for_a_missed_resumption_stops_while_it_still_counts_as_in_touch() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        let absent = cluster.node(1);
        // Only the refusal is wanted here, so the others record a resumption while the log still works.
        let resumption = serde_json::json!([{
            "id": hexad_model::RandomId(7),
            "epoch": absent.identity().epoch,
            "last_commit": absent.log().known_commit(),
            "last_entry": [0, 0],
            "earlier": hexad_model::RandomId(0),
            "present": [2, 3],
            "is_in_force": true,
        }]);
        let mut half = serde_json::to_vec(&resumption).unwrap();
        half.extend(xxhash_rust::xxh3::xxh3_64(&half).to_le_bytes());
        for node in [2, 3] {
            cluster.node(node).env().disk.write_atomically("resumptions", &half.repeat(2)).unwrap();
            world.kill(node);
        }
        for node in [2, 3] {
            cluster.restart(node).await.unwrap();
        }
        while !absent.env().tasks.is_shut_down() {
            assert!(absent.log().status().is_in_touch, "it waited until it was out of touch");
            sleep(SECOND / 100).await;
        }
    });
}

/// Nodes 4 to 6 hold a whole shard. They commit and sync a write that the others have, but do not know to be committed.
#[test]
fn absent_replicas_keep_a_commit_that_only_they_knew_to_be_made() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 6).await;
        insert(&cluster, 1, "kept", 5).await;
        sleep(60 * SECOND).await;
        insert(&cluster, 4, "kept", 6).await;
        (1..=3).for_each(|node| world.kill(node));
        sleep(60 * SECOND).await;
        (4..=6).for_each(|node| world.crash(node));
        for node in 1..=3 {
            cluster.restart(node).await.unwrap();
        }
        sleep(10 * SECOND).await;
        resume_half(&cluster, 1, &[4, 5, 6]).await.unwrap();
        for node in 4..=6 {
            cluster.restart(node).await.unwrap();
            let files = set_aside(world, node);
            assert!(files.iter().all(|file| !file.contains("/shards/")), "{files:?}");
        }
        cluster.wait_ready().await;
        assert_everywhere(&cluster, [6, 0, 0]).await;
    });
}

#[test]
fn halves_that_were_each_resumed_without_the_other_set_nothing_aside() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 2).await;
        insert(&cluster, 1, "kept", 5).await;
        (1..=2).for_each(|node| world.crash(node));
        for (node, other) in [(1, 2), (2, 1)] {
            cluster.restart(node).await.unwrap();
            sleep(10 * SECOND).await;
            resume_half(&cluster, node, &[other]).await.unwrap();
            world.crash(node);
        }
        cluster.restart(1).await.unwrap();
        let error = cluster.restart(2).await.err().expect("it is refused").to_string();
        assert!(error.contains("resumed twice"), "{error}");
        assert_eq!([set_aside(world, 1), set_aside(world, 2)].concat(), [""; 0]);

        (1..=2).for_each(|node| world.crash(node));
        world.disk(2).wipe();
        for node in 1..=2 {
            cluster.restart(node).await.unwrap();
        }
        cluster.wait_ready().await;
        assert_everywhere(&cluster, [5, 0, 0]).await;
    });
}

#[test]
fn two_resumptions_that_share_only_an_emptied_node_set_nothing_aside() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        insert(&cluster, 1, "kept", 5).await;
        sleep(3 * SECOND).await;
        (1..=3).for_each(|node| world.crash(node));
        for (node, absent, writes) in [(1, 3, 0), (3, 1, 4)] {
            for present in [node, 2] {
                cluster.restart(present).await.unwrap();
            }
            sleep(10 * SECOND).await;
            resume(&cluster, node, &[absent]).await.unwrap();
            insert(&cluster, node, "new", writes).await;
            [node, 2].into_iter().for_each(|node| world.crash(node));
            if node == 1 {
                world.disk(2).wipe();
            }
        }
        for node in 2..=3 {
            cluster.restart(node).await.unwrap();
        }
        let error = cluster.restart(1).await.err().expect("it is refused").to_string();
        assert!(error.contains("resumed twice"), "{error}");
        sleep(30 * SECOND).await;
        assert_eq!([1, 2, 3].map(|node| set_aside(world, node).len()), [0; 3]);

        (1..=3).for_each(|node| world.crash(node));
        world.disk(1).wipe();
        for node in [3, 2, 1] {
            cluster.restart(node).await.unwrap();
        }
        cluster.wait_ready().await;
        assert_everywhere(&cluster, [5, 0, 4]).await;
    });
}

/// Nodes 1, 2 and 6 go on alone and then fail. Those of them that return empty have forgotten that.
#[test]
fn emptied_voters_do_not_give_a_majority_to_the_half_that_was_left_behind() {
    for (emptied, silent) in [(&[6][..], &[1, 2][..]), (&[2, 6], &[1])] {
        for_each_seed(async |world| {
            let cluster = TestCluster::start(world, 6).await;
            insert(&cluster, 1, "kept", 5).await;
            sleep(3 * SECOND).await;
            (3..=5).for_each(|node| world.pause(node));
            sleep(5 * SECOND).await;
            resume_half(&cluster, 1, &[3, 4, 5]).await.unwrap();
            insert(&cluster, 1, "new", 3).await;
            [1, 2, 6].into_iter().for_each(|node| world.crash(node));
            (3..=5).for_each(|node| world.resume(node));
            for &node in emptied {
                world.disk(node).wipe();
                cluster.restart(node).await.unwrap();
            }
            sleep(30 * SECOND).await;
            assert!(cluster.node(4).log().read_commit().await.is_err(), "it serves a second history");

            // Two empty voters of the three that are left call for `hexad recover`.
            if emptied.len() == 1 {
                (3..=6).for_each(|node| world.crash(node));
                for &node in silent.iter().chain(&[6, 3, 4, 5]) {
                    cluster.restart(node).await.unwrap();
                }
                cluster.wait_ready().await;
                assert_everywhere(&cluster, [5, 0, 3]).await;
            }
        });
    }
}

/// The load is committed just after the three nodes that hold its shard have failed.
#[test]
fn absent_replicas_keep_the_staged_files_of_a_load_that_they_have_yet_to_adopt() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start_with(world, TestConfig::with_three_voters(6)).await;
        insert(&cluster, 1, "kept", 5).await;
        let shard = cluster.layout().placement.shards()[1].id;
        let opened = LoadRecord::Open { token: 1 }.answer(&cluster.node(1)).await;
        let Ok(LoadOutcome::Done(load)) = opened else { panic!("{opened:?}") };
        let run = RunWriter::new(Vec::new(), Order::Spo).finish().unwrap();
        for node in 4..=6 {
            let mut upload = Upload::begin(&cluster.node(node), load, shard, "run", 0).await.unwrap();
            upload.append(run.clone().into()).await.unwrap();
            upload.finish().await.unwrap();
            world.crash(node);
        }
        let step = async |step| LoadRecord::Step(load, step).answer(&cluster.node(1)).await.unwrap();
        step(LoadStep::PinHubs(Vec::new())).await;
        let staged = Staged { shard, files: vec!["run".into()], holders: vec![4, 5, 6] };
        assert!(matches!(step(LoadStep::Commit(vec![staged])).await, LoadOutcome::Committed(_)));
        (1..=3).for_each(|node| world.crash(node));
        for node in 1..=2 {
            cluster.restart(node).await.unwrap();
        }
        sleep(3 * SECOND).await;
        resume(&cluster, 1, &[3]).await.unwrap();
        for node in 3..=6 {
            cluster.restart(node).await.unwrap();
        }
        cluster.wait_ready().await;
        assert_everywhere(&cluster, [5, 0, 0]).await;
    });
}

/// The two histories have different commits under the same numbers, and may have the same Raft term too.
#[test]
fn a_recovery_does_not_use_the_commits_that_a_resumption_dropped() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        insert(&cluster, 1, "kept", 5).await;
        sleep(3 * SECOND).await;
        (1..=3).for_each(|node| world.crash(node));
        let images = [1, 2].map(|node| (node, world.disk(node).image()));
        for node in 1..=3 {
            cluster.restart(node).await.unwrap();
        }
        cluster.wait_ready().await;
        insert(&cluster, 1, "lost", 20).await;
        sleep(3 * SECOND).await;
        (1..=3).for_each(|node| world.crash(node));
        for (node, image) in &images {
            world.disk(*node).restore(image);
            cluster.restart(*node).await.unwrap();
        }
        resume(&cluster, 2, &[3]).await.unwrap();
        insert(&cluster, 2, "new", 3).await;
        sleep(3 * SECOND).await;
        (1..=2).for_each(|node| world.crash(node));

        let envs = [2, 3].map(|node| world.start(node));
        let reports = envs.each_ref().map(|env| recovery::inspect(env).unwrap().unwrap());
        let plan = recovery::Plan::new(&reports).unwrap();
        assert!(
            plan.doubts.concat().contains("node 3: the cluster was resumed without it"),
            "{:?}",
            plan.doubts
        );
        for (env, report) in envs.iter().zip(&reports) {
            plan.apply(env, report).unwrap();
            world.crash(env.node);
        }
        let (second, third) = tokio::join!(cluster.restart(2), cluster.restart(3));
        second.and(third).unwrap();
        cluster.wait_ready().await;
        assert_everywhere(&cluster, [5, 0, 3]).await;
    });
}

#[test]
fn it_is_refused_while_most_voters_have_empty_folders_and_their_disks_can_come_back() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 6).await;
        insert(&cluster, 1, "kept", 5).await;
        world.crash(5);
        sleep(3 * SECOND).await;
        insert(&cluster, 1, "new", 3).await;
        (1..=6).for_each(|node| world.crash(node));
        let images = [1, 2, 3, 4].map(|node| (node, world.disk(node).image()));
        cluster.restart(5).await.unwrap();
        for node in 1..=4 {
            world.disk(node).restore(&Default::default());
            cluster.restart(node).await.unwrap();
        }
        sleep(3 * SECOND).await;
        assert!(refusal(resume(&cluster, 5, &[6]).await).contains("empty folders"));

        (1..=4).for_each(|node| world.crash(node));
        for (node, image) in &images {
            world.disk(*node).restore(image);
            cluster.restart(*node).await.unwrap();
        }
        cluster.restart(6).await.unwrap();
        cluster.wait_ready().await;
        assert_everywhere(&cluster, [5, 0, 3]).await;
    });
}

/// Both histories have a load of the same number, whose files have the same names.
#[test]
fn a_recovery_does_not_use_the_staged_files_of_a_load_that_a_resumption_dropped() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        insert(&cluster, 1, "kept", 5).await;
        sleep(3 * SECOND).await;
        (1..=3).for_each(|node| world.crash(node));
        let images = [1, 2].map(|node| (node, world.disk(node).image()));
        for node in 1..=3 {
            cluster.restart(node).await.unwrap();
        }
        cluster.wait_ready().await;
        insert(&cluster, 1, "lost", 5).await;
        let opened = LoadRecord::Open { token: 1 }.answer(&cluster.node(1)).await;
        let Ok(LoadOutcome::Done(load)) = opened else { panic!("{opened:?}") };
        let shard = cluster.layout().placement.shards()[0].id;
        let mut upload = Upload::begin(&cluster.node(3), load, shard, "run", 0).await.unwrap();
        upload.append(RunWriter::new(Vec::new(), Order::Spo).finish().unwrap().into()).await.unwrap();
        upload.finish().await.unwrap();
        (1..=3).for_each(|node| world.crash(node));
        for (node, image) in &images {
            world.disk(*node).restore(image);
            cluster.restart(*node).await.unwrap();
        }
        resume(&cluster, 2, &[3]).await.unwrap();
        insert(&cluster, 2, "new", 20).await;
        (1..=2).for_each(|node| world.crash(node));

        let envs = [2, 3].map(|node| world.start(node));
        let reports = envs.each_ref().map(|env| recovery::inspect(env).unwrap().unwrap());
        let plan = recovery::Plan::new(&reports).unwrap();
        assert!(load <= plan.commit);
        for (env, report) in envs.iter().zip(&reports) {
            plan.apply(env, report).unwrap();
            world.crash(env.node);
        }
        let (second, third) = tokio::join!(cluster.restart(2), cluster.restart(3));
        second.and(third).unwrap();
        assert!(!world.disk(3).files().contains(&format!("loads/{load}/{shard}/run")));
        cluster.wait_ready().await;
        assert_everywhere(&cluster, [5, 0, 20]).await;
    });
}

/// Nodes 4 to 6 hold a whole shard, and sync a write that the others have, but do not know to be committed. The others'
/// logs then gain an entry of a later term, which is never committed.
#[test]
fn absent_replicas_keep_a_commit_of_an_earlier_term_than_the_last_entry() {
    for millis in (0..16).step_by(2) {
        for_each_seed(async |world| {
            let cluster = TestCluster::start(world, 6).await;
            insert(&cluster, 1, "kept", 5).await;
            sleep(60 * SECOND).await;
            insert(&cluster, 4, "kept", 6).await;
            (1..=3).for_each(|node| world.kill(node));
            sleep(60 * SECOND).await;
            let term = cluster.node(4).log().status().term;
            (4..=6).for_each(|node| world.crash(node));
            for node in 1..=6 {
                cluster.restart(node).await.unwrap();
            }
            while cluster.node(1).log().status().term <= term {
                sleep(Duration::from_millis(1)).await;
            }
            sleep(Duration::from_millis(millis)).await;
            (1..=6).for_each(|node| world.crash(node));
            for node in 1..=3 {
                cluster.restart(node).await.unwrap();
            }
            sleep(10 * SECOND).await;
            resume_half(&cluster, 1, &[4, 5, 6]).await.unwrap();
            for node in 4..=6 {
                cluster.restart(node).await.unwrap();
                let files = set_aside(world, node);
                assert!(files.iter().all(|file| !file.contains("/shards/")), "{millis} {files:?}");
            }
            cluster.wait_ready().await;
            assert_everywhere(&cluster, [6, 0, 0]).await;
        });
    }
}

/// Every replica of the second shard is absent, and holds commits that the resumption drops.
#[test]
fn a_shard_whose_every_replica_is_absent_is_named_and_never_answered_in_part() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start_with(world, TestConfig::with_three_voters(6)).await;
        insert(&cluster, 1, "kept", 300).await;
        sleep(60 * SECOND).await;
        (1..=6).for_each(|node| world.crash(node));
        let images = [2, 3].map(|node| (node, world.disk(node).image()));
        for node in 1..=6 {
            cluster.restart(node).await.unwrap();
        }
        cluster.wait_ready().await;
        insert(&cluster, 1, "lost", 20).await;
        sleep(10 * SECOND).await;
        (1..=6).for_each(|node| world.crash(node));
        for (node, image) in &images {
            world.disk(*node).restore(image);
            cluster.restart(*node).await.unwrap();
        }
        sleep(5 * SECOND).await;
        let resumed = resume(&cluster, 3, &[1]).await.unwrap();
        assert_eq!(resumed.absent_shards, [cluster.node(3).log().layout().placement.shards()[1].id]);
        for node in resumed.absent {
            cluster.restart(node).await.unwrap();
            assert!(set_aside(world, node).iter().any(|file| file.contains("/shards/")));
        }
        sleep(200 * SECOND).await;
        let count = try_count_rows(&cluster.node(2), "?s <kept> ?o").await;
        assert!(matches!(count, Ok(300) | Err(Error::Unavailable(_))), "{count:?}");
    });
}
