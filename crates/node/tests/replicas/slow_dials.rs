//! Connections that take seconds to open make requests slower, and a shard that is cut off is still reported in time.

use std::time::Duration;

use futures::future::join_all;
use hexad_model::Error;
use hexad_node::testing::{TestCluster, TestConfig, count_rows, try_count_rows};
use hexad_runtime::sim::World;
use tokio::time::{Instant, sleep, timeout};

use crate::for_each_seed;

const SECOND: Duration = Duration::from_secs(1);
const EDGES: usize = 3_000;
const CHAIN: &str = "?a <p> ?b . ?b <p> ?c . ?c <p> ?d";

async fn ring(world: &World, nodes: u32) -> TestCluster {
    let cluster = TestCluster::start_with(world, TestConfig::with_three_voters(nodes)).await;
    let edge = |from| [format!("<x:/{from}"), "<x:/p".into(), format!("<x:/{}", (from + 1) % EDGES)];
    cluster.insert(1, &Vec::from_iter((0..EDGES).map(edge))).await.unwrap();
    cluster
}

#[test]
fn queries_and_writes_that_must_leave_their_zone_wait_for_their_connections() {
    for_each_seed(async |world| {
        let cluster = ring(world, 12).await;
        world.set_dial_time(3 * SECOND);
        world.kill(7);
        let (began, nodes) = (Instant::now(), cluster.running());
        let queries = join_all(nodes.iter().map(|node| count_rows(node, CHAIN)));
        let triples = Vec::from_iter((0..50).map(|it| [format!("<s{it}"), "<q".into(), "<o".into()]));
        let (counts, written) = tokio::join!(biased; queries, cluster.insert(10, &triples));
        assert_eq!(counts, [EDGES; 11]);
        written.unwrap();
        assert!(world.slow_dials() > 0 && began.elapsed() >= 3 * SECOND, "nothing had to wait for a dial");
    });
}

#[test]
fn a_cluster_starts_and_elects_although_every_connection_is_slow_to_open() {
    for_each_seed(async |world| {
        let cluster = ring(world, 6).await;
        world.set_dial_time(3 * SECOND);
        (1..=6).for_each(|node| world.kill(node));
        for node in 1..=6 {
            cluster.launch(node).await.unwrap();
        }
        cluster.wait_ready().await;
        assert_eq!(count_rows(&cluster.node(6), CHAIN).await, EDGES);
        world.kill(cluster.leader().unwrap());
        assert_eq!(count_rows(&cluster.node(5), CHAIN).await, EDGES);
        cluster.insert(4, &[["<s", "<q", "<o"]]).await.unwrap();
    });
}

#[test]
fn a_query_within_its_zone_needs_no_new_connection_even_after_a_long_calm() {
    for_each_seed(async |world| {
        let cluster = ring(world, 9).await;
        sleep(500 * SECOND).await;
        world.set_dial_time(3 * SECOND);
        let began = Instant::now();
        assert_eq!(count_rows(&cluster.node(9), CHAIN).await, EDGES);
        assert!(began.elapsed() < SECOND, "{:?}", began.elapsed());
    });
}

#[test]
fn a_peer_is_not_lost_while_its_first_dial_is_young() {
    for_each_seed(async |world| {
        let node = ring(world, 9).await.node(9);
        world.set_dial_time(3 * SECOND);
        let began = Instant::now();
        assert!(!node.peers().are_all_lost(&[4]).await);
        assert!(began.elapsed() >= 3 * SECOND, "it was connected already");
    });
}

#[test]
fn nor_is_it_between_the_answer_to_that_dial_and_that_to_its_ping() {
    for_each_seed(async |world| {
        let node = ring(world, 9).await.node(9);
        world.set_dial_time(3 * SECOND);
        node.peers().check(4);
        let began = Instant::now();
        while began.elapsed() < 4 * SECOND {
            assert!(!node.peers().is_lost(4), "after {:?}", began.elapsed());
            sleep(SECOND / 1000).await;
        }
        assert!(world.slow_dials() > 0, "it was connected already");
    });
}

#[test]
fn a_shard_that_is_cut_off_is_reported_within_five_seconds_with_every_replica() {
    for_each_seed(async |world| {
        let cluster = ring(world, 9).await;
        (7..=9).for_each(|node| world.isolate(node));
        let began = Instant::now();
        let outcome = try_count_rows(&cluster.node(4), CHAIN).await;
        let Err(Error::Unavailable(message)) = outcome else { panic!("{outcome:?}") };
        assert!((7..=9).all(|node| message.contains(&format!("node {node}: "))), "{message}");
        assert!(began.elapsed() < 5 * SECOND, "{:?}", began.elapsed());
    });
}

#[test]
fn the_other_zones_go_on_while_the_leaders_zone_restarts() {
    for_each_seed(async |world| {
        let cluster = ring(world, 12).await;
        sleep(300 * SECOND).await;
        world.set_dial_time(3 * SECOND);
        let zone = cluster.leader().unwrap() % 3;
        let (struck, others): (Vec<u32>, Vec<u32>) = (1..=12).partition(|node| node % 3 == zone);
        struck.iter().for_each(|&node| world.kill(node));
        for &node in &struck {
            cluster.launch(node).await.unwrap();
        }
        let began = Instant::now();
        let client = async |(node, writes): (u32, bool)| {
            while began.elapsed() < 15 * SECOND {
                let sent = Instant::now();
                match writes {
                    true => {
                        _ = cluster
                            .insert(node, &[[&*format!("<s{:?}", sent - began), "<q", "<o"]])
                            .await
                            .unwrap()
                    }
                    false => assert_eq!(count_rows(&cluster.node(node), CHAIN).await, EDGES),
                }
                let (at, took) = (sent - began, sent.elapsed());
                assert!(took < 2 * SECOND, "node {node} took {took:?} at {at:?}; writes: {writes}");
                sleep(SECOND).await;
            }
        };
        join_all(others.iter().flat_map(|&node| [(node, false), (node, true)]).map(&client)).await;
    });
}

#[test]
fn a_neighbour_that_serves_queries_is_not_silent_because_its_first_ping_needs_a_connection() {
    for_each_seed(async |world| {
        let cluster = ring(world, 12).await;
        sleep(300 * SECOND).await;
        world.set_dial_time(3 * SECOND);
        let node = cluster.node(12);
        assert!(timeout(5 * SECOND, node.peers().falls_silent(9)).await.is_err());
    });
}

#[test]
fn a_query_does_not_wait_for_connections_to_go_round_a_replica_that_was_only_late() {
    for_each_seed(async |world| {
        let node = ring(world, 12).await.node(12);
        sleep(300 * SECOND).await;
        world.set_dial_time(3 * SECOND);
        assert!(node.peers().are_alive(2, &[10, 11]).await);
        node.peers().blame(9);
        assert_eq!(timeout(SECOND, count_rows(&node, CHAIN)).await, Ok(EDGES));
    });
}
