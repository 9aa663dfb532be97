//! The last step: the final rows come to the entry node, and only now do their ids become text.
//!
//! The shards look up the text of the next rows while this node writes the last ones out.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_stream::try_stream;
use futures::future::{BoxFuture, try_join};
use futures::{Stream, TryStreamExt};
use hexad_model::{AnswerRows, Id, Inline, Result, TermParts};
use hexad_plan::{Select, Var};
use rustc_hash::FxHashMap;

use super::ahead::Ahead;
use crate::budget::{Grant, SMALL_BYTES};
use crate::operator::{Driver, Feed, Terms};
use crate::planner::Planner;
use crate::rows::Batch;
use crate::worker::{Context, RecurringText};

/// The longest number or date that an id can hold, with its datatype and its places in a piece.
const INLINE_TERM_BYTES: usize = 80;
/// After this many rows, enough are likely to follow for a [`RecurringText`] to pay.
const LONG_ROWS: f64 = 131_072.0;

/// Takes an answer, in order.
pub trait AnswerSink: Send {
    fn rows(&mut self, rows: AnswerRows) -> impl Future<Output = Result<()>> + Send;

    /// Whether it would rather have the [ids](AnswerRows::ids) of the next rows than their text. It must still take either.
    fn prefers_ids(&self) -> bool {
        false
    }
}

/// An [`AnswerSink`] of any type, so that an attempt is compiled once, and not once for each.
pub(super) trait AnySink: Send {
    fn boxed_rows(&mut self, rows: AnswerRows) -> BoxFuture<'_, Result<()>>;
    fn wants_ids(&self) -> bool;
}

impl<S: AnswerSink> AnySink for S {
    fn boxed_rows(&mut self, rows: AnswerRows) -> BoxFuture<'_, Result<()>> {
        Box::pin(self.rows(rows))
    }

    fn wants_ids(&self) -> bool {
        self.prefers_ids()
    }
}

pub(super) async fn answer(
    context: &Context,
    planner: &mut Planner<'_>,
    select: &Select,
    sink: &mut dyn AnySink,
) -> Result<()> {
    let (rows, ops) = planner.last_rows(select).await?;
    planner.begin_text(&rows).await?;
    let batches = Driver::new(context, &ops, Feed::buffer(context, rows), usize::MAX)?;
    let wants_ids = AtomicBool::new(false);
    let mut pieces = pin!(with_text(context, &select.columns, batches, &wants_ids));
    let mut next = pieces.try_next().await?;
    while let Some((rows, _terms)) = next {
        wants_ids.store(sink.wants_ids(), Relaxed);
        (next, ()) = try_join(pieces.try_next(), sink.boxed_rows(rows)).await?;
    }
    Ok(())
}

/// Each piece comes with the [`Terms`] whose grant covers its text.
fn with_text<'a>(
    context: &'a Context,
    columns: &'a [Var],
    mut batches: Driver<'a>,
    wants_ids: &'a AtomicBool,
) -> impl Stream<Item = Result<(AnswerRows, Terms)>> {
    try_stream! {
        let (mut inline_grant, mut ahead) = (context.grant(), VecDeque::<Ahead>::new());
        let mut pieces: Box<dyn Iterator<Item = Batch> + Send> = Box::new(std::iter::empty());
        // It comes after all that are ahead.
        let mut next = None;
        // That of the last piece, unless it had to be cut for want of memory.
        let mut text_bytes = None;
        let mut rows_so_far = 0usize;
        loop {
            while next.is_none() && ahead.len() <= Ahead::count_max(context) {
                let Some(rows) = pieces.next() else {
                    let Some(batch) = batches.next().await? else { break };
                    let rows_max = context.batch_rows(if batch.weights.is_some() { 2 * batch.len } else { batch.len });
                    let rows_max = reserve_inline_text(&mut inline_grant, &batch, columns, rows_max);
                    pieces = batch.expand(rows_max);
                    continue;
                };
                if rows_so_far > 0 && rows_so_far as f64 >= context.worker.tuned(LONG_ROWS) {
                    let empty = || Arc::new(RecurringText::new(context.grant()).into());
                    context.recurring_text.lock().get_or_insert_with(empty);
                }
                if rows_so_far == 0 {
                    text_bytes = Ahead::first_text_bytes(context, &rows, columns);
                }
                rows_so_far += rows.len;
                match text_bytes.filter(|_| !wants_ids.load(Relaxed) && Ahead::count_max(context) > 0) {
                    Some(bytes) => match Ahead::start(context, rows, columns, bytes)? {
                        Ok(started) => ahead.push_back(started),
                        Err(rows) => next = Some(rows),
                    },
                    None => next = Some(rows),
                }
            }
            let (rows, mut start, _grant) = if let Some(first) = ahead.pop_front() {
                let (rows, piece, terms, grant) = first.finish(context).await?;
                let end = terms.rows.end;
                text_bytes = Some(piece.terms.size_bytes());
                context.pace(4 * end).await?;
                yield (piece, terms);
                (rows, end, Some(grant))
            } else if let Some(rows) = next.take() {
                (rows, 0, None)
            } else {
                break;
            };
            let computed = wants_ids.load(Relaxed).then(|| computed_columns(&rows, columns));
            while start < rows.len {
                let mut terms = context.terms(&rows, computed.as_deref().unwrap_or(columns), start).await?;
                start = terms.rows.end;
                text_bytes = (terms.rows.len() == rows.len).then(|| terms.list.size_bytes());
                context.pace(4 * terms.rows.len()).await?;
                let make = if computed.is_some() { id_rows } else { answer_rows };
                yield (make(&rows, columns, &mut terms), terms);
            }
        }
    }
}

/// For one row.
pub(super) fn inline_text_bytes(batch: &Batch, columns: &[Var]) -> usize {
    let has_inline = |var: &&Var| batch.get(**var).is_some_and(|ids| ids.iter().any(|id| id.is_inline()));
    INLINE_TERM_BYTES * columns.iter().filter(has_inline).count()
}

/// Numbers and dates are spelled out here, and then take far more room than their ids. Gives the rows that a piece may have.
fn reserve_inline_text(grant: &mut Grant, batch: &Batch, columns: &[Var], rows_max: usize) -> usize {
    // One piece is written out while the next is made.
    let row_bytes = 2 * inline_text_bytes(batch, columns);
    let mut rows = rows_max;
    while !grant.try_reserve_spillable(rows.min(batch.len) * row_bytes)
        && rows > 1
        && rows * row_bytes > SMALL_BYTES
    {
        rows /= 2;
    }
    rows
}

pub(super) fn answer_rows(batch: &Batch, columns: &[Var], terms: &mut Terms) -> AnswerRows {
    let (rows, width) = (terms.rows.len(), columns.len());
    let (mut list, mut cells) = (std::mem::take(&mut terms.list), vec![AnswerRows::UNBOUND; rows * width]);
    let mut inline: FxHashMap<Id, u32> = FxHashMap::default();
    for (position, &var) in columns.iter().enumerate() {
        let Some(ids) = batch.get(var) else { continue };
        let fetched = terms.columns.iter().find(|(name, _)| *name == var).map(|(_, cells)| cells);
        for (row, &id) in ids[terms.rows.clone()].iter().enumerate() {
            cells[row * width + position] = match Inline::from_id(id) {
                Some(value) => *inline.entry(id).or_insert_with(|| {
                    list.push_parts(TermParts::Typed {
                        value: &value.to_string(),
                        datatype: value.datatype(),
                    });
                    list.len() as u32 - 1
                }),
                None => fetched.map_or(AnswerRows::UNBOUND, |cells| cells[row]),
            };
        }
    }
    AnswerRows { terms: list, rows, width, cells, ids: Vec::new() }
}

/// Those with an id that means nothing outside the query.
fn computed_columns(batch: &Batch, columns: &[Var]) -> Vec<Var> {
    let is_computed = |var: &Var| batch.get(*var).is_some_and(|ids| ids.iter().any(|id| id.is_temporary()));
    columns.iter().copied().filter(is_computed).collect()
}

fn id_rows(batch: &Batch, columns: &[Var], terms: &mut Terms) -> AnswerRows {
    let (rows, width) = (terms.rows.len(), columns.len());
    let (mut cells, mut ids) = (vec![AnswerRows::UNBOUND; rows * width], vec![Id::UNBOUND; rows * width]);
    for (position, &var) in columns.iter().enumerate() {
        let Some(column) = batch.get(var) else { continue };
        let fetched = terms.columns.iter().find(|(name, _)| *name == var).map(|(_, cells)| cells);
        for (row, &id) in column[terms.rows.clone()].iter().enumerate() {
            match fetched.filter(|_| id.is_temporary()) {
                Some(fetched) => cells[row * width + position] = fetched[row],
                None => ids[row * width + position] = id,
            }
        }
    }
    AnswerRows { terms: std::mem::take(&mut terms.list), rows, width, cells, ids }
}
