//! Replicas that a node has given up. They are kept for old queries, but not when no query can read them.

use std::time::Duration;

use hexad_log::{LoadOutcome, LoadRecord, LoadStep, Staged};
use hexad_model::{NodeId, Order};
use hexad_node::PlacementOrder;
use hexad_node::load::{Call, Upload};
use hexad_node::testing::{TestCluster, TestConfig};
use hexad_runtime::Pool;
use hexad_runtime::sim::World;
use hexad_store::RunWriter;
use tokio::time::{Instant, sleep};

use crate::traffic::{Failures, Traffic};
use crate::{for_each_seed, with_a_shard_off_the_voters};

fn leftover_files(world: &World, node: NodeId) -> Vec<String> {
    world.disk(node).files().into_iter().filter(|file| file.starts_with("shards/0000-4096")).collect()
}

/// A file of words is derived, so damage to it would leave the replica sound.
fn damage_a_leftover(world: &World) {
    let mut files = leftover_files(world, 1);
    files.retain(|file| !file.ends_with(".words"));
    assert!(world.disk(1).corrupt(world.random().choose(&files).unwrap()));
}

#[test]
fn a_replica_that_was_split_away_goes_early_if_it_is_damaged_or_its_node_restarts() {
    for_each_seed(async |world| {
        let mut config = TestConfig::new(3);
        config.settings.query_time_max = Duration::from_secs(600);
        let cluster = TestCluster::start_with(world, config).await;
        let traffic = Traffic::start(&cluster);
        traffic.writes(100).await;
        let split = PlacementOrder::Split(cluster.layout().placement.shards()[0].id);
        cluster.node(1).order(&split, Instant::now() + Duration::from_secs(30)).await.unwrap();
        cluster.wait_until("it has split", || cluster.layout().placement.shards().len() == 2).await;
        traffic.writes(50).await;
        assert_eq!(traffic.check().await, Failures::default());

        sleep(Duration::from_secs(10)).await;
        damage_a_leftover(world);
        cluster.wait_until("the damaged one has gone", || leftover_files(world, 1).is_empty()).await;
        cluster.restart(2).await.unwrap();
        cluster.wait_until("the restarted one has gone", || leftover_files(world, 2).is_empty()).await;
        assert!(!leftover_files(world, 3).is_empty(), "a query may still be reading it");
    });
}

/// The damaged folder stays until every shard of its zone has synced past it, and the others have no cause to.
#[test]
fn a_damaged_folder_goes_without_waiting_for_the_next_flush_of_the_other_shards() {
    for_each_seed(async |world| {
        let mut config = TestConfig::new(6);
        config.settings.flush_interval = Duration::from_secs(3600);
        let cluster = TestCluster::start_with(world, config).await;
        cluster.insert(1, &[["<s", "<p", "<o"]]).await.unwrap();
        world.kill(1);
        let manifest = world.disk(1).files().into_iter().find(|file| file.ends_with("/manifest")).unwrap();
        assert!(world.disk(1).corrupt(&manifest));
        cluster.restart(1).await.unwrap();
        cluster
            .wait_until("the damaged folder has gone", || !world.disk(1).files().contains(&manifest))
            .await;
    });
}

/// It cannot be rebuilt, and it cannot follow the log to where it was given up.
#[test]
fn a_replica_that_moved_away_while_it_was_too_far_behind_is_scrubbed_too() {
    for_each_seed(async |world| {
        let mut config = TestConfig { shards: Some(1), ..TestConfig::new(6) };
        config.settings.query_time_max = Duration::from_secs(600);
        config.settings.dead_after = Duration::from_secs(10);
        let cluster = TestCluster::start_with(world, config).await;
        let write = async |round: u32| {
            let triples: Vec<_> =
                (0..200).map(|it| [format!("<s{round}/{it}"), "<p".into(), "<o".into()]).collect();
            cluster.insert(2, &triples).await.unwrap();
        };
        write(0).await;
        sleep(Duration::from_secs(5)).await;
        world.isolate(1);
        for round in 1..30 {
            sleep(Duration::from_secs(1)).await;
            write(round).await;
        }
        assert_eq!(cluster.layout().placement.shards_of(1).count(), 0);
        // Without room, it cannot copy a peer in the moment before it hears of the move.
        world.disk(1).set_capacity(Some(world.disk(1).used_bytes()));
        world.heal();
        sleep(Duration::from_secs(20)).await;
        world.disk(1).set_capacity(None);
        damage_a_leftover(world);
        cluster.wait_until("the damaged one has gone", || leftover_files(world, 1).is_empty()).await;
    });
}

#[test]
fn staged_files_wait_for_a_lagging_replica_that_has_moved_away() {
    with_a_shard_off_the_voters(async |world, config, holders| {
        move_away_behind_a_load(world, config, holders, false).await;
    });
}

#[test]
fn staged_files_do_not_wait_for_a_replica_that_the_log_has_left_behind() {
    with_a_shard_off_the_voters(async |world, config, holders| {
        move_away_behind_a_load(world, config, holders, true).await;
    });
}

#[test]
fn staged_files_wait_for_a_lagging_voter_that_has_moved_away() {
    for_each_seed(async |world| move_away_behind_a_load(world, TestConfig::new(6), [4, 5, 6], false).await);
}

#[test]
fn staged_files_do_not_wait_for_a_voter_that_the_log_has_left_behind() {
    for_each_seed(async |world| move_away_behind_a_load(world, TestConfig::new(6), [4, 5, 6], true).await);
}

async fn move_away_behind_a_load(
    world: &World,
    mut config: TestConfig,
    [slow, peer, _]: [NodeId; 3],
    is_trimmed: bool,
) {
    config.settings.query_time_max = Duration::from_secs(600);
    if !is_trimmed {
        config.settings.log_retained_bytes = 64 << 20;
    }
    let cluster = TestCluster::start_with(world, config).await;
    let write = async |round: u32| {
        let triples: Vec<_> =
            (0..200).map(|it| [format!("<s{round}/{it}"), "<p".into(), format!("<o{it}")]).collect();
        cluster.insert(2, &triples).await.unwrap()
    };
    let (laggard, shard) = (cluster.node(slow), cluster.layout().placement.shards().last().unwrap().id);
    let opened = LoadRecord::Open { token: 1 }.answer(&laggard).await;
    let Ok(LoadOutcome::Done(load)) = opened else { panic!("{opened:?}") };
    let run = RunWriter::new(Vec::new(), Order::Spo).finish().unwrap();
    for node in [slow, peer] {
        let mut upload = Upload::begin(&cluster.node(node), load, shard, "run", 0).await.unwrap();
        upload.append(run.clone().into()).await.unwrap();
        upload.finish().await.unwrap();
    }

    // With no memory for memtables and no disk to flush them to, it stops at a write.
    let memory = &laggard.env().memory;
    world.disk(slow).fail_syncs(true);
    write(0).await;
    sleep(Duration::from_secs(1)).await;
    let hoard: Vec<_> = std::iter::from_fn(|| memory.try_reserve(Pool::Memtable, 1 << 10)).collect();
    let stuck_at = write(1).await;
    sleep(Duration::from_secs(1)).await;
    // A voter whose disk fails gets its feed late, and would otherwise get the load in the same batch as this write.
    cluster.wait_until("it has been sent the write", || laggard.log().known_commit() >= stuck_at).await;
    let step = async |step| LoadRecord::Step(load, step).answer(&cluster.node(2)).await.unwrap();
    step(LoadStep::PinHubs(Vec::new())).await;
    let outcome = step(LoadStep::Commit(vec![Staged {
        shard,
        files: vec!["run".into()],
        holders: vec![slow, peer],
        offered_after: load,
    }]))
    .await;
    let LoadOutcome::Committed(commit) = outcome else { panic!("{outcome:?}") };
    cluster
        .node(2)
        .order(&PlacementOrder::Drain(slow), Instant::now() + Duration::from_secs(30))
        .await
        .unwrap();
    cluster
        .wait_until("it has moved", || laggard.log().layout().placement.shards_of(slow).count() == 0)
        .await;
    for round in 2..30 {
        sleep(Duration::from_secs(1)).await;
        write(round).await;
    }

    let has_adopted = || laggard.replicas().applied(shard).unwrap() >= commit;
    let has_staged = || world.disk(slow).files().iter().any(|file| file.starts_with("loads/"));
    assert!(!has_adopted());
    world.disk(slow).fail_syncs(false);
    drop(hoard);
    cluster.wait_until("the staged files have gone", || !has_staged()).await;
    assert_eq!(has_adopted(), !is_trimmed);
}
