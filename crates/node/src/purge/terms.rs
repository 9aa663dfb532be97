//! Finding the terms that no quad uses, and having the log erase them, a batch at a time.
//!
//! The log's leader does this. It keeps nothing: the next one begins again, and finds what is left. Two at once would do no
//! harm, since each batch is true by itself.

use std::sync::Arc;

use futures::future::try_join_all;
use hexad_log::{Notes, Outcome, PurgeStep, Record};
use hexad_model::{Commit, Error, Format, Id, Purge, Result, ShardId, TermKind, TermList};
use hexad_runtime::{Message, Pool, TrafficClass};
use hexad_store::{IdPage, Snapshot};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::{APPEND_TIMEOUT, RETRY_GAP};
use crate::Node;

const BATCH_IDS_MAX: usize = 64 << 10;
/// An id is in a batch, in a set, and in the requests and the answers of the shards that are asked at once.
const BATCH_BYTES_PER_ID: usize = 32 + 32 * ASKED_AT_ONCE;
const ASKED_AT_ONCE: usize = 16;
/// A batch may take one part in this many of the memory for queries.
const BATCH_PARTS: usize = 8;
/// A block and an index page of each run, a page's ids, and one term.
const PAGE_WORKING_BYTES: usize = 6 << 20;

/// A page of ids, from a replica that has applied `at_least`.
#[derive(Clone, Serialize, Deserialize)]
struct ReadIds {
    shard: ShardId,
    at_least: Commit,
    /// A replica that has not swept this far would take deleted quads for uses, and so does not answer.
    swept_through: Commit,
    wanted: Wanted,
    start: [u64; 3],
}

#[derive(Clone, Serialize, Deserialize)]
enum Wanted {
    /// See [`Snapshot::lone_terms`].
    Lone,
    /// See [`Snapshot::used_among`].
    Used { among: Arc<[Id]>, after: Commit },
    /// Those of the shard's that have no term.
    Erased { among: Arc<[Id]> },
}

impl Message for ReadIds {
    const NAME: &'static str = "node.purge_ids";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    const SINCE: Format = Purge::SINCE;
    const CANCELLABLE: bool = true;
    type Reply = IdPage;
}

pub(super) fn answer_peers(node: &Arc<Node>) {
    let shared = (node.clone(), Arc::new(Semaphore::new(1)));
    node.env().net.handle(move |_, request: ReadIds| {
        let (node, turns) = shared.clone();
        async move {
            let (shard, page_bytes) = (request.shard, node.settings().piece_bytes_min as usize);
            let snapshot = node.replicas().latest_snapshot(shard, request.at_least).await?;
            if snapshot.swept_through() < request.swept_through {
                return Err(Error::Unavailable(format!("shard {shard} has yet to be merged")));
            }
            let turn = turns.acquire_owned().await;
            let memory = node.env().memory.reserve(Pool::Query, PAGE_WORKING_BYTES).await?;
            let read = move || {
                let _held = (turn, memory);
                request.read(&snapshot, page_bytes)
            };
            let page = node.env().tasks.blocking_in_background(read).await;
            page.inspect_err(|error| node.replicas().report_corrupt(shard, error))
        }
    });
}

impl ReadIds {
    /// A page is about as much as a small piece of `page_bytes` holds.
    fn read(&self, snapshot: &Snapshot, page_bytes: usize) -> Result<IdPage> {
        let page_bytes = page_bytes.clamp(32, 32 * BATCH_IDS_MAX);
        let mut ids = Vec::new();
        match &self.wanted {
            Wanted::Used { among, after } => snapshot.used_among(among, *after, self.start, page_bytes),
            Wanted::Lone => {
                let page = snapshot.lone_terms(self.swept_through, self.start, page_bytes / 32)?;
                for id in page.ids {
                    let mut term = TermList::default();
                    if id.kind() == Some(TermKind::Blank) {
                        snapshot.terms_of(&[id], &mut term)?;
                    }
                    ids.extend(Some(id).filter(|_| !term.iter().any(Notes::is_page)));
                }
                Ok(IdPage { ids, next: page.next })
            }
            Wanted::Erased { among } => {
                for &id in among.iter().filter(|id| self.shard.contains(id.bucket())) {
                    ids.extend(snapshot.id_without_term(&[id])?);
                }
                Ok(IdPage { ids, next: None })
            }
        }
    }
}

/// Runs on every node, and acts only on the leader.
pub(super) async fn keep_erasing(node: Arc<Node>) {
    let mut layouts = node.log().watch_layout();
    while layouts.wait_for(|layout| layout.purge.is_erasing()).await.is_ok() {
        let mut search = Search::new(&node, node.log().layout().purge);
        while node.log().status().is_leader && node.log().layout().purge.began_at == search.purge.began_at {
            let outcome = search.step().await;
            *node.purging.obstacle.lock() = outcome.as_ref().err().map(Error::to_string);
            match outcome {
                Ok(true) => {}
                Ok(false) => break,
                Err(_) if !node.log().layout().purge.is_erasing() => break,
                Err(_) => sleep(RETRY_GAP).await,
            }
        }
        node.purging.obstacle.lock().take();
        sleep(RETRY_GAP).await;
    }
}

/// One pass through all dictionaries.
struct Search<'a> {
    node: &'a Node,
    purge: Purge,
    /// The buckets that have more terms, and where those begin.
    unread: Vec<(ShardId, [u64; 3])>,
    /// At most a batch and a page.
    candidates: Vec<Id>,
    batch_ids: usize,
}

impl<'a> Search<'a> {
    fn new(node: &'a Node, purge: Purge) -> Self {
        let smallest = node.log().layout().placement.smallest_budget(node.env().memory.budget());
        let fitting = Pool::Query.limit_within(smallest) / BATCH_PARTS / BATCH_BYTES_PER_ID;
        let batch_ids = fitting.min(node.settings().piece_bytes_min as usize / 32).clamp(1, BATCH_IDS_MAX);
        Self { node, purge, unread: vec![(ShardId::ALL, [0; 3])], candidates: Vec::new(), batch_ids }
    }

    /// False once the purge has ended. After an error it can be called again.
    async fn step(&mut self) -> Result<bool> {
        let Purge { through, began_at, .. } = self.purge;
        if self.candidates.len() < self.batch_ids
            && let Some(&(shard, start)) = self.unread.last()
        {
            let request =
                ReadIds { shard, at_least: began_at, swept_through: through, wanted: Wanted::Lone, start };
            let (ids, rest) = read_page(self.node, request).await?;
            self.unread.pop();
            self.unread.extend(rest);
            self.candidates.extend(ids);
        } else if self.candidates.is_empty() {
            return self.append(PurgeStep::End { began_at }).await.map(|_| false);
        } else {
            let first = self.candidates.len().saturating_sub(self.batch_ids);
            self.erase_unused(self.candidates[first..].to_vec()).await?;
            self.candidates.truncate(first);
        }
        Ok(true)
    }

    async fn erase_unused(&self, mut ids: Vec<Id>) -> Result<()> {
        let (node, Purge { through, began_at, .. }) = (self.node, self.purge);
        let _memory = node.env().memory.reserve(Pool::Query, ids.len() * BATCH_BYTES_PER_ID).await?;
        let mut after = 0;
        // Each round reads only what has been written since the one before, until the leader remembers all the rest.
        while node.log().layout().purge.is_erasing() && node.log().layout().purge.began_at == began_at {
            let base = self.base_once_swept().await?;
            let unused_through = node.read_commit(Instant::now() + APPEND_TIMEOUT).await?.newest;
            let wanted = Wanted::Used { among: ids.as_slice().into(), after };
            let used = read_all(node, unused_through, through, wanted).await?;
            ids.retain(|id| !used.contains(id));
            if ids.is_empty() {
                return Ok(());
            }
            match self.append(PurgeStep::Erase { began_at, ids: ids.clone(), unused_through, base }).await {
                Ok(true) => return Ok(()),
                Ok(false) => {}
                Err(error) if node.log().status().is_leader => {
                    *node.purging.obstacle.lock() = Some(error.to_string());
                    sleep(RETRY_GAP).await;
                }
                Err(error) => return Err(error),
            }
            after = unused_through;
        }
        Err(Error::Unavailable("that purge is over".into()))
    }

    /// The lowest base of the members that answer. It fails while they are sweeping, which would hold up their erasures.
    async fn base_once_swept(&self) -> Result<Commit> {
        let answers = self.node.ask_for_remains(&self.node.log().layout()).await;
        let remains = || answers.iter().flat_map(|(_, remains)| remains);
        if remains().any(|it| it.has_unswept_store) {
            return Err(Error::Unavailable("it waits for the replicas to be merged".into()));
        }
        Ok(remains().map(|it| it.base).min().unwrap_or(0))
    }

    /// False for a conflict.
    async fn append(&self, step: PurgeStep) -> Result<bool> {
        match self.node.log().append(Record::Purge(step), Instant::now() + APPEND_TIMEOUT).await? {
            Outcome::Committed { .. } | Outcome::Repeated { .. } => Ok(true),
            Outcome::Conflict => Ok(false),
            Outcome::Refused(reason) => Err(Error::Unavailable(reason)),
            other => Err(Error::Internal(format!("the log answered a purge with {other:?}"))),
        }
    }
}

/// The page's ids, and what is left to read of its buckets. If those are several shards, that is all of them.
async fn read_page(node: &Node, request: ReadIds) -> Result<(Vec<Id>, Vec<(ShardId, [u64; 3])>)> {
    let (shard, start) = (request.shard, request.start);
    Ok(match node.ask_shard(shard, request).await? {
        Some(page) => (page.ids, Vec::from_iter(page.next.map(|next| (shard, next)))),
        None => {
            let placement = &node.log().layout().placement;
            let parts = placement.shards().iter().filter(|part| shard.overlaps(part.id));
            (Vec::new(), parts.map(|part| (part.id, start)).collect())
        }
    })
}

/// Every page of every shard.
async fn read_all(
    node: &Node,
    at_least: Commit,
    swept_through: Commit,
    wanted: Wanted,
) -> Result<FxHashSet<Id>> {
    let (mut unread, mut found) = (vec![(ShardId::ALL, [0; 3])], FxHashSet::default());
    while !unread.is_empty() {
        let asked = unread.split_off(unread.len().saturating_sub(ASKED_AT_ONCE));
        let read = |(shard, start)| {
            read_page(node, ReadIds { shard, at_least, swept_through, wanted: wanted.clone(), start })
        };
        for (ids, rest) in try_join_all(Vec::from_iter(asked.into_iter().map(read))).await? {
            found.extend(ids);
            unread.extend(rest);
        }
    }
    Ok(found)
}

impl Node {
    /// Those of `ids` that are not erased, and those that are. All must have been made by the commit `at_least`.
    pub(crate) async fn partition_by_erasure(
        &self,
        mut ids: Vec<Id>,
        at_least: Commit,
    ) -> Result<(Vec<Id>, Vec<Id>)> {
        let erased_at = self.log().layout().purge.erased_at;
        if erased_at == 0 || !ids.iter().any(|id| id.is_stored()) {
            return Ok((ids, Vec::new()));
        }
        ids.sort_unstable();
        ids.dedup();
        let among = ids.iter().copied().filter(|id| id.is_stored()).collect();
        let erased = read_all(self, at_least.max(erased_at), 0, Wanted::Erased { among }).await?;
        Ok(ids.into_iter().partition(|id| !erased.contains(id)))
    }
}
