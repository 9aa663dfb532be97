//! A head's part of a stage: it hands each task of its cell its rows, and sends on what they give back.
//!
//! A member that fails is named in the head's error, just as if the coordinator had called it.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hexad_model::{Error, Hubs, Placement, Result};
use hexad_scheduler::tuning::STEERING_MARGIN;
use hexad_scheduler::{Job, Priority};
use rustc_hash::FxHashSet;

use super::exchange::{Exchange, KEPT_BYTES_MAX};
use super::task::{self, Role};
use super::{Addressed, Context, Tidy, Worker};
use crate::budget::SMALL_BYTES;
use crate::dispatch::can_share_call;
use crate::operator::Site;
use crate::physical::{self, Pipeline, RelationId, Route, ShardIndex};
use crate::protocol::{Call, Copied, Delivery, Output, Report, RunCell, RunTask, Task};
use crate::rows::{Batch, Buffer};

/// A reply has the rows of all its tasks, and must stay well within a message.
const CALL_TASKS_MAX: usize = 4;

pub(super) async fn run(worker: Arc<Worker>, job: Arc<Job>, cell: RunCell) -> Result<Report> {
    let RunCell { header, priority, head, number, pipelines, output, deliveries, mut tasks } = cell;
    let is_unknown = |shard| usize::from(shard) >= header.routes.len();
    if is_unknown(head) || tasks.iter().any(|task| is_unknown(task.shard) || task.branch >= pipelines.len()) {
        return Err(Error::Internal("a stage for a shard or a branch that is not in the attempt".into()));
    }
    if tasks.len() == 1 && tasks[0].shard == head {
        // The task is its own head, as every task is in a small cluster.
        let (pipeline, task) = (pipelines[tasks[0].branch].clone(), tasks.remove(0));
        let task = RunTask { header, priority, pipeline, output, task };
        return task::run(worker, job, task, Role::AlsoHead { deliveries }).await;
    }
    // Boxed, so that the common case does not carry this one's state about.
    let cell = RunCell { header, priority, head, number, pipelines, output, deliveries, tasks };
    Box::pin(run_members(worker, job, cell)).await
}

async fn run_members(worker: Arc<Worker>, job: Arc<Job>, cell: RunCell) -> Result<Report> {
    let RunCell { header, priority, head, number, pipelines, output, deliveries, mut tasks } = cell;
    let _tidy = Tidy { worker: worker.clone(), attempt: header.id };
    let layout = worker.catch_up(header.id, worker.host.layout(header.layout_version)).await?;
    let width = pipelines.iter().map(|pipeline| pipeline.width).max().unwrap_or(0);
    let context = Context::new(worker, job, header, head, number, 2 * (width + 1))?;

    let (mut grant, mut delivered_bytes) = (context.grant(), 0);
    for delivery in deliveries {
        delivered_bytes += deliver(&context, &layout.hubs, delivery, &mut tasks).await?;
        grant.reserve_required(delivered_bytes, "handing rows to the shards nearby")?;
    }
    let calls = calls_to_members(&context, &layout.placement, priority, &pipelines, &output, tasks);
    let (report, returned) = run_calls(&context, calls, &layout.placement).await?;
    drop(grant);

    let mut exchange = Exchange::new(&context, &output, &layout.hubs, report);
    for batch in Arc::new(returned).read() {
        exchange.push(batch?).await?;
    }
    let mut report = exchange.finish_head().await?;
    report.usage.add(context.take_usage());
    Ok(report)
}

/// One call for every few tasks of a node.
fn calls_to_members(
    context: &Context,
    placement: &Placement,
    priority: Priority,
    pipelines: &[Arc<Pipeline>],
    output: &Output,
    mut tasks: Vec<Task>,
) -> Vec<(ShardIndex, Call)> {
    // What a member keeps goes on to the entry node. What it returns is the head's to send on.
    let is_kept = output.is_for_entry() || output.route == Route::Stay;
    let head_bytes_max =
        if is_kept { output.head_bytes_max.min(KEPT_BYTES_MAX) } else { output.task_bytes_max };
    let (header, output) = (&context.header, Arc::new(Output { head_bytes_max, ..output.clone() }));
    tasks.sort_by_key(|task| (header.node(task.shard), task.branch));
    let mut calls = Vec::<(ShardIndex, Call)>::with_capacity(tasks.len());
    for task in tasks {
        let pipeline = &pipelines[task.branch];
        let takes_it = |(_, call): &(ShardIndex, Call)| {
            can_share_call(header, placement, [&call.tasks[0], &task])
                && call.tasks.len() < CALL_TASKS_MAX
                && call.copy_bytes() + physical::size_bytes(&pipeline.ops) <= SMALL_BYTES
        };
        if !calls.last().is_some_and(takes_it) {
            let (header, output) = (header.clone(), output.clone());
            calls.push((
                task.shard,
                Call { header, priority, pipelines: Vec::new(), output, tasks: Vec::new() },
            ));
        }
        let (_, call) = calls.last_mut().expect("there is one now");
        if !call.pipelines.last().is_some_and(|last| Arc::ptr_eq(last, pipeline)) {
            call.pipelines.push(pipeline.clone());
        }
        call.tasks.push(Task { branch: call.pipelines.len() - 1, ..task });
    }
    calls
}

/// Cuts the cell's rows of one relation among the tasks that read it, and gives their size.
pub(super) async fn deliver(
    context: &Context,
    hubs: &Hubs,
    delivery: Delivery,
    tasks: &mut [Task],
) -> Result<usize> {
    let Delivery { relation, route, mut rows, held } = delivery;
    if let Some(held) = held {
        let name = held.relation;
        context.await_input(held).await?;
        for batch in context.take_input(name)?.read() {
            rows.append(batch?);
        }
    }
    let bytes = hand_out(context, hubs, relation, &route, rows, tasks);
    for task in tasks {
        let inputs = task.inputs.iter().filter(|input| input.relation == relation);
        context.count_shipped(task.shard, inputs.flat_map(|input| &input.rows).map(|rows| rows.len).sum());
    }
    Ok(bytes)
}

/// As [`deliver`], for `rows` that are all at hand.
pub(crate) fn hand_out(
    context: &Context,
    hubs: &Hubs,
    relation: RelationId,
    route: &Route,
    rows: Batch,
    tasks: &mut [Task],
) -> usize {
    let reads = |task: &&Task| task.inputs.iter().any(|input| input.relation == relation);
    let (mut addressed, mut bytes) = (Addressed::new(context, hubs, route, rows), 0);
    if !addressed.copy_to.is_empty() {
        let readers: FxHashSet<_> = tasks.iter().filter(reads).map(|task| task.shard).collect();
        addressed.copy_to.retain(|shard| readers.contains(shard));
    }
    for (shard, rows) in addressed.cut(|shard| shard) {
        bytes += rows.size_bytes();
        let rows = Arc::new(rows);
        let inputs = tasks.iter_mut().filter(|task| task.shard == shard).flat_map(|task| &mut task.inputs);
        for input in inputs.filter(|input| input.relation == relation) {
            assert!(input.rows.replace(rows.clone()).is_none(), "the rows that it carried would be lost");
        }
    }
    bytes
}

/// Adds up the reports. Their rows are stored as they come, so that they count against the budget.
async fn run_calls(
    context: &Context,
    calls: Vec<(ShardIndex, Call)>,
    placement: &Placement,
) -> Result<(Report, Buffer)> {
    let (mut total, mut returned) = (Report::default(), context.buffer());
    let tasks_per_call = calls.iter().map(|(_, call)| call.tasks.len()).max().unwrap_or(1);
    let at_once = context.tasks_at_once(&calls, placement)?.div_ceil(tasks_per_call);
    let mut waiting = context.calls(calls);
    let mut running: FuturesUnordered<_> = waiting.by_ref().take(at_once).collect();
    while let Some(finished) = running.next().await {
        let (shard, mut report) = finished?;
        running.extend(waiting.next());
        // The last to answer is the one that holds the stage up, unless a stand-in has answered for it.
        let (node, peers) = (context.header.node(shard), &context.worker.peers);
        if !context.is_here(shard)
            && (peers.is_shunned(node)
                || (running.is_empty()
                    && peers.condition(node, context.job.class()).latency > STEERING_MARGIN))
        {
            total.usage.slow_nodes.push(node);
        }
        if let Some(rows) = report.returned.take() {
            context.count_shipped(shard, rows.len);
            returned.push(rows)?;
        }
        total.add(report);
    }
    context.count_spill(&returned);
    Ok((total, returned))
}
