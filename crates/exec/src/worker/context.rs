//! One task, or the entry node's part of an attempt: the [`Site`] of its operators, and its way to other shards.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::BoxFuture;
use hexad_model::{BUCKETS, Bucket, Commit, Error, Hubs, Id, Layout, NodeId, Result, ShardId, TermRef};
use hexad_plan::Var;
use hexad_runtime::stack;
use hexad_scheduler::Job;
use hexad_store::Snapshot;
use parking_lot::{Mutex, RwLock};
use serde::Serialize;
use smallvec::SmallVec;

use super::{AttemptState, Worker};
use crate::dispatch::{Callee, Request, Wave};
use crate::operator::{Copies, Federation, GraphState, Scope, Site, Terms, Verdicts, Workspace};
use crate::physical::{RelationId, ShardIndex, Test};
use crate::protocol::{Header, Input, Push, Target, Transfer, Usage};
use crate::rows::{Batch, Buffer};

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
    pub worker: Arc<Worker>,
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
    pub last_term_bytes: Mutex<usize>,
    /// Set once an answer has proved long. The jobs that fetch its pieces share it.
    pub recurring_text: Mutex<Option<Arc<RwLock<super::RecurringText>>>>,
    /// The answer's columns whose text the task [fetches along](super::brought::fetched_along) with what its operators read.
    pub fetched_along: Vec<Var>,
    inputs: Mutex<Inputs>,
    workspace: Workspace,
}

/// Those that have not been taken yet. A task has one for its source, and one for each join.
type Inputs = SmallVec<[(RelationId, Arc<Buffer>); 2]>;

impl Deref for Context {
    type Target = Workspace;

    fn deref(&self) -> &Workspace {
        &self.workspace
    }
}

impl Site for Context {
    fn snapshot(&self) -> &Snapshot {
        self.snapshot.as_ref().expect("only shards read indexes")
    }

    fn scope(&self) -> Scope<'_> {
        let Header { commit, ref dataset, context: ref expressions, .. } = *self.header;
        Scope { commit, dataset, expressions, shard: self.shard, shards: self.shards() }
    }

    fn take_input(&self, relation: RelationId) -> Result<Arc<Buffer>> {
        let mut inputs = self.inputs.lock();
        let position = inputs.iter().position(|(id, _)| *id == relation);
        Ok(inputs.swap_remove(position.ok_or_else(|| Error::Internal("a task lacks an input".into()))?).1)
    }

    fn graphs(&self) -> &GraphState {
        self.state.make_lasting();
        &self.state.graphs
    }

    fn verdicts(&self) -> &Verdicts {
        &self.worker.verdicts
    }

    fn federation(&self) -> Result<&dyn Federation> {
        self.worker.federation.get().map(Box::as_ref).ok_or_else(|| self.cannot("it is still starting"))
    }

    fn tasks_running(&self) -> usize {
        self.worker.tasks_running()
    }

    fn cannot(&self, reason: &str) -> Error {
        self.worker.cannot(reason)
    }

    fn charge(&self, rows: usize) -> Result<bool> {
        self.count_handled(rows);
        if let Some(times) = self.state.share.times_long() {
            self.job.expect_long(times);
        }
        if self.state.is_closed() {
            return Err(self.cannot("the attempt was abandoned"));
        }
        Ok(self.worker.scheduler.uses_up_morsel(rows))
    }

    fn give_way(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(self.worker.scheduler.give_way(&self.job))
    }

    fn text_of<'a>(
        &'a self,
        batch: &'a Batch,
        vars: &'a [Var],
        start: usize,
    ) -> BoxFuture<'a, Result<Terms>> {
        match self.fetched_along.is_empty() {
            true => Box::pin(self.terms(batch, vars, start)),
            false => Box::pin(self.terms_with_answer(batch, vars, start)),
        }
    }

    fn ids_of<'a>(&'a self, terms: &'a [TermRef<'a>]) -> BoxFuture<'a, Result<Vec<(Id, Commit)>>> {
        Box::pin(self.intern(terms))
    }

    fn copies_of<'a>(&'a self, test: &'a Test, tag: u64) -> BoxFuture<'a, Result<Copies>> {
        Box::pin(self.copy_class(test, tag))
    }

    fn members_among<'a>(&'a self, test: &'a Test, ids: Vec<Id>) -> BoxFuture<'a, Result<Vec<Id>>> {
        Box::pin(self.seek_members(test, ids))
    }

    fn hubs(&self) -> BoxFuture<'_, Result<Arc<Hubs>>> {
        Box::pin(async { Ok(self.layout().await?.hubs.clone()) })
    }
}

impl Context {
    /// `ids_per_row` is how many the pipeline holds at once for each row of its batch size.
    pub fn new(
        worker: Arc<Worker>,
        job: Arc<Job>,
        header: Arc<Header>,
        shard: ShardIndex,
        task: u32,
        ids_per_row: usize,
    ) -> Result<Self> {
        let state = worker.state(header.id)?;
        state.share.work_for(job.client(), &worker.scheduler);
        Ok(Self {
            usage: Mutex::default(),
            router: Router::new(&header.routes),
            snapshot: None,
            last_term_bytes: Mutex::default(),
            recurring_text: Mutex::default(),
            fetched_along: Vec::new(),
            inputs: Mutex::default(),
            workspace: Workspace::new(state.share.clone(), ids_per_row)?,
            worker,
            job,
            header,
            state,
            shard,
            task,
        })
    }

    /// The context for a part of this task that runs as a `job` of its own.
    pub fn fork(&self, job: Arc<Job>, ids_per_row: usize) -> Result<Self> {
        let mut fork =
            Self::new(self.worker.clone(), job, self.header.clone(), self.shard, self.task, ids_per_row)?;
        fork.workspace.make_slice_of(self);
        Ok(Self { snapshot: self.snapshot.clone(), inputs: self.inputs.lock().clone().into(), ..fork })
    }

    pub fn shards(&self) -> usize {
        self.header.routes.len()
    }

    /// One that is no older than the attempt's.
    pub(super) fn layout(&self) -> BoxFuture<'_, Result<Arc<Layout>>> {
        Box::pin(self.worker.catch_up(self.header.id, self.worker.host.layout(self.header.layout_version)))
    }

    /// Call it as work gets done: see [`Site::charge`] and [`Site::give_way`].
    pub async fn pace(&self, rows: usize) -> Result<()> {
        (self as &dyn Site).pace(rows).await
    }

    /// What it has used since this was last called.
    pub fn take_usage(&self) -> Usage {
        let mut usage = std::mem::take(&mut *self.usage.lock());
        usage.truncated |= self.is_truncated.swap(false, Relaxed);
        usage.spilled_bytes += self.spilled_bytes.swap(0, Relaxed);
        usage
    }

    pub async fn await_input(&self, input: Input) -> Result<()> {
        let relation = input.relation;
        let buffer = if input.due.is_empty() {
            // All the rows came with the task, so they need no inbox.
            let mut buffer = self.buffer();
            input.rows.map(|rows| buffer.push(Arc::unwrap_or_clone(rows))).transpose()?;
            Arc::new(buffer)
        } else {
            Box::pin(self.state.collect(&self.worker, &self.header, self.shard, input)).await?
        };
        self.count_spill(&buffer);
        self.inputs.lock().push((relation, buffer));
        Ok(())
    }

    /// The number of rows in an input that has not been taken yet.
    pub fn input_rows(&self, relation: RelationId) -> usize {
        self.inputs.lock().iter().find(|(id, _)| *id == relation).map_or(0, |(_, buffer)| buffer.rows)
    }

    /// Counts rows that go to or come from `shard`.
    pub fn count_shipped(&self, shard: ShardIndex, rows: usize) {
        if !self.is_here(shard) {
            self.usage.lock().rows_shipped += rows as u64;
        }
    }

    pub fn is_here(&self, shard: ShardIndex) -> bool {
        self.header.node(shard) == self.worker.env.node
    }

    /// Names `shard` in a call that this task is about to make.
    pub fn target(&self, shard: ShardIndex) -> Target {
        self.header.target(shard, self.job.priority())
    }

    /// Calls this attempt's replica of `shard`, or [another](crate::dispatch::Request) if that is late or fails.
    pub async fn call<M: Request>(&self, shard: ShardIndex, message: M) -> Result<M::Reply> {
        Ok(self.ask(shard, message, None).await?.1)
    }

    /// As [`Context::call`], for a call that may be one of a `wave`. The node that has answered comes with the reply.
    pub async fn ask<M: Request>(
        &self,
        shard: ShardIndex,
        message: M,
        wave: Option<&Arc<Wave>>,
    ) -> Result<(NodeId, M::Reply)> {
        let (me, callee) = (self.worker.env.node, self.callee(shard, &message));
        if callee.node != me {
            self.measure(callee.node, &message);
        }
        let (node, reply) = self.worker.ask(callee, message, wave).await?;
        if node != me {
            self.measure(me, &reply);
        }
        Ok((node, reply))
    }

    /// As [`Context::call`], for a caller that has nothing else to wait for.
    pub async fn call_alone<M: Request>(&self, shard: ShardIndex, message: M) -> Result<M::Reply> {
        // A caller that is deep in its stack leaves the work to a task, which starts at the top of one.
        if self.is_here(shard)
            && stack::used_bytes() < stack::KEPT_BYTES / 2
            && !self.worker.may_repeat(&self.callee(shard, &message), &message)
        {
            return self.worker.env.net.call_in_place(message).await;
        }
        self.call(shard, message).await
    }

    fn callee(&self, shard: ShardIndex, message: &impl Request) -> Callee {
        // A stand-in reads its own replica, and does not go back to the one that it stands in for.
        let stands_in =
            shard == self.shard && !self.is_here(shard) && !message.is_passed_on() && message.can_repeat();
        let Header { id, commit, ref routes, .. } = *self.header;
        Callee {
            node: if stands_in { self.worker.env.node } else { self.header.node(shard) },
            shard: routes.get(usize::from(shard)).map_or(ShardId::ALL, |(shard, _)| *shard),
            commit,
            priority: self.job.priority(),
            attempt: Some(id),
        }
    }

    /// Sends a batch one way. If the queues are full it waits, so that rows slow their sender and are not lost.
    pub async fn send(&self, push: Push) -> Result<()> {
        let (worker, node) = (self.worker.clone(), self.header.node(push.to));
        self.measure(node, &push);
        // In a large cluster dials are common, above all for a stand-in. A task that waited for one would be taken for slow.
        let mut grant = self.grant();
        let is_left_to_dial = self.header.cells.have_heads()
            && !worker.env.net.reaches_at_once(node)
            && grant.try_reserve_spillable(push.batch.size_bytes());
        let sending = async move {
            let _grant = grant;
            let (attempt, peers) = (push.attempt, worker.peers.clone());
            let falls_silent = move |carrier| {
                let peers = peers.clone();
                async move { peers.falls_silent(carrier).await }
            };
            worker.watching(attempt, node, worker.env.net.send_at_least_once(node, push, falls_silent)).await
        };
        if !is_left_to_dial {
            return sending.await;
        }
        // If that fails, the receiver misses the batch, as it does when a connection breaks.
        self.worker.env.tasks.spawn(sending).detach();
        Ok(())
    }

    pub(super) fn measure(&self, to: NodeId, message: &impl Serialize) {
        if self.header.analyze {
            let bytes = postcard::experimental::serialized_size(message).unwrap_or(0) as u64;
            self.usage.lock().add_transfer(Transfer { to, messages: 1, bytes });
        }
    }

    /// Notes the `epoch` in a reply from the attempt's replica of `shard`.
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
