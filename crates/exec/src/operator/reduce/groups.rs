//! The groups of a reduction that are in memory: how rows go in, and how they come out.

use std::ops::ControlFlow::{Break, Continue};
use std::ops::Range;

use hexad_model::{Error, Id, Inline, Result, Term, TermRef};
use hexad_plan::Var;
use hexad_sparql::{Accumulator, AggregateKind, Computed, Expr, Row as _, STRING_BYTES_MAX};

use crate::budget::Grant;
use crate::operator::Site;
use crate::operator::formula::Metered;
use crate::operator::step::{Need, Progress, Step};
use crate::operator::text::{Reader, Values};
use crate::physical::{ENTRY, Fold, Function, Reduce, truth};
use crate::rows::{Batch, Notes, Table, add};

/// All accumulators together may outgrow their reservation by this much before it is raised.
const UNRESERVED_BYTES_MAX: usize = 32 << 10;
/// No number or date that is held in an id has a longer text.
const INLINE_TEXT_BYTES_MAX: usize = 64;
/// Groups leave in batches with about this much in their notes, at most.
const NOTES_BYTES_MAX: usize = 1 << 20;
/// The text of fewer rows is as soon fetched whole.
const MASKED_ROWS_MIN: f64 = 256.0;
/// Two ids, a position and a key in the dictionary.
const MASKED_ROW_BYTES: usize = 48;
/// No term has this id, and no text is fetched for it.
const LOSER: Id = Id::MAX;

impl Function {
    pub(super) fn keeps_text(&self) -> bool {
        self.fed
            && matches!(
                self.kind,
                AggregateKind::Min
                    | AggregateKind::Max
                    | AggregateKind::LeastSample
                    | AggregateKind::MinByTerm
                    | AggregateKind::MaxByTerm
                    | AggregateKind::LeastSampleByTerm
                    | AggregateKind::GroupConcat { .. }
            )
    }

    /// About how much it copies when it takes in a value that occurs so many `times`.
    fn copied_bytes(&self, term: Option<TermRef<'_>>, times: u64) -> usize {
        let text_bytes = term.map_or(INLINE_TEXT_BYTES_MAX, |term| term.encoded().len());
        match &self.kind {
            AggregateKind::Min
            | AggregateKind::Max
            | AggregateKind::Sample
            | AggregateKind::LeastSample
            | AggregateKind::MinByTerm
            | AggregateKind::MaxByTerm
            | AggregateKind::LeastSampleByTerm => text_bytes,
            AggregateKind::GroupConcat { separator } => {
                (text_bytes + separator.len()).saturating_mul(times as usize).min(STRING_BYTES_MAX)
            }
            AggregateKind::Count
            | AggregateKind::Sum
            | AggregateKind::Avg
            | AggregateKind::ExactSum
            | AggregateKind::ExactAvg => 0,
        }
    }
}

/// How far a batch has been fed to the aggregates. Each function takes all its rows before the next takes any.
#[derive(Clone, Copy, Default)]
pub(super) struct Position {
    function: usize,
    row: usize,
}

/// A batch on its way into the aggregates.
pub(super) struct Feeding<'a> {
    /// The group of each row.
    groups: Vec<u32>,
    position: Position,
    /// Whether it may stop short if memory is, so that the groups can spill.
    may_stop: bool,
    argument: Option<Argument<'a>>,
}

/// The argument of the function that is being fed.
struct Argument<'a> {
    metered: Metered<'a>,
    reader: Reader,
    copy_grant: Grant,
    /// The argument's column, if it has been [masked](Groups::without_losers).
    masked: Option<Batch>,
}

impl Feeding<'_> {
    pub fn need<'s>(&'s mut self, batch: &'s Batch) -> Need<'s> {
        let Argument { reader, masked, .. } = self.argument.as_mut().expect("only an argument needs text");
        Need::Text(reader, masked.as_ref().unwrap_or(batch))
    }
}

/// Some groups on their way out, with the values of the first aggregates.
pub(super) struct Finishing {
    groups: Range<usize>,
    columns: Vec<Vec<Id>>,
    /// The next aggregate's, for the groups before `next_group`.
    pub values: Values,
    next_group: usize,
}

impl Finishing {
    pub fn new(site: &dyn Site, groups: Range<usize>) -> Self {
        Self { next_group: groups.start, groups, columns: Vec::new(), values: Values::new(site) }
    }
}

pub(super) struct Groups<'a> {
    spec: &'a Reduce,
    pub table: Table,
    weights: Vec<u64>,
    notes: Vec<Box<[u8]>>,
    /// For each group, one for each function.
    accumulators: Vec<Accumulator>,
    /// What the notes and accumulators hold beyond their fixed size.
    pub heap_bytes: usize,
    /// The part of that which a group has from the start, such as a separator.
    pub first_heap_bytes: usize,
    /// What `heap_bytes` was when the groups were last reserved.
    reserved_heap_bytes: usize,
}

impl<'a> Groups<'a> {
    pub fn new(spec: &'a Reduce) -> Self {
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
    pub fn bytes_with(&self, batch: &Batch) -> usize {
        self.bytes_with_part_of(batch, batch.len)
    }

    /// As [`Groups::bytes_with`], for so many average `rows` of the batch.
    pub fn bytes_with_part_of(&self, batch: &Batch, rows: usize) -> usize {
        let note_bytes = batch.notes.as_ref().map_or(0, |notes| notes.bytes.len() * rows / batch.len.max(1));
        let rows = if self.spec.keys.is_empty() { 1 } else { rows };
        let group_bytes = 16 + 2 * self.functions().len() * size_of::<Accumulator>();
        let heap_bytes = self.heap_bytes + rows * self.first_heap_bytes + note_bytes;
        self.table.bytes_with(rows) + (self.table.len() + rows) * group_bytes + heap_bytes
    }

    /// Cuts the groups into batches. A few of them may have nearly all the text.
    pub fn ranges(&self, site: &dyn Site) -> Vec<Range<usize>> {
        let (len, width) = (self.table.len(), self.functions().len());
        let rows_max = site.batch_rows(len);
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

    pub fn number(&mut self, batch: &Batch) -> Vec<u32> {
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

    /// Takes the batch in. If it has to be [fed](Groups::feed) to aggregates, from `start` on, that is left to do.
    pub fn add(&mut self, batch: &Batch, start: Position, may_stop: bool) -> Result<Option<Feeding<'a>>> {
        if self.spec.keys.is_empty()
            && !batch.is_empty()
            && matches!(self.spec.fold, Fold::Weights | Fold::Count(_))
        {
            self.number(&Batch::blank(1));
            self.weights[0] = match &batch.weights {
                Some(weights) => weights.iter().copied().try_fold(self.weights[0], add)?,
                None => add(self.weights[0], batch.len as u64)?,
            };
            return Ok(None);
        }
        let is_counting = matches!(self.spec.fold, Fold::Weights | Fold::Count(_)) && batch.weights.is_none();
        let is_light =
            || batch.len >= self.weights.len() && self.weights.iter().all(|weight| *weight < u64::MAX / 2);
        let unknown = (is_counting && is_light()).then(|| self.table.count_known(batch, &mut self.weights));
        let unknown = unknown.flatten().map(|rows| batch.take(&rows));
        let batch = unknown.as_ref().unwrap_or(batch);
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
            Fold::Aggregates(_) => {
                let may_stop = may_stop && self.table.len() > 1;
                self.reserved_heap_bytes = self.heap_bytes;
                return Ok(Some(Feeding { groups: numbers, position: start, may_stop, argument: None }));
            }
        }
        Ok(None)
    }

    /// If it stops short for lack of memory, it gives the position to go on from.
    pub fn feed(
        &mut self,
        site: &dyn Site,
        batch: &Batch,
        feeding: &mut Feeding<'a>,
        grant: &mut Grant,
    ) -> Result<Progress<Option<Position>>> {
        let Some(function) = self.functions().get(feeding.position.function) else {
            return Ok(Continue(None));
        };
        if function.fed && (feeding.argument.is_some() || !self.feed_ids(batch, feeding)?) {
            match self.feed_values(site, batch, feeding, grant)? {
                Continue(None) => {}
                unfinished => return Ok(unfinished),
            }
        }
        (feeding.position, feeding.argument) =
            (Position { function: feeding.position.function + 1, row: 0 }, None);
        Ok(Break(Step::Worked))
    }

    /// Feeds the current function, if that takes neither text nor an evaluator.
    fn feed_ids(&mut self, batch: &Batch, Feeding { groups, position, .. }: &Feeding<'a>) -> Result<bool> {
        let (function, width) = (&self.functions()[position.function], self.functions().len());
        let slot = |row: usize| groups[row] as usize * width + position.function;
        let Some(argument) = &function.argument else {
            let anything = truth(true);
            (0..batch.len)
                .try_for_each(|row| self.accumulators[slot(row)].add(anything, None, batch.weight(row)))?;
            return Ok(true);
        };
        // Numbers and dates are held in their ids.
        if let Expr::Column(var) = *argument
            && let Some(ids) = batch.get(var)
            && ids.iter().all(|id| id.is_inline())
            && !matches!(function.kind, AggregateKind::GroupConcat { .. })
        {
            for (row, &id) in ids.iter().enumerate() {
                let (slot, times) = (slot(row), batch.weight(row));
                if !self.accumulators[slot].try_add_integer(id, times) {
                    self.change(slot, |accumulator| accumulator.add(id, None, times))?;
                }
            }
            return Ok(true);
        }
        Ok(false)
    }

    /// Feeds the current function the values of its argument.
    fn feed_values(
        &mut self,
        site: &dyn Site,
        batch: &Batch,
        Feeding { groups, position, may_stop, argument }: &mut Feeding<'a>,
        grant: &mut Grant,
    ) -> Result<Progress<Option<Position>>> {
        let (function, width) = (&self.functions()[position.function], self.functions().len());
        let expr = function.argument.as_ref().expect("a function without one is fed ids");
        let Argument { metered, reader, copy_grant, masked } = match argument {
            Some(argument) => argument,
            None => {
                let vars = match expr {
                    _ if function.kind.needs_terms() => expr.columns(),
                    Expr::Column(_) => Vec::new(),
                    _ => expr.columns_needing_terms(),
                };
                let reader = Reader::new(vars).starting_at(position.row);
                let masked = match (expr, &function.kind) {
                    (
                        Expr::Column(var),
                        AggregateKind::Min
                        | AggregateKind::Max
                        | AggregateKind::MinByTerm
                        | AggregateKind::MaxByTerm,
                    ) => {
                        let slot = |row: usize| groups[row] as usize * width + position.function;
                        self.without_losers(site, batch, *var, slot)?
                    }
                    _ => None,
                };
                argument.insert(Argument {
                    metered: Metered::new(site, expr)?,
                    reader,
                    copy_grant: site.grant(),
                    masked,
                })
            }
        };
        let mut stop = None;
        let read = reader.for_each(site, masked.as_ref().unwrap_or(batch), |row| {
            if masked.as_ref().is_some_and(|masked| masked.columns[0].1[row.row] == LOSER) {
                return Ok(Continue(()));
            }
            let (slot, times) = (groups[row.row] as usize * width + position.function, batch.weight(row.row));
            let mut add = |(id, term): (Id, Option<TermRef<'_>>)| {
                // The aggregate copies the text, and the groups' grant follows only afterwards.
                let copied_bytes = function.copied_bytes(term, times);
                if copied_bytes > UNRESERVED_BYTES_MAX {
                    copy_grant.reserve_required(copied_bytes, "grouping")?;
                }
                self.change(slot, |accumulator| accumulator.add(id, term, times))
            };
            // A computed value may be long, and is dropped before the task pauses.
            match *expr {
                Expr::Column(var) => add((row.id(var), row.terms.get(var, row.row)))?,
                _ if function.kind.is_total() => {
                    self.change(slot, |total| metered.evaluator.add_to(total, row, times))?
                }
                _ => add(row.spell(&metered.evaluator.value(row)?))?,
            }
            // A batch's size says nothing of how long its texts are, or how often each occurs.
            if self.heap_bytes > self.reserved_heap_bytes + UNRESERVED_BYTES_MAX {
                let bytes = self.bytes_with(&Batch::default());
                copy_grant.release();
                let has_room = grant.try_reserve_spillable(bytes);
                grant.reserve_required(bytes, "grouping")?;
                if *may_stop && !has_room {
                    stop = Some(Position { row: row.row + 1, ..*position });
                    return Ok(Break(Step::Worked));
                }
                self.reserved_heap_bytes = self.heap_bytes;
            }
            metered.pay(site)
        })?;
        Ok(if stop.is_some() { Continue(stop) } else { read.map_continue(|()| None) })
    }

    /// The column of `var`, with [`LOSER`] for the terms whose first bytes, where this shard has them, show that they are not the
    /// extreme of their row's `slot`. The rest of their text is then never read.
    fn without_losers(
        &self,
        site: &dyn Site,
        batch: &Batch,
        var: Var,
        slot: impl Fn(usize) -> usize,
    ) -> Result<Option<Batch>> {
        let mut grant = site.grant();
        if (batch.len as f64) < site.tuned(MASKED_ROWS_MIN)
            || site.scope().shard == ENTRY
            || !grant.try_reserve_spillable(batch.len * MASKED_ROW_BYTES)
        {
            return Ok(None);
        }
        let (mut ids, shard) = (batch.column(var).into_owned(), site.snapshot().shard());
        let may_lose = |&(row, id): &(usize, Id)| {
            id.is_stored() && shard.contains(id.bucket()) && self.accumulators[slot(row)].has_extreme()
        };
        let (rows, sought): (Vec<_>, Vec<_>) = ids.iter().copied().enumerate().filter(may_lose).unzip();
        site.snapshot().read_heads(&sought, |position, head| {
            let loses = self.accumulators[slot(rows[position])].beats(head);
            if loses == Some(true) {
                ids[rows[position]] = LOSER;
            }
            loses.is_none()
        })?;
        site.spend(rows.len());
        Ok(Some(Batch::blank(batch.len).bind([(var, ids)])))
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
    pub fn partial(&self, groups: Range<usize>) -> Batch {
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

    /// The groups as rows with the values of their aggregates. The fold is a grouping.
    pub fn finish(&self, finishing: &mut Finishing) -> Result<Progress<Batch>> {
        let Finishing { groups, columns, values, next_group } = finishing;
        let count_vars = if let Fold::Count(vars) = &self.spec.fold { Some(vars) } else { None };
        while columns.len() < count_vars.map_or(self.functions().len(), |_| 1) {
            for group in *next_group..groups.end {
                *next_group = group + 1;
                if let Break(step) = values.push(self.value(group, columns.len()))? {
                    return Ok(Break(step));
                }
            }
            match values.take() {
                Continue(ids) => columns.push(ids),
                Break(step) => return Ok(Break(step)),
            }
            *next_group = groups.start;
        }
        let mut batch = self.table.keys(groups.clone());
        if let Some(vars) = count_vars {
            let counts = std::iter::repeat_n(columns.remove(0), vars.len());
            return Ok(Continue(batch.bind(vars.iter().copied().zip(counts))));
        }
        batch.columns.extend(self.functions().iter().map(|function| function.var).zip(columns.drain(..)));
        Ok(Continue(batch))
    }

    fn value(&self, group: usize, function: usize) -> Option<Computed> {
        if let Fold::Aggregates(functions) = &self.spec.fold {
            return self.accumulators[group * functions.len() + function].finish();
        }
        let count = self.weights[group];
        let id = i64::try_from(count).ok().and_then(|count| Inline::Integer(count).id());
        let long = || Computed::Term(Term::typed(&count.to_string(), Inline::Integer(0).datatype()));
        Some(id.map_or_else(long, Computed::Id))
    }
}
