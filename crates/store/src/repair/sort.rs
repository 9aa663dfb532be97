//! An external merge sort, from the runs of one ordering to a single run of another.
//!
//! Every version and every tombstone is carried over with its commit. The result is read back, and must hold the
//! same entries as its source.

use std::hash::BuildHasher;
use std::sync::Arc;

use hexad_model::{Error, Id, Order, Result};
use hexad_runtime::{Env, Pool, Reservation};
use rustc_hash::FxBuildHasher;

use crate::Cache;
use crate::clears::Clears;
use crate::compaction::{IndexMerge, MERGE_MEMORY_BYTES, MERGE_WIDTH_MAX, for_each_entry};
use crate::entry::Entry;
use crate::file::Sink;
use crate::run::{IndexRun, Run, RunName, run_name};

/// The entries that are sorted in memory at a time: 2.5 MiB of them.
const BATCH_ENTRIES: usize = 64 << 10;
/// The room that a sort needs, as a multiple of its source. Orderings differ in size, and a merge doubles that.
const ROOM_PER_SOURCE_BYTE: u64 = 3;

/// Writes runs into a folder that no store uses yet.
pub(super) struct Sorter<'a> {
    env: &'a Env,
    cache: &'a Cache,
    dir: &'a str,
    next_run_number: u64,
    /// The sorted runs so far, each with the number of merges behind it. Those numbers never rise along the list.
    runs: Vec<(u32, Arc<IndexRun>)>,
    _charge: Reservation,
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

impl<'a> Sorter<'a> {
    pub fn new(env: &'a Env, cache: &'a Cache, dir: &'a str, next_run_number: u64) -> Self {
        // As with a merge, there are few at a time, and the shard is out of service until it is done.
        let mut charge = env.memory.empty(Pool::Background);
        charge.force_grow(MERGE_MEMORY_BYTES + BATCH_ENTRIES * size_of::<Entry>());
        Self { env, cache, dir, next_run_number, runs: Vec::new(), _charge: charge }
    }

    /// The first number that it has not used.
    pub fn next_run_number(&self) -> u64 {
        self.next_run_number
    }

    /// Writes the entries of `source`, which are all the runs of one ordering, in `order`. `None` if there are none.
    pub fn sort(&mut self, source: &[Arc<IndexRun>], order: Order) -> Result<Option<RunName>> {
        let Some(source_order) = source.first().map(|run| run.order) else { return Ok(None) };
        let needed_bytes = ROOM_PER_SOURCE_BYTE * source.iter().map(|run| run.file.bytes).sum::<u64>();
        if self.env.disk.free_bytes()? < needed_bytes {
            return Err(Error::Disk(format!("no room for the {needed_bytes} bytes that a repair needs")));
        }

        let (mut batch, mut expected) = (Vec::with_capacity(BATCH_ENTRIES), Digest::default());
        for_each_entry(source, |entry| {
            expected.add(source_order, entry);
            let columns = order.key(source_order.quad(entry.columns.map(Id))).map(|id| id.0);
            batch.push(Entry { columns, ..entry });
            if batch.len() == BATCH_ENTRIES { self.write_batch(&mut batch, order) } else { Ok(()) }
        })?;
        if !batch.is_empty() {
            self.write_batch(&mut batch, order)?;
        }
        while self.runs.len() > 1 {
            self.merge_last()?;
        }

        let (_, sorted) = self.runs.pop().expect("a listed run has entries");
        let mut found = Digest::default();
        for_each_entry(std::slice::from_ref(&sorted), |entry| {
            found.add(order, entry);
            Ok(())
        })?;
        if found != expected {
            return Err(Error::Internal(format!(
                "a rebuilt {order:?} ordering has {found:?}, not {expected:?}"
            )));
        }
        Ok(Some(sorted.file.name.clone()))
    }

    /// Empties `batch` into a run. Runs are merged as soon as there are enough of a size, so few are ever open.
    fn write_batch(&mut self, batch: &mut Vec<Entry>, order: Order) -> Result<()> {
        batch.sort_unstable_by(Entry::order);
        let mut writer = self.create_run()?.into_run(order);
        batch.drain(..).try_for_each(|entry| writer.push_entry(entry))?;
        writer.finish()?.finish()?;
        self.add_finished_run(0)?;
        while self.runs.last_chunk::<MERGE_WIDTH_MAX>().is_some_and(|[first, .., last]| first.0 == last.0) {
            self.merge_last()?;
        }
        Ok(())
    }

    /// Merges the smallest runs, as many as one merge takes.
    fn merge_last(&mut self) -> Result<()> {
        let first = self.runs.len().saturating_sub(MERGE_WIDTH_MAX);
        let (merges, inputs): (Vec<u32>, Vec<_>) = self.runs.drain(first..).unzip();
        // With no horizon and no clears, a merge drops nothing.
        let mut merge = IndexMerge::new(&inputs, false, 0, Clears::default(), self.create_run()?, None);
        merge.step(usize::MAX)?;
        merge.finish()?;
        inputs.iter().try_for_each(|run| self.env.disk.remove(self.path(run.file.name.number)))?;
        self.add_finished_run(merges[0] + 1)
    }

    fn create_run(&self) -> Result<Sink> {
        Sink::create(&self.env.disk, &self.path(self.next_run_number))
    }

    fn add_finished_run(&mut self, merges: u32) -> Result<()> {
        let Run::Index(run) = Run::open(&self.env.disk, self.dir, self.next_run_number, 0, None, self.cache)?
        else {
            unreachable!("it was written as an index");
        };
        self.runs.push((merges, run));
        self.next_run_number += 1;
        Ok(())
    }

    fn path(&self, number: u64) -> String {
        format!("{}/{}", self.dir, run_name(number))
    }
}
