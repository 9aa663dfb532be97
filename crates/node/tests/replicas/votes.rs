//! Votes on their way to or from six, as a cluster grows or shrinks.

use std::time::Duration;

use hexad_model::NodeId;
use hexad_node::PlacementOrder;
use hexad_node::testing::{TestCluster, TestConfig, count_rows, try_count_rows};
use tokio::time::{Instant, sleep, timeout};

use crate::for_each_seed;
use crate::membership::write;

async fn order_retirement(cluster: &TestCluster, nodes: &[NodeId]) -> hexad_model::Result<u64> {
    let order = PlacementOrder::DrainAll { nodes: nodes.to_vec(), allows_fewer_zones: true };
    cluster.node(1).order(&order, Instant::now() + Duration::from_secs(30)).await
}

async fn retire(cluster: &TestCluster, nodes: &[NodeId]) {
    order_retirement(cluster, nodes).await.unwrap();
    let have_left = || nodes.iter().all(|&id| cluster.layout().placement.member(id).is_none());
    cluster.wait_until("they have left", have_left).await;
}

#[test]
fn a_cluster_that_grows_is_ready_only_once_any_zone_may_be_lost() {
    for zone in [[1, 4], [2, 5], [3, 6]] {
        for_each_seed(async |world| {
            let cluster = TestCluster::start(world, 3).await;
            for id in 4..=6 {
                cluster.restart(id).await.unwrap();
            }
            cluster
                .wait_until("all are ready", || cluster.running().iter().all(|node| node.is_ready()))
                .await;
            assert_eq!(cluster.layout().placement.voters().count(), 6);
            zone.into_iter().for_each(|id| world.kill(id));
            sleep(Duration::from_secs(5)).await;
            write(&cluster, zone[0] % 3 + 1, "without").await.unwrap();
        });
    }
}

#[test]
fn a_node_is_ready_without_a_vote_if_dead_members_keep_it_from_getting_one() {
    for_each_seed(async |world| {
        let mut config = TestConfig::new(6);
        config.settings.dead_after = Duration::from_secs(3);
        let cluster = TestCluster::start_with(world, config).await;
        for (dead, voters) in [(5, 5), (6, 3)] {
            world.kill(dead);
            let has_lost_its_vote = || cluster.layout().placement.voters().count() == voters;
            cluster.wait_until("its vote has gone", has_lost_its_vote).await;
        }
        cluster.wait_ready().await;
    });
}

#[test]
fn six_nodes_retire_down_to_one_zone_and_refuse_what_they_could_not_finish() {
    for steps in [&[&[3, 6][..], &[2, 5]][..], &[&[2, 3, 5, 6]], &[&[3, 6, 5], &[2]]] {
        for_each_seed(async |world| {
            let cluster = TestCluster::start(world, 6).await;
            write(&cluster, 1, "early").await.unwrap();
            for nodes in steps {
                retire(&cluster, nodes).await;
                if !cluster.layout().placement.is_one_zone() {
                    let voter = cluster.layout().placement.voters().next().unwrap().id;
                    let refusal = order_retirement(&cluster, &[voter]).await;
                    assert!(refusal.is_err_and(|it| it.to_string().contains("third zone")));
                }
            }
            write(&cluster, 1, "late").await.unwrap();
            assert_eq!(count_rows(&cluster.node(4), "?s <p> ?o").await, 2);
        });
    }
}

#[test]
fn a_split_is_refused_beside_a_zone_that_is_down() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        let shard = cluster.layout().placement.shards()[0].id;
        cluster.node(1).check_can_split(shard).await.unwrap();
        world.kill(3);
        let refusal = cluster.node(1).check_can_split(shard).await.unwrap_err().to_string();
        assert!(refusal.contains("nodes [3] do not answer"), "{refusal}");
    });
}

#[test]
fn a_dead_voter_is_replaced_while_only_two_zones_vote() {
    for position in 0..4 {
        for_each_seed(async |world| {
            let mut config = TestConfig::new(9);
            config.settings.dead_after = Duration::from_secs(3);
            let cluster = TestCluster::start_with(world, config).await;
            retire(&cluster, &[3, 6, 9]).await;
            [3, 6, 9].into_iter().for_each(|id| world.kill(id));
            write(&cluster, 1, "early").await.unwrap();
            let voters = || Vec::from_iter(cluster.layout().placement.voters().map(|voter| voter.id));
            let dead = voters()[position];
            world.kill(dead);
            sleep(Duration::from_secs(60)).await;
            assert!(voters().len() == 4 && !voters().contains(&dead), "{:?} vote", voters());
            assert_eq!(cluster.layout().placement.ruling_zone(), None);

            // The new voter counts: the log does without another one.
            world.kill(voters()[0]);
            sleep(Duration::from_secs(60)).await;
            write(&cluster, cluster.running()[0].env().node, "late").await.unwrap();
            assert_eq!(count_rows(&cluster.running()[0], "?s <p> ?o").await, 2);
        });
    }
}

/// A known issue. The voter that is left is no majority, and cannot tell a dead one from one that is cut off.
#[test]
#[should_panic(expected = "the dead voter keeps its vote")]
fn a_dead_voter_is_replaced_while_two_zones_have_one_vote_each() {
    for_each_seed(async |world| {
        let mut config = TestConfig { zones: 2, ..TestConfig::new(3) };
        config.settings.dead_after = Duration::from_secs(3);
        let cluster = TestCluster::start_with(world, config).await;
        let placement = cluster.layout().placement.clone();
        assert!(placement.zone_of(1) == placement.zone_of(3) && placement.voters().any(|it| it.id == 1));
        world.kill(1);
        sleep(Duration::from_secs(60)).await;
        assert!(cluster.layout().placement.voters().all(|it| it.id != 1), "the dead voter keeps its vote");
    });
}

/// A known issue. The three replicas of either shard are half of the voters.
#[test]
#[should_panic(expected = "the other shard stops too")]
fn on_six_nodes_a_lost_shard_leaves_the_other_in_service() {
    [[1, 2, 3], [4, 5, 6]].into_iter().for_each(|lost| assert_other_shards_serve(6, lost));
}

#[test]
fn on_nine_nodes_any_lost_shard_leaves_the_others_in_service() {
    [[1, 2, 3], [4, 5, 6], [7, 8, 9]].into_iter().for_each(|lost| assert_other_shards_serve(9, lost));
}

fn assert_other_shards_serve(nodes: u32, lost: [NodeId; 3]) {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, nodes).await;
        let triples: Vec<_> =
            (0..8).map(|it| [format!("<x:/{it}"), format!("<x:/{it}"), format!("<x:/{it}")]).collect();
        cluster.insert(1, &triples).await.unwrap();
        lost.into_iter().for_each(|id| world.kill(id));
        sleep(Duration::from_secs(10)).await;
        // Each of these needs one shard, and half of them or more one that is left.
        let mut answered = 0;
        for it in 0..8 {
            let rows = try_count_rows(&cluster.running()[0], &format!("<{it}> <{it}> ?o")).await;
            answered += usize::from(rows.is_ok_and(|rows| rows == 1));
        }
        assert!(answered > 0, "the other shard stops too");
    });
}

/// In the middle of the swap the other zone has two votes of three. It is then cut off, and has to elect a leader again.
#[test]
fn a_zone_that_rules_in_the_middle_of_a_swap_takes_no_write() {
    for position in 0..4 {
        for_each_seed(async |world| {
            let mut config = TestConfig::new(9);
            config.settings.dead_after = Duration::from_secs(10);
            let cluster = TestCluster::start_with(world, config).await;
            retire(&cluster, &[3, 6, 9]).await;
            [3, 6, 9].into_iter().for_each(|id| world.kill(id));
            write(&cluster, 1, "early").await.unwrap();
            let voters = || Vec::from_iter(cluster.layout().placement.voters().map(|voter| voter.id));
            let dead = voters()[position];
            world.kill(dead);
            let has_begun = async {
                let mut layouts = cluster.node(voters()[(position + 1) % 4]).log().watch_layout();
                layouts.wait_for(|layout| layout.placement.voters().count() == 3).await.map(drop)
            };
            timeout(Duration::from_secs(60), has_begun).await.expect("the swap begins").unwrap();

            let (own_zone, ruling): (Vec<NodeId>, Vec<NodeId>) =
                [1, 2, 4, 5, 7, 8].into_iter().partition(|id| id % 3 == dead % 3);
            own_zone.iter().for_each(|&id| world.isolate(id));
            ruling.iter().for_each(|&from| ruling.iter().for_each(|&to| world.cut(from, to)));
            sleep(Duration::from_secs(3)).await;
            ruling.iter().for_each(|&from| ruling.iter().for_each(|&to| world.mend(from, to)));
            assert!(write(&cluster, ruling[0], "alone").await.is_err());

            world.heal();
            cluster.wait_until("four vote", || voters().len() == 4 && !voters().contains(&dead)).await;
            cluster.wait_ready().await;
            write(&cluster, ruling[0], "late").await.unwrap();
            assert_eq!(count_rows(&cluster.node(ruling[0]), "?s <p> ?o").await, 2);
        });
    }
}

/// If the second voter waited for it, as voters do at a cold start, there would be no log in which to give it up.
#[test]
fn a_member_that_dies_before_the_second_vote_is_given_does_not_stop_the_log() {
    for zones in [1, 3] {
        for_each_seed(async |world| {
            let mut config = TestConfig { zones, ..TestConfig::new(1) };
            config.settings.dead_after = Duration::from_secs(10);
            let cluster = TestCluster::start_with(world, config).await;
            write(&cluster, 1, "early").await.unwrap();
            cluster.restart(2).await.unwrap();
            let mut layouts = cluster.node(1).log().watch_layout();
            layouts.wait_for(|layout| layout.placement.member(2).is_some()).await.map(drop).unwrap();
            world.kill(2);
            for id in 3..=5 {
                cluster.restart(id).await.unwrap();
            }
            for _ in 0..30 {
                sleep(Duration::from_secs(1)).await;
                assert_eq!(count_rows(&cluster.node(1), "?s <p> ?o").await, 1);
            }
            cluster.wait_until("three vote", || cluster.layout().placement.voters().count() >= 3).await;
            write(&cluster, 1, "late").await.unwrap();
        });
    }
}
