//! Which members without a vote a cold start waits for.
//!
//! Voters that have all just started may all be old copies. Any other member may then be the only one to know of later
//! commits, or that the votes have moved, so each must answer the [survey](super::survey).
//!
//! One that answers from an empty folder says nothing, and its disk may only have failed to mount. No other member can
//! speak for it, since all of them may be old copies too. So it takes the operator's word.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use hexad_model::{NodeId, Placement};
use tokio::time::timeout;

use super::messages::{Canvass, Folder, Seen};
use crate::client::Shared;
use crate::client::outage::name_machines;

/// A message names at most this many members.
const MEMBERS_NAMED_MAX: usize = 16;

/// What each member that answers within `time_max` has seen.
pub(super) async fn ask_members(shared: &Shared, time_max: Duration) -> BTreeMap<NodeId, Seen> {
    let ask = async |member: NodeId| {
        let reply = timeout(time_max, shared.env.net.call(member, Canvass)).await.ok()?.ok()?;
        shared.layouts.hear_of(reply.layout_version, member);
        Some((member, reply))
    };
    let layout = shared.layouts.current();
    join_all(layout.placement.members().iter().map(|member| ask(member.id)))
        .await
        .into_iter()
        .flatten()
        .collect()
}

/// Who has answered a survey, and from what.
pub(super) struct RollCall<'a> {
    pub placement: &'a Placement,
    pub answers: &'a BTreeMap<NodeId, Seen>,
}

impl RollCall<'_> {
    /// Why the log waits, if some members have neither answered nor been declared `lost`. `endpoint` would take that word.
    pub fn wait_for_silent(&self, lost: &BTreeSet<NodeId>, endpoint: Option<&str>) -> Option<String> {
        // Each voter judges by the answers that it has had itself.
        let losable = Vec::from_iter(self.silent().filter(|&node| self.objection_to_losing(node).is_none()));
        let awaited =
            Vec::from_iter(self.silent().filter(|node| !(lost.contains(node) && losable.contains(node))));
        if awaited.is_empty() {
            return None;
        }
        let mut problem = format!(
            "the log waits for {}, to which votes may have moved if the voters' disks are old copies. Start what is down. ",
            self.name(&awaited)
        );
        if let Some(endpoint) = endpoint.filter(|_| awaited.iter().any(|it| losable.contains(it))) {
            problem += &format!(
                "Or declare that disks are gone for good, with any write that only they know of, and retire their nodes: \
                 `hexad cluster retire --endpoint {endpoint} --lost {}` (with the first token, if the cluster has tokens). ",
                Vec::from_iter(losable.iter().map(NodeId::to_string)).join(" ")
            );
        }
        Some(
            problem
                + "Or, for a disk that is gone for good, start an empty node in its place, with `--replaces-lost-disk`. Or \
                   stop every node and run `hexad recover`",
        )
    }

    /// Why a log that has not begun waits for the silent members.
    pub fn wait_for_founders(&self) -> String {
        let awaited = self.name(&Vec::from_iter(self.silent()));
        format!("the cluster is being founded, and the log waits for {awaited} to answer. Start what is down")
    }

    fn silent(&self) -> impl Iterator<Item = NodeId> {
        self.placement.possible_voters().filter(|node| !self.answers.contains_key(node))
    }

    /// Why the operator may not [declare](super::lost_members) the disk of this member lost.
    pub fn objection_to_losing(&self, node: NodeId) -> Option<String> {
        let objection = if self.placement.voters().any(|voter| voter.id == node) {
            "is a voter, and may have the only copy of an acknowledged write. While the cluster serves, retire it without \
             `--lost`. Otherwise start it, or an empty node in its place with `--replaces-lost-disk`"
        } else if self.answers.contains_key(&node) {
            "answers, so it is not lost. Retire it without `--lost`, once the cluster serves"
        } else if !self.has_zone_majority(node) {
            "cannot be declared lost until more than half of its zone has answered from its own folders, since that zone may \
             be the only one that is not an old copy. Start more of its nodes; or for each disk that is gone for good, \
             start an empty node with `--replaces-lost-disk`"
        } else {
            return None;
        };
        Some(format!("{} {objection}", self.name(&[node])))
    }

    /// Why the log waits, if some members have answered from empty folders, and have not been declared `lost` since.
    pub fn wait_for_disks(&self, lost: &BTreeSet<NodeId>) -> Option<String> {
        let is_in_doubt = |&node: &NodeId| {
            self.folder(node) == Some(Folder::Empty)
                && !(lost.contains(&node) && self.has_zone_majority(node))
        };
        let away = Vec::from_iter(self.placement.possible_voters().filter(is_in_doubt));
        (!away.is_empty()).then(|| {
            format!(
                "the log waits for the disk of {}, which started on an empty folder. It may be the only one to show \
                 that the voters' disks are old copies. {DISK_ADVICE}",
                self.name(&away)
            )
        })
    }

    fn folder(&self, node: NodeId) -> Option<Folder> {
        self.answers.get(&node).map(Seen::folder)
    }

    fn has_own_folder(&self, node: NodeId) -> bool {
        self.folder(node) == Some(Folder::Own)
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
