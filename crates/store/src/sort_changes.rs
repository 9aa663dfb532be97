//! Sorting the changes of a write that is too large for the log into the files of a bulk load.
//!
//! Deletes go into files of their own, since all entries of an adopted file get one stamp.

use hexad_model::{Format, Id, Order, Quad, Result};
use hexad_runtime::Disk;

use crate::Cache;
use crate::compaction::{MERGE_MEMORY_BYTES, for_each_entry};
use crate::entry::Entry;
use crate::extract::{CutRun, ExtractedFiles};
use crate::folder::NewFolder;
use crate::repair::Sorter;

/// Takes quads, each with the number of its step and whether it is inserted.
pub type ChangeSink<'a> = &'a mut dyn FnMut(Quad, u64, bool) -> Result<()>;

/// One ordering of one shard's changes.
pub struct ChangeSort<'a> {
    pub disk: &'a Disk,
    pub cache: &'a Cache,
    /// For sorted runs on their way. It is made, and removed unless the sort fails.
    pub scratch_dir: &'a str,
    pub order: Order,
    pub format: Format,
    pub memory_bytes: usize,
    pub piece_bytes: u64,
}

/// How many different quads a write deletes and inserts. One that it deletes and then inserts is among both.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ChangeCounts {
    pub deletes: u64,
    pub inserts: u64,
}

impl ChangeSort<'_> {
    /// The least `memory_bytes` that it keeps to.
    pub const MEMORY_BYTES_MIN: usize = MERGE_MEMORY_BYTES + (2 << 20);

    /// Writes what the last step of each quad does to it, to the `files` for deletes or to those for inserts. Within a
    /// step, deletes come first. The `changes` may come in any order, and repeat. This blocks.
    ///
    /// `visit` gets each change that is counted, with whether it is an insert, and whether it is its quad's last. A delete that
    /// `is_left_out` is counted too, but not written.
    pub fn run<F: ExtractedFiles>(
        &self,
        changes: impl FnOnce(ChangeSink<'_>) -> Result<()>,
        files: &mut [F; 2],
        is_left_out: impl Fn(&Quad) -> bool,
        mut visit: impl FnMut(Quad, bool, bool),
    ) -> Result<ChangeCounts> {
        let Self { disk, cache, scratch_dir, order, format, memory_bytes, piece_bytes } = *self;
        disk.create_dir(scratch_dir)?;
        let mut folder = NewFolder { disk, cache, dir: scratch_dir, next_number: 0 };
        let batch_entries =
            (memory_bytes.max(Self::MEMORY_BYTES_MIN) - MERGE_MEMORY_BYTES) / size_of::<Entry>();
        let mut sorter = Sorter::new(&mut folder, order, batch_entries, u64::MAX);
        changes(&mut |quad, step, is_insert| {
            let time = 2 * step + u64::from(is_insert);
            sorter.push(Entry::new(order.key(quad).map(|id| id.0), time, is_insert))
        })?;
        let sorted = sorter.into_few_runs()?;

        let mut runs = [(); 2].map(|()| CutRun::new(order, format, piece_bytes));
        let (mut counts, mut previous, mut was_deleted) = (ChangeCounts::default(), None, false);
        for_each_entry(sorted.index(order), |entry| {
            let is_insert = entry.is_insert();
            // A quad's last change comes first.
            let is_last = previous.replace(entry.columns) != Some(entry.columns);
            if is_last {
                let which = usize::from(is_insert);
                if is_insert || !is_left_out(&order.quad(entry.columns.map(Id))) {
                    runs[which].push(&mut files[which], Entry::new(entry.columns, 0, is_insert))?;
                }
                was_deleted = false;
            }
            let is_counted = if is_insert { is_last } else { !std::mem::replace(&mut was_deleted, true) };
            if is_counted {
                *(if is_insert { &mut counts.inserts } else { &mut counts.deletes }) += 1;
                visit(order.quad(entry.columns.map(Id)), is_insert, is_last);
            }
            Ok(())
        })?;
        runs.into_iter().zip(files).try_for_each(|(run, files)| run.finish(files))?;
        drop(sorted);
        disk.remove_dir(scratch_dir).map(|()| counts)
    }
}
