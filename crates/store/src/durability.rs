//! Everything that changes a store's folder: flushes, commits that find no memory, adopted bulk loads, and each piece of a merge.
//!
//! Each writes and syncs new runs, then replaces the manifest, and only then tells readers and removes what
//! is no longer listed. A failure at any point leaves the store as it was.

use std::collections::BTreeSet;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hexad_model::{Commit, Error, Format, GraphTarget, Id, Order, Result, ShardChanges, ShardId, TermRef};
use hexad_runtime::{DiskMutex, Pool, Reservation};

use crate::Retained;
use crate::compaction::{MERGE_MEMORY_BYTES, Merger, Progress};
use crate::entry::Entry;
use crate::file::{DictionaryWriter, RunWriter, Sink, term_key};
use crate::manifest::Manifest;
use crate::memtable::{Memtable, sorted_entries};
use crate::piece::{PIECES_SINCE, Piece, piece_name};
use crate::purge::PurgeChange;
use crate::run::{Run, RunFilter, Runs};
use crate::store::ShardStore;

/// A write to many shards makes them all flush together. Those that find no memory for it take turns, by holding this.
static CROWDED_FLUSH: DiskMutex<()> = DiskMutex::new(());

/// What the folder holds.
pub(crate) struct Durable {
    pub manifest: Manifest,
    pub runs: Arc<Runs>,
    /// Runs of manifests whose writing failed, and which a crash might yet bring back.
    pub maybe_listed: Vec<u64>,
}

/// A piece that is written and synced, but not yet listed.
pub(crate) struct NewPiece {
    pub number: u64,
    /// For the whole run that it ends.
    pub filter: Option<RunFilter>,
    pub buckets: Option<ShardId>,
}

/// One replacement of the manifest.
struct Change {
    durable: Commit,
    /// What the new pieces were written for.
    retained: Retained,
    /// Where the new pieces go, if a merge wrote them. Otherwise each is a run at the end of its list.
    merge: Option<Progress>,
    purge: Option<PurgeChange>,
    /// The numbers that the [unlisted](crate::unlisted) runs have in the folder, each with the commit that adopted it.
    listed: Vec<(u64, Commit)>,
    added: Vec<NewPiece>,
    adopted_at: Commit,
    /// What the commit `durable` clears, unless it has been applied already.
    clears: Vec<GraphTarget>,
}

/// The free disk that is asked for before so many bytes are written.
pub(crate) fn room_to_write(bytes: u64) -> u64 {
    bytes + bytes / 4
}

impl ShardStore {
    pub(crate) fn run_path(&self, number: u64) -> String {
        format!("{}/{}", self.dir, piece_name(number))
    }

    pub(crate) fn create_run(&self) -> Result<(u64, Sink)> {
        let number = self.next_run_number.fetch_add(1, Relaxed);
        Ok((number, Sink::create(&self.disk, &self.run_path(number))?))
    }

    /// Gives a synced file a name among the runs, and returns its number.
    pub(crate) fn link_run(&self, file: &Path) -> Result<u64> {
        let number = self.next_run_number.fetch_add(1, Relaxed);
        self.disk.hard_link(file, self.run_path(number)).map(|()| number)
    }

    pub(crate) fn remove_runs(&self, numbers: impl IntoIterator<Item = u64>) {
        for number in numbers {
            if let Err(error) = self.disk.remove(self.run_path(number)) {
                tracing::warn!(%error, "an unused run stays on disk until the shard is next opened");
            }
        }
    }

    /// Flushes and merges cannot wait for memory, because they are what frees it. There are few at a time: merges take
    /// turns on a node, and so do flushes once the pool is full.
    pub(crate) fn charge_merge(&self) -> Reservation {
        let mut charge = self.memory.empty(Pool::Background);
        charge.force_grow(MERGE_MEMORY_BYTES);
        charge
    }

    /// A merge that filled the disk would stop flushes and the commit log too.
    pub(crate) fn check_room_to_write(&self, bytes: u64) -> Result<()> {
        let free_bytes = self.disk.free_bytes()?;
        if free_bytes < room_to_write(bytes) {
            return Err(Error::Disk(format!(
                "no room to merge {bytes} bytes of runs: {free_bytes} are free"
            )));
        }
        Ok(())
    }

    /// Writes the memtables as runs, and raises [`Self::durable`] to the commit that was applied at the start.
    pub fn flush(&self) -> Result<()> {
        let _flushing = self.flushing.lock();
        let purge = self.remove_hidden_terms()?;
        let (memtables, unlisted, commit) = {
            let _arranging = self.arranging.lock();
            let mut state = self.state.lock();
            if state.applied == state.durable {
                return Ok(());
            }
            state.flushing = state.applied;
            (state.layers.memtables.clone(), state.layers.unlisted.clone(), state.applied)
        };
        let is_crowded =
            self.memory.used(Pool::Background) + MERGE_MEMORY_BYTES > self.memory.limit(Pool::Background);
        let _turn = is_crowded.then(|| CROWDED_FLUSH.lock());
        let _charge = self.charge_merge();
        let (mut listed, mut added) = (Vec::new(), Vec::new());
        let finish = |number, sink: Sink, filter| {
            sink.finish().map(|()| added.push(NewPiece { number, filter, buckets: None }))
        };
        let result = unlisted
            .iter()
            .try_for_each(|it| {
                self.put_into_folder(it).map(|number| listed.push((number, it.piece.file().name.adopted_at)))
            })
            .and_then(|()| self.write_runs(&memtables, || self.create_run(), finish));
        if result.is_err() {
            self.remove_runs(
                listed.iter().map(|(number, _)| *number).chain(added.iter().map(|run| run.number)),
            );
        }
        let change = Change {
            durable: commit,
            retained: Retained::default(),
            merge: None,
            purge,
            listed,
            added,
            adopted_at: 0,
            clears: Vec::new(),
        };
        let result = result.and_then(|()| self.publish(change));
        self.state.lock().flushing = 0;
        result
    }

    /// Writes the memtables as runs. `create` gives each its number and its sink, and `finish` gets them back.
    pub(crate) fn write_runs<W: Write>(
        &self,
        memtables: &[Arc<Memtable>],
        create: impl Fn() -> Result<(u64, W)>,
        mut finish: impl FnMut(u64, W, Option<RunFilter>) -> Result<()>,
    ) -> Result<()> {
        for order in Order::ALL {
            let inputs = memtables.iter().map(|memtable| memtable.index(order)).collect();
            self.write_index(order, inputs, &create, &mut finish)?;
        }
        write_dictionary(
            memtables.iter().flat_map(|memtable| memtable.terms.iter()).collect(),
            self.disk.format().get(),
            create,
            finish,
        )
    }

    /// Merges sorted `inputs` into one run, unless they are all empty.
    fn write_index<W: Write>(
        &self,
        order: Order,
        inputs: Vec<&[Entry]>,
        create: impl FnOnce() -> Result<(u64, W)>,
        finish: impl FnOnce(u64, W, Option<RunFilter>) -> Result<()>,
    ) -> Result<()> {
        let entries = inputs.iter().map(|entries| entries.len()).sum();
        if entries == 0 {
            return Ok(());
        }
        let (number, sink) = create()?;
        let (mut writer, mut merged) =
            (RunWriter::new(sink, order).in_format(self.disk.format().get()), Vec::new());
        let mut filter = RunFilter::new(order, [entries; 3], &self.cache);
        let mut inputs = Merger::new(inputs);
        while inputs.next(&mut merged)? {
            if let Some(RunFilter { filter, .. }) = &mut filter {
                filter.add(order, &merged);
            }
            writer.push_entries(&merged)?;
        }
        finish(number, writer.finish()?, filter)
    }

    /// Applies a commit without a memtable, by writing it as runs. It is sorted for one ordering at a time, which takes
    /// at most a third of the memory, and only one shard does so at a time. The caller holds `applying`.
    pub(crate) fn write_through(&self, commit: Commit, changes: &ShardChanges) -> Result<()> {
        // Everything older must be in the folder before these runs are.
        let layers = self.layers();
        let has_older =
            !layers.memtables.is_empty() || !layers.unlisted.is_empty() || layers.hidden.is_some();
        drop(layers);
        if has_older {
            self.flush()?;
        }
        let (_flushing, _turn) = (self.flushing.lock(), CROWDED_FLUSH.lock());
        let mut charge = self.charge_merge();
        charge.force_grow(Memtable::bytes_for(changes) / 3);
        let mut added = Vec::new();
        let mut finish = |number, sink: Sink, filter| {
            sink.finish().map(|()| added.push(NewPiece { number, filter, buckets: None }))
        };
        let result = Order::ALL.into_iter().try_for_each(|order| {
            let entries = sorted_entries(&[(commit, changes)], order);
            self.write_index(order, vec![&entries], || self.create_run(), &mut finish)
        });
        let terms = changes.term_ids.iter().zip(changes.terms.iter()).map(|(&id, term)| (commit, id, term));
        result
            .and_then(|()| {
                write_dictionary(terms.collect(), self.disk.format().get(), || self.create_run(), finish)
            })
            .inspect_err(|_| self.remove_runs(added.iter().map(|run| run.number)))?;
        self.publish(Change {
            durable: commit,
            retained: Retained::default(),
            merge: None,
            purge: None,
            listed: Vec::new(),
            added,
            adopted_at: 0,
            clears: changes.clears.clone(),
        })
    }

    /// Applies a bulk load's commit: links its synced run and dictionary files in, durably. Does nothing if
    /// `commit` is applied already. The caller removes its own names for the files afterwards.
    ///
    /// What the graphs that it `clears` held before is hidden by the same manifest, so a crash leaves both changes or neither.
    pub fn adopt(
        &self,
        commit: Commit,
        files: &[impl AsRef<Path>],
        clears: impl IntoIterator<Item = GraphTarget>,
    ) -> Result<()> {
        let _applying = self.applying.lock();
        if commit <= self.applied() {
            return Ok(());
        }
        // Every memtable must be older than the adopted runs, so none may be left.
        self.flush()?;
        let _flushing = self.flushing.lock();
        let mut added = Vec::<NewPiece>::new();
        for file in files {
            let number = self
                .link_run(file.as_ref())
                .inspect_err(|_| self.remove_runs(added.iter().map(|run| run.number)))?;
            added.push(NewPiece { number, filter: None, buckets: None });
        }
        self.publish(Change {
            durable: commit,
            retained: Retained::default(),
            merge: None,
            purge: None,
            listed: Vec::new(),
            added,
            adopted_at: commit,
            clears: clears.into_iter().collect(),
        })
    }

    pub(crate) fn publish_merge(
        &self,
        progress: Progress,
        added: Vec<NewPiece>,
        retained: Retained,
    ) -> Result<()> {
        self.publish(Change {
            durable: 0,
            retained,
            merge: Some(progress),
            purge: None,
            listed: Vec::new(),
            added,
            adopted_at: 0,
            clears: Vec::new(),
        })
    }

    pub(crate) fn publish_purge(&self, added: Vec<NewPiece>, purge: PurgeChange) -> Result<()> {
        self.publish(Change {
            durable: 0,
            retained: Retained::default(),
            merge: None,
            purge: Some(purge),
            listed: Vec::new(),
            added,
            adopted_at: 0,
            clears: Vec::new(),
        })
    }

    /// A run for each piece, except that the files into which a loader has cut one are joined again.
    fn runs_of(&self, pieces: &[(Piece, Option<Arc<RunFilter>>)]) -> Result<Vec<Run>> {
        let may_join = self.disk.format().get() >= PIECES_SINCE;
        let mut runs = Vec::<Run>::new();
        for (piece, filter) in pieces {
            let mut earlier = smallvec::SmallVec::new();
            if let Some(run) = runs.last().filter(|_| may_join)
                && piece.continues_load(&run.last_piece())?
            {
                earlier = run.pieces();
                runs.pop();
            }
            runs.extend(Run::new(earlier.into_iter().chain([piece.clone()]), None, filter.clone()));
        }
        Ok(runs)
    }

    fn publish(&self, change: Change) -> Result<()> {
        let listed = change
            .listed
            .iter()
            .map(|&(number, adopted_at)| (NewPiece { number, filter: None, buckets: None }, adopted_at));
        let added: Vec<_> =
            listed.chain(change.added.into_iter().map(|run| (run, change.adopted_at))).collect();
        let numbers: Vec<u64> = added.iter().map(|(run, _)| run.number).collect();
        let open = |(new, adopted_at): (NewPiece, Commit)| {
            let piece = Piece::open(&self.disk, &self.dir, new.number, adopted_at, new.buckets, &self.cache)?;
            Ok((piece, new.filter.map(Arc::new)))
        };
        let added = added.into_iter().map(open).collect::<Result<Vec<_>>>();
        let added = added.and_then(|pieces| Ok((self.runs_of(&pieces)?, pieces)));
        let (new_runs, pieces) = added.inspect_err(|_| self.remove_runs(numbers.iter().copied()))?;

        let mut on_disk = self.on_disk.lock();
        let runs = Arc::new(match (&change.merge, &change.purge) {
            (Some(progress), _) => progress.apply(&on_disk.runs, &pieces),
            (None, Some(purge)) if !purge.replaced.is_empty() => purge.apply(&on_disk.runs, &pieces),
            (None, _) => on_disk.runs.iter().chain(new_runs).collect(),
        });
        let durable = on_disk.manifest.durable.max(change.durable);
        let mut clears = self.layers().clears.clone();
        clears.add(change.durable, &change.clears);
        let clears = clears.filtered(|commit, target| {
            commit <= durable && runs.indexes.iter().flatten().any(|run| run.is_touched_by(commit, target))
        });
        let retained = on_disk.manifest.retained().shared_with(&change.retained);
        let horizon = on_disk.manifest.horizon.max(retained.oldest);
        let horizon = change.purge.as_ref().map_or(horizon, |purge| purge.horizon.max(horizon));
        let lineage = if durable > on_disk.manifest.durable {
            self.state.lock().lineage.through(durable)
        } else {
            on_disk.manifest.lineage.clone()
        };
        let purged = &on_disk.manifest.purged;
        let manifest = Manifest {
            shard: self.shard(),
            durable,
            horizon,
            next_run_number: self.next_run_number.load(Relaxed),
            runs: runs.names(),
            clears: clears.without_repeats(&retained),
            retained: Some(retained).filter(|it| *it != Retained::from(horizon)),
            lineage,
            purged: change.purge.as_ref().map_or_else(|| purged.clone(), |purge| purge.added_to(purged)),
        };
        on_disk.maybe_listed.extend(numbers);
        let has_news = durable > on_disk.manifest.durable || change.purge.is_some();
        if let Some(hook) = self.before_sync.as_ref().filter(|_| has_news) {
            hook(&manifest.lineage)?;
        }
        manifest.write(&self.disk, &self.dir)?;

        let arranging = self.arranging.lock();
        let mut clears = manifest.clears.clone();
        clears.add_after(&self.layers().clears, durable);
        self.change_layers(|layers, state| {
            (layers.clears, state.durable_clears) = (clears, manifest.clears.len());
            layers.memtables.retain(|memtable| memtable.first_commit > durable);
            if let Some(purge) = change.purge {
                layers.note_purged(&manifest.purged, durable);
                state.horizon = state.horizon.max(purge.horizon);
            }
            layers.runs = runs.clone();
            layers.unlisted.drain(..change.listed.len());
            layers.unlisted.iter().for_each(|it| Arc::make_mut(&mut layers.runs).extend(it.run()));
            (state.durable, state.applied) = (durable, state.applied.max(durable));
        });
        drop(arranging);
        let mut unused = std::mem::take(&mut on_disk.maybe_listed);
        unused.extend(on_disk.manifest.runs.iter().map(|name| name.number));
        let listed = BTreeSet::from_iter(manifest.runs.iter().map(|name| name.number));
        unused.retain(|number| !listed.contains(number));
        (on_disk.manifest, on_disk.runs) = (manifest, runs);
        self.remove_runs(unused);
        Ok(())
    }
}

/// Writes `terms` as one run, unless there are none.
fn write_dictionary<W: Write>(
    mut terms: Vec<(Commit, Id, TermRef<'_>)>,
    format: Format,
    create: impl FnOnce() -> Result<(u64, W)>,
    finish: impl FnOnce(u64, W, Option<RunFilter>) -> Result<()>,
) -> Result<()> {
    if terms.is_empty() {
        return Ok(());
    }
    terms.sort_by_key(|(_, id, _)| term_key(*id));
    terms.dedup_by_key(|(_, id, _)| *id);
    let (number, sink) = create()?;
    let mut writer = DictionaryWriter::new(sink).in_format(format);
    terms.into_iter().try_for_each(|(commit, id, term)| writer.push_committed(commit, id, term))?;
    finish(number, writer.finish()?, None)
}
