//! What a node tells the leader of its stores, and what it is told of its [marks and base](crate::state::Zones).

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use hexad_model::{Commit, NodeId, ShardId};
use hexad_runtime::{Message, TrafficClass};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::Log;
use crate::state::StoreId;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

/// A store that is in service and can go on with its feed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreProgress {
    pub id: StoreId,
    pub applied: Commit,
    pub durable: Commit,
}

/// All that a node holds. A replica of which it names no store is marked.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub process_id: u32,
    pub stores: BTreeMap<ShardId, StoreProgress>,
    /// With this base, the node could discard something.
    pub wanted_base: Commit,
    /// With this one, it could remove a whole folder. That is worth a flush of every store in the zone.
    pub urgent_base: Commit,
    /// Whether it cannot afford to wait for a replica that lags.
    pub is_short_of_room: bool,
}

impl Message for Report {
    const NAME: &'static str = "log.report-stores";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    /// `None` from a node that does not lead, and for one that is no member.
    type Reply = Option<Standing>;
}

/// What the log has on record of a node and its zone. After a restart that is nothing, so the node discards nothing.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// Whether the log has heard that this process runs the node.
    pub is_recorded: bool,
    /// The stores of the replicas that have no mark.
    pub sound: BTreeMap<ShardId, StoreId>,
    /// Nothing that is needed to read a shard at this commit, or to replay the log from it, may be discarded.
    pub base: Commit,
    /// Somebody waits for the base to reach this commit, so the zone's stores should sync it at once.
    pub flush_through: Commit,
}

/// A node's side of the exchange.
#[derive(Default)]
pub(crate) struct Reporter {
    standing: Mutex<Standing>,
    wanted_base: AtomicU64,
    urgent_base: AtomicU64,
    /// Whether the voter keeps more entries for its zone than it has room for.
    pub is_log_crowded: AtomicBool,
}

impl Reporter {
    /// Whether the zone's base has reached `commit`. If it has not, the leader is asked to raise it.
    pub fn has_base(&self, commit: Commit) -> bool {
        self.wanted_base.fetch_max(commit, Ordering::Relaxed);
        self.base() >= commit
    }

    pub fn base(&self) -> Commit {
        self.standing.lock().base
    }
}

impl Log {
    /// Tells the leader of this node's stores, and learns its [standing](Log::standing). False if that failed.
    pub async fn report_stores(
        &self,
        stores: BTreeMap<ShardId, StoreProgress>,
        is_short_of_room: bool,
    ) -> bool {
        let (shared, reporter) = (&self.0, &self.0.reporter);
        let Some((leader, _)) = shared.leader() else { return false };
        let report = Report {
            process_id: shared.incarnations.own().process_id,
            stores,
            wanted_base: reporter.wanted_base.load(Ordering::Relaxed),
            urgent_base: reporter.urgent_base.load(Ordering::Relaxed),
            is_short_of_room: is_short_of_room || reporter.is_log_crowded.load(Ordering::Relaxed),
        };
        let Ok(Ok(Some(told))) = timeout(ANSWER_TIMEOUT, shared.env.net.call(leader, report)).await else {
            return false;
        };
        let mut standing = reporter.standing.lock();
        // A leader that has been deposed may know only of an earlier base.
        *standing = Standing { base: told.base.max(standing.base), ..told };
        true
    }

    /// What the leader said in answer to the last report.
    pub fn standing(&self) -> Standing {
        self.0.reporter.standing.lock().clone()
    }

    /// Whether the base of this node's zone has reached `commit`. If it has not, the leader is asked to raise it.
    pub fn has_base(&self, commit: Commit) -> bool {
        self.0.reporter.has_base(commit)
    }

    /// Has every store of this node's zone sync `commit` now, and not at its next flush.
    pub fn hasten_base(&self, commit: Commit) {
        self.0.reporter.urgent_base.fetch_max(commit, Ordering::Relaxed);
    }

    /// Whether something on this node waits for its zone's base to rise.
    pub fn awaits_base(&self) -> bool {
        self.0.reporter.wanted_base.load(Ordering::Relaxed) > self.0.reporter.base()
    }

    /// The retiring nodes whose folders nothing depends on any more. Only the leader knows of any.
    pub fn free_to_leave(&self) -> Vec<NodeId> {
        self.0.voter().map(|voter| voter.view.borrow().free_to_leave.clone()).unwrap_or_default()
    }
}
