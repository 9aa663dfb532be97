//! Changes to the placement that somebody asks for. Each only states an intent; the controller carries it out.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hexad_log::{Outcome, Record};
use hexad_model::{Commit, CopyCount, Error, Member, NodeId, Placement, Result, ShardId};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::draft::{Draft, ZONES_WANTED};
use crate::Node;
use crate::status::AskStatus;

const RETRY_GAP_MAX: Duration = Duration::from_millis(300);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
const DECLARATIONS_MAX: usize = 3;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum PlacementOrder {
    /// Makes a node a member, without a vote. It gets shards once it answers. If it is a member already, this
    /// records its addresses.
    Add(Member),
    /// Records the addresses of those that are members, and in the same zone.
    Readdress(Vec<Member>),
    /// Moves a node's replicas and vote to the rest of its zone, and then removes it. The last node of a zone
    /// takes the zone with it, if three others remain.
    Drain(NodeId),
    /// As [`PlacementOrder::Drain`] for several nodes, all or none. Those that are not members are passed over.
    DrainAll {
        nodes: Vec<NodeId>,
        /// Whether the cluster may be left with fewer than three zones, and so fewer copies of its data.
        allows_fewer_zones: bool,
    },
    Split(ShardId),
    /// Sets how many whole copies of the graph each zone holds.
    SetCopies(CopyCount),
}

impl Node {
    /// Records `order` in the placement, and gives a commit that holds it. Repeating it changes nothing.
    pub async fn order(&self, order: &PlacementOrder, deadline: Instant) -> Result<Commit> {
        let mut refusal = "the log did not answer".to_owned();
        let tries = async {
            loop {
                let point = self.log().read_commit().await?;
                let layout = self.log().layout_at_least(point.layout_version).await?;
                let placement = order.applied_to(&layout.placement)?;
                if let Some(reason) = order.obstacle(&placement) {
                    refusal = reason;
                    sleep(RETRY_GAP_MAX).await;
                    continue;
                }
                if placement == *layout.placement {
                    return Ok(layout.version);
                }
                let record =
                    Record::SetPlacement { layout_version: layout.version, placement: Arc::new(placement) };
                match self.log().append(record, deadline).await? {
                    Outcome::Committed { commit, .. } | Outcome::Repeated { commit } => return Ok(commit),
                    Outcome::Refused(reason) => refusal = reason,
                    other => {
                        return Err(Error::Internal(format!("the log answered an order with {other:?}")));
                    }
                }
                sleep(self.env().random.duration(Duration::ZERO, RETRY_GAP_MAX)).await;
            }
        };
        timeout_at(deadline, tries).await.unwrap_or(Err(Error::Timeout(refusal)))
    }

    /// Declares the disks of these members [lost](hexad_log::Log::declare_lost), and once the log runs, orders that they retire.
    pub async fn retire_lost(&self, nodes: &[NodeId], deadline: Instant) -> Result<Commit> {
        // A voter that is only just starting misses the first declaration.
        for tries_left in (0..DECLARATIONS_MAX).rev() {
            self.log().declare_lost(nodes).await?;
            match self.log().read_commit().await {
                Ok(_) => break,
                Err(_) if tries_left > 0 => {}
                Err(error) => {
                    return Err(Error::Unavailable(format!(
                        "nodes {nodes:?} have been declared lost, but cannot be retired yet. Repeat this once the \
                         following is mended: {error}"
                    )));
                }
            }
        }
        // The declaration lets the log run, which an upgrade needs.
        self.log()
            .layout_at_least(self.log().read_commit().await?.layout_version)
            .await?
            .format
            .check_is_served()?;
        self.order(&PlacementOrder::DrainAll { nodes: nodes.to_vec(), allows_fewer_zones: false }, deadline)
            .await
    }

    /// Fails if a split of `shard` would wait for a zone that does not answer. It would be called off and ordered again
    /// for ever, and hold up every load meanwhile.
    pub async fn check_can_split(&self, shard: ShardId) -> Result<()> {
        let placement = self.log().layout().placement.clone();
        let Some(holders) = placement.shard(shard).map(|shard| Vec::from_iter(shard.serving())) else {
            return Ok(());
        };
        let ask = async |&node: &NodeId| {
            let answer = timeout(ANSWER_TIMEOUT, self.env().net.call(node, AskStatus)).await;
            matches!(answer, Ok(Ok(_))).then_some(node)
        };
        let answering: Vec<NodeId> = join_all(holders.iter().map(ask)).await.into_iter().flatten().collect();
        let zones = |nodes: &[NodeId]| placement.count_zones(nodes.iter().copied());
        if zones(&answering) >= zones(&holders).min(ZONES_WANTED) {
            return Ok(());
        }
        let silent = Vec::from_iter(holders.iter().filter(|node| !answering.contains(node)));
        Err(Error::Unavailable(format!("shard {shard} cannot be split while nodes {silent:?} do not answer")))
    }
}

impl PlacementOrder {
    /// Something that will pass, and that the order must wait for.
    fn obstacle(&self, placement: &Placement) -> Option<String> {
        let Self::Split(id) = self else { return None };
        let shard = placement.shards().iter().find(|shard| shard.id == *id)?;
        placement.builders(shard).next().map(|_| format!("shard {id} is still being moved"))
    }

    pub(super) fn applied_to(&self, placement: &Placement) -> Result<Placement> {
        let mut draft = Draft::of(placement);
        match self {
            Self::Add(member) => add(&mut draft, member),
            Self::Readdress(members) => members
                .iter()
                .filter(|it| placement.zone_of(it.id) == Some(&it.zone))
                .try_for_each(|it| add(&mut draft, it)),
            Self::Drain(node) if placement.member(*node).is_none() => Err(format!("there is no node {node}")),
            Self::Drain(node) => drain(&mut draft, &[*node], false),
            Self::DrainAll { nodes, allows_fewer_zones } => drain(&mut draft, nodes, *allows_fewer_zones),
            Self::Split(shard) => split(&mut draft, *shard),
            Self::SetCopies(count) => set_copies(&mut draft, *count),
        }
        .map_err(Error::Invalid)?;
        Ok(draft.finish())
    }
}

fn add(draft: &mut Draft, new: &Member) -> Result<(), String> {
    let old = draft.members.get(&new.id);
    if let Some(old) = old.filter(|old| old.zone != new.zone) {
        return Err(format!(
            "node {} is already a member, in zone {} and not {}. A node cannot change its zone: retire it first",
            old.id, old.zone, new.zone
        ));
    }
    let voter = old.is_some_and(|old| old.voter);
    draft.members.insert(new.id, Member { voter, ..new.clone() });
    Ok(())
}

fn drain(draft: &mut Draft, nodes: &[NodeId], allows_fewer_zones: bool) -> Result<(), String> {
    let is_new = |node: &&NodeId| draft.members.contains_key(node) && !draft.draining.contains(node);
    let nodes: Vec<NodeId> = nodes.iter().filter(is_new).copied().collect();
    draft.draining.extend(&nodes);
    let zones = draft.staying_zones();
    if zones.is_empty() {
        return Err("no node would be left".into());
    }
    let voters: Vec<&Member> = draft.members.values().filter(|member| member.voter).collect();
    for node in nodes {
        let leaving = &draft.members[&node];
        if !zones.contains(&leaving.zone) && zones.len() < ZONES_WANTED && !allows_fewer_zones {
            return Err(format!(
                "no node in zone {} could take the place of node {node}; add one first. To give up that zone's \
                 copy of the data and keep {}, pass --fewer-zones",
                leaving.zone,
                zones.len()
            ));
        }
        // Of two voting zones, one would rule if the other had a vote less. That is allowed only if it is the last.
        let voting_zones: BTreeSet<&str> = voters.iter().map(|voter| voter.zone.as_str()).collect();
        // A third zone may be about to get its vote, as just after another voter has left. The review then waits for that.
        let is_third_zone_due = draft.members.values().any(|it| {
            !voting_zones.contains(it.zone.as_str())
                && !draft.draining.contains(&it.id)
                && !draft.given_up.contains(&it.id)
        });
        if leaving.voter && voting_zones.len() == 2 && zones.len() > 1 && !is_third_zone_due {
            return Err(format!(
                "while the vote of node {node} changed hands, one zone could acknowledge writes alone; \
                 add a node in a third zone first"
            ));
        }
        if leaving.voter && voters.iter().all(|voter| !zones.contains(&voter.zone)) {
            return Err(format!(
                "no zone that stays has a vote yet; retire node {node} when its nodes are ready"
            ));
        }
    }
    Ok(())
}

/// Whether `node` is retiring, and has a vote that no review can take from it until more nodes are added.
///
/// [`drain`] refuses an order that would lead here. But a third zone may die before the order has been carried out, and
/// a node may join a zone that was to leave.
pub fn is_vote_stuck(placement: &Placement, node: NodeId) -> bool {
    let draft = Draft::of(placement);
    let Some(leaving) = draft.members.get(&node).filter(|it| it.voter && draft.draining.contains(&node))
    else {
        return false;
    };
    let voting_zones: BTreeSet<String> = placement.voters().map(|voter| voter.zone.clone()).collect();
    let others = || draft.members.values().filter(|it| it.zone == leaving.zone && it.id != node);
    // With two votes in its zone, one at a time can go to another node there.
    let can_swap =
        others().any(|it| it.voter) && others().any(|it| !it.voter && !draft.draining.contains(&it.id));
    voting_zones.len() == 2
        && voting_zones == draft.staying_zones()
        && placement.ruling_zone().is_none()
        && !can_swap
}

fn set_copies(draft: &mut Draft, count: CopyCount) -> Result<(), String> {
    let staying = || draft.members.values().filter(|member| !draft.draining.contains(&member.id));
    let sizes = draft.zones().into_iter().map(|zone| staying().filter(|it| it.zone == zone).count());
    count.check(sizes.max().unwrap_or(0))?;
    draft.copies.wanted = count;
    Ok(())
}

fn split(draft: &mut Draft, shard: ShardId) -> Result<(), String> {
    if !draft.shards.contains_key(&shard) {
        return Err(format!("there is no shard {shard}"));
    }
    if shard.halves().is_none() {
        return Err(format!("shard {shard} is a single bucket"));
    }
    // A first copy for a zone beyond the third can wait, and the node that builds it may be dead.
    let replicas = draft.shards[&shard].clone();
    let serving = || replicas.iter().filter(|replica| replica.serving);
    if draft.zones_of(serving()).len() >= ZONES_WANTED {
        let has_copy = |zone: &str| serving().any(|replica| draft.zone_of(replica.node) == zone);
        let kept = replicas.iter().filter(|replica| has_copy(draft.zone_of(replica.node))).copied().collect();
        draft.shards.insert(shard, kept);
    }
    draft.splitting.insert(shard);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::placement::initial::initial_placement;
    use crate::placement::initial::tests::members;

    #[test]
    fn orders_that_would_cost_a_copy_or_confuse_two_nodes_are_refused() {
        let founders = members(&[2, 1, 1]);
        let placement = initial_placement(&founders, None, Default::default()).unwrap();
        let refusal = |order: PlacementOrder, placement| order.applied_to(placement).unwrap_err().to_string();

        assert!(refusal(PlacementOrder::Drain(2), &placement).contains("add one first"));
        let draining = PlacementOrder::Drain(1).applied_to(&placement).unwrap();
        assert!(refusal(PlacementOrder::Drain(0), &draining).contains("add one first"));
        assert!(refusal(PlacementOrder::Drain(7), &placement).contains("no node 7"));
        assert!(
            refusal(PlacementOrder::Split(ShardId { start: 0, end: 5 }), &placement).contains("no shard")
        );

        let both = |allows_fewer_zones| PlacementOrder::DrainAll { nodes: vec![0, 1, 7], allows_fewer_zones };
        assert!(refusal(both(false), &placement).contains("add one first"));
        assert_eq!(both(true).applied_to(&placement).unwrap().draining, [0, 1].into());
        let all = PlacementOrder::DrainAll { nodes: vec![0, 1, 2, 3], allows_fewer_zones: true };
        assert!(refusal(all, &placement).contains("no node would be left"));

        let impostor = Member { id: 0, zone: "elsewhere".into(), ..founders[0].clone() };
        assert!(refusal(PlacementOrder::Add(impostor), &placement).contains("already a member"));
        assert_eq!(PlacementOrder::Add(founders[0].clone()).applied_to(&placement).unwrap(), placement);
    }
}
