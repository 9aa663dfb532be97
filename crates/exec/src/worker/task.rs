//! Runs one shard's part of a stage: source, operators, exchange.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hexad_model::{Error, Result, ShardId};
use hexad_scheduler::Job;
use tokio::time::Instant;

use super::brought::{Bringing, fetched_along};
use super::exchange::Exchange;
use super::overlay::lay_over;
use super::{Context, Tidy, Worker, head, opening};
use crate::operator::{self, Driver};
use crate::physical;
use crate::protocol::{Delivery, Estimate, Report, RunTask};

/// Longer tasks are logged, so that a slow query's id leads to the shards where its time went.
const SLOW_TASK: Duration = Duration::from_secs(1);
/// A batch of this many rows stays in the processor's cache from one operator to the next.
const CACHED_BATCH_ROWS: usize = 4 << 10;

/// Whether a task has a head above it.
pub(super) enum Role {
    Member,
    /// It is part of a [`Call`](crate::protocol::Call).
    Called,
    /// It is alone in its cell. So it takes the cell's rows in, and sends its own on, as a head would.
    AlsoHead {
        deliveries: Vec<Delivery>,
    },
}

pub(super) async fn run(worker: Arc<Worker>, job: Arc<Job>, task: RunTask, role: Role) -> Result<Report> {
    let Some(&(shard, _)) = task.header.routes.get(usize::from(task.task.shard)) else {
        return Err(Error::Internal("a task for a shard that is not in the attempt".into()));
    };
    worker.tasks_running.fetch_add(1, Relaxed);
    let running =
        Running { worker: worker.clone(), query_id: task.header.query_id, shard, since: Instant::now() };
    let _tidy = Tidy { worker: worker.clone(), attempt: task.header.id };
    let report = run_counted(worker, job, task, role).await;
    report.map_err(|error| running.worker.blame_disk(shard, error))
}

struct Running {
    worker: Arc<Worker>,
    query_id: u64,
    shard: ShardId,
    since: Instant,
}

impl Drop for Running {
    fn drop(&mut self) {
        self.worker.tasks_running.fetch_sub(1, Relaxed);
        if self.since.elapsed() >= SLOW_TASK {
            let (query_id, seconds) = (format!("{:016x}", self.query_id), self.since.elapsed().as_secs_f64());
            tracing::info!(query_id, shard = %self.shard, seconds, "a slow task");
        }
    }
}

async fn run_counted(worker: Arc<Worker>, job: Arc<Job>, task: RunTask, role: Role) -> Result<Report> {
    let RunTask { header, priority, pipeline, output, mut task } = task;
    let (shard, is_head) = (task.shard, matches!(role, Role::AlsoHead { .. }));
    let is_called = matches!(role, Role::Called);
    let target = header.target(shard, priority);
    let snapshot = worker.catch_up(header.id, worker.host.snapshot(target.shard, target.commit)).await?;
    let layout = worker.catch_up(header.id, worker.host.layout(header.layout_version)).await?;

    // No task waits for another of its stage, so whoever has the turn gets to its end.
    let state = worker.state(header.id)?;
    let _turn = if header.takes_turns { Some(state.turn.lock().await) } else { None };
    let _at_work = state.share.start_task();
    let ids_per_row = physical::ids_per_row(&pipeline.ops, pipeline.width);
    let mut context = Context::new(worker, job, header, shard, task.number, ids_per_row)?;
    context.snapshot = Some(match task.overlay.take() {
        Some(slice) => Box::pin(lay_over(&context, snapshot, slice)).await?,
        None => snapshot,
    });
    context.fetched_along = fetched_along(&context, &pipeline.ops, &output);
    if let Role::AlsoHead { deliveries } = role {
        for delivery in deliveries {
            Box::pin(head::deliver(&context, &layout.hubs, delivery, std::slice::from_mut(&mut task)))
                .await?;
        }
    }
    for input in task.inputs {
        context.await_input(input).await?;
    }

    let sorted = opening::with_sorted_distinct(&task.source, &pipeline.ops);
    let (rows, ops) = match opening::walk(&context, &task.source, &pipeline.ops).await? {
        Some(walked) => walked,
        None => opening::open(&context, &layout.hubs, task.source, &pipeline, &sorted)?,
    };
    let mut rows = Driver::new(&context, &ops, rows, CACHED_BATCH_ROWS)?;
    let (mut exchange, mut count) = (Exchange::new(&context, &output, &layout.hubs, Report::default()), 0);
    let mut bringing = Bringing::new(&context, &output);
    while let Some(batch) = rows.next().await? {
        bringing.add(&batch);
        count += batch.len as u64;
        exchange.push(batch).await?;
    }
    let mut report =
        if is_called { exchange.finish_called().await? } else { exchange.finish_task(is_head).await? };
    report.texts.extend(bringing.finish()?);
    let report = Report { rows: count, senders: u32::from(count > 0), ..report };
    // A stand-in has used nothing that lasts.
    let is_lasting = context.state.is_lasting() && context.is_here(shard);
    context.note_epoch(shard, is_lasting.then_some(context.state.epoch));
    Ok(Report { usage: context.take_usage(), ..report })
}

pub(super) async fn estimate(worker: Arc<Worker>, request: Estimate) -> Result<Vec<(u64, u64)>> {
    let read = |snapshot: &hexad_store::Snapshot| {
        let estimates = request
            .prefixes
            .iter()
            .map(|(order, prefix)| operator::estimate(snapshot, *order, prefix, request.within.as_deref()));
        estimates
            .map(|estimate| estimate.map(|estimate| (estimate.entries, estimate.distinct_next)))
            .collect()
    };
    worker.read(request.target, read).await
}
