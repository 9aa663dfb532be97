//! Merging neighbouring runs, so that a scan has few to consult and dead entries go.
//!
//! Each list of runs is kept geometric: a run is merged with those after it once they amount to a set share
//! of it, so the number of runs is logarithmic in the size of the shard. A merge advances in short steps, and smaller
//! merges go ahead of larger ones, so that rewriting a huge run never lets young ones pile up.

mod dictionary_merge;
mod index_merge;

use std::ops::Range;
use std::sync::Arc;

use hexad_model::{Commit, GraphTarget, Order, Result};
use hexad_runtime::{Memory, Pool, Reservation};

pub(crate) use dictionary_merge::{DictionaryMerge, for_each_id};
pub(crate) use index_merge::{IndexMerge, for_each_entry, merge_next};

use crate::clears::ClearLog;
use crate::durability::NewRun;
use crate::file::Sink;
use crate::run::{IndexRun, RunFile, RunFilter};
use crate::store::{Layers, ShardStore};

/// A merge holds a block and an index page of each input.
pub(crate) const MERGE_WIDTH_MAX: usize = 16;
/// Covers the inputs' blocks, an index page of terms, the compressor's tables and the output buffer.
pub(crate) const MERGE_MEMORY_BYTES: usize = 3 << 20;
/// A step takes some milliseconds.
const STEP_ENTRIES: usize = 256 << 10;
/// While a node has no memory for another unfinished merge, those of up to this size are made in one step.
const SMALL_MERGE_BYTES: u64 = 1 << 20;
/// Merging is behind once later runs have grown to this part of what made a merge due.
const OVERDUE_PERCENT: u64 = 150;
/// Runs are rewritten, whatever their sizes, once one in this many entries is cleared or a tombstone.
const DEAD_SHARE: u64 = 4;
/// Merges that keep up leave fewer runs than this in a list.
const USUAL_RUNS_MAX: usize = 24;
/// Bulk loads wait while a list is longer than this.
const LOADED_RUNS_MAX: usize = 32;
/// In PSO and POS, which are merged more eagerly, they leave no more than this.
const USUAL_JOINED_RUNS_MAX: usize = 8;
const CLEARS_ALLOWED: u64 = 1000;
/// A larger run is allowed more clears, so that each pays for rewriting no more than this.
const ENTRIES_PER_CLEAR: u64 = 10_000;
/// A node's clears are crowded once they take one part in this many of the memory for memtables.
const CROWDED_CLEARS_PARTS: usize = 16;

/// Neighbours in one list that should be merged.
pub(crate) struct Plan {
    /// `None` is the dictionary.
    order: Option<Order>,
    range: Range<usize>,
    inputs: Vec<u64>,
    bytes: u64,
}

enum Merge {
    Index(Box<IndexMerge>),
    Dictionary(Box<DictionaryMerge>),
}

impl Merge {
    /// True once it is done.
    fn step(&mut self) -> Result<bool> {
        match self {
            Self::Index(merge) => merge.step(STEP_ENTRIES),
            Self::Dictionary(merge) => merge.step(STEP_ENTRIES / 8),
        }
    }
}

pub(crate) struct Job {
    pub inputs: Vec<u64>,
    bytes: u64,
    output: u64,
    horizon: Commit,
    merge: Merge,
    _charge: Reservation,
}

/// The smallest merge that is due among the runs that are not `busy`.
fn plan(layers: &Layers, horizon: Commit, busy: &[u64], memory: &Memory) -> Option<Plan> {
    // A merge replaces runs of the manifest, and a flush is due that makes all of them such.
    if !layers.unlisted.is_empty() {
        return None;
    }
    let are_clears_crowded =
        memory.overhead_bytes(Pool::Memtable) > memory.limit(Pool::Memtable) / CROWDED_CLEARS_PARTS;
    let in_list = |(order, files): (Option<Order>, Vec<&RunFile>)| {
        let free = files.iter().rposition(|file| busy.contains(&file.name.number)).map_or(0, |last| last + 1);
        let range = geometric_tail(&files, free, size_percent(order)).or_else(|| {
            let runs = layers.runs.index(order?);
            let cleared =
                (free..runs.len()).find(|index| is_much_cleared(&runs[*index], &layers.clears, horizon));
            cleared.map(|index| index..index + 1).or_else(|| {
                much_deleted(runs, horizon)
                    .or_else(|| often_cleared(runs, &layers.clears, horizon, are_clears_crowded))
                    .filter(|_| free == 0)
            })
        })?;
        let inputs = files[range.clone()].iter().map(|file| file.name.number).collect();
        Some(Plan { order, bytes: files[range.clone()].iter().map(|file| file.bytes).sum(), range, inputs })
    };
    lists(layers).filter_map(in_list).min_by_key(|plan| plan.bytes)
}

/// The files of each ordering, and those of the dictionary.
fn lists(layers: &Layers) -> impl Iterator<Item = (Option<Order>, Vec<&RunFile>)> {
    let files = |order| (Some(order), layers.runs.index(order).iter().map(|run| &run.file).collect());
    let dictionaries = layers.runs.dictionaries.iter().map(|run| &run.file).collect();
    Order::ALL.into_iter().map(files).chain([(None, dictionaries)])
}

/// A run is merged once it is at most this large, against all later ones. A higher figure rewrites more, for
/// fewer runs. That pays in the orderings that joins use, since patterns mostly name their predicate.
fn size_percent(order: Option<Order>) -> u64 {
    if matches!(order, Some(Order::Pso | Order::Pos)) { 300 } else { 100 }
}

/// From the oldest run at or after `first` that the runs after it have caught up with. If those are too many for
/// one merge, the smallest neighbours go first, so that a long list is merged as a tree and no run is rewritten often.
fn geometric_tail(files: &[&RunFile], first: usize, percent: u64) -> Option<Range<usize>> {
    let start = (first..files.len()).find(|&index| is_caught_up(&files[index..], percent))?;
    let width = MERGE_WIDTH_MAX.min(files.len() - start);
    let bytes = |range: &Range<usize>| files[range.clone()].iter().map(|file| file.bytes).sum::<u64>();
    (start..=files.len() - width).map(|start| start..start + width).min_by_key(bytes)
}

/// Whether the first file is at most `percent` of the others together.
fn is_caught_up(files: &[&RunFile], percent: u64) -> bool {
    100 * files[0].bytes <= percent * files[1..].iter().map(|file| file.bytes).sum::<u64>()
}

/// The runs behind the horizon, if they hold many tombstones. Those go only in a merge with the oldest run.
fn much_deleted(runs: &[Arc<IndexRun>], horizon: Commit) -> Option<Range<usize>> {
    let settled = &runs[..runs.partition_point(|run| run.summary.last_commit <= horizon)];
    let tombstones: u64 = settled.iter().map(|run| run.summary.tombstones).sum();
    let entries: u64 = settled.iter().map(|run| run.summary.entries).sum();
    (tombstones > 0 && tombstones * DEAD_SHARE >= entries).then_some(0..settled.len().min(MERGE_WIDTH_MAX))
}

/// The whole list, if its oldest run keeps many clears alive. They take memory, and every manifest lists them.
fn often_cleared(
    runs: &[Arc<IndexRun>],
    clears: &ClearLog,
    horizon: Commit,
    are_crowded: bool,
) -> Option<Range<usize>> {
    let oldest = runs.first()?;
    let settled =
        clears.iter().filter(|(commit, _)| (oldest.summary.first_commit + 1..=horizon).contains(commit));
    let allowed = CLEARS_ALLOWED.max(oldest.summary.entries / ENTRIES_PER_CLEAR);
    // Further clears are refused once the node's memory for them is full, so none may then stay for good.
    let allowed = if are_crowded { allowed.min(clears.len() as u64 / 2) } else { allowed };
    (settled.count() as u64 > allowed).then_some(0..runs.len().min(MERGE_WIDTH_MAX))
}

fn is_much_cleared(run: &IndexRun, clears: &ClearLog, horizon: Commit) -> bool {
    let settled =
        clears.iter().filter(|(commit, target)| *commit <= horizon && run.is_touched_by(*commit, *target));
    let cleared = settled.map(|(_, target)| match (run.summary.entries_in(target), target) {
        (Some(entries), _) => entries,
        (None, GraphTarget::One(_)) => 0,
        (None, _) => run.summary.entries,
    });
    cleared.sum::<u64>() * DEAD_SHARE >= run.summary.entries
}

impl ShardStore {
    pub fn needs_compaction(&self) -> bool {
        let Some(jobs) = self.jobs.try_lock() else { return true };
        let (layers, horizon) = self.layers_and_horizon();
        !jobs.is_empty() || plan(&layers, horizon, &[], &self.memory).is_some()
    }

    /// Whether some merge has been due for long, as after several bulk loads or under very many writes.
    pub fn is_compaction_overdue(&self) -> bool {
        let Some(jobs) = self.jobs.try_lock() else { return true };
        // A merge that is under way is judged by its oldest run alone.
        let is_judged = |file: &RunFile| jobs.iter().all(|job| !job.inputs[1..].contains(&file.name.number));
        lists(&self.layers()).any(|(order, files)| {
            let percent = size_percent(order) * 100 / OVERDUE_PERCENT;
            (0..files.len()).any(|index| is_judged(files[index]) && is_caught_up(&files[index..], percent))
        })
    }

    /// Whether a list has so many runs that scans suffer more from them than from a merge at full speed. That is
    /// well before writers are slowed.
    pub fn is_compaction_urgent(&self) -> bool {
        let runs = &self.layers().runs;
        let joined_runs = runs.index(Order::Pso).len().max(runs.index(Order::Pos).len());
        joined_runs > USUAL_JOINED_RUNS_MAX || runs.depth() > USUAL_RUNS_MAX * 2 / 3
    }

    /// How many runs it has in all its lists.
    pub fn run_count(&self) -> usize {
        self.layers().runs.iter().count()
    }

    /// Whether a further bulk load should wait for merges. Each run is an open file.
    pub fn has_too_many_runs(&self) -> bool {
        self.layers().runs.depth() > LOADED_RUNS_MAX
    }

    /// How many more runs than usual the longest list has gained since the last bulk load that is not yet merged.
    /// Each load adds a run and forces a flush, and slowing the writers would not make those fewer.
    pub fn flush_backlog(&self) -> usize {
        let layers = self.layers();
        let names = layers.runs.iter().map(|run| run.file().name.clone());
        let last_loaded = names.filter(|name| name.adopted_at != 0).map(|name| name.number).max();
        let later =
            |files: Vec<&RunFile>| files.iter().filter(|file| Some(file.name.number) > last_loaded).count();
        lists(&layers).map(|(_, files)| later(files)).max().unwrap_or(0).saturating_sub(USUAL_RUNS_MAX)
    }

    /// Whether the node has memory for one more unfinished merge, besides a flush. A merge keeps its buffers between
    /// its steps, so taking turns with the steps does not bound them. Two may be under way on any node.
    pub fn has_room_to_merge(&self) -> bool {
        let bytes_max = self.memory.limit(Pool::Background).max(3 * MERGE_MEMORY_BYTES);
        self.memory.used(Pool::Background) + 2 * MERGE_MEMORY_BYTES <= bytes_max
    }

    /// Does some milliseconds of the most urgent merge. False if there was nothing to do, or no memory to begin it. An
    /// error abandons that merge and loses nothing.
    pub fn compact_step(&self) -> Result<bool> {
        let mut jobs = self.jobs.lock();
        let (layers, horizon) = self.layers_and_horizon();
        let busy: Vec<u64> = jobs.iter().flat_map(|job| job.inputs.iter().copied()).collect();
        let (has_room, mut must_finish) = (self.has_room_to_merge(), false);
        // Only a much smaller merge interrupts one, which bounds how many are under way.
        if let Some(plan) = plan(&layers, horizon, &busy, &self.memory)
            && jobs.last().is_none_or(|job| plan.bytes < job.bytes / 8)
            && (has_room || plan.bytes <= SMALL_MERGE_BYTES)
        {
            must_finish = !has_room;
            jobs.push(self.start_job(plan, &layers, horizon)?);
        }
        drop(layers);
        let Some(mut job) = jobs.pop() else { return Ok(false) };
        while !job.merge.step()? {
            if !must_finish {
                jobs.push(job);
                return Ok(true);
            }
        }
        let filter = match job.merge {
            Merge::Index(merge) => merge.finish()?,
            Merge::Dictionary(merge) => merge.finish().map(|()| None)?,
        };
        self.publish_merge(&job.inputs, NewRun { number: job.output, filter }, job.horizon)?;
        Ok(true)
    }

    fn start_job(&self, plan: Plan, layers: &Layers, horizon: Commit) -> Result<Job> {
        self.check_room_to_merge(plan.bytes)?;
        let (output, sink): (u64, Sink) = self.create_run()?;
        let merge = match plan.order {
            Some(order) => {
                let runs = layers.runs.index(order);
                let settled = runs
                    .get(plan.range.end)
                    .map_or(horizon, |next| horizon.min(next.summary.first_commit.saturating_sub(1)));
                let runs = &runs[plan.range.clone()];
                let clears = layers.clears.up_to(horizon);
                // Most keys are in the oldest run, so a filter would only slow its scans.
                let has_oldest_run = plan.range.start == 0;
                let sizes = runs
                    .iter()
                    .map(|run| run.sizes())
                    .fold([0; 3], |sum, sizes| [0, 1, 2].map(|i| sum[i] + sizes[i]));
                let filter = if has_oldest_run { None } else { RunFilter::new(order, sizes, &self.cache) };
                Merge::Index(Box::new(IndexMerge::new(runs, has_oldest_run, settled, clears, sink, filter)))
            }
            None => {
                let runs = &layers.runs.dictionaries[plan.range];
                Merge::Dictionary(Box::new(DictionaryMerge::new(runs, self.shard(), sink)?))
            }
        };
        Ok(Job {
            inputs: plan.inputs,
            bytes: plan.bytes,
            output,
            horizon,
            merge,
            _charge: self.charge_merge(),
        })
    }
}
