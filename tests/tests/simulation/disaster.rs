//! A run that ends with the loss of every zone but one, and `hexad recover`.
//!
//! A recovery may drop the last writes and use their commit numbers again, so there is no serial order to compare
//! with. Instead each write inserts triples of its own all over the shards, and must be there whole or not at all.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hexad_log::recovery::VOTER_FOLDER;
use hexad_model::{Commit, Error, GraphRights, NodeId, Result};
use hexad_node::recovery::{Plan, Report, inspect};
use hexad_node::{Node, ReplicaState, UpdateRequest};
use hexad_runtime::sim::World;
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::faults::Faults;
use crate::history::History;
use crate::remains::{Remains, STORES};
use crate::requests::BASE;
use crate::scenario::{self, eventually};
use crate::{clients, two_zones};

const STORM: Duration = Duration::from_secs(8);
const TIMEOUT: Duration = Duration::from_secs(5);
const PARTS: usize = 6;

/// Reports on the folders of nodes, which are stopped for it. Empty folders are left out.
pub fn reports(world: &World, ids: &[NodeId]) -> Result<Vec<Report>> {
    let report = |&id: &NodeId| {
        let report = inspect(&world.start(id));
        world.kill(id);
        report.transpose()
    };
    ids.iter().filter_map(report).collect()
}

/// Makes a plan as `hexad recover` does, which first compares the reports with the name in the cluster's file.
fn plan_for(name: &str, reports: &[Report]) -> Result<Plan> {
    if reports.iter().any(|report| report.identity.cluster != name) {
        return Err(Error::Invalid(format!("not every report is about the cluster {name}")));
    }
    Plan::new(reports)
}

/// Applies a plan to the folders of nodes as `hexad recover` does, which checks all before it changes any. With
/// `cut_short`, a node loses power after that many writes.
pub fn apply(world: &World, plan: &Plan, ids: &[NodeId], cut_short: Option<(NodeId, u64)>) -> Result<()> {
    let current = reports(world, ids)?;
    current.iter().try_for_each(|report| plan.check(report))?;
    current.iter().try_for_each(|report| {
        let id = report.identity.node;
        let env = world.start(id);
        if let Some((_, writes)) = cut_short.filter(|&(victim, _)| victim == id) {
            world.disk(id).stop_process_after(writes);
        }
        let lenders = plan.logs_needed_by(id);
        let logs = Vec::from_iter(lenders.iter().map(|&lender| world.start(lender).disk.read_only()));
        let applied = plan.apply_with_logs(&env, report, &logs);
        lenders.into_iter().for_each(|lender| world.kill(lender));
        world.crash(id);
        applied.map(drop)
    })
}

/// Flips a bit in an entry of each log of these nodes, which are stopped. Returns whether all their stores have synced
/// the damaged entries, in which case that must cost no write.
pub fn damage_entries(cluster: &Cluster, ids: &[NodeId]) -> Result<bool, String> {
    let Cluster { world, random, .. } = cluster;
    let before = Remains::read(world, ids).map_err(unreadable)?;
    for disk in ids.iter().map(|&id| world.disk(id)) {
        let is_segment = |file: &String| file.starts_with(VOTER_FOLDER) && file.ends_with(".segment");
        if let Some(segment) = random.choose(&Vec::from_iter(disk.files().into_iter().filter(is_segment))) {
            disk.corrupt(segment);
        }
    }
    let is_synced = before.has_synced_what_is_lost_in(&Remains::read(world, ids).map_err(unreadable)?);
    cluster.count("recoveries past damaged entries that the stores had synced", usize::from(is_synced));
    Ok(is_synced)
}

/// The violation for a disk that the test itself cannot read.
pub fn unreadable(error: Error) -> String {
    format!("a disk is unreadable: {error}")
}

pub async fn run(world: World, seed: u64) -> History {
    scenario::start_clock();
    run_on(Cluster::found(world, seed)).await
}

/// As [`run`], for a cluster that has just been founded.
pub async fn run_on(cluster: Cluster) -> History {
    let failure = Disaster { cluster: &cluster, writes: RefCell::default() }.run().await.err();
    let panic = (cluster.world.panics() > 0).then(|| "a node's task panicked".to_owned());
    History { failure: panic.or(failure), tally: cluster.history.take().tally, ..History::default() }
}

struct Disaster<'a> {
    cluster: &'a Cluster,
    /// The commit of each write, if it was acknowledged.
    writes: RefCell<Vec<Option<Commit>>>,
}

impl Disaster<'_> {
    async fn run(&self) -> Result<(), String> {
        let cluster @ Cluster { world, random, .. } = self.cluster;
        let mut must_keep = self.storm_and_settle().await?;
        let leader = cluster.leader().unwrap_or_else(|| cluster.any_id());
        let survivors = cluster.zone_of(if random.chance(0.7) { leader } else { cluster.any_id() });
        let copy_bytes_per_second = cluster.running()[0].settings().copy_bytes_per_second;
        let name = cluster.running()[0].identity().cluster.clone();
        let is_deposed = random.chance(0.6);
        self.write_until_the_end(leader, is_deposed).await;
        cluster.ids().into_iter().for_each(|id| world.crash(id));
        world.heal();
        let acknowledged = self.writes.borrow().iter().flatten().copied().max().unwrap_or(0);
        let able = two_zones::check(cluster, acknowledged, if cluster.has_one_zone() { 1 } else { 2 })?;

        let undamaged = Vec::from_iter(survivors.iter().map(|&id| (id, world.disk(id).image())));
        let is_damaged = random.chance(0.4);
        let mut is_store_damaged = false;
        if is_damaged {
            let disk = world.disk(*random.choose(&survivors).expect("a zone has nodes"));
            if let Some(file) = random.choose(&disk.files()) {
                is_store_damaged = disk.corrupt(file) && file.starts_with(STORES);
            }
        } else {
            let sound = Remains::read(world, &survivors).map_err(unreadable)?;
            if random.chance(0.7) || damage_entries(cluster, &survivors)? {
                must_keep = must_keep.max(sound.commit_to_keep());
                if survivors.iter().any(|id| able.contains(id)) {
                    must_keep = must_keep.max(acknowledged);
                }
            }
        }
        let contents = || Vec::from_iter(survivors.iter().map(|&id| world.disk(id).contents()));
        let (before, planned) = (contents(), reports(world, &survivors).and_then(|it| plan_for(&name, &it)));
        if contents() != before {
            return Err("a report changed the folder".into());
        }
        let remains = Remains::read(world, &survivors).map_err(unreadable)?;
        tracing::info!(?remains, is_deposed, "the zone is all that is left");
        let mut plan = match planned {
            Ok(plan) => plan,
            Err(error) => {
                self.judge_refusal(&remains, &error)?;
                // The damage must be all that is to blame, so the same folders without it have to keep every synced write.
                for (id, image) in &undamaged {
                    let disk = world.disk(*id);
                    disk.restore(image);
                    // The storm may have flipped a bit too, and so late that no peer could repair it.
                    let of_stores = disk.files().into_iter().filter(|file| file.starts_with(STORES));
                    of_stores.for_each(|file| disk.undo_corruption(file));
                }
                return match reports(world, &survivors).and_then(|it| plan_for(&name, &it)) {
                    Ok(plan) if plan.commit >= must_keep => Ok(()),
                    other => Err(format!(
                        "damage was blamed for a refusal, but without it the plan is {:?}",
                        other.map(|plan| plan.commit)
                    )),
                };
            }
        };
        let cut_short = random.choose(&survivors).map(|&id| (id, random.below(200)));
        if apply(world, &plan, &survivors, cut_short).is_err() {
            cluster.count("recoveries cut short", 1);
            let again = reports(world, &survivors).and_then(|it| plan_for(&name, &it));
            plan = again.map_err(|error| format!("a recovery that was cut short cannot go on: {error}"))?;
            apply(world, &plan, &survivors, None).map_err(|error| format!("a recovery failed: {error}"))?;
        }
        tracing::info!(?survivors, plan.commit, plan.newest_seen, ?plan.doubts, "recovered");
        cluster.count(
            if plan.keeps_everything() { "recoveries of everything" } else { "recoveries rolled back" },
            1,
        );
        // If a store is damaged, all that is left of its shard may be an older one. The plan must then say so.
        if is_store_damaged && plan.commit < must_keep && plan.newest_seen >= must_keep {
            cluster.count("recoveries from an older store", 1);
            must_keep = plan.commit;
        }
        if plan.commit < remains.commit_to_keep() {
            return Err(format!("a recovery stopped at commit {}, short of {remains:?}", plan.commit));
        }
        must_keep = must_keep.max(remains.commit_to_keep());
        // Only with damage may a deposed leader's last entries stand in for commits of which no survivor has heard.
        if !is_deposed || plan.doubts.is_empty() {
            must_keep = must_keep.max(plan.commit);
        }

        cluster.ids().into_iter().filter(|id| !survivors.contains(id)).for_each(|id| world.disk(id).wipe());
        cluster.ids().into_iter().for_each(|id| cluster.start(id));
        // Some seeds copy only a few kilobytes a second, and two zones need all of the data.
        let files = survivors.iter().flat_map(|&id| world.disk(id).contents());
        let bytes: u64 = files.filter(|(name, _)| name.starts_with(STORES)).map(|it| it.1.len() as u64).sum();
        let copied_by = Instant::now() + Duration::from_secs(2 * bytes / copy_bytes_per_second);
        while !cluster.is_whole() && Instant::now() < copied_by {
            sleep(Duration::from_millis(100)).await;
        }
        eventually(cluster, "become whole after the recovery", async || cluster.is_whole()).await?;
        let kept = self.whole_writes().await?;
        let writes = self.writes.borrow().clone();
        let is_lost =
            |&number: &usize| writes[number].is_some_and(|it| it <= must_keep) && !kept.contains(&number);
        if let Some(number) = (0..writes.len()).find(is_lost) {
            return Err(format!("the recovery lost write {number}, of commit {:?}", writes[number]));
        }

        // The dropped writes may have left terms in some dictionaries, which must not get a second id.
        for number in (0..writes.len()).rev().filter(|number| !kept.contains(number)) {
            eventually(cluster, "take a write", async || self.send(number, cluster.any_id()).await.is_some())
                .await?;
        }
        match self.whole_writes().await?.len() {
            count if count == writes.len() => Ok(()),
            count => Err(format!("{count} of {} writes are there after all were sent again", writes.len())),
        }
    }

    /// Fails unless the disks show that no commit can be had whole, and that only damage to a store is to blame.
    fn judge_refusal(&self, remains: &Remains, error: &Error) -> Result<(), String> {
        if !remains.is_damage_named_by(error) || !remains.needs_damaged_stores() {
            return Err(format!("a recovery was refused without need: {error}\n  {remains:?}"));
        }
        self.cluster.count("recoveries refused for a damaged store", 1);
        Ok(())
    }

    /// Gives the cluster a history of moves, splits and elections. Returns a commit that every replica has synced.
    async fn storm_and_settle(&self) -> Result<Commit, String> {
        let cluster = self.cluster;
        eventually(cluster, "come up", async || cluster.is_whole()).await?;
        let (faults, until) = (Faults::new(cluster), Instant::now() + STORM);
        futures::join!(faults.keep_striking(until), self.keep_writing(until));
        cluster.ids().into_iter().for_each(|id| cluster.start(id));
        let last = self.writes.borrow().iter().flatten().copied().max().unwrap_or(0);
        let has_synced = |node: &Arc<Node>| {
            node.status().replicas.iter().all(|it| it.state == ReplicaState::Retired || it.durable >= last)
        };
        eventually(cluster, "sync", async || cluster.is_whole() && cluster.running().iter().all(has_synced))
            .await?;
        Ok(last)
    }

    /// Writes for a while. If the leader is deposed, it is cut off with entries that no other voter has.
    async fn write_until_the_end(&self, leader: NodeId, is_deposed: bool) {
        let Cluster { world, random, .. } = self.cluster;
        let end = Instant::now() + random.duration(Duration::from_secs(1), Duration::from_secs(8));
        let depose = async {
            sleep(Duration::from_millis(500)).await;
            let cut_off = async {
                sleep(random.duration(Duration::ZERO, Duration::from_millis(20))).await;
                world.isolate(leader);
            };
            if is_deposed {
                futures::join!(cut_off, join_all((0..8).map(|_| self.write(leader))));
            }
        };
        let writers = join_all((0..4).map(|_| self.keep_writing(end)));
        let _ = tokio::time::timeout_at(end, async { futures::join!(random.apart(depose), writers) }).await;
    }

    async fn keep_writing(&self, until: Instant) {
        self.cluster
            .repeat(until, async || {
                self.write(self.cluster.any_id()).await;
                sleep(self.cluster.random.duration(Duration::ZERO, Duration::from_millis(400))).await;
            })
            .await;
    }

    async fn write(&self, id: NodeId) {
        let number = self.writes.borrow().len();
        self.writes.borrow_mut().push(None);
        let commit = self.send(number, id).await;
        self.writes.borrow_mut()[number] = commit;
    }

    async fn send(&self, number: usize, id: NodeId) -> Option<Commit> {
        let part = |part| format!("<s{number}/{part}> <p> <o{number}/{part}> ; <kind> <Common> . ");
        let text = format!("INSERT DATA {{ {} }}", (0..PARTS).map(part).collect::<String>());
        let update = async move |node: Arc<Node>| {
            node.update(UpdateRequest {
                id: 0,
                update: hexad_sparql::parse_update(&text, Some(BASE))?,
                key: None,
                precondition: None,
                rights: GraphRights::all(),
                union_default_graph: false,
                allow_loss: false,
                inference: None,
                client: "writer".into(),
                deadline: Instant::now() + TIMEOUT,
                held_bytes: 0,
            })
            .await
        };
        self.cluster.on(id, TIMEOUT * 2, update).await.ok()
    }

    /// The numbers of the writes that are there. Each must be whole, from its subjects' side and from its objects'.
    async fn whole_writes(&self) -> Result<BTreeSet<usize>, String> {
        let count = self.writes.borrow().len();
        let parts = |number| (0..PARTS).map(move |part| format!("{number}/{part}"));
        let objects: String = (0..count).flat_map(parts).map(|part| format!("<o{part}> ")).collect();
        let queries = [
            "SELECT ?s ?o { ?s <p> ?o }".to_owned(),
            "SELECT ?s ?o { ?s <kind> <Common> OPTIONAL { ?s <p> ?o } }".to_owned(),
            format!("SELECT ?s ?o {{ VALUES ?o {{ {objects} }} ?s ?p ?o }}"),
        ];
        let row = |part: String| format!("<{BASE}s{part}> <{BASE}o{part}> ");
        let owners: BTreeMap<String, usize> =
            (0..count).flat_map(|number| parts(number).map(move |part| (row(part), number))).collect();
        let mut found = None;
        for text in queries {
            let cluster = self.cluster;
            eventually(cluster, "answer", async || clients::read(cluster, &text, cluster.any_id()).await)
                .await?;
            let read = cluster.history.borrow_mut().reads.pop().expect("it was recorded");
            let (_, mut rows) = read.exchange.outcome.expect("it succeeded");
            let numbers: &BTreeSet<usize> =
                found.get_or_insert_with(|| rows.iter().filter_map(|row| owners.get(row).copied()).collect());
            let mut expected: Vec<String> = numbers.iter().copied().flat_map(parts).map(row).collect();
            rows.sort();
            expected.sort();
            if rows != expected {
                let (rows, whole) = (rows.len(), expected.len());
                return Err(format!(
                    "after the recovery, `{text:.60}` has {rows} rows, not the {whole} of whole writes"
                ));
            }
        }
        Ok(found.expect("there were queries"))
    }
}
