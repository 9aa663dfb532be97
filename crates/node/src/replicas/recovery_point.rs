//! Keeping each zone able to recover by itself.
//!
//! `hexad recover` needs one commit at which every shard of the surviving zone can be read. If one node lags, that
//! commit is the one where it stopped, and the zone's other nodes must not discard what leads back to it. The newest
//! such commit is the zone's *recovery point*. The log's leader [works it out](recovery_points) from the statuses
//! that it collects anyway, and tells each node of its own zone's. Until the point has passed them, a node keeps
//!
//! - the old versions in its stores,
//! - the folders of replicas that have been copied afresh, moved or split, and
//! - if it is a voter, the entries of the log, so that the lagging shard can replay them.
//!
//! Normally the point is one flush behind the log, and this costs nothing. A node that stays silent is replaced after
//! `dead_after`, and the point then moves on. If it does not, a node [gives it up](Shared::reason_to_give_up) rather
//! than run out of disk or memory.

use std::collections::BTreeMap;
use std::time::Duration;

use hexad_model::{Commit, NodeId, Placement};
use hexad_runtime::Pool;
use tokio::time::Instant;

use super::Shared;
use crate::NodeStatus;

/// The longest that history is kept for a lagging node, since old versions slow every scan down.
const LAG_MAX: Duration = Duration::from_secs(24 * 3600);
/// Old `CLEAR` and `DROP` operations stay in memory. They may take one part in this many of the memtables' pool.
const CLEARS_SHARE: usize = 4;

/// What a node knows of its zone's recovery point. After a restart that is nothing, so it discards nothing.
pub(super) struct RecoveryPoint {
    pub commit: Commit,
    /// When it last advanced, or was the newest commit.
    moved_at: Instant,
}

impl RecoveryPoint {
    pub fn unknown() -> Self {
        Self { commit: 0, moved_at: Instant::now() }
    }
}

/// For each zone, the newest commit at which all of its serving replicas can be read from disk. A zone is left out
/// if there is none, or if one of those replicas has not reported.
pub(crate) fn recovery_points<'a>(
    placement: &Placement,
    status_of: impl Fn(NodeId) -> Option<&'a NodeStatus>,
) -> BTreeMap<String, Commit> {
    // Both ends of the range of commits that the zone's replicas have in common.
    let mut ranges: BTreeMap<&str, Option<(Commit, Commit)>> = BTreeMap::new();
    for shard in placement.shards() {
        for member in shard.serving().filter_map(|node| placement.member(node)) {
            let replica = status_of(member.id)
                .and_then(|status| status.replicas.iter().find(|it| it.shard == shard.id));
            let range = ranges.entry(&member.zone).or_insert(Some((0, Commit::MAX)));
            *range =
                range.zip(replica).map(|((first, last), it)| (first.max(it.horizon), last.min(it.durable)));
        }
    }
    let common = ranges.into_iter().filter_map(|(zone, range)| Some((zone, range?)));
    common
        .filter(|(_, (first, last))| first <= last)
        .map(|(zone, (_, last))| (zone.to_owned(), last))
        .collect()
}

impl Shared {
    /// Nothing that is needed to read a shard at this commit, or to replay the log from it, may be discarded.
    pub(super) fn recovery_point(&self) -> Commit {
        self.recovery_point.lock().commit
    }

    /// Takes the leader's word for the zone's recovery point, and then checks that this node can afford to keep it.
    pub(super) fn note_recovery_point(&self, commit: Commit) {
        self.advance_recovery_point(commit);
        if let Some(reason) = self.reason_to_give_up() {
            self.give_up_recovery_point(reason);
        }
    }

    /// Lets go of all history so far. The zone has a recovery point again once its replicas have caught up.
    pub(super) fn give_up_recovery_point(&self, reason: &str) {
        let (kept, newest) = (self.recovery_point(), self.log.known_commit());
        if kept < newest {
            tracing::debug!(
                commit = kept,
                "no longer keeping history for this zone's lagging replicas: {reason}"
            );
        }
        self.advance_recovery_point(newest);
    }

    fn advance_recovery_point(&self, commit: Commit) {
        let mut point = self.recovery_point.lock();
        if commit > point.commit || point.commit >= self.log.known_commit() {
            *point = RecoveryPoint { commit: commit.max(point.commit), moved_at: Instant::now() };
            self.log.keep_entries_after(point.commit);
        }
    }

    fn reason_to_give_up(&self) -> Option<&'static str> {
        let stores: Vec<_> = self.held.read().values().filter_map(|held| held.replica.store()).collect();
        let largest_bytes = stores.iter().map(|store| store.disk_bytes()).max().unwrap_or(0);
        let clears_bytes: usize = stores.iter().map(|store| store.clears_bytes()).sum();
        // Old versions go only in a merge, which itself needs room for a second copy of the store.
        if self.env.disk.free_bytes().is_ok_and(|free_bytes| free_bytes / 2 < largest_bytes) {
            Some("the disk is nearly full")
        } else if clears_bytes > self.env.memory.limit(Pool::Memtable) / CLEARS_SHARE {
            Some("it takes too much memory")
        } else if self.recovery_point.lock().moved_at.elapsed() > LAG_MAX {
            Some("they have lagged for a day")
        } else {
            None
        }
    }
}
