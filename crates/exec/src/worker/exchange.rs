//! Gets a stage's rows on their way to the shards that need them next.
//!
//! A message costs as much as a thousand rows, so the fewer rows there are, the further they travel in
//! messages that are sent anyway:
//!
//! ```text
//! fat       task ───────────────────(a head, at once)───────────────────────────► shard
//! narrow    task or head ───────────(to each of a few)──────────────────────────► shard
//! thin      task ─report─► head ──────────────────────────► shuffle relay ─next task─► shard
//! very few  task ─report─► head ─report─► coordinator ────► head   ─next task─► shard
//! direct    task ─report──────────────────► coordinator ───────────next task─► shard
//! ```
//!
//! Whoever fills its share of memory sends all that it has to the shards, and waits to hear that it is stored.
//! That is all the flow control there is: a receiver always takes a batch, and spills it if it must. Batches for
//! one cell go together even then, or a single query would connect every pair of nodes. The last batches go one
//! way, if they are few or each is for another cell.

use std::collections::BTreeMap;

use hexad_model::{Hubs, Result};
use rustc_hash::FxHashSet;

use super::{Addressed, Context};
use crate::physical::{ENTRY, RelationId, Route, ShardIndex};
use crate::protocol::{Due, Output, Push, Report, Sent};
use crate::rows::Batch;

const PENDING_BYTES_MAX: usize = 2 << 20;
/// Rows that are to stay on their shard go to the entry node if they are as few as this. It may need no task to use them,
/// and the shard needs no word of the query's end.
pub(super) const KEPT_BYTES_MAX: usize = 1 << 10;
/// What a pending row may take on average, notes included, before the batch counts as full.
const PENDING_ROW_BYTES: usize = 256;

pub(super) struct Exchange<'a> {
    context: &'a Context,
    output: &'a Output,
    hubs: &'a Hubs,
    pending: Batch,
    /// Batches that are numbered, and wait for others to be sent with.
    outgoing: Vec<Push>,
    outgoing_bytes: usize,
    sent: BTreeMap<(RelationId, ShardIndex), u32>,
    report: Report,
}

impl<'a> Exchange<'a> {
    /// What it sends is added to `report`.
    pub fn new(context: &'a Context, output: &'a Output, hubs: &'a Hubs, report: Report) -> Self {
        let (pending, outgoing, sent) = Default::default();
        Self { context, output, hubs, pending, outgoing, outgoing_bytes: 0, sent, report }
    }

    pub async fn push(&mut self, batch: Batch) -> Result<()> {
        self.context.pace(batch.work_rows()).await?;
        if !batch.is_empty() {
            self.pending.append(batch);
        }
        if self.is_full(self.pending.len, self.pending.size_bytes()) {
            // One after another, so that they arrive in their order.
            for piece in std::mem::take(&mut self.pending).pieces_within(Batch::ENCODED_BYTES_MAX) {
                self.pending = piece;
                Box::pin(self.send_directly()).await?;
                self.flush().await?;
            }
        }
        Ok(())
    }

    /// Ends a task. What is left rides to its head, unless it is much or the task `is_head` itself.
    pub async fn finish_task(mut self, is_head: bool) -> Result<Report> {
        let (bytes, stays) = (self.pending.size_bytes(), self.output.route == Route::Stay);
        if stays && !self.pending.is_empty() && bytes <= self.output.head_bytes_max.min(KEPT_BYTES_MAX) {
            self.report.kept.push((self.context.shard, std::mem::take(&mut self.pending)));
        } else if stays || bytes > self.output.task_bytes_max {
            Box::pin(self.send_directly()).await?;
        }
        if is_head { Box::pin(self.finish_head()).await } else { self.finish().await }
    }

    /// Ends a task of a direct call. What is left goes back unaddressed if it is little, and otherwise as from a head.
    pub async fn finish_called(mut self) -> Result<Report> {
        if self.pending.size_bytes() > self.output.head_bytes_max {
            return Box::pin(self.finish_task(true)).await;
        }
        if !self.pending.is_empty() && (self.output.is_for_entry() || self.output.route == Route::Stay) {
            let place = if self.output.is_for_entry() { ENTRY } else { self.context.shard };
            self.report.kept.push((place, std::mem::take(&mut self.pending)));
        }
        self.finish().await
    }

    /// Ends a head's part of the stage.
    pub async fn finish_head(mut self) -> Result<Report> {
        if self.pending.is_empty() || self.output.is_for_entry() {
            return self.finish().await;
        }
        let header = &self.context.header;
        let is_few = self.pending.size_bytes() <= self.output.head_bytes_max;
        let addressed = self.address();
        let bytes = addressed.bytes_by_shard();
        let receivers = || (0..).zip(&bytes).filter(|(_, bytes)| **bytes > 0);
        receivers().for_each(|(shard, _)| self.report.reached.insert(shard));
        if is_few && receivers().any(|(shard, _)| !self.context.is_here(shard)) {
            self.pending = addressed.into_rows();
            return self.finish().await;
        }

        // A shuffle relay is of no use to rows that are all for itself, and must not be given more than it can hold.
        let mut cells = vec![(false, 0); bytes.len()];
        for (shard, bytes) in receivers() {
            let shuffle_relay = header.cells.shuffle_relay(shard);
            let (is_for_others, cell_bytes) = &mut cells[usize::from(shuffle_relay)];
            (*is_for_others, *cell_bytes) = (*is_for_others || shard != shuffle_relay, *cell_bytes + bytes);
        }
        let are_many = !self.context.are_few_shards(receivers().count());
        let is_held = |shard| {
            let (is_for_others, bytes) = cells[usize::from(header.cells.shuffle_relay(shard))];
            are_many && is_for_others && bytes <= self.output.shuffle_relay_bytes_max
        };
        for (to, rows) in
            addressed.cut(|shard| if is_held(shard) { header.cells.shuffle_relay(shard) } else { shard })
        {
            self.post(if is_held(to) { self.output.held } else { self.output.relation }, to, rows).await?;
        }
        self.finish().await
    }

    async fn finish(mut self) -> Result<Report> {
        let cells = self.outgoing.iter().map(|push| self.context.header.cells.shuffle_relay(push.to));
        if self.outgoing.len() > 1
            && !self.context.are_few_shards(self.outgoing.len())
            && cells.collect::<FxHashSet<_>>().len() < self.outgoing.len()
        {
            self.flush().await?;
        }
        let Self { context, sent, outgoing, pending, .. } = self;
        for push in outgoing {
            Box::pin(context.send(push)).await?;
        }
        self.report.sent.extend(sent.into_iter().map(|((relation, to), batches)| Sent {
            relation,
            to,
            due: Due { task: context.task, from: context.shard, batches },
        }));
        Ok(Report { returned: Some(pending).filter(|rows| !rows.is_empty()), ..self.report })
    }

    fn is_full(&self, rows: usize, bytes: usize) -> bool {
        let rows_max = self.context.batch_rows(rows);
        rows > rows_max || bytes > PENDING_BYTES_MAX.min(rows_max * PENDING_ROW_BYTES)
    }

    fn address(&mut self) -> Addressed {
        let rows = std::mem::take(&mut self.pending);
        let addressed = Addressed::new(self.context, self.hubs, &self.output.route, rows);
        self.report.hub_rows += addressed.hub_rows;
        addressed
    }

    async fn send_directly(&mut self) -> Result<()> {
        for (to, rows) in self.address().cut(|shard| shard) {
            self.post(self.output.relation, to, rows).await?;
        }
        Ok(())
    }

    /// Numbers a batch, and stores it if it is for this node.
    async fn post(&mut self, relation: RelationId, to: ShardIndex, batch: Batch) -> Result<()> {
        let (context, sent) = (self.context, self.sent.entry((relation, to)).or_default());
        let push = Push {
            attempt: context.header.id,
            relation,
            to,
            task: context.task,
            sequence: *sent,
            growth: context.growth(),
            batch,
        };
        *sent += 1;
        if context.is_here(to) {
            return context.state.accept(push);
        }
        context.count_shipped(to, push.batch.len);
        self.outgoing_bytes += push.batch.size_bytes();
        self.outgoing.push(push);
        // Copies can come to much more than was pending.
        if self.is_full(0, self.outgoing_bytes / 2) {
            self.flush().await?;
        }
        Ok(())
    }

    async fn flush(&mut self) -> Result<()> {
        let (context, pushes) = (self.context, std::mem::take(&mut self.outgoing));
        self.outgoing_bytes = 0;
        // Boxed, because it is large and most tasks never get here.
        Box::pin(context.call_each(pushes.into_iter().map(|push| (push.to, push)).collect())).await.map(drop)
    }
}
