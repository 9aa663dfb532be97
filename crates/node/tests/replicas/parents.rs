//! Replicas whose disks go back to before a split.

use std::time::Duration;

use hexad_model::{NodeId, Shard, ShardId, TermRef};
use hexad_node::PlacementOrder;
use hexad_node::testing::{TestCluster, TestConfig, try_count_rows};
use hexad_runtime::sim::{DiskImage, World};
use tokio::time::{Instant, sleep};

use crate::audit::read_graph;
use crate::damage::{cluster_with_whole_runs, runs_of};
use crate::for_each_seed;
use crate::lagging_zone::{recover, start_and_read};
use crate::recovery::triples;

const EARLY_ROUNDS: usize = 100;

/// Writes 20 triples in each round. A hundred rounds are enough to trim the log.
async fn write(cluster: &TestCluster, name: &str, rounds: usize) {
    for round in 0..rounds {
        cluster.insert(1, &triples(&format!("{name}{round}/"))).await.unwrap();
    }
}

/// Splits the last shard. Gives it, and the disks of its replicas from just before.
async fn image_and_split(cluster: &TestCluster) -> (Shard, Vec<(NodeId, DiskImage)>) {
    write(cluster, "early", EARLY_ROUNDS).await;
    sleep(Duration::from_secs(20)).await;
    let shard = cluster.layout().placement.shards().last().unwrap().clone();
    let images = shard.serving().map(|node| (node, cluster.world.disk(node).image())).collect();
    let deadline = Instant::now() + Duration::from_secs(30);
    cluster.node(1).order(&PlacementOrder::Split(shard.id), deadline).await.unwrap();
    cluster.wait_until("it has split", || cluster.layout().placement.shard(shard.id).is_none()).await;
    (shard, images)
}

async fn go_back(cluster: &TestCluster, images: &[(NodeId, DiskImage)]) {
    images.iter().for_each(|(node, _)| cluster.world.crash(*node));
    for (node, image) in images {
        cluster.world.disk(*node).restore(image);
        cluster.restart(*node).await.unwrap();
    }
}

#[test]
fn halves_are_cut_again_from_a_parent_on_any_node_if_no_replica_can_lend_them() {
    for emptied in [0, 2] {
        for_each_seed(async |world| {
            let cluster = TestCluster::start_with(world, TestConfig::with_three_voters(6)).await;
            let (_, mut images) = image_and_split(&cluster).await;
            write(&cluster, "late", 2).await;
            images[..emptied].iter_mut().for_each(|(_, image)| *image = DiskImage::default());
            go_back(&cluster, &images).await;
            cluster.wait_ready().await;
            assert_eq!(count_all(&cluster).await, 20 * (EARLY_ROUNDS + 2));
        });
    }
}

#[test]
fn a_parent_is_cut_before_a_hub_that_is_still_spreading() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start_with(world, TestConfig::with_three_voters(6)).await;
        let (shard, images) = image_and_split(&cluster).await;
        let mut names = (0..).map(|number| format!("<hub{number}"));
        let hub = names.find(|name| shard.id.contains(TermRef::from_encoded(name).hashed_bucket())).unwrap();
        let members =
            Vec::from_iter((0..200).map(|number| [format!("<member{number}"), "<in".into(), hub.clone()]));
        cluster.insert(1, &members).await.unwrap();
        let is_spreading = || cluster.layout().hubs.iter().any(|(_, hub)| hub.spread_from.is_none());
        while !is_spreading() {
            sleep(Duration::from_micros(200)).await;
        }
        go_back(&cluster, &images).await;
        assert!(is_spreading());
        cluster.wait_until("the hub has spread", || !is_spreading()).await;
        cluster.wait_ready().await;
        assert_eq!(count_all(&cluster).await, 20 * EARLY_ROUNDS + 200);
    });
}

#[test]
fn a_shard_whose_commits_are_gone_says_so() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start_with(world, TestConfig::with_three_voters(6)).await;
        let (_, images) = image_and_split(&cluster).await;
        write(&cluster, "late", 2 * EARLY_ROUNDS).await;
        sleep(Duration::from_secs(30)).await;
        go_back(&cluster, &images).await;
        sleep(Duration::from_secs(30)).await;
        let refusal = try_count_rows(&cluster.node(1), "?s ?p ?o").await.unwrap_err().to_string();
        assert!(
            refusal.contains("lacks the commits from") && refusal.contains("recover --roll-back"),
            "{refusal}"
        );
    });
}

/// The number of triples, once every ordering of every shard has been found to agree.
async fn count_all(cluster: &TestCluster) -> usize {
    let (layout, at) = (cluster.layout(), cluster.node(1).log().read_commit().await.unwrap().commit);
    let mut snapshots = Vec::new();
    for shard in layout.placement.shards() {
        let holder = cluster.node(shard.serving().next().unwrap());
        snapshots.push(holder.replicas().snapshot(shard.id, at).await.unwrap());
    }
    read_graph(&layout, at, &snapshots).unwrap().len()
}

/// Splits the only shard, whose log is trimmed, and cuts the power while the parent is still kept. Also gives the start of the
/// paths of the parent's files.
async fn stopped_after_a_split(world: &World) -> (TestCluster, String) {
    let (cluster, _) = cluster_with_whole_runs(world).await;
    let deadline = Instant::now() + Duration::from_secs(30);
    cluster.node(1).order(&PlacementOrder::Split(ShardId::ALL), deadline).await.unwrap();
    cluster.wait_until("it has split", || cluster.layout().placement.shard(ShardId::ALL).is_none()).await;
    write(&cluster, "late", 2).await;
    sleep(Duration::from_secs(3)).await;
    (1..=3).for_each(|node| world.crash(node));
    (cluster, format!("shards/{}.", ShardId::ALL))
}

async fn assert_recovered_whole(cluster: &TestCluster) {
    let plan = recover(cluster, &[1]);
    assert!(plan.keeps_everything(), "{:?}", plan.doubts);
    assert_eq!(start_and_read(cluster, &[1]).await.len(), 20 * (EARLY_ROUNDS + 2));
}

#[test]
fn a_damaged_parent_is_no_reason_to_roll_back() {
    for is_manifest_lost in [false, true] {
        for_each_seed(async |world| {
            let (cluster, parent) = stopped_after_a_split(world).await;
            let is_lost =
                |file: &String| file.starts_with(&parent) && (is_manifest_lost || file.ends_with(".run"));
            let lost = Vec::from_iter(world.disk(1).files().into_iter().filter(is_lost));
            assert!(!lost.is_empty());
            lost.iter().for_each(|file| _ = world.disk(1).edit(file, |bytes| bytes.fill(0)));
            assert_recovered_whole(&cluster).await;
        });
    }
}

/// The parent has lost all its orderings, so the halves cannot be cut from it again.
#[test]
fn the_lost_terms_of_halves_are_taken_from_their_parent() {
    for_each_seed(async |world| {
        let (cluster, parent) = stopped_after_a_split(world).await;
        let dictionaries = runs_of(world, 1, None);
        let is_lost = |file: &String| {
            file.ends_with(".run") && file.starts_with(&parent) != dictionaries.contains(file)
        };
        world
            .disk(1)
            .files()
            .into_iter()
            .filter(is_lost)
            .for_each(|file| _ = world.disk(1).edit(file, Vec::clear));
        assert_recovered_whole(&cluster).await;
    });
}
