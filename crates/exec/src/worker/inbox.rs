//! What one node holds for one attempt: the batches sent to its shards, and what must outlive a task.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt;
use hexad_model::{Cause, Error, Result};
use hexad_runtime::DiskMutex;
use hexad_scheduler::tuning::UNAVAILABLE_AFTER;
use hexad_store::Snapshot;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, OnceCell, Semaphore};
use tokio::time::{Instant, timeout};

use super::Worker;
use super::temporary::TemporaryTerms;
use crate::budget::{Forecast, Grant, Growth, Share};
use crate::operator::GraphState;
use crate::physical::{RelationId, ShardIndex};
use crate::protocol::{Due, Header, Input, Part, Push, SliceId};
use crate::rows::Buffer;

/// What an inbox takes besides its rows, and what each batch adds to that.
const INBOX_BYTES: usize = 1 << 10;
const RECEIPT_BYTES: usize = 16;
/// How many batches from other nodes an attempt takes in at once. On a stalled disk, each of them holds a thread.
const RECEIVING_MAX: usize = 4;

pub(crate) struct AttemptState {
    pub epoch: u64,
    pub started_at: Instant,
    pub share: Arc<Share>,
    pub temporary_terms: DiskMutex<TemporaryTerms>,
    /// Held from reading the dictionary to giving out ids. Otherwise a call that read it before a term was
    /// written could make up an id after a later call had given out the stored one.
    pub interning: tokio::sync::Mutex<()>,
    /// Held by the task that is at work, if the attempt [takes turns](Header::takes_turns).
    pub turn: tokio::sync::Mutex<()>,
    pub graphs: GraphState,
    /// In the state of an overlay: a snapshot with each slice that this node has fetched.
    pub overlaid: Mutex<FxHashMap<SliceId, Arc<OnceCell<Snapshot>>>>,
    inboxes: Mutex<FxHashMap<Part, Arc<DiskMutex<Inbox>>>>,
    receiving: Semaphore,
    arrival: Notify,
    closed: AtomicBool,
    was_lasting: AtomicBool,
}

struct Inbox {
    /// The task and sequence number of each batch.
    received: BTreeSet<(u32, u32)>,
    buffer: Arc<Buffer>,
    /// The least [`Push::growth`] so far, which is that of the sender that is furthest on.
    growth: Growth,
    forecast: Forecast,
    grant: Grant,
    /// Why a batch could not be kept. Its sender may not have waited to hear.
    failure: Option<Error>,
}

impl Inbox {
    fn first_missing<'a>(&self, due: &'a [Due]) -> Option<&'a Due> {
        due.iter().find(|due| {
            self.received.range((due.task, 0)..(due.task, due.batches)).count() < due.batches as usize
        })
    }
}

impl AttemptState {
    pub fn new(epoch: u64, share: Arc<Share>) -> Self {
        Self {
            epoch,
            started_at: Instant::now(),
            temporary_terms: DiskMutex::new(TemporaryTerms::new(&share)),
            share,
            interning: tokio::sync::Mutex::default(),
            turn: tokio::sync::Mutex::default(),
            graphs: GraphState::default(),
            overlaid: Mutex::default(),
            inboxes: Mutex::default(),
            receiving: Semaphore::new(RECEIVING_MAX),
            arrival: Notify::new(),
            closed: AtomicBool::new(false),
            was_lasting: AtomicBool::new(false),
        }
    }

    pub fn close(&self) {
        self.closed.store(true, Relaxed);
        self.receiving.close();
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(Relaxed)
    }

    /// Whether it has ever held anything whose loss would go unnoticed without its epoch. Batches are counted.
    pub fn is_lasting(&self) -> bool {
        self.was_lasting.load(Relaxed)
    }

    pub fn make_lasting(&self) {
        self.was_lasting.store(true, Relaxed);
    }

    pub fn is_spent(&self) -> bool {
        self.inboxes.lock().is_empty() && !self.is_lasting()
    }

    fn inbox(&self, relation: RelationId, shard: ShardIndex) -> Arc<DiskMutex<Inbox>> {
        let new = || Inbox {
            received: BTreeSet::new(),
            buffer: Arc::new(Buffer::new(&self.share)),
            growth: Growth { times: u32::MAX, is_even: true },
            forecast: self.share.forecast(),
            grant: self.share.grant(),
            failure: None,
        };
        self.inboxes
            .lock()
            .entry((relation, shard))
            .or_insert_with(|| Arc::new(DiskMutex::new(new())))
            .clone()
    }

    pub fn free(&self, part: Part) {
        // Dropped outside the lock, since that may remove a file.
        let _inbox = self.inboxes.lock().remove(&part);
        self.graphs.forget_visited(part);
    }

    /// Accepts a batch from another node. If the attempt ends before its turn, nobody wants it.
    pub async fn receive(&self, push: Push) -> Result<()> {
        let Ok(_turn) = self.receiving.acquire().await else { return Ok(()) };
        self.accept(push)
    }

    pub fn accept(&self, push: Push) -> Result<()> {
        let inbox = self.inbox(push.relation, push.to);
        let inbox = &mut *inbox.lock();
        if inbox.failure.is_none() && inbox.received.insert((push.task, push.sequence)) {
            inbox.growth.times = inbox.growth.times.min(push.growth.times.max(1));
            inbox.growth.is_even &= push.growth.is_even;
            let held_rows = (inbox.buffer.rows + push.batch.len) as u64;
            self.share.count_rows(0, held_rows.saturating_mul(inbox.growth.times.into()));
            inbox.failure = match Arc::get_mut(&mut inbox.buffer) {
                Some(buffer) => inbox
                    .grant
                    .reserve_required(
                        INBOX_BYTES + inbox.received.len() * RECEIPT_BYTES,
                        "keeping rows between stages",
                    )
                    .and_then(|()| buffer.push(push.batch))
                    .and_then(|()| inbox.forecast.revise(buffer.spilled_bytes(), inbox.growth))
                    .err(),
                None => Some(Error::Internal("a batch that nobody reported came after reading began".into())),
            };
        }
        self.arrival.notify_waiters();
        inbox.failure.clone().map_or(Ok(()), Err)
    }

    /// Waits until exactly the batches that are due have come.
    pub async fn collect(
        &self,
        worker: &Worker,
        header: &Header,
        shard: ShardIndex,
        mut input: Input,
    ) -> Result<Arc<Buffer>> {
        let inbox = self.inbox(input.relation, shard);
        loop {
            let mut arrival = pin!(self.arrival.notified());
            arrival.as_mut().enable();
            let sender = {
                let inbox = inbox.lock();
                inbox.failure.clone().map_or(Ok(()), Err)?;
                let Some(missing) = inbox.first_missing(&input.due) else { break };
                header.node(missing.from)
            };
            // A batch is reported once it is queued, and is lost only if its connection breaks.
            if timeout(UNAVAILABLE_AFTER, worker.wait_for(header.id, sender, arrival.map(Ok))).await.is_err()
            {
                return Err(Error::Unreachable {
                    node: sender,
                    cause: Cause::Failed("its rows did not arrive".into()),
                });
            }
        }
        // These come last, as they were sent. A relation that is read again brings them again, under one name.
        if let Some(rows) = input.rows {
            let (relation, batch) = (input.relation, Arc::unwrap_or_clone(rows));
            self.accept(Push {
                attempt: header.id,
                relation,
                to: shard,
                task: relation,
                sequence: 0,
                growth: Growth::NONE,
                batch,
            })?;
            input.due.push(Due { task: relation, from: shard, batches: 1 });
        }
        if input.last_use {
            self.inboxes.lock().remove(&(input.relation, shard));
        }
        let inbox = inbox.lock();
        if inbox.received.len() != input.due.iter().map(|due| due.batches as usize).sum::<usize>() {
            return Err(Error::Internal("a shard holds more batches than were sent to it".into()));
        }
        Ok(inbox.buffer.clone())
    }
}
