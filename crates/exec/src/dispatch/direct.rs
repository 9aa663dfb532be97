//! Runs a stage as one [`Call`] to each node, which takes the rows along and brings the next ones back.
//!
//! Nothing then stays on those nodes, so they need no word of the query's end. The entry node's own tasks are a function
//! call. Only an estimate says that the stage will give few rows. A task that finds many sends them on as a head would,
//! so a wrong estimate never pours rows into the entry node, and no work is done twice.
//!
//! So do the tasks of a *narrow* stage, which are called directly however many rows they have. With bands most stages are narrow.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hexad_model::Result;

use super::relayed::HELD_BYTES_MAX;
use super::stages::{Tally, Work};
use super::{Anchor, Dispatcher, can_share_call};
use crate::physical::{self, ShardIndex};
use crate::protocol::{Call, Output, Report};
use crate::worker::{Context, hand_out};

/// The most that many tasks may take along, and that they may be expected to give. Few tasks return no more of a larger output.
const ROWS_BYTES_MAX: f64 = 65_536.0;
/// Each task may return its equal part of this, so that some skew or a low estimate still needs no exchange.
const RETURNED_BYTES_MAX: f64 = 4.0 * ROWS_BYTES_MAX;
/// All tasks start at once, and may meet on the smallest node. These bound them, and all their copies of the query's text.
pub(super) const TASKS_MAX: usize = 256;
const COPIED_BYTES_MAX: usize = 1 << 20;

/// How much the tasks may return between them, or `None` if the stage does not suit direct calls.
pub(super) fn returned_bytes_max(
    context: &Context,
    work: &Work,
    output: &Output,
    expected_bytes: f64,
) -> Option<f64> {
    let Work { pipelines, tasks, inputs, .. } = work;
    // A head would save so few tasks hardly a message, and all their rows would queue at it.
    let is_narrow = context.header.cells.have_heads() && context.are_few_shards(tasks.len());
    if tasks.len() > TASKS_MAX
        || context.header.takes_turns
        || !inputs.iter().all(|input| input.held.is_empty() && (is_narrow || input.has_few_rows_on_shards()))
    {
        return None;
    }
    let carried_bytes = inputs.iter().map(|input| input.carried_bytes).sum::<usize>() * pipelines.len()
        + tasks
            .iter()
            .filter(|task| !context.is_here(task.shard))
            .map(|task| task.source.size_bytes())
            .sum::<usize>();
    let ops_bytes: usize = pipelines.iter().map(|pipeline| physical::size_bytes(&pipeline.ops)).sum();
    if (ops_bytes + context.header.text_bytes()) * tasks.len() > COPIED_BYTES_MAX
        || !context.may_call_directly(tasks.iter().map(|task| task.shard))
    {
        return None;
    }
    // The last rows come here by any way, so their size is no reason to take a longer one.
    let passing_bytes = if output.is_for_entry() { 0.0 } else { expected_bytes };
    let rows_bytes_max = context.worker.tuned(ROWS_BYTES_MAX).min(RETURNED_BYTES_MAX);
    if is_narrow {
        let returned_bytes_max =
            if passing_bytes > rows_bytes_max { ROWS_BYTES_MAX } else { RETURNED_BYTES_MAX };
        return (carried_bytes as f64 <= RETURNED_BYTES_MAX).then_some(returned_bytes_max);
    }
    (passing_bytes.max(carried_bytes as f64) <= rows_bytes_max).then_some(RETURNED_BYTES_MAX)
}

impl Dispatcher<'_> {
    /// With an `anchor`, all tasks are on its shard.
    pub(super) async fn run_direct(
        &mut self,
        work: Work,
        output: Output,
        returned_bytes_max: f64,
        anchor: Option<&Anchor>,
    ) -> Result<(Arc<Output>, Tally)> {
        let context = self.context;
        let (header, worker, mut grant) = (&context.header, &context.worker, context.grant());
        let (Work { pipelines, mut tasks, inputs, .. }, mut handed_bytes) = (work, 0);
        for input in inputs.iter().filter(|input| !input.returned.is_empty()) {
            handed_bytes += hand_out(
                context,
                &self.layout.hubs,
                input.id,
                &input.route,
                input.returned.clone(),
                &mut tasks,
            );
        }
        grant.reserve_required(handed_bytes, "handing rows to the shards")?;
        let equal_part = |bytes: f64| worker.tuned(bytes).min(bytes) / tasks.len() as f64;
        let head_bytes_max = equal_part(returned_bytes_max).min(returned_bytes_max / 4.0) as usize;
        let output = Arc::new(Output {
            // A reply has the rows of many tasks, so not even the last ones may ride in it beyond their part.
            task_bytes_max: if output.is_for_entry() { head_bytes_max } else { output.task_bytes_max },
            head_bytes_max,
            shuffle_relay_bytes_max: equal_part(HELD_BYTES_MAX) as usize,
            ..output
        });

        tasks.sort_by_key(|task| header.node(task.shard));
        let (priority, mut calls) = (context.job.priority(), Vec::<(ShardIndex, Call)>::new());
        for task in tasks {
            context.count_shipped(task.shard, task.carried().map(|rows| rows.len).sum());
            match calls.last_mut() {
                Some((_, call))
                    if can_share_call(header, &self.layout.placement, [&call.tasks[0], &task]) =>
                {
                    call.tasks.push(task)
                }
                _ => {
                    let (header, pipelines, output) = (header.clone(), pipelines.clone(), output.clone());
                    calls.push((task.shard, Call { header, priority, pipelines, output, tasks: vec![task] }));
                }
            }
        }
        let (is_alone, mut tally) = (calls.len() == 1, Tally::default());
        let mut add = |(shard, report): (ShardIndex, Report)| {
            context.count_shipped(shard, report.carried_rows());
            tally.add(report, context, &output, self.ending);
        };
        if let Some((shard, call)) = calls.pop_if(|_| is_alone) {
            let report = match anchor {
                Some(anchor) => anchor.go_with(context, call).await?,
                None => context.call_alone(shard, call).await?,
            };
            add((shard, report));
        } else {
            let mut running = FuturesUnordered::from_iter(context.calls(calls));
            while let Some(finished) = running.next().await {
                let (shard, report) = finished?;
                context.pace(report.carried_rows()).await?;
                add((shard, report));
            }
        }
        Ok((output, tally))
    }
}
