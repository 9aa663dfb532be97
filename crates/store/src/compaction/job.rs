//! One merge from its start to its end. Each piece that it finishes takes the place of what it was made from at once.
//!
//! All that the next piece needs is then in the manifest, so a crash or an error costs one piece's work and the Bloom filter.

use std::ops::Range;
use std::sync::Arc;

use hexad_model::{Commit, Order, Result, ShardId};
use hexad_runtime::Reservation;

use super::index_merge::GrowingFilter;
use super::plan::Plan;
use super::{DictionaryMerge, Garbage, IndexMerge, IsUpper, Step, further_memory_bytes};
use crate::Retained;
use crate::durability::NewPiece;
use crate::entry::Key;
use crate::piece::Piece;
use crate::run::{Run, RunFilter, Runs};
use crate::store::ShardStore;

/// A step takes some milliseconds.
const STEP_ENTRIES: usize = 256 << 10;

/// Where a merge stands. Runs are named by their [numbers](Run::number).
#[derive(Clone)]
pub(crate) struct Progress {
    /// Oldest first.
    pub(super) inputs: Vec<u64>,
    /// One, or two in a separation. `None` for one that has no piece yet.
    outputs: Vec<Option<u64>>,
    /// The outputs have all keys below this. `None` once they have all.
    floor: Option<Key>,
}

impl Progress {
    /// `runs` with one more piece for each output, and without what the inputs had of their keys.
    pub fn apply(&self, runs: &Runs, pieces: &[(Piece, Option<Arc<RunFilter>>)]) -> Runs {
        let pieces_for = |output| {
            self.outputs.iter().zip(pieces).filter(move |(it, _)| **it == output).map(|(_, new)| new.clone())
        };
        let mut next = Runs::default();
        for run in runs.iter() {
            if run.number() == self.inputs[0] {
                next.extend(pieces_for(None).filter_map(|(piece, filter)| Run::new([piece], None, filter)));
            }
            next.extend(if self.inputs.contains(&run.number()) {
                self.floor.and_then(|floor| run.above(floor))
            } else if let Some((piece, filter)) = pieces_for(Some(run.number())).next() {
                Run::new(run.pieces().into_iter().chain([piece]), None, filter)
            } else {
                Some(run)
            });
        }
        next
    }
}

enum Merge {
    Index(Box<IndexMerge>),
    Dictionary(Box<DictionaryMerge>),
}

/// The piece that is being written for each output.
struct Writing {
    merge: Merge,
    numbers: Vec<u64>,
    retained: Retained,
}

pub(super) struct Job {
    pub order: Option<Order>,
    pub progress: Progress,
    /// Of the inputs, at the start.
    pub bytes: u64,
    /// Set in a separation.
    pub is_upper: Option<IsUpper>,
    /// Set if it is a [sweep](super::sweep) of what had been deleted by this commit.
    pub sweeps_through: Option<Commit>,
    has_oldest_run: bool,
    filter: Option<GrowingFilter>,
    writing: Option<Writing>,
    _charge: Reservation,
}

impl Job {
    pub fn new(store: &ShardStore, runs: &Runs, plan: Plan, is_upper: Option<IsUpper>) -> Self {
        let list = runs.list(plan.order);
        let floor = list[plan.range.start].floor();
        // The run before the inputs of a merge that was cut short is its output, unless a split has left nothing of that.
        let output = list[..plan.range.start].last();
        let output = output.filter(|run| run.floor().is_none() && run.last_piece().last_key() < floor);
        let has_oldest_run = plan.range.start == usize::from(output.is_some());
        // Most keys are in the oldest run, so a filter would only slow its scans.
        let filter = plan.order.filter(|_| !has_oldest_run && !plan.is_begun).and_then(|order| {
            let inputs = &runs.index(order)[plan.range.clone()];
            let sizes = [0, 1, 2].map(|column| inputs.iter().map(|run| run.sizes()[column]).sum());
            Some(GrowingFilter::new(RunFilter::new(order, sizes, &store.cache)?, &inputs[0]))
        });
        let mut outputs = vec![output.map(Run::number)];
        if is_upper.is_some() && plan.order.is_some() {
            outputs.push(None);
        }
        let mut charge = store.charge_merge();
        charge.force_grow(further_memory_bytes(plan.order, plan.range.len()));
        Self {
            order: plan.order,
            progress: Progress { inputs: list[plan.range].iter().map(Run::number).collect(), outputs, floor },
            bytes: plan.bytes,
            is_upper,
            sweeps_through: None,
            has_oldest_run,
            filter,
            writing: None,
            _charge: charge,
        }
    }

    pub fn is_between_pieces(&self) -> bool {
        self.writing.is_none()
    }

    pub fn is_done(&self) -> bool {
        self.progress.inputs.is_empty()
    }

    /// Where its inputs are in their `list`.
    pub fn range_in(&self, list: &[Run]) -> Range<usize> {
        let start = list.iter().position(|run| run.number() == self.progress.inputs[0]);
        let start = start.expect("only this merge replaces its inputs");
        let range = start..start + self.progress.inputs.len();
        // Or it would remove a run that it has not read.
        assert!(list[range.clone()].iter().map(Run::number).eq(self.progress.inputs.iter().copied()));
        range
    }

    /// After an error the job must be dropped.
    pub fn step(&mut self, store: &ShardStore) -> Result<()> {
        let mut writing = self.writing.take().map_or_else(|| self.begin_piece(store), Ok)?;
        let step = match &mut writing.merge {
            Merge::Index(merge) => merge.step(STEP_ENTRIES)?,
            Merge::Dictionary(merge) => merge.step(STEP_ENTRIES / 8)?,
        };
        match step {
            Step::Unfinished => self.writing = Some(writing),
            Step::Ended { floor } => self.publish_piece(store, writing, floor)?,
        }
        Ok(())
    }

    fn begin_piece(&mut self, store: &ShardStore) -> Result<Writing> {
        let ((layers, retained), piece_bytes) = (store.layers_and_retained(), store.piece_bytes());
        let list = layers.runs.list(self.order);
        let range = self.range_in(&list);
        store.check_room_to_write(self.bytes_needed(&list, piece_bytes))?;
        let (number, sink) = store.create_run()?;
        let mut numbers = vec![number];
        let Some(order) = self.order else {
            let inputs = &layers.runs.dictionaries[range];
            let buckets =
                ShardId { start: store.shard().start.max(inputs[0].first_bucket()), ..store.shard() };
            let merge = DictionaryMerge::new(inputs, buckets, Commit::MAX, sink, piece_bytes)?;
            return Ok(Writing { merge: Merge::Dictionary(Box::new(merge)), numbers, retained });
        };
        let runs = layers.runs.index(order);
        let before_later_runs = runs[range.end..].iter().map(|it| it.summary.first_commit.saturating_sub(1));
        let tagged = retained.tagged.iter().filter(|&&tag| tag < retained.oldest);
        let garbage = Garbage {
            settled: before_later_runs.fold(retained.oldest, Commit::min),
            clears: layers.clears.up_to(retained.oldest),
            tagged: Vec::from_iter(tagged.map(|&tag| (tag, layers.clears.up_to(tag)))),
            has_oldest_run: self.has_oldest_run,
        };
        let mut merge = IndexMerge::new(&runs[range], garbage, sink, piece_bytes);
        if let Some(filter) = self.filter.take() {
            merge.feed(filter);
        }
        if let Some(is_upper) = &self.is_upper {
            let (number, sink) = store.create_run()?;
            numbers.push(number);
            merge.divert(is_upper.clone(), sink);
        }
        Ok(Writing { merge: Merge::Index(Box::new(merge)), numbers, retained })
    }

    /// How much more disk it may yet take. A piece of an input goes only when the floor has passed all of it, and the file of a
    /// bulk load is one piece, however large.
    fn bytes_needed(&self, list: &[Run], piece_bytes: u64) -> u64 {
        let inputs = &list[self.range_in(list)];
        let largest = |run: &Run| run.pieces().iter().map(|piece| piece.file().bytes).max();
        let held_back: u64 = inputs.iter().filter_map(largest).sum();
        let outputs = list.iter().filter(|run| self.progress.outputs.contains(&Some(run.number())));
        let ahead = piece_bytes.saturating_mul(self.progress.outputs.len() as u64);
        let needed = held_back.saturating_sub(outputs.map(Run::bytes).sum()).saturating_add(ahead);
        needed.min(inputs.iter().map(Run::bytes).sum())
    }

    fn publish_piece(&mut self, store: &ShardStore, writing: Writing, floor: Option<Key>) -> Result<()> {
        let Writing { merge, numbers, retained } = writing;
        let mut buckets = None;
        match merge {
            Merge::Index(merge) => self.filter = merge.finish()?,
            Merge::Dictionary(merge) => {
                buckets = merge.buckets();
                merge.finish()?;
            }
        }
        let mut filter = self.filter.take_if(|_| floor.is_none()).map(|growing| growing.filter);
        let pieces = numbers.iter().map(|&number| NewPiece { number, filter: filter.take(), buckets });
        self.progress.floor = floor;
        store.publish_merge(self.progress.clone(), pieces.collect(), retained)?;

        let listed = Vec::from_iter(store.layers().runs.list(self.order).iter().map(Run::number));
        if let Some(filter) = self.filter.as_mut().filter(|_| !listed.contains(&self.progress.inputs[0])) {
            filter.note_oldest_input_ended();
        }
        self.progress.inputs.retain(|number| listed.contains(number));
        for (output, number) in self.progress.outputs.iter_mut().zip(numbers) {
            // An empty piece is not listed.
            *output = listed.contains(&number).then_some(number).or(*output);
        }
        Ok(())
    }
}
