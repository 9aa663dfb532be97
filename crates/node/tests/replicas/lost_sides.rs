//! Recoveries from a zone in which a replica has lost all three orderings of a side.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use hexad_log::{LoadOutcome, LoadRecord, LoadStep, Staged};
use hexad_model::{Commit, GraphTarget, Id, NodeId, Order, Quad, Side, TermList, TermRef};
use hexad_node::WriteRequest;
use hexad_node::load::{Call, Upload};
use hexad_node::recovery::{Plan, inspect, inspect_beside};
use hexad_node::testing::{TestCluster, TestConfig};
use hexad_runtime::Disk;
use hexad_runtime::sim::World;
use hexad_store::RunWriter;
use tokio::time::{Instant, sleep};

use crate::audit::{Triple, read_graph};
use crate::damage::{cluster_at_rest, runs_of};
use crate::for_each_seed;
use crate::lagging_zone::{forgetful, reports, start_and_read, try_recover_beside, write, written};
use crate::lost_runs::adopt_a_term;
use crate::recovery::triples;
use crate::two_zones::load_on;

fn lose_side(world: &World, node: NodeId, side: Side) {
    let runs = side.orders().into_iter().flat_map(|order| runs_of(world, node, Some(order)));
    runs.for_each(|run| _ = world.disk(node).edit(run, Vec::clear));
}

#[test]
fn a_lost_side_of_the_only_shard_is_built_again_from_the_other() {
    for side in Side::BOTH {
        for_each_seed(async |world| {
            let (cluster, mut graph) = cluster_at_rest(world).await;
            cluster.insert(1, &triples("late")).await.unwrap();
            graph.extend(triples("late"));
            sleep(Duration::from_millis(100)).await;
            (1..=3).for_each(|node| world.kill(node));
            lose_side(world, 1, side);
            assert!(try_recover_beside(&cluster, &[1]) && start_and_read(&cluster, &[1]).await == graph);
        });
    }
}

/// Six nodes with a hub and a trimmed log, whose power is cut while their stores have synced different commits.
async fn stopped_cluster(world: &World) -> (TestCluster, BTreeSet<Triple>) {
    let cluster = TestCluster::start_with(world, TestConfig::with_three_voters(6)).await;
    let members = (0..200).map(|number| [format!("<member{number}"), "<in".into(), "<hub".into()]);
    let mut graph = BTreeSet::from_iter(members);
    cluster.insert(1, &Vec::from_iter(graph.iter().cloned())).await.unwrap();
    write(&cluster, 0..60).await;
    assert!(cluster.layout().hubs.iter().any(|(_, hub)| hub.spread_from.is_some()));
    let rounds = 61 + world.random().below(10) as u32;
    for round in 60..rounds {
        cluster.insert(1, &Vec::from_iter(written(round..round + 1))).await.unwrap();
        sleep(Duration::from_millis(300)).await;
    }
    graph.extend(written(0..rounds));
    (1..=6).for_each(|node| world.crash(node));
    (cluster, graph)
}

#[test]
fn a_lost_side_is_built_again_from_the_other_side_of_all_shards() {
    for side in Side::BOTH {
        for losers in [&[1][..], &[1, 4]] {
            for_each_seed(async |world| {
                let (cluster, graph) = stopped_cluster(world).await;
                losers.iter().for_each(|&node| lose_side(world, node, side));
                assert!(
                    try_recover_beside(&cluster, &[1, 4]) && start_and_read(&cluster, &[1, 4]).await == graph
                );
            });
        }
    }
}

/// Node 4 is no voter, so nothing in its folder says which objects are hubs.
#[test]
fn a_lost_object_side_is_built_again_without_a_layout() {
    for_each_seed(async |world| {
        let (cluster, graph) = stopped_cluster(world).await;
        lose_side(world, 4, Side::Object);
        world.disk(4).edit("log/layout", Vec::clear);
        assert!(try_recover_beside(&cluster, &[1, 4]), "the recovery is refused");
        assert!(start_and_read(&cluster, &[1, 4]).await == graph);
    });
}

/// Some quads have their subject in the one shard and their object in the other.
#[test]
fn lost_sides_are_not_built_again_if_some_quads_are_nowhere() {
    for_each_seed(async |world| {
        let (cluster, _) = stopped_cluster(world).await;
        lose_side(world, 1, Side::Subject);
        lose_side(world, 4, Side::Object);
        assert!(!try_recover_beside(&cluster, &[1, 4]));
    });
}

/// Six nodes whose power is cut while a hub spreads. It has done so for longer than their logs reach back. Also gives their last commit.
async fn stopped_while_a_hub_spreads(world: &World) -> (TestCluster, BTreeSet<Triple>, Commit) {
    let cluster = TestCluster::start_with(world, TestConfig::with_three_voters(6)).await;
    let (graph, last) = stop_while_a_hub_spreads(&cluster).await;
    (cluster, graph, last)
}

async fn stop_while_a_hub_spreads(cluster: &TestCluster) -> (BTreeSet<Triple>, Commit) {
    let (world, shard) = (&cluster.world, cluster.layout().placement.shards()[1].id);
    let mut names = (0..).map(|number| format!("<hub{number}"));
    let hub = names.find(|name| shard.contains(TermRef::from_encoded(name).hashed_bucket())).unwrap();
    let members = (0..200).map(|number| [format!("<member{number}"), "<in".into(), hub.clone()]);
    let mut graph = BTreeSet::from_iter(members);
    cluster.insert(1, &Vec::from_iter(graph.iter().cloned())).await.unwrap();
    let is_spreading = || cluster.layout().hubs.iter().any(|(_, hub)| hub.spread_from.is_none());
    while !is_spreading() {
        sleep(Duration::from_micros(200)).await;
    }
    // It is this node's turn to move the hub's entries.
    world.disk(6).starve(true);
    // New entries go to their subjects, so the hub has some in either place.
    let later = (200..300).map(|number| [format!("<member{number}"), "<in".into(), hub.clone()]);
    cluster.insert(1, &Vec::from_iter(later.clone())).await.unwrap();
    write(cluster, 0..60).await;
    graph.extend(later.chain(written(0..60)));
    let last = cluster.node(1).log().read_commit().await.unwrap().commit;
    assert!(is_spreading());
    (1..=6).for_each(|node| world.crash(node));
    (graph, last)
}

async fn read_at(cluster: &TestCluster, at: Commit) -> BTreeSet<Triple> {
    let (layout, mut snapshots) = (cluster.layout(), Vec::new());
    for shard in layout.placement.shards() {
        let holder = cluster.node(shard.serving().next().unwrap());
        snapshots.push(holder.replicas().snapshot(shard.id, at).await.unwrap());
    }
    read_graph(&layout, at, &snapshots).unwrap()
}

#[test]
fn a_lost_side_is_built_again_although_a_hub_spreads() {
    for (side, losers) in [(Side::Subject, &[1, 4][..]), (Side::Object, &[1]), (Side::Object, &[4])] {
        for_each_seed(async |world| {
            let (cluster, graph, last) = stopped_while_a_hub_spreads(world).await;
            losers.iter().for_each(|&node| lose_side(world, node, side));
            assert!(try_recover_beside(&cluster, &[1, 4]), "the recovery is refused");
            assert!(start_and_read(&cluster, &[1, 4]).await == graph);

            // Once the hub has spread, it no longer shows if an entry was in both places.
            assert!(read_at(&cluster, last).await == graph);
        });
    }
}

/// Nothing is left to say which of the hub's entries had moved, but the subject sides hold every quad.
#[test]
fn two_lost_object_sides_are_built_again_although_a_hub_spreads() {
    for_each_seed(async |world| {
        let (cluster, graph, _) = stopped_while_a_hub_spreads(world).await;
        [1, 4].into_iter().for_each(|node| lose_side(world, node, Side::Object));
        assert!(try_recover_beside(&cluster, &[1, 4]), "the recovery is refused");
        assert!(start_and_read(&cluster, &[1, 4]).await == graph);
    });
}

/// The other shard is kept from a sound replica on another machine, which has the hub's entries where they really were.
#[test]
fn a_hub_whose_places_one_store_has_lost_is_exact_beside_a_sound_replica() {
    for (damaged, neighbour, sound) in [(1, 4, 5), (4, 1, 2)] {
        for_each_seed(async |world| {
            let (cluster, graph, last) = stopped_while_a_hub_spreads(world).await;
            [1, 4].into_iter().for_each(|node| lose_side(world, node, Side::Object));
            let [env, other] = [damaged, sound].map(|node| world.start(node));
            let mut at_hand = vec![world.start(neighbour).disk];
            let report = inspect_beside(&env, &at_hand).unwrap().unwrap();
            let reports = [report, inspect(&other).unwrap().unwrap()];
            let plan = Plan::new(&reports).unwrap();
            assert!(plan.keeps_everything());
            plan.apply_with_logs(&other, &reports[1], &[env.disk.read_only()]).unwrap();
            // The repair is the one that was reported, whether or not the sound replica is at hand.
            at_hand.push(other.disk.clone());
            plan.apply_with_logs(&env, &reports[0], &at_hand).unwrap();
            at_hand[1] = copy_of_log(world, sound);
            plan.apply_with_logs(&env, &reports[0], &at_hand).unwrap();

            assert!(start_and_read(&cluster, &[damaged, sound]).await == graph);
            assert!(read_at(&cluster, last).await == graph);
        });
    }
}

/// A folder that holds only the log that `node` had before its recovery.
fn copy_of_log(world: &World, node: NodeId) -> Disk {
    world.disk(7).restore(&world.disk(node).image());
    let copy = world.start(7).disk.within("before-recovery/1");
    copy.remove_dir("shards").unwrap();
    copy
}

/// The log has never been trimmed, and would put the hub's entries back where they were before the recovery.
#[test]
fn a_shard_is_not_built_again_from_the_log_across_a_recovery_that_spread_a_hub() {
    for_each_seed(async |world| {
        let mut config = forgetful(TestConfig::with_three_voters(6));
        config.settings.log_retained_bytes = 64 << 20;
        let cluster = TestCluster::start_with(world, config).await;
        // With a load in it, the hub's shard cannot be had from the log.
        let [first, second] = [0, 1].map(|index| cluster.layout().placement.shards()[index].clone());
        load_on(&cluster, second.id, second.serving().collect()).await.unwrap();
        let (graph, _) = stop_while_a_hub_spreads(&cluster).await;
        [1, 4].into_iter().for_each(|node| lose_side(world, node, Side::Object));
        assert!(try_recover_beside(&cluster, &[1, 4]), "the recovery is refused");
        assert!(start_and_read(&cluster, &[1, 4]).await == graph);

        [1, 4].into_iter().for_each(|node| world.kill(node));
        world.start(1).disk.remove_dir("shards").unwrap();
        try_join_all([1, 4].map(|node| cluster.restart(node))).await.unwrap();
        sleep(Duration::from_secs(40)).await;
        let at = cluster.node(1).log().read_commit().await.unwrap().commit;
        assert!(cluster.node(1).replicas().snapshot(first.id, at).await.is_err());
    });
}

/// Node 1's store could not replay the load, whose file is gone, if it went back to where node 4 stopped.
#[test]
fn a_lost_side_is_built_again_although_another_shard_lags_behind_an_aborted_load() {
    for side in Side::BOTH {
        for_each_seed(async |world| {
            let cluster = TestCluster::start_with(world, TestConfig::with_three_voters(6)).await;
            write(&cluster, 0..60).await;
            world.crash(4);
            let (load, _) = adopt_a_term(&cluster).await;
            LoadRecord::Step(load, LoadStep::Abort).answer(&cluster.node(1)).await.unwrap();
            write(&cluster, 60..65).await;
            let is_staged = || world.disk(1).files().iter().any(|file| file.starts_with("loads/"));
            cluster.wait_until("the load's file is removed", || !is_staged()).await;
            [1, 2, 3, 5, 6].into_iter().for_each(|node| world.kill(node));
            assert!(Plan::new(&reports(&cluster, &[1, 4]).unwrap()).unwrap().keeps_everything());
            lose_side(world, 1, side);
            assert!(try_recover_beside(&cluster, &[1, 4]), "the recovery is refused");
            assert!(start_and_read(&cluster, &[1, 4]).await == written(0..65));
        });
    }
}

/// Stages `triples`, whose terms exist, on every replica. Gives the step that commits them.
async fn stage(cluster: &TestCluster, triples: &[Triple]) -> LoadRecord {
    let (node, mut terms) = (cluster.node(1), TermList::default());
    triples.iter().flatten().for_each(|term| terms.push(TermRef::from_encoded(term)));
    let at = node.log().read_commit().await.unwrap().commit;
    let ids = node.look_up(&terms, at, Instant::now() + Duration::from_secs(30)).await.unwrap();
    let quads = Vec::from_iter(ids.chunks(3).map(|ids| {
        let [subject, predicate, object] = [0, 1, 2].map(|place| ids[place].unwrap());
        Quad { subject, predicate, object, graph: Id::DEFAULT_GRAPH }
    }));
    let Ok(LoadOutcome::Done(load)) = LoadRecord::Open { token: 1 }.answer(&node).await else { panic!() };
    let mut staged = Vec::new();
    for shard in cluster.layout().placement.shards() {
        let (holders, files) =
            (Vec::from_iter(shard.serving()), Order::ALL.map(|it| format!("run{}", it as u8)));
        for (order, name) in Order::ALL.into_iter().zip(&files) {
            let end = |quad: &Quad| if order.side() == Side::Subject { quad.subject } else { quad.object };
            let own = quads.iter().filter(|quad| shard.id.contains(end(quad).bucket()));
            let mut run = RunWriter::new(Vec::new(), order);
            BTreeSet::from_iter(own.map(|&quad| order.key(quad)))
                .into_iter()
                .for_each(|key| run.push(key).unwrap());
            let run = run.finish().unwrap();
            for &holder in &holders {
                let mut upload = Upload::begin(&cluster.node(holder), load, shard.id, name, 0).await.unwrap();
                upload.append(run.clone().into()).await.unwrap();
                upload.finish().await.unwrap();
            }
        }
        staged.push(Staged { shard: shard.id, files: files.into(), holders, offered_after: load });
    }
    LoadRecord::Step(load, LoadStep::PinHubs(Vec::new())).answer(&node).await.unwrap();
    LoadRecord::Step(load, LoadStep::Commit(staged))
}

/// Node 4 stops before a load, deletions and perhaps a clear. Only it still has its files of that load.
async fn stopped_behind_a_load(world: &World, clears: bool) -> (TestCluster, BTreeSet<Triple>) {
    let cluster = TestCluster::start_with(world, TestConfig::with_three_voters(6)).await;
    write(&cluster, 0..60).await;
    let loaded = Vec::from_iter(written(0..5).into_iter().map(|[s, p, o]| [o, p, s]));
    let commit = stage(&cluster, &loaded).await;
    let mut graph = written(0..60);
    world.crash(4);
    if clears {
        let mut request = WriteRequest::new(Instant::now() + Duration::from_secs(30));
        request.clears.push(GraphTarget::One(Id::DEFAULT_GRAPH));
        cluster.node(1).write(request).await.unwrap();
        graph.clear();
    }
    assert!(matches!(commit.answer(&cluster.node(1)).await, Ok(LoadOutcome::Committed(_))));
    graph.extend(loaded);
    let deletes = Vec::from_iter(graph.extract_if(.., |_| world.random().chance(0.2)));
    cluster.change(1, &deletes, &[]).await.unwrap();
    write(&cluster, 60..65).await;
    graph.extend(written(60..65));
    [1, 2, 3, 5, 6].into_iter().for_each(|node| world.kill(node));
    world.start(1).disk.remove_dir("loads").unwrap();
    (cluster, graph)
}

#[test]
fn a_lost_side_gets_the_loads_deletions_and_clears_that_another_shard_has_missed() {
    for (side, clears) in Side::BOTH.into_iter().flat_map(|side| [(side, false), (side, true)]) {
        for_each_seed(async |world| {
            let (cluster, graph) = stopped_behind_a_load(world, clears).await;
            lose_side(world, 1, side);
            assert!(try_recover_beside(&cluster, &[1, 4]), "the recovery is refused");
            assert!(start_and_read(&cluster, &[1, 4]).await == graph);
        });
    }
}

/// Node 4's report is written before its files are damaged, so the plan alone would not notice.
#[test]
fn a_lost_side_is_not_taken_from_a_shard_that_cannot_replay_a_load() {
    for_each_seed(async |world| {
        let (cluster, _) = stopped_behind_a_load(world, false).await;
        let lagging = reports(&cluster, &[4]).unwrap().remove(0);
        lose_side(world, 1, Side::Subject);
        let staged = world.disk(4).files().into_iter().filter(|file| file.starts_with("loads/"));
        staged.for_each(|file| _ = world.disk(4).edit(file, |bytes| bytes[0] ^= 1));
        let damaged = inspect_beside(&world.start(1), &[world.start(4).disk]).unwrap().unwrap();
        assert!(!Plan::new(&[damaged, lagging]).is_ok_and(|plan| plan.keeps_everything()));
    });
}

/// A folder that `--log-from` names need not say whose it is. Only the Raft terms tell, since each cluster draws its own.
#[test]
fn a_lost_side_is_not_built_from_the_stores_of_another_cluster() {
    for_each_seed(async |world| {
        let found_and_write = async |rounds| {
            (1..=6).for_each(|node| world.disk(node).wipe());
            let mut config = TestConfig::with_three_voters(6);
            config.settings.log_retained_bytes = 64 << 20;
            write(&TestCluster::start_with(world, config).await, rounds).await;
            (1..=6).for_each(|node| world.crash(node));
        };
        found_and_write(100..110).await;
        let strange = world.disk(4).image();
        found_and_write(0..10).await;
        world.disk(5).restore(&strange);
        lose_side(world, 1, Side::Subject);

        let repairs_beside = |node| {
            let report = inspect_beside(&world.start(1), &[world.start(node).disk]).unwrap().unwrap();
            report.repairable_damage().count()
        };
        assert_eq!((repairs_beside(4), repairs_beside(5)), (1, 0));
    });
}
