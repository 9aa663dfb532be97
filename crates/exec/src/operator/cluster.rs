//! Brings the rows of a long input together by the key that they are about to seek. See journal/plans-at-size.md.
//!
//! A merge join sorts one batch at a time. If the keys come in any order, each batch sweeps the whole index, and reads every block
//! again. Dealt out into ranges of keys first, each batch sweeps its own stretch, and equal keys meet in one batch.

use std::collections::VecDeque;

use hexad_model::{Id, Result};
use hexad_plan::Var;

use super::Site;
use super::feed::Batches;
use crate::budget::Grant;
use crate::physical::{Fold, Op, Place, Reduce};
use crate::rows::Batch;

/// The most that waits at a time. Any further rows make another sweep.
const HELD_BYTES_MAX: f64 = (64 << 20) as f64;
const RANGES_MAX: usize = 256;
const SAMPLED_KEYS_PER_RANGE: usize = 8;

/// The variable by whose values the `ops` first read an index or a dictionary, unless they may stop early.
pub(super) fn sought_key(ops: &[Op]) -> Option<Var> {
    let only_merges = |op: &&Op| {
        matches!(op, Op::Project { .. } | Op::Reduce(Reduce { fold: Fold::Nothing | Fold::Weights, .. }))
    };
    let key = match ops.iter().find(|op| !only_merges(op))? {
        Op::Match(pattern) => pattern.places[..pattern.prefix_len()]
            .iter()
            .find_map(|place| if let Place::Bound(var) = place { Some(*var) } else { None }),
        Op::Nested { ops, .. } => sought_key(ops),
        Op::Union(arms) => sought_key(arms.first()?),
        Op::Filter(filter) if filter.reads_text() => filter.columns().first().copied(),
        _ => None,
    };
    key.filter(|_| !ops.iter().any(Op::stops_early))
}

/// The rows of the `batches`, of which there are `all_rows`. Without a `key` they pass as they come. With one, it gives an empty
/// batch for each that it takes in, so that the task can be paced.
pub(super) fn clustered(
    site: &dyn Site,
    batches: impl Batches,
    all_rows: usize,
    key: Option<Var>,
) -> impl Batches {
    let mut ranges =
        key.map(|key| Ranges { key, bounds: Vec::new(), pieces: Vec::new(), bytes: 0, grant: site.grant() });
    let (mut batches, mut leaving) = (batches.fuse(), VecDeque::<Batch>::new());
    let mut next = move || -> Result<Option<Batch>> {
        let Some(ranges) = &mut ranges else { return batches.next().transpose() };
        let rows_max = site.batch_rows(all_rows);
        if let Some(mut batch) = leaving.pop_front() {
            while let Some(piece) = leaving.pop_front_if(|piece| batch.len + piece.len <= rows_max) {
                batch.append(piece);
            }
            site.spend(batch.work_rows());
            ranges.release(batch.size_bytes(), leaving.is_empty());
            return Ok(Some(batch));
        }
        match batches.next().transpose()? {
            // Rows that come in order are likely to go on so.
            Some(batch) if batch.notes.is_some() || batch.get(ranges.key).is_none_or(<[Id]>::is_sorted) => {
                return Ok(Some(batch));
            }
            Some(batch) => {
                site.spend(batch.work_rows());
                if !ranges.grant.try_reserve_spillable(ranges.bytes + batch.size_bytes()) {
                    leaving = ranges.take();
                    return Ok(Some(batch));
                }
                ranges.add(batch, (2 * all_rows / rows_max).clamp(2, RANGES_MAX));
                if ranges.bytes as f64 >= site.tuned(HELD_BYTES_MAX).min(HELD_BYTES_MAX) {
                    leaving = ranges.take();
                }
            }
            None if ranges.pieces.is_empty() => return Ok(None),
            None => leaving = ranges.take(),
        }
        Ok(Some(Batch::default()))
    };
    std::iter::from_fn(move || next().transpose())
}

/// The rows that wait.
struct Ranges {
    key: Var,
    /// Where each range but the first begins.
    bounds: Vec<Id>,
    pieces: Vec<Vec<Batch>>,
    bytes: usize,
    grant: Grant,
}

impl Ranges {
    /// The first batch is the sample from which so many `ranges` are made.
    fn add(&mut self, batch: Batch, ranges: usize) {
        let keys = batch.column(self.key);
        if self.pieces.is_empty() {
            let stride = keys.len().div_ceil(ranges * SAMPLED_KEYS_PER_RANGE);
            let mut sample = Vec::from_iter(keys.iter().copied().step_by(stride));
            sample.sort_unstable();
            self.bounds = (1..ranges).map(|range| sample[range * sample.len() / ranges]).collect();
            self.pieces.resize_with(ranges, Vec::new);
        }
        let range_of = |key: &Id| self.bounds.partition_point(|bound| bound <= key) as u16;
        let range_of_row = Vec::from_iter(keys.iter().map(range_of));
        self.bytes += batch.size_bytes();
        for (range, piece) in batch.split(self.pieces.len(), &range_of_row) {
            self.pieces[range].push(piece);
        }
    }

    /// All of them, range after range. They stay reserved until they are released.
    fn take(&mut self) -> VecDeque<Batch> {
        self.pieces.drain(..).flatten().collect()
    }

    fn release(&mut self, bytes: usize, is_last: bool) {
        self.bytes = if is_last { 0 } else { self.bytes.saturating_sub(bytes) };
        self.grant.try_reserve_spillable(self.bytes);
    }
}

#[test]
fn batches_cover_one_stretch_of_keys_each() {
    use crate::budget::Budget;
    use crate::dispatch::scripted::{EntrySite, LIMITS};

    const ROWS: u64 = 16 << 10;
    hexad_runtime::sim::run(0, async move |world| {
        let budget = Budget::new(&world.start(1), LIMITS).unwrap();
        let workspace = super::Workspace::new(budget.share(), 1).unwrap();
        let site = EntrySite { workspace, dataset: Default::default(), expressions: Default::default() };
        let mut buffer = site.buffer();
        let keys = (0..ROWS).map(|row| Id(1 + row * 7_919 % ROWS)).collect();
        buffer.push(Batch::blank(ROWS as usize).bind([(0, keys)])).unwrap();
        let batches = clustered(&site, super::read(&site, buffer.into()), ROWS as usize, Some(0));
        let (mut all, mut swept) = (Vec::new(), 0);
        for batch in batches.map(Result::unwrap).filter(|batch| !batch.is_empty()) {
            let keys = batch.column(0);
            swept += keys.iter().max().unwrap().0 - keys.iter().min().unwrap().0;
            all.extend_from_slice(&keys);
        }
        all.sort_unstable();
        assert!(all.into_iter().eq((1..=ROWS).map(Id)));
        assert!(swept < 3 * ROWS, "the batches sweep {swept} keys");
    });
}
