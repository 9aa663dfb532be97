//! A shard's state, and how commits enter it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use hexad_model::{Commit, Error, History, Id, Order, RaftTerms, Result, ShardChanges, ShardId};
use hexad_runtime::{Disk, DiskMutex, Env, Memory, Pool, Reservation};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::clears::ClearLog;
use crate::compaction::Merges;
use crate::derived::Shelf;
use crate::durability::Durable;
use crate::gauge::Share;
use crate::manifest::{Lineage, MANIFEST_FILE, Manifest};
use crate::memtable::Memtable;
use crate::piece::RUN_EXTENSION;
use crate::purge::{Hidden, Purged};
use crate::run::Runs;
use crate::snapshot::View;
use crate::tally::KeptCounts;
use crate::unlisted::Unlisted;
use crate::{Cache, Retained, Snapshot};

/// A memtable is merged with the next once that is this many times smaller, or larger.
const MEMTABLE_SIZE_RATIO: usize = 4;
/// Bounds the time that one commit spends on merging memtables, and that a flush takes.
const FLUSH_BYTES: usize = 16 << 20;
/// Clears take memory, and only a flush finds those that hide nothing.
const FLUSH_CLEARS: usize = 1000;
/// Shards that have flushed all that they have may together overdraw the memory for memtables by one part in this many.
const OVERDRAFT_PARTS: usize = 4;
/// Memtables that only snapshots keep are many once they take one part in this many of their pool.
const PINNED_PARTS: usize = 4;
/// Then no memtable is merged that has one part in this many of the pool, since snapshots would keep both copies.
const PINNED_MERGE_PARTS: usize = 64;
/// That of the copies of text which a folder of format 17 may have. Nothing reads them, and a purge must leave none.
const STARS_EXTENSION: &str = ".stars";

/// What a snapshot reads. It is replaced, never changed.
#[derive(Clone, Default)]
pub(crate) struct Layers {
    pub runs: Arc<Runs>,
    /// The newest of `runs`, if they are not in the folder yet. Oldest first.
    pub unlisted: Vec<Unlisted>,
    /// Oldest first, and all newer than every run.
    pub memtables: Vec<Arc<Memtable>>,
    /// Only those that may still hide something.
    pub clears: ClearLog,
    pub purged: Arc<Purged>,
    pub hidden: Option<Arc<Hidden>>,
}

impl Layers {
    fn memtable_bytes(&self) -> usize {
        self.memtables.iter().map(|memtable| memtable.size_bytes()).sum()
    }
}

pub(crate) struct State {
    pub layers: Arc<Layers>,
    pub applied: Commit,
    pub durable: Commit,
    pub horizon: Commit,
    pub retained: Retained,
    /// The memtables up to this commit are being flushed, and must not be merged with later ones.
    pub flushing: Commit,
    /// It may run ahead of `applied`, but never lags behind it.
    pub lineage: Lineage,
    /// How many of the clears are in the manifest.
    pub durable_clears: usize,
    /// Counts the clears against the memory for memtables, so that the memtables make room for them. Nothing else is
    /// overhead in that pool. The log's leader keeps them within their share of it.
    clears_charge: Reservation,
    unflushed_bytes: Share,
}

type BeforeSync = Box<dyn Fn(&Lineage) -> Result<()> + Send + Sync>;

/// One replica of one shard. Every method may be called from any thread, and those that return a `Result`
/// may block on the disk, except [`ShardStore::snapshot`].
///
/// Locks are taken in the order of the fields.
pub struct ShardStore {
    shard: ShardId,
    pub(crate) dir: String,
    pub(crate) disk: Disk,
    pub(crate) memory: Memory,
    pub(crate) cache: Cache,
    pub(crate) kept_counts: Arc<KeptCounts>,
    pub(crate) shelf: Arc<Shelf>,
    pub(crate) next_run_number: AtomicU64,
    pub(crate) before_sync: Option<BeforeSync>,
    /// See [`ShardStore::set_shares_files`].
    pub(crate) shares_files: AtomicBool,
    pub(crate) merges: Mutex<Merges>,
    pub(crate) applying: DiskMutex<()>,
    pub(crate) flushing: DiskMutex<()>,
    pub(crate) on_disk: DiskMutex<Durable>,
    /// Held while the list of memtables or of clears is rewritten.
    pub(crate) arranging: Mutex<()>,
    /// Never held for more than a few pointer copies.
    pub(crate) state: Mutex<State>,
}

/// In the middle of a merge, what its inputs still hold below their floor counts twice.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    /// Of one subject-side ordering, old versions and tombstones included.
    pub entries: u64,
    pub terms: u64,
    pub index_bytes: u64,
    pub dictionary_bytes: u64,
    pub memtable_bytes: u64,
    /// The most runs that any scan or look-up consults.
    pub runs: u64,
}

impl ShardStore {
    /// Opens the store in `dir` at its durable commit, or makes an empty one if the folder holds none.
    pub fn open(env: &Env, dir: &str, shard: ShardId, cache: &Cache) -> Result<Self> {
        let disk = &env.disk;
        disk.create_dir(dir)?;
        // Runs without a manifest are a damaged store, not a new one.
        if disk.list(dir)?.iter().all(|name| name != MANIFEST_FILE && !name.ends_with(RUN_EXTENSION)) {
            Manifest::empty(shard).write(disk, dir)?;
        }
        let store = Self::open_existing(env, dir, shard, cache)?;
        store.remove_leftovers()?;
        Ok(store)
    }

    /// Removes the runs that a crash left unlisted, and any star files. It must come before the first change to the store.
    pub fn remove_leftovers(&self) -> Result<()> {
        let mut obsolete =
            self.disk.list(&self.dir)?.into_iter().filter(|name| name.ends_with(STARS_EXTENSION));
        obsolete.try_for_each(|name| self.disk.remove(format!("{}/{name}", self.dir)))?;
        // A process that was killed may have left a manifest that is visible but not yet durable.
        self.disk.sync_dir(&self.dir)?;
        self.on_disk.lock().manifest.remove_unlisted_runs(&self.disk, &self.dir)
    }

    /// The file that is there for as long as the store's folder is.
    pub fn manifest_path(&self) -> String {
        format!("{}/{MANIFEST_FILE}", self.dir)
    }

    /// Opens the store in `dir` without writing anything. If there is none, that is [`Error::Corrupt`].
    pub fn open_existing(env: &Env, dir: &str, shard: ShardId, cache: &Cache) -> Result<Self> {
        let manifest = Manifest::expect_of_shard(Manifest::read(&env.disk, dir)?, dir, shard)?;
        let runs = manifest.open_runs(&env.disk, dir, cache)?;
        Ok(Self::with_runs(env, dir, manifest, runs, cache))
    }

    /// If `runs` are only some of the manifest's, it is fit only to read the lists that are whole.
    pub(crate) fn with_runs(env: &Env, dir: &str, manifest: Manifest, runs: Runs, cache: &Cache) -> Self {
        let runs = Arc::new(runs);
        let mut clears_charge = env.memory.overhead(Pool::Memtable);
        clears_charge.force_grow(manifest.clears.charged_bytes());
        let state = State {
            durable_clears: manifest.clears.len(),
            clears_charge,
            unflushed_bytes: cache.unflushed_bytes().add(0),
            layers: Arc::new(Layers {
                runs: runs.clone(),
                unlisted: Vec::new(),
                memtables: Vec::new(),
                clears: manifest.clears.clone(),
                purged: Arc::new(manifest.purged.clone()),
                hidden: None,
            }),
            applied: manifest.durable,
            durable: manifest.durable,
            horizon: manifest.horizon,
            retained: manifest.retained(),
            flushing: 0,
            lineage: manifest.lineage.clone(),
        };
        Self {
            shard: manifest.shard,
            dir: dir.to_owned(),
            disk: env.disk.clone(),
            memory: env.memory.clone(),
            cache: cache.clone(),
            kept_counts: Arc::new(KeptCounts::new(cache)),
            shelf: Arc::new(Shelf::new(cache)),
            next_run_number: manifest.next_run_number.into(),
            before_sync: None,
            shares_files: false.into(),
            merges: Mutex::default(),
            applying: DiskMutex::default(),
            flushing: DiskMutex::default(),
            on_disk: DiskMutex::new(Durable { manifest, runs, maybe_listed: Vec::new() }),
            arranging: Mutex::default(),
            state: Mutex::new(state),
        }
    }

    /// Has `hook` called before any further commits, or steps of a purge, become durable. If it fails, they do not.
    pub fn before_sync(self, hook: impl Fn(&Lineage) -> Result<()> + Send + Sync + 'static) -> Self {
        Self { before_sync: Some(Box::new(hook)), ..self }
    }

    pub fn shard(&self) -> ShardId {
        self.shard
    }

    /// The newest commit that a snapshot can be taken at.
    pub fn applied(&self) -> Commit {
        self.state.lock().applied
    }

    /// The commit that the store would reopen at after a crash.
    pub fn durable(&self) -> Commit {
        self.state.lock().durable
    }

    /// The oldest commit that the store can be rolled back to, or split at.
    pub fn horizon(&self) -> Commit {
        self.state.lock().horizon
    }

    /// Records where the next commits come from. It must be called before they are applied, since the store may
    /// flush at any commit.
    pub fn note_lineage(&self, terms: &RaftTerms, layout_version: Commit) {
        self.state.lock().lineage.extend(terms, layout_version);
    }

    /// Where the commits up to the durable one came from.
    pub fn lineage(&self) -> Lineage {
        self.on_disk.lock().manifest.lineage.clone()
    }

    /// The terms of the latest commits, up to the durable one.
    pub fn history(&self) -> History {
        let manifest = &self.on_disk.lock().manifest;
        History::new(&manifest.lineage.terms, manifest.durable)
    }

    /// Notes that no commit up to `commit` has anything more for this shard.
    pub fn advance(&self, commit: Commit) {
        let mut state = self.state.lock();
        state.applied = state.applied.max(commit);
    }

    pub(crate) fn layers(&self) -> Arc<Layers> {
        self.state.lock().layers.clone()
    }

    /// The snapshots that merges must leave. They include the durable commit's: a later clear must not remove entries
    /// from the runs, because after a crash the store is read again from before that clear.
    pub(crate) fn layers_and_retained(&self) -> (Arc<Layers>, Retained) {
        let state = self.state.lock();
        let oldest = state.retained.oldest.min(state.durable);
        (state.layers.clone(), Retained { oldest, ..state.retained.clone() })
    }

    /// Changes the layers under the lock, and frees the old ones outside it.
    pub(crate) fn change_layers(&self, change: impl FnOnce(&mut Layers, &mut State)) {
        let mut state = self.state.lock();
        let mut layers = Layers::clone(&state.layers);
        change(&mut layers, &mut state);
        let (charge, bytes) = (&mut state.clears_charge, layers.clears.charged_bytes());
        charge.shrink(charge.bytes().saturating_sub(bytes));
        charge.force_grow(bytes - charge.bytes());
        state.unflushed_bytes.set(layers.memtable_bytes() as u64);
        let old = std::mem::replace(&mut state.layers, Arc::new(layers));
        drop(state);
        drop(old);
    }

    /// Makes a commit visible, or does nothing if it is applied already. If memory for memtables has run out, it
    /// flushes first, and if that frees too little it writes the commit as runs. After an error nothing has changed, and
    /// the call can be repeated.
    pub fn apply(&self, commit: Commit, changes: &ShardChanges) -> Result<()> {
        let _applying = self.applying.lock();
        if commit <= self.applied() || changes.is_empty() {
            self.advance(commit);
            return Ok(());
        }
        self.check_terms(changes)?;
        let (mut charge, bytes) = (self.memory.empty(Pool::Memtable), Memtable::bytes_for(changes));
        let overdraft = self.memory.limit(Pool::Memtable) / OVERDRAFT_PARTS;
        // While snapshots fill the pool, a flush would be needed for every commit.
        if !(charge.try_grow(bytes)
            || self.are_many_memtables_pinned() && charge.try_overdraw(bytes, overdraft))
        {
            if !self.layers().memtables.is_empty() {
                self.flush()?;
            }
            // Waiting for other shards or for old snapshots to let go could take for ever. But a memtable cannot simply
            // be made and flushed either: a snapshot that is taken meanwhile keeps it for as long as its query runs.
            if !charge.try_overdraw(bytes, overdraft) {
                return self.write_through(commit, changes);
            }
        }
        self.add_memtable(&[(commit, changes)], charge);
        Ok(())
    }

    /// Makes `commits`, which are the next ones and oldest first, visible as one memtable. That saves merging theirs.
    /// It does nothing if there is any obstacle, which [`Self::apply`] then deals with.
    pub fn try_apply_together(&self, commits: &[(Commit, &ShardChanges)]) {
        let _applying = self.applying.lock();
        let bytes = commits.iter().map(|(_, changes)| Memtable::bytes_for(changes)).sum();
        if commits.first().is_some_and(|(first, _)| *first > self.applied())
            && commits.iter().all(|(_, changes)| !changes.is_empty() && self.check_terms(changes).is_ok())
            && let Some(charge) = self.memory.try_reserve(Pool::Memtable, bytes)
        {
            self.add_memtable(commits, charge);
        }
    }

    /// The caller holds `applying`.
    fn add_memtable(&self, commits: &[(Commit, &ShardChanges)], charge: Reservation) {
        let memtable = Memtable::new(commits, charge).counted_in(self.cache.memtable_bytes());
        let arranging = self.arranging.lock();
        let mut clears = self.layers().clears.clone();
        commits.iter().for_each(|(commit, changes)| clears.add(*commit, &changes.clears));
        self.change_layers(|layers, state| {
            layers.memtables.push(memtable);
            layers.clears = clears;
            state.applied = state.applied.max(commits[commits.len() - 1].0);
        });
        drop(arranging);
        self.merge_memtables();
    }

    /// A wrong id that reached a memtable would make every flush fail.
    fn check_terms(&self, changes: &ShardChanges) -> Result<()> {
        let is_sound = changes.term_ids.len() == changes.terms.len()
            && changes.term_ids.iter().all(|id| id.is_stored() && self.shard.contains(id.bucket()));
        if is_sound {
            Ok(())
        } else {
            Err(Error::Internal(format!("a new term is not of shard {}", self.shard)))
        }
    }

    fn merge_memtables(&self) {
        let _arranging = self.arranging.lock();
        let (layers, flushing) = {
            let state = self.state.lock();
            (state.layers.clone(), state.flushing)
        };
        let Some((newest, others)) = layers.memtables.split_last() else { return };
        let mut newer_bytes = newest.size_bytes();
        let bytes_max = match self.are_many_memtables_pinned() {
            true => FLUSH_BYTES.min(self.memory.limit(Pool::Memtable) / PINNED_MERGE_PARTS),
            false => FLUSH_BYTES,
        };
        let due = others.iter().rev().take_while(|older| {
            let is_due = older.first_commit > flushing
                && older.size_bytes() <= MEMTABLE_SIZE_RATIO * newer_bytes
                && older.size_bytes() < bytes_max;
            newer_bytes += older.size_bytes() - size_of::<Memtable>();
            is_due
        });
        // If there is no memory to merge all that are due, there may be for the smaller ones.
        for (first, older) in others.iter().enumerate().skip(others.len() - due.count()) {
            if let Some(merged) = Memtable::merge(older, &layers.memtables[first + 1..], &self.memory) {
                return self.change_layers(|layers, _| {
                    layers.memtables.truncate(first);
                    layers.memtables.push(merged.counted_in(self.cache.memtable_bytes()));
                });
            }
        }
    }

    pub fn snapshot(&self, at: Commit) -> Result<Snapshot> {
        let state = self.state.lock();
        let (layers, horizon, applied) = (state.layers.clone(), state.horizon, state.applied);
        let is_retained = state.retained.contains(at) && layers.purged.has_terms_of(at);
        drop(state);
        if !is_retained || at > applied {
            let shard = self.shard;
            return Err(Error::Unavailable(format!(
                "commit {at} is outside the history of shard {shard}, which runs from {horizon} to {applied}"
            )));
        }
        let (clears, memory) = (layers.clears.up_to(at), self.memory.clone());
        Ok(Snapshot(Arc::new(View {
            graph: None,
            shard: self.shard,
            at,
            applied,
            horizon,
            kept_counts: self.kept_counts.clone(),
            shelf: self.shelf.clone(),
            layers,
            overlays: Vec::new(),
            clears,
            memory,
        })))
    }

    /// Whether the memtables or the new clears are enough to be worth a flush, or memory for memtables is getting short.
    pub fn needs_flush(&self) -> bool {
        let (layers, old_clears, flushing) = {
            let state = self.state.lock();
            (state.layers.clone(), state.durable_clears, state.flushing)
        };
        if !layers.unlisted.is_empty() || layers.hidden.is_some() {
            return true;
        }
        // A flush writes all the clears that it keeps, so it waits until they have doubled.
        if layers.clears.len().saturating_sub(old_clears) >= FLUSH_CLEARS.max(old_clears) {
            return true;
        }
        // Those that are being flushed do not count, or each flush would be followed at once by a tiny one.
        let waiting = layers.memtables.iter().filter(|memtable| memtable.first_commit > flushing);
        let bytes: usize = waiting.map(|memtable| memtable.size_bytes()).sum();
        let (used, limit) = (self.unpinned_bytes(), self.memory.limit(Pool::Memtable));
        // Merging memtables needs room for a copy, and commits keep coming during the flush.
        bytes >= FLUSH_BYTES.min(limit / 3) || (used > limit / 2 && bytes >= limit / 32)
    }

    /// What the node's stores use of the memory for memtables, without what only snapshots keep. No flush frees that, and
    /// each early one would add seven small files for the next snapshots to keep open.
    fn unpinned_bytes(&self) -> usize {
        self.cache.unflushed_bytes().get() as usize + self.memory.overhead_bytes(Pool::Memtable)
    }

    /// Whether memtables that only snapshots keep take much of their pool.
    fn are_many_memtables_pinned(&self) -> bool {
        let pinned_bytes =
            self.cache.memtable_bytes().get().saturating_sub(self.cache.unflushed_bytes().get());
        pinned_bytes as usize > self.memory.limit(Pool::Memtable) / PINNED_PARTS
    }

    pub fn disk_bytes(&self) -> u64 {
        self.layers().runs.bytes()
    }

    /// The memory that clears take. They stay until the horizon has passed them and their entries are merged away.
    pub fn clears_bytes(&self) -> usize {
        self.layers().clears.size_bytes()
    }

    /// What is charged for the clears that stay for as long as the snapshots at `tags` do.
    pub fn tagged_clears_bytes(&self, tags: impl Iterator<Item = Commit>) -> usize {
        let (layers, retained) = (self.layers(), Retained::new(self.applied(), tags, 0));
        let tagged = layers.clears.filtered(|commit, target| {
            let mut runs = layers.runs.indexes.iter().flatten();
            runs.any(|run| {
                retained.has_tag_within(run.summary.first_commit..commit) && run.is_touched_by(commit, target)
            })
        });
        tagged.without_repeats(&retained).charged_bytes()
    }

    pub fn stats(&self) -> Stats {
        let layers = self.layers();
        let runs = &layers.runs;
        let in_memtables = layers.memtables.iter().map(|memtable| memtable.index(Order::Spo).len() as u64);
        let terms_in_memtables = layers.memtables.iter().map(|memtable| memtable.terms.len() as u64);
        Stats {
            entries: runs.index(Order::Spo).iter().map(|run| run.summary.entries).chain(in_memtables).sum(),
            terms: runs
                .dictionary_pieces()
                .map(|piece| piece.terms.end().entries)
                .chain(terms_in_memtables)
                .sum(),
            index_bytes: runs.indexes.iter().flatten().map(|run| run.bytes()).sum(),
            dictionary_bytes: runs.dictionaries.iter().map(|run| run.bytes()).sum(),
            memtable_bytes: layers.memtable_bytes() as u64,
            runs: runs.depth() as u64,
        }
    }

    /// Objects with about `at_least` object-side entries here or more, and their counts, heaviest first. It
    /// reads no block, and knows of only the thousand heaviest of each run.
    pub fn heavy_objects(&self, at_least: u64) -> Vec<(Id, u64)> {
        crate::estimate::heavy_objects(&self.layers(), at_least)
    }
}
