//! Making the [Bloom filters](crate::filter) of young runs again when a store has been opened.
//!
//! Only small runs have filters, so reading them takes seconds. Storing the filters would add to every flush and merge, for the sake of
//! a restart.

use std::sync::{Arc, Weak};

use hexad_model::{Order, Result};

use crate::ShardStore;
use crate::compaction::{Input, Sorted};
use crate::run::{IndexRun, RunFilter};

/// About a millisecond's work.
const BLOCKS_PER_STEP: usize = 64;

/// One pass over the runs that lack a filter, in steps that the caller can pace.
pub struct Refilter {
    /// The smallest is last, since it gains as much as any and is done soonest. One that is merged meanwhile needs no more.
    runs_left: Vec<Weak<IndexRun>>,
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
        let layers = self.layers();
        // Most keys are in the oldest run, so a filter would only slow its scans.
        let young = Order::ALL.into_iter().flat_map(|order| layers.runs.index(order).iter().skip(1));
        let mut runs: Vec<_> = young.filter(|run| run.filter().is_none()).collect();
        runs.sort_by_key(|run| std::cmp::Reverse(run.summary.entries));
        Refilter { runs_left: runs.into_iter().map(Arc::downgrade).collect(), current: None }
    }

    /// After an error the pass must not go on.
    pub fn refilter_step(&self, pass: &mut Refilter) -> Result<()> {
        let Some(Current { run, filter, input }) = &mut pass.current else {
            pass.current = pass.runs_left.pop().and_then(|run| run.upgrade()).and_then(|run| {
                let filter = RunFilter::new(run.order, run.sizes(), &self.cache)?;
                let input = Input::new(&run);
                (filter.filter.size_bytes() > 0).then_some(Current { run, filter, input })
            });
            return Ok(());
        };
        for _ in 0..BLOCKS_PER_STEP {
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
