//! Shards of which no replica is sound, although every part is intact somewhere.

use std::collections::BTreeSet;
use std::time::Duration;

use hexad_model::{NodeId, Order};
use hexad_node::recovery::{Plan, inspect};
use hexad_node::testing::{TestCluster, TestConfig};
use hexad_runtime::sim::{ReadFaults, World};
use tokio::time::sleep;

use crate::audit::{Triple, read_graph};
use crate::for_each_seed;
use crate::recovery::triples;

/// Three nodes with one shard, whose log no longer reaches back to its first writes. Also gives what was written.
pub async fn cluster_at_rest(world: &World) -> (TestCluster, BTreeSet<Triple>) {
    let cluster = TestCluster::start_with(world, TestConfig { shards: Some(1), ..TestConfig::new(3) }).await;
    let mut written = BTreeSet::new();
    for round in 0..100 {
        let batch = triples(&format!("round{round}/"));
        cluster.insert(1, &batch).await.unwrap();
        written.extend(batch);
        sleep(Duration::from_millis(50)).await;
    }
    sleep(Duration::from_secs(20)).await;
    (cluster, written)
}

/// The node's runs of one ordering, or with `None`, of the dictionary.
pub fn runs_of(world: &World, node: NodeId, order: Option<Order>) -> Vec<String> {
    // A run ends in its root and a footer. The root begins with the kind of run, and for an index, the ordering.
    let is_wanted = |bytes: &[u8]| {
        let (rest, footer) = bytes.split_last_chunk::<28>().unwrap();
        let root = &rest[rest.len() - u32::from_le_bytes(*footer.first_chunk().unwrap()) as usize..];
        order.map_or(root[0] == 1, |order| root[..2] == [0, order as u8])
    };
    let runs = world.disk(node).contents().into_iter().filter(|(file, _)| file.ends_with(".run"));
    runs.filter(|(_, bytes)| is_wanted(bytes)).map(|(file, _)| file).collect()
}

fn damage(world: &World, node: NodeId, order: Option<Order>) {
    assert!(world.disk(node).corrupt(world.random().choose(&runs_of(world, node, order)).unwrap()));
}

async fn assert_holds(cluster: &TestCluster, nodes: &[NodeId], written: &BTreeSet<Triple>) {
    cluster.wait_ready().await;
    for node in nodes.iter().map(|&id| cluster.node(id)) {
        let (layout, at) = (node.log().layout(), node.log().read_commit().await.unwrap().commit);
        let snapshot = node.replicas().snapshot(layout.placement.shards()[0].id, at).await.unwrap();
        assert!(read_graph(&layout, at, &[snapshot]).unwrap() == *written);
    }
}

#[test]
fn a_zone_with_a_damaged_ordering_is_recovered_with_everything() {
    for order in Order::ALL {
        for_each_seed(async |world| {
            let (cluster, mut written) = cluster_at_rest(world).await;
            cluster.insert(1, &triples("late")).await.unwrap();
            written.extend(triples("late"));
            sleep(Duration::from_millis(100)).await;
            (1..=3).for_each(|node| world.kill(node));
            damage(world, 1, Some(order));

            let env = world.start(1);
            let report = inspect(&env).unwrap().unwrap();
            let plan = Plan::new(std::slice::from_ref(&report)).unwrap();
            assert!(plan.keeps_everything() && report.repairable_damage().count() == 1);
            plan.apply(&env, &report).unwrap();
            cluster.restart(1).await.unwrap();
            assert_holds(&cluster, &[1], &written).await;
        });
    }
}

#[test]
fn replicas_that_are_each_damaged_in_another_ordering_come_back() {
    for is_stopped in [false, true] {
        for_each_seed(async |world| {
            let (cluster, written) = cluster_at_rest(world).await;
            for (node, order) in (1..).zip([Order::Spo, Order::Pso, Order::Pos]) {
                damage(world, node, Some(order));
            }
            for node in (1..=3).filter(|_| is_stopped) {
                cluster.restart(node).await.unwrap();
            }
            sleep(Duration::from_secs(20)).await;
            assert_holds(&cluster, &[1, 2, 3], &written).await;
        });
    }
}

#[test]
fn replicas_that_each_have_a_bad_sector_come_back() {
    for_each_seed(async |world| {
        let (cluster, written) = cluster_at_rest(world).await;
        for (node, order) in (1..).zip([Order::Sop, Order::Osp, Order::Ops]) {
            world.disk(node).fail_reads(ReadFaults::File(runs_of(world, node, Some(order)).remove(0)));
        }
        sleep(Duration::from_secs(60)).await;
        assert_holds(&cluster, &[1, 2, 3], &written).await;
    });
}

#[test]
fn replicas_whose_dictionaries_are_each_damaged_in_another_place_come_back() {
    for_each_seed(async |world| {
        let cluster =
            TestCluster::start_with(world, TestConfig { shards: Some(1), ..TestConfig::new(3) }).await;
        let mut written = BTreeSet::new();
        for round in 0..10 {
            let batch = Vec::from_iter((0..30).flat_map(|part| triples(&format!("round{round}/{part}/"))));
            cluster.insert(1, &batch).await.unwrap();
            written.extend(batch);
            sleep(Duration::from_millis(300)).await;
        }
        sleep(Duration::from_secs(20)).await;
        for (node, percent) in [(1, 10), (2, 45), (3, 80)] {
            let contents = world.disk(node).contents();
            let largest =
                runs_of(world, node, None).into_iter().max_by_key(|file| contents[file].len()).unwrap();
            world.disk(node).edit(&largest, |bytes| bytes[contents[&largest].len() * percent / 100] ^= 1);
        }
        sleep(Duration::from_secs(30)).await;
        assert_holds(&cluster, &[1, 2, 3], &written).await;
        assert!((1..=3).flat_map(|node| world.disk(node).files()).all(|file| !file.contains(".part")));
    });
}
