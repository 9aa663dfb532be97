//! Counts the round trips that queries make in sequence, by the simulation's clock.

use std::time::Duration;

use futures::FutureExt;
use hexad_log::ReadPoint;
use hexad_model::{AnswerRows, Result};
use hexad_node::testing::{TestCluster, count_rows, query_request};
use hexad_node::{AnswerSink, Confirmation, Node};
use hexad_runtime::sim::{self, World};
use tokio::time::{Instant, sleep};

const ONE_WAY: Duration = Duration::from_millis(4);
const ENTRY: u32 = 17;
const SUBJECTS: usize = 40;
const SETS: usize = 4;
const MEMBERS: usize = 600;

/// Six shards, with a chain from each of the subjects, and some sets of many members.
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
    let members = (0..SETS * MEMBERS).flat_map(|it| {
        [
            triple(format!("set{}", it % SETS), "has", format!("e{it}")),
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
    // This opens its connections, and leaves no text in its cache.
    count_rows(&node, "SELECT (COUNT(*) AS ?n) { ?s <x:p> ?o }").await;
    world.fix_delay(ONE_WAY);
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
        let pattern = |it| format!("<x:s{it}> <x:p> ?m {{ ?m <x:q> [] }} UNION {{ ?m <x:r> [] }}");
        // One for each stage.
        assert_eq!(round_trips(&world, &cluster(&world).await, (0..SUBJECTS).map(pattern), (8, 2)).await, 2);
    });
}

#[test]
fn rival_starts_are_counted_with_their_ids() {
    sim::run(1, async |world| {
        let pattern = |it| format!("<x:s{it}> <x:p> ?m . ?m <x:q> <x:o{it}>");
        // The constants and their counts take one between them.
        assert_eq!(round_trips(&world, &cluster(&world).await, (0..SUBJECTS).map(pattern), (8, 1)).await, 4);
    });
}

/// How long a query goes on after it has been told, `late`, that its snapshot is `point`.
async fn time_after_confirmation(node: &Node, pattern: &str, point: ReadPoint, late: Duration) -> Duration {
    struct Discard;
    impl AnswerSink for Discard {
        async fn rows(&mut self, _: AnswerRows) -> Result<()> {
            Ok(())
        }
    }
    let (confirmation, request) =
        (Confirmation::default(), query_request(node, &format!("SELECT * {{ {pattern} }}")));
    let (answer, confirmed_at) = tokio::join!(
        node.query_from(Some(confirmation.clone()), None, request, || Ok(Discard))
            .map(|it| (it, Instant::now())),
        sleep(late).map(|()| confirmation.set(point).map(|()| Instant::now()).unwrap())
    );
    assert_eq!(answer.0.unwrap().commit, point.commit);
    answer.1.checked_duration_since(confirmed_at).expect("nothing is answered before it is confirmed")
}

#[test]
fn a_wrong_guess_still_fetches_the_text_and_an_unlikely_one_starts_no_wide_stage() {
    sim::run(1, async |world| {
        let cluster = cluster(&world).await;
        let (node, wide) = (cluster.node(ENTRY), "<x:set0> <x:has> ?e . ?e <x:is> ?x");
        round_trips(&world, &cluster, std::iter::once(wide.into()), (0, MEMBERS)).await;
        let older = node.log().read_commit().await.unwrap();
        cluster.insert(1, &[["<x:new", "<x:new", "<x:new"]]).await.unwrap();
        let latest = node.log().read_commit().await.unwrap();
        assert_eq!(time_after_confirmation(&node, wide, latest, 10 * ONE_WAY).await, Duration::ZERO);

        let mut most = Duration::ZERO;
        for subject in 0..SUBJECTS {
            let pattern = format!("<x:s{subject}> <x:p> ?m");
            let time = time_after_confirmation(&node, &pattern, older, ONE_WAY * 3).await;
            most = most.max(time);
        }
        assert_eq!(most, 2 * ONE_WAY, "only the stage is repeated");
        assert!(time_after_confirmation(&node, wide, latest, 10 * ONE_WAY).await >= 2 * ONE_WAY);
    });
}

#[test]
fn the_last_tasks_bring_the_text_of_hundreds_of_rows() {
    sim::run(1, async |world| {
        let pattern = |it| format!("<x:set{it}> <x:has> ?e . ?e <x:is> ?x");
        assert_eq!(
            round_trips(&world, &cluster(&world).await, (0..SETS).map(pattern), (1, MEMBERS)).await,
            3
        );
    });
}

#[test]
fn listed_values_are_not_fetched_as_text() {
    sim::run(1, async |world| {
        let list = |half| String::from_iter((0..SUBJECTS / 2).map(|it| format!("<x:o{}> ", 2 * it + half)));
        let pattern = |half| format!("VALUES ?o {{ {} }} ?m <x:q> ?o . ?m <x:r> []", list(half));
        let patterns = (0..2).map(pattern);
        assert_eq!(round_trips(&world, &cluster(&world).await, patterns, (1, SUBJECTS / 2)).await, 2);
    });
}
