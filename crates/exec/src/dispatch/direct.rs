//! Runs a stage as one [`Call`] to each node, which takes the rows along and brings the next ones back.
//!
//! Nothing then stays on those nodes, so they need no word of the query's end. The entry node's own tasks are a function
//! call. Only an estimate says that the stage will give few rows. A task that finds many sends them on as a head would,
//! so a wrong estimate never pours rows into the entry node, and no work is done twice.
//!
//! So do the tasks of a *narrow* stage, which are called directly however many rows they have. With bands most stages are narrow.

use std::sync::Arc;

use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use hexad_model::Result;

use super::prefetch::can_prefetch;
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

/// Those of one stage.
pub(super) type Calls = Vec<(ShardIndex, Call)>;
pub(super) type Reports = Vec<(ShardIndex, Report)>;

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
        let (priority, mut calls) = (context.job.priority(), Calls::new());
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
        if let Some(stake) = self.stake
            && anchor.is_none()
            && can_prefetch(&calls, self.ending.relies_on_nodes())
        {
            stake.note_planned(&calls);
        }
        self.cover(calls.iter().map(|(_, call)| call.tasks.len()).sum()).await?;
        calls.iter().for_each(|(_, call)| self.ending.note_start(&call.tasks));
        let prefetched = match self.prefetcher.filter(|_| anchor.is_none() && !calls.is_empty()) {
            Some(prefetcher) => Box::pin(prefetcher.take(&calls)).await,
            None => None,
        };
        let (output, mut reports) = match prefetched {
            Some(prefetched) => prefetched,
            None => (output, make_calls(context, calls, anchor).await?),
        };
        // In one order, so that the same rows lead to the same calls in the next stage.
        reports.sort_by_key(|(shard, _)| *shard);
        let mut tally = Tally::default();
        for (shard, report) in reports {
            context.pace(report.carried_rows()).await?;
            context.count_shipped(shard, report.carried_rows());
            tally.add(report, context, &output, self.ending);
        }
        Ok((output, tally))
    }
}

pub(super) async fn make_calls(
    context: &Context,
    mut calls: Calls,
    anchor: Option<&Anchor>,
) -> Result<Reports> {
    let is_alone = calls.len() == 1;
    let Some((shard, call)) = calls.pop_if(|_| is_alone) else {
        return FuturesUnordered::from_iter(context.calls(calls)).try_collect().await;
    };
    let report = match anchor {
        Some(anchor) => anchor.go_with(context, call).await?,
        None => context.call_alone(shard, call).await?,
    };
    Ok(vec![(shard, report)])
}
