//! Recording members' new addresses. Orders spoil each other, so those that reach one node together go into one.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use hexad_model::{Member, NodeId, Result};
use tokio::time::Instant;

use crate::{Node, PlacementOrder};

#[derive(Default)]
pub(crate) struct NewAddresses {
    /// An address counts only while its caller waits. Afterwards its node may have registered another by itself.
    waiting: parking_lot::Mutex<BTreeMap<NodeId, Weak<Member>>>,
    turn: tokio::sync::Mutex<()>,
}

impl Node {
    pub(crate) async fn readdress(&self, member: Member, deadline: Instant) -> Result<()> {
        let NewAddresses { waiting, turn } = &self.new_addresses;
        let member = Arc::new(member);
        waiting.lock().insert(member.id, Arc::downgrade(&member));
        let _turn = turn.lock().await;
        if self.log().layout().placement.member(member.id).is_some_and(|it| it.is_same_node(&member)) {
            return Ok(());
        }
        let taken = std::mem::take(&mut *waiting.lock());
        let mut members: BTreeMap<_, _> =
            taken.values().filter_map(Weak::upgrade).map(|it| (it.id, Member::clone(&it))).collect();
        // An order that failed may have taken it along.
        members.entry(member.id).or_insert_with(|| Member::clone(&member));
        self.order(&PlacementOrder::Readdress(members.into_values().collect()), deadline).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;
    use crate::testing::TestCluster;

    #[test]
    fn an_address_whose_caller_has_gone_is_not_recorded_with_another() {
        hexad_runtime::sim::run(0, async |world| {
            let cluster = TestCluster::start(&world, 3).await;
            let (node, deadline) = (cluster.node(1), Instant::now() + Duration::from_secs(5));
            let member = |id| node.log().layout().placement.member(id).unwrap().clone();
            let moved = |id| Member { http: format!("http://moved{id}"), ..member(id) };
            let turn = node.new_addresses.turn.lock().await;
            assert!(node.readdress(moved(2), deadline).now_or_never().is_none());
            drop(turn);
            let mut layouts = node.log().watch_layout();
            let has_moved = |layout: &hexad_model::Layout, id| {
                layout.placement.member(id).unwrap().http.contains("moved")
            };
            let recorded = async { layouts.wait_for(|it| has_moved(it, 3)).await.unwrap().clone() };
            let (_, layout) = tokio::join!(node.readdress(moved(3), deadline), recorded);
            assert!(!has_moved(&layout, 2));
        });
    }
}
