//! Which runs are due to be merged.

use std::ops::Range;
use std::sync::Arc;

use hexad_model::{Commit, GraphTarget, Order};

use super::{MERGE_WIDTH_MAX, input_bytes, is_loaded};
use crate::Retained;
use crate::clears::ClearLog;
use crate::piece::IndexPiece;
use crate::run::{IndexRun, Run};
use crate::store::Layers;

/// The orderings, and then the dictionary.
pub(super) fn lists() -> impl Iterator<Item = Option<Order>> {
    Order::ALL.into_iter().map(Some).chain([None])
}

/// Merging is behind once later runs have grown to this part of what made a merge due.
const OVERDUE_PERCENT: u64 = 150;
/// Runs are rewritten, whatever their sizes, once one in this many entries is cleared or a tombstone.
const DEAD_SHARE: u64 = 4;
const CLEARS_ALLOWED: u64 = 1000;
/// A larger run is allowed more clears, so that each pays for rewriting no more than this.
const ENTRIES_PER_CLEAR: u64 = 10_000;
/// While old runs are spared, the young ones that together have one part in this many of their list are still merged.
const YOUNG_PARTS: u64 = 16;
/// No more runs than this are spared in a list, so that it stays short however long that lasts.
const SPARED_RUNS_MAX: usize = 12;
/// Amid loads, their dictionaries are merged so many at a time, and the results only once the list is this long. So 400 loads
/// are rewritten once, and look-ups pass about twenty runs. A run costs a look-up a thirtieth of what a rewrite costs a term.
const LOADED_DICTIONARIES_WIDTH_MIN: usize = 20;
const LOADED_DICTIONARIES_MAX: usize = 2 * LOADED_DICTIONARIES_WIDTH_MIN;
/// A merge is even if no input has more than one part in this many of it.
const EVEN_PARTS: u64 = 4;

/// Which of the merges that are due may be begun. While many runs are on their way, a narrow merge is mostly wasted.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum MergeChoice {
    Any,
    /// Wide ones of the dictionary. No merge of another list goes on.
    Dictionary,
    /// Those of sixteen runs, in lists with more runs than this.
    ListsLongerThan(usize),
    /// Those of the orderings that are even, and have at least this many inputs or as many as memory allows.
    Even(usize),
}

impl MergeChoice {
    pub(super) fn covers(self, list: Option<Order>) -> bool {
        match self {
            Self::Dictionary => list.is_none(),
            Self::Even(_) => list.is_some(),
            Self::Any | Self::ListsLongerThan(_) => true,
        }
    }
}

/// Neighbours in one list that should be merged.
pub(super) struct Plan {
    /// `None` is the dictionary.
    pub order: Option<Order>,
    pub range: Range<usize>,
    pub bytes: u64,
    /// Whether they have a floor, which an earlier merge of them has left.
    pub is_begun: bool,
}

impl Plan {
    pub fn new(order: Option<Order>, runs: &[Run], range: Range<usize>) -> Self {
        let is_begun = runs[range.start].floor().is_some();
        Self { order, bytes: runs[range.clone()].iter().map(Run::bytes).sum(), range, is_begun }
    }

    /// What it rewrites for each run that readers no longer pass, weighed by how often they read its list.
    fn cost(&self) -> u64 {
        let reads = match self.order {
            Some(Order::Pso | Order::Pos) => 1024,
            None => 128,
            Some(Order::Spo | Order::Ops) => 32,
            Some(Order::Sop | Order::Osp) => 1,
        };
        self.bytes * (1024 / reads) / self.range.len() as u64
    }
}

pub(super) struct Planner<'a> {
    pub layers: &'a Layers,
    pub retained: &'a Retained,
    /// The numbers of the runs that are being merged.
    pub busy: Vec<u64>,
    pub are_clears_crowded: bool,
    /// Whether to leave the old, large runs alone, because merging them would free no disk.
    pub spares_old_runs: bool,
    pub piece_bytes: u64,
    /// For a merge of more than [`MERGE_WIDTH_MAX`] runs: the memory for its further inputs, and the disk for all.
    pub wide_memory_bytes: usize,
    pub wide_disk_bytes: u64,
    /// Whether new files have [extras](crate::file::Extras).
    pub writes_extras: bool,
}

impl Planner<'_> {
    /// The merge of fewer than `bytes_max` that is due and gains most for its cost. But one that was cut short holds disk,
    /// so no other is begun in its place.
    pub fn next(
        &self,
        lists: impl Iterator<Item = Option<Order>>,
        choice: MergeChoice,
        bytes_max: u64,
    ) -> Option<Plan> {
        // A merge replaces runs of the manifest, and a flush is due that makes all of them such.
        if !self.layers.unlisted.is_empty() {
            return None;
        }
        let plans = lists.filter(|&list| choice.covers(list)).flat_map(|order| {
            let runs = self.layers.runs.list(order);
            let first = self.spared_count(&runs);
            let ranges = [self.cut_short(&runs, first), self.due(order, &runs, first, choice)];
            ranges.map(|range| Some(Plan::new(order, &runs, range?)))
        });
        let fitting = plans.flatten().filter(|plan| plan.bytes < bytes_max);
        fitting.min_by_key(|plan| (!(plan.is_begun && self.busy.is_empty()), plan.cost()))
    }

    /// How many of a list's oldest runs are left alone.
    pub fn spared_count(&self, runs: &[Run]) -> usize {
        // Clears that fill their memory stop writes, which is worse than a fuller disk.
        if !self.spares_old_runs || self.are_clears_crowded {
            return 0;
        }
        let bytes_from = |first: usize| runs[first..].iter().map(Run::bytes).sum::<u64>();
        let young_bytes = self.piece_bytes.max(bytes_from(0) / YOUNG_PARTS);
        (0..SPARED_RUNS_MAX).take_while(|&first| bytes_from(first) > young_bytes).count()
    }

    /// The inputs, from `first` on, of a merge that was begun and that nobody goes on with.
    pub fn cut_short(&self, runs: &[Run], first: usize) -> Option<Range<usize>> {
        let mut end = 0;
        runs.chunk_by(|a, b| a.floor() == b.floor()).find_map(|inputs| {
            let start = end;
            end += inputs.len();
            let is_idle = || inputs.iter().all(|run| !self.busy.contains(&run.number()));
            (inputs[0].floor().is_some() && start >= first && is_idle()).then_some(start..end)
        })
    }

    fn due(
        &self,
        order: Option<Order>,
        runs: &[Run],
        first: usize,
        choice: MergeChoice,
    ) -> Option<Range<usize>> {
        let is_taken = |run: &Run| run.floor().is_some() || self.busy.contains(&run.number());
        let free = runs.iter().rposition(is_taken).map_or(0, |last| last + 1).max(first);
        let sizes = Vec::from_iter(runs.iter().map(Run::bytes));
        // The oldest run that the runs after it have caught up with.
        let start = (free..sizes.len()).find(|&index| is_caught_up(&sizes[index..], size_percent(order)));
        let width_max = MERGE_WIDTH_MAX + self.wide_memory_bytes / input_bytes(order);
        match choice {
            MergeChoice::Any => match start {
                Some(start) => self.widest(&sizes, start, width_max),
                None => self.wasteful(order?, free),
            },
            MergeChoice::Dictionary => {
                let is_long = runs.len() > LOADED_DICTIONARIES_MAX;
                let start = (start?..runs.len()).find(|&index| is_long || is_loaded(&runs[index]))?;
                self.widest(&sizes, start, width_max)
                    .filter(|_| runs.len() - start >= LOADED_DICTIONARIES_WIDTH_MIN)
            }
            MergeChoice::ListsLongerThan(length) => {
                let start =
                    start.filter(|start| runs.len() > length && runs.len() - start >= MERGE_WIDTH_MAX)?;
                smallest_neighbours(&sizes, start, MERGE_WIDTH_MAX)
            }
            MergeChoice::Even(width_min) => {
                let is_even = |sizes: &[u64]| {
                    sizes.iter().max().is_some_and(|most| most * EVEN_PARTS <= sizes.iter().sum())
                };
                let start = (start?..sizes.len()).find(|&index| is_even(&sizes[index..]))?;
                self.widest(&sizes, start, width_max)
                    .filter(|it| it.len() >= width_min.clamp(MERGE_WIDTH_MAX, width_max))
            }
        }
    }

    /// The runs from `start` on. If those are too many for one merge, the smallest neighbours go first, and no more of them
    /// than leaves the rest for one merge. So a long list is merged as a tree, and no run is rewritten often.
    fn widest(&self, sizes: &[u64], start: usize, width_max: usize) -> Option<Range<usize>> {
        let count = sizes.len() - start;
        let mut width = if count <= width_max {
            count
        } else {
            (count - width_max + 1).clamp(MERGE_WIDTH_MAX, width_max)
        };
        loop {
            let range = smallest_neighbours(sizes, start, width)?;
            // The file of a load goes only when its merge ends.
            if width <= MERGE_WIDTH_MAX || sizes[range.clone()].iter().sum::<u64>() <= self.wide_disk_bytes {
                return Some(range);
            }
            width = MERGE_WIDTH_MAX.max(width / 2);
        }
    }

    /// Runs from `free` on that hold much which nobody reads.
    fn wasteful(&self, order: Order, free: usize) -> Option<Range<usize>> {
        let Self { layers, retained, .. } = *self;
        let runs = layers.runs.index(order);
        let cleared = (free..runs.len()).find(|&index| {
            is_much_cleared(&runs[index], &layers.clears, retained)
                || self.writes_extras && gains_by_new_format(&runs[index])
        });
        cleared.map(|index| index..index + 1).or_else(|| {
            much_deleted(runs, retained)
                .or_else(|| often_cleared(runs, &layers.clears, retained, self.are_clears_crowded))
                .filter(|_| free == 0)
        })
    }
}

/// Whether a merge in this list has been due for long. One that is under way is judged by its oldest input alone, and
/// `is_later_input` tells the others.
pub(super) fn is_overdue(order: Option<Order>, runs: &[Run], is_later_input: impl Fn(&Run) -> bool) -> bool {
    let mut sizes = Vec::from_iter(runs.iter().map(Run::bytes));
    // A merge's output is mostly what its oldest input has lost.
    for output in 0..runs.len().saturating_sub(1) {
        if runs[output].floor().is_none() && runs[output + 1].floor().is_some() {
            sizes[output + 1] += std::mem::take(&mut sizes[output]);
        }
    }
    let percent = size_percent(order) * 100 / OVERDUE_PERCENT;
    (0..runs.len())
        .any(|it| sizes[it] > 0 && !is_later_input(&runs[it]) && is_caught_up(&sizes[it..], percent))
}

/// A run is merged once it is at most this large, against all later ones. A higher figure rewrites more, for
/// fewer runs. That pays in the orderings that joins use, since patterns mostly name their predicate.
fn size_percent(order: Option<Order>) -> u64 {
    if matches!(order, Some(Order::Pso | Order::Pos)) { 300 } else { 100 }
}

/// The cheapest merge towards a list that one merge can take whole. `None` if it is that short already.
pub(super) fn shortening(runs: &[Run]) -> Option<Range<usize>> {
    let surplus = runs.len().checked_sub(MERGE_WIDTH_MAX + 1)? + 1;
    smallest_neighbours(&Vec::from_iter(runs.iter().map(Run::bytes)), 0, MERGE_WIDTH_MAX.min(surplus + 1))
}

fn smallest_neighbours(sizes: &[u64], start: usize, width: usize) -> Option<Range<usize>> {
    let bytes = |range: &Range<usize>| sizes[range.clone()].iter().sum::<u64>();
    (start..=sizes.len() - width).map(|start| start..start + width).min_by_key(bytes)
}

/// Whether the first run is at most `percent` of the others together.
fn is_caught_up(sizes: &[u64], percent: u64) -> bool {
    100 * sizes[0] <= percent * sizes[1..].iter().sum::<u64>()
}

/// The runs behind the horizon, if they hold many tombstones. Those go only in a merge with the oldest run.
fn much_deleted(runs: &[Arc<IndexRun>], retained: &Retained) -> Option<Range<usize>> {
    let (settled, later) =
        runs.split_at(runs.iter().take_while(|it| it.summary.last_commit <= retained.oldest).count());
    // Runs that were separated for a split span the same commits, and one's tombstones settle only together with the other.
    let last_commit = settled.iter().map(|run| run.summary.last_commit).max()?;
    if later.iter().any(|run| run.summary.first_commit <= last_commit) {
        return None;
    }
    // A tag may need tombstones for good, and those have come to rest in the oldest run.
    let is_tagged = retained.has_tag_within(settled[0].summary.first_commit..last_commit);
    let tombstones: u64 = settled[usize::from(is_tagged)..].iter().map(|run| run.summary.tombstones).sum();
    let entries: u64 = settled.iter().map(|run| run.summary.entries).sum();
    (tombstones > 0 && tombstones * DEAD_SHARE >= entries).then_some(0..settled.len().min(MERGE_WIDTH_MAX))
}

/// The whole list, if its oldest run keeps many clears alive. They take memory, and every manifest lists them.
fn often_cleared(
    runs: &[Arc<IndexRun>],
    clears: &ClearLog,
    retained: &Retained,
    are_crowded: bool,
) -> Option<Range<usize>> {
    let oldest = runs.first()?;
    let settled = clears.iter().filter(|&(commit, _)| is_settled_for(oldest, commit, retained));
    let allowed = CLEARS_ALLOWED.max(oldest.summary.entries / ENTRIES_PER_CLEAR);
    // Further clears are refused once the node's memory for them is full, so none may then stay for good.
    let allowed = if are_crowded { allowed.min(clears.len() as u64 / 2) } else { allowed };
    (settled.count() as u64 > allowed).then_some(0..runs.len().min(MERGE_WIDTH_MAX))
}

/// Whether a clear is later than some of the run, and no snapshot reads the run without it.
fn is_settled_for(run: &IndexRun, clear: Commit, retained: &Retained) -> bool {
    let first = run.summary.first_commit;
    first < clear && clear <= retained.first_with(first)
}

/// Whether it has a file of an older format with several graphs, in which one could be found only by a scan, or with so
/// many that their column is much longer than it need be.
fn gains_by_new_format(run: &IndexRun) -> bool {
    let is_mixed = |piece: &IndexPiece| {
        piece.summary.graphs.as_ref().is_none_or(|graphs| run.order == Order::Spo && graphs.len() > 1)
    };
    run.pieces.iter().any(|piece| piece.extras.is_none() && is_mixed(piece))
}

fn is_much_cleared(run: &IndexRun, clears: &ClearLog, retained: &Retained) -> bool {
    let settled = clears.iter().filter(|&(commit, target)| {
        is_settled_for(run, commit, retained) && run.is_touched_by(commit, target)
    });
    let cleared = settled.map(|(_, target)| match (run.summary.entries_in(target), target) {
        (Some(entries), _) => entries,
        (None, GraphTarget::One(_)) => 0,
        (None, _) => run.summary.entries,
    });
    cleared.sum::<u64>() * DEAD_SHARE >= run.summary.entries
}
