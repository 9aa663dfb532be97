//! Counts the round trips that queries make in sequence, by the simulation's clock.

use std::time::Duration;

use hexad_node::testing::{TestCluster, count_rows};
use hexad_runtime::sim::{self, World};
use tokio::time::{Instant, sleep};

const ONE_WAY: Duration = Duration::from_millis(4);
const ENTRY: u32 = 17;
const SUBJECTS: usize = 40;
const MEMBERS: usize = 600;

/// Six shards, with a chain from each of the subjects, and two sets of many members.
async fn cluster(world: &World) -> TestCluster {
    let cluster = TestCluster::start(world, 18).await;
    let triple = |s: String, p: &str, o: String| [format!("<x:{s}"), format!("<x:{p}"), format!("<x:{o}")];
    let chains = (0..SUBJECTS).flat_map(|it| {
        [
            triple(format!("s{it}"), "p", format!("m{it}")),
            triple(format!("m{it}"), "q", format!("o{it}")),
            triple(format!("m{it}"), "r", format!("o{it}")),
        ]
    });
    let members = (0..2 * MEMBERS).flat_map(|it| {
        [
            triple(format!("set{}", it % 2), "has", format!("e{it}")),
            triple(format!("e{it}"), "is", "x".into()),
        ]
    });
    cluster.insert(1, &Vec::from_iter(chains.chain(members))).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    cluster
}

/// The most that any of the `patterns` takes, after the first have made the node familiar with their predicates.
async fn round_trips(
    world: &World,
    cluster: &TestCluster,
    patterns: impl Iterator<Item = String>,
    (first, rows): (usize, usize),
) -> u32 {
    let (node, mut most) = (cluster.node(ENTRY), Duration::ZERO);
    // This opens its connections.
    count_rows(&node, "?s <x:p> ?o").await;
    world.set_delay(ONE_WAY, ONE_WAY);
    for (number, pattern) in patterns.enumerate() {
        let began = Instant::now();
        assert_eq!(count_rows(&node, &pattern).await, rows);
        if number >= first {
            most = most.max(began.elapsed());
        }
    }
    most.div_duration_f64(2 * ONE_WAY) as u32
}

#[test]
fn a_lone_start_is_not_counted_and_goes_with_its_first_call() {
    sim::run(1, async |world| {
        let pattern = |it| format!("<x:s{it}> <x:p> ?m {{ ?m <x:q> ?m }} UNION {{ ?m <x:r> ?m }}");
        // One for each stage.
        assert_eq!(round_trips(&world, &cluster(&world).await, (0..SUBJECTS).map(pattern), (8, 0)).await, 2);
    });
}

#[test]
fn rival_starts_are_counted_with_their_ids() {
    sim::run(1, async |world| {
        let pattern = |it| format!("<x:s{it}> <x:p> ?m . ?m <x:q> <x:o{it}>");
        // One for the constants, and one for each stage. The second has the answer's text.
        assert_eq!(round_trips(&world, &cluster(&world).await, (0..SUBJECTS).map(pattern), (8, 1)).await, 3);
    });
}

#[test]
fn a_wrong_guess_of_the_snapshot_still_fetches_the_text() {
    sim::run(1, async |world| {
        let cluster = cluster(&world).await;
        let (node, leader) = (cluster.node(ENTRY), cluster.leader().unwrap());
        let pattern = |it| format!("<x:s{it}> <x:p> ?m");
        round_trips(&world, &cluster, (0..1).map(pattern), (0, 1)).await;
        // The node hears of no commit before it asks.
        let write = async |it| {
            world.pause(ENTRY);
            cluster.insert(leader, &[[&format!("<x:new{it}"), "<x:new", "<x:new"]]).await.unwrap();
            sleep(10 * ONE_WAY).await;
            world.resume(ENTRY);
        };
        let mut most = Duration::ZERO;
        for subject in 1..SUBJECTS {
            write(subject).await;
            let began = Instant::now();
            assert_eq!(count_rows(&node, &pattern(subject)).await, 1);
            most = most.max(began.elapsed());
        }
        // One for the snapshot, and one for the stage.
        assert_eq!(most.div_duration_f64(2 * ONE_WAY) as u32, 2);
    });
}

#[test]
fn the_last_tasks_bring_the_text_of_hundreds_of_rows() {
    sim::run(1, async |world| {
        let pattern = |it| format!("<x:set{it}> <x:has> ?e . ?e <x:is> ?x");
        assert_eq!(round_trips(&world, &cluster(&world).await, (0..2).map(pattern), (1, MEMBERS)).await, 2);
    });
}

#[test]
fn listed_values_are_not_fetched_as_text() {
    sim::run(1, async |world| {
        let list = |half| String::from_iter((0..SUBJECTS / 2).map(|it| format!("<x:o{}> ", 2 * it + half)));
        let pattern = |half| format!("VALUES ?o {{ {} }} ?m <x:q> ?o . ?m <x:r> []", list(half));
        let patterns = (0..2).map(pattern);
        assert_eq!(round_trips(&world, &cluster(&world).await, patterns, (1, SUBJECTS / 2)).await, 3);
    });
}
