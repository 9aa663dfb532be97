//! Which members without a vote a cold start waits for.
//!
//! Voters that have all just started may all be old copies. Any other member may then be the only one to know of later
//! commits, or that the votes have moved, so each must answer the [survey](super::survey).
//!
//! One that answers from an empty folder says nothing, and its disk may only have failed to mount. Among hundreds of
//! machines some disk is always new, so it is let in unasked where others speak for it: more than half of its zone, which
//! was up or down together with it, and some member that is not one of the voters in doubt. Otherwise it takes the
//! operator's word. journal/bugs/unmounted-members-beside-old-voters.md shows what that leaves.

use std::collections::BTreeMap;

use hexad_model::{NodeId, Placement};

use super::messages::{Folder, Seen};
use crate::client::outage::name_machines;

/// A message names at most this many members.
const MEMBERS_NAMED_MAX: usize = 16;

/// Who has answered a survey, and from what.
pub(super) struct RollCall<'a> {
    pub placement: &'a Placement,
    pub answers: &'a BTreeMap<NodeId, Seen>,
    /// The voters that have started without their logs.
    pub stand_ins: &'a [NodeId],
}

impl RollCall<'_> {
    /// Why the log waits, if some members have not answered.
    pub fn wait_for_silent(&self) -> Option<String> {
        let silent =
            Vec::from_iter(self.placement.possible_voters().filter(|node| !self.answers.contains_key(node)));
        (!silent.is_empty()).then(|| {
            format!(
                "the log waits for {}, to which votes may have moved if the voters' disks are old copies. Start \
                 what is down; or if a disk is gone for good, start an empty node in its place, or stop every node \
                 and run `hexad recover`",
                self.name(&silent)
            )
        })
    }

    /// Why the log waits, if some members have empty folders and too few others speak for them.
    pub fn wait_for_disks(&self) -> Option<String> {
        let members = Vec::from_iter(self.placement.possible_voters());
        // Without its only such member, a cluster still knows as much as one in which all vote.
        if members.len() == 1 {
            return None;
        }
        let has_witness = members.iter().any(|&node| self.has_own_folder(node));
        let is_in_doubt = |&node: &NodeId| {
            self.folder(node) == Some(Folder::Empty) && !(has_witness && self.has_zone_majority(node))
        };
        let away = Vec::from_iter(members.into_iter().filter(is_in_doubt));
        (!away.is_empty()).then(|| {
            format!(
                "the log waits for the disk of {}, which started on an empty folder. Too few other members have their \
                 own folders to show that the voters' disks are not old copies. {DISK_ADVICE}",
                self.name(&away)
            )
        })
    }

    fn folder(&self, node: NodeId) -> Option<Folder> {
        self.answers.get(&node).map(Seen::folder)
    }

    fn has_own_folder(&self, node: NodeId) -> bool {
        self.folder(node) == Some(Folder::Own) && !self.stand_ins.contains(&node)
    }

    /// Whether more than half of the zone of `node` has answered from its own folders.
    fn has_zone_majority(&self, node: NodeId) -> bool {
        let zone = self.placement.zone_of(node);
        let members = || self.placement.members().iter().filter(|it| Some(it.zone.as_str()) == zone);
        members().filter(|it| self.has_own_folder(it.id)).count() * 2 > members().count()
    }

    fn name(&self, nodes: &[NodeId]) -> String {
        let (named, others) = nodes.split_at(nodes.len().min(MEMBERS_NAMED_MAX));
        let more = if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
        name_machines(self.placement, named) + &more
    }
}

/// The ways on from an empty folder that holds up a cold start.
pub(super) const DISK_ADVICE: &str = "If it is only unmounted, stop the node, put the disk back and start the node again. \
     If it is gone for good, stop the node and start it with `--replaces-lost-disk`";
