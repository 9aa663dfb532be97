//! Asks many shards at once, each directly if they are on few nodes, and otherwise with one message for each cell.
//!
//! Each task of a stage may ask every shard, so on a node with many shards the calls grow with the square of their
//! number. The tasks therefore share an allowance, and one that finds it taken makes its calls a few at a time.

use std::sync::Arc;

use futures::future::try_join_all;
use hexad_model::{Error, Placement, Result};
use hexad_runtime::{Memory, Message, Pool};
use rustc_hash::FxHashSet;
use tokio::sync::Semaphore;

use super::{Context, Worker};
use crate::dispatch::{Bundled, Callee, Wave};
use crate::physical::{ENTRY, ShardIndex};
use crate::protocol::{Bundle, Copied, Scattered};

/// About what a call takes while it is under way: a future here, and a task where it is served.
pub(super) const CALL_BYTES: usize = 4 << 10;
/// The allowance is as large as one part in this many of the memory for queries.
const ALLOWANCE_PARTS: usize = 4;
/// A task may make so many calls at once without the allowance. So it never waits for the calls of another.
const OWN_CALLS: usize = 4;
/// A small task takes about so much, besides its copy of the routes.
const TASK_BYTES: usize = 16 << 10;
/// The small tasks of one stage may take one part in this many of a node's memory for queries.
const STAGE_PARTS: usize = 4;
/// One node calls up to this many others itself. Heads would save it no message in all, and add a round trip.
const DIRECT_NODES_MAX: f64 = 48.0;
/// So many shards exchange rows as those of a small cluster do, each with each. That takes more messages than heads and shuffle
/// relays would, but half the round trips, and no node has to pass all the rows (journal/waves.md).
const FEW_SHARDS_MAX: f64 = 16.0;
/// A task makes up to this many brief calls itself, if none has to wait for a connection.
const TASK_DIRECT_CALLS_MAX: f64 = 16.0;

/// A permit for each further call that the tasks of a node may have under way.
pub(super) fn allowance(memory: &Memory) -> Semaphore {
    Semaphore::new(memory.limit(Pool::Query) / ALLOWANCE_PARTS / CALL_BYTES)
}

impl Context {
    /// A future for each call. Those to other nodes come first, so that they overlap with the local work.
    pub fn calls<M: Scattered>(
        &self,
        mut calls: Vec<(ShardIndex, M)>,
    ) -> impl Iterator<Item = impl Future<Output = Result<(ShardIndex, M::Reply)>>> {
        let (is_alone, wave) = (calls.len() == 1, Wave::of(calls.len()));
        calls.sort_by_key(|(shard, _)| self.is_here(*shard));
        calls.into_iter().zip(std::iter::repeat(wave)).map(move |((shard, message), wave)| async move {
            let reply = if self.is_here(shard) && (is_alone || message.is_brief()) {
                self.call_alone(shard, message).await?
            } else {
                self.ask(shard, message, wave.as_ref()).await?.1
            };
            wave.inspect(|wave| wave.note_answer());
            Ok((shard, reply))
        })
    }

    /// Whether `shards` are on few enough nodes to be called without heads.
    pub fn may_call_directly(&self, shards: impl ExactSizeIterator<Item = ShardIndex>) -> bool {
        let nodes_max = self.worker.tuned(DIRECT_NODES_MAX) as usize;
        shards.len() <= nodes_max
            || shards.map(|shard| self.header.node(shard)).collect::<FxHashSet<_>>().len() <= nodes_max
    }

    /// Whether so many senders of rows need no head, or so many receivers no shuffle relay. Most of a cluster's shards are never
    /// few: its cells then share the rows evenly, so the further messages would gain nothing.
    pub fn are_few_shards(&self, shards: usize) -> bool {
        let shards_max = FEW_SHARDS_MAX.min(self.shards() as f64 / 2.0);
        shards as f64 <= self.worker.tuned(shards_max).min(FEW_SHARDS_MAX)
    }

    /// How many of these `calls`, which start tasks, may be under way.
    ///
    /// A stage has a task for each shard and each branch, and none waits for another. Thousands at once would leave no
    /// memory for each other. So each shard has an equal part of what a node like this one has room for.
    pub fn tasks_at_once<M: Copied>(
        &self,
        calls: &[(ShardIndex, M)],
        placement: &Placement,
    ) -> Result<usize> {
        let (env, routes) = (&self.worker.env, &self.header.routes[..]);
        let tasks_per_node = env.memory.limit(Pool::Query) / STAGE_PARTS / (TASK_BYTES + size_of_val(routes));
        let shards_here = routes.iter().filter(|(_, node)| *node == env.node).count();
        let shards_called = calls.iter().map(|(shard, _)| *shard).collect::<FxHashSet<_>>().len();
        let small_tasks = (tasks_per_node * shards_called).div_ceil(shards_here.max(1)).max(1);
        Ok(small_tasks.min(self.large_tasks_at_once(calls, placement)?))
    }

    /// How many of these `calls` may be under way, given the size of their operators. Each that goes to another node
    /// takes a copy, and each task may compute values as long as the constants. All may meet on one node, and that may
    /// have the least memory of all. Fails if it cannot hold one copy.
    fn large_tasks_at_once<M: Copied>(
        &self,
        calls: &[(ShardIndex, M)],
        placement: &Placement,
    ) -> Result<usize> {
        let budget_bytes = placement.smallest_budget(self.worker.env.memory.budget());
        let (room_bytes, mut largest_bytes) = (Pool::Query.limit_within(budget_bytes) / STAGE_PARTS, 1);
        for (shard, call) in calls {
            let copy_bytes = call.copy_bytes();
            if copy_bytes > room_bytes && !self.is_here(*shard) {
                return Err(Error::OverBudget(format!(
                    "one step of the query has {copy_bytes} bytes of expressions and values, and the cluster's \
                     smallest node takes {room_bytes}"
                )));
            }
            largest_bytes = largest_bytes.max(copy_bytes);
        }
        Ok((room_bytes / largest_bytes).max(1))
    }

    /// Gives the replies in no particular order.
    pub async fn call_each<M: Scattered + Bundled>(
        &self,
        mut calls: Vec<(ShardIndex, M)>,
    ) -> Result<Vec<(ShardIndex, M::Reply)>>
    where
        Bundle<M>: Message<Reply = Vec<M::Reply>>,
    {
        let (allowance, mut replies) = (&self.worker.call_allowance, Vec::with_capacity(calls.len()));
        while !calls.is_empty() {
            let further = calls.len().saturating_sub(OWN_CALLS).min(allowance.available_permits());
            let permits = allowance.try_acquire_many(further as u32).ok();
            let count = OWN_CALLS + permits.as_ref().map_or(0, |permits| permits.num_permits());
            let now = calls.drain(..count.min(calls.len())).collect();
            replies.extend(self.call_at_once(now).await?);
        }
        Ok(replies)
    }

    async fn call_at_once<M: Scattered + Bundled>(
        &self,
        calls: Vec<(ShardIndex, M)>,
    ) -> Result<Vec<(ShardIndex, M::Reply)>>
    where
        Bundle<M>: Message<Reply = Vec<M::Reply>>,
    {
        // Only the entry node may make many, or the tasks of one stage would connect every pair of nodes.
        if self.shard == ENTRY && self.may_call_directly(calls.iter().map(|(shard, _)| *shard))
            || self.are_few_and_brief(&calls)
        {
            return try_join_all(self.calls(calls)).await;
        }
        let (mut direct, mut bundles) = (Vec::new(), Vec::new());
        for (head, calls) in self.header.cells.gather(self.worker.env.node, calls, |(shard, _)| *shard) {
            if calls.len() == 1 || calls.iter().any(|(shard, _)| self.is_here(*shard)) {
                direct.extend(calls);
            } else {
                bundles.push((head, calls));
            }
        }
        let wave = Wave::of(bundles.len());
        let bundles = bundles.into_iter().map(|(head, calls)| self.call_through(head, calls, wave.as_ref()));
        let (bundled, mut replies) =
            futures::try_join!(try_join_all(bundles), try_join_all(self.calls(direct)))?;
        replies.extend(bundled.into_iter().flatten());
        Ok(replies)
    }

    fn are_few_and_brief<M: Scattered>(&self, calls: &[(ShardIndex, M)]) -> bool {
        let is_near =
            |shard| self.is_here(shard) || self.worker.env.net.reaches_at_once(self.header.node(shard));
        calls.len() as f64 <= self.worker.tuned(TASK_DIRECT_CALLS_MAX)
            && calls.iter().all(|(shard, call)| call.is_brief() && is_near(*shard))
    }

    async fn call_through<M: Bundled>(
        &self,
        head: ShardIndex,
        mut calls: Vec<(ShardIndex, M)>,
        wave: Option<&Arc<Wave>>,
    ) -> Result<Vec<(ShardIndex, M::Reply)>>
    where
        Bundle<M>: Message<Reply = Vec<M::Reply>>,
    {
        let (header, head_node) = (&self.header, self.header.node(head));
        // The head starts them in this order, and answers in it. Its own overlap with the others if they come last.
        calls.sort_by_key(|(shard, _)| header.node(*shard) == head_node);
        let shards: Vec<ShardIndex> = calls.iter().map(|(shard, _)| *shard).collect();
        let calls: Vec<_> = calls.into_iter().map(|(shard, message)| (header.node(shard), message)).collect();
        calls
            .iter()
            .filter(|(node, _)| *node != head_node)
            .for_each(|(node, call)| self.measure(*node, call));
        let bundle = Bundle { attempt: header.id, calls };
        let (_, replies) = self.ask(head, bundle, wave).await?;
        wave.inspect(|wave| wave.note_answer());
        if replies.len() != shards.len() {
            return Err(Error::Internal("a head answered for the wrong number of shards".into()));
        }
        let replies: Vec<_> = shards.into_iter().zip(replies).collect();
        let passed_on = replies.iter().filter(|(shard, _)| header.node(*shard) != head_node);
        passed_on.for_each(|(_, reply)| self.measure(head_node, reply));
        Ok(replies)
    }
}

/// Calls and replies are held only in passing, and are a small part of what the caller has room for.
pub(super) async fn pass_on<M: Scattered + Bundled>(
    worker: Arc<Worker>,
    bundle: Bundle<M>,
) -> Result<Vec<M::Reply>> {
    let (Bundle { attempt, calls }, worker) = (bundle, &worker);
    let wave = &Wave::of(calls.len());
    let pass = |(node, call): (_, M)| async move {
        let reply = match call.target().map(|target| Callee::new(node, target)) {
            Some(callee) if worker.may_repeat(&callee, &call) => {
                Ok(worker.ask(callee, call, wave.as_ref()).await?.1)
            }
            _ if node == worker.env.node && call.is_brief() => worker.env.net.call_in_place(call).await,
            _ => worker.call(Some(attempt), node, call).await,
        };
        wave.iter().for_each(|wave| wave.note_answer());
        reply
    };
    try_join_all(calls.into_iter().map(pass)).await
}
