//! The exact ids of a dictionary run, in a file beside it, if they have more gaps than its inventory lists.
//!
//! To write a lost run again, a recovery must tell its ids from those that got their terms in other runs. Loads that overlap can
//! leave any pattern of the two, so no summary of a fixed size will do, and the [inventory](crate::file::Inventory) has to fit in
//! memory. The list is only ever streamed. It has the form of an index file, whose entries are ranges of term keys.
//!
//! It is synced before a manifest lists its run. But no manifest lists the file itself, and a store is sound without it: it is
//! written again from the run if it is missing or damaged. A recovery need not trust it, since the inventory's digest has the last word.

use std::ops::RangeInclusive;
use std::sync::Arc;

use hexad_model::{Id, Order, Result};
use hexad_runtime::{Disk, Pool};

use crate::codec::TermBlock;
use crate::file::{RunWriter, Sink, Stream};
use crate::run::{DictionaryRun, IndexRun, Run};
use crate::{Cache, ShardStore};

pub(crate) const ID_LIST_EXTENSION: &str = ".ids";
/// The buffer of the sink, a block and an index page of each file, and the list's root.
const WRITER_BYTES: usize = 512 << 10;

pub(crate) fn id_list_name(run_number: u64) -> String {
    format!("{run_number:08}{ID_LIST_EXTENSION}")
}

/// An open list, all of which has passed its checksums.
pub(crate) struct IdList(Arc<IndexRun>);

impl IdList {
    /// `None` if the run has no list, or none that can be read whole. This blocks.
    pub fn open(disk: &Disk, dir: &str, run_number: u64, cache: &Cache) -> Option<Self> {
        let file = disk.read_only().open(format!("{dir}/{}", id_list_name(run_number))).ok()?;
        match Run::of_file(file, run_number, 0, None, cache) {
            Ok(Run::Index(list)) if Run::Index(list.clone()).verify().is_ok() => Some(Self(list)),
            _ => None,
        }
    }

    /// The run's term keys, in order. What can no longer be read is left out.
    pub fn ranges(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        self.0.table.readable_blocks().flat_map(|(block, _)| {
            let mut entries = Vec::new();
            block.read_all(Some(0), &mut Default::default(), &mut entries);
            entries.into_iter().map(|entry| entry.key()).map(|[first, _, span]| first..=first + span)
        })
    }
}

impl DictionaryRun {
    /// Whether the ranges of its inventory span ids that it lacks.
    fn needs_id_list(&self) -> bool {
        let ranges = self.file.name.inventory.iter().flat_map(|inventory| inventory.ranges());
        let listed_count = ranges.map(|keys| u128::from(keys.end() - keys.start()) + 1).sum::<u128>();
        listed_count != u128::from(self.terms.end().entries)
    }
}

impl ShardStore {
    pub(crate) fn id_list_path(&self, run_number: u64) -> String {
        format!("{}/{}", self.dir, id_list_name(run_number))
    }

    /// Writes and syncs the list of `run`, which needs one. Its name is durable once the folder is synced.
    fn write_id_list(&self, run: &DictionaryRun) -> Result<()> {
        let mut charge = self.memory.empty(Pool::Background);
        charge.force_grow(WRITER_BYTES);
        let sink = Sink::create(&self.disk, &self.id_list_path(run.file.name.number))?;
        let mut writer = RunWriter::new(sink, Order::Spo);
        let mut push = |(first, last): (u64, u64)| writer.push([first, 0, last - first, 0].map(Id));
        let mut open_range: Option<(u64, u64)> = None;
        for_each_key(run, |key| match &mut open_range {
            Some((_, last)) if *last + 1 == key => {
                *last = key;
                Ok(())
            }
            _ => open_range.replace((key, key)).map_or(Ok(()), &mut push),
        })?;
        open_range.map_or(Ok(()), push)?;
        writer.finish()?.finish()
    }

    /// Writes the list of `run` if it needs one and has no sound one: if the run is new, or after a copy, a repair or damage.
    pub(crate) fn mend_id_list(&self, run: &DictionaryRun) {
        let number = run.file.name.number;
        if !run.needs_id_list() || IdList::open(&self.disk, &self.dir, number, &self.cache).is_some() {
            return;
        }
        // A store must open on a full disk too, and damage to the run is for the scrub to report.
        if let Err(error) = self.write_id_list(run) {
            tracing::warn!(%error, "a dictionary run stays without the list of its ids until the next scrub");
        }
    }
}

/// Visits the run's term keys, in order. A long term has a block to itself, which is not read.
fn for_each_key(run: &DictionaryRun, mut visit: impl FnMut(u64) -> Result<()>) -> Result<()> {
    let mut terms = Stream::<TermBlock>::new();
    while terms.advance(&run.terms)? {
        if let Some(&[key, ..]) = terms.lone_key() {
            visit(key)?;
        } else if let Some((block, _)) = terms.block(&run.terms)? {
            (0..block.len()).try_for_each(|index| visit(block.key(index)))?;
        }
    }
    Ok(())
}
