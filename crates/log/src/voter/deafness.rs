//! A leader that is heard, but hears no other zone, passes the lead on as soon as a follower would miss it.
//!
//! Its heartbeats keep the followers from standing, while nobody outside its zone can read or write. Raft's own check
//! takes between one and two of the longest leases to notice. It still covers a leader that hears some other zone, but
//! no majority: there, a short patience would let one follower's hiccup depose a leader that works.

use hexad_model::NodeId;
use tokio::time::Instant;

use super::Voter;
use super::lease::{LEASE_TICKS_MAX, Lease};
use crate::storage::node_id;

/// Until it has heard answers for this long, a new leader does not know how regularly they come.
const LEARNING_TICKS: u64 = LEASE_TICKS_MAX as u64;

#[derive(Default)]
pub(super) struct Hearing {
    lease: Lease,
    /// When a voter of another zone was last heard.
    heard_at: Option<Instant>,
    led_ticks: u64,
}

impl Voter {
    /// If this leader has gone deaf, gives the Raft id of the follower that should stand.
    pub(super) fn heir_if_deaf(&mut self) -> Option<u64> {
        if !self.is_leader() {
            self.elections.hearing = Hearing::default();
            return None;
        }
        let (layout, raft) = (self.shared.layouts.current(), &self.raw.raft);
        let zone_of = |node: NodeId| layout.placement.zone_of(node);
        let is_far = |id: u64| node_id(id).and_then(zone_of) != zone_of(self.shared.env.node);
        let far = || raft.prs().iter().filter(|&(&id, _)| is_far(id));
        let heard_at = far().filter_map(|(id, _)| self.heard.get(id)).map(|heard| heard.at).max();

        let hearing = &mut self.elections.hearing;
        let has_heard = std::mem::replace(&mut hearing.heard_at, heard_at) != heard_at;
        hearing.lease.tick(has_heard.then_some(raft.term));
        hearing.led_ticks += 1;
        let needs_them = far().count() * 2 >= raft.prs().iter().len();
        let is_deaf = needs_them && hearing.led_ticks > LEARNING_TICKS && hearing.lease.has_run_out();
        far().filter(|_| is_deaf).max_by_key(|&(&id, progress)| (progress.matched, id)).map(|(&id, _)| id)
    }
}
