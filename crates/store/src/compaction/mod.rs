//! Merging neighbouring runs, so that a scan has few to consult and dead entries go.
//!
//! Each list of runs is kept geometric: a run is merged with those after it once they amount to a set share
//! of it, so the number of runs is logarithmic in the size of the shard. A merge advances in short steps, and smaller
//! merges go ahead of larger ones, so that rewriting a huge run never lets young ones pile up. Several threads may take steps
//! at once, each in another list.
//!
//! A merge gives up its inputs [a piece at a time](job), so it needs little disk. That frees nothing while old snapshots or
//! another store hold those files, so the old, large runs are then *spared*, and only the young ones are merged.

mod dictionary_merge;
mod index_merge;
mod job;
mod plan;
mod sweep;

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use hexad_model::{Commit, Order, Quad, Result, Side};
use hexad_runtime::{File, Pool};
use parking_lot::MutexGuard;

pub(crate) use dictionary_merge::{DictionaryMerge, has_terms};
pub(crate) use index_merge::{Garbage, IndexMerge, Input, Merger, Sorted, for_each_batch, for_each_entry};
use job::Job;
pub(crate) use job::Progress;
pub use plan::MergeChoice;
use plan::{Plan, Planner, is_overdue, lists, shortening};

use crate::Retained;
use crate::entry::Key;
use crate::piece::piece_bytes;
use crate::run::{Run, Runs};
use crate::store::{Layers, ShardStore};

/// A merge holds a block and an index page of each input. It takes more than this many only if memory and disk allow.
pub(crate) const MERGE_WIDTH_MAX: usize = 16;
/// Covers the inputs' blocks, an index page of terms, the output buffer, and the compressor's tables or a table of graphs' subjects.
pub(crate) const MERGE_MEMORY_BYTES: usize = 4 << 20;
/// A wide merge takes no more than one part in this many of the free disk, since several may be under way.
const WIDE_DISK_PARTS: u64 = 3;
/// While a node has no memory for another unfinished merge, those of up to this size are made in one step.
const SMALL_MERGE_BYTES: u64 = 1 << 20;
/// Merges that keep up leave fewer runs than this in a list.
const USUAL_RUNS_MAX: usize = 24;
/// Bulk loads wait while a list is longer than this.
const LOADED_RUNS_MAX: usize = 32;
/// In PSO and POS, which are merged more eagerly, they leave no more than this.
const USUAL_JOINED_RUNS_MAX: usize = 8;
/// A node's clears are crowded once they take one part in this many of the memory for memtables.
const CROWDED_CLEARS_PARTS: usize = 16;
/// Old runs are spared while files that have been merged away, and are still being read, have one part in this many of the store.
const PINNED_PARTS: u64 = 16;

/// Whether the upper half of a split gets a quad's entries of one side.
pub type IsUpper = Arc<dyn Fn(Side, Quad) -> bool + Send + Sync>;

/// What has come of a [step](ShardStore::separate_step) towards a split.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Separation {
    Advanced,
    /// Old snapshots hold the files that it has replaced so far, and it goes on when they have ended.
    Waiting,
    Done,
}

/// What has come of some work on a piece.
pub(crate) enum Step {
    Unfinished,
    /// The piece has all keys below `floor`, or with `None`, all that were left.
    Ended {
        floor: Option<Key>,
    },
}

#[derive(Default)]
pub(crate) struct Merges {
    /// Those under way, largest first.
    jobs: Vec<Job>,
    /// The list and the inputs of each that a thread has taken out of `jobs` for a step.
    stepping: Vec<(Option<Order>, Vec<u64>)>,
    /// The files that have been merged away and may still be open, with their sizes.
    replaced: Vec<(Weak<File>, u64)>,
    /// How many of the [`lists`] have been separated for a split.
    separated_count: usize,
    /// For each ordering, the commit through which this process has [swept](sweep) it.
    swept_through: [Commit; 6],
    /// See [`ShardStore::without_dictionary_merges`].
    is_dictionary_taken: bool,
}

impl Merges {
    fn is_idle(&self) -> bool {
        self.jobs.is_empty() && self.stepping.is_empty()
    }

    /// Of each merge that is under way.
    fn inputs(&self) -> impl Iterator<Item = &Vec<u64>> {
        self.jobs.iter().map(|job| &job.progress.inputs).chain(self.stepping.iter().map(|(_, inputs)| inputs))
    }

    fn is_stepping(&self, list: Option<Order>) -> bool {
        self.stepping.iter().any(|(order, _)| *order == list) || (list.is_none() && self.is_dictionary_taken)
    }

    /// The position of the smallest job that may take a step.
    fn next_job(&self, choice: MergeChoice) -> Option<usize> {
        self.jobs.iter().rposition(|job| choice.covers(job.order) && !self.is_stepping(job.order))
    }

    /// The disk that only snapshots and checkpoints hold.
    fn pinned_bytes(&mut self) -> u64 {
        self.replaced.retain(|(file, _)| file.strong_count() > 0);
        self.replaced.iter().map(|(_, bytes)| bytes).sum()
    }
}

/// What a merge holds of each input.
fn input_bytes(list: Option<Order>) -> usize {
    if list.is_some() { 40 << 10 } else { 80 << 10 }
}

/// What a merge of so many inputs needs beyond [`MERGE_MEMORY_BYTES`].
fn further_memory_bytes(list: Option<Order>, width: usize) -> usize {
    width.saturating_sub(MERGE_WIDTH_MAX) * input_bytes(list)
}

fn is_loaded(run: &Run) -> bool {
    run.last_piece().file().name.adopted_at != 0
}

impl ShardStore {
    pub(crate) fn piece_bytes(&self) -> u64 {
        piece_bytes(self.disk_bytes(), &self.disk, &self.cache)
    }

    fn planner<'a>(&self, merges: &Merges, layers: &'a Layers, retained: &'a Retained) -> Planner<'a> {
        let clears_bytes_max = self.memory.limit(Pool::Memtable) / CROWDED_CLEARS_PARTS;
        Planner {
            layers,
            retained,
            busy: merges.inputs().flatten().copied().collect(),
            are_clears_crowded: self.memory.overhead_bytes(Pool::Memtable) > clears_bytes_max,
            spares_old_runs: self.shares_files.load(Relaxed),
            piece_bytes: self.piece_bytes(),
            // Two wide merges leave room for a narrow one and a flush.
            wide_memory_bytes: self.memory.limit(Pool::Background).saturating_sub(4 * MERGE_MEMORY_BYTES) / 2,
            wide_disk_bytes: self.disk.checked_free_bytes() / WIDE_DISK_PARTS,
            writes_extras: self.disk.format().get() >= crate::file::EXTRAS_SINCE,
        }
    }

    /// Says whether another store has, or is about to get, links to this one's files, as from the start of a split until the
    /// whole is deleted. Large merges wait meanwhile.
    pub fn set_shares_files(&self, shares_files: bool) {
        self.shares_files.store(shares_files, Relaxed);
    }

    pub fn needs_compaction(&self) -> bool {
        let merges = self.merges.lock();
        let (layers, retained) = self.layers_and_retained();
        !merges.is_idle()
            || self.planner(&merges, &layers, &retained).next(lists(), MergeChoice::Any, u64::MAX).is_some()
    }

    /// Whether some merge has been due for long, as after several bulk loads or under very many writes.
    pub fn is_compaction_overdue(&self) -> bool {
        let merges = self.merges.lock();
        let (layers, retained) = self.layers_and_retained();
        let planner = self.planner(&merges, &layers, &retained);
        let is_later_input = |run: &Run| merges.inputs().any(|inputs| inputs[1..].contains(&run.number()));
        lists().any(|order| {
            let runs = layers.runs.list(order);
            is_overdue(order, &runs[planner.spared_count(&runs)..], is_later_input)
        })
    }

    /// Whether a list has so many runs that scans suffer more from them than from a merge at full speed. That is
    /// well before writers are slowed.
    pub fn is_compaction_urgent(&self) -> bool {
        self.longest_joined_list() > USUAL_JOINED_RUNS_MAX || self.longest_list() > USUAL_RUNS_MAX * 2 / 3
    }

    /// The most runs in any of its lists.
    pub fn longest_list(&self) -> usize {
        self.layers().runs.depth()
    }

    /// The most runs in PSO or POS, which joins read.
    pub fn longest_joined_list(&self) -> usize {
        self.list_len(Order::Pso).max(self.list_len(Order::Pos))
    }

    /// How many runs an ordering has.
    pub fn list_len(&self, order: Order) -> usize {
        self.layers().runs.index(order).len()
    }

    /// How many files its runs have in all its lists.
    pub fn run_count(&self) -> usize {
        self.layers().runs.pieces().count()
    }

    /// Whether a further bulk load should wait for merges. Each run is an open file. A list may have `allowed_runs`
    /// if that is more than usual.
    pub fn has_too_many_runs(&self, allowed_runs: usize) -> bool {
        self.longest_list() > LOADED_RUNS_MAX.max(allowed_runs)
    }

    /// The most runs in any ordering that are still as a bulk load made them.
    pub fn unmerged_loads(&self) -> usize {
        let runs = &self.layers().runs;
        let count = |order| runs.list(Some(order)).into_iter().filter(is_loaded).count();
        Order::ALL.into_iter().map(count).max().unwrap_or(0)
    }

    /// How many more runs than usual the longest list has gained since the last bulk load that is not yet merged.
    /// Each load adds a run and forces a flush, and slowing the writers would not make those fewer.
    pub fn flush_backlog(&self) -> usize {
        let layers = self.layers();
        // Every write asks.
        if layers.runs.depth() <= USUAL_RUNS_MAX {
            return 0;
        }
        let loaded = layers.runs.iter().filter(is_loaded);
        let last_loaded = loaded.map(|run| run.number()).max();
        let later =
            |order| layers.runs.list(order).iter().filter(|it| Some(it.number()) > last_loaded).count();
        lists().map(later).max().unwrap_or(0).saturating_sub(USUAL_RUNS_MAX)
    }

    /// Whether the node has memory for one more unfinished merge, besides a flush. A merge keeps its buffers between
    /// its steps, so taking turns with the steps does not bound them. Two may be under way on any node.
    pub fn has_room_to_merge(&self) -> bool {
        self.has_room_for_merge_with(0)
    }

    fn has_room_for_merge_with(&self, further_bytes: usize) -> bool {
        let bytes_max = self.memory.limit(Pool::Background).max(3 * MERGE_MEMORY_BYTES);
        self.memory.used(Pool::Background) + 2 * MERGE_MEMORY_BYTES + further_bytes <= bytes_max
    }

    /// Does some milliseconds of the most urgent merge. False if there was nothing to do, if it has to wait for old snapshots to
    /// end, or if there is no memory to begin it. An error interrupts that merge and loses nothing.
    pub fn compact_step(&self) -> Result<bool> {
        self.compact_step_of(MergeChoice::Any)
    }

    /// As [`Self::compact_step`], among the merges of `choice`.
    pub fn compact_step_of(&self, choice: MergeChoice) -> Result<bool> {
        let mut merges = self.merges.lock();
        let shares_files = self.shares_files.load(Relaxed);
        if !shares_files {
            merges.separated_count = 0;
        }
        let (layers, retained) = self.layers_and_retained();
        let spares_old_runs = merges.pinned_bytes() > layers.runs.bytes() / PINNED_PARTS || shares_files;
        let planner = Planner { spares_old_runs, ..self.planner(&merges, &layers, &retained) };
        // It gives its memory back, and is found again by its floor.
        merges.jobs.pop_if(|job| {
            let runs = layers.runs.list(job.order);
            job.is_between_pieces()
                && job.is_upper.is_none()
                && job.sweeps_through.is_none()
                && job.range_in(&runs).start < planner.spared_count(&runs)
        });
        // Only a much smaller merge interrupts one, which bounds how many are under way. A separation may have to wait, so any does.
        let current = merges.next_job(choice).map(|position| &merges.jobs[position]);
        let bytes_max = current.filter(|job| job.is_upper.is_none()).map_or(u64::MAX, |job| job.bytes / 8);
        let is_free = |&list: &Option<Order>| !merges.is_stepping(list);
        let has_room = |plan: &Plan| {
            // One that a node with more memory has begun must be ended all the same.
            let further_bytes = further_memory_bytes(plan.order, plan.range.len());
            self.has_room_for_merge_with(further_bytes.min(planner.wide_memory_bytes))
        };
        let (mut plan, mut must_finish) = (planner.next(lists().filter(is_free), choice, bytes_max), false);
        if plan.as_ref().is_some_and(|plan| !has_room(plan)) {
            plan = planner.next(lists().filter(is_free), choice, bytes_max.min(SMALL_MERGE_BYTES + 1));
            must_finish = plan.as_ref().is_some_and(|plan| !has_room(plan));
        }
        merges.jobs.extend(plan.map(|plan| Job::new(self, &layers.runs, plan, None)));
        drop(layers);
        self.step_next_job(merges, choice, must_finish)
    }

    /// Does some milliseconds of rewriting the store in place, so that nearly every piece is of one half of the shard only.
    /// [Deriving](Self::derive) the halves then takes hardly any disk. All snapshots read as before.
    ///
    /// The store must [share its files](Self::set_shares_files) from before the first step, or merges undo this.
    pub fn separate_step(&self, is_upper: &IsUpper) -> Result<Separation> {
        let mut merges = self.merges.lock();
        let Some(order) = lists().nth(merges.separated_count) else { return Ok(Separation::Done) };
        // An erasure may have taken the dictionary, and is then about to give its runs other numbers.
        if merges.is_idle() && !merges.is_stepping(order) {
            let (layers, retained) = self.layers_and_retained();
            if !layers.unlisted.is_empty() {
                drop(merges);
                return self.flush().map(|()| Separation::Advanced);
            }
            let (planner, runs) = (self.planner(&merges, &layers, &retained), layers.runs.list(order));
            if runs.iter().map(Run::bytes).sum::<u64>() <= planner.piece_bytes {
                merges.separated_count += 1;
                return Ok(Separation::Advanced);
            }
            // One merge must take the whole list, so others may have to come first.
            let first = planner.cut_short(&runs, 0).or_else(|| shortening(&runs));
            let is_upper = first.is_none().then(|| is_upper.clone());
            let plan = Plan::new(order, &runs, first.unwrap_or(0..runs.len()));
            merges.jobs.push(Job::new(self, &layers.runs, plan, is_upper));
        }
        Ok(if self.step_next_job(merges, MergeChoice::Any, false)? {
            Separation::Advanced
        } else {
            Separation::Waiting
        })
    }

    /// Runs `work` while nothing merges the dictionary. A merge that was under way loses the piece that it was writing, and is
    /// found again by its floor. The caller holds `flushing`, so there is one at a time.
    pub(crate) fn without_dictionary_merges<T>(&self, work: impl FnOnce() -> T) -> T {
        self.merges.lock().is_dictionary_taken = true;
        while self.merges.lock().stepping.iter().any(|(order, _)| order.is_none()) {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        let interrupted = Vec::from_iter(self.merges.lock().jobs.extract_if(.., |job| job.order.is_none()));
        drop(interrupted);
        let outcome = work();
        self.merges.lock().is_dictionary_taken = false;
        outcome
    }

    /// False if there is none, or if it has to wait.
    fn step_next_job(
        &self,
        mut merges: MutexGuard<'_, Merges>,
        choice: MergeChoice,
        must_finish: bool,
    ) -> Result<bool> {
        let before = self.layers().runs.clone();
        let is_much_pinned = merges.pinned_bytes() > self.piece_bytes().max(before.bytes() / PINNED_PARTS);
        let must_wait = |job: &Job| is_much_pinned && job.is_upper.is_some() && job.is_between_pieces();
        let Some(position) = merges.next_job(choice).filter(|&it| !must_wait(&merges.jobs[it])) else {
            return Ok(false);
        };
        let mut job = merges.jobs.remove(position);
        merges.stepping.push((job.order, job.progress.inputs.clone()));
        let outcome: Result<()> = MutexGuard::unlocked(&mut merges, || {
            job.step(self)?;
            while must_finish && !job.is_done() {
                job.step(self)?;
            }
            Ok(())
        });
        merges.stepping.retain(|(order, _)| *order != job.order);
        outcome?;
        if job.is_between_pieces() {
            let pieces = |runs: &Runs| Vec::from_iter(runs.list(job.order).iter().flat_map(Run::pieces));
            let listed = BTreeSet::from_iter(pieces(&self.layers().runs).iter().map(|piece| piece.number()));
            let replaced = pieces(&before).into_iter().filter(|piece| !listed.contains(&piece.number()));
            merges.replaced.extend(replaced.map(|it| (Arc::downgrade(&it.file().file), it.file().bytes)));
        }
        if !job.is_done() {
            let size = |job: &Job| (job.is_upper.is_some(), job.bytes);
            let position = merges.jobs.partition_point(|other| size(other) >= size(&job));
            merges.jobs.insert(position, job);
        } else if let Some((order, through)) = job.order.zip(job.sweeps_through) {
            merges.swept_through[order as usize] = through;
        } else if job.is_upper.is_some() && lists().nth(merges.separated_count) == Some(job.order) {
            merges.separated_count += 1;
        }
        Ok(true)
    }
}
