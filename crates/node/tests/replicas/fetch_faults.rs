//! Loads that each leave a replica out, while nodes lose power, freeze and are drained.

use std::collections::BTreeSet;
use std::time::Duration;

use hexad_log::{LoadOutcome, LoadRecord, LoadStep, Staged};
use hexad_model::{Commit, Id, NodeId, Order, Result, ShardId};
use hexad_node::PlacementOrder;
use hexad_node::load::{Call, Upload};
use hexad_node::testing::{TestCluster, TestConfig};
use hexad_store::RunWriter;
use tokio::time::{Instant, sleep};

use crate::for_each_seed;
use crate::lagging_zone::forgetful;
use crate::two_zones::zones_that_recover;

const SECOND: Duration = Duration::from_secs(1);
const SHARD: ShardId = ShardId::ALL;
const ROUNDS: usize = 25;

/// The ids of the subject, the predicate, the object and the graph.
type Quads = BTreeSet<[Id; 4]>;

/// Sends a load to all replicas but one, through `entry`. It may replace its graph, or be aborted. If it commits,
/// `expected` follows.
async fn load(cluster: &TestCluster, entry: NodeId, expected: &mut Quads) -> Result<Option<Commit>> {
    let (node, random) = (cluster.node(entry), cluster.world.random());
    let LoadOutcome::Done(load) = LoadRecord::Open { token: random.u64() }.answer(&node).await? else {
        return Ok(None);
    };
    let graph = Id(1 + random.below(2));
    let quads: Quads = (1..300).map(|it| [Id(load), Id(it), Id(1 + random.below(1 << 40)), graph]).collect();
    let layout = node.log().layout();
    let mut holders = Vec::from_iter(layout.placement.shards()[0].replicas.iter().map(|it| it.node));
    let behind =
        holders.iter().position(|&it| cluster.node(it).status().replicas.iter().any(|it| it.is_marked));
    holders.remove(behind.unwrap_or(random.below(holders.len() as u64) as usize));
    // Two files of one ordering, so that the loss of either shows.
    for (name, parity) in [("even", 0), ("odd", 1)] {
        let mut run = RunWriter::new(Vec::new(), Order::Spo);
        quads.iter().filter(|quad| quad[1].0 % 2 == parity).try_for_each(|&quad| run.push(quad))?;
        let run = run.finish()?;
        for &holder in &holders {
            let mut upload = Upload::begin(&cluster.node(holder), load, SHARD, name, 0).await?;
            upload.append(run.clone().into()).await?;
            upload.finish().await?;
        }
    }
    let step = async |step| LoadRecord::Step(load, step).answer(&node).await;
    step(LoadStep::PinHubs(Vec::new())).await?;
    let replaces = random.below(4) == 0;
    if replaces {
        step(LoadStep::ClearAtCommit(graph)).await?;
    }
    if random.below(6) > 0 {
        let files = vec!["even".into(), "odd".into()];
        let _ =
            step(LoadStep::Commit(vec![Staged { shard: SHARD, files, holders, offered_after: load }])).await;
    }
    // This also tells how a commit has ended whose answer was lost.
    loop {
        match step(LoadStep::Abort).await {
            Ok(LoadOutcome::Committed(commit)) => {
                expected.retain(|quad| !replaces || quad[3] != graph);
                expected.extend(quads);
                return Ok(Some(commit));
            }
            Ok(_) => return Ok(None),
            Err(_) => sleep(SECOND).await,
        }
    }
}

async fn strike(cluster: &TestCluster, victim: NodeId) {
    let (world, random) = (&cluster.world, cluster.world.random());
    match random.below(5) {
        0 | 1 => {
            world.disk(victim).stop_process_after(random.below(25));
            sleep(4 * SECOND).await;
            if random.below(3) == 0 {
                world.kill(victim)
            } else {
                world.crash(victim)
            }
            cluster.restart(victim).await.unwrap();
        }
        2 => {
            sleep(random.duration(Duration::ZERO, 2 * SECOND)).await;
            world.pause(victim);
            sleep(random.duration(SECOND, 5 * SECOND)).await;
            world.resume(victim);
        }
        _ => {}
    }
    sleep(random.duration(SECOND, 4 * SECOND)).await;
}

/// Gives the quads that the loads have left, and the last one's commit.
async fn load_under_faults(cluster: &TestCluster) -> (Quads, Commit) {
    let (random, mut expected, mut commits) = (cluster.world.random(), Quads::new(), Vec::new());
    let drain_round = random.below(2 * ROUNDS as u64) as usize;
    for round in 0..ROUNDS {
        commits.extend(load(cluster, 1 + random.below(3) as NodeId, &mut expected).await.ok().flatten());
        let layout = cluster.layout();
        let victim = random.choose(&layout.placement.shards()[0].replicas).unwrap().node;
        if round == drain_round {
            let _ = cluster.node(1).order(&PlacementOrder::Drain(victim), Instant::now() + 5 * SECOND).await;
        }
        strike(cluster, victim).await;
    }
    assert!(commits.len() >= 3, "only {} loads have committed", commits.len());
    (expected, commits[commits.len() - 1])
}

fn config() -> TestConfig {
    let mut config = forgetful(TestConfig { shards: Some(1), ..TestConfig::with_three_voters(6) });
    config.settings.copy_bytes_per_second = 1500;
    config.settings.load_timeout = 20 * SECOND;
    config
}

#[test]
fn every_replica_ends_with_exactly_the_loads_that_committed_and_no_staged_file() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start_with(world, config()).await;
        let (expected, commit) = load_under_faults(&cluster).await;
        let has_staged = |node| world.disk(node).files().iter().any(|file| file.starts_with("loads/"));
        cluster.wait_until("no file is staged", || !(1..=6).any(has_staged)).await;
        cluster.wait_ready().await;
        for node in cluster.layout().placement.shards()[0].serving() {
            let snapshot = cluster.node(node).replicas().latest_snapshot(SHARD, commit).await.unwrap();
            let quads = snapshot.quads_after(None, 1 << 20).unwrap();
            let quads =
                Vec::from_iter(quads.iter().map(|it| [it.subject, it.predicate, it.object, it.graph]));
            assert!(
                quads.iter().eq(&expected),
                "node {node} has {} of {} quads",
                quads.len(),
                expected.len()
            );
        }
    });
}

#[test]
fn two_zones_can_each_recover_the_last_acknowledged_write() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start_with(world, config()).await;
        load_under_faults(&cluster).await;
        let commit = loop {
            if let Ok(commit) = cluster.insert(1, &[["<a", "<p", "<b"]]).await {
                break commit;
            }
        };
        assert!(zones_that_recover(&cluster, commit).len() >= 2);
    });
}
