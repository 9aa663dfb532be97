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
use hexad_runtime::Reservation;

pub(crate) use dictionary_merge::{DictionaryMerge, for_each_id};
pub(crate) use index_merge::{IndexMerge, merge_next};

use crate::clears::Clears;
use crate::file::Sink;
use crate::run::{IndexRun, RunFile};
use crate::store::{Layers, ShardStore};

/// A merge holds a block and a chapter of each input.
const MERGE_WIDTH_MAX: usize = 16;
/// Covers the inputs' blocks, a chapter of terms, the compressor's tables and the output buffer.
pub(crate) const MERGE_MEMORY_BYTES: usize = 3 << 20;
/// A step takes some milliseconds.
const STEP_ENTRIES: usize = 256 << 10;
/// With this many runs in one list, merges take no rest.
const HURRY_RUNS: usize = 12;
/// Runs are rewritten, whatever their sizes, once one in this many entries is cleared or a tombstone.
const DEAD_SHARE: u64 = 4;
const CLEARS_ALLOWED: u64 = 1000;
/// A larger run is allowed more clears, so that each pays for rewriting no more than this.
const ENTRIES_PER_CLEAR: u64 = 10_000;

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

pub(crate) struct Job {
    pub inputs: Vec<u64>,
    bytes: u64,
    output: u64,
    horizon: Commit,
    merge: Merge,
    _charge: Reservation,
}

/// The smallest merge that is due among the runs that are not `busy`.
pub(crate) fn plan(layers: &Layers, horizon: Commit, busy: &[u64]) -> Option<Plan> {
    let in_list = |order: Option<Order>, files: Vec<&RunFile>| {
        let free = files.iter().rposition(|file| busy.contains(&file.name.number)).map_or(0, |last| last + 1);
        let range = geometric_tail(&files, free, size_ratio(order)).or_else(|| {
            let runs = layers.runs.index(order?);
            let cleared =
                (free..runs.len()).find(|index| is_much_cleared(&runs[*index], &layers.clears, horizon));
            cleared.map(|index| index..index + 1).or_else(|| {
                much_deleted(runs, horizon)
                    .or_else(|| often_cleared(runs, &layers.clears, horizon))
                    .filter(|_| free == 0)
            })
        })?;
        let inputs = files[range.clone()].iter().map(|file| file.name.number).collect();
        Some(Plan { order, bytes: files[range.clone()].iter().map(|file| file.bytes).sum(), range, inputs })
    };
    let files = |order| layers.runs.index(order).iter().map(|run| &run.file).collect();
    let indexes = Order::ALL.into_iter().filter_map(|order| in_list(Some(order), files(order)));
    let dictionaries = layers.runs.dictionaries.iter().map(|run| &run.file).collect();
    indexes.chain(in_list(None, dictionaries)).min_by_key(|plan| plan.bytes)
}

/// A run is merged once it is at most this many times as large as all later ones. A higher ratio rewrites
/// more, for fewer runs. That pays in the orderings that joins use, since patterns mostly name their predicate.
fn size_ratio(order: Option<Order>) -> u64 {
    if matches!(order, Some(Order::Pso | Order::Pos)) { 3 } else { 1 }
}

/// From the oldest run at or after `first` that the runs after it have caught up with.
fn geometric_tail(files: &[&RunFile], first: usize, ratio: u64) -> Option<Range<usize>> {
    let bytes_after = |index: usize| files[index + 1..].iter().map(|file| file.bytes).sum::<u64>();
    let start = (first..files.len()).find(|&index| files[index].bytes <= ratio * bytes_after(index))?;
    Some(start.max(files.len().saturating_sub(MERGE_WIDTH_MAX))..files.len())
}

/// The runs behind the horizon, if they hold many tombstones. Those go only in a merge with the oldest run.
fn much_deleted(runs: &[Arc<IndexRun>], horizon: Commit) -> Option<Range<usize>> {
    let settled = &runs[..runs.partition_point(|run| run.summary.last_commit <= horizon)];
    let tombstones: u64 = settled.iter().map(|run| run.summary.tombstones).sum();
    let entries: u64 = settled.iter().map(|run| run.summary.entries).sum();
    (tombstones > 0 && tombstones * DEAD_SHARE >= entries).then_some(0..settled.len().min(MERGE_WIDTH_MAX))
}

/// The whole list, if its oldest run keeps many clears alive. Every snapshot and every manifest pays for those.
fn often_cleared(
    runs: &[Arc<IndexRun>],
    clears: &[(Commit, GraphTarget)],
    horizon: Commit,
) -> Option<Range<usize>> {
    let oldest = runs.first()?;
    let settled =
        clears.iter().filter(|(commit, _)| (oldest.summary.first_commit + 1..=horizon).contains(commit));
    let allowed = CLEARS_ALLOWED.max(oldest.summary.entries / ENTRIES_PER_CLEAR);
    (settled.count() as u64 > allowed).then_some(0..runs.len().min(MERGE_WIDTH_MAX))
}

fn is_much_cleared(run: &IndexRun, clears: &[(Commit, GraphTarget)], horizon: Commit) -> bool {
    let settled =
        clears.iter().filter(|(commit, target)| *commit <= horizon && run.is_touched_by(*commit, *target));
    let cleared = settled.map(|(_, target)| match (run.summary.entries_in(*target), target) {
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
        !jobs.is_empty() || plan(&layers, horizon, &[]).is_some()
    }

    /// How many times as long as a step took to rest after it. Shards grow alike, so all replicas on a machine
    /// start their large merges together, and without rests would take every core for seconds. The more runs
    /// pile up, the shorter the rest, so merging finds the pace that the writers need.
    pub fn rest_per_compact_step(&self) -> u32 {
        HURRY_RUNS.saturating_sub(self.layers().runs.depth()) as u32
    }

    /// Does some milliseconds of the most urgent merge. False if there was nothing to do. An error abandons
    /// that merge and loses nothing.
    pub fn compact_step(&self) -> Result<bool> {
        let mut jobs = self.jobs.lock();
        let (layers, horizon) = self.layers_and_horizon();
        let busy: Vec<u64> = jobs.iter().flat_map(|job| job.inputs.iter().copied()).collect();
        // Only a much smaller merge interrupts one, which bounds how many are under way.
        if let Some(plan) = plan(&layers, horizon, &busy)
            && jobs.last().is_none_or(|job| plan.bytes < job.bytes / 8)
        {
            jobs.push(self.start_job(plan, &layers, horizon)?);
        }
        drop(layers);
        let Some(mut job) = jobs.pop() else { return Ok(false) };
        let is_done = match &mut job.merge {
            Merge::Index(merge) => merge.step(STEP_ENTRIES)?,
            Merge::Dictionary(merge) => merge.step(STEP_ENTRIES / 8)?,
        };
        if !is_done {
            jobs.push(job);
            return Ok(true);
        }
        match job.merge {
            Merge::Index(merge) => merge.finish()?,
            Merge::Dictionary(merge) => merge.finish()?,
        }
        self.publish_merge(&job.inputs, job.output, job.horizon)?;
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
                let clears = Clears::up_to(&layers.clears, horizon);
                Merge::Index(Box::new(IndexMerge::new(runs, plan.range.start == 0, settled, clears, sink)))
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
