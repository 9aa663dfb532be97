//! Making the [Bloom filters](crate::filter) of runs that came without one: from a bulk load, or from before the store was opened.
//!
//! That takes a tenth of the time of merging them. Storing the filters would add to every flush and merge, for the sake of a restart.

use std::sync::{Arc, Weak};

use hexad_model::{Order, Result};

use crate::ShardStore;
use crate::compaction::{Input, Sorted};
use crate::filter::{Filter, FilterKeys};
use crate::run::{IndexRun, RunFilter, Runs};

/// About a millisecond's work.
const BATCHES_PER_STEP: usize = 256;

/// One pass over the runs that lack a filter, in steps that the caller can pace.
pub struct Refilter {
    /// The smallest is last, since it gains as much as any and is done soonest. One that is merged meanwhile needs no more.
    runs_left: Vec<(Weak<IndexRun>, FilterKeys, usize)>,
    current: Option<Current>,
}

struct Current {
    run: Arc<IndexRun>,
    filter: RunFilter,
    input: Input,
}

impl Refilter {
    pub fn is_done(&self) -> bool {
        self.runs_left.is_empty() && self.current.is_none()
    }
}

impl ShardStore {
    pub fn refilter(&self) -> Refilter {
        self.refilter_runs_of(0)
    }

    /// Leaves out the runs with fewer than `entries_min`.
    pub fn refilter_runs_of(&self, entries_min: u64) -> Refilter {
        let runs = &self.layers().runs;
        // Most keys are in the oldest run, so a filter would only slow its scans.
        let young = Order::ALL.into_iter().flat_map(|order| runs.index(order).iter().skip(1));
        let lacking = young.filter(|run| run.filter().is_none() && run.summary.entries >= entries_min);
        let mut runs_left = Vec::from_iter(lacking.map(|run| match run.order {
            Order::Pso => (Arc::downgrade(run), FilterKeys::Subjects, bytes_for_subjects(run, runs)),
            order => (Arc::downgrade(run), FilterKeys::Prefixes, Filter::bytes_for(order, run.sizes())),
        }));
        runs_left.retain(|&(.., bytes)| bytes > 0 && self.cache.has_room_for_filter(bytes));
        runs_left.sort_by_key(|&(.., bytes)| std::cmp::Reverse(bytes));
        Refilter { runs_left, current: None }
    }

    /// After an error the pass must not go on.
    pub fn refilter_step(&self, pass: &mut Refilter) -> Result<()> {
        let Some(Current { run, filter, input }) = &mut pass.current else {
            pass.current = pass.runs_left.pop().and_then(|(run, keys, bytes)| {
                let (run, filter) = (run.upgrade()?, RunFilter::for_keys(keys, bytes, &self.cache)?);
                Some(Current { input: Input::new(&run), run, filter })
            });
            return Ok(());
        };
        for _ in 0..BATCHES_PER_STEP {
            let entries = input.peek()?;
            let len = entries.len();
            if len == 0 {
                let Current { run, filter, .. } = pass.current.take().expect("it is under way");
                run.set_filter(filter);
                break;
            }
            filter.filter.add(run.order, entries);
            input.take(len);
        }
        Ok(())
    }
}

/// A run of PSO does not know how many subjects it has, but those of SPO tell how many entries a subject has.
fn bytes_for_subjects(run: &IndexRun, runs: &Runs) -> usize {
    let (own, others) = (&run.summary, runs.index(Order::Spo).iter().map(|other| &other.summary));
    let (subjects, entries) =
        others.fold((1, 1), |(subjects, entries), it| (subjects + it.distinct_firsts, entries + it.entries));
    let subjects =
        ((own.entries as f64 * subjects as f64 / entries as f64) as usize).clamp(1, run.sizes()[1].max(1));
    // With twice the usual room, since every key is put to the filters of all loads.
    Filter::bytes_for(Order::Spo, [2 * subjects; 3])
}
