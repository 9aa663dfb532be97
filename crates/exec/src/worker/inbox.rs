//! What one node holds for one attempt: the batches sent to its shards, and what must outlive a task.

use std::collections::BTreeMap;
use std::ops::Range;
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
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{Notify, OnceCell, Semaphore};
use tokio::time::{Instant, timeout};

use super::Worker;
use super::brought::BroughtText;
use super::temporary::TemporaryTerms;
use crate::budget::{Forecast, Grant, Growth, Share};
use crate::operator::GraphState;
use crate::physical::{RelationId, ShardIndex};
use crate::protocol::{Due, Header, Input, Part, Push, SliceId};
use crate::rows::Buffer;

/// What an inbox takes besides its rows, and what each batch adds to that.
const INBOX_BYTES: usize = 1 << 10;
const RECEIPT_BYTES: usize = 48;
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
    /// On the entry node, for the answer and for the tasks that run there.
    pub brought_text: parking_lot::RwLock<BroughtText>,
    /// In the state of an overlay: a snapshot with each slice that this node has fetched.
    pub overlaid: Mutex<FxHashMap<SliceId, Arc<OnceCell<Snapshot>>>>,
    inboxes: Mutex<FxHashMap<Part, Arc<DiskMutex<Inbox>>>>,
    receiving: Semaphore,
    arrival: Notify,
    closed: AtomicBool,
    was_lasting: AtomicBool,
}

struct Inbox {
    /// By the task and sequence number of each batch: its rows in the buffer, and its size.
    received: BTreeMap<(u32, u32), (Range<usize>, usize)>,
    /// Whether reading has begun. All that was reported had come by then, so a later batch is of a task that has lost its race.
    is_sealed: bool,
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

    /// Leaves only the batches of the tasks that are `due`. Any other task was run twice, and its report did not count.
    fn seal(&mut self, due: &[Due]) -> Result<()> {
        let due_batches = due.iter().map(|due| due.batches as usize).sum::<usize>();
        if !std::mem::replace(&mut self.is_sealed, true) && self.received.len() > due_batches {
            let counted: FxHashSet<u32> = due.iter().map(|due| due.task).collect();
            let buffer = Arc::get_mut(&mut self.buffer).expect("nothing has read it");
            let strays = self.received.extract_if(.., |(task, _), _| !counted.contains(task));
            strays.for_each(|(_, (rows, bytes))| buffer.disown(rows, bytes));
        }
        if self.received.len() != due_batches {
            return Err(Error::Internal("a shard holds other batches than were sent to it".into()));
        }
        Ok(())
    }
}

impl AttemptState {
    pub fn new(epoch: u64, share: Arc<Share>) -> Self {
        Self {
            epoch,
            started_at: Instant::now(),
            temporary_terms: DiskMutex::new(TemporaryTerms::new(&share)),
            brought_text: BroughtText::new(share.grant()).into(),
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
            received: BTreeMap::new(),
            is_sealed: false,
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
        let name = (push.task, push.sequence);
        if inbox.failure.is_none() && !inbox.is_sealed && !inbox.received.contains_key(&name) {
            let rows = inbox.buffer.rows..inbox.buffer.rows + push.batch.len;
            inbox.received.insert(name, (rows, push.batch.size_bytes()));
            inbox.growth.times = inbox.growth.times.min(push.growth.times.max(1));
            inbox.growth.is_even &= push.growth.is_even;
            let held_rows = (inbox.buffer.rows + push.batch.len) as u64;
            self.share.count_rows(0, held_rows.saturating_mul(inbox.growth.times.into()));
            let buffer = Arc::get_mut(&mut inbox.buffer).expect("nothing has read it");
            inbox.failure = inbox
                .grant
                .reserve_required(
                    INBOX_BYTES + inbox.received.len() * RECEIPT_BYTES,
                    "keeping rows between stages",
                )
                .and_then(|()| buffer.push(push.batch))
                .and_then(|()| inbox.forecast.revise(buffer.spilled_bytes(), inbox.growth))
                .err();
        }
        self.arrival.notify_waiters();
        inbox.failure.clone().map_or(Ok(()), Err)
    }

    /// Waits until the batches that are due have come, and gives exactly those.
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
        let mut inbox = inbox.lock();
        inbox.seal(&input.due)?;
        Ok(inbox.buffer.clone())
    }
}

#[test]
fn an_inbox_gives_only_the_batches_of_the_tasks_that_were_reported() {
    use hexad_model::Id;

    use crate::budget::{Budget, Limits};
    use crate::protocol::AttemptId;
    use crate::rows::Batch;

    // With little room, the later batches are on disk.
    for operator_bytes in [1 << 20, 256] {
        hexad_runtime::sim::run(0, async |world| {
            let limits = Limits {
                operator_bytes,
                batch_rows: 1,
                scramble_plans: false,
                spill_bytes: 1 << 20,
                long_tasks: 1,
            };
            let state = AttemptState::new(1, Budget::new(&world.start(1), limits).unwrap().share());
            let push = |(task, sequence): (u32, u32)| {
                let ids = vec![Id(u64::from(10 * task + sequence)); 2 + task as usize];
                let (attempt, batch) = (
                    AttemptId { entry: 1, nonce: 0, overlay: None },
                    Batch::blank(ids.len()).bind([(0, ids)]),
                );
                state
                    .accept(Push { attempt, relation: 9, to: 0, task, sequence, growth: Growth::NONE, batch })
                    .unwrap();
            };
            [(2, 0), (1, 0), (4, 0), (2, 1), (3, 0), (1, 1), (4, 1)].into_iter().for_each(push);
            let due = [Due { task: 1, from: 0, batches: 2 }, Due { task: 3, from: 1, batches: 1 }];
            for late in [(2, 2), (5, 0)] {
                let inbox = state.inbox(9, 0);
                inbox.lock().seal(&due).unwrap();
                let buffer = inbox.lock().buffer.clone();
                push(late);
                assert_eq!((buffer.rows, buffer.spilled_bytes() > 0), (11, operator_bytes == 256));
                assert_eq!(Vec::from_iter(buffer.read().map(|it| it.unwrap().column(0)[0].0)), [10, 30, 11]);
            }
        });
    }
}
