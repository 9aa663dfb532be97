//! A recovery brings back no write that was refused, and takes back none that was acknowledged or seen.

use std::collections::BTreeSet;
use std::time::Duration;

use hexad_log::{LoadOutcome, LoadRecord, LoadStep, ReadPattern, Reads, Staged};
use hexad_model::{Commit, Error, GraphRights, GraphTarget, Id, NodeId, Order, Quad, TermRef};
use hexad_node::load::{Call, Upload};
use hexad_node::recovery::Plan;
use hexad_node::testing::{TestCluster, TestConfig, count_rows};
use hexad_node::{GraphVersions, Precondition, UpdateRequest, WriteRequest};
use hexad_runtime::sim::World;
use hexad_store::RunWriter;
use spargebra::term::{GraphName, NamedNode};
use tokio::time::{Instant, sleep};

use crate::for_each_seed;
use crate::lagging_zone::{recover, reports, start_and_read, written};
use crate::notes::lose_copy_of_note;
use crate::recovery::triples;

const SECOND: Duration = Duration::from_secs(1);
const SNAPSHOT: &str = "log/voter/base";
const NOTE: &str = "log/voter/synced";

/// Six nodes, of which three vote, and a leader that is about to be deposed.
struct Scene {
    cluster: TestCluster,
    /// The leader, and its neighbour.
    zone: [NodeId; 2],
    /// Two nodes of other zones, without a vote.
    entry: NodeId,
    rival: NodeId,
}

impl Scene {
    async fn new(world: &World) -> Self {
        let cluster = TestCluster::start_with(world, TestConfig::with_three_voters(6)).await;
        cluster.insert(1, &triples("kept")).await.unwrap();
        sleep(5 * SECOND).await;
        let leader = cluster.leader().unwrap();
        Self { cluster, zone: [leader, leader + 3], entry: leader % 3 + 4, rival: (leader + 1) % 3 + 4 }
    }

    /// Lets `request` reach the leader's log and no other. The entry node then sleeps until `meanwhile` has run under
    /// the next leader. Gives the request's answer.
    async fn overrule<T>(&self, request: impl Future<Output = T>, meanwhile: impl Future) -> T {
        let (world, leader) = (&self.cluster.world, self.zone[0]);
        (1..=3).filter(|&voter| voter != leader).for_each(|voter| world.cut(leader, voter));
        // A follower can stand 150 ms after the cut. If it won so early, the entry node would send it the request.
        let (a, b) = (leader % 3 + 1, (leader + 1) % 3 + 1);
        world.cut(a, b);
        world.cut(b, a);
        let depose = async {
            sleep(SECOND / 5).await;
            self.zone.into_iter().chain([self.entry]).for_each(|node| world.isolate(node));
            world.mend(a, b);
            world.mend(b, a);
            meanwhile.await;
            world.rejoin(self.entry);
            self.zone.into_iter().for_each(|node| world.isolate(node));
        };
        futures::join!(request, depose).0
    }

    /// Recovers the old leader's zone, whose log must end in entries that are not committed. Gives the last commit.
    async fn assert_zone_recovers_without_them(&self) -> Commit {
        let world = &self.cluster.world;
        let entries = hexad_log::recovery::inspect(&world.start(self.zone[0]).disk).unwrap().entries.unwrap();
        assert!(entries.last > entries.committed, "the request never reached the old leader");
        let plan = recover(&self.cluster, &self.zone);
        assert!(plan.keeps_everything(), "{:?}", plan.doubts);
        assert_eq!(start_and_read(&self.cluster, &self.zone).await, BTreeSet::from_iter(triples("kept")));
        assert_eq!(count_rows(&self.cluster.node(self.zone[0]), "GRAPH ?g { ?s ?p ?o }").await, 0);
        plan.commit
    }
}

#[test]
fn a_write_whose_precondition_failed_is_not_recovered() {
    for_each_seed(async |world| {
        let scene = Scene::new(world).await;
        let create = async |node, author| {
            let text = format!("INSERT DATA {{ GRAPH <x:/g> {{ <x:/doc> <x:/by> <x:/{author}> }} }}");
            let graph = GraphName::NamedNode(NamedNode::new_unchecked("x:/g"));
            let request = UpdateRequest {
                id: 0,
                update: hexad_sparql::parse_update(&text, None).unwrap(),
                key: None,
                precondition: Some(Precondition {
                    graph,
                    if_match: None,
                    if_none_match: Some(GraphVersions::Any),
                }),
                rights: GraphRights::all(),
                union_default_graph: false,
                allow_loss: false,
                inference: None,
                client: "writer".into(),
                deadline: Instant::now() + 30 * SECOND,
                held_bytes: 0,
            };
            scene.cluster.node(node).update(request).await
        };
        let rival = async { create(scene.rival, "rival").await.unwrap() };
        let answer = scene.overrule(create(scene.entry, "refused"), rival).await;
        assert!(matches!(answer, Err(Error::PreconditionFailed)), "{answer:?}");
        scene.assert_zone_recovers_without_them().await;
    });
}

#[test]
fn a_write_that_met_a_conflict_is_not_recovered() {
    for_each_seed(async |world| {
        let scene = Scene::new(world).await;
        let (node, mut write) =
            (scene.cluster.node(scene.entry), WriteRequest::new(Instant::now() + 30 * SECOND));
        let id = write.terms.id(TermRef::from_encoded("<refused"));
        write.inserts.push(Quad { subject: id, predicate: id, object: id, graph: Id::DEFAULT_GRAPH });
        let everything =
            ReadPattern { subject: None, predicate: None, object: None, graph: GraphTarget::All };
        let snapshot = node.log().read_commit().await.unwrap().commit;
        write.reads = Some(Reads { snapshot, patterns: vec![everything] });

        let rival = async { scene.cluster.insert(scene.rival, &triples("rival")).await.unwrap() };
        let answer = scene.overrule(node.write(write), rival).await;
        assert!(matches!(answer, Err(Error::Conflict(_))), "{answer:?}");
        scene.assert_zone_recovers_without_them().await;
    });
}

#[test]
fn a_load_that_was_aborted_is_not_recovered() {
    for_each_seed(async |world| {
        let scene = Scene::new(world).await;
        let (cluster, node) = (&scene.cluster, scene.cluster.node(scene.entry));
        let Ok(LoadOutcome::Done(load)) = LoadRecord::Open { token: 1 }.answer(&node).await else { panic!() };
        let (shard, holders) = (cluster.layout().placement.shards()[1].id, vec![4, 5, 6]);
        for &holder in &holders {
            let mut upload = Upload::begin(&cluster.node(holder), load, shard, "run", 0).await.unwrap();
            upload.append(RunWriter::new(Vec::new(), Order::Spo).finish().unwrap().into()).await.unwrap();
            upload.finish().await.unwrap();
        }
        let step = async |node, step| LoadRecord::Step(load, step).answer(&cluster.node(node)).await;
        let Ok(LoadOutcome::Done(pinned)) = step(scene.entry, LoadStep::PinHubs(Vec::new())).await else {
            panic!()
        };
        sleep(SECOND).await;

        let commit =
            LoadStep::Commit(vec![Staged { shard, files: vec!["run".into()], holders, offered_after: load }]);
        let abort = async { step(scene.rival, LoadStep::Abort).await.unwrap() };
        let answer = scene.overrule(step(scene.entry, commit), abort).await;
        assert!(matches!(answer, Ok(LoadOutcome::Aborted)), "{answer:?}");
        assert_eq!(scene.assert_zone_recovers_without_them().await, pinned);
    });
}

/// With node 3 down, nodes 1 and 2 acknowledge ten writes on slow disks, and the power fails at once.
async fn power_cut_after_writes(world: &World) -> (TestCluster, Commit) {
    write_and_cut_power(world, without_node_3(world).await).await
}

async fn without_node_3(world: &World) -> TestCluster {
    let cluster = TestCluster::start(world, 3).await;
    world.kill(3);
    sleep(5 * SECOND).await;
    cluster
}

async fn write_and_cut_power(world: &World, cluster: TestCluster) -> (TestCluster, Commit) {
    (1..=2).for_each(|node| world.disk(node).slow_down(Some(SECOND / 100)));
    let mut commit = 0;
    for round in 0..10 {
        commit = cluster.insert(1, &Vec::from_iter(written(round..round + 1))).await.unwrap();
    }
    (1..=3).for_each(|node| world.crash(node));
    (cluster, commit)
}

#[test]
fn either_zone_knows_a_write_to_be_committed_as_soon_as_it_is_acknowledged() {
    for_each_seed(async |world| {
        let (cluster, commit) = power_cut_after_writes(world).await;
        for node in 1..=2 {
            let plan = Plan::new(&reports(&cluster, &[node]).unwrap()).unwrap();
            assert!(plan.commit >= commit && plan.keeps_everything(), "{:?}", plan.doubts);
        }
    });
}

/// One write back, the copy is that of a voter which has synced the last entry, and never acknowledged it.
#[test]
fn an_old_copy_of_a_lost_note_lets_no_recovery_drop_a_write_unasked() {
    const WRITE_BYTES: usize = 112;
    for (age, is_gone) in [(1, true), (1, false), (2, true), (3, true), (6, false)] {
        for is_restarted in [false, true] {
            for_each_seed(async |world| {
                let (cluster, commit) = power_cut_after_writes(world).await;
                let (disk, note) = (world.disk(1), world.disk(1).contents().remove(NOTE).unwrap());
                let says_committed = |write: &[u8]| write.get(32..40) == Some(&commit.to_le_bytes());
                let old = (note.chunks(WRITE_BYTES).position(says_committed).unwrap() - age) * WRITE_BYTES;
                assert!(disk.edit("log/voter/last-synced", |it| *it = note[old..][..WRITE_BYTES / 2].into()));
                disk.edit(NOTE, |it| it.truncate(if is_gone { 0 } else { old }));
                for witness in ["last-commit", "shown-commits", "log/voter/committed"] {
                    disk.edit(witness, Vec::clear);
                }
                if is_restarted {
                    cluster.restart(1).await.unwrap();
                    sleep(5 * SECOND).await;
                }
                let plan = Plan::new(&reports(&cluster, &[1]).unwrap()).unwrap();
                assert!(plan.commit >= commit || !plan.keeps_everything(), "it is dropped unasked");
                assert!(plan.commit >= commit || age == 1, "the log shows that the copy is old");
            });
        }
    }
}

#[test]
fn a_start_from_the_copy_of_a_note_on_a_full_disk_brings_no_refused_write_back() {
    for_each_seed(async |world| {
        let scene = Scene::new(world).await;
        let (cluster, leader) = (&scene.cluster, scene.zone[0]);
        let noted_bytes = world.disk(leader).contents()[NOTE].len();
        let _ = scene.overrule(cluster.insert(scene.entry, &triples("stray")), sleep(3 * SECOND)).await;
        scene.zone.into_iter().for_each(|node| world.kill(node));
        world.disk(leader).edit(NOTE, |note| note[noted_bytes..].fill(0));
        // The edit has also taken the room that the note holds in advance.
        world.start(leader).disk.open(NOTE).unwrap().allocate(1 << 20).unwrap();
        world.disk(leader).set_capacity(Some(0));
        world.heal();
        let damaged = world.disk(leader).contents().remove(NOTE).unwrap();
        cluster.launch(leader).await.unwrap();
        // Until its note is whole again. The next leader has yet to overrule the entry.
        while world.disk(leader).contents()[NOTE] == damaged {
            sleep(SECOND / 10_000).await;
        }
        (1..=cluster.config.nodes).for_each(|node| world.kill(node));
        world.disk(leader).set_capacity(None);
        assert!(!recover(cluster, &scene.zone).keeps_everything(), "only the copy says that it was refused");
        assert_eq!(start_and_read(cluster, &scene.zone).await, BTreeSet::from_iter(triples("kept")));
    });
}

#[test]
fn a_voter_that_went_on_from_the_copy_of_its_note_is_no_doubt_once_it_has_caught_up() {
    for_each_seed(async |world| {
        let scene = Scene::new(world).await;
        let _ = scene.overrule(scene.cluster.insert(scene.entry, &triples("stray")), sleep(3 * SECOND)).await;
        let all = Vec::from_iter(1..=scene.cluster.config.nodes);
        all.iter().for_each(|&node| world.crash(node));
        assert!(world.disk(scene.zone[0]).edit(NOTE, Vec::clear));
        let doubts = |nodes| Plan::new(&reports(&scene.cluster, nodes).unwrap()).unwrap().doubts;
        assert_eq!(doubts(&all), [""; 0]);
        world.heal();
        crate::absent::restart_all(&scene.cluster, &all).await;
        scene.cluster.wait_ready().await;
        sleep(5 * SECOND).await;
        all.iter().for_each(|&node| world.kill(node));
        assert_eq!(doubts(&scene.zone), [""; 0]);
    });
}

#[test]
fn damage_to_the_note_of_commits_costs_no_acknowledged_write_even_after_a_restart() {
    let damages: [fn(&mut Vec<u8>); 4] = [
        Vec::clear,
        |note| note.truncate(note.len() - 1000),
        |note| note.iter_mut().rev().take(200).for_each(|byte| *byte = 0),
        |note| *note.last_mut().unwrap() ^= 1,
    ];
    for (damage, is_restarted) in damages.into_iter().flat_map(|damage| [(damage, false), (damage, true)]) {
        for is_last_commit_old in [true, false] {
            for_each_seed(async |world| {
                let cluster = without_node_3(world).await;
                let old = world.disk(1).contents().remove("last-commit").unwrap();
                let (cluster, commit) = write_and_cut_power(world, cluster).await;
                if is_last_commit_old {
                    assert!(world.disk(1).edit("last-commit", |bytes| bytes.clone_from(&old)));
                }
                lose_copy_of_note(world, 1);
                assert!(world.disk(1).edit(NOTE, damage));
                if is_restarted {
                    cluster.restart(1).await.unwrap();
                    sleep(5 * SECOND).await;
                }
                let plan = recover(&cluster, &[1]);
                assert!(plan.commit >= commit);
                // Only a `last-commit` that was written just before the cut can vouch for the last entries.
                let is_expected = |doubt: &String| {
                    doubt.contains("may also be writes that were refused")
                        || (!is_last_commit_old && doubt.contains("is missing or damaged on nodes [1],"))
                };
                assert!(plan.doubts.len() <= 1 && plan.doubts.iter().all(is_expected), "{:?}", plan.doubts);
                assert_eq!(start_and_read(&cluster, &[1]).await, written(0..10));
            });
        }
    }
}

fn damage_oldest_entry(world: &World) {
    let segments = world.disk(1).files().into_iter().filter(|file| file.ends_with(".segment"));
    assert!(world.disk(1).edit(segments.min().unwrap(), |bytes| bytes[50] ^= 1));
}

#[test]
fn damage_to_the_note_and_to_an_old_entry_costs_no_acknowledged_write_even_after_a_restart() {
    const NOTED_WRITE_BYTES: usize = 112;
    let damages: [fn(&mut Vec<u8>); 4] = [
        Vec::clear,
        |note| note.truncate(note.len() - 1000),
        |note| note.truncate(note.len() - 9 * NOTED_WRITE_BYTES),
        |note| note.iter_mut().rev().take(200).for_each(|byte| *byte = 0),
    ];
    for (damage, is_restarted) in damages.into_iter().flat_map(|damage| [(damage, false), (damage, true)]) {
        for_each_seed(async |world| {
            let (cluster, commit) = power_cut_after_writes(world).await;
            damage_oldest_entry(world);
            lose_copy_of_note(world, 1);
            assert!(world.disk(1).edit(NOTE, damage));
            if is_restarted {
                cluster.restart(1).await.unwrap();
                sleep(SECOND).await;
            }
            let plan = recover(&cluster, &[1]);
            assert!(plan.commit >= commit, "{} of {commit}, {:?}", plan.commit, plan.doubts);
            assert_eq!(start_and_read(&cluster, &[1]).await, written(0..10));
        });
    }
}

#[test]
fn further_damage_after_entries_were_set_aside_costs_no_acknowledged_write() {
    for (before, after) in [(Some(NOTE), NOTE), (None, NOTE), (None, "log/voter/ballot")] {
        for_each_seed(async |world| {
            let (cluster, _) = power_cut_after_writes(world).await;
            let damage = |file| {
                if file == NOTE {
                    lose_copy_of_note(world, 1);
                }
                assert!(world.disk(1).edit(file, |bytes| bytes.fill(0)));
            };
            damage_oldest_entry(world);
            before.into_iter().for_each(damage);
            cluster.restart(1).await.unwrap();
            sleep(SECOND).await;
            world.crash(1);
            damage(after);
            recover(&cluster, &[1]);
            assert_eq!(start_and_read(&cluster, &[1]).await, written(0..10));
        });
    }
}

#[test]
fn the_note_speaks_for_entries_that_are_salvaged_from_a_log_without_its_snapshot() {
    for_each_seed(async |world| {
        let (cluster, _) = power_cut_after_writes(world).await;
        assert!(world.disk(1).edit(SNAPSHOT, |bytes| bytes.fill(0)));
        assert!(recover(&cluster, &[1]).keeps_everything());
        assert_eq!(start_and_read(&cluster, &[1]).await, written(0..10));
    });
    for_each_seed(async |world| {
        let scene = Scene::new(world).await;
        let _ = scene.overrule(scene.cluster.insert(scene.entry, &triples("stray")), sleep(3 * SECOND)).await;
        assert!(world.disk(scene.zone[0]).edit(SNAPSHOT, |bytes| bytes.fill(0)));
        recover(&scene.cluster, &scene.zone);
        assert_eq!(start_and_read(&scene.cluster, &scene.zone).await, BTreeSet::from_iter(triples("kept")));
    });
}

#[test]
fn without_its_note_a_log_that_ends_in_a_refused_write_is_a_doubt() {
    for_each_seed(async |world| {
        let scene = Scene::new(world).await;
        let _ = scene.overrule(scene.cluster.insert(scene.entry, &triples("stray")), sleep(3 * SECOND)).await;
        let disk = world.start(scene.zone[0]).disk;
        lose_copy_of_note(world, scene.zone[0]);
        disk.remove(NOTE).and_then(|()| disk.sync_dir("log/voter")).unwrap();
        assert!(!recover(&scene.cluster, &scene.zone).keeps_everything());
    });
}

#[test]
fn a_write_that_a_query_has_shown_survives_a_recovery_without_any_one_zone() {
    for_each_seed(async |world| {
        let cluster = TestCluster::start(world, 3).await;
        (1..=3).for_each(|node| world.disk(node).slow_down(Some(SECOND / 5)));
        let (node, triples) = (cluster.node(1), triples("shown"));
        let write = async {
            cluster.insert(1, &triples).await.unwrap();
            std::future::pending().await
        };
        let first_sight = async {
            while count_rows(&node, "?s ?p ?o").await == 0 {
                sleep(SECOND / 1000).await;
            }
            node.log().known_commit()
        };
        let commit = tokio::select! {
            biased;
            commit = first_sight => commit,
            never = write => never,
        };
        (1..=3).for_each(|node| world.crash(node));
        for survivors in [[1, 2], [1, 3], [2, 3]] {
            assert!(Plan::new(&reports(&cluster, &survivors).unwrap()).unwrap().commit >= commit);
        }
    });
}

#[test]
fn a_refused_write_is_not_recovered_however_its_leaders_note_ends() {
    let damages: [fn(&mut Vec<u8>); 4] = [
        |note| note.extend_from_within(..20),
        |note| note.extend([0; 112]),
        |note| note.truncate(note.len() - 200),
        Vec::clear,
    ];
    for (damage, is_restarted) in damages.into_iter().flat_map(|damage| [(damage, false), (damage, true)]) {
        for_each_seed(async |world| {
            let scene = Scene::new(world).await;
            let _ =
                scene.overrule(scene.cluster.insert(scene.entry, &triples("stray")), sleep(3 * SECOND)).await;
            (1..=scene.cluster.config.nodes).for_each(|node| world.crash(node));
            assert!(world.disk(scene.zone[0]).edit(NOTE, damage));
            if is_restarted {
                scene.cluster.restart(scene.zone[0]).await.unwrap();
                sleep(5 * SECOND).await;
            }
            recover(&scene.cluster, &scene.zone);
            assert_eq!(
                start_and_read(&scene.cluster, &scene.zone).await,
                BTreeSet::from_iter(triples("kept"))
            );
        });
    }
}
