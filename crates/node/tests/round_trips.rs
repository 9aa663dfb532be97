//! Counts the round trips that queries make in sequence, by the simulation's clock.

use std::time::Duration;

use futures::FutureExt;
use hexad_log::ReadPoint;
use hexad_model::{AnswerRows, Result};
use hexad_node::testing::{TestCluster, count_rows, query_request};
use hexad_node::{AnswerSink, Confirmation, Node, QueryRequest};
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
    confirmed_late(node, query_request(node, &format!("SELECT * {{ {pattern} }}")), point, late).await.0
}

/// That time, and the number of rows.
async fn confirmed_late(
    node: &Node,
    request: QueryRequest,
    point: ReadPoint,
    late: Duration,
) -> (Duration, usize) {
    struct Count(usize);
    impl AnswerSink for Count {
        async fn rows(&mut self, batch: AnswerRows) -> Result<()> {
            self.0 += batch.rows;
            Ok(())
        }
    }
    let confirmation = Confirmation::default();
    let ((answer, ended_at), confirmed_at) = tokio::join!(
        node.query_from(Some(confirmation.clone()), None, request, || Ok(Count(0)))
            .map(|it| (it.unwrap(), Instant::now())),
        sleep(late).map(|()| confirmation.set(point).map(|()| Instant::now()).unwrap())
    );
    assert_eq!(answer.commit, point.commit);
    let time =
        ended_at.checked_duration_since(confirmed_at).expect("nothing is answered before it is confirmed");
    (time, answer.sink.0)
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

/// Gives the snapshot before the entry node has heard of the `triples`, which its guesses then have.
async fn snapshot_before(world: &World, cluster: &TestCluster, triples: &[[String; 3]]) -> ReadPoint {
    let node = cluster.node(ENTRY);
    round_trips(world, cluster, std::iter::once("?s <x:p> ?m . ?m <x:q> <x:o0>".into()), (0, 1)).await;
    let older = node.log().read_commit().await.unwrap();
    cluster.insert(1, triples).await.unwrap();
    node.log().read_commit().await.unwrap();
    older
}

fn chain_request(node: &Node, subject: usize) -> QueryRequest {
    query_request(node, &format!("SELECT ?n {{ <x:s{subject}> <x:p> ?m . ?m <x:q> [] BIND(1 AS ?n) }}"))
}

#[test]
fn a_wrong_guess_costs_no_round_trip() {
    sim::run(1, async |world| {
        let cluster = cluster(&world).await;
        let older =
            snapshot_before(&world, &cluster, &[["<x:new", "<x:new", "<x:new"].map(String::from)]).await;
        let node = cluster.node(ENTRY);
        // The guess is found out before its first stage has ended, during its second, and after that.
        for (first_subject, late) in [(0, 2 * ONE_WAY), (10, 3 * ONE_WAY), (20, 5 * ONE_WAY)] {
            let mut most = Duration::ZERO;
            for subject in first_subject..first_subject + 10 {
                let request = chain_request(&node, subject);
                let (time, rows) = confirmed_late(&node, request, older, late - ONE_WAY / 4).await;
                assert_eq!(rows, 1);
                most = most.max(time);
            }
            assert!(most < 3 * ONE_WAY, "{most:?} after {late:?}");
        }
    });
}

#[test]
fn nothing_that_a_wrong_guess_has_read_gets_into_the_answer() {
    sim::run(1, async |world| {
        let cluster = cluster(&world).await;
        // The guess sees one more edge in its first stage, or in its second.
        let edge = |it: usize| match it % 2 {
            0 => [format!("<x:s{it}"), "<x:p".into(), format!("<x:m{}", (it + 2) % SUBJECTS)],
            _ => [format!("<x:m{it}"), "<x:q".into(), "<x:new".into()],
        };
        let older = snapshot_before(&world, &cluster, &Vec::from_iter((0..SUBJECTS).map(edge))).await;
        let (node, latest) = (cluster.node(ENTRY), cluster.node(ENTRY).log().read_commit().await.unwrap());
        for (point, rows) in [(older, 1), (latest, 2)] {
            for subject in 0..SUBJECTS {
                assert_eq!(
                    confirmed_late(&node, chain_request(&node, subject), point, 3 * ONE_WAY).await.1,
                    rows
                );
            }
        }
    });
}

#[test]
fn listed_values_get_their_ids_while_the_snapshot_is_confirmed() {
    sim::run(1, async |world| {
        let cluster = cluster(&world).await;
        let older =
            snapshot_before(&world, &cluster, &[["<x:new", "<x:new", "<x:new"].map(String::from)]).await;
        let (node, latest) = (cluster.node(ENTRY), cluster.node(ENTRY).log().read_commit().await.unwrap());
        assert!(older.commit < latest.commit);
        let list = String::from_iter((0..SUBJECTS).map(|it| format!("<x:s{it}> ")));
        let text = format!("SELECT ?s {{ VALUES ?s {{ {list} }} ?s <x:p> [] }}");
        // A stream does not run ahead.
        let request = QueryRequest { restartable: false, ..query_request(&node, &text) };
        assert_eq!(confirmed_late(&node, request, latest, 3 * ONE_WAY).await, (2 * ONE_WAY, SUBJECTS));
    });
}

#[test]
fn a_constant_that_is_bound_to_a_variable_is_not_numbered_again() {
    sim::run(1, async |world| {
        let cluster = cluster(&world).await;
        let pattern = |it| format!("<x:s{it}> <x:p> ?m . ?m <x:q> [] BIND(<x:s{it}> AS ?s)");
        // Two stages and the text.
        assert_eq!(round_trips(&world, &cluster, (0..SUBJECTS).map(pattern), (8, 1)).await, 3);
    });
}

#[test]
fn a_page_with_a_filter_on_text_fetches_all_its_text_at_once() {
    sim::run(1, async |world| {
        // So many shards have cells.
        let cluster = TestCluster::start(&world, 42).await;
        let page = |it| {
            let triple =
                move |(p, o): (&str, &str)| [format!("<x:s{it}"), format!("<x:{p}"), format!("{o}{it}")];
            [("p", "\"a"), ("q", "@en b"), ("q", "@de c"), ("q", "@fr d"), ("r", "\"e")].map(triple)
        };
        cluster.insert(1, &Vec::from_iter((0..SUBJECTS).flat_map(page))).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        let pattern = |it| {
            let s = format!("<x:s{it}>");
            format!(
                "{s} <x:p> ?a OPTIONAL {{ {s} <x:q> ?b FILTER(LANG(?b) = 'en') }} OPTIONAL {{ {s} <x:r> ?c }}"
            )
        };
        assert_eq!(round_trips(&world, &cluster, (0..SUBJECTS).map(pattern), (8, 1)).await, 2);
    });
}

#[test]
fn text_that_a_wrong_guess_is_fetching_is_not_fetched_again() {
    sim::run(1, async |world| {
        let cluster = cluster(&world).await;
        let older =
            snapshot_before(&world, &cluster, &[["<x:new", "<x:new", "<x:new"].map(String::from)]).await;
        let (node, mut most) = (cluster.node(ENTRY), Duration::ZERO);
        for subject in 0..SUBJECTS {
            // The stage ends the second time while the text is still on its way.
            let pattern = format!("<x:s{subject}> <x:p> ?m");
            most = most.max(time_after_confirmation(&node, &pattern, older, ONE_WAY).await);
        }
        assert_eq!(most, 3 * ONE_WAY);
    });
}
