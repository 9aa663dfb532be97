//! Changes to the placement that somebody asks for. Each only states an intent; the controller carries it out.

use std::sync::Arc;
use std::time::Duration;

use hexad_log::{Outcome, Record};
use hexad_model::{Commit, Error, Member, NodeId, Placement, Result, ShardId};
use tokio::time::{Instant, sleep, timeout_at};

use super::draft::Draft;
use crate::Node;

const RETRY_GAP_MAX: Duration = Duration::from_millis(300);

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum PlacementOrder {
    /// Makes a node a member, without a vote. It gets shards once it answers. If it is a member already, this
    /// records its addresses.
    Add(Member),
    /// Moves a node's replicas and vote to the rest of its zone, and then removes it.
    Drain(NodeId),
    Split(ShardId),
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
                if let Some(reason) = order.obstacle(&layout.placement) {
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
}

impl PlacementOrder {
    /// Something that will pass, and that the order must wait for.
    fn obstacle(&self, placement: &Placement) -> Option<String> {
        let Self::Split(id) = self else { return None };
        let shard = placement.shards().iter().find(|shard| shard.id == *id)?;
        shard
            .replicas
            .iter()
            .any(|replica| !replica.serving)
            .then(|| format!("shard {id} is still being moved"))
    }

    fn applied_to(&self, placement: &Placement) -> Result<Placement> {
        let mut draft = Draft::of(placement);
        match self {
            Self::Add(member) => add(&mut draft, member),
            Self::Drain(node) => drain(&mut draft, *node),
            Self::Split(shard) => split(&mut draft, *shard),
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
    // Peers notice when another node answers at an address, but HTTP clients do not. So the member that had
    // this URL has none until it says where it is now.
    for other in draft.members.values_mut().filter(|other| other.http == new.http) {
        other.http.clear();
    }
    draft.members.insert(new.id, Member { voter, ..new.clone() });
    Ok(())
}

fn drain(draft: &mut Draft, node: NodeId) -> Result<(), String> {
    let leaving = draft.members.get(&node).ok_or(format!("there is no node {node}"))?;
    let staying = || {
        let others = draft.members.values().filter(|other| other.id != node && other.zone == leaving.zone);
        others.filter(|other| !draft.draining.contains(&other.id))
    };
    if staying().next().is_none() {
        return Err(format!(
            "no node in zone {} could take the place of node {node}; add one first",
            leaving.zone
        ));
    }
    let mut other_voters = draft.members.values().filter(|other| other.voter && other.id != node);
    if let (true, Some(other), None) = (leaving.voter, other_voters.next(), other_voters.next())
        && other.zone != leaving.zone
    {
        return Err(format!(
            "while the vote of node {node} changed hands, one zone could acknowledge writes alone; \
             add a node in a third zone first"
        ));
    }
    draft.draining.insert(node);
    Ok(())
}

fn split(draft: &mut Draft, shard: ShardId) -> Result<(), String> {
    if !draft.shards.contains_key(&shard) {
        return Err(format!("there is no shard {shard}"));
    }
    if shard.halves().is_none() {
        return Err(format!("shard {shard} is a single bucket"));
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
        let placement = initial_placement(&founders, None).unwrap();
        let refusal = |order: PlacementOrder, placement| order.applied_to(placement).unwrap_err().to_string();

        assert!(refusal(PlacementOrder::Drain(2), &placement).contains("add one first"));
        let draining = PlacementOrder::Drain(1).applied_to(&placement).unwrap();
        assert!(refusal(PlacementOrder::Drain(0), &draining).contains("add one first"));
        assert!(refusal(PlacementOrder::Drain(7), &placement).contains("no node 7"));
        assert!(
            refusal(PlacementOrder::Split(ShardId { start: 0, end: 5 }), &placement).contains("no shard")
        );

        let impostor = Member { id: 0, zone: "elsewhere".into(), ..founders[0].clone() };
        assert!(refusal(PlacementOrder::Add(impostor), &placement).contains("already a member"));
        assert_eq!(PlacementOrder::Add(founders[0].clone()).applied_to(&placement).unwrap(), placement);
    }
}
