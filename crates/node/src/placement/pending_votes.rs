//! Keeping one node of a zone from calling itself ready while the zone's votes are about to change.
//!
//! Once every node is ready, any one zone may be lost. That does not hold while votes change: a zone may have half of
//! them for a moment, and a new voter counts for nothing until it has the log. One node says so, and not all, or a load
//! balancer would find none. A node can tell from the placement that a vote is due, but not that dead members stand in
//! its way. The leader tells it that.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hexad_model::{Commit, NodeId, Placement};
use hexad_runtime::{Message, TrafficClass};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::draft::ZONES_WANTED;
use super::initial::votes_by_zone;

/// The leader's word that these voters stay as they are for now.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct VotersStay(pub Vec<NodeId>);

impl Message for VotersStay {
    const NAME: &'static str = "node.voters-stay";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Reply = ();
}

/// The leader's word that the layout of this version makes the receiver due a vote. A node that has neither a vote nor
/// a replica hears of layouts late, and would call itself ready by an old one.
#[derive(Serialize, Deserialize)]
pub(super) struct VoteIsDue(pub Commit);

impl Message for VoteIsDue {
    const NAME: &'static str = "node.vote-is-due";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Reply = ();
}

/// For each zone that has fewer votes than its size calls for, its first member without one.
pub(super) fn due_a_vote(placement: &Placement, voters_max: usize) -> Vec<NodeId> {
    // Each zone's voters, and its other members.
    let mut zones: BTreeMap<&str, [Vec<NodeId>; 2]> = BTreeMap::new();
    for member in placement.members().iter().filter(|it| !placement.draining.contains(&it.id)) {
        zones.entry(&member.zone).or_default()[usize::from(!member.voter)].push(member.id);
    }
    if zones.len() < ZONES_WANTED {
        return Vec::new();
    }
    let mut zones = Vec::from_iter(zones.into_values());
    zones.sort_by_key(|[voters, _]| Reverse(voters.len()));
    let sizes = Vec::from_iter(zones.iter().map(|[voters, others]| voters.len() + others.len()));
    let short =
        zones.iter().zip(votes_by_zone(&sizes, voters_max)).filter(|([voters, _], due)| voters.len() < *due);
    short.filter_map(|([_, others], _)| others.first().copied()).collect()
}

/// The last [`VotersStay`] that this node was sent.
#[derive(Default)]
pub(crate) struct PendingVotes(Mutex<Vec<NodeId>>);

impl PendingVotes {
    pub(super) fn note(&self, VotersStay(voters): VotersStay) {
        *self.0.lock() = voters;
    }

    /// Whether `node`, which is this one, is to say that it is not ready.
    pub(crate) fn hold_back(&self, node: NodeId, placement: &Placement, voters_max: usize) -> bool {
        let last_voter_in = |zone| placement.voters().filter(|voter| voter.zone == zone).last();
        let is_spare = placement.indispensable_zone().and_then(last_voter_in).is_some_and(|it| it.id == node);
        let do_voters_stay = || placement.voters().map(|voter| voter.id).eq(self.0.lock().iter().copied());
        is_spare || (!do_voters_stay() && due_a_vote(placement, voters_max).contains(&node))
    }
}
