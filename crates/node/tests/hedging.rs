//! Streamed answers while a node is frozen, so that two attempts of one query run side by side.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hexad_model::{AnswerRows, Error, NodeId, Result};
use hexad_node::testing::{TestCluster, TestConfig};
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

async fn stream(node: &Node, count: Option<&AtomicUsize>) -> Result<()> {
    let request = QueryRequest {
        id: 1,
        query: hexad_sparql::parse_query("SELECT * { ?a <x:p> ?b . ?b <x:p> ?c }", None)?.into(),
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
