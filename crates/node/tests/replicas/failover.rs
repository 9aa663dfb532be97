//! How long writes stop when the leader's zone is lost while every machine is busy.
//!
//! The clock is the simulation's, and computing costs nothing, so being busy is that every message and every
//! use of the disk is late. `HEXAD_SEEDS=0..200 cargo test --workspace --test replicas failover -- --nocapture`
//! gives the figures.

use std::time::Duration;

use futures::future::join_all;
use hexad_model::NodeId;
use hexad_node::testing::TestCluster;
use hexad_runtime::sim::{self, World};
use tokio::time::{Instant, sleep};

const NODES: NodeId = 15;
const MILLISECOND: Duration = Duration::from_millis(1);

/// The time until another node leads, and the longest that a write takes.
async fn lose_the_leaders_zone(world: World) -> [Duration; 2] {
    let cluster = TestCluster::start(&world, NODES).await;
    world.set_delay(60 * MILLISECOND, 200 * MILLISECOND);
    (1..=NODES).for_each(|node| world.disk(node).slow_down(Some(60 * MILLISECOND)));
    let leader = cluster.leader().unwrap();
    let (lost, spared): (Vec<NodeId>, Vec<NodeId>) = (1..=NODES).partition(|node| node % 3 == leader % 3);

    let writes = (0..150).map(async |number: u32| {
        sleep(30 * MILLISECOND * number).await;
        let triples: Vec<_> =
            (0..8).map(|part| [format!("<s{number}/{part}"), "<p".into(), format!("<o{number}")]).collect();
        let started = Instant::now();
        cluster.insert(spared[number as usize % spared.len()], &triples).await.unwrap();
        started.elapsed()
    });
    let election = async {
        sleep(3000 * MILLISECOND).await;
        let started = Instant::now();
        lost.iter().for_each(|&node| world.pause(node));
        let leads = |&node: &NodeId| cluster.node(node).log().status().is_leader;
        cluster.wait_until("another node leads", || spared.iter().any(leads)).await;
        started.elapsed()
    };
    let (writes, election) = tokio::join!(join_all(writes), election);
    [election, writes.into_iter().max().unwrap()]
}

#[test]
fn writes_go_on_soon_after_the_election() {
    let runs: Vec<_> = sim::seeds(0..16).map(|seed| sim::run(seed, lose_the_leaders_zone)).collect();
    let [_, (median, worst)] = [(0, "election"), (1, "longest write")].map(|(column, what)| {
        let mut times: Vec<_> = runs.iter().map(|run| run[column]).collect();
        times.sort();
        let at = |percent: usize| times[(times.len() - 1) * percent / 100];
        println!("{what}: median {:?}, 90% {:?}, worst {:?}", at(50), at(90), at(100));
        (at(50), at(100))
    });
    assert!(median < 1700 * MILLISECOND && worst < 2000 * MILLISECOND);
}
