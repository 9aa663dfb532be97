//! Writing a whole side, with its history, from orderings that hold the same quads.
//!
//! The sources have merged their versions away at different times, so one commit may have been rounded up differently in
//! each. Rounding it on to the first snapshot that they all retain makes them agree again.

use std::sync::Arc;

use hexad_model::{Commit, Hubs, Id, Order, Quad, Result, Side};
use hexad_runtime::Env;

use super::sort::sort;
use crate::compaction::for_each_entry;
use crate::entry::Entry;
use crate::file::Sink;
use crate::folder::NewFolder;
use crate::manifest::Manifest;
use crate::run::{IndexRun, Run, Runs};
use crate::{Cache, Snapshot};

/// A side of the store in `dir`, which has no version yet of the triples that it is given.
pub(super) struct NewSide<'a> {
    pub env: &'a Env,
    pub cache: &'a Cache,
    pub dir: &'a str,
    /// Every source must have the snapshots that it retains.
    pub manifest: Manifest,
    pub side: Side,
    pub hubs: &'a Hubs,
    pub piece_bytes: u64,
}

impl NewSide<'_> {
    /// Writes its runs, and then the manifest. `belongs` says whether it takes a quad from a source, in the
    /// snapshot of that commit. Its answer may change only where the quad's object becomes a hub. This blocks.
    pub fn write(
        mut self,
        sources: impl IntoIterator<Item = Result<(Snapshot, Order)>>,
        belongs: impl Fn(Quad, Commit) -> bool,
    ) -> Result<()> {
        let Self { env, cache, dir, side, piece_bytes, .. } = self;
        let (disk, scratch) = (&env.disk, &format!("{dir}.sorting"));
        disk.remove_dir(scratch)?;
        disk.create_dir(scratch)?;
        let mut folder = NewFolder { disk, cache, dir: scratch, next_number: 0 };
        let (mut sorted, first_order) = (Runs::default(), side.orders()[0]);
        // The sources' orderings may differ, so the quads are first brought into one.
        for source in sources {
            let (source, order) = source?;
            self.write_versions(&source, order, &belongs, folder.create()?)?;
            let found = Runs::from_iter(Run::of(folder.open_created(None)?));
            sorted.extend(sort(env, &mut folder, found.index(order), first_order, piece_bytes)?.iter());
            // A store forgets a clear once it has nothing left to hide, so it may lack some that these versions need.
            let clears = source.0.layers.clears.iter().filter(|&(commit, _)| commit <= source.at());
            self.manifest.clears = self.manifest.clears.iter().chain(clears).collect();
        }
        let mut folder = NewFolder { dir, next_number: self.manifest.next_run_number, ..folder };
        for order in side.orders() {
            let rebuilt = sort(env, &mut folder, sorted.index(first_order), order, piece_bytes)?;
            self.manifest.runs.extend(rebuilt.names());
        }
        self.manifest.next_run_number = folder.next_number;
        self.manifest.write(disk, dir)?;
        disk.remove_dir(scratch)
    }

    /// Gives each quad an entry in every retained snapshot that is the first to see one of its versions, or its move.
    fn write_versions(
        &self,
        source: &Snapshot,
        order: Order,
        belongs: impl Fn(Quad, Commit) -> bool,
        sink: Sink,
    ) -> Result<()> {
        assert_eq!(source.0.memtable_count(), 0, "a source has been flushed");
        let (retained, clears) = (self.manifest.retained(), &source.0.layers.clears);
        let (mut writer, mut snapshots, mut entries) =
            (sink.into_run(order), Vec::new(), Vec::<Entry>::new());
        for_each_quad(source.0.runs().index(order), |versions| {
            let columns = versions[0].columns;
            let quad = order.quad(columns.map(Id));
            let moved = self.hubs.get(quad.object).map(|hub| hub.spreading_from);
            let commits = versions.iter().map(Entry::commit).chain(moved);
            snapshots.extend(commits.map(|it| retained.first_with(it)).filter(|&at| at <= source.at()));
            snapshots.sort_unstable();
            snapshots.dedup();
            for at in snapshots.drain(..) {
                let newest = versions.get(versions.partition_point(|it| it.commit() > at));
                let is_own = belongs(quad, at);
                let is_here = is_own && newest.is_some_and(|it| it.is_insert() && !clears.hides(it, at));
                // A revert looks for later deletions, even those that had no effect.
                if is_here || entries.last().is_some_and(Entry::is_insert) || (is_own && at > retained.oldest)
                {
                    entries.push(Entry::new(columns, at, is_here));
                }
            }
            entries.drain(..).rev().try_for_each(|entry| writer.push_entry(entry))
        })?;
        writer.finish()?.finish()
    }
}

/// Calls `visit` with the versions of each quad, newest first.
fn for_each_quad(runs: &[Arc<IndexRun>], mut visit: impl FnMut(&[Entry]) -> Result<()>) -> Result<()> {
    let mut versions = Vec::<Entry>::new();
    for_each_entry(runs, |entry| {
        if versions.last().is_some_and(|last| !last.is_of_same_quad(&entry)) {
            visit(&versions)?;
            versions.clear();
        }
        versions.push(entry);
        Ok(())
    })?;
    if versions.is_empty() { Ok(()) } else { visit(&versions) }
}
