//! Recording members' new addresses. Orders spoil each other, so those that reach one node together go into one.

use std::collections::BTreeMap;

use hexad_model::{Member, NodeId, Result};
use tokio::time::Instant;

use crate::{Node, PlacementOrder};

#[derive(Default)]
pub(crate) struct NewAddresses {
    waiting: parking_lot::Mutex<BTreeMap<NodeId, Member>>,
    turn: tokio::sync::Mutex<()>,
}

impl Node {
    pub(crate) async fn readdress(&self, member: Member, deadline: Instant) -> Result<()> {
        let NewAddresses { waiting, turn } = &self.new_addresses;
        waiting.lock().insert(member.id, member.clone());
        let _turn = turn.lock().await;
        if self.log().layout().placement.member(member.id).is_some_and(|it| it.is_same_node(&member)) {
            waiting.lock().remove(&member.id);
            return Ok(());
        }
        let mut members = std::mem::take(&mut *waiting.lock());
        // An order that failed may have taken it along.
        members.entry(member.id).or_insert(member);
        self.order(&PlacementOrder::Readdress(members.into_values().collect()), deadline).await.map(drop)
    }
}
