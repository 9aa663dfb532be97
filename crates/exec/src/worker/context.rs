//! What every operator of one task shares: the snapshot, the way to other shards, and its working memory.

use std::sync::Arc;

use hexad_model::{BUCKETS, Bucket, Error, Id, NodeId, Result, ShardId};
use hexad_runtime::{Message, stack};
use hexad_scheduler::Job;
use hexad_store::Snapshot;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::{AttemptState, Engine};
use crate::budget::{Grant, Growth};
use crate::physical::{RelationId, ShardIndex};
use crate::protocol::{Header, Input, Target, Transfer, Usage};
use crate::rows::Buffer;

/// A task starts with batches this large. Larger ones are faster, and are granted if there is room.
const BATCH_ROWS_MIN: usize = 512;
/// A row of the source is handled about this often on its way through a task.
const HANDLINGS_PER_ROW: u64 = 4;

/// Finds the shard of an id without a search.
pub(crate) enum Router {
    /// So many shards share the buckets equally, as they do until one splits. This needs no table.
    Even(usize),
    /// The shard of each bucket.
    Table(Vec<ShardIndex>),
}

impl Router {
    fn new(routes: &[(ShardId, NodeId)]) -> Self {
        if crate::routes::are_even(routes) {
            return Self::Even(routes.len());
        }
        let mut shards = Vec::with_capacity(BUCKETS);
        for (index, (shard, _)) in routes.iter().enumerate() {
            shards.resize(usize::from(shard.end), index as ShardIndex);
        }
        Self::Table(shards)
    }

    #[inline]
    pub fn home(&self, id: Id) -> ShardIndex {
        self.owner(id.bucket())
    }

    #[inline]
    pub fn owner(&self, bucket: Bucket) -> ShardIndex {
        match self {
            Self::Even(shards) => (((usize::from(bucket) + 1) * shards - 1) / BUCKETS) as ShardIndex,
            Self::Table(shards) => shards[usize::from(bucket)],
        }
    }
}

pub(crate) struct Context {
    pub engine: Arc<Engine>,
    pub job: Arc<Job>,
    pub header: Arc<Header>,
    pub state: Arc<AttemptState>,
    pub shard: ShardIndex,
    pub task: u32,
    pub router: Router,
    /// `None` on the entry node.
    pub snapshot: Option<Snapshot>,
    pub usage: Mutex<Usage>,
    /// The mean over the last fetch of text. A fetch that expects too little has to be made again.
    pub(super) last_term_bytes: Mutex<usize>,
    /// Once the task's top-k has enough rows: the [`hexad_sparql::ordinal`] of the first key of the last of them.
    pub top_threshold: Arc<Mutex<Option<i128>>>,
    inputs: Mutex<FxHashMap<RelationId, Arc<Buffer>>>,
    working: Mutex<Working>,
}

struct Working {
    grant: Grant,
    /// What one more row in each batch of the pipeline costs.
    row_bytes: usize,
    batch_rows: usize,
    handled_rows: u64,
    growth: Option<u32>,
    is_even: bool,
}

impl Context {
    /// `ids_per_row` is how many the pipeline holds at once for each row of its batch size.
    pub fn new(
        engine: Arc<Engine>,
        job: Arc<Job>,
        header: Arc<Header>,
        shard: ShardIndex,
        task: u32,
        ids_per_row: usize,
    ) -> Result<Self> {
        let row_bytes = size_of::<Id>() * ids_per_row;
        let mut batch_rows =
            BATCH_ROWS_MIN.min(engine.budget.limits.batch_rows).min((1 << 20) / row_bytes + 1);
        let state = engine.state(header.id)?;
        // A stage can have hundreds of tasks on one node. Those that come late make do with small batches.
        if state.share.is_crowded_by(row_bytes * batch_rows) {
            batch_rows = batch_rows.div_ceil(16);
        }
        let mut grant = state.share.grant();
        grant.reserve_required(row_bytes * batch_rows, "a task")?;
        Ok(Self {
            usage: Mutex::default(),
            router: Router::new(&header.routes),
            snapshot: None,
            last_term_bytes: Mutex::default(),
            top_threshold: Arc::default(),
            inputs: Mutex::default(),
            working: Mutex::new(Working {
                grant,
                row_bytes,
                batch_rows,
                handled_rows: 0,
                growth: None,
                is_even: true,
            }),
            engine,
            job,
            header,
            state,
            shard,
            task,
        })
    }

    /// The context for a part of this task that runs as a `job` of its own.
    pub fn fork(&self, job: Arc<Job>, ids_per_row: usize) -> Result<Self> {
        let fork =
            Self::new(self.engine.clone(), job, self.header.clone(), self.shard, self.task, ids_per_row)?;
        let (inputs, top_threshold) = (self.inputs.lock().clone().into(), self.top_threshold.clone());
        Ok(Self { snapshot: self.snapshot.clone(), inputs, top_threshold, ..fork })
    }

    pub fn shards(&self) -> usize {
        self.header.routes.len()
    }

    pub fn snapshot(&self) -> &Snapshot {
        self.snapshot.as_ref().expect("only shards read indexes")
    }

    /// A layout that is no older than the attempt's.
    pub async fn layout(&self) -> Result<Arc<hexad_model::Layout>> {
        self.engine.catch_up(self.header.id, self.engine.host.layout(self.header.layout_version)).await
    }

    pub fn grant(&self) -> Grant {
        self.state.share.grant()
    }

    pub fn buffer(&self) -> Buffer {
        Buffer::new(&self.state.share)
    }

    /// How many rows a batch may have. It grows towards `wanted` if there is memory to spare.
    pub fn batch_rows(&self, wanted: usize) -> usize {
        let working = &mut *self.working.lock();
        let mut rows = wanted.min(self.engine.budget.limits.batch_rows);
        while rows > working.batch_rows && !working.grant.try_reserve_spillable(rows * working.row_bytes) {
            rows /= 2;
        }
        working.batch_rows = working.batch_rows.max(rows);
        working.batch_rows
    }

    /// Operators call this as they get work done. It is where the scheduler may let another job run, and where a
    /// query that has been abandoned or is out of time stops.
    pub async fn pace(&self, rows: usize) -> Result<()> {
        {
            let mut working = self.working.lock();
            let rows = rows as u64 + 1;
            working.handled_rows += rows;
            // At every call, so that a long task is known before its batches have grown.
            let coming_rows = working.handled_rows.saturating_mul(u64::from(working.growth.unwrap_or(1) - 1));
            self.state.share.count_rows(rows, coming_rows);
        }
        if let Some(times) = self.state.share.times_long() {
            self.job.expect_long(times);
        }
        if self.state.is_closed() {
            return Err(self.engine.cannot("the attempt was abandoned"));
        }
        self.engine.scheduler.checkpoint(&self.job, rows).await
    }

    /// As [`Context::pace`], for work that handles no rows. The coordinator calls it at each step of a plan.
    pub async fn checkpoint(&self) -> Result<()> {
        self.engine.scheduler.checkpoint(&self.job, 0).await
    }

    /// Notes that the task has taken in `done` of its `all` rows. If it has several sources, the one that is
    /// furthest on counts, so forecasts err on the low side.
    pub fn note_progress(&self, done: u64, all: u64) {
        // With a `LIMIT`, say, it has already said that the rest of its input means nothing.
        if self.working.lock().growth == Some(1) {
            return;
        }
        let growth = u32::try_from(all / done.max(1)).unwrap_or(u32::MAX).max(1);
        self.state.share.count_rows(0, all.saturating_sub(done).saturating_mul(HANDLINGS_PER_ROW));
        let mut working = self.working.lock();
        working.growth = Some(working.growth.map_or(growth, |before| before.min(growth)));
    }

    /// Notes that some rows of its source may give more than others.
    pub fn note_uneven(&self) {
        self.working.lock().is_even = false;
    }

    pub fn growth(&self) -> Growth {
        let working = self.working.lock();
        Growth { times: working.growth.unwrap_or(1), is_even: working.is_even }
    }

    pub async fn await_input(&self, input: Input) -> Result<()> {
        let relation = input.relation;
        let buffer = if input.due.is_empty() {
            // All the rows came with the task, so they need no inbox.
            let mut buffer = self.buffer();
            input.rows.map(|rows| buffer.push(Arc::unwrap_or_clone(rows))).transpose()?;
            Arc::new(buffer)
        } else {
            Box::pin(self.state.collect(&self.engine, &self.header, self.shard, input)).await?
        };
        self.count_spill(&buffer);
        self.inputs.lock().insert(relation, buffer);
        Ok(())
    }

    /// The number of rows in an input that has not been taken yet.
    pub fn input_rows(&self, relation: RelationId) -> usize {
        self.inputs.lock().get(&relation).map_or(0, |buffer| buffer.rows)
    }

    pub fn take_input(&self, relation: RelationId) -> Result<Arc<Buffer>> {
        self.inputs.lock().remove(&relation).ok_or_else(|| Error::Internal("a task lacks an input".into()))
    }

    /// Counts rows that go to or come from `shard`.
    pub fn count_shipped(&self, shard: ShardIndex, rows: usize) {
        if !self.is_here(shard) {
            self.usage.lock().rows_shipped += rows as u64;
        }
    }

    pub fn is_here(&self, shard: ShardIndex) -> bool {
        self.header.node(shard) == self.engine.env.node
    }

    pub fn count_spill(&self, buffer: &Buffer) {
        self.usage.lock().spilled_bytes += buffer.spilled_bytes();
    }

    /// Names `shard` in a call that this task is about to make.
    pub fn target(&self, shard: ShardIndex) -> Target {
        self.header.target(shard, self.job.priority())
    }

    /// Calls this attempt's replica of `shard`.
    pub async fn call<M: Message>(&self, shard: ShardIndex, message: M) -> Result<M::Reply> {
        let (me, node) = (self.engine.env.node, self.header.node(shard));
        if node != me {
            self.measure(node, &message);
        }
        let reply = self.engine.call(self.header.id, node, message).await?;
        if node != me {
            self.measure(me, &reply);
        }
        Ok(reply)
    }

    /// As [`Context::call`], for a caller that has nothing else to wait for.
    pub async fn call_alone<M: Message>(&self, shard: ShardIndex, message: M) -> Result<M::Reply> {
        // A caller that is deep in its stack leaves the work to a task, which starts at the top of one.
        if self.is_here(shard) && stack::used_bytes() < stack::KEPT_BYTES / 2 {
            return self.engine.env.net.call_in_place(message).await;
        }
        self.call(shard, message).await
    }

    /// Sends a message one way. If the queues are full it waits, so that rows slow their sender and are not lost.
    pub async fn send<M: Message>(&self, shard: ShardIndex, message: M) -> Result<()> {
        let node = self.header.node(shard);
        self.measure(node, &message);
        self.engine.watching(self.header.id, node, self.engine.env.net.send_when_room(node, message)).await
    }

    pub(super) fn measure(&self, to: NodeId, message: &impl Serialize) {
        if self.header.analyze {
            let bytes = postcard::experimental::serialized_size(message).unwrap_or(0) as u64;
            self.usage.lock().add_transfer(Transfer { to, messages: 1, bytes });
        }
    }

    pub fn note_epoch(&self, shard: ShardIndex, epoch: Option<u64>) {
        let Some(epoch) = epoch else { return };
        let (entry, epochs) = ((self.header.node(shard), epoch), &mut self.usage.lock().epochs);
        if !epochs.contains(&entry) {
            epochs.push(entry);
        }
    }
}

#[test]
fn the_router_finds_the_shard_of_every_bucket_however_many_share_them() {
    for count in [1, 2, 3, 7, 133, 333, BUCKETS] {
        let bound = |index: usize| (index * BUCKETS / count) as Bucket;
        let routes: Vec<_> =
            (0..count).map(|it| (ShardId { start: bound(it), end: bound(it + 1) }, 1)).collect();
        let router = Router::new(&routes);
        assert!(matches!(router, Router::Even(_)));
        for (index, (shard, _)) in (0..).zip(&routes) {
            assert!((shard.start..shard.end).all(|bucket| router.owner(bucket) == index));
        }
    }
}
