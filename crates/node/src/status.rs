//! What a node says about itself, for `hexad cluster status`, `/ready` and the metrics.

use std::collections::{BTreeMap, BTreeSet};

use hexad_log::{ClearRoom, VOTER_FREE_BYTES_MIN};
use hexad_model::{Commit, Format, Layout, NodeId, Placement, Replica, Shard, ShardId};
use hexad_runtime::{DiskSickness, Message, TrafficClass};
use hexad_stored::is_default;
use serde::{Deserialize, Serialize};

use crate::placement::StalledRepair;
use crate::{Demand, DiskUse, Node};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub id: NodeId,
    pub zone: String,
    /// Whether the placement names it as a voter.
    pub voter: bool,
    /// Whether it leads the commit log.
    pub leader: bool,
    pub state: NodeState,
    /// Whether it can vote and all its replicas but an extra are current. Its zone may be new and still lack a vote or a shard, and
    /// its lease as a voter may have run out.
    pub is_current: bool,
    /// Whether it is in touch with the commit log and, if it is a voter, has caught up. Its replicas need not have.
    pub can_vote: bool,
    /// The newest commit that it has heard of.
    pub commit: Commit,
    pub layout_version: Commit,
    /// Zero if the disk cannot say.
    pub free_bytes: u64,
    /// Set while its disk blocks or fails. It is then not ready.
    pub disk_sickness: Option<DiskSickness>,
    /// Whether some replica has lately kept failing to write its files, whatever the disk seems to have free.
    pub has_kept_failing: bool,
    /// What keeps its voter from working, if it is more than a passing delay.
    pub log_problem: Option<String>,
    /// How many more clears its replicas have memory for.
    pub clear_room: ClearRoom,
    pub replicas: Vec<ReplicaStatus>,
    /// How much of its cores it has used in about the last minute.
    #[serde(default, skip_serializing_if = "is_default")]
    pub cpu_percent: u8,
    /// For how many milliseconds a second queries have waited for each of its cores, in about the last `demand_window`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub core_waits_ms: u32,
    #[serde(default, skip_serializing_if = "is_default")]
    pub disk_use: DiskUse,
    /// Whether it may still have files from before the last purge.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_purging: bool,
}

impl NodeStatus {
    /// The room that it has for a new replica.
    pub(crate) fn usable_bytes(&self) -> u64 {
        if self.has_kept_failing { 0 } else { self.free_bytes }
    }

    /// As [`NodeStatus::usable_bytes`], once its extra has given way.
    pub(crate) fn usable_bytes_without_extras(&self) -> u64 {
        self.usable_bytes_if(self.disk_use.free_bytes_without_extras)
    }

    /// As [`NodeStatus::usable_bytes`], once all has gone that will.
    pub(crate) fn usable_bytes_at_rest(&self) -> u64 {
        self.usable_bytes_if(self.disk_use.free_bytes_at_rest)
    }

    /// A disk that takes no writes may seem to have room all the same, as under a quota.
    fn usable_bytes_if(&self, free_bytes: u64) -> u64 {
        if self.usable_bytes() == 0 { 0 } else { self.usable_bytes().max(free_bytes) }
    }

    /// A voter that is short of room counts for no write, and only makes the majority larger. So it must have enough
    /// left when its new log has set some aside.
    pub(crate) fn has_room_to_vote(&self) -> bool {
        self.usable_bytes() >= 2 * VOTER_FREE_BYTES_MIN
    }

    /// Whether it cannot make durable what it holds already, as on a full disk, or its voter refuses writes.
    pub(crate) fn cannot_write(&self) -> bool {
        let cannot_flush = |it: &ReplicaStatus| it.problem.is_some() && it.durable < it.applied;
        let is_full = self.free_bytes == 0 || (self.voter && self.free_bytes < VOTER_FREE_BYTES_MIN);
        is_full || (self.has_kept_failing && self.replicas.iter().any(cannot_flush))
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum NodeState {
    /// It holds all that is assigned to it, and is current. If it votes, it is not about to lose its vote for silence.
    /// It may still be building a part of a further copy.
    Ready,
    CatchingUp,
    /// It runs, but has lost touch with the commit log.
    Unreachable,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub shard: ShardId,
    pub state: ReplicaState,
    pub applied: Commit,
    pub durable: Commit,
    /// The oldest commit that it can still be read at.
    pub horizon: Commit,
    /// Whether the commit log has yet to learn that it lacks nothing. Until then no write relies on it.
    pub is_marked: bool,
    pub disk_bytes: u64,
    /// The last fault that it met and has not got over: a corrupt file, a full disk.
    pub problem: Option<String>,
    /// Whether all other zones are being retired, and it has since read all its files and found them intact.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_checked: bool,
    /// How much queries ask of it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub demand: Demand,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ReplicaState {
    /// Fetching files from a peer.
    Copying,
    /// Replaying the commit log.
    CatchingUp,
    Current,
    /// No longer assigned to this node, and soon to be deleted.
    Retired,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AskStatus;

impl Message for AskStatus {
    const NAME: &'static str = "node.status";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const IS_NAMED: bool = true;
    type Reply = NodeStatus;
}

/// Whether `zone` could stand in for another: it serves every shard, and votes unless three zones do already.
fn is_whole(placement: &Placement, zone: &str) -> bool {
    let voting: BTreeSet<&str> = placement.voters().map(|it| it.zone.as_str()).collect();
    let serves_here = |replica: &Replica| {
        replica.serving && placement.member(replica.node).is_some_and(|it| it.zone == zone)
    };
    (voting.contains(zone) || voting.len() >= 3)
        && placement.shards().iter().all(|shard| shard.replicas.iter().any(serves_here))
}

/// Whether `replica` is being built although another copy in its zone serves the shard.
fn is_for_further_copy(placement: &Placement, shard: &Shard, replica: &Replica) -> bool {
    let is_in_other_copy = |node| {
        placement.zone_of(node) == placement.zone_of(replica.node)
            && placement.copy_of(node) != placement.copy_of(replica.node)
    };
    !replica.serving && shard.serving().any(is_in_other_copy)
}

impl Node {
    pub fn status(&self) -> NodeStatus {
        let (log, layout, replicas) = (self.log().status(), self.log().layout(), self.replicas().statuses());
        let can_vote = !log.is_abstaining && log.is_in_touch && self.arrival.get().is_some();
        let is_lasting = |shard: &Shard, it: &Replica| !layout.placement.is_extra(shard.id, it.node);
        let is_current = can_vote && self.holds_current(&layout, &replicas, is_lasting);
        // All nodes may be building further copies at once, and a load balancer must not then find them all unready.
        let is_needed = |shard: &Shard, it: &Replica| {
            is_lasting(shard, it) && !is_for_further_copy(&layout.placement, shard, it)
        };
        let is_serving = is_current || (can_vote && self.holds_current(&layout, &replicas, is_needed));
        let me = &self.config().me;
        let voter = layout.placement.member(me.id).is_some_and(|member| member.voter);
        let is_vote_secure = (!voter || self.lease.is_held())
            && !self.pending_votes.hold_back(me.id, &layout.placement, self.settings().voters_max);
        // Or a rolling restart could go on to the next zone while this one does not count for writes yet.
        let is_unmarked = |shard: &Shard| {
            let needs_it = shard.replicas.iter().any(|it| it.node == me.id && is_needed(shard, it));
            !needs_it || replicas.iter().any(|held| held.shard == shard.id && !held.is_marked)
        };
        let counts_for_writes = (!voter || self.log().standing().is_recorded)
            && layout.placement.shards().iter().all(is_unmarked);
        // Until the log knows that it is back, a start on copies of the voters' disks would not wait for it.
        let is_known_alive = !layout.placement.given_up.contains(&me.id);
        let is_in_place = is_known_alive
            && self.is_reached.load(std::sync::atomic::Ordering::Relaxed)
            && is_vote_secure
            && is_whole(&layout.placement, &me.zone);
        let disk_sickness = self.env().disk.sickness();
        let state = if self.arrival.get().is_some() && !log.is_in_touch {
            NodeState::Unreachable
        } else if disk_sickness.is_some() {
            NodeState::CatchingUp
        } else if is_serving && counts_for_writes && is_in_place && !self.has_missed_purge(layout.purge) {
            NodeState::Ready
        } else {
            NodeState::CatchingUp
        };
        let is_v18 = layout.format >= Format::V18;
        NodeStatus {
            id: me.id,
            zone: me.zone.clone(),
            voter,
            leader: log.is_leader,
            state,
            is_current,
            can_vote,
            commit: self.log().known_commit(),
            layout_version: layout.version,
            free_bytes: self.env().disk.checked_free_bytes(),
            disk_sickness,
            has_kept_failing: self.replicas().have_kept_failing(),
            log_problem: log.problem,
            clear_room: self.clear_room(&layout, &replicas),
            replicas,
            cpu_percent: self.cpu_use.lock().percent(self.env().cpu.process_time()),
            core_waits_ms: if is_v18 { self.replicas().core_waits_ms() } else { 0 },
            disk_use: if is_v18 { self.replicas().disk_use() } else { DiskUse::default() },
            is_purging: is_v18 && self.may_have_remains(layout.purge),
        }
    }

    /// Whether it is unready because a vote is about to change hands, or has only just come to it.
    pub fn waits_for_votes(&self) -> bool {
        let (me, placement) = (self.env().node, &self.log().layout().placement);
        let is_voter = placement.member(me).is_some_and(|member| member.voter);
        self.pending_votes.hold_back(me, placement, self.settings().voters_max)
            || (is_voter && (self.log().status().is_abstaining || !self.log().standing().is_recorded))
    }

    /// Why zones are not rebuilding the shards that they lack. Only the leader of the commit log knows.
    pub fn stalled_repairs(&self) -> Vec<String> {
        self.stalled_repairs.lock().iter().map(ToString::to_string).collect()
    }

    /// As [`Node::stalled_repairs`], as the number of shards for each cause.
    pub fn stalled_shard_counts(&self) -> BTreeMap<String, u64> {
        StalledRepair::count_by_cause(&self.stalled_repairs.lock())
    }

    /// Whether the cluster has let it go. It only passes requests on, and may never be ready.
    pub fn is_retired(&self) -> bool {
        self.arrival.get().is_some() && self.log().layout().placement.member(self.env().node).is_none()
    }

    pub fn is_ready(&self) -> bool {
        self.status().state == NodeState::Ready
    }

    /// Whether reads should come here. Replicas that are still being built get none, and so do not count.
    pub(crate) fn is_fit_to_serve(&self) -> bool {
        let (layout, replicas) = (self.log().layout(), self.replicas().statuses());
        self.log().status().is_in_touch
            && self.env().disk.sickness().is_none()
            && self.holds_current(&layout, &replicas, |_, it| it.serving)
    }

    /// Whether it would be fit to serve, but for replicas that the writers have left behind.
    pub(crate) fn is_only_outrun(&self) -> bool {
        let (layout, replicas, disk) = (self.log().layout(), self.replicas().statuses(), &self.env().disk);
        self.log().status().is_in_touch
            && disk.sickness().is_none()
            && disk.query_stall().is_none()
            && self.holds_current(&layout, &replicas, |shard, it| {
                it.serving && !self.replicas().is_outrun(shard.id)
            })
    }

    /// Whether this node's replicas are current, of those that `count`.
    fn holds_current(
        &self,
        layout: &Layout,
        held: &[ReplicaStatus],
        counts: impl Fn(&Shard, &Replica) -> bool,
    ) -> bool {
        let Some(arrival) = self.arrival.get() else { return false };
        let is_current = |shard: ShardId| {
            let replica = held.iter().find(|replica| replica.shard == shard);
            replica.is_some_and(|replica| {
                replica.state == ReplicaState::Current && replica.applied >= arrival.commit
            })
        };
        layout.placement.shards().iter().all(|shard| {
            let is_mine = shard
                .replicas
                .iter()
                .any(|replica| replica.node == self.env().node && counts(shard, replica));
            !is_mine || is_current(shard.id)
        })
    }
}
