//! Shards that move and split, votes that change hands, and all of it amid faults.

use std::time::Duration;

use hexad_log::{LoadRecord, Record};
use hexad_model::{NodeId, Placement};
use hexad_node::PlacementOrder;
use hexad_node::testing::{TestCluster, TestConfig, count_rows};
use hexad_runtime::sim::{DiskImage, World};
use tokio::time::{Instant, sleep};

use crate::traffic::{Failures, Traffic};
use crate::{for_each_seed, with_a_shard_off_the_voters};

async fn impatient_cluster(world: &World, nodes: u32) -> TestCluster {
    impatient_cluster_with(world, TestConfig::new(nodes)).await
}

async fn impatient_cluster_with(world: &World, mut config: TestConfig) -> TestCluster {
    config.settings.dead_after = Duration::from_secs(5);
    config.settings.query_time_max = Duration::from_secs(8);
    config.settings.copy_bytes_per_second = 100_000;
    TestCluster::start_with(world, config).await
}

async fn order(cluster: &TestCluster, order: PlacementOrder) {
    let node = cluster.running().into_iter().find(|node| node.is_ready()).unwrap();
    let deadline = Instant::now() + Duration::from_secs(30);
    node.order(&order, deadline).await.unwrap();
}

fn is_at_rest(placement: &Placement) -> bool {
    let mut shards = placement.shards().iter();
    let is_whole =
        shards.all(|shard| shard.replicas.len() == 3 && shard.replicas.iter().all(|replica| replica.serving));
    is_whole && placement.splitting.is_empty() && placement.draining.is_empty()
}

fn voters(placement: &Placement) -> Vec<NodeId> {
    placement.members().iter().filter(|member| member.voter).map(|member| member.id).collect()
}

/// Waits until no shard is under way, and each running node has on disk just what is assigned to it.
async fn wait_for_rest(cluster: &TestCluster) {
    let is_tidy = |placement: &Placement, node: NodeId| {
        let files = cluster.world.disk(node).files();
        let mut folders: Vec<&str> =
            files.iter().filter_map(|path| path.strip_prefix("shards/")?.split('/').next()).collect();
        folders.dedup();
        folders.len() == placement.shards_of(node).count()
    };
    let is_done = || {
        let placement = cluster.layout().placement.clone();
        is_at_rest(&placement) && cluster.running().iter().all(|node| is_tidy(&placement, node.env().node))
    };
    cluster.wait_until("the placement is at rest and old replicas are deleted", is_done).await;
}

#[test]
fn a_dead_node_is_replaced_although_no_leader_lasts_as_long_as_it_must_be_silent() {
    for_each_seed(async |world| {
        let mut config = TestConfig::new(6);
        config.settings.dead_after = Duration::from_secs(10);
        let cluster = TestCluster::start_with(world, config).await;
        world.kill(4);
        for _ in 0..8 {
            sleep(Duration::from_secs(4)).await;
            let leader = cluster.leader().unwrap();
            world.pause(leader);
            sleep(Duration::from_secs(2)).await;
            world.resume(leader);
        }
        assert_eq!(cluster.layout().placement.shards_of(4).count(), 0);
    });
}

#[test]
fn a_lost_shard_is_rebuilt_in_less_than_twice_its_size_and_until_then_the_leader_says_why_not() {
    for_each_seed(async |world| {
        let cluster = impatient_cluster_with(world, TestConfig::with_three_voters(6)).await;
        let triples =
            Vec::from_iter((0..10_000).map(|it| [format!("<s{it}"), "<p".into(), format!("<o{it}")]));
        cluster.insert(1, &triples).await.unwrap();
        sleep(Duration::from_secs(60)).await;
        let (shard_bytes, disk) = (cluster.node(1).status().replicas[0].disk_bytes, world.disk(4));
        let said = || cluster.leader().map(|leader| cluster.node(leader).stalled_repairs().concat());

        disk.set_capacity(Some(disk.used_bytes() + shard_bytes));
        world.kill(1);
        cluster
            .wait_until("the leader asks for room", || said().is_some_and(|it| it.contains("Make room")))
            .await;

        disk.set_capacity(Some(disk.used_bytes() + shard_bytes * 138 / 100));
        let serves_all =
            || cluster.layout().placement.shards().iter().all(|it| it.serving().any(|node| node == 4));
        cluster.wait_until("the shard is rebuilt", serves_all).await;
        assert_eq!(said().unwrap(), "");
        assert_eq!(count_rows(&cluster.node(4), "?s ?p ?o").await, triples.len());
    });
}

#[test]
fn a_dead_voter_is_replaced_so_that_its_zone_can_carry_the_loss_of_another() {
    replace_two_dead_voters(&TestConfig::with_three_voters(9));
    replace_two_dead_voters(&TestConfig::new(12));
}

fn replace_two_dead_voters(config: &TestConfig) {
    for_each_seed(async |world| {
        let cluster = impatient_cluster_with(world, config.clone()).await;
        let traffic = Traffic::start(&cluster);
        traffic.writes(200).await;
        for dead in [cluster.leader().unwrap(), 0] {
            let dead = if dead == 0 { *voters(&cluster.layout().placement).first().unwrap() } else { dead };
            world.kill(dead);
            let is_replaced = || {
                let placement = cluster.layout().placement.clone();
                let voters = voters(&placement);
                placement.shards_of(dead).count() == 0
                    && voters.len() == config.settings.voters_max
                    && !voters.contains(&dead)
            };
            cluster.wait_until("it is replaced", is_replaced).await;
            cluster.wait_ready().await;
            traffic.writes(50).await;
        }
        traffic.check().await;
    });
}

#[test]
fn every_founder_can_be_drained_onto_newcomers_without_a_failed_call() {
    for_each_seed(async |world| {
        let cluster = impatient_cluster(world, 3).await;
        let traffic = Traffic::start(&cluster);
        traffic.writes(200).await;
        for founder in 1..=3 {
            cluster.restart(founder + 3).await.unwrap();
            cluster.wait_ready().await;
            order(&cluster, PlacementOrder::Drain(founder)).await;
            cluster.wait_until("it has left", || cluster.layout().placement.member(founder).is_none()).await;
        }
        wait_for_rest(&cluster).await;
        assert_eq!(voters(&cluster.layout().placement), [4, 5, 6]);
        traffic.writes(20).await;
        assert_eq!(traffic.check().await, Failures::default());
    });
}

#[test]
fn the_last_replica_serves_throughout_its_move_and_is_kept_until_two_zones_have_synced() {
    with_a_shard_off_the_voters(async |world, mut config, [last, second, third]| {
        config.settings.query_time_max = Duration::from_secs(8);
        config.settings.copy_bytes_per_second = 10_000;
        let cluster = TestCluster::start_with(world, config).await;
        let traffic = Traffic::start(&cluster);
        traffic.writes(300).await;
        traffic.kill([second, third]).await;
        order(&cluster, PlacementOrder::Drain(last)).await;
        cluster.wait_until("it has left", || cluster.layout().placement.member(last).is_none()).await;
        sleep(Duration::from_secs(30)).await;
        assert_eq!(cluster.node(last).status().replicas.len(), 1);

        cluster.restart(second).await.unwrap();
        cluster.wait_until("it is deleted", || cluster.node(last).status().replicas.is_empty()).await;
        assert_eq!(traffic.check().await, Failures::default());
    });
}

/// The halves of the first try replay the spreading of hubs that they never saw coming.
#[test]
fn a_split_that_was_called_off_can_be_taken_up_again() {
    for_each_seed(async |world| {
        let mut config = TestConfig::new(6);
        config.settings.dead_after = Duration::from_secs(5);
        config.settings.log_retained_bytes = 64 << 20;
        let cluster = TestCluster::start_with(world, config).await;
        let traffic = Traffic::start(&cluster);
        let shard = cluster.layout().placement.shards()[1].id;
        traffic.writes(30).await;
        world.kill(4);
        order(&cluster, PlacementOrder::Split(shard)).await;
        cluster
            .wait_until("it has moved instead", || cluster.layout().placement.shards_of(4).count() == 0)
            .await;
        traffic.writes(300).await;
        assert_eq!(cluster.node(5).status().replicas.len(), 3, "the halves must still be there");

        order(&cluster, PlacementOrder::Split(shard)).await;
        cluster.wait_until("it has split", || cluster.layout().placement.shard(shard).is_none()).await;
        traffic.check().await;
    });
}

#[test]
fn the_log_keeps_what_the_halves_of_a_split_have_not_synced() {
    for_each_seed(async |world| {
        let mut config = TestConfig::new(6);
        (config.shards, config.settings.flush_interval) = (Some(2), Duration::from_secs(12));
        let cluster = TestCluster::start_with(world, config).await;
        let traffic = Traffic::start(&cluster);
        let shard = cluster.layout().placement.shards()[1].id;
        traffic.writes(30).await;
        // Without its third replica the split cannot end, and the log is trimmed behind the other two.
        traffic.kill([4]).await;
        order(&cluster, PlacementOrder::Split(shard)).await;
        sleep(Duration::from_secs(5)).await;
        for _ in 0..40 {
            sleep(Duration::from_secs(1)).await;
            for half in shard.halves().unwrap() {
                let replicas = [5, 6].into_iter().flat_map(|node| cluster.node(node).status().replicas);
                let synced = replicas.filter(|it| it.shard == half).map(|it| it.durable).min().unwrap();
                assert!(
                    cluster.node(5).log().follow(half, synced).next().await.is_ok(),
                    "{half} after {synced}"
                );
            }
        }
        assert!(cluster.node(5).log().follow(shard, 0).next().await.is_err(), "the log was never trimmed");
        traffic.check().await;
    });
}

#[test]
fn loads_that_overlap_without_end_do_not_starve_a_split() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 6).await;
        let traffic = Traffic::start(&cluster);
        let (node, shard) = (cluster.node(1), cluster.layout().placement.shards()[0].id);
        // Each is abandoned at once, and so stays open until it expires.
        let _loader = node.env().tasks.clone().spawn(async move {
            for token in 0.. {
                let deadline = Instant::now() + Duration::from_secs(5);
                let _ = node.log().append(Record::Load(LoadRecord::Open { token }), deadline).await;
                sleep(Duration::from_secs(2)).await;
            }
        });
        cluster.wait_until("loads overlap", || cluster.layout().loads.len() > 1).await;
        order(&cluster, PlacementOrder::Split(shard)).await;
        cluster.wait_until("it has split", || cluster.layout().placement.shard(shard).is_none()).await;
        cluster.wait_until("loads open again", || !cluster.layout().loads.is_empty()).await;
        assert_eq!(traffic.check().await, Failures::default());
    });
}

#[test]
fn shards_split_and_spread_as_nodes_join_without_a_failed_call() {
    for_each_seed(async |world| {
        let cluster = impatient_cluster(world, 6).await;
        let traffic = Traffic::start(&cluster);
        traffic.writes(200).await;
        for node in 7..=12 {
            cluster.restart(node).await.unwrap();
        }
        let is_shared = || (1..=12).all(|node| cluster.layout().placement.shards_of(node).count() > 0);
        cluster.wait_until("every node has a shard", is_shared).await;
        wait_for_rest(&cluster).await;
        assert_eq!(traffic.check().await, Failures::default());
    });
}

#[test]
fn a_single_node_grows_into_a_cluster_that_outlives_it() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start_with(world, TestConfig { zones: 3, ..TestConfig::new(1) }).await;
        let traffic = Traffic::start(&cluster);
        traffic.writes(200).await;
        cluster.restart(2).await.unwrap();
        cluster.restart(3).await.unwrap();
        cluster.wait_until("all three vote", || voters(&cluster.layout().placement).len() == 3).await;
        wait_for_rest(&cluster).await;
        cluster.wait_ready().await;
        world.kill(1);
        traffic.writes(20).await;
        traffic.check().await;
    });
}

/// Drains node 1 onto `heir`, and kills it.
async fn replace_the_first(cluster: &TestCluster, traffic: Traffic, heir: NodeId) {
    order(cluster, PlacementOrder::Drain(1)).await;
    cluster.wait_until("it has left", || cluster.layout().placement.member(1).is_none()).await;
    assert!(voters(&cluster.layout().placement).contains(&heir));
    cluster.world.kill(1);
    traffic.writes(20).await;
    traffic.check().await;
}

#[test]
fn the_only_voter_can_be_drained() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 1).await;
        let traffic = Traffic::start(&cluster);
        traffic.writes(100).await;
        cluster.restart(2).await.unwrap();
        cluster.wait_ready().await;
        replace_the_first(&cluster, traffic, 2).await;
    });
}

#[test]
fn one_of_two_voters_can_be_drained_only_once_a_third_zone_votes() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start_with(world, TestConfig { zones: 3, ..TestConfig::new(2) }).await;
        let traffic = Traffic::start(&cluster);
        traffic.writes(100).await;
        cluster.restart(4).await.unwrap();
        cluster.wait_ready().await;
        let refusal =
            cluster.node(2).order(&PlacementOrder::Drain(1), Instant::now() + Duration::from_secs(9)).await;
        assert!(refusal.unwrap_err().to_string().contains("third zone"));

        cluster.restart(3).await.unwrap();
        cluster.wait_until("it votes", || voters(&cluster.layout().placement).len() == 3).await;
        replace_the_first(&cluster, traffic, 4).await;
    });
}

#[test]
fn growing_shards_split_without_a_failed_call() {
    for_each_seed(async |world| {
        let mut config = TestConfig::new(3);
        config.settings.shard_bytes_max = 30_000;
        let cluster = TestCluster::start_with(world, config).await;
        let traffic = Traffic::start(&cluster);
        cluster.wait_until("it has split", || cluster.layout().placement.shards().len() >= 4).await;
        traffic.writes(50).await;
        assert_eq!(traffic.check().await, Failures::default());
    });
}

/// Orders and faults at random and overlapping. Disks are lost in one zone at a time, as the promise allows.
#[test]
fn moves_and_splits_survive_any_faults() {
    for_each_seed(async |world| {
        let cluster = impatient_cluster(world, 6).await;
        let traffic = Traffic::start(&cluster);
        let mut chaos = Chaos { cluster: cluster.replacing_lost_disks(), nodes: 6, images: Vec::new() };
        for _ in 0..5 {
            let doomed_zone = world.random().below(3) as NodeId;
            for _ in 0..12 {
                chaos.step(doomed_zone).await;
                sleep(world.random().duration(Duration::ZERO, Duration::from_secs(2))).await;
            }
            chaos.mend().await;
            traffic.writes(20).await;
        }
        wait_for_rest(&cluster).await;
        traffic.check().await;
    });
}

struct Chaos {
    cluster: TestCluster,
    nodes: NodeId,
    images: Vec<(NodeId, DiskImage)>,
}

impl Chaos {
    async fn step(&mut self, doomed_zone: NodeId) {
        let (cluster, world) = (self.cluster.clone(), self.cluster.world.clone());
        let (random, placement) = (world.random(), cluster.layout().placement.clone());
        let node = random.below(self.nodes.into()) as NodeId + 1;
        let action = random.below(14);
        tracing::info!(action, node, "chaos");
        match action {
            0 | 1 if placement.shards().len() < 8 => {
                self.try_order(PlacementOrder::Split(random.choose(placement.shards()).unwrap().id));
            }
            2 => self.try_order(PlacementOrder::Drain(node)),
            3 if self.nodes < 12 => {
                self.nodes += 1;
                cluster.launch(self.nodes).await.unwrap();
            }
            4 => world.crash(node),
            5 => world.pause(node),
            6 => world.isolate(node),
            7 => world.cut(node, random.below(self.nodes.into()) as NodeId + 1),
            8 => self.images.push((node, world.disk(node).image())),
            9 | 10 if node % 3 == doomed_zone => {
                world.crash(node);
                match self.images.iter().find(|(owner, _)| *owner == node) {
                    Some((_, image)) if action == 9 => world.disk(node).restore(image),
                    _ => world.disk(node).wipe(),
                }
                cluster.launch(node).await.unwrap();
            }
            11 => {
                world.heal();
                (1..=self.nodes).for_each(|node| world.resume(node));
            }
            _ => {
                world.crash(node);
                cluster.launch(node).await.unwrap();
            }
        }
    }

    /// In the background, since it may not get through.
    fn try_order(&self, order: PlacementOrder) {
        let Some(node) = self.cluster.world.random().choose(&self.cluster.running()).cloned() else { return };
        let (tasks, deadline) = (node.env().tasks.clone(), Instant::now() + Duration::from_secs(3));
        tasks.spawn(async move { node.order(&order, deadline).await }).detach();
    }

    async fn mend(&self) {
        let world = &self.cluster.world;
        world.heal();
        for node in 1..=self.nodes {
            world.resume(node);
            if !world.is_running(node) {
                self.cluster.launch(node).await.unwrap();
            }
        }
        self.cluster.wait_ready().await;
    }
}
