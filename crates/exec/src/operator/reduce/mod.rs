//! Everything that folds rows with equal keys into one: merging duplicates, `DISTINCT`, and `GROUP BY`.
//!
//! A *partial* reduction runs before rows are shipped. When its table is full it passes the table on and
//! starts again, so a key may come out more than once. A *complete* one runs where all rows of a key have
//! met. When its table is full it writes the table to parts on disk, and later reduces each part alone.

mod groups;
mod seen;

use std::ops::ControlFlow::{Break, Continue};
use std::ops::Range;
use std::sync::Arc;
use std::vec;

use hexad_model::Result;
use hexad_plan::Var;

use self::groups::{Feeding, Finishing, Groups, Position};
use self::seen::Seen;
use super::driver::Inner;
use super::parts::Parts;
use super::reshape::project;
use super::step::{BoxOperator, Input, Need, Operator, Step};
use super::{Driver, Feed, Site};
use crate::budget::Grant;
use crate::physical::{Fold, Function, Reduce};
use crate::rows::{Batch, Buffer, Table};

/// Each level cuts the rows sixteenfold, so beyond this it is one key that does not fit.
const SPLITS_MAX: u64 = 6;
/// A partial table larger than the processor's caches costs more than the shipping that it saves.
const PARTIAL_KEYS_MAX: usize = 256 << 10;
/// Merging equal rows costs more than shipping a few twice, so it is skipped if a sample has few. A sample
/// cannot see repeats that are far apart, so only this many rows of a task are let through.
const PASS_ROWS_MAX: usize = 128 << 10;
const SAMPLE_ROWS: f64 = 512.0;
/// So many are let through whenever a large partial table shows that, once full, it would merge less than this share of its rows.
const FUTILE_PASS_ROWS: usize = 2 << 20;
const MERGED_SHARE_MIN: f64 = 0.2;
/// A table of this many keys begins to miss the processor's caches, and is worth doing without.
const LARGE_KEYS_MIN: f64 = 16_384.0;
/// So many rows are enough to show that.
const FIRST_ROWS_MAX: usize = 32 << 10;
/// A batch is not cut into pieces smaller than this, however short memory is.
const PIECE_ROWS_MIN: usize = 256;
/// Groups spill best between pieces, so a piece should add about this much text to them at most.
const PIECE_TEXT_BYTES: usize = 1 << 20;

struct Reduction<'a> {
    site: &'a dyn Site,
    spec: &'a Reduce,
    /// How often its rows have been cut into parts already.
    depth: u64,
    groups: Groups<'a>,
    grant: Grant,
    /// Once a complete reduction has spilled.
    parts: Option<Parts<'a>>,
    phase: Phase<'a>,
    /// The groups that are yet to leave, while they are evicted or the reduction ends.
    leaving: vec::IntoIter<Range<usize>>,
    /// How many more rows it lets through unmerged, once it has seen a sample.
    rows_to_pass: Option<usize>,
    /// How many rows the table has found a key for.
    merged_rows: usize,
    /// It stands in for the table as far as it can. A try at making one is due when the table has so many keys.
    seen: Option<Box<Seen>>,
    seen_due_keys: usize,
    /// The batch in hand, of which the rows from `next_row` on have yet to be cut into pieces.
    batch: Batch,
    next_row: usize,
    /// The most rows of a piece that the grant allows, and that the text of the last piece suggests.
    granted_rows: usize,
    text_rows: Option<usize>,
    piece: Piece,
}

/// The rows that are going into the groups.
#[derive(Default)]
struct Piece {
    rows: Batch,
    position: Position,
    /// What the groups held when it last began to go in, and what it has added in all.
    known_bytes: usize,
    added_bytes: usize,
}

enum Phase<'a> {
    Reading,
    /// The groups leave as partial results, to make room for the piece.
    Evicting,
    Feeding(Box<Feeding<'a>>),
    /// The input has ended, and the groups leave.
    Ending,
    Finishing(Finishing),
    /// Reducing what was spilled, one part after another.
    Merging(vec::IntoIter<Arc<Buffer>>, Inner<'a>),
}

pub(super) fn reduce<'a>(site: &'a dyn Site, spec: &'a Reduce, depth: u64) -> BoxOperator<'a> {
    let mut groups = Groups::new(spec);
    if spec.complete && spec.keys.is_empty() && spec.fold.is_grouping() {
        groups.number(&Batch::blank(1));
    }
    // How much text a row adds is not known until some rows have gone in.
    let keeps_text = !spec.keys.is_empty() && spec.fold.functions().iter().any(Function::keeps_text);
    let first_piece_rows = PIECE_TEXT_BYTES.div_ceil(groups.first_heap_bytes.max(1)).min(PIECE_ROWS_MIN);
    Box::new(Reduction {
        site,
        spec,
        depth,
        groups,
        grant: site.grant(),
        parts: None,
        phase: Phase::Reading,
        leaving: vec::IntoIter::default(),
        rows_to_pass: None,
        merged_rows: 0,
        seen: None,
        seen_due_keys: 0,
        batch: Batch::default(),
        next_row: 0,
        granted_rows: 0,
        text_rows: keeps_text.then_some(first_piece_rows),
        piece: Piece::default(),
    })
}

impl Operator for Reduction<'_> {
    fn step(&mut self, input: &mut Input) -> Result<Step> {
        let site = self.site;
        match &mut self.phase {
            Phase::Reading if self.next_row < self.batch.len => self.cut_piece(),
            Phase::Reading => Ok(self.take_in(input)),
            Phase::Evicting => self.evict(),
            Phase::Feeding(feeding) => {
                match self.groups.feed(site, &self.piece.rows, feeding, &mut self.grant)? {
                    Continue(stop) => self.after_adding(stop),
                    Break(step) => Ok(step),
                }
            }
            Phase::Ending => self.end(),
            Phase::Finishing(finishing) => match self.groups.finish(finishing)? {
                Continue(batch) => {
                    self.phase = Phase::Ending;
                    Ok(Step::Rows(batch))
                }
                Break(step) => Ok(step),
            },
            Phase::Merging(parts, inner) => {
                if let Some(step) = inner.step()? {
                    return Ok(step);
                }
                let Some(part) = parts.find(|part| part.rows > 0) else { return Ok(Step::Done) };
                let again = reduce(site, self.spec, self.depth + 1);
                Ok(inner.start(Driver::of_one(site, again, Feed::buffer(site, part))))
            }
        }
    }

    fn need(&mut self) -> Need<'_> {
        match &mut self.phase {
            Phase::Feeding(feeding) => feeding.need(&self.piece.rows),
            Phase::Finishing(finishing) => Need::Ids(&mut finishing.values),
            Phase::Merging(_, inner) => inner.need(),
            Phase::Reading | Phase::Evicting | Phase::Ending => unreachable!("these are never blocked"),
        }
    }
}

impl Reduction<'_> {
    fn take_in(&mut self, input: &mut Input) -> Step {
        let spec = self.spec;
        self.batch = Batch::default();
        let Some(mut batch) = input.take() else {
            if !input.has_ended {
                return Step::Starved;
            }
            (self.leaving, self.phase) = (self.groups.ranges(self.site).into_iter(), Phase::Ending);
            return Step::Worked;
        };
        if self.rows_to_pass.is_none()
            && !spec.complete
            && matches!(spec.fold, Fold::Nothing | Fold::Weights)
            && let sample_rows = self.site.tuned(SAMPLE_ROWS).ceil() as usize
            && batch.len >= sample_rows
        {
            let is_sparse = seldom_repeats(&batch.slice(0..sample_rows), &spec.keys);
            self.rows_to_pass = Some(if is_sparse { PASS_ROWS_MAX } else { 0 });
        }
        let has_added = std::mem::take(&mut self.next_row) > 0;
        if has_added
            && self.seen.is_none()
            && self.groups.table.len() as f64 >= self.site.tuned(LARGE_KEYS_MIN)
        {
            self.review_large_table();
        }
        if let Some(fewer) = self.rows_to_pass.and_then(|left| left.checked_sub(batch.len)) {
            self.rows_to_pass = Some(fewer);
            return Step::Rows(project(batch, &spec.keys, matches!(spec.fold, Fold::Weights)));
        }
        let mut step = Step::Worked;
        if let Some(seen) = &mut self.seen {
            let keys = Batch { notes: None, ..project(batch, &spec.keys, false) };
            let (new, unknown) = seen.insert(&keys);
            self.site.spend(keys.len / 2);
            self.site.note_uneven();
            (step, batch) = (Step::Rows(keys.take(&new)), keys.take(&unknown));
        } else if self.groups.table.len() == 0 && batch.len > FIRST_ROWS_MAX {
            input.batch = Some(batch.slice(FIRST_ROWS_MAX..batch.len));
            batch = batch.slice(0..FIRST_ROWS_MAX);
        }
        // Every row may make a new group, so a batch that could outgrow the grant goes in as several pieces.
        let mut rows = batch.len;
        while rows > PIECE_ROWS_MIN
            && !self.grant.try_reserve_spillable(self.groups.bytes_with_part_of(&batch, rows))
        {
            rows = rows.div_ceil(2);
        }
        (self.batch, self.next_row, self.granted_rows) = (batch, 0, rows);
        step
    }

    /// Looks for a cheaper way than the table, after it has taken a batch in.
    fn review_large_table(&mut self) {
        let (spec, keys) = (self.spec, self.groups.table.len());
        // Keys that have spilled would be missing from a bitmap.
        if matches!(spec.fold, Fold::Nothing)
            && self.parts.is_none()
            && keys >= self.seen_due_keys
            && !self.groups.table.is_sorted()
        {
            (self.seen, self.seen_due_keys) =
                (Seen::of(self.site, &self.groups.table, &spec.keys).map(Box::new), 2 * keys);
        }
        // Among random keys, the share of repeats grows in proportion to the table.
        let share_when_full = self.merged_rows as f64 / keys as f64 * (PARTIAL_KEYS_MAX as f64 / keys as f64);
        if self.seen.is_none() && share_when_full < MERGED_SHARE_MIN {
            self.rows_to_pass = self.rows_to_pass.map(|_| FUTILE_PASS_ROWS);
        }
    }

    fn cut_piece(&mut self) -> Result<Step> {
        let len =
            self.granted_rows.min(self.text_rows.unwrap_or(usize::MAX)).min(self.batch.len - self.next_row);
        let range = self.next_row..self.next_row + len;
        self.next_row = range.end;
        let rows =
            if len == self.batch.len { std::mem::take(&mut self.batch) } else { self.batch.slice(range) };
        let is_full = !self.grant.try_reserve_spillable(self.groups.bytes_with(&rows))
            || (!self.spec.complete && self.groups.table.len() > PARTIAL_KEYS_MAX);
        self.piece = Piece { rows, ..Piece::default() };
        if is_full { Ok(self.make_room()) } else { self.add_piece() }
    }

    fn make_room(&mut self) -> Step {
        if self.can_evict() {
            self.leaving = self.groups.ranges(self.site).into_iter();
        }
        self.phase = Phase::Evicting;
        Step::Worked
    }

    fn can_evict(&self) -> bool {
        self.groups.table.len() > 1 && self.depth < SPLITS_MAX
    }

    fn evict(&mut self) -> Result<Step> {
        let Some(range) = self.leaving.next() else {
            if self.can_evict() {
                (self.groups, self.merged_rows) = (Groups::new(self.spec), 0);
            }
            self.grant.reserve_required(self.groups.bytes_with(&self.piece.rows), "grouping")?;
            return self.add_piece();
        };
        if self.spec.complete { self.spill(range) } else { Ok(Step::Rows(self.groups.partial(range))) }
    }

    fn end(&mut self) -> Result<Step> {
        self.phase = match self.leaving.next() {
            Some(range) if self.parts.is_some() => return self.spill(range),
            Some(range) if self.spec.finishes && self.spec.fold.is_grouping() => {
                Phase::Finishing(Finishing::new(self.site, range))
            }
            Some(range) => return Ok(Step::Rows(self.groups.partial(range))),
            None => {
                let Some(parts) = self.parts.take() else { return Ok(Step::Done) };
                self.groups = Groups::new(self.spec);
                self.grant.release();
                Phase::Merging(parts.finish().into_iter(), Inner::default())
            }
        };
        Ok(Step::Worked)
    }

    fn spill(&mut self, groups: Range<usize>) -> Result<Step> {
        let parts = self.parts.get_or_insert_with(|| Parts::new(self.site, &self.spec.keys, self.depth));
        // Their rows were paid for as they went in, but writing them may end the morsel.
        self.site.spend(0);
        parts.push(self.groups.partial(groups)).map(|()| Step::Worked)
    }

    fn add_piece(&mut self) -> Result<Step> {
        let (piece, known) = (&mut self.piece, self.groups.table.len());
        self.site.spend(piece.rows.work_rows());
        piece.known_bytes = self.groups.heap_bytes;
        let feeding = self.groups.add(&piece.rows, piece.position, self.depth < SPLITS_MAX)?;
        let merged_rows = piece.rows.len - (self.groups.table.len() - known);
        self.merged_rows += merged_rows;
        if merged_rows > 0 {
            self.site.note_uneven();
        }
        let Some(feeding) = feeding else { return self.after_adding(None) };
        self.phase = Phase::Feeding(Box::new(feeding));
        Ok(Step::Worked)
    }

    /// A piece that adds far more text than was expected comes to a `stop`, so that the groups can spill.
    fn after_adding(&mut self, stop: Option<Position>) -> Result<Step> {
        self.piece.added_bytes += self.groups.heap_bytes.saturating_sub(self.piece.known_bytes);
        if let Some(position) = stop {
            self.piece.position = position;
            return Ok(self.make_room());
        }
        let Piece { rows, added_bytes, .. } = std::mem::take(&mut self.piece);
        self.text_rows = self.text_rows.map(|_| (rows.len * PIECE_TEXT_BYTES).div_ceil(added_bytes.max(1)));
        self.phase = Phase::Reading;
        Ok(Step::Worked)
    }
}

fn seldom_repeats(sample: &Batch, keys: &[Var]) -> bool {
    let mut table = Table::new(keys);
    table.insert(sample);
    table.len() >= sample.len - sample.len / 48
}
