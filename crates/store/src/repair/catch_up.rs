//! Reading a donor at a commit that it has not synced. One of its orderings is copied, and the later commits are replayed into that.

use hexad_model::{Commit, GraphTarget, Order, Result, ShardChanges};
use hexad_runtime::{Disk, File};

use super::{DamagedStore, copy};
use crate::compaction::for_each_entry;
use crate::file::Sink;
use crate::folder::NewFolder;
use crate::manifest::Manifest;
use crate::piece::Piece;
use crate::run::{Run, Runs};
use crate::{Cache, ShardStore, Snapshot};

/// A scratch store, of which only one ordering is whole.
pub struct OrderingCopy {
    store: ShardStore,
    order: Order,
    disk: Disk,
    dir: String,
    cache: Cache,
}

impl OrderingCopy {
    /// As [`ShardStore::apply`]. This blocks.
    pub fn apply(&self, commit: Commit, changes: &ShardChanges) -> Result<()> {
        self.store.apply(commit, changes)
    }

    /// As [`ShardStore::adopt`], for files on any disk. This blocks.
    pub fn adopt(
        &self,
        commit: Commit,
        files: impl Iterator<Item = Result<File>>,
        clears: &[GraphTarget],
    ) -> Result<()> {
        let mut paths = Vec::new();
        for file in files {
            let run = Piece::of_file(file?, 0, commit, None, &self.cache)?;
            if run.file().name.order == Some(self.order) {
                let path = format!("{}/{commit}-{}.staged", self.dir, paths.len());
                copy(run.file(), Sink::create(&self.disk, &path)?)?;
                paths.push(path);
            }
        }
        self.store.adopt(commit, &paths, clears.iter().copied())
    }
}

impl DamagedStore {
    /// Notes that the caller of [`Self::repair_side`] can replay this donor's commits up to `through`.
    pub fn expect_replay(&mut self, through: Commit) {
        self.reach = through.max(self.durable());
    }

    /// The ordering `order` of `donor` at the commit `at`, from a copy in `dir` on this store's disk that `replay` has brought that far.
    pub(super) fn caught_up(
        &self,
        donor: &Self,
        order: Order,
        at: Commit,
        dir: String,
        replay: impl FnOnce(&OrderingCopy) -> Result<()>,
    ) -> Result<Snapshot> {
        let (disk, cache) = (self.env.disk.clone(), self.cache.clone());
        disk.create_dir(&dir)?;
        let mut folder = NewFolder { disk: &disk, cache: &cache, dir: &dir, next_number: 0 };
        let mut writer = folder.create()?.into_run(order);
        for_each_entry(donor.opened_runs().index(order), |entry| writer.push_entry(entry))?;
        writer.finish()?.finish()?;
        let runs = Runs::from_iter(Run::of(folder.open_created(None)?)).names();
        Manifest { runs, next_run_number: folder.next_number, ..donor.manifest.clone() }
            .write(&disk, &dir)?;
        let store = ShardStore::open(&self.env, &dir, donor.shard(), &cache)?;
        let copy = OrderingCopy { store, order, disk, dir, cache };
        replay(&copy)?;
        copy.store.advance(at);
        copy.store.flush()?;
        copy.store.snapshot(at)
    }
}
