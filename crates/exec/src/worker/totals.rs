//! A long scan whose entries are only counted gets its [counts from the store](hexad_store::Tally).

use std::sync::Arc;

use async_stream::try_stream;
use hexad_model::{Error, GraphTarget, Id, Order, Result};
use hexad_plan::Var;
use hexad_runtime::Task;
use hexad_scheduler::Job;
use hexad_store::{Groups, Question, TALLY_STEP_ENTRIES, Tally};

use super::Context;
use super::parallel::idle_cores;
use crate::budget::Grant;
use crate::operator::{self, Feed, Rows, Site};
use crate::physical::{Graphs, Match, Op, Place};
use crate::protocol::Usage;
use crate::rows::Batch;

/// A shorter range is scanned in under a millisecond, and its count is not worth keeping.
const ENTRIES_MIN: f64 = 20_000.0;
/// With smaller groups there is nothing to pass over, and the scan gives them in order without holding them.
const ENTRIES_PER_GROUP_MIN: f64 = 256.0;
/// A count that has cost as much as scanning this many entries calls on idle cores.
const SHARED_ENTRIES_MIN: f64 = 400_000.0;
/// So many entries are counted in the time that an operator takes for a row.
const ENTRIES_PER_ROW: u64 = 8;

/// The output of `scan`, which starts a task and is followed by `rest`, if it can be had by counting.
pub(super) fn counted<'a>(context: &'a Context, scan: &'a Match, rest: &[Op]) -> Result<Option<Feed<'a>>> {
    // A `LIMIT` may be filled by the first entries, unless they are grouped first.
    let is_grouping = |op: &&Op| matches!(op, Op::Reduce(reduce) if reduce.fold.is_grouping());
    let stops_early = rest.iter().take_while(|op| !is_grouping(op)).any(Op::stops_early);
    let Some((question, var)) = question_of(scan) else { return Ok(None) };
    // A scan that asks only whether there is any entry stops at the first.
    let may_stop = if question.by == Groups::One { !scan.counted } else { stops_early };
    if may_stop {
        return Ok(None);
    }
    let estimate = scan.snapshot(context).estimate(question.order, &question.prefix)?;
    let groups = if question.by == Groups::NextColumn { estimate.distinct_next } else { 1 };
    let tuned = |value| context.worker.tuned(value);
    if (estimate.entries as f64) < tuned(ENTRIES_MIN).max(tuned(ENTRIES_PER_GROUP_MIN) * groups as f64) {
        return Ok(None);
    }
    count(context, question, var, scan.counted).map(|rows| Some(Feed::stream(rows)))
}

/// What `scan` asks, and the variable that it binds to each group.
fn question_of(scan: &Match) -> Option<(Question, Option<Var>)> {
    let graphs = match scan.graphs {
        Graphs::All => GraphTarget::All,
        Graphs::Named => GraphTarget::Named,
        Graphs::Only(graph) => GraphTarget::One(graph?),
        Graphs::ListedDefault | Graphs::ListedNamed | Graphs::Allowed(_) => return None,
    };
    let is_bound = scan.places.iter().chain(&scan.graph).any(|place| matches!(place, Place::Bound(_)));
    let prefix = scan.constant_prefix();
    if is_bound || scan.within.is_some() || prefix.len() == 3 || !scan.repeats().is_empty() {
        return None;
    }
    let read = Vec::from_iter(scan.free().filter(|(_, var)| !scan.dropped.contains(var)));
    let (by, var) = match read[..] {
        [] => (Groups::One, None),
        [(column, var)] if column == prefix.len() && column < 2 => (Groups::NextColumn, Some(var)),
        [(3, var)] if !scan.merged => (Groups::Graph, Some(var)),
        _ => return None,
    };
    // It has the same quads, and those of a subject are mostly in one graph.
    let is_all_by_graph = by == Groups::Graph && scan.order == Order::Pso && prefix.is_empty();
    let order = if is_all_by_graph { Order::Spo } else { scan.order };
    Some((Question { order, prefix, graphs, merged: scan.merged, by }, var))
}

/// A row for each group, which binds `var` and has the group's count as its weight. A group may come in several rows.
pub(super) fn count(
    context: &Context,
    question: Question,
    var: Option<Var>,
    counted: bool,
) -> Result<Rows<'_>> {
    let step_entries = context.worker.tuned(TALLY_STEP_ENTRIES as f64) as u64;
    let mut tally = context.snapshot().tally(question, step_entries)?;
    let batches = move |groups: Vec<(Id, u64)>| {
        let (ids, counts): (Vec<Id>, Vec<u64>) = groups.into_iter().unzip();
        let batch = Batch::blank(ids.len()).bind(var.map(|var| (var, ids)));
        operator::once(context, Batch { weights: counted.then_some(counts), ..batch })
    };
    Ok(Box::pin(try_stream! {
        let (site, mut grant): (&dyn Site, _) = (context, context.grant());
        let (mut helpers, mut cost, mut may_share) = (Vec::new(), 0, !context.header.takes_turns);
        loop {
            if let Some(entries) = tally.step()? {
                site.pace((entries / ENTRIES_PER_ROW) as usize).await?;
                cost += entries;
                if may_share && cost as f64 > context.worker.tuned(SHARED_ENTRIES_MIN) && helpers.len() < idle_cores(context) {
                    helpers.push(help(context, tally.helper())?);
                }
            } else if let Some(helper) = helpers.pop() {
                let (helper, _grant, usage) = helper.await?;
                context.usage.lock().add(usage);
                tally.absorb(helper);
            } else {
                break;
            }
            if !grant.try_reserve_spillable(tally.size_bytes()) {
                may_share = false;
                match tally.take_counts() {
                    Some(groups) => for batch in batches(groups) { yield batch?; },
                    None => grant.reserve_required(tally.size_bytes(), "counting")?,
                }
            }
        }
        for batch in batches(tally.finish()) {
            yield batch?;
        }
    }))
}

/// Works on `tally` as a job of its own, until no part is waiting or memory is short.
fn help(task: &Context, mut tally: Tally) -> Result<Task<Result<(Tally, Grant, Usage)>>> {
    let job = Arc::new(Job::for_call(task.job.priority()));
    let context = task.fork(job.clone(), 1)?;
    let work = async move {
        let (_at_work, mut grant) = (context.state.share.start_task(), context.grant());
        while grant.try_reserve_spillable(tally.size_bytes())
            && let Some(entries) = tally.step()?
        {
            <dyn Site>::pace(&context, (entries / ENTRIES_PER_ROW) as usize).await?;
        }
        Ok::<_, Error>((tally, grant, context.take_usage()))
    };
    let scheduler = task.worker.scheduler.clone();
    Ok(task.worker.env.tasks.spawn(async move {
        let (tally, grant, mut usage) = scheduler.run_movable(job.clone(), Box::pin(work)).await?;
        usage.expense.add_serial(job.expense());
        Ok((tally, grant, usage))
    }))
}
