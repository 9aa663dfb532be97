//! Keeps open the connections that a query is likely to need, so that it does not wait for them.
//!
//! Those are the ones to the voters, and to the other nodes of this node's copy of the graph. In a small cluster any other is
//! opened when a query has to go round a replica.
//!
//! In a large cluster some query always has to. So there the nodes form a [`Grid`], whose rows are the cells of each copy, and
//! a node reaches any other through one of about 2√n lasting peers. Those also stand in for a copy that is too large to keep.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hexad_exec::CellNodes;
use hexad_model::{NodeId, Placement, Shard};
use hexad_runtime::Grid;
use hexad_runtime::TrafficClass::{self, Control, Query, Snapshot};
use tokio::time::sleep;

use crate::Node;

const REVIEW_INTERVAL: Duration = Duration::from_secs(10);
/// All nodes of a cluster may start together, and their handshakes should not crowd out their catching up.
const DIAL_GAP: Duration = Duration::from_millis(50);
/// A copy with up to so many nodes is kept whole. Each takes a descriptor and some memory at both ends.
const NEIGHBOURS_MAX: usize = 160;
/// A quiet connection is pinged after this, which keeps it open.
const REST_MAX: Duration = Duration::from_secs(90);
/// In a large cluster that must also keep the network from forgetting its path, which takes half a minute.
const REST_MAX_IN_GRID: Duration = Duration::from_secs(12);

pub(crate) async fn keep_connected(node: Arc<Node>) {
    let env = node.env();
    env.net.carry_for_peers();
    while !node.is_ready() {
        sleep(REVIEW_INTERVAL / 10).await;
    }
    loop {
        let placement = node.log().layout().placement.clone();
        let (Wanted { connections, grid }, peers) = (Wanted::by(env.node, &placement), node.peers().clone());
        let rest = if grid.is_some() { REST_MAX_IN_GRID } else { REST_MAX };
        env.net.set_grid(grid.map(Arc::new), move |carrier| peers.is_down(carrier));
        while node.log().layout().placement == placement {
            let review_ended = sleep(REVIEW_INTERVAL);
            for &(peer, class) in &connections {
                // A node that is short of memory closes its quietest connections, which these would be.
                if !env.memory.is_short_of(0) && !env.net.keep_open(peer, class, rest) {
                    sleep(DIAL_GAP).await;
                }
            }
            review_ended.await;
        }
    }
}

struct Wanted {
    /// The most useful first.
    connections: Vec<(NodeId, TrafficClass)>,
    grid: Option<Grid>,
}

impl Wanted {
    fn by(me: NodeId, placement: &Placement) -> Self {
        let is_near = |&node: &NodeId| placement.copy_of(node) == placement.copy_of(me);
        let mut near: BTreeSet<_> =
            placement.shards().iter().flat_map(|shard| placement.readable(shard)).filter(is_near).collect();
        let voters = placement.voters().map(|voter| voter.id).collect();
        // Each node begins after itself, or all would dial the same peer at the same moment.
        let on = |class, nodes: &BTreeSet<NodeId>| {
            Vec::from_iter(nodes.range(me + 1..).chain(nodes.range(..me)).map(|&node| (node, class)))
        };
        if !placement.is_large() {
            return Self { connections: [on(Control, &voters), on(Query, &near)].concat(), grid: None };
        }
        let (grid, heads) = grid_and_heads(me, placement);
        if near.len() > NEIGHBOURS_MAX {
            near = heads.into_iter().collect();
        }
        let lasting = grid.lasting_peers(me).into_iter().collect();
        let connections = [
            on(Control, &voters),
            on(Query, &lasting),
            on(Snapshot, &voters),
            on(Query, &(&near - &lasting)),
        ];
        Self { connections: connections.concat(), grid: Some(grid) }
    }
}

/// The grid follows from the placement alone, so all nodes agree on it. The heads are those that `me` prefers in its own copy.
fn grid_and_heads(me: NodeId, placement: &Placement) -> (Grid, Vec<NodeId>) {
    let mut copies = BTreeMap::<_, (Vec<NodeId>, Vec<NodeId>)>::new();
    for node in placement.shards().iter().flat_map(Shard::serving) {
        copies.entry(placement.copy_of(node)).or_default().0.push(node);
    }
    for member in placement.members() {
        copies.entry(placement.copy_of(member.id)).or_default().1.push(member.id);
    }
    // Every node keeps a connection into each row, so small cells, and nodes without a shard, are put together.
    let length_min = placement.members().len().isqrt() / 2;
    let (mut rows, mut short, mut placed, mut own_heads) =
        (Vec::new(), Vec::new(), BTreeSet::new(), Vec::new());
    for (copy, (replicas, members)) in copies {
        let CellNodes { cells, heads } = CellNodes::of(placement, &replicas, me);
        for mut row in cells.into_iter().chain(members.into_iter().map(|node| vec![node])) {
            row.retain(|&node| placed.insert(node));
            if row.len() < length_min {
                short.append(&mut row);
            }
            rows.extend(
                [&mut row, &mut short].into_iter().filter(|it| it.len() >= length_min).map(std::mem::take),
            );
        }
        if copy == placement.copy_of(me) {
            own_heads = heads;
        }
    }
    rows.last_mut().expect("a large cluster fills a row").append(&mut short);
    (Grid::new(rows), own_heads)
}

#[test]
fn a_thousand_nodes_keep_under_a_hundred_connections_each_and_none_accepts_many_more() {
    for (nodes_per_machine, copies) in [(1, "1"), (25, "1"), (1, "30")] {
        let mut founders = crate::testing::TestConfig::new(1_000).node(1).founders;
        for it in &mut founders {
            it.peer_address = format!("{}-{}:{}", it.zone, it.id / 3 / nodes_per_machine, it.id);
        }
        let placement = crate::initial_placement(&founders, None, copies.parse().unwrap()).unwrap();
        let mut accepted = [0; 1_001];
        for node in 1..=1_000 {
            Wanted::by(node, &placement)
                .connections
                .iter()
                .for_each(|&(peer, _)| accepted[peer as usize] += 1);
        }
        assert!(accepted.iter().sum::<usize>() < 90_000, "{}", accepted.iter().sum::<usize>());
        let plain = placement.members().iter().filter(|member| !member.voter);
        let most = plain.map(|member| accepted[member.id as usize]).max();
        assert!(most <= Some(200), "{most:?}");
    }
}
