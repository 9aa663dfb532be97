//! Sends a task's output straight to the shards that need it next.
//!
//! Rows gather in one batch for each receiver. A task that fills its share of memory sends them all and
//! waits to hear that they are stored, which is all the flow control there is: a receiver always takes a
//! batch, and spills it if it must. The last batches, which for most tasks are the only ones, go one way.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use hexad_model::{HubState, Hubs, Id, Result};

use super::Context;
use crate::protocol::{ENTRY, Pipeline, Push, Report, Route, Sent, ShardIndex, Window};
use crate::rows::{Batch, hash_rows};

const PENDING_BYTES_MAX: usize = 2 << 20;
/// What a pending row may take on average, notes included, before the batch counts as full.
const PENDING_ROW_BYTES: usize = 256;

pub(super) struct Exchange<'a> {
    context: &'a Context,
    pipeline: &'a Pipeline,
    hubs: &'a Hubs,
    pending: BTreeMap<ShardIndex, Batch>,
    pending_rows: usize,
    pending_bytes: usize,
    sent: BTreeMap<ShardIndex, Sent>,
    report: Report,
}

impl<'a> Exchange<'a> {
    pub fn new(context: &'a Context, pipeline: &'a Pipeline, hubs: &'a Hubs) -> Self {
        let (pending, sent, report) = Default::default();
        Self { context, pipeline, hubs, pending, pending_rows: 0, pending_bytes: 0, sent, report }
    }

    pub async fn push(&mut self, mut batch: Batch) -> Result<()> {
        self.report.rows += batch.len as u64;
        self.context.pace(batch.len).await?;
        let (router, shards) = (&self.context.router, self.context.shards());
        let within = |window: Window, number: u64| {
            ((u64::from(window.first) + number % u64::from(window.width)) % shards as u64) as u16
        };
        let receivers: Vec<ShardIndex> = match &self.pipeline.route {
            Route::Stay => return self.add(self.context.shard, batch).await,
            Route::To(receivers) => return self.copy(receivers.iter().copied(), batch).await,
            Route::Home { var, count_hubs } => {
                let ids = batch.column(*var);
                if *count_hubs {
                    self.report.hub_rows += ids.iter().filter(|id| self.is_hub(**id)).count() as u64;
                }
                ids.iter().map(|id| router.home(*id)).collect()
            }
            Route::Object(var) => {
                let is_hub: Vec<bool> = batch.column(*var).iter().map(|id| self.is_hub(*id)).collect();
                if is_hub.contains(&true) {
                    let hub_rows = batch.clone().filter(|row| is_hub[row]);
                    self.report.hub_rows += hub_rows.len as u64;
                    self.copy(0..shards as ShardIndex, hub_rows).await?;
                    batch = batch.filter(|row| !is_hub[row]);
                }
                batch.column(*var).iter().map(|id| router.home(*id)).collect()
            }
            Route::Relay { var, window } => {
                batch.column(*var).iter().map(|id| within(*window, router.home(*id).into())).collect()
            }
            Route::Hash { vars, window } => {
                hash_rows(&batch, vars, 0).into_iter().map(|hash| within(*window, hash)).collect()
            }
        };
        for (receiver, rows) in batch.split(shards, &receivers) {
            self.hold(receiver as ShardIndex, rows);
        }
        self.send_if_full().await
    }

    fn is_hub(&self, id: Id) -> bool {
        self.hubs.state(id, self.context.header.commit) != HubState::Plain
    }

    async fn copy(
        &mut self,
        mut receivers: impl DoubleEndedIterator<Item = ShardIndex>,
        batch: Batch,
    ) -> Result<()> {
        let Some(last) = receivers.next_back() else { return Ok(()) };
        for receiver in receivers {
            self.add(receiver, batch.clone()).await?;
        }
        self.add(last, batch).await
    }

    async fn add(&mut self, receiver: ShardIndex, batch: Batch) -> Result<()> {
        self.hold(receiver, batch);
        self.send_if_full().await
    }

    fn hold(&mut self, receiver: ShardIndex, batch: Batch) {
        if !batch.is_empty() {
            self.pending_rows += batch.len;
            self.pending_bytes += batch.size_bytes();
            self.pending.entry(receiver).or_default().append(batch);
        }
    }

    async fn send_if_full(&mut self) -> Result<()> {
        let rows_max = self.context.batch_rows(self.pending_rows);
        if self.pending_rows <= rows_max
            && self.pending_bytes <= PENDING_BYTES_MAX.min(rows_max * PENDING_ROW_BYTES)
        {
            return Ok(());
        }
        let context = self.context;
        let remote = self.deliver_local()?;
        try_join_all(remote.into_iter().map(|push| context.call(push.to, push))).await.map(drop)
    }

    pub async fn finish(mut self) -> Result<Report> {
        let returned = self.pending.remove(&ENTRY);
        for push in self.deliver_local()? {
            self.context.send(self.context.header.node(push.to), push);
        }
        if self.context.header.node(ENTRY) != self.context.engine.env.node {
            self.context.usage.lock().rows_shipped += returned.as_ref().map_or(0, |batch| batch.len as u64);
        }
        Ok(Report { sent: self.sent.into_values().collect(), returned, ..self.report })
    }

    /// Numbers the pending batches, stores those for this node, and returns the others.
    fn deliver_local(&mut self) -> Result<Vec<Push>> {
        let (context, mut remote) = (self.context, Vec::new());
        (self.pending_rows, self.pending_bytes) = (0, 0);
        for (to, batch) in std::mem::take(&mut self.pending) {
            let sent = self.sent.entry(to).or_insert(Sent { to, ..Sent::default() });
            let (attempt, relation, rows) = (context.header.id, self.pipeline.output, batch.len as u64);
            let push = Push { attempt, relation, to, task: context.task, sequence: sent.batches, batch };
            sent.batches += 1;
            if context.header.node(to) == context.engine.env.node {
                context.state.accept(&context.engine.budget, push)?;
            } else {
                context.usage.lock().rows_shipped += rows;
                remote.push(push);
            }
        }
        Ok(remote)
    }
}
