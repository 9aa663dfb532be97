//! Keeping loads from outrunning the merges of the runs that they add.
//!
//! Each load adds a run to each list of each shard, however small it is, and each run is an open file. So a load's
//! commit waits while a replica that would adopt it has too many.

use std::collections::BTreeSet;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hexad_log::Staged;
use hexad_model::{NodeId, ShardId};
use hexad_runtime::{Message, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::Node;

/// A replica that does not answer in this time holds up no load.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

/// Asks a node for its shards that have too many runs.
#[derive(Serialize, Deserialize)]
struct AskBacklog;

impl Message for AskBacklog {
    const NAME: &'static str = "load.backlog";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Reply = Vec<ShardId>;
}

pub(crate) fn report_backlog(node: &Arc<Node>) {
    let replicas = node.replicas().clone();
    node.env().net.handle(move |_, AskBacklog| ready(Ok(replicas.with_too_many_runs())));
}

/// Why a load with these files should not commit yet, if it should not.
pub(super) async fn obstacle(node: &Node, staged: &[Staged]) -> Option<String> {
    let placement = &node.log().layout().placement;
    // A further copy that is slow holds nobody up.
    let sets_pace =
        |&holder: &NodeId| placement.member(holder).is_some() && placement.copies.number_of(holder) == 0;
    let holders: BTreeSet<NodeId> =
        staged.iter().flat_map(|it| it.holders.iter().copied()).filter(sets_pace).collect();
    let ask = async |holder| {
        let shards = timeout(ANSWER_TIMEOUT, node.env().net.call(holder, AskBacklog)).await.ok()?.ok()?;
        let shard = shards.into_iter().find(|&shard| staged.iter().any(|it| it.shard == shard))?;
        Some(format!("node {holder} is merging what earlier loads added to shard {shard}"))
    };
    join_all(holders.into_iter().map(ask)).await.into_iter().flatten().next()
}
