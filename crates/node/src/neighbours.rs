//! Keeps open the connections that a query is likely to need, so that it does not wait for them.
//!
//! Those are the ones to the other nodes of this node's copy of the graph, and to the voters. Any other is opened when a
//! query has to go round a replica.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hexad_model::{NodeId, Placement, Shard};
use hexad_runtime::TrafficClass;
use tokio::time::sleep;

use crate::Node;

const REVIEW_INTERVAL: Duration = Duration::from_secs(10);
/// All nodes of a cluster may start together, and their handshakes should not crowd out their catching up.
const DIAL_GAP: Duration = Duration::from_millis(50);
/// Each takes a descriptor and some memory at both ends.
const NEIGHBOURS_MAX: usize = 160;

pub(crate) async fn keep_connected(node: Arc<Node>) {
    let env = node.env();
    while !node.is_ready() {
        sleep(REVIEW_INTERVAL / 10).await;
    }
    loop {
        for (peer, traffic_class) in likely_connections(&node.log().layout().placement, env.node) {
            // A node that is short of memory closes its quietest connections, which these would be.
            if !env.memory.is_short_of(0) && !env.net.keep_open(peer, traffic_class) {
                sleep(DIAL_GAP).await;
            }
        }
        sleep(REVIEW_INTERVAL).await;
    }
}

fn likely_connections(placement: &Placement, me: NodeId) -> Vec<(NodeId, TrafficClass)> {
    let holders: BTreeSet<NodeId> = placement.shards().iter().flat_map(Shard::serving).collect();
    let own_copy = placement.copy_of(me);
    let neighbours = holders.into_iter().filter(|&node| placement.copy_of(node) == own_copy);
    let voters = placement.voters().map(|voter| (voter.id, TrafficClass::Control));
    let connections = voters.chain(neighbours.take(NEIGHBOURS_MAX).map(|node| (node, TrafficClass::Query)));
    connections.filter(|&(node, _)| node != me).collect()
}
