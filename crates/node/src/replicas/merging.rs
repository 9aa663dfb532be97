//! When a replica merges its runs, and on how many cores. That depends on who would pay for it: see [`Pace`] and
//! journal/merging-amid-loads.md.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::select_all;
use hexad_model::{Error, Result};
use hexad_store::{MergeChoice, ShardStore};
use tokio::time::{Instant, sleep};

use super::{Replica, Replicas, Shared};

/// After a step of compaction, a replica rests this many times as long. Shards grow alike, so all replicas on a
/// machine start their large merges together, and without rests would take every core for seconds.
const REST_PER_STEP: u32 = 5;
/// A step that takes longer has waited for the disk or for a core, which earns it no rest.
const STEP_TIME_MAX: Duration = Duration::from_millis(50);
/// How soon a merge that found no memory, or was put off, is tried again.
const MERGE_RETRY_GAP: Duration = Duration::from_millis(50);
/// With so many open, the runs for a merge of full width are on their way.
const MANY_LOADS: usize = 16;
/// Amid loads, a list is kept so far below its limit.
const SPARE_RUNS: usize = 16;
/// An idle core merges a list once it has so many runs for each that is still to come.
const ARRIVED_PER_OPEN_LOAD: usize = 4;
/// The last few of many loads are on the slowest machines, and are left their cores for this long.
const STRAGGLERS_WAIT_MAX: Duration = Duration::from_secs(300);
/// For so long after it has held up a load or its feed, a replica puts no merge off.
const HURRY_TIME: Duration = Duration::from_secs(10);
/// How many further threads of a node may merge. They leave one of its threads of low priority to other work.
pub(super) const HELPERS_MAX: usize = 3;
const HELPER_POLL_GAP: Duration = Duration::from_millis(500);
/// With so many loads unmerged, merges take no rest until all are done.
const UNMERGED_LOADS_MIN: usize = 4;
/// Only a node that no query read while it took the loads has more runs than this.
const SWAMPING_RUNS: usize = 64;
/// A core counts as idle while a thread of low priority gets this share of it, over a stint of this length.
const IDLE_SHARE_MIN: f64 = 0.8;
const STINT: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pace {
    /// One thread, which gives way to queries until there are so many runs that they gain more from having them merged, or
    /// other shards may be waiting for their memory.
    Usual,
    /// No query runs, and many loaders need the cores. They read only the dictionary, so that goes first. The orderings
    /// get only cores that would be idle.
    AmidLoads,
    /// Merges are far behind, and nobody else needs the cores as much.
    CatchingUp,
}

impl Replicas {
    /// The most runs in any list of this node's stores.
    pub fn longest_list(&self) -> usize {
        self.writable_stores().iter().map(|store| store.longest_list()).max().unwrap_or(0)
    }
}

struct Merging<'a> {
    shared: &'a Shared,
    replica: &'a Replica,
    store: &'a Arc<ShardStore>,
    many_loads_at: parking_lot::Mutex<Option<Instant>>,
    /// Whether the merges that are due or under way began with a pile of loads. The last of those do not look overdue.
    follows_loads: AtomicBool,
}

pub(super) async fn keep_merging(shared: &Shared, replica: &Replica, store: &Arc<ShardStore>) -> Infallible {
    // The node may have stopped amid such merges.
    let follows_loads = store.is_compaction_urgent().into();
    let merging = Merging { shared, replica, store, many_loads_at: None.into(), follows_loads };
    loop {
        replica.compaction_wanted.notified().await;
        let outcome = tokio::select! {
            biased;
            outcome = merging.merge_all() => outcome,
            (error, ..) = select_all((0..HELPERS_MAX).map(|_| Box::pin(merging.help()))) => Err(error),
        };
        match outcome {
            Ok(()) => {}
            Err(error @ Error::Corrupt(_)) => replica.quarantine(&error),
            Err(error) => {
                shared.want_room();
                tracing::warn!(shard = %replica.shard, %error, "a compaction must wait");
            }
        }
    }
}

impl Merging<'_> {
    fn open_loads(&self) -> usize {
        self.shared.log.layout().loads.len()
    }

    /// Whether joins pass so many runs that they cost far more than merging those does. Giving way to them would only have
    /// them refused for longer.
    fn are_joins_swamped(&self) -> bool {
        self.store.longest_joined_list() > SWAMPING_RUNS && self.open_loads() == 0
    }

    fn pace(&self) -> Pace {
        if self.are_joins_swamped() {
            return Pace::CatchingUp;
        }
        if !self.shared.is_unread() {
            return Pace::Usual;
        }
        let (loads, mut many_loads_at) = (self.open_loads(), self.many_loads_at.lock());
        match loads {
            0 => *many_loads_at = None,
            MANY_LOADS.. => *many_loads_at = Some(Instant::now()),
            _ => {}
        }
        let is_awaited = self.is_awaited();
        if !is_awaited && many_loads_at.is_some_and(|at| at.elapsed() < STRAGGLERS_WAIT_MAX) {
            Pace::AmidLoads
        } else if (is_awaited || loads == 0) && self.is_behind() {
            Pace::CatchingUp
        } else {
            Pace::Usual
        }
    }

    /// Whatever fits is left for one wide merge at the end.
    fn runs_max_amid_loads(&self) -> usize {
        let (allowed, to_come) = (self.shared.unread_runs_max(), self.open_loads() + SPARE_RUNS);
        allowed.saturating_sub(to_come).max(allowed / 2)
    }

    fn is_behind(&self) -> bool {
        self.follows_loads.load(Relaxed) || self.store.is_compaction_overdue()
    }

    fn has_loads_to_merge_beside_queries(&self) -> bool {
        self.follows_loads.load(Relaxed)
            && self.open_loads() == 0
            && self.shared.scheduler.congestion().is_none()
    }

    /// Whether a load, a writer or the replica's own feed waits for its merges.
    fn is_awaited(&self) -> bool {
        self.replica.has_held_up_within(HURRY_TIME) || self.store.flush_backlog() > 0
    }

    /// Ends when no merge is due or under way.
    async fn merge_all(&self) -> Result<()> {
        let Self { shared, store, .. } = *self;
        loop {
            store.set_shares_files(shared.shares_files(store.shard()));
            if !store.needs_compaction() {
                self.follows_loads.store(false, Relaxed);
                return Ok(());
            }
            if store.unmerged_loads() >= UNMERGED_LOADS_MIN && self.is_behind() {
                self.follows_loads.store(true, Relaxed);
            }

            if let Some(delay) =
                shared.scheduler.congestion().filter(|_| !self.is_awaited() && !self.are_joins_swamped())
            {
                sleep(delay).await;
                continue;
            }
            let turn = shared.compactions.acquire().await;
            let start = Instant::now();
            let has_stepped = if self.pace() == Pace::AmidLoads {
                let runs_max = self.runs_max_amid_loads();
                // A merge that a helper has left off may hold the memory that the dictionary's needs.
                let cannot_wait = store.longest_list() > runs_max || !store.has_room_to_merge();
                self.step(MergeChoice::Dictionary, true).await?
                    || cannot_wait && self.step(MergeChoice::ListsLongerThan(runs_max), false).await?
            } else {
                self.step_for_open_loads_first(store.is_compaction_urgent()).await?
            };
            drop(turn);
            if !has_stepped {
                sleep(MERGE_RETRY_GAP).await;
            } else if !self.is_behind() && store.has_room_to_merge() {
                sleep(start.elapsed().min(STEP_TIME_MAX) * REST_PER_STEP).await;
            }
        }
    }

    /// Merges a further list whenever the replica is [catching up](Pace::CatchingUp), or has an idle core amid loads or after them, until
    /// that fails.
    async fn help(&self) -> Error {
        // Each merge may hold its whole list twice for a while.
        let has_disk = || self.shared.env.disk.checked_free_bytes() > self.store.disk_bytes() / 2;
        loop {
            sleep(HELPER_POLL_GAP).await;
            while let pace = self.pace()
                && (pace != Pace::Usual || self.has_loads_to_merge_beside_queries())
                && has_disk()
                && let Ok(_turn) = self.shared.merge_helpers.try_acquire()
            {
                let goes_on = match pace {
                    // The last few change little, and may take long.
                    Pace::AmidLoads if self.open_loads() < MANY_LOADS => {
                        self.stint_on_idle_core(MergeChoice::Any).await
                    }
                    Pace::AmidLoads => {
                        self.stint_on_idle_core(MergeChoice::Even(ARRIVED_PER_OPEN_LOAD * self.open_loads()))
                            .await
                    }
                    Pace::Usual => self.stint_on_idle_core(MergeChoice::Any).await,
                    Pace::CatchingUp => self.step_for_open_loads_first(self.are_joins_swamped()).await,
                };
                match goes_on {
                    Ok(true) => {}
                    Ok(false) => break,
                    Err(error) => return error,
                }
            }
        }
    }

    /// Merges for a [`STINT`], and says whether there is more to do and nobody else wanted the core. That tells of loaders on the
    /// same machine too, and of a busy host or disk, which the node's own use of CPU would not.
    async fn stint_on_idle_core(&self, choice: MergeChoice) -> Result<bool> {
        let (start, mut used) = (Instant::now(), Duration::ZERO);
        while start.elapsed() < STINT {
            let (cpu, store) = (self.shared.env.cpu.clone(), self.store.clone());
            let step = move || cpu.measure(|| store.compact_step_of(choice));
            let (has_stepped, cost) = self.shared.env.tasks.blocking_in_background(step).await;
            if !has_stepped? {
                return Ok(false);
            }
            used += cost;
        }
        Ok(used >= start.elapsed().mul_f64(IDLE_SHARE_MIN))
    }

    /// A wide merge shortens its list only at its end, and a load waits for all lists. Narrow ones let it pass far sooner.
    async fn step_for_open_loads_first(&self, is_urgent: bool) -> Result<bool> {
        let runs_max = self.runs_max_amid_loads().max(SWAMPING_RUNS);
        let is_in_the_way = self.open_loads() > 0 && self.store.longest_list() > runs_max;
        Ok(is_in_the_way && self.step(MergeChoice::ListsLongerThan(runs_max), is_urgent).await?
            || self.step(MergeChoice::Any, is_urgent).await?)
    }

    async fn step(&self, choice: MergeChoice, is_urgent: bool) -> Result<bool> {
        let (tasks, store) = (&self.shared.env.tasks, self.store.clone());
        let step = move || store.compact_step_of(choice);
        if is_urgent { tasks.blocking(step).await } else { tasks.blocking_in_background(step).await }
    }
}
