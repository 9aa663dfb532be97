//! Clients, which send requests to any node and write down what comes back.

use std::sync::Arc;
use std::time::Duration;

use hexad_model::{AnswerRows, Commit, CommitNumber, Error, GraphRights, NodeId, Result, TermRef};
use hexad_node::{
    AnswerSink, Explain, Node, QueryRequest, ReadScope, RevertRequest, SnapshotChoice, UpdateRequest,
};
use tokio::time::{Instant, sleep};

use crate::check::row_text;
use crate::cluster::Cluster;
use crate::history::{Exchange, Read, Write};
use crate::requests::{self, BASE};

const TIMEOUT: Duration = Duration::from_secs(5);
const PAUSE_MAX: Duration = Duration::from_millis(300);

/// Mostly new updates, and now and then an old one again, whatever became of it.
pub async fn keep_writing(cluster: &Cluster, until: Instant) {
    cluster
        .repeat(until, async || {
            let count = cluster.history.borrow().writes.len();
            let number = if count > 0 && cluster.random.chance(0.15) {
                count - 1 - cluster.random.below(count.min(20) as u64) as usize
            } else {
                new_write(cluster)
            };
            send(cluster, number, cluster.any_id()).await;
            sleep(cluster.random.duration(Duration::ZERO, PAUSE_MAX)).await;
        })
        .await;
}

pub async fn keep_reading(cluster: &Cluster, until: Instant) {
    cluster
        .repeat(until, async || {
            read(cluster, &requests::query(&cluster.random), cluster.any_id()).await;
            sleep(cluster.random.duration(Duration::ZERO, PAUSE_MAX)).await;
        })
        .await;
}

pub fn new_write(cluster: &Cluster) -> usize {
    let writes = &mut cluster.history.borrow_mut().writes;
    writes.push(Write { text: requests::update(&cluster.random, writes.len()), sendings: Vec::new() });
    writes.len() - 1
}

/// Whether it succeeded, or is a revert that never can.
pub async fn send(cluster: &Cluster, number: usize, id: NodeId) -> bool {
    let text = cluster.history.borrow().writes[number].text.clone();
    let reverted = cluster.history.borrow().writes[number].reverted();
    let numbers = cluster.numbers.clone();
    let reverted = reverted.map(|commit| numbers.as_ref().expect("reverts need numbers").lock()[&commit]);
    let exchange = exchange(cluster, id, async move |node| {
        let key = Some(hexad_log::IdempotencyKey::new(number.to_string(), 0));
        let (rights, client, deadline) = (GraphRights::all(), "writer".into(), Instant::now() + TIMEOUT);
        let commit = match reverted {
            Some(commit) => {
                node.revert(&RevertRequest { commit, with: [].into(), key, rights, client, deadline }).await?
            }
            None => {
                node.update(UpdateRequest {
                    id: 0,
                    update: hexad_sparql::parse_update(&text, Some(BASE))?,
                    key,
                    precondition: None,
                    rights,
                    union_default_graph: false,
                    allow_loss: false,
                    inference: None,
                    client,
                    deadline,
                    held_bytes: 0,
                })
                .await?
            }
        };
        if let Some(numbers) = numbers {
            let given = node.log().number_of_appended(commit).await?;
            if let Some(other) = numbers.lock().insert(commit, given).filter(|&other| other != given) {
                return Err(Error::Internal(format!("commit {commit} was called {other}, and now {given}")));
            }
        }
        Ok(commit)
    })
    .await;
    tracing::info!(number, ?exchange, "update");
    let is_too_late =
        reverted.is_some() && matches!(exchange.outcome, Err(Error::Conflict(_) | Error::Gone(_)));
    let succeeded = exchange.outcome.is_ok() || is_too_late;
    let sendings = &mut cluster.history.borrow_mut().writes[number].sendings;
    sendings.push(exchange);
    sendings.sort_by_key(|sending| sending.began);
    succeeded
}

/// Whether it succeeded.
pub async fn read(cluster: &Cluster, text: &str, id: NodeId) -> bool {
    read_at(cluster, text, id, SnapshotChoice::Latest).await.is_ok()
}

/// The commit that it has read, and the number that the node gives a client for it.
pub async fn read_at(
    cluster: &Cluster,
    text: &str,
    id: NodeId,
    snapshot: SnapshotChoice,
) -> Result<(Commit, CommitNumber)> {
    let is_past = matches!(snapshot, SnapshotChoice::Past(_));
    let request = QueryRequest {
        id: 0,
        query: hexad_sparql::parse_query(text, Some(BASE)).expect("it parses").into(),
        union_default_graph: false,
        deadline: Instant::now() + TIMEOUT,
        explain: Explain::No,
        restartable: true,
        client: "reader".into(),
        scope: ReadScope { snapshot, ..ReadScope::LATEST },
        overlay: None,
        held_bytes: 0,
        held_up: Duration::ZERO,
    };
    let Exchange { node, epoch, began, ended, outcome } = exchange(cluster, id, async move |node| {
        let answer = node.query(request, || Ok(Rows(Vec::new()))).await?;
        Ok((answer.commit, node.number_of(answer.commit), answer.sink.0))
    })
    .await;
    let read = outcome.as_ref().map(|&(commit, number, _)| (commit, number)).map_err(Clone::clone);
    let outcome = outcome.map(|(commit, _, rows)| (commit, rows));
    let exchange = Exchange { node, epoch, began, ended, outcome };
    tracing::info!(text, id, outcome = ?exchange.outcome.as_ref().map(|(commit, rows)| (commit, rows.len())), "query");
    let history = &mut *cluster.history.borrow_mut();
    let reads = if is_past { &mut history.past_reads } else { &mut history.reads };
    reads.push(Read { text: text.to_owned(), exchange });
    read
}

pub async fn exchange<T, F>(
    cluster: &Cluster,
    node: NodeId,
    request: impl FnOnce(Arc<Node>) -> F,
) -> Exchange<T>
where
    T: Send + 'static,
    F: Future<Output = Result<T>> + Send + 'static,
{
    // Some clients hang up early, which cancels the request wherever it has got to.
    let is_impatient = cluster.random.chance(0.1);
    let patience =
        if is_impatient { cluster.random.duration(Duration::ZERO, TIMEOUT / 100) } else { TIMEOUT * 2 };
    let began = cluster.history.borrow_mut().tick();
    let epoch = cluster.node(node).ok().map(|node| node.identity().epoch);
    let outcome = cluster.on(node, patience, request).await;
    Exchange { node, epoch, began, ended: cluster.history.borrow_mut().tick(), outcome }
}

struct Rows(Vec<String>);

impl AnswerSink for Rows {
    async fn rows(&mut self, batch: AnswerRows) -> Result<()> {
        self.0.extend(
            (0..batch.rows).map(|row| row_text(batch.row(row).map(|term| term.map(TermRef::to_rdf)))),
        );
        Ok(())
    }
}
