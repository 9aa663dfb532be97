//! Admission, routing and hedging, as a client sees them. The simulation charges for computing here. All times are
//! the simulation's, and do not depend on the machine that runs the test.

use std::time::Duration;

use futures::future::join_all;
use hexad_model::{AnswerRows, Error, NodeId, Result};
use hexad_node::testing::{TestCluster, TestConfig};
use hexad_node::{AnswerSink, Explain, Node, QueryRequest, ReadScope};
use hexad_runtime::sim::{self, World};
use hexad_scheduler::tuning::{QUEUE_DELAY_MAX, TIMEOUT_MIN};
use tokio::time::{Instant, sleep};

const SUBJECTS: usize = 300;
const DEGREE: usize = 6;
const SECOND: Duration = Duration::from_secs(1);

struct RowCount(usize);

impl AnswerSink for RowCount {
    async fn rows(&mut self, batch: AnswerRows) -> Result<()> {
        self.0 += batch.rows;
        Ok(())
    }
}

/// A cluster whose cores are `slowness` times slower than real ones. Only nodes 1 to 3 vote.
async fn loaded(world: &World, nodes: NodeId, slowness: u32) -> TestCluster {
    let cluster = TestCluster::start_with(world, TestConfig::with_three_voters(nodes)).await;
    let edge = |from, step| [format!("<x:{from}"), "<x:p".into(), format!("<x:{}", (from + step) % SUBJECTS)];
    let edges = (0..SUBJECTS).flat_map(|from| (1..=DEGREE).map(move |step| edge(from, step)));
    cluster.insert(1, &Vec::from_iter(edges)).await.unwrap();
    (1..=nodes).for_each(|node| world.set_slowness(node, slowness));
    cluster
}

/// Counts the paths of `hops` edges from `start`, checks the answer, and gives the time that it took.
async fn count_paths(node: &Node, client: &str, start: &str, hops: u32) -> Result<Duration> {
    let later_hops: String = (1..hops).map(|hop| format!(". ?v{hop} <x:p> ?v{} ", hop + 1)).collect();
    let paths = DEGREE.pow(hops) * if start.starts_with('?') { SUBJECTS } else { 1 };
    // The replicas do the counting, so that little of the work is bound to the entry node. The filter drops
    // nothing, but makes them visit every path.
    let pattern = format!("{start} <x:p> ?v1 {later_hops} FILTER(!sameTerm(?v1, ?v{hops}))");
    let text = format!("SELECT (COUNT(*) AS ?n) {{ {pattern} }} HAVING (COUNT(*) = {paths})");
    let began = Instant::now();
    let request = QueryRequest {
        id: node.env().random.u64(),
        query: hexad_sparql::parse_query(&text, None)?.into(),
        union_default_graph: false,
        deadline: began + 60 * SECOND,
        explain: Explain::No,
        restartable: true,
        client: client.into(),
        scope: ReadScope::LATEST,
        overlay: None,
        held_bytes: 0,
        held_up: Duration::ZERO,
    };
    let answer = node.query(request, || Ok(RowCount(0))).await?;
    assert_eq!(answer.sink.0, 1, "the count is not {paths}");
    Ok(began.elapsed())
}

/// Three nodes, each of which is a zone with the whole graph. All queries enter at node 1.
struct ThreeZones {
    cluster: TestCluster,
    /// How long one query takes on an idle cluster.
    query_time: Duration,
}

impl ThreeZones {
    async fn start(world: &World) -> Self {
        let mut zones = Self { cluster: loaded(world, 3, 40).await, query_time: Duration::ZERO };
        // The first queries fill the caches, and teach admission what such a query costs.
        for _ in 0..5 {
            zones.query_time = zones.ask("own").await.unwrap();
        }
        zones
    }

    async fn ask(&self, client: &str) -> Result<Duration> {
        count_paths(&self.cluster.node(1), client, "<x:0>", 5).await
    }

    /// Sends queries for `duration`, however the cluster is doing. At a `load` of 1, each comes as the one before
    /// ends. Part of that time is spent in the network, so one zone can serve a load of about 1.6.
    async fn offer(&self, client: &str, load: f64, duration: Duration) -> Vec<Result<Duration>> {
        let gap = self.query_time.div_f64(load);
        let queries = (0..duration.div_duration_f64(gap) as u32).map(async |number| {
            sleep(gap * number).await;
            self.ask(client).await
        });
        join_all(queries).await
    }
}

/// The longest wait among queries that must all have been served.
fn longest_wait(outcomes: Vec<Result<Duration>>) -> Duration {
    outcomes.into_iter().map(Result::unwrap).max().expect("there were queries")
}

#[test]
fn a_client_that_floods_is_refused_and_another_with_the_same_query_is_not() {
    sim::run(1, async |world| {
        let zones = ThreeZones::start(&world).await;
        let (flood, other) =
            tokio::join!(zones.offer("flood", 9.0, 3 * SECOND), zones.offer("other", 0.2, 3 * SECOND));
        let refusals = Vec::from_iter(flood.iter().filter_map(|outcome| outcome.as_ref().err()));
        assert!(refusals.len() > flood.len() / 3, "{} of {} were refused", refusals.len(), flood.len());
        assert!(refusals.iter().all(|error| matches!(error, Error::Overloaded(_))));
        assert!(longest_wait(other) < QUEUE_DELAY_MAX);
    });
}

#[test]
fn a_short_burst_is_queued_and_not_refused() {
    sim::run(1, async |world| {
        let zones = ThreeZones::start(&world).await;
        let longest = longest_wait(zones.offer("own", 6.0, SECOND / 5).await);
        assert!(longest > 5 * zones.query_time, "no queue formed");
    });
}

#[test]
fn the_backlog_of_an_outage_does_not_hold_up_new_queries() {
    sim::run(1, async |world| {
        let (zones, outage) = (ThreeZones::start(&world).await, 3 * SECOND);
        // Without a quorum no query gets a snapshot, so they pile up at the entry node.
        (2..=3).for_each(|node| world.pause(node));
        let after_outage = async {
            sleep(outage).await;
            (2..=3).for_each(|node| world.resume(node));
            zones.cluster.node(1).log().read_commit().await.unwrap();
            zones.offer("own", 0.5, outage).await
        };
        let (backlog, new) = tokio::join!(zones.offer("own", 0.5, outage), after_outage);
        assert!(longest_wait(new) < QUEUE_DELAY_MAX);
        assert!(longest_wait(backlog) >= outage, "the outage held nothing up");
    });
}

#[test]
fn queries_that_all_enter_at_one_node_overflow_to_the_other_zones() {
    sim::run(1, async |world| {
        let zones = ThreeZones::start(&world).await;
        assert!(longest_wait(zones.offer("own", 2.0, 3 * SECOND).await) < SECOND);
    });
}

#[test]
fn so_they_do_if_each_comes_from_another_client() {
    sim::run(1, async |world| {
        let zones = ThreeZones::start(&world).await;
        let gap = zones.query_time / 2;
        let queries = (0..(6 * SECOND).div_duration_f64(gap) as u32).map(async |number| {
            sleep(gap * number).await;
            zones.ask(&number.to_string()).await
        });
        assert!(longest_wait(join_all(queries).await) < QUEUE_DELAY_MAX);
    });
}

#[test]
fn a_refusal_does_not_wait_for_the_commit_log() {
    sim::run(1, async |world| {
        let zones = ThreeZones::start(&world).await;
        let probes = async {
            sleep(2 * SECOND).await;
            let began = Instant::now();
            let probe = async |_| zones.ask("own").await.err().map(|_| began.elapsed());
            Vec::from_iter(join_all((0..10).map(probe)).await.into_iter().flatten())
        };
        let waits = tokio::join!(zones.offer("own", 9.0, 3 * SECOND), probes).1;
        assert!(!waits.is_empty() && waits.iter().all(Duration::is_zero), "{waits:?}");
    });
}

/// With nine nodes, node 7 and node 4 are in one zone, and nodes 4 to 6 hold the same shard.
const ENTRY: NodeId = 7;

/// A query that keeps all shards busy for seconds.
async fn long_query(cluster: &TestCluster) {
    count_paths(&cluster.node(ENTRY), "own", "?v0", 5).await.unwrap();
}

#[test]
fn a_long_attempt_waits_out_a_short_stall_and_is_not_started_again() {
    sim::run(1, async |world| {
        let cluster = loaded(&world, 9, 600).await;
        let stall = async {
            sleep(3 * SECOND).await;
            world.pause(4);
            sleep(4 * TIMEOUT_MIN).await;
            assert!(cluster.node(ENTRY).peers().fails_pings(4), "the stall was not noticed");
            world.resume(4);
        };
        tokio::join!(long_query(&cluster), stall);
        assert_eq!(cluster.node(ENTRY).failed_attempts(), 0);
    });
}

#[test]
fn a_query_is_answered_although_its_second_attempt_meets_a_fault_too() {
    let faults = [World::kill, World::pause];
    let pairs = faults.into_iter().flat_map(|first| faults.map(|second| (first, second)));
    // A stand-in can repeat a first task. Later ones have rows that are only on their node.
    for ((first, second), delay) in pairs.flat_map(|pair| [(pair, Duration::ZERO), (pair, 3 * SECOND)]) {
        sim::run(1, async |world| {
            let cluster = loaded(&world, 9, 600).await;
            let is_working = |node: &NodeId| cluster.node(*node).tasks_running() > 0;
            let faults = async {
                cluster.wait_until("node 4 has a task", || is_working(&4)).await;
                sleep(delay).await;
                first(&world, 4);
                let substitute = || [5, 6].into_iter().find(is_working);
                cluster.wait_until("another replica has a task", || substitute().is_some()).await;
                let substitute = substitute().unwrap();
                sleep(delay).await;
                second(&world, substitute);
            };
            tokio::join!(long_query(&cluster), faults);
            let entry = cluster.node(ENTRY);
            let stand_ins = if delay.is_zero() { entry.peers().repeated_calls() } else { 0 };
            assert!(entry.failed_attempts() + stand_ins >= 2, "after {delay:?}");
        });
    }
}
