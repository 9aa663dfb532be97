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
use hexad_runtime::TrafficClass::{self, Control, Query, Snapshot};
use tokio::time::{Instant, sleep};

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
/// After opening one, a node rests this many times as long as that took. Handshakes that come at a fixed rate time out on
/// a machine that is short of cores, and are then made again without end.
const REST_PER_DIAL: u32 = 20;

type Connection = (NodeId, TrafficClass);

pub(crate) async fn keep_connected(node: Arc<Node>) {
    let env = node.env();
    while !node.is_ready() {
        sleep(REVIEW_INTERVAL / 10).await;
    }
    let affordable = (env.disk.open_files_max() / DESCRIPTORS_PER_CONNECTION).min(CONNECTIONS_MAX) as usize;
    let affordable = affordable.min(env.memory.budget() / BUDGET_BYTES_PER_CONNECTION);
    let wanted = || Wanted::by(env.node, &node.log().layout().placement, affordable);
    // A node that is short of memory closes its quietest connections, which these would be.
    let has_room = || !env.memory.is_short_of(0);
    let keep_all = async {
        loop {
            let Wanted { likely, further } = wanted();
            further
                .into_iter()
                .filter(|_| has_room())
                .for_each(|(peer, class)| _ = env.net.keep_if_open(peer, class));
            for (peer, class) in likely {
                if has_room() && !env.net.keep_open(peer, class) {
                    sleep(DIAL_GAP).await;
                }
            }
            sleep(REVIEW_INTERVAL).await;
        }
    };
    let open_further = async {
        loop {
            sleep(REVIEW_INTERVAL).await;
            for (peer, class) in wanted().further {
                if has_room() && !env.net.keep_if_open(peer, class) {
                    let began = Instant::now();
                    let _ = env.net.connect(peer, class).await;
                    sleep((began.elapsed() * REST_PER_DIAL).clamp(DIAL_GAP, REVIEW_INTERVAL)).await;
                }
            }
        }
    };
    tokio::join!(biased; keep_all, open_further);
}

struct Wanted {
    likely: Vec<Connection>,
    /// Those that only a large cluster keeps, the most useful first.
    further: Vec<Connection>,
}

impl Wanted {
    /// The further ones are cut off at `affordable` in all.
    fn by(me: NodeId, placement: &Placement, affordable: usize) -> Self {
        let holders: BTreeSet<NodeId> = placement.shards().iter().flat_map(Shard::serving).collect();
        let is_near = |&node: &NodeId| placement.copy_of(node) == placement.copy_of(me);
        let near: BTreeSet<NodeId> = holders.iter().copied().filter(is_near).take(NEIGHBOURS_MAX).collect();
        let (voters, far) = (placement.voters().map(|voter| voter.id).collect(), &holders - &near);
        // Each node begins after itself, or all would dial the same peer at the same moment.
        let on = |class, nodes: &BTreeSet<NodeId>| {
            Vec::from_iter(nodes.range(me + 1..).chain(nodes.range(..me)).map(|&node| (node, class)))
        };
        let likely = [on(Control, &voters), on(Query, &near)].concat();
        let mut further =
            [on(Snapshot, &voters), on(Control, &near), on(Query, &far), on(Control, &far)].concat();
        further.truncate(if placement.is_large() { affordable.saturating_sub(likely.len()) } else { 0 });
        Self { likely, further }
    }
}

#[test]
fn a_node_of_a_large_cluster_keeps_what_it_can_afford_and_no_peer_gets_more_than_its_share() {
    let founders = crate::testing::TestConfig::new(399).node(1).founders;
    let placement = crate::initial_placement(&founders, None, Default::default()).unwrap();
    let kept = |node, affordable| {
        let Wanted { likely, further } = Wanted::by(node, &placement, affordable);
        BTreeSet::from_iter(likely.into_iter().chain(further).map(|(peer, class)| (peer, class as u8)))
    };
    assert_eq!(kept(2, 128).len(), 6 + 132);
    assert_eq!(kept(2, 1_024).len(), 6 + 2 * 398);
    let mut accepted = [0; 400];
    (1..=399).flat_map(|node| kept(node, 350)).for_each(|(peer, _)| accepted[peer as usize] += 1);
    let mut plain = placement.members().iter().filter(|member| !member.voter);
    assert!(plain.all(|member| accepted[member.id as usize] <= 350), "{accepted:?}");
}
