//! How soon replicas multiply from a single one, and that no borrower keeps the others waiting.

use std::time::Duration;

use hexad_model::NodeId;
use hexad_node::testing::{TestCluster, TestConfig, count_rows};
use hexad_runtime::sim::World;
use tokio::time::{Instant, sleep};

use crate::for_each_seed;
use crate::membership::recover;
use crate::recovery::triples;

/// How long one copy takes at the lender's full pace.
const COPY: Duration = Duration::from_secs(32);
const ROWS: usize = 2000;

/// A cluster with one shard, whose log no longer has the first writes. All nodes are stopped, and when they are
/// started again, node 1's replica takes `copy` to copy.
async fn stopped_cluster(world: &World, config: TestConfig, copy: Duration) -> TestCluster {
    let mut cluster = TestCluster::start_with(world, TestConfig { shards: Some(1), ..config }).await;
    for round in 0..100 {
        cluster.insert(1, &triples(&format!("round{round}/"))).await.unwrap();
        sleep(Duration::from_millis(50)).await;
    }
    sleep(Duration::from_secs(20)).await;
    (1..=cluster.config.nodes).for_each(|node| world.crash(node));
    let stores = world.disk(1).contents().into_iter().filter(|(name, _)| name.starts_with("shards/"));
    let bytes: u64 = stores.map(|(_, bytes)| bytes.len() as u64).sum();
    cluster.config.settings.copy_bytes_per_second = bytes / copy.as_secs();
    cluster
}

fn is_copying(world: &World, node: NodeId) -> bool {
    world.disk(node).files().iter().any(|path| path.contains(".part/") && path.ends_with(".run"))
}

/// Every node holds the shard, and a recovery keeps node 1's replica alone. The limit is that of the simulation's disasters.
fn recover_from_one_replica(nodes: u32, wanted: u32, copy: Duration) {
    for_each_seed(async |world| {
        let config =
            TestConfig { copies: (nodes / 3).to_string().parse().unwrap(), ..TestConfig::new(nodes) };
        let cluster = stopped_cluster(world, config, copy).await;
        recover(world, 1, false);
        (2..=nodes).for_each(|node| world.disk(node).wipe());
        let limit = Instant::now() + 2 * copy + Duration::from_secs(90);
        for node in 1..=nodes {
            cluster.launch(node).await.unwrap();
        }
        let serving = || cluster.layout().placement.shards()[0].serving().count() as u32;
        while serving() < wanted {
            assert!(Instant::now() < limit, "only {} replicas are back in time", serving());
            sleep(Duration::from_millis(100)).await;
        }
        cluster.wait_ready().await;
        assert_eq!(count_rows(&cluster.node(nodes), "?s ?p ?o").await, ROWS);
    });
}

/// This takes four times [`COPY`]. Lenders that serve two at a time need five.
#[test]
fn twelve_replicas_are_back_in_time_after_a_recovery_that_kept_one() {
    recover_from_one_replica(12, 12, COPY);
}

#[test]
fn eight_larger_replicas_are_back_in_time_after_a_recovery_that_kept_one() {
    recover_from_one_replica(9, 8, Duration::from_secs(48));
}

/// A known issue. Only a whole replica is lent, so their number can at most double in the time of one copy.
#[test]
#[should_panic(expected = "replicas are back in time")]
fn nine_larger_replicas_are_back_in_time_after_a_recovery_that_kept_one() {
    recover_from_one_replica(9, 9, Duration::from_secs(48));
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Trouble {
    Dead,
    Frozen,
    CutOff,
    StalledDisk,
    SlowDisk,
    FullDisk,
    /// It reads at the full pace, but never to the end.
    Restarts,
}

#[test]
fn a_borrower_in_trouble_keeps_no_other_waiting() {
    use Trouble::*;
    for trouble in [Dead, Frozen, CutOff, StalledDisk, SlowDisk, FullDisk, Restarts] {
        for_each_seed(async |world| {
            let cluster = stopped_cluster(world, TestConfig::new(3), COPY).await;
            for node in [2, 3] {
                world.start(node).disk.remove_dir("shards").unwrap();
            }
            for node in 1..=3 {
                cluster.launch(node).await.unwrap();
            }
            cluster.wait_until("one copies", || is_copying(world, 2) || is_copying(world, 3)).await;
            sleep(COPY / 4).await;
            let (first, second) = if is_copying(world, 2) { (2, 3) } else { (3, 2) };
            assert!(!is_copying(world, second), "it shares the pace with a borrower that keeps up");

            let disk = world.disk(first);
            match trouble {
                Dead => world.kill(first),
                Frozen => world.pause(first),
                CutOff => world.isolate(first),
                StalledDisk => disk.stall(true),
                SlowDisk => disk.slow_down(Some(Duration::from_secs(10))),
                FullDisk => disk.set_capacity(Some(disk.used_bytes())),
                Restarts => {}
            }
            // The other first asks the log for what it lacks, and that waits 20 s for a voter's disk.
            let wait_max =
                Duration::from_secs(if matches!(trouble, StalledDisk | SlowDisk) { 30 } else { 10 });
            let struck = Instant::now();
            while !is_copying(world, second) {
                assert!(struck.elapsed() < wait_max, "{trouble:?}: the other borrower still waits");
                if trouble == Restarts {
                    cluster.launch(first).await.unwrap();
                }
                sleep(Duration::from_secs(1)).await;
            }
            let node = cluster.node(second);
            cluster.wait_until("the other has its replica", || node.status().replicas[0].durable > 0).await;
        });
    }
}

#[test]
fn a_copy_ends_although_its_node_is_cut_off_again_and_again() {
    assert_copy_ends_amid_cuts(Duration::from_secs(8));
}

/// The loan lapses each time.
#[test]
fn a_copy_ends_although_its_node_is_cut_off_for_a_minute_again_and_again() {
    assert_copy_ends_amid_cuts(Duration::from_secs(60));
}

fn assert_copy_ends_amid_cuts(cut: Duration) {
    for_each_seed(async |world| {
        let cluster = stopped_cluster(world, TestConfig::new(3), 4 * COPY).await;
        world.start(3).disk.remove_dir("shards").unwrap();
        for node in 1..=3 {
            cluster.launch(node).await.unwrap();
        }
        cluster.wait_until("it copies", || is_copying(world, 3)).await;
        for _ in 0..8 {
            sleep(COPY).await;
            world.isolate(3);
            sleep(cut).await;
            world.heal();
        }
        assert!(cluster.node(3).status().replicas[0].durable > 0, "the copy never ends");
    });
}
