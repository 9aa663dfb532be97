//! Joins of a stream with rows that are not in an index.
//!
//! The other side, the *build* side, was sent here by an earlier stage, and is put in a hash table. If it
//! does not fit, both sides are cut into parts on disk. A part that still does not fit, because one key
//! fills it, is read again in pieces for each batch of the stream: slow, but exact and bounded.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use hexad_model::{Id, Result};
use hexad_plan::Var;

use super::driver::Inner;
use super::feed::{Batches, read};
use super::parts::Parts;
use super::step::{BoxOperator, Input, Operator, Step, from_fn};
use super::{Driver, Feed, Site};
use crate::budget::Grant;
use crate::physical::{Join, JoinKind, truth};
use crate::rows::{Batch, Buffer, Extent, RankedBitmap, SievedTable, Table};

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

/// `depth` is how often the rows have been cut into parts already.
pub(super) fn join<'a>(
    site: &'a dyn Site,
    join: &'a Join,
    build: Arc<Buffer>,
    depth: u64,
) -> BoxOperator<'a> {
    // The table is built at the first step, so that a pause can come between those of a long chain of joins.
    let (mut build, mut chosen) = (Some(build), None);
    from_fn(move |input| {
        if let Some(build) = build.take() {
            site.spend(0);
            chosen = Some(choose(site, join, build, depth)?);
        }
        chosen.as_mut().expect("the first step has chosen").step(input)
    })
}

fn choose<'a>(site: &'a dyn Site, join: &'a Join, build: Arc<Buffer>, depth: u64) -> Result<BoxOperator<'a>> {
    let (mut grant, keys) = (site.grant(), &join.keys);
    let bytes = 2 * build.bytes + build.rows * INDEX_ROW_BYTES + bitmap_extra_bytes(build.rows, keys);
    let fits = grant.try_reserve_spillable(bytes);
    if !fits && !keys.is_empty() && depth < SPLITS_MAX && build.rows > site.batch_rows(0) {
        let cutting = Some([(); 2].map(|()| Parts::new(site, keys, depth)));
        let (uncut, pairs, inner) = (Some(Box::new(read(site, build)) as _), Vec::new(), Inner::default());
        return Ok(Box::new(PartitionedJoin { site, join, depth, uncut, cutting, pairs, inner }));
    }
    let index = fits.then(|| Index::of_all(&build, keys)).transpose()?;
    let (pieces, batch, matched, probe) = Default::default();
    Ok(Box::new(HashJoin { site, join, build, fits, _grant: grant, pieces, index, batch, matched, probe }))
}

/// Cuts both sides into parts on disk, and joins each pair of parts.
struct PartitionedJoin<'a> {
    site: &'a dyn Site,
    join: &'a Join,
    depth: u64,
    /// What is left of the build side.
    uncut: Option<Box<dyn Batches + 'a>>,
    /// The build side and the input, until that has ended.
    cutting: Option<[Parts<'a>; 2]>,
    pairs: Vec<(Arc<Buffer>, Arc<Buffer>)>,
    inner: Inner<'a>,
}

impl Operator for PartitionedJoin<'_> {
    fn step(&mut self, input: &mut Input) -> Result<Step> {
        if let Some([builds, probes]) = &mut self.cutting {
            if let Some(batch) = self.uncut.as_mut().and_then(Iterator::next) {
                return builds.push(batch?).map(|()| Step::Worked);
            }
            self.uncut = None;
            input.take().map(|batch| probes.push(batch)).transpose()?;
            if !input.has_ended {
                return Ok(Step::Starved);
            }
        }
        if let Some([builds, probes]) = self.cutting.take() {
            let pairs = builds.finish().into_iter().zip(probes.finish());
            self.pairs = pairs.filter(|(_, probe)| probe.rows > 0).rev().collect();
        }
        if let Some(step) = self.inner.step()? {
            return Ok(step);
        }
        let Some((build, probe)) = self.pairs.pop() else { return Ok(Step::Done) };
        let part = join(self.site, self.join, build, self.depth + 1);
        Ok(self.inner.start(Driver::of_one(self.site, part, Feed::buffer(self.site, probe))))
    }
}

struct HashJoin<'a> {
    site: &'a dyn Site,
    join: &'a Join,
    build: Arc<Buffer>,
    /// Whether `index` has the whole build side. Otherwise it has one of its `pieces` after another, for each batch.
    fits: bool,
    _grant: Grant,
    pieces: Option<Box<dyn Batches + 'a>>,
    index: Option<Index>,
    batch: Batch,
    /// Which rows of the batch have a partner.
    matched: Vec<bool>,
    probe: Option<Probe>,
}

impl Operator for HashJoin<'_> {
    fn step(&mut self, input: &mut Input) -> Result<Step> {
        let (site, join) = (self.site, self.join);
        if let Some((probe, index)) = self.probe.as_mut().zip(self.index.as_ref()) {
            let joined = index.probe(site, join, &self.batch, probe, &mut self.matched)?;
            self.probe.take_if(|probe| probe.next == probe.found.len());
            return Ok(if joined.is_empty() { Step::Worked } else { Step::Rows(joined) });
        }
        self.index.take_if(|_| !self.fits);
        if self.batch.is_empty() {
            // A join can give two batches for one, so empty ones would multiply along a chain of joins.
            let Some(batch) = input.take().filter(|batch| !batch.is_empty()) else { return Ok(input.lack()) };
            if let Some(index) = self.index.as_ref().filter(|index| index.is_look_up(join, &batch)) {
                site.spend(batch.work_rows() / 2);
                return index.look_up(batch).map(Step::Rows);
            }
            (self.matched, self.batch) = (vec![false; batch.len], batch);
            self.pieces = (!self.fits).then(|| Box::new(read(site, self.build.clone())) as _);
        } else if let Some(piece) = self.pieces.as_mut().and_then(Iterator::next) {
            self.index = Some(Index::new(piece?, &join.keys));
        } else {
            let (batch, matched) = (std::mem::take(&mut self.batch), std::mem::take(&mut self.matched));
            return Ok(match join.kind {
                JoinKind::Inner => Step::Worked,
                JoinKind::Left | JoinKind::Minus { .. } => Step::Rows(batch.filter(|row| !matched[row])),
                JoinKind::Mark(var) => Step::Rows(marked(batch, var, &matched)),
            });
        }
        self.probe = self.index.as_ref().map(|index| Probe {
            found: index.keys.find(&self.batch),
            next: 0,
            compared: 0,
            rows_max: site.batch_rows(0),
            scanned_max: site.tuned(SCANNED_ROWS_MAX) as usize,
        });
        Ok(Step::Worked)
    }
}

/// How far a batch has been compared with an [`Index`].
struct Probe {
    /// The rows whose key it has, each with the key's number.
    found: Vec<(u32, u32)>,
    /// A position in `found`, and how many of that row's candidates are done.
    next: usize,
    compared: usize,
    /// The most comparisons in the next step.
    rows_max: usize,
    scanned_max: usize,
}

fn bitmap_extra_bytes(rows: usize, keys: &[Var]) -> usize {
    if keys.len() == 1 { rows.min(BITMAP_EXTRA_ROWS_MAX) * BITMAP_EXTRA_ROW_BYTES } else { 0 }
}

pub(super) fn marked(batch: Batch, var: Var, matched: &[bool]) -> Batch {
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

    /// Whether each row of `batch` is joined with the one row that has its keys, or is dropped.
    fn is_look_up(&self, join: &Join, batch: &Batch) -> bool {
        join.kind == JoinKind::Inner
            && self.starts.len() == self.rows.len + 1
            && self.rows.columns.iter().all(|(var, _)| batch.get(*var).is_none())
    }

    fn look_up(&self, batch: Batch) -> Result<Batch> {
        if let (Keys::Dense(key, bitmap), [], None) = (&self.keys, &self.rows.columns[..], &self.rows.weights)
        {
            let kept = bitmap.select(&batch.column(*key));
            return Ok(if kept.len() == batch.len { batch } else { batch.take(&kept) });
        }
        let (ours, theirs): (Vec<_>, Vec<_>) = self.keys.find(&batch).into_iter().unzip();
        self.pair(&batch, &ours, &theirs)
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

    /// Takes `probe` a step further. Sets `matched` for the rows that have a partner, and gives the joined rows if the kind
    /// has any.
    fn probe(
        &self,
        site: &dyn Site,
        join: &Join,
        batch: &Batch,
        probe: &mut Probe,
        matched: &mut [bool],
    ) -> Result<Batch> {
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
        let scanned_max = if needs_overlap || !shared.is_empty() { probe.scanned_max } else { usize::MAX };
        while let Some(&(row, number)) = probe.found.get(probe.next) {
            let (mut group, mut listed) =
                (self.starts[number as usize]..self.starts[number as usize + 1], Vec::new());
            if group.len() > scanned_max
                && let Some(candidates) = self.candidates(group.clone(), batch, row as usize, needs_overlap)
            {
                (group, listed) = (0..0, candidates);
            }
            let (skipped, compared_before) = (std::mem::take(&mut probe.compared), compared);
            let mut others = group.chain(listed.into_iter().flatten().copied());
            if skipped > 0 {
                others.nth(skipped - 1);
            }
            for other in others {
                compared += 1;
                if are_partners(row as usize, other as usize) {
                    matched[row as usize] = true;
                    if !yields_pairs {
                        break;
                    }
                    ours.push(row);
                    theirs.push(other);
                }
                if compared >= probe.rows_max {
                    site.spend(compared);
                    probe.compared = skipped + compared - compared_before;
                    probe.rows_max = site.batch_rows(probe.rows_max * 4);
                    return self.pair(batch, &ours, &theirs);
                }
            }
            probe.next += 1;
        }
        site.spend(batch.work_rows() + compared);
        self.pair(batch, &ours, &theirs)
    }

    fn pair(&self, batch: &Batch, ours: &[u32], theirs: &[u32]) -> Result<Batch> {
        let (mut joined, other) = (batch.take(ours), self.rows.take(theirs));
        if let Some(weights) = other.weights {
            joined.multiply_weights(weights.into_iter())?;
        }
        Ok(joined.bind(other.columns))
    }
}
