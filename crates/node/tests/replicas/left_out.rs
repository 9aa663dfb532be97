//! A recovery drops no acknowledged write unasked, whichever folders are absent, set aside or without their logs.

use std::time::Duration;

use hexad_model::{Commit, Member, NodeId};
use hexad_node::PlacementOrder;
use hexad_node::recovery::{Plan, SetAside, inspect};
use hexad_node::testing::{TestCluster, TestConfig};
use hexad_runtime::sim::World;
use tokio::time::{Instant, sleep, timeout};

use crate::for_each_seed;
use crate::lagging_zone::{recover, reports, write, written};

/// Makes a write that `lagging` miss, and that only the logs know of. Then the power fails.
async fn write_without(world: &World, mut config: TestConfig, lagging: &[NodeId]) -> (TestCluster, Commit) {
    config.settings.flush_interval = Duration::from_secs(600);
    let cluster = TestCluster::start_with(world, config).await;
    write(&cluster, 0..2).await;
    lagging.iter().for_each(|&node| world.kill(node));
    let commit = cluster.insert(1, &Vec::from_iter(written(2..3))).await.unwrap();
    (1..=cluster.config.nodes).for_each(|node| world.crash(node));
    (cluster, commit)
}

fn plan(cluster: &TestCluster, survivors: &[NodeId]) -> Plan {
    Plan::new(&reports(cluster, survivors).unwrap()).unwrap()
}

fn set_aside(world: &World, nodes: &[NodeId]) -> Vec<SetAside> {
    nodes.iter().map(|&node| SetAside::read(&world.start(node).disk).unwrap().unwrap()).collect()
}

fn absent(plan: &Plan, set_aside: &[SetAside], listed: &[Member]) -> Vec<NodeId> {
    plan.absent_majority(set_aside, listed).into_iter().flatten().map(|voter| voter.id).collect()
}

#[test]
fn voters_that_have_lost_their_stores_with_their_logs_are_a_doubt() {
    for_each_seed(async |world| {
        let (cluster, commit) = write_without(world, TestConfig::new(3), &[3]).await;
        for folder in ["log/voter", "shards", "log"] {
            (1..=2).for_each(|node| world.start(node).disk.remove_dir(folder).unwrap());
            let plan = plan(&cluster, &[1, 2, 3]);
            assert!(plan.commit < commit && !plan.keeps_everything(), "without {folder}");
        }
    });
}

/// Node 3 or nodes 3 and 6 lag, and each folder is used, set aside or absent.
#[test]
fn every_choice_of_folders_keeps_the_write_or_says_that_it_may_not() {
    for (nodes, lagging) in [(3, &[3][..]), (6, &[3, 6])] {
        for_each_seed(async |world| {
            let config = TestConfig { voters: Some((1..=nodes).collect()), ..TestConfig::new(nodes) };
            let (cluster, commit) = write_without(world, config, lagging).await;
            let all = Vec::from_iter(1..=nodes);
            let reports = reports(&cluster, &all).unwrap();
            for choice in 0..3usize.pow(all.len() as u32) {
                let with_fate = |fate| {
                    let chosen = (0..).zip(&all).filter(|&(digit, _)| choice / 3usize.pow(digit) % 3 == fate);
                    Vec::from_iter(chosen.map(|(_, &node)| node))
                };
                let [used, left_out, missing] = [0, 1, 2].map(with_fate);
                let used_reports = reports.iter().filter(|it| used.contains(&it.identity.node)).cloned();
                let Ok(plan) = Plan::new(&Vec::from_iter(used_reports)) else { continue };
                let (case, folders) = (format!("{used:?} beside {left_out:?}"), set_aside(world, &left_out));

                let is_majority = 2 * missing.len() > all.len();
                assert_eq!(
                    absent(&plan, &folders, &[]),
                    if is_majority { missing } else { vec![] },
                    "{case}"
                );
                let holders = left_out.iter().filter(|node| !lagging.contains(node)).count();
                let named = plan.losses_in(&folders).unwrap().len();
                assert_eq!(named, if plan.commit < commit { holders } else { 0 }, "{case}");
                assert!(plan.commit >= commit || is_majority || named > 0, "{case}");
            }
        });
    }
}

#[test]
fn voters_that_have_started_on_empty_folders_are_still_absent() {
    for_each_seed(async |world| {
        let (cluster, _) = write_without(world, TestConfig::new(3), &[3]).await;
        (1..=2).for_each(|node| world.disk(node).wipe());
        for node in [3, 1, 2] {
            cluster.launch(node).await.unwrap();
        }
        sleep(Duration::from_secs(10)).await;
        (1..=3).for_each(|node| world.crash(node));
        assert_eq!(absent(&plan(&cluster, &[1, 2, 3]), &[], &[]), [1, 2]);
        assert_eq!(absent(&plan(&cluster, &[3]), &set_aside(world, &[1, 2]), &[]), [1, 2]);
    });
}

#[test]
fn machines_that_the_survivors_have_never_heard_of_may_be_voters() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 1).await;
        world.crash(1);
        let first = inspect(&world.start(1)).unwrap().unwrap().identity.founding.members.remove(0);
        let listed = [1, 2, 3].map(|id| Member { id, ..first.clone() });
        let plan = plan(&cluster, &[1]);
        assert!(absent(&plan, &[], &listed[..1]).is_empty());
        assert_eq!(absent(&plan, &[], &listed), [2, 3]);
    });
}

#[test]
fn a_folder_of_a_later_epoch_is_not_set_aside_unasked_but_one_of_an_earlier_epoch_is() {
    for_each_seed(async |world| {
        let (cluster, _) = write_without(world, TestConfig::new(3), &[3]).await;
        recover(&cluster, &[3]);
        world.start(3).disk.remove("recovery.json").unwrap();
        let losses = plan(&cluster, &[1]).losses_in(&set_aside(world, &[2, 3])).unwrap();
        assert!(
            matches!(&losses[..], [loss] if loss.contains("node 3") && loss.contains("epoch 2")),
            "{losses:?}"
        );
        assert!(plan(&cluster, &[3]).losses_in(&set_aside(world, &[1, 2])).unwrap().is_empty());
    });
}

/// Three of six voters are enough. But once one of them has lost its vote, the other three can write among themselves.
#[test]
fn a_change_of_voters_counts_before_the_survivors_have_noted_it() {
    for_each_seed(async |world| {
        let config = TestConfig { voters: Some((1..=6).collect()), ..TestConfig::new(6) };
        let cluster = TestCluster::start_with(world, config).await;
        let without_vote = || {
            let layouts = Vec::from_iter((1..=6).map(|node| cluster.node(node).log().layout()));
            layouts.iter().flat_map(|it| it.placement.members()).find(|it| !it.voter).map(|it| it.id)
        };
        cluster
            .node(1)
            .order(&PlacementOrder::Drain(6), Instant::now() + Duration::from_secs(30))
            .await
            .unwrap();
        let change = async {
            while without_vote().is_none() {
                sleep(Duration::from_millis(1)).await;
            }
        };
        timeout(Duration::from_secs(60), change).await.unwrap();
        let former = without_vote().unwrap();
        (1..=6).for_each(|node| world.crash(node));

        let voters = Vec::from_iter((1..=6).filter(|&node| node != former));
        for pair in voters.windows(2) {
            let others = Vec::from_iter(voters.iter().copied().filter(|node| !pair.contains(node)));
            assert_eq!(absent(&plan(&cluster, &[former, pair[0], pair[1]]), &[], &[]), others);
        }
    });
}

#[test]
fn a_member_without_a_vote_that_has_only_seen_a_later_write_is_not_set_aside_unasked() {
    for_each_seed(async |world| {
        let mut config = TestConfig::with_three_voters(6);
        config.settings.flush_interval = Duration::from_secs(600);
        let cluster = TestCluster::start_with(world, config).await;
        [3, 6].into_iter().for_each(|node| world.kill(node));
        let commit = cluster.insert(1, &Vec::from_iter(written(0..1))).await.unwrap();
        sleep(Duration::from_secs(3)).await;
        (1..=6).for_each(|node| world.crash(node));
        let plan = plan(&cluster, &[3, 6]);
        let last_named = || {
            let losses = plan.losses_in(&set_aside(world, &[4])).unwrap();
            losses.first().map(|loss| loss.rsplit(' ').next().unwrap().parse::<Commit>().unwrap())
        };
        assert!(last_named() >= Some(commit));
        world.start(4).disk.remove("last-commit").unwrap();
        world.start(4).disk.remove("shown-commits").unwrap();
        assert!(last_named() < Some(commit), "nothing else shows the write");
    });
}

#[test]
fn a_retirement_goes_on_after_a_recovery_unless_it_would_cost_a_zone() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 6).await;
        write(&cluster, 0..2).await;
        let deadline = Instant::now() + Duration::from_secs(30);
        cluster.node(1).order(&PlacementOrder::Drain(4), deadline).await.unwrap();
        let all = Vec::from_iter(1..=6);
        all.iter().for_each(|&node| world.crash(node));
        assert_eq!(plan(&cluster, &all[1..]).cancelled_retirements(), [4]);

        assert!(recover(&cluster, &all).cancelled_retirements().is_empty());
        for node in all {
            cluster.launch(node).await.unwrap();
        }
        cluster.wait_until("it has left", || cluster.layout().placement.member(4).is_none()).await;
    });
}
