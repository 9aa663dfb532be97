//! When a replica writes the [star files](hexad_store::StarUpkeep) that save its queries most calls for text. Nothing waits for them, so
//! they wait for everything else.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Error, Layout, Result};
use hexad_runtime::{Message, Pool};
use hexad_store::{ShardStore, StarRules, StarStats, StarUpkeep, Stars};
use tokio::time::{Instant, sleep, timeout};

use super::replica::Contents;
use super::star_text::{self, FetchStarText};
use super::{Replica, Replicas, Shared};
use crate::ReplicaState;

const REVIEW_GAP: Duration = Duration::from_secs(5);
/// With `scramble_plans` any cluster of several shards has star files, and they follow its writes closely.
const SCRAMBLED_REVIEW_GAP: Duration = Duration::from_millis(100);
/// A bulk load needs the cores, the disks and the network, and so do the merges after it.
const LOAD_WAIT_MAX: Duration = Duration::from_secs(1200);
const MERGE_WAIT_MAX: Duration = Duration::from_secs(300);
/// A store with so many runs that no merge has read is slow to scan.
const UNMERGED_LOADS_MAX: usize = 4;
/// An extra replica comes when its shard is busiest, and may soon go again.
const EXTRA_WAIT: Duration = Duration::from_secs(600);
/// On a node that is being queried, a step is followed by a rest: so many times its own work, and a review's gap for so many
/// shards that it has called.
pub(super) const REST_PER_WORK: u32 = 19;
const SHARDS_PER_GAP: u32 = 25;
const FLUSH_WAIT_MAX: Duration = Duration::from_secs(10);
const FLUSH_POLL_GAP: Duration = Duration::from_millis(50);
/// A step asks every shard once, so it takes as many subjects as fit in one part in this many of the memory for queries.
const POOL_PARTS: usize = 8;
const STEP_BYTES_MAX: usize = 128 << 20;
/// What an id's text is expected to take, in a list that is doubling.
const TEXT_BYTES_USUAL: usize = 160;
const COVERED_PER_WAITING_MIN: u64 = 3;
/// Spools and the log need room too, however small the stores are.
const DISK_BYTES_LEFT_MIN: u64 = 512 << 20;

impl Replicas {
    /// All replicas write theirs at about the same time, so it judges by its own, if it has any.
    pub(crate) fn expects_star_files(&self, layout: &Layout) -> bool {
        are_wanted(&self.0, layout) && {
            let StarStats { waiting_entries, covered_entries, .. } = self.star_stats();
            waiting_entries <= covered_entries / COVERED_PER_WAITING_MIN
        }
    }

    /// For all of this node's stores.
    pub fn star_stats(&self) -> StarStats {
        let held = self.0.held.read();
        let each = held.values().filter_map(|held| held.replica.store()).map(|store| store.star_stats());
        each.fold(StarStats::default(), |all, one| StarStats {
            bytes: all.bytes + one.bytes,
            waiting_entries: all.waiting_entries + one.waiting_entries,
            covered_entries: all.covered_entries + one.covered_entries,
        })
    }
}

struct Keeper<'a> {
    shared: &'a Shared,
    replica: &'a Replica,
    store: &'a Arc<ShardStore>,
    upkeep: StarUpkeep,
    /// It grows where terms are long.
    text_bytes_per_id: usize,
    /// When its last step ended, and how long that has worked.
    stepped_at: Instant,
    worked: Duration,
}

pub(super) async fn keep_star_files(
    shared: &Shared,
    replica: &Replica,
    store: &Arc<ShardStore>,
) -> Infallible {
    let mut keeper = Keeper {
        shared,
        replica,
        store,
        upkeep: StarUpkeep::default(),
        text_bytes_per_id: TEXT_BYTES_USUAL,
        stepped_at: Instant::now(),
        worked: Duration::ZERO,
    };
    let (mut layouts, mut wanted_since) = (shared.log.watch_layout(), None);
    loop {
        let layout = shared.log.layout();
        let outcome = keeper.work(&layout, &mut wanted_since).await;
        if let Err(error @ Error::Corrupt(_)) = &outcome {
            replica.quarantine(error);
        }
        match shared.env.tasks.setbacks().note("keeping star files", outcome) {
            Some(true) => {}
            Some(false) if !are_wanted(shared, &layout) => {
                _ = layouts.wait_for(|it| are_wanted(shared, it)).await
            }
            _ => _ = unless_purged(shared, &layout, sleep(review_gap(shared))).await,
        }
    }
}

fn review_gap(shared: &Shared) -> Duration {
    if shared.settings.scramble_plans { SCRAMBLED_REVIEW_GAP } else { REVIEW_GAP }
}

fn are_wanted(shared: &Shared, layout: &Layout) -> bool {
    let shards_min =
        if shared.settings.scramble_plans { Some(2) } else { shared.settings.star_files_shards_min };
    layout.format >= FetchStarText::SINCE
        && shards_min.is_some_and(|least| layout.placement.shards().len() >= least)
}

/// `None` as soon as a purge has come further than in `layout`, since it may then be waiting for files to go.
async fn unless_purged<T>(shared: &Shared, layout: &Layout, wait: impl Future<Output = T>) -> Option<T> {
    let mut layouts = shared.log.watch_layout();
    tokio::select! {
        biased;
        Ok(()) = async { layouts.wait_for(|it| it.purge != layout.purge).await.map(drop) } => None,
        outcome = wait => Some(outcome),
    }
}

impl Keeper<'_> {
    /// Reviews the files, and writes until the next review is due. False if it had nothing to write, or has to wait.
    async fn work(&mut self, layout: &Layout, wanted_since: &mut Option<Instant>) -> Result<bool> {
        let epoch =
            self.shared.env.net.epoch().ok_or_else(|| Error::Unavailable("the node is starting".into()))?;
        let spare_bytes = if are_wanted(self.shared, layout) { self.spare_bytes() } else { u64::MAX };
        let rules = StarRules { epoch, purge: layout.purge, spare_bytes };
        self.run(move |store, upkeep| store.review_star_files(upkeep, rules)).await?;
        if !self.upkeep.has_work() {
            *wanted_since = None;
            return Ok(false);
        }
        let (since, start) = (*wanted_since.get_or_insert_with(Instant::now), Instant::now());
        while self.upkeep.has_work() && start.elapsed() < REVIEW_GAP {
            if self.must_wait(since.elapsed(), rules) {
                return Ok(false);
            }
            self.worked = Duration::ZERO;
            let stepped = self.step(layout, rules).await;
            self.stepped_at = Instant::now();
            if stepped?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// What merges and splits may need, and a further replica if one is on its way.
    fn spare_bytes(&self) -> u64 {
        if self.shared.is_room_wanted() {
            return u64::MAX;
        }
        let (mut bytes, mut awaits_copy) = (0, false);
        for held in self.shared.held.read().values().filter(|held| !held.replica.role().is_extra()) {
            match held.replica.contents() {
                Contents::Built(store) => bytes += store.disk_bytes(),
                Contents::Lost | Contents::Unbuilt(_) => awaits_copy = true,
            }
        }
        let floor = DISK_BYTES_LEFT_MIN.max(bytes / 2);
        if awaits_copy { floor + bytes + bytes / 2 } else { floor }
    }

    fn must_wait(&self, waited: Duration, rules: StarRules) -> bool {
        let layout = self.shared.log.layout();
        let for_calls = review_gap(self.shared) * layout.placement.shards().len() as u32 / SHARDS_PER_GAP;
        // One of many loads has perhaps just ended.
        waited < review_gap(self.shared)
            || (!self.shared.is_unread()
                && self.stepped_at.elapsed() < self.worked * REST_PER_WORK + for_calls)
            || (waited < EXTRA_WAIT && layout.placement.is_extra(self.replica.shard, self.shared.env.node))
            || !self.replica.role().is_assigned()
            || self.replica.state() != ReplicaState::Current
            || layout.purge.is_erasing()
            || layout.purge != rules.purge
            || self.store.applied() < rules.purge.ended_at
            || self.store.has_too_many_runs(0)
            || (waited < LOAD_WAIT_MAX && !layout.loads.is_empty())
            || (waited < LOAD_WAIT_MAX + MERGE_WAIT_MAX && self.store.unmerged_loads() > UNMERGED_LOADS_MAX)
    }

    /// `None` if it has to wait.
    async fn step(&mut self, layout: &Layout, rules: StarRules) -> Result<Option<()>> {
        let (shared, memory) = (self.shared, &self.shared.env.memory);
        let turn = async {
            shared.scheduler.wait_out_congestion().await;
            shared.starring.acquire().await
        };
        let Some(Ok(_turn)) = unless_purged(shared, layout, timeout(REVIEW_GAP, turn)).await else {
            return Ok(None);
        };
        let bytes = (memory.limit(Pool::Query) / POOL_PARTS).min(STEP_BYTES_MAX);
        let is_ample = memory.used(Pool::Query) + bytes <= memory.limit(Pool::Query) / 2;
        let Some(charge) = is_ample.then(|| memory.try_reserve(Pool::Query, bytes)).flatten() else {
            return Ok(None);
        };
        let room_bytes = bytes - star_text::replies_bytes(bytes);
        let ids_max = room_bytes / (Stars::ID_BYTES + self.text_bytes_per_id);
        let began = Instant::now();
        let Some(mut stars) = self.run(move |store, upkeep| store.next_stars(upkeep, ids_max)).await? else {
            return Ok(None);
        };
        self.worked = began.elapsed();
        let text_bytes_max = room_bytes.saturating_sub(stars.ids().len() * Stars::ID_BYTES) / 2;
        let fetch = star_text::fetch(shared, &mut stars, star_text::replies_bytes(bytes), text_bytes_max);
        let Some(fits) = unless_purged(shared, layout, fetch).await.transpose()? else { return Ok(None) };
        // A single star is written with as much text as has fitted.
        if !fits && ids_max > 1 {
            self.text_bytes_per_id *= 2;
            return Ok(Some(()));
        }
        if stars.text_bytes() < text_bytes_max / 4 {
            self.text_bytes_per_id = TEXT_BYTES_USUAL.max(self.text_bytes_per_id / 2);
        }
        let add = move |store: &ShardStore, upkeep: &mut _| {
            let _charge = charge;
            store.add_stars(upkeep, &stars)
        };
        let began = Instant::now();
        let awaited = self.run(add).await?;
        self.worked += began.elapsed();
        if let Some(commit) = awaited {
            let flushed = async {
                while self.store.durable() < commit {
                    self.replica.flush_wanted.notify_one();
                    sleep(FLUSH_POLL_GAP).await;
                }
            };
            unless_purged(shared, layout, timeout(FLUSH_WAIT_MAX, flushed)).await;
            self.run(move |store, upkeep| store.finish_star_file(upkeep, rules.epoch)).await?;
        }
        Ok(Some(()))
    }

    async fn run<T: Send + 'static>(
        &mut self,
        step: impl FnOnce(&ShardStore, &mut StarUpkeep) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (store, mut moved) = (self.store.clone(), std::mem::take(&mut self.upkeep));
        let outcome;
        (outcome, self.upkeep) =
            self.shared.env.tasks.blocking_in_background(move || (step(&store, &mut moved), moved)).await;
        outcome
    }
}
