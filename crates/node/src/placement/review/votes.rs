//! Who votes. One review changes one vote, and only if the voters that stay could commit by themselves.

use hexad_model::NodeId;

use super::Review;
use crate::placement::draft::Draft;
use crate::placement::initial::voters_wanted;

impl Review<'_> {
    pub(super) fn change_a_voter(&self, draft: &mut Draft) {
        let voters: Vec<NodeId> = draft.members.values().filter(|it| it.voter).map(|it| it.id).collect();
        let changes = self.handover(draft, &voters).or_else(|| self.growth(draft, &voters));
        for (node, voter) in changes.into_iter().flatten() {
            draft.members.entry(node).and_modify(|member| member.voter = voter);
        }
    }

    /// A leaving voter's vote stays in its zone, so that no zone gains a majority.
    fn handover(&self, draft: &Draft, voters: &[NodeId]) -> Option<Vec<(NodeId, bool)>> {
        voters.iter().filter(|&&voter| self.is_leaving(draft, voter)).find_map(|&leaving| {
            let staying = voters.iter().filter(|&&voter| voter != leaving);
            let ready = staying.filter(|&&voter| self.is_voting(voter)).count();
            let heir = self.heirs(draft, draft.zone_of(leaving)).next();
            match (voters.len(), heir) {
                // The last vote cannot be swapped: it is shared first, and given up in a later review.
                (1, Some(heir)) => Some(vec![(heir, true)]),
                (2, _) if ready == 1 && draft.zone_of(voters[0]) == draft.zone_of(voters[1]) => {
                    Some(vec![(leaving, false)])
                }
                // The heir starts without a log, so for a while the others must make the majority.
                (count, Some(heir)) if ready > count / 2 => Some(vec![(leaving, false), (heir, true)]),
                _ => None,
            }
        })
    }

    /// Gives a cluster that has grown the voters that it would have been founded with. What the founders
    /// were configured with stands, unless a recovery has left fewer voters than that.
    fn growth(&self, draft: &Draft, voters: &[NodeId]) -> Option<Vec<(NodeId, bool)>> {
        if !voters.iter().all(|&voter| self.is_voting(voter)) {
            return None;
        }
        let zones = draft.zones();
        let (wanted, in_zone_max) = voters_wanted(zones.len(), draft.members.len() - draft.draining.len());
        let votes_of = |zone: &str| voters.iter().filter(|&&voter| draft.zone_of(voter) == zone).count();
        let fewest = zones.iter().map(|zone| votes_of(zone)).min().filter(|&fewest| fewest < in_zone_max)?;
        let poorest = zones.iter().filter(|zone| votes_of(zone) == fewest);
        let may_vote = |node: &NodeId| !self.founders.contains(node) || voters.len() < self.founding_voters;
        let heir = poorest.flat_map(|zone| self.heirs(draft, zone)).find(may_vote)?;

        // The only zone so far must be down to one vote before a second can have its share.
        if fewest == 0 && voters.len() > 1 && votes_of(draft.zone_of(voters[0])) == voters.len() {
            return Some(vec![(*voters.last()?, false)]);
        }
        (voters.len() < wanted).then(|| vec![(heir, true)])
    }

    /// A node that has not yet heard that it was given a vote calls itself ready, but has no log.
    fn is_voting(&self, node: NodeId) -> bool {
        self.is_ready(node) && self.status(node).is_some_and(|status| status.voter)
    }

    fn heirs(&self, draft: &Draft, zone: &str) -> impl Iterator<Item = NodeId> {
        self.takers(draft, zone).into_iter().filter(|node| !draft.members[node].voter)
    }
}
