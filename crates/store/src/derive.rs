//! Making a store for a part of a shard, or for an earlier commit, on the same disk.
//!
//! The new store has the same runs, less what is not wanted. A piece that is wanted whole is shared by a hard link, and only
//! the mixed ones are written again. So once a store's runs have been [separated](ShardStore::separate_step), the halves of
//! its split take hardly any disk. Each piece is judged by what it holds, so nothing depends on that for being right.

use std::slice;
use std::sync::Arc;

use hexad_model::{Commit, Error, Id, Quad, Result, ShardId, Side, Timeline};
use hexad_runtime::Disk;

use crate::compaction::{DictionaryMerge, for_each_batch};
use crate::entry::Entry;
use crate::folder::NewFolder;
use crate::manifest::Manifest;
use crate::piece::{Piece, piece_name};
use crate::run::{DictionaryRun, IndexRun, Run, Runs};
use crate::{MANIFEST_FILE, ShardStore};

/// What a derived store gets of one version of a quad.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Inherited {
    Version,
    /// The version has moved the quad elsewhere, so it only ends the earlier ones.
    Tombstone,
    Nothing,
}

impl ShardStore {
    /// Links the manifest in `source`, and the files that it lists, into the new folder `dir`. It reads no run, so the
    /// copy has the same damage, if there is any. This blocks.
    pub fn link_synced_files(disk: &Disk, source: &str, dir: &str) -> Result<()> {
        let manifest = Manifest::read_either_copy(disk, source)?;
        let manifest = manifest.ok_or_else(|| Error::Corrupt(format!("{source} has no manifest")))?;
        disk.create_dir(dir)?;
        for name in manifest.runs.iter().map(|it| piece_name(it.number)).chain([MANIFEST_FILE.into()]) {
            let [from, to] = [source, dir].map(|folder| format!("{folder}/{name}"));
            if disk.exists(&from)? {
                disk.hard_link(from, to)?;
            }
        }
        Ok(())
    }

    /// Writes a durable store for `child` in `dir`, replacing anything there. It holds the quads visible at
    /// `at` that `keep` accepts and the terms that its buckets had then. Where the format allows, it retains the earlier
    /// snapshots too. This store goes on working.
    pub fn derive(
        &self,
        dir: &str,
        child: ShardId,
        at: Commit,
        keep: impl Fn(Side, Quad) -> bool,
    ) -> Result<()> {
        let inherited =
            |side, quad, _| if keep(side, quad) { Inherited::Version } else { Inherited::Nothing };
        self.derive_by_version(dir, child, at, inherited)
    }

    /// As [`Self::derive`], but each version is judged with its commit. That need only be right for the snapshots that
    /// were [retained](Self::retained) before the call, and for `at`.
    pub fn derive_by_version(
        &self,
        dir: &str,
        child: ShardId,
        at: Commit,
        inherited: impl Fn(Side, Quad, Commit) -> Inherited,
    ) -> Result<()> {
        self.snapshot(at)?;
        if self.durable() < at {
            self.flush()?;
        }
        self.disk.remove_dir(dir)?;
        self.disk.create_dir(dir)?;
        let mut folder = NewFolder { disk: &self.disk, cache: &self.cache, dir, next_number: 0 };
        let (source, source_runs) = self.link_all(&mut folder)?;
        if source.horizon > at {
            return Err(Error::Unavailable(format!("shard {} has just forgotten commit {at}", self.shard())));
        }

        let (mut runs, _charge) = (Runs::default(), self.charge_merge());
        for run in source_runs.iter() {
            let pieces = run.pieces().into_iter().filter_map(Run::of).map(|alone| match alone {
                Run::Index(alone) => self.wanted_entries(&mut folder, &alone, at, &inherited),
                Run::Dictionary(alone) => self.wanted_terms(&mut folder, &alone, child, at),
            });
            let pieces = pieces.collect::<Result<Vec<_>>>()?;
            runs.extend(Run::new(pieces.into_iter().flatten(), run.floor(), None));
        }
        let manifest = Manifest {
            shard: child,
            durable: at,
            horizon: at,
            retained: (self.disk.format().get() >= Timeline::SINCE)
                .then(|| source.retained().shared_with(&self.retained()).through(at)),
            next_run_number: folder.next_number,
            runs: runs.names(),
            clears: source.clears.filtered(|commit, _| commit <= at),
            lineage: self.state.lock().lineage.through(at),
            purged: source.purged.derived_at(at),
        };
        manifest.remove_unlisted_runs(&self.disk, dir)?;
        manifest.write(&self.disk, dir)
    }

    /// Gives every listed piece a name in `folder`, before a merge can remove it.
    fn link_all(&self, folder: &mut NewFolder<'_>) -> Result<(Manifest, Arc<Runs>)> {
        let on_disk = self.on_disk.lock();
        for name in &on_disk.manifest.runs {
            let path = self.run_path(name.number);
            self.disk.check_is_there(&path)?;
            self.disk.hard_link(path, folder.path(name.number))?;
        }
        folder.next_number = on_disk.manifest.next_run_number;
        Ok((on_disk.manifest.clone(), on_disk.runs.clone()))
    }

    /// A piece with the entries up to `at` that are `inherited`, of a run that has only one.
    fn wanted_entries(
        &self,
        folder: &mut NewFolder<'_>,
        run: &Arc<IndexRun>,
        at: Commit,
        inherited: impl Fn(Side, Quad, Commit) -> Inherited,
    ) -> Result<Option<Piece>> {
        let order = run.order;
        let wanted_of = |entry: &Entry| match inherited(
            order.side(),
            order.quad(entry.columns.map(Id)),
            entry.commit(),
        ) {
            _ if entry.commit() > at => None,
            Inherited::Version => Some(*entry),
            Inherited::Tombstone => Some(Entry::new(entry.columns, entry.commit(), false)),
            Inherited::Nothing => None,
        };
        let (mut wanted, mut unchanged, mut seen) = (0, 0, 0);
        for_each_batch(run, |entries| {
            for entry in entries {
                let new = wanted_of(entry);
                (wanted, unchanged) =
                    (wanted + usize::from(new.is_some()), unchanged + usize::from(new == Some(*entry)));
            }
            seen += entries.len();
            Ok(wanted == 0 || unchanged == seen)
        })?;
        if wanted == 0 || unchanged == seen {
            return Ok((wanted > 0).then(|| Piece::Index(run.pieces[0].clone())));
        }
        self.check_room_to_write(run.bytes())?;
        let mut writer = folder.create()?.into_run(order);
        for_each_batch(run, |entries| {
            entries.iter().filter_map(wanted_of).try_for_each(|entry| writer.push_entry(entry)).map(|()| true)
        })?;
        writer.finish()?.finish()?;
        folder.open_created(None).map(Some)
    }

    /// A piece with the terms that `child` had at `at`, of a run that has only one.
    fn wanted_terms(
        &self,
        folder: &mut NewFolder<'_>,
        run: &Arc<DictionaryRun>,
        child: ShardId,
        at: Commit,
    ) -> Result<Option<Piece>> {
        let piece = &run.pieces[0];
        let buckets = piece.file.name.buckets_in(self.shard());
        if !child.overlaps(buckets) {
            return Ok(None);
        }
        if child.covers(buckets) && piece.inventory().last_commit() <= at {
            let whole = Piece::Dictionary(piece.clone());
            return whole.verify().map(|()| Some(whole));
        }
        self.check_room_to_write(run.bytes())?;
        let mut merge = DictionaryMerge::new(slice::from_ref(run), child, at, folder.create()?, u64::MAX)?;
        merge.step(usize::MAX)?;
        merge.finish()?;
        folder.open_created(piece.file.name.buckets).map(Some)
    }
}
