//! What a replica works out ahead of its queries: counts, derived structures, and the Bloom filters of runs. No answer depends on having them.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Error, Result, Term};
use hexad_runtime::Pool;
use hexad_store::{Refilter, ShardStore};
use oxrdf::vocab::rdf;
use tokio::time::{Instant, sleep, timeout};

use super::{Replica, Replicas, Shared};

/// So a count that was asked for lately has no more than this much of writes to look up.
const COUNT_UPDATE_GAP: Duration = Duration::from_secs(2);
/// Fewer are counted in some tens of milliseconds, however their runs lie.
const TOTAL_ENTRIES_MIN: u64 = 2 << 20;
/// A smaller run is merged soon after its load.
const FILTERED_ENTRIES_MIN: u64 = 64 << 10;
/// Each large load or clear has the totals counted anew. So they rest for this many times as long as they took.
const TOTALS_REST_TIMES: u32 = 10;

impl Replicas {
    /// The size of their [derived structures](hexad_store::Derived).
    pub fn derived_bytes(&self) -> u64 {
        self.0.cache.derived_bytes()
    }
}

pub(super) async fn keep_shortcuts(
    shared: &Shared,
    replica: &Replica,
    store: &Arc<ShardStore>,
) -> Infallible {
    // Any other failure only leaves more for the next query to do.
    let check = |outcome: Result<()>| {
        if let Err(error @ Error::Corrupt(_)) = outcome {
            replica.quarantine(&error);
        }
    };
    let mut rests_until = Instant::now();
    loop {
        sleep(COUNT_UPDATE_GAP).await;
        if store.has_old_counts() {
            let store = store.clone();
            check(shared.env.tasks.blocking_in_background(move || store.update_counts()).await);
        }
        if store.has_recipes() {
            let store = store.clone();
            check(shared.env.tasks.blocking_in_background(move || store.review_derived().map(drop)).await);
        }
        // Bulk loads and their merges need the cores and the disk, and replace the runs.
        if !shared.log.layout().loads.is_empty() || store.has_too_many_runs(0) {
            continue;
        }
        refilter(shared, store, store.refilter_runs_of(FILTERED_ENTRIES_MIN)).await;
        let start = Instant::now();
        // An entry takes more than a byte.
        if start >= rests_until && store.disk_bytes() >= TOTAL_ENTRIES_MIN {
            // It holds a snapshot, and may do so for as long as a query.
            check(
                timeout(shared.settings.query_time_max, count_totals(shared, store)).await.unwrap_or(Ok(())),
            );
            rests_until = start + start.elapsed() * (1 + TOTALS_REST_TIMES);
        }
    }
}

async fn count_totals(shared: &Shared, store: &Arc<ShardStore>) -> Result<()> {
    let (tasks, type_bucket) =
        (&shared.env.tasks, shared.log.layout().bands.bucket(Term::iri(rdf::TYPE.as_str()).as_ref()));
    // Those of the predicates, and then those of the classes.
    for _ in 0..2 {
        let store = store.clone();
        let missing =
            tasks.blocking_in_background(move || store.missing_total(TOTAL_ENTRIES_MIN, type_bucket));
        let Some(mut tally) = missing.await? else { break };
        loop {
            // Merges may hold all of the memory for background work.
            let Some(_charge) = shared.env.memory.try_reserve(Pool::Query, tally.size_bytes()) else {
                return Ok(());
            };
            let step;
            (step, tally) = tasks.blocking_in_background(move || (tally.step(), tally)).await;
            if step?.is_none() {
                break;
            }
        }
        tally.finish();
    }
    Ok(())
}

/// Queries only gain from it, and the scrub finds whatever made it fail.
pub(super) async fn refilter(shared: &Shared, store: &Arc<ShardStore>, pass: Refilter) {
    let mut unfinished = Some(pass).filter(|pass| !pass.is_done());
    while let Some(mut pass) = unfinished {
        let store = store.clone();
        let step = move || (store.refilter_step(&mut pass).is_ok() && !pass.is_done()).then_some(pass);
        unfinished = shared.env.tasks.blocking_in_background(step).await;
    }
}
