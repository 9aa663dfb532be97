//! Keeping this node's zone able to recover by itself.
//!
//! `hexad recover` needs one commit at which every shard of the surviving zone can be read, and a log from there on.
//! That commit is the zone's *base*. The node reports its stores to the log's leader, which works out the base, and
//! *marks* the replicas that may lack data. Until the base has passed them, a node keeps
//!
//! - the old versions in its stores,
//! - the folders of replicas that have been copied afresh, moved or split, and
//! - if it is or was a voter, the entries of the log, so that a lagging shard can replay them.
//!
//! Normally the base is one flush behind what a node wants of it, and this costs nothing. A node that stays silent is
//! replaced after `dead_after`, and the base then moves on. If it does not, a node that is
//! [short of room](Shared::is_short_of_room) asks the leader to give the lagging replica up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use hexad_log::{Standing, StoreProgress};
use hexad_model::ShardId;
use hexad_runtime::Pool;
use tokio::time::{Instant, timeout};

use super::{Replica, Shared};

/// The longest that history is kept for a lagging node, since old versions slow every scan down.
const LAG_MAX: Duration = Duration::from_secs(24 * 3600);
/// Old `CLEAR` and `DROP` operations stay in memory. They may take one part in this many of the memtables' pool.
const CLEARS_SHARE: usize = 4;
/// A node reports at least this often.
const REPORT_GAP_MAX: Duration = Duration::from_secs(1);
/// But in a large cluster that commits nothing, it repeats itself only this often. The leader misses it after five seconds.
const IDLE_REPORT_GAP: Duration = Duration::from_secs(3);
/// And this often if all that has changed is how far its stores have applied.
const BUSY_REPORT_GAP: Duration = Duration::from_secs(2);
/// While writes may be waiting for its next report, it starts with this gap, and slows down if nothing comes of it.
const REPORT_GAP_MIN: Duration = Duration::from_millis(30);
/// A node counts as short of room for this long after a copy has found none, which covers the pause before the next try.
const NO_ROOM_MEMORY: Duration = Duration::from_secs(10);

/// Runs for as long as the node does.
pub(super) async fn keep_reporting(shared: Arc<Shared>) {
    let (mut gap, mut base_moved_at) = (REPORT_GAP_MIN, Instant::now());
    // What the last report said and what it followed, if nothing more was awaited of it, and when it was sent.
    let mut settled = None;
    loop {
        let (before, replicas) = (shared.log.standing(), shared.wanted_replicas());
        let mut stores: BTreeMap<_, _> =
            replicas.iter().filter_map(|replica| Some((replica.shard, replica.progress()?))).collect();
        // Open files can still be read, but no restart would find them, so the zone must not count on them.
        if shared.is_folder_lost.load(Ordering::Relaxed) {
            stores.clear();
        }
        let is_short = shared.is_short_of_room() || base_moved_at.elapsed() > LAG_MAX;
        let (log, now) = (&shared.log, Instant::now());
        let durable = Vec::from_iter(stores.iter().map(|(&shard, it)| (shard, it.id, it.durable)));
        let (news, progress) = ((durable, is_short, log.status().term), (stores.clone(), log.known_commit()));
        let is_repetition = log.layout().placement.is_large()
            && !log.awaits_base()
            && settled.as_ref().is_some_and(|(said, reached, at)| {
                *said == news
                    && now < *at + if *reached == progress { IDLE_REPORT_GAP } else { BUSY_REPORT_GAP }
            });
        let is_answered = is_repetition || log.report_stores(stores.clone(), is_short).await;
        let standing = shared.log.standing();
        if standing.base > before.base || !shared.log.awaits_base() {
            base_moved_at = Instant::now();
        }
        replicas.iter().for_each(|replica| flush_if_awaited(replica, &standing));
        let is_settled = is_answered && standing.is_recorded && !is_awaited(&stores, &standing);
        if !is_repetition {
            settled = is_settled.then_some((news, progress, now));
        }
        gap = match (is_settled, standing == before) {
            (true, _) => REPORT_GAP_MAX,
            (false, true) => (gap + gap / 4).min(REPORT_GAP_MAX / 4),
            (false, false) => REPORT_GAP_MIN,
        };
        if timeout(gap, shared.report_wanted.notified()).await.is_ok() {
            gap = REPORT_GAP_MIN;
        }
    }
}

/// Whether the log waits to hear more of the stores than was `reported`.
fn is_awaited(reported: &BTreeMap<ShardId, StoreProgress>, standing: &Standing) -> bool {
    reported.iter().any(|(shard, store)| {
        store.durable < standing.flush_through || standing.sound.get(shard) != Some(&store.id)
    })
}

/// A mark is cleared only once the store has synced the base, and the base rises only with every store of the zone.
fn flush_if_awaited(replica: &Replica, standing: &Standing) {
    let due = standing.flush_through.max(standing.base);
    if replica.progress().is_some_and(|store| store.durable < due && store.applied >= due) {
        replica.flush_wanted.notify_one();
    }
}

impl Shared {
    fn wanted_replicas(&self) -> Vec<Arc<Replica>> {
        let held = self.held.read();
        held.values().map(|held| held.replica.clone()).filter(|replica| replica.role().is_wanted()).collect()
    }

    /// Whether the history that this node keeps for its zone takes disk or memory that it needs.
    fn is_short_of_room(&self) -> bool {
        let stores: Vec<_> = self.held.read().values().filter_map(|held| held.replica.store()).collect();
        let merge_bytes = stores.iter().map(|store| self.bytes_to_rewrite(store)).max().unwrap_or(0);
        let clears_bytes: usize = stores.iter().map(|store| store.clears_bytes()).sum();
        // Old versions go only in a merge, which itself needs room.
        let is_disk_full = || self.env.disk.free_bytes().is_ok_and(|free| free < merge_bytes);
        self.found_no_room_at.lock().is_some_and(|at| at.elapsed() < NO_ROOM_MEMORY)
            || clears_bytes > self.env.memory.limit(Pool::Memtable) / CLEARS_SHARE
            || (self.log.awaits_base()
                && is_disk_full()
                && !stores.iter().any(|it| self.is_last_zone_of(it.shard())))
    }

    /// Whether the shard's replicas in other zones are all down. The leader counts on them until they are given up, but
    /// their disks may be gone, and a full disk only stops writes that the shard could not keep twice anyway.
    fn is_last_zone_of(&self, shard: ShardId) -> bool {
        let placement = self.log.layout().placement.clone();
        let serving = placement.shard(shard).into_iter().flat_map(|shard| shard.serving());
        let others = Vec::from_iter(serving.filter(|&node| placement.zone_of(node) != Some(&self.zone)));
        !others.is_empty() && others.into_iter().all(|node| self.peers.is_down(node))
    }
}
