//! Keeps open the connections that a query is likely to need, so that it does not wait for them.
//!
//! Those are the ones to the other nodes of this node's copy of the graph, and to the voters. Any other is opened when a
//! query has to go round a replica.
//!
//! In a large cluster some query always has to, or pings a peer that is slow to answer, and yet each such connection is
//! used too seldom to stay open. So there a node keeps those too, as far as its memory and descriptors allow.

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
/// A node of a large cluster may keep a connection for each so much of its budget. With the peers' ones, they take 1% of it.
const BUDGET_BYTES_PER_CONNECTION: usize = 2 << 20;
/// And one for each so many descriptors. With the peers' ones, that is under half of the part that peers have.
const DESCRIPTORS_PER_CONNECTION: u64 = 16;
/// Keeping these takes about ten pings a second.
const CONNECTIONS_MAX: u64 = 1_024;

pub(crate) async fn keep_connected(node: Arc<Node>) {
    let env = node.env();
    while !node.is_ready() {
        sleep(REVIEW_INTERVAL / 10).await;
    }
    let affordable = (env.disk.open_files_max() / DESCRIPTORS_PER_CONNECTION).min(CONNECTIONS_MAX) as usize;
    let affordable = affordable.min(env.memory.budget() / BUDGET_BYTES_PER_CONNECTION);
    loop {
        for (peer, traffic_class) in likely_connections(&node.log().layout().placement, env.node, affordable)
        {
            // A node that is short of memory closes its quietest connections, which these would be.
            if !env.memory.is_short_of(0) && !env.net.keep_open(peer, traffic_class) {
                sleep(DIAL_GAP).await;
            }
        }
        sleep(REVIEW_INTERVAL).await;
    }
}

/// The likeliest come first. Those that only a large cluster keeps are cut off at `affordable` in all.
fn likely_connections(placement: &Placement, me: NodeId, affordable: usize) -> Vec<(NodeId, TrafficClass)> {
    let holders: BTreeSet<NodeId> = placement.shards().iter().flat_map(Shard::serving).collect();
    let (near, mut far): (Vec<_>, Vec<_>) =
        holders.into_iter().partition(|&node| placement.copy_of(node) == placement.copy_of(me));
    let voters = Vec::from_iter(placement.voters().map(|voter| voter.id));
    let on = |traffic_class, nodes: &[NodeId]| {
        // Each node begins after itself, or all would dial the same peer at the same moment.
        let (before, after) = nodes.split_at(nodes.partition_point(|&node| node < me));
        Vec::from_iter(
            after.iter().chain(before).filter(|&&node| node != me).map(|&node| (node, traffic_class)),
        )
    };
    let (neighbours, beyond) = near.split_at(near.len().min(NEIGHBOURS_MAX));
    let mut connections = [on(TrafficClass::Control, &voters), on(TrafficClass::Query, neighbours)].concat();
    if placement.is_large() {
        far.extend(beyond);
        far.sort_unstable();
        let further = [
            on(TrafficClass::Snapshot, &voters),
            on(TrafficClass::Control, neighbours),
            on(TrafficClass::Query, &far),
            on(TrafficClass::Control, &far),
        ];
        connections.extend(further.into_iter().flatten().take(affordable.saturating_sub(connections.len())));
    }
    connections
}

#[test]
fn a_node_of_a_large_cluster_keeps_what_it_can_afford_and_no_peer_gets_more_than_its_share() {
    let founders = crate::testing::TestConfig::new(399).node(1).founders;
    let placement = crate::initial_placement(&founders, None, Default::default()).unwrap();
    let kept = |node, affordable| {
        BTreeSet::from_iter(
            likely_connections(&placement, node, affordable).iter().map(|&(peer, class)| (peer, class as u8)),
        )
    };
    assert_eq!(kept(2, 128).len(), 6 + 132);
    assert_eq!(kept(2, 1_024).len(), 6 + 2 * 398);
    let mut accepted = [0; 400];
    (1..=399).flat_map(|node| kept(node, 350)).for_each(|(peer, _)| accepted[peer as usize] += 1);
    let plain = placement.members().iter().filter(|member| !member.voter);
    assert!(plain.map(|member| accepted[member.id as usize]).all(|count| count <= 350), "{accepted:?}");
}
