//! Chooses the rows that a task starts from, and the operators for them.
//!
//! A long scan can often be done without, or done faster, by what the shard knows of its own files. The planner need not know,
//! and each shard decides for itself, since the task's output is the same.

use std::borrow::Cow;
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use hexad_model::{GraphTarget, Hubs, Id, Order, Result, TermKind};
use hexad_plan::Var;
use hexad_store::{Groups, Question};

use super::small_graphs::BySubjects;
use super::{Context, parallel, totals};
use crate::operator::{self, Feed, Site};
use crate::physical::{Fold, Match, Op, Pipeline, Reduce};
use crate::protocol::Source;
use crate::rows::Batch;

/// Rows that name graphs are looked at only if they are this few, and so fit a batch.
const GRAPH_ROWS_MAX: usize = 8 << 10;

/// The pipeline, with a cheaper `DISTINCT` if it comes straight after a scan that gives equal rows side by side. And ids sort by
/// their kind, so a scan passes over the kinds that a filter straight after it would refuse.
pub(super) fn with_sorted_distinct<'a>(source: &Source, ops: &'a [Op]) -> Cow<'a, [Op]> {
    let [Op::Match(scan), next, rest @ ..] = ops else { return ops.into() };
    if !scan.may_be_long || !is_unit(source) {
        return ops.into();
    }
    if let (Op::Filter(filter), None) = (next, &scan.within)
        && let Some((var, kinds)) = filter.as_test_of_kind()
        && scan.leading_var() == Some(var)
    {
        let scan = Match { within: Some(ids_of_kinds(&kinds)), ..scan.clone() };
        return [&[Op::Match(scan)], &ops[1..]].concat().into();
    }
    let read = Vec::from_iter(scan.free().filter(|(_, var)| !scan.dropped.contains(var)));
    let is_sorted =
        read.iter().zip(scan.prefix_len()..3).filter(|((column, _), next)| column == next).count()
            == read.len();
    let skipping = |op: &Op| match op {
        Op::Reduce(Reduce { keys, fold: Fold::Nothing, .. })
            if is_sorted
                && !keys.is_empty()
                && keys.len() == read.len()
                && read.iter().all(|(_, var)| keys.contains(var)) =>
        {
            Some(Op::SkipRepeats)
        }
        _ => None,
    };
    let next = match next {
        Op::Union(arms) if arms.iter().any(|arm| arm.first().and_then(skipping).is_some()) => {
            let mut arms = arms.clone();
            for first in arms.iter_mut().filter_map(|arm| arm.first_mut()) {
                *first = skipping(first).unwrap_or_else(|| first.clone());
            }
            Op::Union(arms)
        }
        _ if let Some(skip) = skipping(next) => skip,
        _ => return ops.into(),
    };
    [&[ops[0].clone(), next], rest].concat().into()
}

fn ids_of_kinds(kinds: &[TermKind]) -> Vec<Range<Id>> {
    let has_kind = |tag: &u64| Id::from_parts(*tag, 0).kind().is_some_and(|kind| kinds.contains(&kind));
    let tags = Vec::from_iter((0..=Id::MAX.tag()).filter(has_kind));
    let start = |tag: u64| Id(tag.saturating_mul(1 << Id::PAYLOAD_BITS));
    tags.chunk_by(|a, b| a + 1 == *b).map(|tags| start(tags[0])..start(tags[0] + tags.len() as u64)).collect()
}

fn is_unit(source: &Source) -> bool {
    matches!(source, Source::Rows(batch) if *batch == Batch::blank(1))
}

/// The rows of a top-k over a long scan, if an ordered list gives them, and the operators that are left.
pub(super) async fn walk<'a>(
    context: &'a Context,
    source: &Source,
    ops: &'a [Op],
) -> Result<Option<(Feed<'a>, Cow<'a, [Op]>)>> {
    if !ops.iter().any(|op| matches!(op, Op::SortKeys { top: Some(_), .. })) || !is_unit(source) {
        return Ok(None);
    }
    Ok(Box::pin(operator::walk(context, ops)).await?.map(|(rows, rest)| (rows, rest.into())))
}

/// `sorted` is what [`with_sorted_distinct`] made of the pipeline. Only a real scan gives its rows in that order.
pub(super) fn open<'a>(
    context: &'a Context,
    hubs: &Hubs,
    mut source: Source,
    pipeline: &'a Pipeline,
    sorted: &'a [Op],
) -> Result<(Feed<'a>, Cow<'a, [Op]>)> {
    if let [Op::Match(scan), rest @ ..] = &pipeline.ops[..]
        && scan.may_be_long
    {
        if let Some((rows, join)) = by_subjects(context, hubs, &mut source, scan, rest)? {
            return Ok((rows, [&[Op::Match(join)], rest].concat().into()));
        }
        if is_unit(&source)
            && let Some(counts) = totals::counted(context, scan, rest)?
        {
            return Ok((counts, rest.into()));
        }
    }
    let (rows, ops) = match parallel::split(context, &source, sorted, pipeline.width)? {
        Some(split) => split,
        None => (read(context, source, sorted)?, sorted),
    };
    Ok((rows, ops.into()))
}

/// It may read a short `source`, and leaves those rows in its place.
fn by_subjects<'a>(
    context: &'a Context,
    hubs: &Hubs,
    source: &mut Source,
    scan: &Match,
    rest: &[Op],
) -> Result<Option<(Feed<'a>, Match)>> {
    let Some(by_subjects) = BySubjects::of(context, hubs, scan) else { return Ok(None) };
    if let Source::Relation(relation) = *source
        && let count = context.input_rows(relation)
        && count <= GRAPH_ROWS_MAX
        && count <= context.batch_rows(count)
    {
        let mut rows = Batch::default();
        for batch in context.take_input(relation)?.read() {
            rows.append(batch?);
        }
        *source = Source::Rows(rows);
    }
    match source {
        Source::Rows(rows) if rows.len <= GRAPH_ROWS_MAX && rows.notes.is_none() => {
            by_subjects.apply(context, scan, rows, rest.iter().any(Op::stops_early))
        }
        _ => Ok(None),
    }
}

fn read<'a>(context: &'a Context, source: Source, ops: &[Op]) -> Result<Feed<'a>> {
    Ok(match source {
        Source::Rows(batch) => Feed::rows(context, batch),
        Source::Relation(relation) => {
            Feed::new(operator::read_source(context, context.take_input(relation)?, ops))
        }
        Source::Graphs(var) => Feed::stream(named_graphs(context, var)?),
        Source::AllowedGraphs(var, allowed) => {
            let keep = move |batch| operator::keep_allowed_graphs(context, allowed.clone(), batch);
            Feed::stream(named_graphs(context, var)?.and_then(keep).boxed())
        }
        Source::Candidates(var, words) => Feed::stream(operator::candidates(context, var, words)?),
        Source::Seen(set) => Feed::stream(operator::read_visited(context, set)?),
    })
}

/// A graph may come more than once.
fn named_graphs(context: &Context, var: Var) -> Result<operator::Rows<'_>> {
    // The search for a few ends when it has met them all.
    if !context.snapshot().has_few_graphs() {
        let (order, graphs) = (Order::Spo, GraphTarget::Named);
        let question = Question { order, prefix: Vec::new(), graphs, merged: false, by: Groups::Graph };
        return totals::count(context, question, Some(var), false);
    }
    let mut grant = context.grant();
    let graphs =
        context.snapshot().graphs(|bytes| grant.reserve_required(bytes, "listing the named graphs"))?;
    let batches = operator::once(context, Batch::blank(graphs.len()).bind([(var, graphs)]));
    Ok(stream::iter(batches.inspect(move |_| _ = &grant)).boxed())
}
