//! The background work of a store in service: flushing, compacting, forgetting old versions, and scrubbing.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hexad_model::{Commit, Error, Result, ShardId};
use hexad_store::{Scrub, ShardStore};
use tokio::time::{Instant, sleep};

use super::{Replica, Role, Shared};

/// How soon a disk that failed is tried again.
pub(super) const DISK_RETRY_GAP: Duration = Duration::from_millis(500);
/// The horizon moves in steps of this part of the longest query's time.
const HORIZON_STEPS: u32 = 16;
/// The rest between two scrubs of a store is the flush interval times this.
const SCRUB_REST_FLUSHES: u32 = 2;

pub(super) async fn keep_up(shared: &Shared, replica: &Replica, store: &Arc<ShardStore>) -> Infallible {
    tokio::select! {
        biased;
        never = keep_flushing(shared, replica, store) => never,
        never = super::merging::keep_merging(shared, replica, store) => never,
        never = keep_moving_horizon(shared, replica, store) => never,
        never = super::shortcuts::keep_shortcuts(shared, replica, store) => never,
        never = keep_scrubbing(shared, replica, store) => never,
        never = super::purging::keep_sweeping(shared, replica, store) => never,
        never = super::indexing::keep_indexing(shared, replica, store) => never,
        never = super::last_zone::keep_checking(shared, replica, store) => never,
    }
}

/// False if it failed, which loses nothing: the memtables stay in memory, and the log keeps their commits.
pub(super) async fn flush(shared: &Shared, replica: &Replica, store: &Arc<ShardStore>) -> bool {
    let flushed = if store.applied() == store.durable() {
        Ok(())
    } else {
        let (store, has_hidden_terms) = (store.clone(), store.has_hidden_terms());
        let flushed = shared.env.tasks.blocking(move || store.flush()).await;
        match &flushed {
            Ok(()) => *replica.failing_since.lock() = None,
            // An erasure has it read the dictionary.
            Err(error @ Error::Corrupt(_)) if has_hidden_terms => replica.quarantine(error),
            Err(error) => shared.note_failed_write(replica, error),
        }
        flushed
    };
    replica.note_disk(flushed.as_ref().err());
    replica.compaction_wanted.notify_one();
    report_durable(shared, replica.shard);
    flushed.is_ok()
}

/// Tells the log how far it may trim for the sake of `shard`, and of the whole that it may be half of.
///
/// A splitting shard answers for its halves too. They will take over from it, and must then find in the log
/// whatever they have not synced. A half that does not exist yet will start from a later commit anyway.
fn report_durable(shared: &Shared, shard: ShardId) {
    let held = shared.held.read();
    let whole = match held.get(&shard).map(|held| held.replica.role()) {
        Some(Role::Assigned(_)) => shard,
        Some(Role::HalfOf(whole)) => whole,
        _ => return,
    };
    let halves = held.values().filter(|held| held.replica.role() == Role::HalfOf(whole));
    let mut halves_durable = Commit::MAX;
    for half in halves.filter_map(|half| half.replica.store()) {
        shared.log.report_durable(half.shard(), half.durable());
        halves_durable = halves_durable.min(half.durable());
    }
    if let Some(store) = held.get(&whole).and_then(|held| held.replica.store()) {
        shared.log.report_durable(whole, store.durable().min(halves_durable));
    }
}

async fn keep_flushing(shared: &Shared, replica: &Replica, store: &Arc<ShardStore>) -> Infallible {
    let interval = shared.settings.flush_interval;
    loop {
        while !flush(shared, replica, store).await {
            sleep(DISK_RETRY_GAP).await;
        }
        // At random, so that the replicas on one machine do not all flush, and then compact, together.
        let pause = shared.env.random.duration(interval / 2, interval);
        tokio::select! {
            biased;
            () = replica.flush_wanted.notified() => {}
            () = async { sleep(pause).await; shared.scheduler.wait_out_congestion().await } => {}
        }
    }
}

/// A query that starts after a commit was applied here reads that commit or a later one. So once the longest
/// query's time has passed since, nobody can need anything older. Only this node's own clock is involved, and
/// if that jumps, the worst outcome is a query that fails. A recovery may need more: see
/// [`standing`](super::standing). And the store keeps the snapshots that clients may still ask for by name.
async fn keep_moving_horizon(shared: &Shared, replica: &Replica, store: &ShardStore) -> Infallible {
    let kept = shared.settings.query_time_max;
    let mut history: VecDeque<(Instant, Commit)> = VecDeque::new();
    loop {
        history.push_back((Instant::now(), store.applied()));
        sleep(kept / HORIZON_STEPS).await;
        // It will go whole. Until then it may have to be cut into halves at a commit before its last.
        if matches!(replica.role(), Role::Retired { .. }) {
            history.clear();
        }
        while let Some((_, commit)) = history.pop_front_if(|(when, _)| when.elapsed() >= kept) {
            // Raising the base takes a commit, so asking for more than the last change would never end.
            let commit = commit.min(replica.changed_at.load(Relaxed));
            let commit = if shared.log.has_base(commit) { commit } else { shared.log.standing().base };
            // A dump reads the snapshot at which it opened its load, for as long as it takes.
            let layout = shared.log.layout();
            store.set_horizon_within(layout.loads.iter().copied().fold(commit, Commit::min), &layout);
            replica.compaction_wanted.notify_one();
        }
    }
}

async fn keep_scrubbing(shared: &Shared, replica: &Replica, store: &Arc<ShardStore>) -> Infallible {
    super::shortcuts::refilter(shared, store, store.refilter()).await;
    let spend = |bytes| async move {
        shared.scrub_pace.spend(bytes).await;
        shared.scheduler.wait_out_congestion().await;
    };
    loop {
        if let Err(error) = scrub(shared, store, spend).await {
            shared.quarantine(replica, &error);
        }
        sleep(shared.settings.flush_interval * SCRUB_REST_FLUSHES).await;
    }
}

/// One pass over the store's files, which calls `spend` with the bytes of each step. An I/O error ends it only if it
/// lasts, as with a bad sector.
pub(super) async fn scrub<Pause: Future<Output = ()>>(
    shared: &Shared,
    store: &Arc<ShardStore>,
    spend: impl Fn(u64) -> Pause,
) -> Result<()> {
    let mut place = Scrub::default();
    loop {
        let store = store.clone();
        let step = move |_: &_| {
            let mut place = place.clone();
            store.scrub_step(&mut place).map(|bytes| (bytes, place))
        };
        let (Some(bytes), next) = shared.env.retry_io(step).await? else { return Ok(()) };
        place = next;
        spend(bytes).await;
    }
}
