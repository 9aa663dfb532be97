//! Everything that folds rows with equal keys into one: merging duplicates, `DISTINCT`, and `GROUP BY`.
//!
//! A *partial* reduction runs before rows are shipped. When its table is full it passes the table on and
//! starts again, so a key may come out more than once. A *complete* one runs where all rows of a key have
//! met. When its table is full it writes the table to parts on disk, and later reduces each part alone.

use std::borrow::Cow;
use std::ops::Range;

use async_stream::try_stream;
use futures::TryStreamExt;
use hexad_model::{Error, Id, Inline, Result, Term, TermRef};
use hexad_plan::Var;
use hexad_sparql::{Accumulator, AggregateKind, Computed, Expr, Row as _, STRING_BYTES_MAX};

use super::formula::{Metered, Row, Values, work};
use super::reshape::project;
use super::{Parts, Rows, read};
use crate::budget::Grant;
use crate::physical::{Fold, Function, Reduce, truth};
use crate::rows::{Batch, Notes, Table, add};
use crate::worker::Context;

/// Each level cuts the rows sixteenfold, so beyond this it is one key that does not fit.
const SPLITS_MAX: u64 = 6;
/// A partial table larger than the processor's caches costs more than the shipping that it saves.
const PARTIAL_KEYS_MAX: usize = 256 << 10;
/// Merging equal rows costs more than shipping a few twice, so it is skipped if a sample has few. A sample
/// cannot see repeats that are far apart, so only this many rows of a task are let through.
const PASS_ROWS_MAX: usize = 128 << 10;
const SAMPLE_ROWS: f64 = 512.0;
/// A batch is not cut into pieces smaller than this, however short memory is.
const PIECE_ROWS_MIN: usize = 256;
/// Groups spill best between pieces, so a piece should add about this much text to them at most.
const PIECE_TEXT_BYTES: usize = 1 << 20;
/// All accumulators together may outgrow their reservation by this much before it is raised.
const UNRESERVED_BYTES_MAX: usize = 32 << 10;
/// No number or date that is held in an id has a longer text.
const INLINE_TEXT_BYTES_MAX: usize = 64;
/// Groups leave in batches with about this much in their notes, at most.
const NOTES_BYTES_MAX: usize = 1 << 20;

impl Function {
    fn keeps_text(&self) -> bool {
        self.fed
            && matches!(
                self.kind,
                AggregateKind::Min
                    | AggregateKind::Max
                    | AggregateKind::LeastSample
                    | AggregateKind::GroupConcat { .. }
            )
    }

    /// About how much it copies when it takes in a value that occurs so many `times`.
    fn copied_bytes(&self, term: Option<TermRef<'_>>, times: u64) -> usize {
        let text_bytes = term.map_or(INLINE_TEXT_BYTES_MAX, |term| term.encoded().len());
        match &self.kind {
            AggregateKind::Min | AggregateKind::Max | AggregateKind::Sample | AggregateKind::LeastSample => {
                text_bytes
            }
            AggregateKind::GroupConcat { separator } => {
                (text_bytes + separator.len()).saturating_mul(times as usize).min(STRING_BYTES_MAX)
            }
            AggregateKind::Count | AggregateKind::Sum | AggregateKind::Avg => 0,
        }
    }
}

pub(super) fn reduce<'a>(
    context: &'a Context,
    spec: &'a Reduce,
    mut input: Rows<'a>,
    depth: u64,
) -> Rows<'a> {
    Box::pin(try_stream! {
        let (mut groups, mut grant, mut parts) = (Groups::new(spec), context.grant(), None);
        if spec.complete && spec.keys.is_empty() && spec.fold.is_grouping() {
            groups.number(&Batch::blank(1));
        }
        let (mut rows_to_pass, sample_rows) = (None, context.engine.tuned(SAMPLE_ROWS).ceil() as usize);
        // How much text a row adds is not known until some rows have gone in.
        let keeps_text = !spec.keys.is_empty() && spec.fold.functions().iter().any(Function::keeps_text);
        let first_piece_rows = PIECE_TEXT_BYTES.div_ceil(groups.first_heap_bytes.max(1)).min(PIECE_ROWS_MIN);
        let mut piece_rows_max = if keeps_text { first_piece_rows } else { usize::MAX };
        while let Some(batch) = input.try_next().await? {
            if rows_to_pass.is_none() && batch.len >= sample_rows && !spec.complete && matches!(spec.fold, Fold::Nothing | Fold::Weights) {
                rows_to_pass = Some(if seldom_repeats(&batch.slice(0..sample_rows), &spec.keys) { PASS_ROWS_MAX } else { 0 });
            }
            if let Some(fewer) = rows_to_pass.and_then(|left| left.checked_sub(batch.len)) {
                rows_to_pass = Some(fewer);
                yield project(batch, &spec.keys, matches!(spec.fold, Fold::Weights));
                continue;
            }
            // Every row may make a new group, so a batch that could outgrow the grant goes in as several pieces.
            let mut piece_rows = batch.len.max(1);
            while piece_rows > PIECE_ROWS_MIN && !grant.try_reserve_spillable(groups.bytes_with_part_of(&batch, piece_rows)) {
                piece_rows = piece_rows.div_ceil(2);
            }
            let mut done_rows = 0;
            while done_rows < batch.len {
                let rows = done_rows..done_rows + piece_rows.min(piece_rows_max).min(batch.len - done_rows);
                done_rows = rows.end;
                let batch = if rows.len() == batch.len { Cow::Borrowed(&batch) } else { Cow::Owned(batch.slice(rows)) };
                // A piece that adds far more text than was expected is interrupted, so that the groups can spill.
                let (mut resume_at, mut is_resumed, mut added_bytes) = (Some(Position::default()), false, 0);
                while let Some(position) = resume_at {
                    let is_full = is_resumed
                        || !grant.try_reserve_spillable(groups.bytes_with(&batch))
                        || (!spec.complete && groups.table.len() > PARTIAL_KEYS_MAX);
                    if is_full && groups.table.len() > 1 && depth < SPLITS_MAX {
                        let full = std::mem::replace(&mut groups, Groups::new(spec));
                        for range in full.ranges(context) {
                            if spec.complete {
                                parts.get_or_insert_with(|| Parts::new(context, &spec.keys, depth)).push(full.partial(range))?;
                                context.checkpoint().await?;
                            } else {
                                yield full.partial(range);
                            }
                        }
                    }
                    if is_full {
                        grant.reserve_required(groups.bytes_with(&batch), "grouping")?;
                    }
                    context.pace(batch.work_rows()).await?;
                    let (known, known_bytes) = (groups.table.len(), groups.heap_bytes);
                    resume_at = groups.add(context, &batch, position, &mut grant, depth < SPLITS_MAX).await?;
                    (is_resumed, added_bytes) = (true, added_bytes + groups.heap_bytes.saturating_sub(known_bytes));
                    if groups.table.len() - known < batch.len {
                        context.note_uneven();
                    }
                }
                if keeps_text {
                    piece_rows_max = (batch.len * PIECE_TEXT_BYTES).div_ceil(added_bytes.max(1));
                }
            }
        }
        for range in groups.ranges(context) {
            match &mut parts {
                Some(parts) => parts.push(groups.partial(range))?,
                None if spec.finishes => yield groups.finished(context, range).await?,
                None => yield groups.partial(range),
            }
        }
        drop((groups, grant));
        for part in parts.map(Parts::finish).into_iter().flatten().filter(|part| part.rows > 0) {
            for await batch in reduce(context, spec, read(context, part), depth + 1) {
                yield batch?;
            }
        }
    })
}

fn seldom_repeats(sample: &Batch, keys: &[Var]) -> bool {
    let mut table = Table::new(keys);
    table.insert(sample);
    table.len() >= sample.len - sample.len / 48
}

/// How far a batch has been fed to the aggregates. Each function takes all its rows before the next takes any.
#[derive(Clone, Copy, Default)]
struct Position {
    function: usize,
    row: usize,
}

struct Groups<'a> {
    spec: &'a Reduce,
    table: Table,
    weights: Vec<u64>,
    notes: Vec<Box<[u8]>>,
    /// For each group, one for each function.
    accumulators: Vec<Accumulator>,
    /// What the notes and accumulators hold beyond their fixed size.
    heap_bytes: usize,
    /// The part of that which a group has from the start, such as a separator.
    first_heap_bytes: usize,
    /// What `heap_bytes` was when the groups were last reserved.
    reserved_heap_bytes: usize,
}

impl<'a> Groups<'a> {
    fn new(spec: &'a Reduce) -> Self {
        let (weights, notes, accumulators) = Default::default();
        let first_heap_bytes =
            spec.fold.functions().iter().map(|function| Accumulator::new(&function.kind).heap_bytes()).sum();
        let table = Table::new(&spec.keys);
        Self {
            spec,
            table,
            weights,
            notes,
            accumulators,
            heap_bytes: 0,
            first_heap_bytes,
            reserved_heap_bytes: 0,
        }
    }

    fn functions(&self) -> &'a [Function] {
        self.spec.fold.functions()
    }

    /// An upper bound on its size once it has taken the batch in.
    fn bytes_with(&self, batch: &Batch) -> usize {
        self.bytes_with_part_of(batch, batch.len)
    }

    /// As [`Groups::bytes_with`], for so many average `rows` of the batch.
    fn bytes_with_part_of(&self, batch: &Batch, rows: usize) -> usize {
        let note_bytes = batch.notes.as_ref().map_or(0, |notes| notes.bytes.len() * rows / batch.len.max(1));
        let rows = if self.spec.keys.is_empty() { 1 } else { rows };
        let group_bytes = 16 + 2 * self.functions().len() * size_of::<Accumulator>();
        let heap_bytes = self.heap_bytes + rows * self.first_heap_bytes + note_bytes;
        self.table.bytes_with(rows) + (self.table.len() + rows) * group_bytes + heap_bytes
    }

    /// Cuts the groups into batches. A few of them may have nearly all the text.
    fn ranges(&self, context: &Context) -> Vec<Range<usize>> {
        let (len, width) = (self.table.len(), self.functions().len());
        let rows_max = context.batch_rows(len);
        if self.heap_bytes <= NOTES_BYTES_MAX {
            return (0..len).step_by(rows_max).map(|start| start..len.min(start + rows_max)).collect();
        }
        let (mut ranges, mut start, mut bytes) = (Vec::new(), 0, 0);
        for group in 0..len {
            bytes += self.notes.get(group).map_or(0, |note| note.len());
            bytes += self.accumulators[group * width..][..width]
                .iter()
                .map(Accumulator::heap_bytes)
                .sum::<usize>();
            if bytes >= NOTES_BYTES_MAX || group + 1 == len.min(start + rows_max) {
                ranges.push(start..group + 1);
                (start, bytes) = (group + 1, 0);
            }
        }
        ranges
    }

    fn number(&mut self, batch: &Batch) -> Vec<u32> {
        let before = self.table.len();
        let numbers = self.table.insert(batch);
        if let Fold::Weights | Fold::Count(_) = self.spec.fold {
            self.weights.resize(self.table.len(), 0);
        }
        if self.functions().is_empty() {
            return numbers;
        }
        for _ in before..self.table.len() {
            self.accumulators
                .extend(self.functions().iter().map(|function| Accumulator::new(&function.kind)));
            self.heap_bytes += self.first_heap_bytes;
        }
        numbers
    }

    /// Takes the batch in, from `start` on. If it `may_stop` and memory runs short, it gives the position to go on from.
    async fn add(
        &mut self,
        context: &Context,
        batch: &Batch,
        start: Position,
        grant: &mut Grant,
        may_stop: bool,
    ) -> Result<Option<Position>> {
        let numbers = self.number(batch);
        let rows = numbers.iter().map(|&number| number as usize).enumerate();
        match &self.spec.fold {
            Fold::Nothing => {}
            Fold::Weights | Fold::Count(_) => {
                for (row, group) in rows {
                    self.weights[group] = add(self.weights[group], batch.weight(row))?;
                }
            }
            Fold::LeastNote => {
                for (row, group) in rows {
                    let note = batch.note(row);
                    if group == self.notes.len() {
                        self.notes.push(Box::default());
                    } else if *self.notes[group] <= *note {
                        continue;
                    }
                    self.heap_bytes = self.heap_bytes + note.len() - self.notes[group].len();
                    self.notes[group] = note.into();
                }
            }
            Fold::Aggregates(functions) if batch.notes.is_some() => {
                for (row, group) in rows {
                    let partials: Vec<Accumulator> =
                        postcard::from_bytes(batch.note(row)).map_err(|error| {
                            Error::Internal(format!("a partial aggregate does not decode: {error}"))
                        })?;
                    for (function, partial) in partials.into_iter().enumerate() {
                        self.change(group * functions.len() + function, |accumulator| {
                            accumulator.merge(partial)
                        })?;
                    }
                }
            }
            Fold::Aggregates(functions) => {
                let may_stop = may_stop && self.table.len() > 1;
                self.reserved_heap_bytes = self.heap_bytes;
                for function in (start.function..functions.len()).filter(|&function| functions[function].fed)
                {
                    let first =
                        Position { function, row: if function == start.function { start.row } else { 0 } };
                    if let Some(row) = self.feed(context, batch, &numbers, first, grant, may_stop).await? {
                        return Ok(Some(Position { function, row }));
                    }
                }
            }
        }
        Ok(None)
    }

    /// Feeds one function. If it stops early, it gives the row to go on from.
    async fn feed(
        &mut self,
        context: &Context,
        batch: &Batch,
        groups: &[u32],
        Position { function: position, row: mut start }: Position,
        grant: &mut Grant,
        may_stop: bool,
    ) -> Result<Option<usize>> {
        let functions = self.spec.fold.functions();
        let (function, width) = (&functions[position], functions.len());
        let slot = |row: usize| groups[row] as usize * width + position;
        let Some(argument) = &function.argument else {
            let anything = truth(true);
            (0..batch.len)
                .try_for_each(|row| self.accumulators[slot(row)].add(anything, None, batch.weight(row)))?;
            return Ok(None);
        };
        // Numbers and dates are held in their ids, and need neither text nor an evaluator.
        if let Expr::Column(var) = *argument
            && let Some(ids) = batch.get(var)
            && ids.iter().all(|id| id.is_inline())
            && !matches!(function.kind, AggregateKind::GroupConcat { .. })
        {
            for (row, &id) in ids.iter().enumerate() {
                self.change(slot(row), |accumulator| accumulator.add(id, None, batch.weight(row)))?;
            }
            return Ok(None);
        }
        let vars = match argument {
            _ if function.kind.needs_terms() => argument.columns(),
            Expr::Column(_) => Vec::new(),
            _ => argument.columns_needing_terms(),
        };
        let mut metered = Metered::new(context, argument)?;
        let mut copy_grant = context.grant();
        while start < batch.len {
            let terms = context.terms(batch, &vars, start).await?;
            for row in terms.rows.clone() {
                let fields = Row { batch, terms: &terms, row };
                let mut add = |(id, term): (Id, Option<TermRef<'_>>)| {
                    // The aggregate copies the text, and the groups' grant follows only afterwards.
                    let copied_bytes = function.copied_bytes(term, batch.weight(row));
                    if copied_bytes > UNRESERVED_BYTES_MAX {
                        copy_grant.reserve_required(copied_bytes, "grouping")?;
                    }
                    self.change(slot(row), |accumulator| accumulator.add(id, term, batch.weight(row)))
                };
                // A computed value may be long, and is dropped before the task pauses.
                match *argument {
                    Expr::Column(var) => add((fields.id(var), terms.get(var, row)))?,
                    _ => add(fields.spell(&metered.evaluator.value(&fields)?))?,
                }
                // A batch's size says nothing of how long its texts are, or how often each occurs.
                if self.heap_bytes > self.reserved_heap_bytes + UNRESERVED_BYTES_MAX {
                    let bytes = self.bytes_with(&Batch::default());
                    copy_grant.release();
                    let has_room = grant.try_reserve_spillable(bytes);
                    grant.reserve_required(bytes, "grouping")?;
                    if may_stop && !has_room {
                        return Ok(Some(row + 1));
                    }
                    self.reserved_heap_bytes = self.heap_bytes;
                }
                metered.pay(context).await?;
            }
            start = terms.rows.end;
            context.pace(work(&terms)).await?;
        }
        Ok(None)
    }

    #[inline]
    fn change(&mut self, slot: usize, change: impl FnOnce(&mut Accumulator) -> Result<()>) -> Result<()> {
        let accumulator = &mut self.accumulators[slot];
        let before = accumulator.heap_bytes();
        change(accumulator)?;
        self.heap_bytes = self.heap_bytes + accumulator.heap_bytes() - before;
        Ok(())
    }

    /// Groups as rows that another reduction can take in.
    fn partial(&self, groups: Range<usize>) -> Batch {
        let (mut batch, mut notes) = (self.table.keys(groups.clone()), Notes::default());
        match &self.spec.fold {
            Fold::Nothing => return batch,
            Fold::Weights | Fold::Count(_) => {
                let weights = &self.weights[groups];
                batch.weights = weights.iter().any(|weight| *weight != 1).then(|| weights.to_vec());
                return batch;
            }
            Fold::LeastNote => self.notes[groups].iter().for_each(|note| notes.push(note)),
            Fold::Aggregates(functions) => {
                for group in groups {
                    let accumulators = &self.accumulators[group * functions.len()..][..functions.len()];
                    postcard::to_io(accumulators, &mut notes.bytes).expect("an accumulator can be encoded");
                    notes.end_note();
                }
            }
        }
        Batch { notes: Some(notes), ..batch }
    }

    async fn finished(&self, context: &Context, groups: Range<usize>) -> Result<Batch> {
        if let Fold::Count(vars) = &self.spec.fold {
            let mut counts = Values::new(context);
            for &count in &self.weights[groups.clone()] {
                let id = i64::try_from(count).ok().and_then(|count| Inline::Integer(count).id());
                let long = || Computed::Term(Term::typed(&count.to_string(), Inline::Integer(0).datatype()));
                if counts.push(Some(id.map_or_else(long, Computed::Id)))? {
                    counts.number(context).await?;
                }
            }
            let counts = std::iter::repeat_n(counts.finish(context).await?, vars.len());
            return Ok(self.table.keys(groups).bind(vars.iter().copied().zip(counts)));
        }
        let Fold::Aggregates(functions) = &self.spec.fold else { return Ok(self.partial(groups)) };
        let mut batch = self.table.keys(groups.clone());
        for (position, function) in functions.iter().enumerate() {
            let mut values = Values::new(context);
            for group in groups.clone() {
                if values.push(self.accumulators[group * functions.len() + position].finish())? {
                    values.number(context).await?;
                }
            }
            batch.columns.push((function.var, values.finish(context).await?));
        }
        Ok(batch)
    }
}
