//! `ORDER BY`. Each row gets its key as bytes, on the shard where it is; from then on sorting is `memcmp`.
//!
//! With a small `LIMIT`, keys are built one expression at a time, and rows that are already out of the race
//! are dropped between them. "The newest 100, ties by name" thus reads names only for the newest year.

use std::ops::ControlFlow::{Break, Continue};

use hexad_model::{Id, Result, TermRef};
use hexad_plan::{TieBreakers, Var};
use hexad_runtime::Pool;
use hexad_sparql::{Expr, sort_key};

use super::bounds::FirstKey;
use super::formula::Metered;
use super::sort::by_note;
use super::step::{BoxOperator, Input, Need, Operator, Progress, Step};
use super::text::Reader;
use super::ties::TermHashes;
use super::{Site, ties};
use crate::budget::Grant;
use crate::physical::Bounds;
use crate::rows::{Batch, Notes, Table};

/// Keys can be long, so they are built for few rows at a time.
const KEYED_ROWS_MAX: usize = 4_096;
/// Rows whose keys take less than this are not cut into smaller pieces, however short memory is.
const PIECE_KEY_BYTES_MIN: usize = 1 << 20;
/// But all of a node's tasks may need such a piece at once, so together they take this part of the pool at most.
const PIECES_PARTS: usize = 16;
/// Copying this much takes as long as one row of a join.
const COPIED_BYTES_PER_ROW: usize = 128;
/// The keys may outgrow their reservation by this much before it is raised.
const UNRESERVED_BYTES_MAX: usize = 32 << 10;
/// A [`ValueKey`], with its few small allocations.
const KEY_BYTES: usize = size_of::<ValueKey>() + 192;
/// Fewer rows get their keys without a try at ruling them out.
const JUDGED_ROWS_MIN: f64 = 256.0;

/// One part of the rows' sort keys.
enum Key<'e> {
    Value(Box<ValueKey<'e>>),
    Ids(&'e [Var]),
    Terms(Box<TermHashes<'e>>),
}

/// A key of `ORDER BY`.
struct ValueKey<'e> {
    metered: Metered<'e>,
    /// A key that is a variable gives back an id of the row, whose text is then needed too.
    reader: Reader,
    descending: bool,
    /// Those of the rows so far.
    notes: Notes,
    reserved_bytes: usize,
}

struct SortKeys<'a> {
    site: &'a dyn Site,
    partition: &'a [Var],
    keys: Vec<Key<'a>>,
    _keys_grant: Grant,
    top: Option<usize>,
    distinct: Option<&'a [Var]>,
    /// The first key if it is a variable, and whether it is descending.
    ranked_by: Option<(Var, bool)>,
    /// Pieces of the batch in hand, the current one last, each with the number of keys that it has already.
    pieces: Vec<(Batch, usize)>,
    best: Batch,
    grant: Grant,
    first_key: Option<FirstKey>,
    /// The rest of the batch in hand, while a sample of it gets its keys.
    held_back: Option<Batch>,
    /// Those that were given, and how many rows have come before them.
    page: Option<(&'a Bounds, u64)>,
}

pub(super) fn with_keys<'a>(
    site: &'a dyn Site,
    partition: &'a [Var],
    keys: &'a [(Expr, bool)],
    TieBreakers { by_id, by_term, by_volatile_term }: &'a TieBreakers,
    top: Option<usize>,
    distinct: Option<&'a [Var]>,
    bounds: Option<&'a Bounds>,
) -> Result<BoxOperator<'a>> {
    let ranked_by = if let Some((Expr::Column(var), descending)) = keys.first() {
        Some((*var, *descending))
    } else {
        None
    };
    let first_key = match (ranked_by, by_id.first()) {
        _ if !partition.is_empty() => None,
        (Some((var, descending)), _) => Some(FirstKey::Term { var, descending }),
        (None, var) => var.filter(|_| keys.is_empty()).map(|var| FirstKey::Id(*var)),
    };
    let prepare = |(expr, descending): &'a (Expr, bool)| {
        let (metered, reader) = (Metered::new(site, expr)?, Reader::new(expr.columns()));
        let (descending, notes) = (*descending, Notes::default());
        Ok(Key::Value(Box::new(ValueKey { metered, reader, descending, notes, reserved_bytes: 0 })))
    };
    // A query may have thousands, and so has each of its tasks.
    let mut _keys_grant = site.grant();
    _keys_grant.reserve_required(keys.len() * KEY_BYTES, "sorting")?;
    let mut keys: Vec<Key> = keys.iter().map(prepare).collect::<Result<_>>()?;
    keys.extend((!by_id.is_empty()).then_some(Key::Ids(by_id)));
    for vars in [by_term, by_volatile_term] {
        keys.extend((!vars.is_empty()).then(|| Key::Terms(Box::new(TermHashes::new(vars)))));
    }
    let (pieces, best, grant) = (Vec::new(), Batch::default(), site.grant());
    Ok(Box::new(SortKeys {
        site,
        partition,
        keys,
        _keys_grant,
        top,
        distinct,
        ranked_by,
        pieces,
        best,
        grant,
        first_key,
        held_back: None,
        page: bounds.map(|bounds| (bounds, 0)),
    }))
}

impl Operator for SortKeys<'_> {
    fn step(&mut self, input: &mut Input) -> Result<Step> {
        let Some((mut rows, position)) = self.pieces.pop() else { return self.take_in(input) };
        if position == 0 && rows.notes.is_none() && !self.partition.is_empty() {
            rows.notes = Some(ties::with_ids(&rows, self.partition));
        }
        if let Some(key) = self.keys.get_mut(position) {
            let waiting_bytes: usize = self.pieces.iter().map(|(rows, _)| rows.size_bytes()).sum();
            let held_bytes = self.best.size_bytes() + waiting_bytes;
            let notes = match key.append(self.site, &rows, &mut self.grant, held_bytes)? {
                Continue(notes) => notes,
                Break(step) => {
                    self.pieces.push((rows, position));
                    return Ok(step);
                }
            };
            // Each key copies the notes of those before it.
            let copied_bytes = rows.notes.as_ref().map_or(0, |notes| notes.bytes.len());
            self.site.spend(3 * rows.len + copied_bytes / COPIED_BYTES_PER_ROW);
            if notes.ends.len() < rows.len {
                self.pieces.push((rows.slice(notes.ends.len()..rows.len), position));
                rows = rows.slice(0..notes.ends.len());
            }
            rows.notes = Some(notes);
            if let Some(top) = self.top {
                rows = contenders(rows, &self.best, top);
            }
            if let Some((bounds, before)) = &mut self.page {
                rows = bounds.keep_by_notes(rows, before)?;
            }
        }
        if position + 1 < self.keys.len() && !rows.is_empty() {
            self.pieces.push((rows, position + 1));
            return Ok(Step::Worked);
        }
        Ok(match self.top {
            Some(top) => self.keep_best(rows, top),
            None => Step::Rows(rows),
        })
    }

    fn need(&mut self) -> Need<'_> {
        let (rows, position) = self.pieces.last().expect("a piece is in hand");
        match &mut self.keys[*position] {
            Key::Value(key) => Need::Text(&mut key.reader, rows),
            Key::Terms(hashes) => Need::Text(&mut hashes.reader, rows),
            Key::Ids(_) => unreachable!("it reads no text"),
        }
    }
}

impl SortKeys<'_> {
    fn take_in(&mut self, input: &mut Input) -> Result<Step> {
        let batch = match (self.held_back.take(), self.page) {
            (Some(rest), _) => self.rule_out(rest)?,
            _ if let Some(batch) = input.take() => {
                let batch = self.rule_out(first_of_each(Batch { notes: None, ..batch }, self.distinct))?;
                self.hold_back_most(batch)
            }
            _ if !input.has_ended => return Ok(Step::Starved),
            (_, Some((_, before @ 1..))) => {
                self.page = None;
                let notes = Some(Notes { bytes: Vec::new(), ends: vec![0] });
                return Ok(Step::Rows(Batch { weights: Some(vec![before]), notes, ..Batch::blank(1) }));
            }
            _ if self.best.is_empty() => return Ok(Step::Done),
            _ => return Ok(Step::Rows(std::mem::take(&mut self.best))),
        };
        self.pieces.extend(batch.chunks(KEYED_ROWS_MAX).map(|rows| (rows, 0)));
        self.pieces.reverse();
        Ok(Step::Worked)
    }

    /// Drops rows that are sure to be beyond the page or the top.
    fn rule_out(&mut self, rows: Batch) -> Result<Batch> {
        let site = self.site;
        let Some(key) = self.first_key.filter(|_| rows.len as f64 >= site.tuned(JUDGED_ROWS_MIN)) else {
            return Ok(rows);
        };
        if let Some((bounds, before)) = &mut self.page {
            return bounds.keep_by_first_key(site, key, rows, before);
        }
        let last = self.top.map(|_| site.threshold().lock().key.clone()).unwrap_or_default();
        let rows = self.without_lost_ties(rows, &last);
        let bounds = Bounds { last, ..Bounds::default() };
        if bounds.last.is_empty() { Ok(rows) } else { bounds.keep_by_first_key(site, key, rows, &mut 0) }
    }

    /// Counts mostly tie, and ids then decide. If the middle row has the number that the `bound` begins with, this drops those with
    /// the same number and a greater id.
    fn without_lost_ties(&self, rows: Batch, bound: &[u8]) -> Batch {
        let lost = || {
            let ((var, descending), Key::Ids([tie, ..])) = self.ranked_by.zip(self.keys.get(1))? else {
                return None;
            };
            let (ids, ties, mut key) = (rows.get(var)?, rows.get(*tie)?, Vec::new());
            let common = *ids.get(rows.len / 2).filter(|id| id.is_inline())?;
            append_key(common, None, descending, &mut key);
            let last = Id(u64::from_be_bytes(*bound.strip_prefix(&key[..])?.first_chunk()?));
            Some(Vec::from_iter(ids.iter().zip(ties).map(|(&id, &tie)| (id == common) & (tie > last))))
        };
        match lost() {
            Some(lost) => rows.filter(|row| !lost[row]),
            None => rows,
        }
    }

    /// Of many rows that may be among the top, gives a sample. The bound that comes of it rules out most of the rest, in
    /// whatever order they are.
    fn hold_back_most(&mut self, rows: Batch) -> Batch {
        let stride = self.top.map_or(0, |top| (rows.len / top.max(1)).isqrt());
        let is_worth_it = match self.first_key {
            Some(FirstKey::Term { var, .. }) => {
                rows.get(var).is_some_and(|ids| ids.first().is_some_and(|id| id.is_stored()))
            }
            key => key.is_some(),
        };
        if !is_worth_it || stride < 4 || (rows.len as f64) < 2.0 * self.site.tuned(JUDGED_ROWS_MIN) {
            return rows;
        }
        let sample = rows.take(&Vec::from_iter((0..rows.len as u32).step_by(stride)));
        let mut skipped = (0..stride).cycle();
        self.held_back = Some(rows.filter(|_| skipped.next() != Some(0)));
        sample
    }

    /// Adds `rows`, which have their whole keys, to the `top` best.
    fn keep_best(&mut self, rows: Batch, top: usize) -> Step {
        if !rows.is_empty() {
            self.best.append(rows);
            let all = first_of_each(std::mem::take(&mut self.best), self.distinct);
            self.best = all.take(&by_note(&all)[..top.min(all.len)]);
            let mut threshold = self.site.threshold().lock();
            threshold.held_rows = self.best.len;
            if top > 0 && self.best.len == top {
                let first = self
                    .ranked_by
                    .and_then(|(var, descending)| Some((self.best.get(var)?[top - 1], descending)));
                threshold.tighten(self.best.note(top - 1), first);
            }
        }
        // If long keys make these too large to keep, they go on to the final sort, which can spill.
        if self.grant.try_reserve_spillable(2 * self.best.size_bytes()) {
            return Step::Worked;
        }
        Step::Rows(std::mem::take(&mut self.best))
    }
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

fn piece_key_bytes_min(site: &dyn Site) -> usize {
    let pieces_bytes = site.env().memory.limit(Pool::Query) / PIECES_PARTS;
    PIECE_KEY_BYTES_MIN.min(pieces_bytes / site.tasks_running().max(1))
}

impl Key<'_> {
    /// The rows' notes, each lengthened by this key. If memory is short, those of the first rows only.
    fn append(
        &mut self,
        site: &dyn Site,
        rows: &Batch,
        grant: &mut Grant,
        held_bytes: usize,
    ) -> Result<Progress<Notes>> {
        let known_bytes = held_bytes + rows.notes.as_ref().map_or(0, |notes| notes.bytes.len());
        match self {
            Self::Value(key) => key.append(site, rows, grant, held_bytes),
            Self::Ids(vars) => {
                grant
                    .reserve_required(2 * known_bytes + rows.len * vars.len() * size_of::<Id>(), "sorting")?;
                Ok(Continue(ties::with_ids(rows, vars)))
            }
            Self::Terms(hashes) => {
                grant.reserve_required(2 * (known_bytes + rows.len * size_of::<u128>()), "sorting")?;
                hashes.append(site, rows)
            }
        }
    }
}

impl ValueKey<'_> {
    fn append(
        &mut self,
        site: &dyn Site,
        rows: &Batch,
        grant: &mut Grant,
        held_bytes: usize,
    ) -> Result<Progress<Notes>> {
        let (notes, mut is_full) = (&mut self.notes, false);
        let read = self.reader.for_each(site, rows, |row| {
            notes.bytes.extend_from_slice(rows.note(row.row));
            let value = self.metered.evaluator.value(row)?;
            let (id, term) = row.spell(&value);
            append_key(id, term, self.descending, &mut notes.bytes);
            drop(value);
            notes.end_note();
            if notes.bytes.len() > self.reserved_bytes + UNRESERVED_BYTES_MAX {
                self.reserved_bytes = notes.bytes.len();
                let bytes = 2 * (held_bytes + self.reserved_bytes);
                if !grant.try_reserve_spillable(bytes) {
                    grant.reserve_required(bytes, "sorting")?;
                    is_full = self.reserved_bytes > piece_key_bytes_min(site);
                }
            }
            // Only now, since other tasks run in a pause, and must find a long key reserved.
            let paid = self.metered.pay(site)?;
            Ok(if is_full { Break(Step::Worked) } else { paid })
        })?;
        if let (Break(step), false) = (read, is_full) {
            return Ok(Break(step));
        }
        self.reader.rewind();
        self.reserved_bytes = 0;
        grant.reserve_required(2 * (held_bytes + notes.bytes.len()), "sorting")?;
        Ok(Continue(std::mem::take(notes)))
    }
}

#[inline]
pub(super) fn append_key(id: Id, term: Option<TermRef<'_>>, descending: bool, note: &mut Vec<u8>) {
    let start = note.len();
    sort_key(id, term, note);
    if descending {
        note[start..].iter_mut().for_each(|byte| *byte = !*byte);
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
