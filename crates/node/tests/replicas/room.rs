//! Splits and repairs on disks that have little to spare, and the pace of a copy.

use std::cell::Cell;
use std::time::Duration;

use hexad_model::NodeId;
use hexad_node::PlacementOrder;
use hexad_node::testing::{TestCluster, TestConfig, count_rows};
use hexad_runtime::sim::World;
use tokio::time::{Instant, sleep};

use crate::for_each_seed;

const TRIPLES: usize = 60_000;

async fn filled(world: &World, mut config: TestConfig) -> TestCluster {
    config.settings.dead_after = Duration::from_secs(5);
    config.settings.history = Duration::ZERO;
    config.settings.query_time_max = Duration::from_secs(8);
    let cluster = TestCluster::start_with(world, config).await;
    let triples = Vec::from_iter((0..TRIPLES).map(|it| [format!("<s{it}"), "<p".into(), format!("<o{it}")]));
    for batch in triples.chunks(TRIPLES / 12) {
        cluster.insert(1, batch).await.unwrap();
        sleep(Duration::from_secs(2)).await;
    }
    sleep(Duration::from_secs(60)).await;
    cluster
}

fn shard_bytes(cluster: &TestCluster, node: NodeId) -> u64 {
    cluster.node(node).status().replicas[0].disk_bytes
}

#[test]
fn a_split_takes_less_than_three_tenths_of_its_shard_until_the_whole_is_deleted() {
    for_each_seed(async |world| {
        let cluster = filled(world, TestConfig::with_three_voters(6)).await;
        let (disk, shard) = (world.disk(4), cluster.node(4).status().replicas[0].shard);
        let (before, bytes) = (disk.held_bytes(), shard_bytes(&cluster, 4));
        let peak = Cell::new(before);
        let deadline = Instant::now() + Duration::from_secs(30);
        cluster.node(1).order(&PlacementOrder::Split(shard), deadline).await.unwrap();
        let has_only_halves = || {
            peak.set(peak.get().max(disk.held_bytes()));
            cluster.node(4).status().replicas.iter().map(|it| it.shard).eq(shard.halves().unwrap())
        };
        cluster.wait_until("the whole is deleted", has_only_halves).await;
        assert!(peak.get() - before < bytes * 3 / 10, "{} more for {bytes}", peak.get() - before);
        assert_eq!(count_rows(&cluster.node(4), "?s ?p ?o").await, TRIPLES);
    });
}

#[test]
fn a_lost_shard_that_fits_on_no_node_of_its_zone_is_rebuilt_in_parts() {
    for_each_seed(async |world| {
        let cluster = filled(world, TestConfig::with_three_voters(9)).await;
        for disk in [4, 7].map(|node| world.disk(node)) {
            disk.set_capacity(Some(disk.used_bytes() + shard_bytes(&cluster, 1) * 9 / 10));
        }
        world.kill(1);
        let is_zone_whole = || {
            cluster
                .layout()
                .placement
                .shards()
                .iter()
                .all(|it| it.serving().any(|node| node == 4 || node == 7))
        };
        cluster.wait_until("the zone has every shard again", is_zone_whole).await;
        assert_eq!(cluster.layout().placement.shards().len(), 4);
        assert_eq!(count_rows(&cluster.node(4), "?s ?p ?o").await, TRIPLES);

        // The dead node knows nothing of the split.
        [4, 7].into_iter().for_each(|node| world.disk(node).set_capacity(None));
        cluster.insert(2, &[["<a".to_owned(), "<b".into(), "<c".into()]]).await.unwrap();
        cluster.restart(1).await.unwrap();
        cluster.wait_ready().await;
        [2, 5, 8].into_iter().for_each(|node| world.kill(node));
        sleep(Duration::from_secs(10)).await;
        assert_eq!(count_rows(&cluster.node(1), "?s ?p ?o").await, TRIPLES + 1);
    });
}

#[test]
fn a_copy_takes_far_fewer_round_trips_than_it_has_files() {
    for_each_seed(async |world| {
        let cluster = filled(world, TestConfig::with_three_voters(6)).await;
        let files = world.disk(1).files().iter().filter(|path| path.ends_with(".run")).count() as u32;
        let delay = Duration::from_millis(40);
        world.set_delay(delay, delay);
        world.kill(1);
        let is_copying = || world.disk(4).files().iter().any(|path| path.contains(".part/"));
        cluster.wait_until("the copy begins", is_copying).await;
        let began = Instant::now();
        cluster.wait_until("the copy ends", || !is_copying()).await;
        assert!(began.elapsed() < delay * files / 2, "{:?} for {files} files", began.elapsed());
    });
}

#[test]
fn a_node_that_is_given_up_counts_for_no_write_although_its_shard_fits_nowhere() {
    hexad_runtime::sim::run(0, async |world| {
        let mut config =
            TestConfig { voters: Some((4..=6).collect()), shards: Some(1), ..TestConfig::new(6) };
        config.settings.dead_after = Duration::from_secs(5);
        let cluster = TestCluster::start_with(&world, config).await;
        assert!(cluster.layout().placement.shards()[0].serving().eq([1, 2, 3]));
        // The shard must need more room than a voter does.
        let text = || String::from_iter((0..2000).map(|_| char::from(b'?' + world.random().below(64) as u8)));
        for _ in 0..50 {
            let triples =
                Vec::from_iter((0..200).map(|_| ["<s".into(), "<p".into(), format!("<{}", text())]));
            cluster.insert(3, &triples).await.unwrap();
        }
        sleep(Duration::from_secs(60)).await;
        for disk in [4, 5].map(|node| world.disk(node)) {
            disk.set_capacity(Some(disk.used_bytes() + (17 << 20)));
        }
        [1, 2].into_iter().for_each(|node| world.kill(node));
        sleep(Duration::from_secs(30)).await;
        let triples = [["<a", "<b", "<c"]];
        let refusal = cluster.insert(3, &triples).await.unwrap_err().to_string();
        assert!(refusal.contains("has no complete replica"), "{refusal}");
        assert_eq!(count_rows(&cluster.node(3), "?s <b> ?o").await, 0);

        cluster.restart(1).await.unwrap();
        cluster.insert(3, &triples).await.unwrap();
    });
}
