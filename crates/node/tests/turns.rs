//! Queries whose tasks crowd each other out of a node's memory, and so are run again with one task at a time.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hexad_model::{AnswerRows, Error, NodeId, Result};
use hexad_node::testing::{TestCluster, TestConfig};
use hexad_node::{AnswerSink, Explain, Node, QueryRequest, ReadScope};
use hexad_runtime::Pool;
use hexad_runtime::sim::{self, World};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const ENTRY: NodeId = 7;
/// It is in the entry node's zone, and does not vote.
const NEIGHBOUR: NodeId = 4;
const SUBJECTS: usize = 100;

/// Takes the rows of all attempts, as the client of a stream does.
#[derive(Default)]
struct Client {
    terms: Mutex<Vec<String>>,
    attempts: AtomicUsize,
}

impl AnswerSink for &Client {
    async fn rows(&mut self, batch: AnswerRows) -> Result<()> {
        let terms = (0..batch.rows).flat_map(|row| batch.row(row)).flatten();
        self.terms.lock().extend(terms.map(|term| term.encoded().to_owned()));
        Ok(())
    }
}

impl Client {
    async fn ask(&self, node: &Node, text: &str) -> Result<Vec<String>> {
        let request = QueryRequest {
            id: 1,
            query: hexad_sparql::parse_query(text, None)?.into(),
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
        let new_sink = || {
            self.attempts.fetch_add(1, Relaxed);
            Ok(self)
        };
        node.query(request, new_sink).await?;
        Ok(self.terms.lock().clone())
    }

    /// Checks every row of a query whose tasks each hold some long values, and gives the number of its attempts.
    async fn ask_crowded(&self, node: &Node) -> usize {
        let long = format!("{{ ?s <x:p> ?o BIND({} AS ?long) }}", long_text(200));
        let text = format!("SELECT ?o {{ {{ SELECT DISTINCT ?o ?long {long} }} }} ORDER BY ?o OFFSET 5");
        assert_eq!(self.ask(node, &text).await.unwrap(), Vec::from_iter((5..SUBJECTS).map(object)));
        self.attempts.load(Relaxed)
    }

    async fn await_attempt(&self, number: usize) {
        while self.attempts.load(Relaxed) < number {
            sleep(Duration::from_micros(100)).await;
        }
    }
}

fn object(number: usize) -> String {
    format!("<x:o{number:03}")
}

/// An expression for `?o` and so many times 5 KB. It is short itself, or its size would limit the number of tasks.
fn long_text(times: usize) -> String {
    format!(
        "CONCAT(STR(?o), REPLACE(IF(BOUND(?o), '{}', ''), 'a', '{}'))",
        "a".repeat(times),
        "y".repeat(5_000)
    )
}

/// Three zones of three small nodes, with sixteen shards on each.
async fn loaded(world: &World) -> TestCluster {
    let mut config = TestConfig::with_three_voters(9);
    (config.shards, config.memory_bytes) = (Some(48), 128 << 20);
    let cluster = TestCluster::start_with(world, config).await;
    let triple = |number| [format!("<x:s{number}"), "<x:p".into(), object(number)];
    cluster.insert(ENTRY, &Vec::from_iter((0..SUBJECTS).map(triple))).await.unwrap();
    cluster
}

#[test]
fn sorted_runs_with_long_keys_are_merged_a_few_at_a_time() {
    sim::run(1, async |world| {
        let (entry, client) = (loaded(&world).await.node(ENTRY), Client::default());
        let text = format!("SELECT ?o {{ ?s <x:p> ?o }} ORDER BY DESC({})", long_text(200));
        assert_eq!(client.ask(&entry, &text).await.unwrap(), Vec::from_iter((0..SUBJECTS).rev().map(object)));
        assert_eq!(client.attempts.load(Relaxed), 2);
    });
}

#[test]
fn a_hedge_that_is_crowded_takes_turns_while_its_rival_waits_for_a_frozen_node() {
    sim::run(1, async |world| {
        let entry = loaded(&world).await.node(ENTRY);
        world.pause(NEIGHBOUR);
        let client = Client::default();
        // Some of these constants are the frozen node's to number, so no other can stand in for it.
        let absent = Vec::from_iter((0..20).map(|it| format!("<x:absent{it}>"))).join(", ");
        let pattern = format!("{{ ?s <x:p> ?o }} UNION {{ ?s <x:p> {absent} }}");
        let text = format!("SELECT ?o {{ {pattern} }} ORDER BY {} OFFSET 5", long_text(200));
        assert_eq!(client.ask(&entry, &text).await.unwrap(), Vec::from_iter((5..SUBJECTS).map(object)));
        assert_eq!(client.attempts.load(Relaxed), 3);
    });
}

#[test]
fn a_node_that_dies_while_tasks_take_turns_costs_one_more_attempt() {
    sim::run(1, async |world| {
        let (entry, client) = (loaded(&world).await.node(ENTRY), Client::default());
        let crash = async {
            client.await_attempt(2).await;
            world.crash(NEIGHBOUR);
        };
        assert_eq!(tokio::join!(biased; client.ask_crowded(&entry), crash).0, 3);
    });
}

#[test]
fn memory_that_is_slow_to_be_freed_after_a_crowded_attempt_is_waited_for() {
    sim::run(1, async |world| {
        let (cluster, client) = (loaded(&world).await, Client::default());
        let (entry, neighbour) = (cluster.node(ENTRY), cluster.node(NEIGHBOUR));
        let linger = async {
            client.await_attempt(2).await;
            let (memory, mut held) = (&neighbour.env().memory, neighbour.env().memory.empty(Pool::Query));
            held.force_grow(memory.limit(Pool::Query));
            sleep(Duration::from_millis(300)).await;
        };
        assert!(tokio::join!(biased; client.ask_crowded(&entry), linger).0 > 2);
    });
}

#[test]
fn a_group_that_is_too_large_is_refused_after_one_more_attempt() {
    sim::run(1, async |world| {
        let (entry, client) = (loaded(&world).await.node(ENTRY), Client::default());
        let samples = (0..40).map(|it| format!("(SAMPLE({}) AS ?v{it})", long_text(100 + it)));
        let text = format!("SELECT {} {{ ?s <x:p> ?o }}", samples.collect::<String>());
        let outcome = client.ask(&entry, &text).await;
        assert!(matches!(outcome, Err(Error::OverBudget(_))), "{:?}", outcome.err());
        assert!(client.attempts.load(Relaxed) <= 2);
    });
}

#[test]
fn long_texts_that_every_task_fetches_from_every_shard_all_arrive() {
    sim::run(1, async |world| {
        let cluster = loaded(&world).await;
        for number in 0..SUBJECTS {
            let long = format!("{}{}", object(number), "b".repeat(30_000));
            cluster.insert(ENTRY, &[["<x:s", "<x:long", &long]]).await.unwrap();
        }
        let pattern = "<x:s> <x:long> ?long . ?s <x:p> ?o FILTER(STRSTARTS(STR(?long), STR(?o)))";
        let text = format!("SELECT ?o {{ {pattern} }} ORDER BY ?o");
        let terms = Client::default().ask(&cluster.node(ENTRY), &text).await.unwrap();
        assert_eq!(terms, Vec::from_iter((0..SUBJECTS).map(object)));
    });
}
