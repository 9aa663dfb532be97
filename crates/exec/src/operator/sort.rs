//! `ORDER BY`. Each row gets its key as bytes, on the shard where it is; from then on sorting is `memcmp`.
//!
//! With a small `LIMIT`, keys are built one expression at a time, and rows that are already out of the race
//! are dropped between them. "The newest 100, ties by name" thus reads names only for the newest year.

use std::sync::Arc;

use async_stream::try_stream;
use futures::TryStreamExt;
use hexad_model::{Id, Result};
use hexad_plan::{TieBreakers, Var};
use hexad_runtime::Pool;
use hexad_sparql::{Expr, ordinal, sort_key};

use super::formula::{Metered, Row, separately};
use super::{Rows, SPILL_PARTS, ties};
use crate::budget::Grant;
use crate::rows::{Batch, Buffer, Notes, Table};
use crate::worker::Context;

/// Keys can be long, so they are built for few rows at a time.
const KEYED_ROWS_MAX: usize = 4_096;
/// Rows whose keys take less than this are not cut into smaller pieces, however short memory is.
const PIECE_KEY_BYTES_MIN: usize = 1 << 20;
/// But all of a node's tasks may need such a piece at once, so together they take this part of the pool at most.
const PIECES_PARTS: usize = 16;
/// Copying this much takes as long as one row of a join.
const COPIED_BYTES_PER_ROW: usize = 128;
/// Sorted runs are merged [`SPILL_PARTS`] at a time, with one piece of each in memory.
const RUN_PIECE_BYTES: usize = 32 << 10;
/// A piece has a whole row at least. If keys are long, only as many runs are merged as fit in this part of the pool.
const MERGE_PARTS: usize = 4;
/// A [`ValueKey`], with its few small allocations.
const KEY_BYTES: usize = size_of::<ValueKey>() + 192;

/// One part of the rows' sort keys.
enum Key<'e> {
    Value(Box<ValueKey<'e>>),
    Ids(&'e [Var]),
    Terms(&'e [Var]),
}

/// A key of `ORDER BY`.
struct ValueKey<'e> {
    metered: Metered<'e>,
    /// A key that is a variable gives back an id of the row, whose text is then needed too.
    vars: Vec<Var>,
    descending: bool,
}

pub(super) fn with_keys<'a>(
    context: &'a Context,
    partition: &'a [Var],
    keys: &'a [(Expr, bool)],
    tie_breakers: &'a TieBreakers,
    top: Option<usize>,
    distinct: Option<&'a [Var]>,
    input: Rows<'a>,
) -> Rows<'a> {
    let ranked_by = if let Some((Expr::Column(var), _)) = keys.first() { Some(*var) } else { None };
    let is_descending = matches!(keys.first(), Some((_, true)));
    let random_key = keys.iter().find(|(expr, _)| !expr.is_deterministic());
    let mut input = random_key.into_iter().fold(input, |input, (expr, _)| separately(context, expr, input));
    Box::pin(try_stream! {
        let prepare = |(expr, descending): &'a (Expr, bool)| {
            let metered = Metered::new(context, expr)?;
            Ok(Key::Value(Box::new(ValueKey { metered, vars: expr.columns(), descending: *descending })))
        };
        // A query may have thousands, and so has each of its tasks.
        let mut keys_grant = context.grant();
        keys_grant.reserve_required(keys.len() * KEY_BYTES, "sorting")?;
        let mut keys: Vec<Key> = keys.iter().map(prepare).collect::<Result<_>>()?;
        let TieBreakers { by_id, by_term, by_volatile_term } = tie_breakers;
        keys.extend((!by_id.is_empty()).then_some(Key::Ids(by_id)));
        for vars in [by_term, by_volatile_term] {
            keys.extend((!vars.is_empty()).then_some(Key::Terms(vars)));
        }
        let (mut best, mut grant) = (Batch::default(), context.grant());
        while let Some(batch) = input.try_next().await? {
            let batch = first_of_each(batch, distinct);
            // Pieces of the batch, the next one last, each with the number of keys that it has already.
            let mut pieces: Vec<(Batch, usize)> = batch.chunks(KEYED_ROWS_MAX).map(|rows| (rows, 0)).collect();
            pieces.reverse();
            while let Some((mut rows, keys_done)) = pieces.pop() {
                if keys_done == 0 {
                    rows.notes = None;
                    rows.notes = (!partition.is_empty()).then(|| ties::with_ids(&rows, partition));
                }
                for (position, key) in keys.iter_mut().enumerate().skip(keys_done) {
                    // Each key copies the notes of those before it.
                    let copied_bytes = rows.notes.as_ref().map_or(0, |notes| notes.bytes.len());
                    context.pace(4 * rows.len + copied_bytes / COPIED_BYTES_PER_ROW).await?;
                    let waiting_bytes: usize = pieces.iter().map(|(rows, _)| rows.size_bytes()).sum();
                    let notes = key.append(context, &rows, &mut grant, best.size_bytes() + waiting_bytes).await?;
                    if notes.ends.len() < rows.len {
                        pieces.push((rows.slice(notes.ends.len()..rows.len), position));
                        rows = rows.slice(0..notes.ends.len());
                    }
                    rows.notes = Some(notes);
                    if let Some(top) = top {
                        rows = contenders(rows, &best, top);
                    }
                }
                let Some(top) = top else {
                    yield rows;
                    continue;
                };
                if !rows.is_empty() {
                    best.append(rows);
                    best = first_of_each(best, distinct);
                    let order = by_note(&best);
                    best = best.take(&order[..top.min(order.len())]);
                    if let Some(ids) = ranked_by.and_then(|var| best.get(var)).filter(|ids| ids.len() == top) {
                        // The slices of one task share the threshold, and the strictest of theirs holds for all.
                        let mut threshold = context.top_threshold.lock();
                        let both = threshold.iter().copied().chain(ids.last().and_then(|id| ordinal(*id)));
                        *threshold = if is_descending { both.max() } else { both.min() };
                    }
                }
                // If long keys make these too large to keep, they go on to the final sort, which can spill.
                if !grant.try_reserve_spillable(2 * best.size_bytes()) {
                    yield std::mem::take(&mut best);
                }
            }
        }
        yield best;
    })
}

/// The first row with each combination of the `distinct` variables, if there are any.
fn first_of_each(rows: Batch, distinct: Option<&[Var]>) -> Batch {
    let Some(vars) = distinct else { return rows };
    let (numbers, mut known) = (Table::new(vars).insert(&rows), 0);
    Batch { weights: None, ..rows }.filter(|row| {
        let is_new = numbers[row] == known;
        known += u32::from(is_new);
        is_new
    })
}

fn piece_key_bytes_min(context: &Context) -> usize {
    let pieces_bytes = context.engine.env.memory.limit(Pool::Query) / PIECES_PARTS;
    PIECE_KEY_BYTES_MIN.min(pieces_bytes / context.engine.tasks_running().max(1))
}

impl Key<'_> {
    /// The rows' notes, each lengthened by this key. If memory is short, those of the first rows only.
    async fn append(
        &mut self,
        context: &Context,
        rows: &Batch,
        grant: &mut Grant,
        held_bytes: usize,
    ) -> Result<Notes> {
        let known_bytes = held_bytes + rows.notes.as_ref().map_or(0, |notes| notes.bytes.len());
        match self {
            Self::Value(key) => key.append(context, rows, grant, held_bytes).await,
            Self::Ids(vars) => {
                grant
                    .reserve_required(2 * known_bytes + rows.len * vars.len() * size_of::<Id>(), "sorting")?;
                Ok(ties::with_ids(rows, vars))
            }
            Self::Terms(vars) => {
                grant.reserve_required(2 * (known_bytes + rows.len * size_of::<u128>()), "sorting")?;
                ties::with_terms(context, rows, vars).await
            }
        }
    }
}

impl ValueKey<'_> {
    async fn append(
        &mut self,
        context: &Context,
        rows: &Batch,
        grant: &mut Grant,
        held_bytes: usize,
    ) -> Result<Notes> {
        let (mut notes, mut reserved_bytes) = (Notes::default(), 0);
        while notes.ends.len() < rows.len {
            let terms = context.terms(rows, &self.vars, notes.ends.len()).await?;
            for row in terms.rows.clone() {
                notes.bytes.extend_from_slice(rows.note(row));
                let start = notes.bytes.len();
                let row = Row { batch: rows, terms: &terms, row };
                let value = self.metered.evaluator.value(&row)?;
                let (id, term) = row.spell(&value);
                sort_key(id, term, &mut notes.bytes);
                drop(value);
                if self.descending {
                    notes.bytes[start..].iter_mut().for_each(|byte| *byte = !*byte);
                }
                notes.end_note();
                let mut is_full = false;
                if notes.bytes.len() > reserved_bytes + RUN_PIECE_BYTES {
                    reserved_bytes = notes.bytes.len();
                    let bytes = 2 * (held_bytes + reserved_bytes);
                    if !grant.try_reserve_spillable(bytes) {
                        grant.reserve_required(bytes, "sorting")?;
                        is_full = reserved_bytes > piece_key_bytes_min(context);
                    }
                }
                // Only now, since other tasks run meanwhile, and must find a long key reserved.
                self.metered.pay(context).await?;
                if is_full {
                    return Ok(notes);
                }
            }
            grant.reserve_required(2 * (held_bytes + notes.bytes.len()), "sorting")?;
        }
        Ok(notes)
    }
}

/// The rows that may still be among the `top` least, judging by the start of their keys.
fn contenders(mut rows: Batch, best: &Batch, top: usize) -> Batch {
    if best.len >= top && top > 0 {
        let worst = best.note(top - 1);
        let in_race: Vec<bool> = (0..rows.len).map(|row| rows.note(row) <= worst).collect();
        rows = rows.filter(|row| in_race[row]);
    }
    if rows.len <= top {
        return rows;
    }
    let mut notes: Vec<&[u8]> = (0..rows.len).map(|row| rows.note(row)).collect();
    let bar = *notes.select_nth_unstable(top.saturating_sub(1)).1;
    let kept: Vec<u32> = (0..rows.len as u32).filter(|&row| rows.note(row as usize) <= bar).collect();
    rows.take(&kept)
}

fn by_note(rows: &Batch) -> Vec<u32> {
    let mut order: Vec<(&[u8], u32)> = (0..rows.len).map(|row| (rows.note(row), row as u32)).collect();
    order.sort_by_key(|(note, _)| *note);
    order.into_iter().map(|(_, row)| row).collect()
}

pub(super) fn sort<'a>(context: &'a Context, mut input: Rows<'a>) -> Rows<'a> {
    Box::pin(try_stream! {
        let (mut held, mut grant, mut runs) = (Batch::default(), context.grant(), Runs::new(context));
        while let Some(batch) = input.try_next().await? {
            // A vector may be twice its length, and sorting takes 32 bytes a row.
            let bytes = 2 * (held.size_bytes() + batch.size_bytes()) + 32 * (held.len + batch.len);
            held.append(batch);
            if !grant.try_reserve_spillable(bytes) {
                runs.add(in_order(context, std::mem::take(&mut held))).await?;
                grant.release();
            }
        }
        let mut sorted = in_order(context, held);
        if !runs.levels.is_empty() {
            runs.add(sorted).await?;
            grant.release();
            sorted = runs.finish().await?;
        }
        for await batch in sorted {
            yield batch?;
        }
    })
}

fn in_order(context: &Context, rows: Batch) -> Rows<'_> {
    Box::pin(try_stream! {
        for piece in by_note(&rows).chunks(context.batch_rows(rows.len)) {
            context.pace(8 * piece.len()).await?;
            yield rows.take(piece);
        }
    })
}

/// Sorted runs on disk. Whenever a level has as many as are merged at a time, they become one run of the next.
struct Runs<'a> {
    context: &'a Context,
    levels: Vec<Vec<Arc<Buffer>>>,
    piece_bytes_max: usize,
}

impl<'a> Runs<'a> {
    fn new(context: &'a Context) -> Self {
        Self { context, levels: Vec::new(), piece_bytes_max: RUN_PIECE_BYTES }
    }

    async fn add(&mut self, sorted: Rows<'a>) -> Result<()> {
        let mut run = self.write(sorted).await?;
        for level in 0.. {
            self.levels.resize(self.levels.len().max(level + 1), Vec::new());
            self.levels[level].push(run);
            if self.levels[level].len() < SPILL_PARTS.min(self.fan_in()) {
                break;
            }
            let runs = std::mem::take(&mut self.levels[level]);
            let sorted = self.merge_in_passes(runs).await?;
            run = self.write(sorted).await?;
        }
        Ok(())
    }

    async fn finish(mut self) -> Result<Rows<'a>> {
        let runs = std::mem::take(&mut self.levels).concat();
        self.merge_in_passes(runs).await
    }

    /// How many runs there is memory to merge at once. It falls as longer keys come.
    fn fan_in(&self) -> usize {
        let room_bytes = self.context.engine.env.memory.limit(Pool::Query) / MERGE_PARTS;
        (room_bytes / (2 * self.piece_bytes_max)).max(2)
    }

    /// While there are too many `runs` for one merge, the shortest become one.
    async fn merge_in_passes(&mut self, mut runs: Vec<Arc<Buffer>>) -> Result<Rows<'a>> {
        while runs.len() > self.fan_in() {
            runs.sort_by_key(|run| run.bytes);
            let shortest = runs.drain(..self.fan_in()).collect();
            runs.push(self.write(merge(self.context, shortest)).await?);
        }
        Ok(merge(self.context, runs))
    }

    async fn write(&mut self, mut sorted: Rows<'a>) -> Result<Arc<Buffer>> {
        let mut run = self.context.buffer();
        while let Some(batch) = sorted.try_next().await? {
            let rows = (batch.len * RUN_PIECE_BYTES / batch.size_bytes()).max(1);
            for piece in batch.chunks(rows) {
                self.piece_bytes_max = self.piece_bytes_max.max(piece.size_bytes());
                run.push_to_disk(&piece)?;
            }
        }
        self.context.count_spill(&run);
        Ok(Arc::new(run))
    }
}

/// No run can later give a key below the least of the last keys in hand, so all rows up to it are final.
fn merge(context: &Context, runs: Vec<Arc<Buffer>>) -> Rows<'_> {
    Box::pin(try_stream! {
        let (mut grant, mut reserved_bytes) = (context.grant(), 0);
        let mut heads: Vec<_> = runs.into_iter().map(|run| (run.read(), Batch::default(), 0)).collect();
        loop {
            // A piece has a whole row at least, however long its key.
            let mut held_bytes = 0;
            for (run, piece, done) in &mut heads {
                if *done == piece.len {
                    (*piece, *done) = (run.next().transpose()?.unwrap_or_default(), 0);
                }
                held_bytes += piece.size_bytes();
                reserved_bytes = reserved_bytes.max(2 * held_bytes);
                grant.reserve_required(reserved_bytes, "merging sorted rows")?;
            }
            heads.retain(|(_, piece, _)| !piece.is_empty());
            let Some(bar) = heads.iter().map(|(_, piece, _)| piece.note(piece.len - 1)).min().map(Vec::from) else { break };
            let mut ready = Batch::default();
            for (_, piece, done) in &mut heads {
                let end = (*done..piece.len).find(|&row| *piece.note(row) > *bar).unwrap_or(piece.len);
                ready.append(piece.slice(std::mem::replace(done, end)..end));
            }
            for await batch in in_order(context, ready) {
                yield batch?;
            }
        }
    })
}
