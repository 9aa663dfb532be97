//! Queries while a node is frozen, dead or slow. Its calls go to a stand-in. If one is pinned, two attempts run side by side.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hexad_model::{AnswerRows, Error, NodeId, Result};
use hexad_node::testing::{TestCluster, TestConfig, count_rows};
use hexad_node::{AnswerSink, Explain, Node, QueryRequest, ReadScope};
use hexad_runtime::sim::{self, World};
use tokio::time::{Instant, sleep};

const ENTRY: NodeId = 7;
/// It is in the entry node's zone, and does not vote.
const FROZEN: NodeId = 4;
const SUBJECTS: usize = 300;

/// A client that reads slowly, and counts the rows of all attempts. Without a count it refuses them.
struct Client<'a>(Option<&'a AtomicUsize>);

impl AnswerSink for Client<'_> {
    async fn rows(&mut self, batch: AnswerRows) -> Result<()> {
        let count = self.0.ok_or_else(|| Error::Overloaded("too many answers are being streamed".into()))?;
        count.fetch_add(batch.rows, Relaxed);
        sleep(Duration::from_millis(500)).await;
        Ok(())
    }
}

async fn loaded(world: &World) -> Arc<Node> {
    let cluster = TestCluster::start_with(world, TestConfig::with_three_voters(9)).await;
    let edge = |from| [format!("<x:{from}"), "<x:p".into(), format!("<x:{}", (from + 1) % SUBJECTS)];
    cluster.insert(ENTRY, &Vec::from_iter((0..SUBJECTS).map(edge))).await.unwrap();
    cluster.node(ENTRY)
}

/// Every shard has to number some of the terms that it computes, so no other replica can stand in.
const PINNED: &str = "SELECT DISTINCT ?t { ?a <x:p> ?b . ?b <x:p> ?c BIND(CONCAT(STR(?c), '!') AS ?t) }";
const CHAIN: &str = "?a <x:p> ?b . ?b <x:p> ?c";

async fn stream(node: &Node, count: Option<&AtomicUsize>) -> Result<()> {
    let request = QueryRequest {
        id: 1,
        query: hexad_sparql::parse_query(PINNED, None)?.into(),
        union_default_graph: false,
        deadline: Instant::now() + Duration::from_secs(30),
        explain: Explain::No,
        restartable: false,
        client: "test".into(),
        scope: ReadScope::LATEST,
        overlay: None,
        held_bytes: 0,
        held_up: Duration::ZERO,
    };
    node.query(request, || Ok(Client(count))).await.map(drop)
}

#[test]
fn a_hedged_stream_that_is_refused_says_so_and_does_not_wait_for_its_timeout() {
    sim::run(1, async |world| {
        let entry = loaded(&world).await;
        world.pause(FROZEN);
        let outcome = stream(&entry, None).await;
        assert!(matches!(outcome, Err(Error::Overloaded(_))), "{outcome:?}");
        assert_eq!(entry.failed_attempts(), 1);
    });
}

#[test]
fn an_attempt_that_wakes_adds_no_rows_to_the_stream_of_its_hedge() {
    sim::run(1, async |world| {
        let (entry, count) = (loaded(&world).await, AtomicUsize::new(0));
        world.pause(FROZEN);
        let wake = async {
            while count.load(Relaxed) == 0 {
                sleep(Duration::from_millis(10)).await;
            }
            world.resume(FROZEN);
        };
        tokio::join!(stream(&entry, Some(&count)), wake).0.unwrap();
        assert_eq!((count.load(Relaxed), entry.failed_attempts()), (SUBJECTS, 1));
    });
}

async fn time_chain(entry: &Node) -> Duration {
    let began = Instant::now();
    assert_eq!(count_rows(entry, CHAIN).await, SUBJECTS);
    began.elapsed()
}

/// Gives the time of a query once the entry node has learnt how long its calls take.
async fn warm_up(world: &World, entry: &Node) -> Duration {
    world.set_delay(Duration::from_millis(1), Duration::from_millis(1));
    for _ in 0..20 {
        time_chain(entry).await;
    }
    time_chain(entry).await
}

#[test]
fn a_query_goes_round_a_node_that_fails_at_any_moment_and_does_not_start_again() {
    for fault in [World::pause, World::kill, World::isolate] {
        for eighths in 0..6 {
            sim::run(1, async |world| {
                let entry = loaded(&world).await;
                let calm = warm_up(&world, &entry).await;
                let strike = async {
                    sleep(calm * eighths / 8).await;
                    fault(&world, FROZEN);
                };
                let took = tokio::join!(time_chain(&entry), strike).0;
                assert!(took < calm + Duration::from_millis(40), "{took:?} against {calm:?}");
                assert_eq!(entry.failed_attempts(), 0);
                assert!(eighths > 0 || entry.peers().repeated_calls() > 0);
            });
        }
    }
}

#[test]
fn a_query_goes_round_its_replica_and_the_first_stand_in() {
    for other in [5, 6] {
        sim::run(1, async |world| {
            let entry = loaded(&world).await;
            let calm = warm_up(&world, &entry).await;
            [FROZEN, other].into_iter().for_each(|node| world.pause(node));
            let took = time_chain(&entry).await;
            assert!(took < calm + Duration::from_millis(100), "{took:?} against {calm:?}");
            assert_eq!(entry.failed_attempts(), 0);
        });
    }
}

#[test]
fn a_slow_node_that_answers_its_pings_loses_its_calls_until_it_is_well() {
    sim::run(1, async |world| {
        let entry = loaded(&world).await;
        let calm = warm_up(&world, &entry).await;
        let late_of_200 = async || {
            let mut late = 0;
            for _ in 0..200 {
                late += usize::from(time_chain(&entry).await > calm + Duration::from_millis(5));
            }
            late
        };
        world.set_slowness(FROZEN, 3_000);
        let late = late_of_200().await;
        assert!((1..20).contains(&late), "{late}");
        assert!(!entry.peers().fails_pings(FROZEN) && entry.failed_attempts() == 0);

        world.set_slowness(FROZEN, 0);
        sleep(Duration::from_secs(10)).await;
        let repeated = entry.peers().repeated_calls();
        late_of_200().await;
        assert!(!entry.peers().is_shunned(FROZEN) && entry.peers().repeated_calls() < repeated + 10);
    });
}
