//! Asking whichever replica of a shard answers, and reading the text of ids in that way.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hexad_model::{AllowedGraphs, Cause, Commit, Error, Id, Inline, Result, ShardId, TermList, TermRef};
use hexad_runtime::{Memory, Message, Pool, Reservation, TrafficClass};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{sleep, timeout};

use crate::Node;
use crate::load::{Call, IdsOf, TermsOf};

/// About the longest that a replica takes to answer, after which another is asked as well.
const ANSWER_TIME: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(20);
/// A replica that has just moved or split is found by the next layout.
const RETRY_GAP: Duration = Duration::from_millis(200);
const TRIES_MAX: usize = 5;
pub(super) const ASKED_AT_ONCE: usize = 8;

/// Two batches of changes or a page of notes, the answers that are on their way, and some text.
const READER_BYTES: usize = 8 << 20;
/// Readers may take one part in this many of the memory for queries. The replicas that they wait for need the same pool.
const READERS_PARTS: usize = 4;
/// As [`READERS_PARTS`], and beside it, for the readers that wait for their clients.
const STREAMS_PARTS: usize = 8;

/// Turns for the requests that read changes, or the list of commits, through this node.
pub(crate) struct Readers {
    turns: Semaphore,
    /// Apart, so that no other reader waits for a slow client.
    stream_turns: Semaphore,
    /// Apart, so that no flood of readers holds up a revert.
    write_turn: Semaphore,
    memory: Memory,
}

pub(super) struct ReaderTurn<'a> {
    _turn: SemaphorePermit<'a>,
    _memory: Reservation,
}

impl Readers {
    pub fn new(memory: &Memory) -> Self {
        let turns = |parts: usize| Semaphore::new((memory.limit(Pool::Query) / parts / READER_BYTES).max(1));
        Self {
            turns: turns(READERS_PARTS),
            stream_turns: turns(STREAMS_PARTS),
            write_turn: Semaphore::new(1),
            memory: memory.clone(),
        }
    }

    pub(super) async fn turn(&self) -> Result<ReaderTurn<'_>> {
        self.one_of(&self.turns).await
    }

    pub(super) async fn stream_turn(&self) -> Result<ReaderTurn<'_>> {
        self.one_of(&self.stream_turns).await
    }

    /// Whichever comes first, so that reverts need not wait for each other either.
    pub(super) async fn write_turn(&self) -> Result<ReaderTurn<'_>> {
        tokio::select! {
            biased;
            turn = self.turn() => turn,
            turn = self.one_of(&self.write_turn) => turn,
        }
    }

    async fn one_of<'a>(&self, turns: &'a Semaphore) -> Result<ReaderTurn<'a>> {
        let _turn = turns.acquire().await.expect("it is never closed");
        Ok(ReaderTurn { _turn, _memory: self.memory.reserve(Pool::Query, READER_BYTES).await? })
    }
}

/// The terms of the first of some ids, at this commit or a later one.
#[derive(Clone, Serialize, Deserialize)]
struct ReadTerms {
    shard: ShardId,
    at_least: Commit,
    ids: Vec<Id>,
}

impl Message for ReadTerms {
    const NAME: &'static str = "node.read_terms";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = TermList;
}

pub(super) fn answer_peers(node: &Arc<Node>) {
    let this = node.clone();
    node.env().net.handle(move |_, ReadTerms { shard, at_least, ids }| {
        let node = this.clone();
        async move {
            let _memory = node.env().memory.reserve(Pool::Query, TermsOf::WORKING_BYTES).await?;
            TermsOf { shard, at: at_least, ids }.answer(&node).await
        }
    });
}

impl Node {
    /// `None` if the shard has been split.
    pub(crate) async fn ask_shard<M: Message + Clone>(
        &self,
        shard: ShardId,
        request: M,
    ) -> Result<Option<M::Reply>> {
        self.ask_shard_for(shard, request, ANSWER_TIME).await
    }

    /// As [`Self::ask_shard`], for a request that is about so much `work`.
    pub(crate) async fn ask_shard_for<M: Message + Clone>(
        &self,
        shard: ShardId,
        request: M,
        work: Duration,
    ) -> Result<Option<M::Reply>> {
        let mut failures = Vec::new();
        for _ in 0..TRIES_MAX {
            let placement = self.log().layout().placement.clone();
            let Some(found) = placement.shard(shard) else { return Ok(None) };
            let replicas = self.peers().preferred_replicas(&placement, found, &self.config().me.zone);
            match timeout(CALL_TIMEOUT, self.peers().first_answer(&replicas, request.clone(), work)).await {
                Ok(Ok(reply)) => return Ok(Some(reply)),
                Ok(Err(errors)) => failures = errors,
                Err(_) => break,
            }
            sleep(RETRY_GAP).await;
        }
        let causes = Vec::from_iter(failures.iter().map(Error::to_string)).join("; ");
        let is_overload = |error: &Error| {
            matches!(
                error,
                Error::Overloaded(_)
                    | Error::Unreachable { cause: Cause::QueuesFull | Cause::Behind { .. }, .. }
            )
        };
        Err(match failures.iter().any(is_overload) {
            true => {
                Error::Overloaded(format!("no replica of shard {shard} keeps up with its work ({causes})"))
            }
            false => Error::Unavailable(format!("no replica of shard {shard} can be reached ({causes})")),
        })
    }

    /// Gives `visit` the term of each id once, until that returns false. Returns whether it has had them all. The terms
    /// must have been made by the commit `at_least`.
    pub async fn visit_terms(
        &self,
        mut ids: Vec<Id>,
        at_least: Commit,
        mut visit: impl FnMut(Id, TermRef<'_>) -> bool,
    ) -> Result<bool> {
        ids.sort_unstable_by_key(|id| (id.bucket(), *id));
        ids.dedup();
        let inline = |id: Id| Some((id, Inline::from_id(id)?.to_term()));
        if !ids.iter().copied().filter_map(inline).all(|(id, term)| visit(id, term.as_ref())) {
            return Ok(false);
        }
        ids.retain(|id| id.is_stored());
        // Each round takes some ids off the list, or finds that a shard has been split.
        while !ids.is_empty() {
            let placement = self.log().layout().placement.clone();
            let shard_of = |id: &Id| placement.shards()[placement.index_of(id.bucket())].id;
            let (mut requests, mut rest) = (Vec::new(), Vec::new());
            for ids in
                ids.chunk_by(|a, b| shard_of(a) == shard_of(b)).flat_map(|it| it.chunks(IdsOf::TERMS_MAX))
            {
                requests.push(ReadTerms { shard: shard_of(&ids[0]), at_least, ids: ids.to_vec() });
            }
            for requests in requests.chunks(ASKED_AT_ONCE) {
                let answers = Vec::from_iter(requests.iter().map(|it| self.ask_shard(it.shard, it.clone())));
                for (request, terms) in requests.iter().zip(join_all(answers).await) {
                    let terms = terms?.unwrap_or_default();
                    if !request.ids.iter().zip(terms.iter()).all(|(&id, term)| visit(id, term)) {
                        return Ok(false);
                    }
                    rest.extend(&request.ids[terms.len()..]);
                }
            }
            ids = rest;
        }
        Ok(true)
    }

    /// Those of `graphs` that are not `allowed`.
    pub(crate) async fn other_graphs(
        &self,
        graphs: Vec<Id>,
        allowed: &AllowedGraphs,
        at_least: Commit,
    ) -> Result<FxHashSet<Id>> {
        let mut others = FxHashSet::from_iter((!allowed.allows_default()).then_some(Id::DEFAULT_GRAPH));
        if !allowed.allows_all_named() {
            let judge = |graph, name: TermRef<'_>| {
                others.extend((!allowed.allows_term(name)).then_some(graph));
                true
            };
            self.visit_terms(graphs, at_least, judge).await?;
        }
        Ok(others)
    }
}
