//! An external merge sort, from the runs of one ordering to a single run of another.
//!
//! Every version and every tombstone is carried over with its commit. The result is read back, and must hold the
//! same entries as its source.

use std::hash::BuildHasher;
use std::sync::Arc;

use hexad_model::{Error, Id, Order, Result};
use hexad_runtime::{Env, Pool};
use rustc_hash::FxBuildHasher;

use crate::compaction::{Garbage, IndexMerge, MERGE_MEMORY_BYTES, MERGE_WIDTH_MAX, Step, for_each_entry};
use crate::entry::Entry;
use crate::folder::NewFolder;
use crate::run::{IndexRun, Run, Runs};

/// The entries that are sorted in memory at a time: 2.5 MiB of them.
const BATCH_ENTRIES: usize = 64 << 10;
/// The room for the result, against its source. Orderings differ in size.
const RESULT_PERCENT: u64 = 150;
/// Runs that will be merged again have pieces this many times smaller, since a merge holds back one of each.
const SCRATCH_PIECE_PARTS: u64 = 8;

pub(crate) struct Sorter<'a, 'b> {
    folder: &'a mut NewFolder<'b>,
    order: Order,
    scratch_piece_bytes: u64,
    /// It is written as a run when it has reached its capacity.
    batch: Vec<Entry>,
    /// The sorted runs so far, each with the number of merges behind it. Those numbers never rise along the list.
    runs: Vec<(u32, Run)>,
}

/// The number of some entries and the sum of their hashes. It is the same in every ordering.
#[derive(Debug, Default, PartialEq, Eq)]
struct Digest {
    entries: u64,
    hash_sum: u64,
}

impl Digest {
    fn add(&mut self, order: Order, entry: Entry) {
        let hash = FxBuildHasher.hash_one((order.quad(entry.columns.map(Id)), entry.stamp));
        *self = Self { entries: self.entries + 1, hash_sum: self.hash_sum.wrapping_add(hash) };
    }
}

/// Writes the entries of `source`, which are all the runs of one ordering, into `folder` as at most one run of `order`.
pub(super) fn sort(
    env: &Env,
    folder: &mut NewFolder<'_>,
    source: &[Arc<IndexRun>],
    order: Order,
    piece_bytes: u64,
) -> Result<Runs> {
    let Some(source_order) = source.first().map(|run| run.order) else { return Ok(Runs::default()) };
    let scratch_piece_bytes = piece_bytes.div_ceil(SCRATCH_PIECE_PARTS);
    let result_bytes = source.iter().map(|run| run.bytes()).sum::<u64>() * RESULT_PERCENT / 100;
    let needed_bytes =
        result_bytes + result_bytes.min(scratch_piece_bytes.saturating_mul(MERGE_WIDTH_MAX as u64));
    if env.disk.free_bytes()? < needed_bytes {
        return Err(Error::Disk(format!("no room for the {needed_bytes} bytes that a repair needs")));
    }
    // As with a merge, there are few at a time, and the shard is out of service until it is done.
    let mut charge = env.memory.empty(Pool::Background);
    charge.force_grow(MERGE_MEMORY_BYTES + BATCH_ENTRIES * size_of::<Entry>());

    let mut sorter = Sorter::new(folder, order, BATCH_ENTRIES, scratch_piece_bytes);
    let mut expected = Digest::default();
    for_each_entry(source, |entry| {
        expected.add(source_order, entry);
        let columns = order.key(source_order.quad(entry.columns.map(Id))).map(|id| id.0);
        sorter.push(Entry { columns, ..entry })
    })?;
    sorter.write_batch()?;
    while sorter.runs.len() > 1 {
        sorter.merge_last(if sorter.runs.len() > MERGE_WIDTH_MAX {
            scratch_piece_bytes
        } else {
            piece_bytes
        })?;
    }

    let sorted = Runs::from_iter(sorter.runs.pop().map(|(_, run)| run));
    let mut found = Digest::default();
    for_each_entry(sorted.index(order), |entry| {
        found.add(order, entry);
        Ok(())
    })?;
    if found != expected {
        return Err(Error::Internal(format!("a rebuilt {order:?} ordering has {found:?}, not {expected:?}")));
    }
    Ok(sorted)
}

impl<'a, 'b> Sorter<'a, 'b> {
    pub fn new(
        folder: &'a mut NewFolder<'b>,
        order: Order,
        batch_entries: usize,
        scratch_piece_bytes: u64,
    ) -> Self {
        Self {
            folder,
            order,
            scratch_piece_bytes,
            batch: Vec::with_capacity(batch_entries),
            runs: Vec::new(),
        }
    }

    #[inline]
    pub fn push(&mut self, entry: Entry) -> Result<()> {
        self.batch.push(entry);
        if self.batch.len() == self.batch.capacity() { self.write_batch() } else { Ok(()) }
    }

    /// All the entries, in no more runs than one merge takes.
    pub fn into_few_runs(mut self) -> Result<Runs> {
        self.write_batch()?;
        while self.runs.len() > MERGE_WIDTH_MAX {
            self.merge_last(self.scratch_piece_bytes)?;
        }
        Ok(self.runs.into_iter().map(|(_, run)| run).collect())
    }

    /// Empties the batch into a run. Runs are merged once there are enough of a size, so few are ever open.
    fn write_batch(&mut self) -> Result<()> {
        if self.batch.is_empty() {
            return Ok(());
        }
        // Before the new run is added, so that no scratch run can end up as the result.
        while self.runs.last_chunk::<MERGE_WIDTH_MAX>().is_some_and(|[first, .., last]| first.0 == last.0) {
            self.merge_last(self.scratch_piece_bytes)?;
        }
        self.batch.sort_unstable_by(Entry::order);
        self.batch.dedup();
        let mut writer = self.folder.create()?.into_run(self.order);
        self.batch.drain(..).try_for_each(|entry| writer.push_entry(entry))?;
        writer.finish()?.finish()?;
        self.runs.extend(Run::of(self.folder.open_created(None)?).map(|run| (0, run)));
        Ok(())
    }

    /// Merges the smallest runs, as many as one merge takes.
    fn merge_last(&mut self, piece_bytes: u64) -> Result<()> {
        let first = self.runs.len().saturating_sub(MERGE_WIDTH_MAX);
        let (merges, mut inputs): (Vec<u32>, Runs) = self.runs.drain(first..).unzip();
        let mut pieces = Vec::new();
        while let runs @ [_, ..] = inputs.index(self.order) {
            let mut merge = IndexMerge::new(runs, Garbage::default(), self.folder.create()?, piece_bytes);
            let Step::Ended { floor } = merge.step(usize::MAX)? else {
                unreachable!("the step has no limit")
            };
            merge.finish()?;
            pieces.push(self.folder.open_created(None)?);
            for used_up in inputs.pieces().filter(|piece| floor.is_none() || piece.last_key() < floor) {
                self.folder.disk.remove(self.folder.path(used_up.number()))?;
            }
            inputs = inputs.iter().filter_map(|run| run.above(floor?)).collect();
        }
        self.runs.extend(Run::new(pieces, None, None).map(|run| (merges[0] + 1, run)));
        Ok(())
    }
}
