//! A cluster that is large enough to reach other zones through carriers.

use std::time::Duration;

use hexad_model::NodeId;
use hexad_node::testing::{TestCluster, count_rows};
use hexad_runtime::sim::{self, World};
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);
const NODES: NodeId = 51;
const ENTRY: NodeId = 49;
const EDGES: usize = 300;
const CHAIN: &str = "?a <x:p> ?b . ?b <x:p> ?c . ?c <x:p> ?d";

/// Once it has opened its lasting connections, any other takes seconds.
async fn settled(world: &World) -> TestCluster {
    let cluster = TestCluster::start(world, NODES).await;
    let edge = |from| [format!("<x:{from}"), "<x:p".into(), format!("<x:{}", (from + 1) % EDGES)];
    cluster.insert(1, &Vec::from_iter((0..EDGES).map(edge))).await.unwrap();
    sleep(30 * SECOND).await;
    world.set_dial_time(3 * SECOND);
    cluster
}

async fn time_of_chain(cluster: &TestCluster) -> Duration {
    let began = Instant::now();
    assert_eq!(count_rows(&cluster.node(ENTRY), CHAIN).await, EDGES);
    began.elapsed()
}

/// The entry node's zone is nodes 1, 4, 7 and so on. Node 22 shares a shard with nodes 23 and 24.
#[test]
fn a_query_goes_round_a_dead_replica_without_a_dial_whichever_other_node_is_frozen() {
    sim::run(1, async |world| {
        let cluster = settled(&world).await;
        world.kill(22);
        let took = time_of_chain(&cluster).await;
        assert!(took < SECOND / 2, "{took:?}");

        let mut longest = Duration::ZERO;
        for frozen in (7..=NODES).filter(|&node| node % 3 != ENTRY % 3) {
            world.pause(frozen);
            longest = longest.max(time_of_chain(&cluster).await);
            world.resume(frozen);
            sleep(SECOND).await;
        }
        assert!(longest < SECOND, "{longest:?}");
    });
}
