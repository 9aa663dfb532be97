//! Extra replicas of a busy shard, on running nodes.

use std::cell::Cell;
use std::time::Duration;

use hexad_log::{Outcome, Record};
use hexad_model::{Extra, Placement, Replica, Shard, ShardId};
use hexad_node::ReplicaState;
use hexad_node::testing::{TestCluster, TestConfig, count_rows};
use hexad_runtime::sim::{self, World};
use tokio::time::{Instant, sleep};

use crate::purge::deadline;

const NODES: u32 = 15;

async fn start(world: &World) -> TestCluster {
    let mut config = TestConfig::with_three_voters(NODES);
    config.settings.extra_replicas_from_ms = 1;
    config.settings.extra_replicas_from_waits_ms = 0;
    config.settings.demand_window = Duration::from_secs(1);
    config.settings.dead_after = Duration::from_secs(10);
    config.settings.query_time_max = Duration::from_secs(30);
    TestCluster::start_with(world, config).await
}

/// Runs `story` while all running nodes are asked about one subject, and must know of every write to it.
async fn amid_traffic(cluster: &TestCluster, story: impl Future<Output = ()>) {
    let is_over = Cell::new(false);
    let traffic = async {
        for written in (1..).take_while(|_| !is_over.get()) {
            let value = format!("^http://www.w3.org/2001/XMLSchema#integer {written}");
            let subject = ["<x:/popular".to_owned(), "<x:/p".to_owned(), value];
            cluster.insert(1, &[subject]).await.unwrap();
            for id in (1..=NODES).cycle().take(3 * NODES as usize) {
                let node = cluster.node(id);
                let (tasks, ask) =
                    (node.env().tasks.clone(), async move { count_rows(&node, "<popular> <p> []").await });
                tokio::select! {
                    biased;
                    () = async { while !tasks.is_shut_down() { sleep(Duration::from_millis(50)).await } } => {}
                    count = ask => assert_eq!(count, written),
                }
            }
            sleep(Duration::from_millis(100)).await;
        }
    };
    futures::join!(traffic, async {
        story.await;
        is_over.set(true);
    });
}

async fn ready_extras(cluster: &TestCluster) -> Vec<Extra> {
    let extras = || cluster.layout().placement.extras.clone();
    let are_ready = || extras().len() >= 6 && extras().iter().all(|it| it.is_ready);
    cluster.wait_until("the popular shard has extras", are_ready).await;
    sleep(Duration::from_secs(8)).await;
    extras()
}

#[test]
fn a_popular_key_is_spread_over_extras_which_go_when_nobody_asks() {
    sim::run(1, async |world| {
        let cluster = start(&world).await;
        let founding = cluster.layout().placement.clone();
        amid_traffic(&cluster, async {
            ready_extras(&cluster).await;
            let statuses = Vec::from_iter(cluster.running().iter().map(|node| node.status()));
            let work = Vec::from_iter(
                statuses.iter().map(|it| it.replicas.iter().map(|held| held.demand.recent).sum::<u32>()),
            );
            let mean = work.iter().sum::<u32>() / NODES;
            assert!(work.iter().all(|&it| it < 2 * mean), "{work:?}");
        })
        .await;
        cluster.wait_until("the extras are taken back", || cluster.layout().placement == founding).await;
        let holds_one = || cluster.running().iter().all(|node| node.status().replicas.len() == 1);
        let taken_back_at = Instant::now();
        cluster.wait_until("their files are deleted", holds_one).await;
        assert!(taken_back_at.elapsed() < cluster.config.settings.query_time_max / 2);
    });
}

#[test]
fn answers_stay_exact_while_extras_fail_and_one_replaces_a_dead_replica() {
    for seed in 1..=3 {
        sim::run(seed, async |world| {
            let cluster = start(&world).await;
            amid_traffic(&cluster, async {
                let extras = ready_extras(&cluster).await;
                let (shard, host) =
                    extras.iter().find(|it| it.node > 3).map(|it| (it.shard, it.node)).unwrap();
                world.kill(host);
                sleep(Duration::from_secs(3)).await;
                cluster.restart(host).await.unwrap();
                cluster.wait_ready().await;

                let extras = ready_extras(&cluster).await;
                let serving = || Vec::from_iter(cluster.layout().placement.shard(shard).unwrap().serving());
                let dead = serving().into_iter().max().unwrap();
                world.kill(dead);
                cluster.wait_until("the dead replica is replaced", || !serving().contains(&dead)).await;
                assert!(extras.iter().any(|it| it.shard == shard && serving().contains(&it.node)));
            })
            .await;
        });
    }
}

#[test]
fn a_retired_replica_keeps_its_long_grace_although_it_has_been_an_extra_since() {
    sim::run(1, async |world| {
        let mut config = TestConfig { shards: Some(1), ..TestConfig::with_three_voters(6) };
        config.settings.demand_window = Duration::from_secs(1);
        let cluster = TestCluster::start_with(&world, config).await;
        let founding = cluster.layout().placement.clone();
        let old = founding.shards()[0].serving().max().unwrap();
        let new =
            founding.members().iter().map(|it| it.id).find(|&it| it != old && it % 3 == old % 3).unwrap();
        let place = async |is_extra: bool| {
            let moved = founding.shards()[0].serving().map(|node| if node == old { new } else { node });
            let mut replicas = Vec::from_iter(moved.map(|node| Replica { node, serving: true }));
            replicas.extend(is_extra.then_some(Replica { node: old, serving: false }));
            let (layout, shard) = (cluster.layout(), ShardId::ALL);
            let mut placement =
                Placement::new(layout.placement.members().to_vec(), vec![Shard { id: shard, replicas }]);
            placement.copies = layout.placement.copies.clone();
            placement.extras.extend(is_extra.then_some(Extra {
                shard,
                node: old,
                per_mille: 0,
                is_ready: false,
            }));
            let record = Record::SetPlacement { layout_version: layout.version, placement: placement.into() };
            let outcome = cluster.node(1).log().append(record, deadline()).await;
            assert!(matches!(outcome, Ok(Outcome::Committed { .. })), "{outcome:?}");
        };
        let state = || cluster.node(old).status().replicas.first().map(|it| it.state);
        let is_retired = || state() == Some(ReplicaState::Retired);

        place(false).await;
        cluster.wait_until("it is retired", is_retired).await;
        sleep(Duration::from_secs(5)).await;
        place(true).await;
        cluster.wait_until("it is an extra", || !is_retired()).await;
        // Nobody asks, so it is taken back.
        cluster.wait_until("it is retired again", is_retired).await;
        sleep(Duration::from_secs(20)).await;
        assert!(is_retired());
        cluster.wait_until("it is deleted", || state().is_none()).await;
    });
}
