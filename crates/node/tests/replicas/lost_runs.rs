//! Recoveries from replicas that have lost whole runs of the dictionary.

use std::collections::BTreeSet;

use hexad_log::{LoadId, LoadOutcome, LoadRecord, LoadStep, ShardCounters, Staged};
use hexad_model::{Id, NodeId, Term, TermKind};
use hexad_node::load::{Call, Upload};
use hexad_node::recovery::{Plan, inspect_beside};
use hexad_node::testing::TestCluster;
use hexad_runtime::sim::World;
use hexad_store::DictionaryWriter;

use crate::audit::Triple;
use crate::damage::{cluster_at_rest, cluster_with_a_long_log, cluster_with_whole_runs, runs_of};
use crate::for_each_seed;
use crate::lagging_zone::{start_and_read, write, written};
use crate::two_zones::load_on;

fn destroy(world: &World, node: NodeId, runs: &[String]) {
    runs.iter().for_each(|run| _ = world.disk(node).edit(run, Vec::clear));
}

/// Writes until node 1's dictionary has several runs, and cuts the power. Gives the number of rounds.
async fn write_several_runs(cluster: &TestCluster) -> u32 {
    write(cluster, 0..20).await;
    let mut rounds = 20;
    while runs_of(&cluster.world, 1, None).len() < 3 {
        write(cluster, rounds..rounds + 1).await;
        rounds += 1;
    }
    (1..=3).for_each(|node| cluster.world.crash(node));
    rounds
}

/// The graph after a recovery from node 1 with the files of `lenders` at hand, unless that is refused or needs `--roll-back`.
async fn recovered(cluster: &TestCluster, lenders: &[NodeId]) -> Option<BTreeSet<Triple>> {
    let at_hand = Vec::from_iter(lenders.iter().map(|&node| cluster.world.start(node).disk.read_only()));
    let env = cluster.world.start(1);
    let report = inspect_beside(&env, &at_hand).unwrap().unwrap();
    let plan = Plan::new(std::slice::from_ref(&report)).ok().filter(Plan::keeps_everything)?;
    plan.apply_with_logs(&env, &report, &at_hand).unwrap();
    Some(start_and_read(cluster, &[1]).await)
}

/// A load has gone around the log, so the shard cannot be built again from that alone.
#[test]
fn several_lost_runs_are_written_again_if_the_log_has_their_terms() {
    for kept in [None, Some(0), Some(1)] {
        for_each_seed(async |world| {
            let cluster = cluster_with_a_long_log(world).await;
            load_on(&cluster, cluster.layout().placement.shards()[0].id, vec![1, 2, 3]).await.unwrap();
            let rounds = write_several_runs(&cluster).await;
            let mut runs = runs_of(world, 1, None);
            kept.into_iter().for_each(|kept| _ = runs.remove(kept));
            destroy(world, 1, &runs);
            assert!(recovered(&cluster, &[]).await == Some(written(0..rounds)));
        });
    }
}

#[test]
fn lost_runs_are_not_written_again_if_some_of_their_terms_are_nowhere() {
    for_each_seed(async |world| {
        let (cluster, _) = cluster_at_rest(world).await;
        write_several_runs(&cluster).await;
        destroy(world, 1, &runs_of(world, 1, None));
        assert!(recovered(&cluster, &[]).await.is_none());
    });
}

/// Cuts the power once node 2 has node 1's terms only among later ones. Node 2 loses its newest run.
async fn leave_node_1_behind(cluster: &TestCluster) {
    let world = &cluster.world;
    world.crash(1);
    let (old, mut rounds) = (BTreeSet::from_iter(runs_of(world, 2, None)), 0);
    let is_rewritten = |runs: Vec<String>| runs.len() > 1 && runs.iter().all(|run| !old.contains(run));
    while !is_rewritten(runs_of(world, 2, None)) {
        write(cluster, rounds..rounds + 5).await;
        rounds += 5;
    }
    (2..=3).for_each(|node| world.crash(node));
    destroy(world, 2, &[runs_of(world, 2, None).pop().unwrap()]);
}

/// Node 1 loses its oldest run, or all.
#[test]
fn a_lost_run_is_written_again_from_a_replica_that_is_ahead() {
    for lost in [1, usize::MAX] {
        for_each_seed(async |world| {
            let (cluster, graph) = cluster_with_whole_runs(world).await;
            leave_node_1_behind(&cluster).await;
            destroy(world, 1, &Vec::from_iter(runs_of(world, 1, None).into_iter().take(lost)));
            assert!(recovered(&cluster, &[]).await.is_none());
            assert!(recovered(&cluster, &[2]).await == Some(graph));
        });
    }
}

/// The load's id has no term, which looks the same as if that were lost.
async fn abort_a_load(cluster: &TestCluster) {
    let (node, shard) = (cluster.node(1), cluster.layout().placement.shards()[0].id);
    let Ok(LoadOutcome::Done(load)) = LoadRecord::Open { token: 1 }.answer(&node).await else { panic!() };
    let one_id = ShardCounters::new(shard, |_, bucket| u64::from(bucket == 0));
    for step in [LoadStep::StartTerms(shard), LoadStep::ReserveIds(one_id), LoadStep::Abort] {
        LoadRecord::Step(load, step).answer(&node).await.unwrap();
    }
}

#[test]
fn several_lost_runs_are_written_again_although_a_load_was_aborted() {
    for kept in [None, Some(0), Some(1), Some(2)] {
        for_each_seed(async |world| {
            let cluster = cluster_with_a_long_log(world).await;
            load_on(&cluster, cluster.layout().placement.shards()[0].id, vec![1, 2, 3]).await.unwrap();
            abort_a_load(&cluster).await;
            let rounds = write_several_runs(&cluster).await;
            let mut runs = runs_of(world, 1, None);
            kept.into_iter().for_each(|kept| _ = runs.remove(kept));
            destroy(world, 1, &runs);
            assert!(recovered(&cluster, &[]).await.expect("the replica is not used") == written(0..rounds));
        });
    }
}

/// The log has the terms of the newest runs, but not all those of the oldest.
#[test]
fn checksums_of_newer_runs_do_not_vouch_for_the_oldest() {
    for_each_seed(async |world| {
        let (cluster, _) = cluster_at_rest(world).await;
        abort_a_load(&cluster).await;
        write_several_runs(&cluster).await;
        destroy(world, 1, &runs_of(world, 1, None));
        assert!(recovered(&cluster, &[]).await.is_none());
    });
}

/// Only node 2 has the older terms, in other runs and among later ones.
#[test]
fn lost_runs_are_written_again_from_a_replica_that_is_ahead_although_a_load_was_aborted() {
    for_each_seed(async |world| {
        let (cluster, _) = cluster_with_whole_runs(world).await;
        abort_a_load(&cluster).await;
        write(&cluster, 1000..1020).await;
        let mut rounds = 1020;
        while runs_of(world, 1, None).len() < 3 {
            write(&cluster, rounds..rounds + 1).await;
            rounds += 1;
        }
        leave_node_1_behind(&cluster).await;
        destroy(world, 1, &runs_of(world, 1, None));
        recovered(&cluster, &[2]).await.expect("the replica is not used");
    });
}

/// Opens a load, and has the first shard adopt a term of it. Gives the load and its file.
pub async fn adopt_a_term(cluster: &TestCluster) -> (LoadId, Vec<u8>) {
    let (node, shard) = (cluster.node(1), cluster.layout().placement.shards()[0].id);
    let mut terms = (0..).map(|number| Term::iri(&format!("urn:loaded{number}")));
    let term = terms.find(|term| shard.contains(term.as_ref().hashed_bucket())).unwrap();
    let Ok(LoadOutcome::Done(load)) = LoadRecord::Open { token: 1 }.answer(&node).await else { panic!() };
    let step = async |step| LoadRecord::Step(load, step).answer(&node).await.unwrap();
    step(LoadStep::StartTerms(shard)).await;
    step(LoadStep::ReserveIds(ShardCounters::new(shard, |_, _| 1))).await;
    let mut writer = DictionaryWriter::new(Vec::new());
    writer.push(Id::stored(TermKind::Iri, term.as_ref().hashed_bucket(), 0), term.as_ref()).unwrap();
    let file = writer.finish().unwrap();
    for holder in (1..=3).map(|node| cluster.node(node)) {
        let mut upload = Upload::begin(&holder, load, shard, "terms", 0).await.unwrap();
        upload.append(file.clone().into()).await.unwrap();
        upload.finish().await.unwrap();
    }
    let staged = Staged { shard, files: vec!["terms".into()], holders: vec![1, 2, 3], offered_after: load };
    assert!(matches!(step(LoadStep::AdoptTerms(staged)).await, LoadOutcome::Adopted { .. }));
    (load, file)
}

/// The load is still open, so its file is still staged. The lost run is not that file, but a merge of it.
#[test]
fn a_lost_run_is_written_again_from_the_staged_file_of_its_load() {
    for_each_seed(async |world| {
        let cluster = cluster_with_a_long_log(world).await;
        let (_, file) = adopt_a_term(&cluster).await;
        let mut rounds = 0;
        while rounds == 0 || runs_of(world, 1, None).iter().any(|run| world.disk(1).contents()[run] == file) {
            write(&cluster, rounds..rounds + 1).await;
            rounds += 1;
        }
        // A power cut could bring back the store's own name for the file.
        (1..=3).for_each(|node| world.kill(node));
        destroy(world, 1, &runs_of(world, 1, None));
        assert!(recovered(&cluster, &[]).await == Some(written(0..rounds)));
    });
}

#[test]
fn a_lost_run_of_the_dictionary_is_rebuilt_without_the_terms_that_a_purge_has_erased() {
    use tokio::time::{Duration, Instant, sleep};
    for_each_seed(async |world| {
        let cluster = cluster_with_a_long_log(world).await;
        let node = cluster.node(1);
        write(&cluster, 0..5).await;
        let ghosts: String = (0..50).map(|number| format!("<ghost{number}> <is> 'gone' . ")).collect();
        for verb in ["INSERT", "DELETE"] {
            crate::purge::update(&node, &format!("{verb} DATA {{ {ghosts} }}")).await.unwrap();
        }
        write(&cluster, 5..20).await;

        // Node 2 stands for a voter that was lost before it had trimmed its log.
        let (disk, mut segments) = (node.env().disk.clone(), std::collections::BTreeMap::new());
        let mut save_log = || {
            for path in world.disk(1).files().into_iter().filter(|path| path.ends_with(".segment")) {
                segments.insert(path.clone(), disk.read(&path).unwrap().unwrap());
            }
        };
        save_log();
        node.begin_purge(Instant::now() + Duration::from_secs(50)).await.unwrap();
        for _ in 0..3000 {
            save_log();
            sleep(Duration::from_millis(10)).await;
        }
        assert!(node.log().layout().purge.has_ended());
        (1..=3).for_each(|node| world.crash(node));
        world.disk(2).wipe();
        let lender = world.start(2).disk;
        lender.create_dir("log/voter").unwrap();
        segments.iter().for_each(|(path, bytes)| lender.write_atomically(path, bytes).unwrap());

        destroy(world, 1, &runs_of(world, 1, None));
        assert!(recovered(&cluster, &[2]).await == Some(written(0..20)));
    });
}
