//! Joins of a stream with rows that are not in an index.
//!
//! The other side, the *build* side, was sent here by an earlier stage, and is put in a hash table. If it
//! does not fit, both sides are cut into parts on disk. A part that still does not fit, because one key
//! fills it, is read again in pieces for each batch of the stream: slow, but exact and bounded.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use async_stream::try_stream;
use futures::TryStreamExt;
use hexad_model::{Id, Result};
use hexad_plan::Var;

use super::{Parts, Rows, once, pipeline, read};
use crate::physical::{Join, JoinKind, Op, truth};
use crate::rows::{Batch, Buffer, Extent, RankedBitmap, SievedTable, Table, multiply};
use crate::worker::Context;

const SPLITS_MAX: u64 = 2;
/// The table, its lists, and a copy of the rows.
const INDEX_ROW_BYTES: usize = 48;
/// Keys are numbered by a bitmap if, with its ranks, that takes no more than a hash table would for each row, and this
/// much besides for each of the first rows.
const BITMAP_ROW_BYTES: usize = 24;
const BITMAP_EXTRA_ROW_BYTES: usize = 48;
const BITMAP_EXTRA_ROWS_MAX: usize = 32 << 10;
/// Up to this many build rows with the same keys are all compared with a row. Among more, it is looked up.
const SCANNED_ROWS_MAX: f64 = 32.0;

pub(super) fn join<'a>(context: &'a Context, join: &'a Join, input: Rows<'a>) -> Rows<'a> {
    match context.take_input(join.build) {
        Ok(build) => join_part(context, join, build, input, 0),
        Err(error) => Box::pin(futures::stream::iter([Err(error)])),
    }
}

fn join_part<'a>(
    context: &'a Context,
    join: &'a Join,
    build: Arc<Buffer>,
    mut input: Rows<'a>,
    depth: u64,
) -> Rows<'a> {
    Box::pin(try_stream! {
        let mut grant = context.grant();
        let fits = grant.try_reserve_spillable(2 * build.bytes + build.rows * INDEX_ROW_BYTES + bitmap_extra_bytes(build.rows, &join.keys));
        if !fits && !join.keys.is_empty() && depth < SPLITS_MAX && build.rows > context.batch_rows(0) {
            let builds = Parts::new(context, &join.keys, depth).fill(read(context, build)).await?;
            let probes = Parts::new(context, &join.keys, depth).fill(input).await?;
            for (build, probe) in builds.into_iter().zip(probes).filter(|(_, probe)| probe.rows > 0) {
                for await batch in join_part(context, join, build, read(context, probe), depth + 1) {
                    yield batch?;
                }
            }
            return;
        }
        let whole = fits.then(|| Index::of_all(&build, &join.keys)).transpose()?;
        while let Some(batch) = input.try_next().await? {
            // A join can give two batches for one, so empty ones would multiply along a chain of joins.
            if batch.is_empty() {
                continue;
            }
            let mut matched = vec![false; batch.len];
            if let Some(index) = &whole {
                for await joined in index.probe(context, join, &batch, &mut matched) {
                    yield joined?;
                }
            } else {
                for await piece in read(context, build.clone()) {
                    let index = Index::new(piece?, &join.keys);
                    for await joined in index.probe(context, join, &batch, &mut matched) {
                        yield joined?;
                    }
                }
            }
            match join.kind {
                JoinKind::Inner => {}
                JoinKind::Left | JoinKind::Minus { .. } => yield batch.filter(|row| !matched[row]),
                JoinKind::Mark(var) => yield marked(batch, var, &matched),
            }
        }
    })
}

fn bitmap_extra_bytes(rows: usize, keys: &[Var]) -> usize {
    if keys.len() == 1 { rows.min(BITMAP_EXTRA_ROWS_MAX) * BITMAP_EXTRA_ROW_BYTES } else { 0 }
}

fn marked(batch: Batch, var: Var, matched: &[bool]) -> Batch {
    batch.bind([(var, matched.iter().copied().map(truth).collect())])
}

struct Index {
    /// Without the keys, and sorted by their numbers.
    rows: Batch,
    keys: Keys,
    starts: Vec<u32>,
    /// For each column, once it is needed: see [`Index::by_value`]. These fit where the unsorted rows were.
    by_value: Vec<OnceLock<Vec<u32>>>,
}

/// Finds the number of a row's key.
enum Keys {
    Hashed(SievedTable),
    Dense(Var, RankedBitmap),
}

impl Keys {
    /// The keys of `rows`, how many differ, and the number of each row's.
    fn of(rows: &Batch, keys: &[Var]) -> (Self, usize, Vec<u32>) {
        if let [key] = *keys
            && let Some(ids) = rows.get(key)
            && let Some(extent) = Extent::of(ids)
            && extent.bitmap_bytes() / 2 * 3
                <= (rows.len * BITMAP_ROW_BYTES + bitmap_extra_bytes(rows.len, keys)) as u64
        {
            let bitmap = RankedBitmap::new(extent, ids);
            let (count, numbers) = (bitmap.len(), ids.iter().map(|&id| bitmap.number(id)).collect());
            return (Self::Dense(key, bitmap), count, numbers);
        }
        let mut table = Table::new(keys);
        let (numbers, count) = (table.insert(rows), table.len());
        (Self::Hashed(SievedTable::new(table)), count, numbers)
    }

    /// The rows whose key it has, each with the key's number.
    fn find(&self, batch: &Batch) -> Vec<(u32, u32)> {
        match self {
            Self::Hashed(table) => table.find(batch),
            Self::Dense(key, bitmap) => bitmap.find(&batch.column(*key)),
        }
    }
}

impl Index {
    fn of_all(build: &Arc<Buffer>, keys: &[Var]) -> Result<Self> {
        let mut rows = Batch::default();
        for batch in build.clone().read() {
            rows.append(batch?);
        }
        Ok(Self::new(rows, keys))
    }

    fn new(rows: Batch, keys: &[Var]) -> Self {
        let (numbered, count, numbers) = Keys::of(&rows, keys);
        let mut starts = vec![0u32; count + 1];
        numbers.iter().for_each(|&number| starts[number as usize + 1] += 1);
        (0..count).for_each(|number| starts[number + 1] += starts[number]);
        let (mut next, mut order) = (starts.clone(), vec![0; rows.len]);
        for (row, &number) in numbers.iter().enumerate() {
            order[next[number as usize] as usize] = row as u32;
            next[number as usize] += 1;
        }
        let rows = rows.take_without(&order, keys);
        let by_value = vec![OnceLock::new(); rows.columns.len()];
        Self { rows, keys: numbered, starts, by_value }
    }

    /// The positions of the rows, with those that have the same keys sorted by a column, unbound values first.
    fn by_value(&self, column: usize) -> &[u32] {
        self.by_value[column].get_or_init(|| {
            let (ids, mut order) = (&self.rows.columns[column].1, Vec::from_iter(0..self.rows.len as u32));
            for group in self.starts.windows(2) {
                order[group[0] as usize..group[1] as usize]
                    .sort_unstable_by_key(|&row| (ids[row as usize].is_bound(), ids[row as usize]));
            }
            order
        })
    }

    /// The rows of `group`, which have the same keys, that could be partners of `row` in the probing `batch`.
    ///
    /// A shared variable that some rows leave unbound cannot be a key, but most rows usually bind it. Looking up its
    /// value saves comparing every pair of rows. Returns `None` if all are candidates. With `needs_overlap`, a row may
    /// be listed more than once.
    fn candidates(
        &self,
        group: Range<u32>,
        batch: &Batch,
        row: usize,
        needs_overlap: bool,
    ) -> Option<Vec<&[u32]>> {
        let columns = self.rows.columns.iter().enumerate();
        let lookups = columns.filter_map(|(column, (var, ids))| {
            let value = Some(batch.get(*var)?[row]).filter(|value| value.is_bound())?;
            let rows = &self.by_value(column)[group.start as usize..group.end as usize];
            let (unbound, bound) = rows.split_at(rows.partition_point(|&row| !ids[row as usize].is_bound()));
            let rest = &bound[bound.partition_point(|&row| ids[row as usize] < value)..];
            Some([&rest[..rest.partition_point(|&row| ids[row as usize] == value)], unbound])
        });
        if needs_overlap {
            return Some(lookups.map(|[equal, _]| equal).collect());
        }
        lookups.min_by_key(|[equal, unbound]| equal.len() + unbound.len()).map(Vec::from)
    }

    /// Sets `matched` for the rows that have a partner, and yields the joined rows if the kind has any.
    fn probe<'a>(
        &'a self,
        context: &'a Context,
        join: &'a Join,
        batch: &'a Batch,
        matched: &'a mut [bool],
    ) -> Rows<'a> {
        Box::pin(try_stream! {
            let shared = self.rows.columns.iter().filter_map(|(var, theirs)| Some((batch.get(*var)?, theirs)));
            let shared: Vec<(&[Id], &Vec<Id>)> = shared.collect();
            let needs_overlap = join.kind == JoinKind::Minus { needs_overlap: true };
            let are_partners = |row: usize, other: usize| {
                let mut pairs = shared.iter().map(|(ours, theirs)| (ours[row], theirs[other]));
                pairs.clone().all(|(a, b)| a == b || !a.is_bound() || !b.is_bound())
                    && (!needs_overlap || pairs.any(|(a, b)| a.is_bound() && b.is_bound()))
            };
            let yields_pairs = matches!(join.kind, JoinKind::Inner | JoinKind::Left);
            let (mut ours, mut theirs, mut compared) = (Vec::new(), Vec::new(), 0);
            let mut rows_max = context.batch_rows(0);
            let can_narrow = needs_overlap || !shared.is_empty();
            let scanned_max = if can_narrow { context.engine.tuned(SCANNED_ROWS_MAX) as usize } else { usize::MAX };
            for (row, number) in self.keys.find(batch) {
                let (mut group, mut listed) = (self.starts[number as usize]..self.starts[number as usize + 1], Vec::new());
                if group.len() > scanned_max
                    && let Some(candidates) = self.candidates(group.clone(), batch, row as usize, needs_overlap)
                {
                    (group, listed) = (0..0, candidates);
                }
                for other in group.chain(listed.into_iter().flatten().copied()) {
                    compared += 1;
                    if are_partners(row as usize, other as usize) {
                        matched[row as usize] = true;
                        if !yields_pairs {
                            break;
                        }
                        ours.push(row);
                        theirs.push(other);
                    }
                    if compared >= rows_max {
                        context.pace(std::mem::take(&mut compared)).await?;
                        yield self.pair(batch, &std::mem::take(&mut ours), &std::mem::take(&mut theirs))?;
                        rows_max = context.batch_rows(rows_max * 4);
                    }
                }
            }
            context.pace(batch.work_rows() + compared).await?;
            yield self.pair(batch, &ours, &theirs)?;
        })
    }

    fn pair(&self, batch: &Batch, ours: &[u32], theirs: &[u32]) -> Result<Batch> {
        let (mut joined, other) = (batch.take(ours), self.rows.take(theirs));
        if let Some(weights) = other.weights {
            let products =
                weights.into_iter().enumerate().map(|(row, weight)| multiply(joined.weight(row), weight));
            joined.weights = Some(products.collect::<Result<_>>()?);
        }
        Ok(joined.bind(other.columns))
    }
}

/// Runs `ops` on each batch, and remembers which rows led to anything.
pub(super) fn nested<'a>(
    context: &'a Context,
    ops: &'a [Op],
    row: Var,
    outcome: Option<Var>,
    mut input: Rows<'a>,
) -> Rows<'a> {
    Box::pin(try_stream! {
        while let Some(batch) = input.try_next().await? {
            let mut matched = vec![false; batch.len];
            // A test needs only the columns that it reads.
            let is_needed = |var: Var| outcome.is_none() || ops.iter().any(|op| op.may_read(var));
            let columns = batch.columns.iter().filter(|(var, _)| is_needed(*var)).cloned().collect();
            let weights = batch.weights.as_ref().filter(|_| outcome.is_none()).cloned();
            let numbered = Batch { len: batch.len, columns, weights, notes: batch.notes.clone() }
                .bind([(row, (0..batch.len as u64).map(Id).collect())]);
            for await found in pipeline(context, ops, once(context, numbered), usize::MAX) {
                let mut found = found?;
                found.remove(row).into_iter().flatten().for_each(|number| matched[number.0 as usize] = true);
                if outcome.is_none() {
                    yield found;
                }
            }
            yield match outcome {
                Some(var) => marked(batch, var, &matched),
                None => batch.filter(|row| !matched[row]),
            };
        }
    })
}
