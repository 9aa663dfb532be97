//! Spreads one long task over the idle cores of its node.
//!
//! The task's input is cut into *slices*: key ranges of the index that it scans, or batches of the rows that it was
//! sent. Each slice passes through the first operators of the pipeline as a job of its own. The task takes their
//! outputs in order and runs the remaining operators, so those see one stream that is as sorted as it would have been.
//! Nothing outside the task can tell that it was cut, and all slices read its one snapshot.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use async_stream::try_stream;
use futures::future::ready;
use futures::{StreamExt, TryStreamExt, stream};
use hexad_model::{Id, Result};
use hexad_runtime::Task;
use hexad_scheduler::Job;
use tokio::sync::mpsc;

use super::Context;
use crate::budget::Grant;
use crate::operator::{self, Driver, Feed, Rows, Site};
use crate::physical::{self, Fold, Match, Op, Reduce};
use crate::protocol::{Source, Usage};
use crate::rows::Batch;

/// A shorter input takes a few milliseconds. Cutting it would cost a busy cluster more than it gives an idle one.
const SPLIT_ROWS_MIN: f64 = 200_000.0;
/// About how many index entries make a slice.
const SLICE_ENTRIES: f64 = 65_536.0;
/// A scan is cut into no more, since the list of its slices is not reserved.
const SLICES_MAX: usize = 4096;
/// Every slice builds its own hash table for a join, so the join must be small beside a slice.
const BUILD_ROWS_MAX: usize = 16 << 10;
/// Every slice has its own copy of the operators, which is not reserved.
const COPIED_OPS_BYTES_MAX: usize = 256 << 10;
/// A slice that is ahead of the task waits once it has made this many batches of this many rows.
const QUEUED_BATCHES: usize = 8;
const QUEUED_BATCH_ROWS: usize = 16 << 10;

/// Some of a task's input, and the operators for it.
struct Slice {
    rows: Batch,
    ops: Vec<Op>,
}

/// A slice that has been started. Dropping it stops the work.
struct Running {
    output: mpsc::Receiver<Batch>,
    outcome: Task<Result<Usage>>,
    _queue: Grant,
}

/// The output of the first operators of `ops`, and the operators that are still to be applied to it; or `None` if the
/// task is better run as one job. `width` is the most columns that a row has.
pub(super) fn split<'a>(
    context: &'a Context,
    source: &Source,
    ops: &'a [Op],
    width: usize,
) -> Result<Option<(Feed<'a>, &'a [Op])>> {
    let rows_min = context.worker.tuned(SPLIT_ROWS_MIN);
    let is_unit = matches!(source, Source::Rows(batch) if *batch == Batch::blank(1));
    let (scan, rows) = match (source, ops.first()) {
        (Source::Relation(relation), Some(_)) => (None, context.input_rows(*relation) as u64),
        (_, Some(Op::Match(scan))) if is_unit && scan.may_be_long => (Some(scan), scan.entries(context)?),
        _ => return Ok(None),
    };
    // A `LIMIT` stops a single job early, and would leave the other slices' work unused.
    let stops_early = ops.iter().any(Op::stops_early);
    if (rows as f64) < rows_min || stops_early || context.header.takes_turns || idle_cores(context) == 0 {
        return Ok(None);
    }
    let grouped = scan.map_or(0, |scan| grouped_within_slices(scan, ops));
    let (first, mut rest) =
        ops.split_at(grouped + ops[grouped..].iter().take_while(|op| takes_any_part(context, op)).count());
    // Slices repeat one another's rows, and the task's bitmap takes those out for less than shipping them costs.
    if let Some(Op::Reduce(Reduce { fold: Fold::Nothing, .. })) = first[grouped..].last() {
        rest = &ops[first.len() - 1..];
    }
    if physical::size_bytes(ops) > COPIED_OPS_BYTES_MAX {
        return Ok(None);
    }
    let mut first = first.to_vec();
    // Groups are folded in each slice, so that the task has less to fold.
    if let Some(Op::Reduce(reduce)) = rest.first()
        && reduce.fold.is_grouping()
        && !first.iter().any(|op| matches!(op, Op::Reduce(Reduce { fold: Fold::Aggregates(_), .. })))
    {
        let fold = reduce.fold.before_shipping();
        first.push(Op::Reduce(Reduce { fold, complete: false, finishes: false, keys: reduce.keys.clone() }));
    }
    if first.is_empty() {
        return Ok(None);
    }
    if first.iter().any(Op::is_uneven) {
        context.note_uneven();
    }

    let slices = match (scan, source) {
        (Some(scan), _) => {
            let parts = (rows as f64 / context.worker.tuned(SLICE_ENTRIES)).ceil() as usize;
            let scans = key_ranges(context, scan, parts.min(SLICES_MAX))?;
            let count = scans.len() as u64;
            let slices = (1..).zip(scans).map(move |(number, scan)| {
                context.note_progress(number, count);
                let mut ops = first.clone();
                ops[0] = Op::Match(scan);
                Ok(Slice { rows: Batch::blank(1), ops })
            });
            stream::iter(slices).boxed()
        }
        (None, Source::Relation(relation)) => {
            let batches = operator::read_source(context, context.take_input(*relation)?, ops);
            operator::paced(context, batches)
                .try_filter(|rows| ready(!rows.is_empty()))
                .map_ok(move |rows| Slice { rows, ops: first.clone() })
                .boxed()
        }
        _ => unreachable!("any other source is not split"),
    };
    Ok(Some((Feed::stream(run_in_order(context, slices, width)), rest)))
}

/// Whether the operator's output for all the rows can be made from its outputs for any parts of them.
fn takes_any_part(context: &Context, op: &Op) -> bool {
    match op {
        Op::Match(_) | Op::Nested { .. } | Op::Filter(_) | Op::Extend { .. } | Op::Assign { .. } => true,
        Op::KeepIf { .. }
        | Op::Test(_)
        | Op::Project { .. }
        | Op::Rank(_)
        | Op::RankByText(_)
        | Op::SortKeys { .. }
        | Op::SortKeysWithin { .. }
        | Op::Sample(_)
        | Op::Instantiate { .. } => true,
        Op::Reduce(reduce) => !reduce.complete,
        // It follows a scan, which is cut between two values of a column that it keeps.
        Op::SkipRepeats => true,
        Op::Join(join) => context.input_rows(join.build) <= BUILD_ROWS_MAX,
        Op::Union(arms) => arms.iter().flatten().all(|op| takes_any_part(context, op)),
        _ => false,
    }
}

/// How many of `ops` lead up to and include a reduction by the column at which their `scan` is cut, or 0. No group of it lies in two
/// slices, so each slice finishes its own, in a table that stays small.
fn grouped_within_slices(scan: &Match, ops: &[Op]) -> usize {
    let Some(var) = scan.leading_var() else { return 0 };
    let keeps_column = |op: &&Op| match op {
        Op::Match(pattern) => !pattern.dropped.contains(&var),
        Op::Project { vars, .. } => vars.contains(&var),
        Op::Filter(_) | Op::Extend { .. } => true,
        _ => false,
    };
    let before = ops.iter().take_while(keeps_column).count();
    if matches!(ops.get(before), Some(Op::Reduce(reduce)) if reduce.keys.contains(&var)) {
        before + 1
    } else {
        0
    }
}

pub(super) fn idle_cores(context: &Context) -> usize {
    context.worker.env.cpu.cores().saturating_sub(context.worker.tasks_running.load(Relaxed))
}

/// The same scan as about so many `parts`, in the order of the index.
fn key_ranges(context: &Context, scan: &Match, parts: usize) -> Result<Vec<Match>> {
    let mut bounds = vec![Id(0)];
    bounds.extend(scan.snapshot(context).split_points(scan.order, &scan.constant_prefix(), parts)?);
    bounds.push(Id::MAX);
    let whole = [Id(0)..Id::MAX];
    let part = |bounds: &[Id]| {
        let ranges = scan.within.as_deref().unwrap_or(&whole).iter();
        let overlaps = ranges.map(|range| range.start.max(bounds[0])..range.end.min(bounds[1]));
        let within: Vec<_> = overlaps.filter(|range| !range.is_empty()).collect();
        (!within.is_empty()).then(|| Match { within: Some(within), ..scan.clone() })
    };
    Ok(bounds.windows(2).filter_map(part).collect())
}

/// Runs as many slices at once as there are cores and memory to spare, and gives their outputs one after another.
fn run_in_order<'a>(
    context: &'a Context,
    mut slices: stream::BoxStream<'a, Result<Slice>>,
    width: usize,
) -> Rows<'a> {
    Box::pin(try_stream! {
        let (mut running, mut has_more) = (VecDeque::new(), true);
        while has_more || !running.is_empty() {
            // The task itself mostly waits, so its own core counts as well.
            while has_more && running.len() <= idle_cores(context) {
                let mut queue = context.grant();
                let has_room = queue.try_reserve_spillable(QUEUED_BATCHES * queued_batch_bytes(width));
                if !has_room && !running.is_empty() {
                    break;
                }
                match slices.try_next().await? {
                    Some(slice) => running.push_back(start(context, slice, width, queue, has_room)?),
                    None => has_more = false,
                }
            }
            let Some(mut slice) = running.pop_front() else { break };
            while let Some(batch) = slice.output.recv().await {
                yield batch;
            }
            let usage = slice.outcome.await?;
            context.usage.lock().add(usage);
        }
    })
}

/// The most that a batch in a slice's queue may take. Sort keys count towards it, as its ids do.
fn queued_batch_bytes(width: usize) -> usize {
    QUEUED_BATCH_ROWS * (width + 1) * size_of::<Id>()
}

/// Without room for a `queue`, the slice hands over one batch at a time.
fn start(task: &Context, slice: Slice, width: usize, queue: Grant, has_room: bool) -> Result<Running> {
    let job = Arc::new(Job::for_call(task.job.priority()));
    let context = task.fork(job.clone(), physical::ids_per_row(&slice.ops, width))?;
    let (sender, output) = mpsc::channel(if has_room { QUEUED_BATCHES } else { 1 });
    let work = async move {
        let _at_work = context.state.share.start_task();
        // Each batch visits all the dictionary's buckets, so a slice is best sifted as one.
        if slice.ops.iter().any(|op| matches!(op, Op::Filter(filter) if filter.reads_text())) {
            context.batch_rows(usize::MAX);
        }
        let mut batches =
            Driver::new(&context, &slice.ops, Feed::rows(&context, slice.rows), QUEUED_BATCH_ROWS)?;
        while let Some(batch) = batches.next().await? {
            for piece in
                batch.chunks(QUEUED_BATCH_ROWS).flat_map(|rows| rows.pieces_within(queued_batch_bytes(width)))
            {
                if sender.send(piece).await.is_err() {
                    return Err(context.worker.cannot("the task was abandoned"));
                }
            }
        }
        Ok(context.take_usage())
    };
    let scheduler = task.worker.scheduler.clone();
    let outcome = task.worker.env.tasks.spawn(async move {
        let mut usage: Usage = scheduler.run_movable(job.clone(), Box::pin(work)).await?;
        usage.expense.add_serial(job.expense());
        Ok(usage)
    });
    Ok(Running { output, outcome, _queue: queue })
}
