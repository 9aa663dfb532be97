//! Voters that stay away, and the one command that may give up writes: `hexad recover`.
//!
//! Each loss that is accepted here is entered in the ledger's exceptions, with the last commit that must be kept.
//! Where every write still has a copy on a disk that the command reads, there is no exception.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use hexad_model::{BUCKETS, Commit, NodeId};
use hexad_node::recovery::{Plan, Report};
use hexad_node::{Node, ReplicaState};
use hexad_runtime::sim::DiskImage;
use tokio::time::sleep;

use super::ledger::{self, Loss};
use super::{Operator, SECOND, Verdict, Workload};
use crate::cluster::Cluster;
use crate::disaster::{apply, reports};
use crate::{releases, two_zones};

type Files = BTreeMap<String, Vec<u8>>;

impl Operator<'_> {
    /// The power fails, and a voter or its whole zone stays away. Another zone's disks may be old or empty. The log
    /// must wait, and no loss is excused.
    pub(super) async fn keep_voters_away(&self) -> Verdict {
        let cluster @ Cluster { world, random, .. } = self.cluster;
        let Some(layout) = cluster.layout() else { return Ok(()) };
        let mut voters: Vec<NodeId> = layout.placement.voters().map(|it| it.id).collect();
        random.shuffle(&mut voters);
        let away = if random.chance(0.5) { cluster.zone_of(voters[0]) } else { vec![voters[0]] };
        let present = self.all_but(&away);
        let damaged = match self.workload == Workload::Ledger && random.chance(0.5) {
            true => cluster
                .zone_of(*random.choose(&self.all_but(&cluster.zone_of(away[0]))).expect("there are zones")),
            false => Vec::new(),
        };
        self.wait(2000).await;
        let is_old = random.chance(0.7);
        let image = |&id: &NodeId| if is_old { world.disk(id).image() } else { DiskImage::default() };
        let images: Vec<DiskImage> = damaged.iter().map(image).collect();
        // The rest lag, so that the last writes are only on the disks that are away or damaged.
        let laggards = present.iter().filter(|id| !damaged.is_empty() && !damaged.contains(id));
        laggards.for_each(|&id| world.isolate(id));
        self.wait(3000).await;

        let before = cluster.layout();
        self.switch_off(&cluster.ids());
        world.heal();
        damaged.iter().zip(&images).for_each(|(&id, image)| world.disk(id).restore(image));
        tracing::info!(?away, ?damaged, is_old, "the power is back");
        self.switch_on(&present).await;
        self.wait(6000).await;

        for _ in 0..4 {
            let id = *random.choose(&present).expect("there are other zones");
            let confirm = async |node: Arc<Node>| {
                let point = node.log().read_commit().await?;
                node.log().layout_at_least(point.layout_version).await
            };
            // A fault may have taken the votes from those nodes just before the power failed.
            if let (Ok(after), Some(before)) = (cluster.on(id, 20 * SECOND, confirm).await, &before) {
                let votes = |id: &&NodeId| {
                    [before, &after].iter().all(|it| it.placement.voters().any(|voter| voter.id == **id))
                };
                if let Some(voter) = away.iter().find(votes) {
                    return Err(format!("the log went on without voter {voter}"));
                }
            }
            self.wait(2000).await;
        }
        let disks = if damaged.is_empty() { "sound" } else { "old or empty" };
        cluster.count(&format!("waits for voters with {disks} disks"), 1);
        self.wait(4000).await;
        self.switch_on(&away).await;
        Ok(())
    }

    /// Some zones are lost, or none, and the operator recovers from the rest. Reports from a drill may be lying about.
    pub(super) async fn recover(&self) -> Verdict {
        let cluster @ Cluster { world, random, .. } = self.cluster;
        let (first_write, settled) = (cluster.history.borrow().writes.len(), cluster.ids());
        let first_load = self.loads.borrow().len();
        // A cluster of one zone acknowledges writes with one copy, until another zone has joined.
        let zones_needed = self.zone_count().min(2);
        let mut stale = Vec::new();
        if random.chance(0.6) {
            self.under_load(None, self.wait(1000)).await;
            self.switch_off(&cluster.ids());
            stale = self.write_reports(&cluster.ids())?;
            self.settle("a drill").await?;
        }

        let leader = cluster.leader().unwrap_or_else(|| cluster.any_id());
        let in_zone = if random.chance(0.5) { leader } else { cluster.any_id() };
        let (survivors, last_kept) = match random.below(4) {
            // Every write is in two zones, so losing one loses nothing, whatever faults there were.
            kind @ (0 | 1) => {
                let is_one_lost = kind == 0 && self.zone_count() > 1;
                let stop = async {
                    self.wait(4000).await;
                    self.perhaps_begin_changes().await.map(|()| self.switch_off(&cluster.ids()))
                };
                self.under_load(self.harmless_faults(), stop).await?;
                (if is_one_lost { self.all_but(&cluster.zone_of(in_zone)) } else { cluster.ids() }, None)
            }
            _ => {
                let kept = self.lose_all_but_zone_of(in_zone, leader).await?;
                (cluster.zone_of(in_zone), Some(kept).filter(|_| self.zone_count() > 1))
            }
        };
        // Again, to end what the last faults have left on the disks.
        self.switch_off(&cluster.ids());
        let moment = cluster.history.borrow_mut().tick();
        world.heal();
        let acknowledged = two_zones::last_acknowledged(cluster, first_write)
            .max(releases::last_commit(&self.loads.borrow()[first_load..]));
        let able = two_zones::check(cluster, acknowledged, zones_needed)?;
        let must_keep_all = survivors.iter().any(|id| able.contains(id));
        // A zone that was whole when the round began can always go back to its base, unless it is being given up.
        let may_lack_a_shard = survivors.iter().all(|id| !settled.contains(id))
            || survivors.iter().all(|id| self.told_to_retire.borrow().contains(id));

        let before: Vec<Files> = survivors.iter().map(|&id| world.disk(id).contents()).collect();
        let fresh = self.write_reports(&survivors)?;
        let images: Vec<DiskImage> = survivors.iter().map(|&id| world.disk(id).image()).collect();
        self.try_stale_reports(&stale, &fresh)?;
        let plan = match Plan::new(&self.write_reports(&survivors)?) {
            Ok(plan) => plan,
            // The operator then has to bring the others back.
            Err(refusal) if last_kept.is_some() && may_lack_a_shard && !must_keep_all => {
                tracing::info!(%refusal, "not recovered");
                cluster.count("recoveries refused", 1);
                self.give_up_recovering(&survivors, &images).await;
                return Ok(());
            }
            Err(refusal) => return Err(format!("nodes {survivors:?} hold every write, but: {refusal}")),
        };
        tracing::info!(?survivors, plan.commit, plan.newest_seen, ?plan.doubts, ?last_kept, "recovering");
        apply(world, &plan, &survivors, None).map_err(|error| format!("a recovery failed: {error}"))?;
        survivors.iter().zip(&before).try_for_each(|(&id, before)| self.check_kept(id, before))?;
        self.epoch.set(Some(plan.epoch));
        if let Some(Kept { synced, synced_by_remaining }) = last_kept {
            if plan.commit < synced_by_remaining && plan.keeps_everything() {
                let kept = plan.commit;
                return Err(format!(
                    "commits after {kept}, up to {synced_by_remaining}, went without a warning"
                ));
            }
            let last_kept = synced.max(plan.commit).max(if must_keep_all { acknowledged } else { 0 });
            self.exceptions.borrow_mut().losses.push(Loss { moment, last_kept });
        }
        let from = if last_kept.is_some() { "one zone" } else { "every write's copy" };
        cluster.count(&format!("recoveries from {from}"), 1);
        self.bring_back_the_lost(&survivors).await;
        Ok(())
    }

    /// Starts everything again. Folders that took a plan from stale reports then get their former files back.
    async fn give_up_recovering(&self, survivors: &[NodeId], images: &[DiskImage]) {
        self.under_load(None, self.switch_on(&self.cluster.ids())).await;
        for (&id, image) in survivors.iter().zip(images) {
            if self.cluster.world.disk(id).files().iter().any(|file| file == "recovery.json") {
                self.switch_off(&[id]);
                self.cluster.world.disk(id).restore(image);
            }
        }
    }

    /// Runs clients until the power fails everywhere. The leader may be cut off first, with writes that only it has.
    async fn lose_all_but_zone_of(&self, survivor: NodeId, leader: NodeId) -> Result<Kept, String> {
        let cluster @ Cluster { world, random, .. } = self.cluster;
        let lose = async {
            self.wait(3000).await;
            self.perhaps_begin_changes().await?;
            if random.chance(0.5) {
                cluster.zone_of(leader).into_iter().for_each(|id| world.isolate(id));
                let doomed = join_all((0..4).map(|_| ledger::write(cluster, leader)));
                futures::join!(doomed, self.wait(3000));
            }
            let (synced, synced_by_remaining) = self.synced_by(&cluster.zone_of(survivor));
            self.switch_off(&cluster.ids());
            Ok(Kept { synced, synced_by_remaining })
        };
        self.under_load(None, lose).await
    }

    /// The newest commit that these nodes have synced in a replica of every shard, and of every shard that they still have.
    fn synced_by(&self, ids: &[NodeId]) -> (Commit, Commit) {
        let (mut by_shard, mut retired) = (BTreeMap::new(), BTreeMap::new());
        for node in ids.iter().filter_map(|&id| self.cluster.node(id).ok()) {
            for replica in node.status().replicas {
                let shards =
                    if replica.state == ReplicaState::Retired { &mut retired } else { &mut by_shard };
                let durable: &mut Commit = shards.entry(replica.shard).or_default();
                *durable = replica.durable.max(*durable);
            }
        }
        let remaining = by_shard.values().copied().min().unwrap_or(0);
        if !ids.iter().any(|id| self.told_to_retire.borrow().contains(id)) {
            return (remaining, remaining);
        }
        // A zone that is being retired has given some shards away, and has them only up to where they left.
        let given_away = (0..BUCKETS as u16).filter(|&bucket| !by_shard.keys().any(|it| it.contains(bucket)));
        let left_at =
            |bucket| retired.iter().filter(|it| it.0.contains(bucket)).map(|it| *it.1).max().unwrap_or(0);
        (given_away.map(left_at).fold(remaining, Commit::min), remaining)
    }

    fn write_reports(&self, ids: &[NodeId]) -> Result<Vec<Report>, String> {
        let world = &self.cluster.world;
        let contents = || Vec::from_iter(ids.iter().map(|&id| world.disk(id).contents()));
        let (before, reports) = (contents(), reports(world, ids));
        if contents() != before {
            return Err("a report changed the folder".into());
        }
        reports.map_err(|error| format!("a sound folder gave no report: {error}"))
    }

    /// Mixes reports from the drill among the fresh ones, and runs the command on each machine by itself. A machine
    /// whose own report is stale must refuse. The others cannot know, so their work must be undone by the next try.
    fn try_stale_reports(&self, stale: &[Report], fresh: &[Report]) -> Verdict {
        let cluster @ Cluster { world, random, .. } = self.cluster;
        let older = |report: &Report| {
            stale.iter().find(|old| old.identity.node == report.identity.node && !old.is_same_as(report))
        };
        let given: Vec<Report> =
            fresh.iter().map(|it| older(it).filter(|_| random.chance(0.6)).unwrap_or(it).clone()).collect();
        let Some(plan) = Plan::new(&given).ok().filter(|_| given != fresh) else { return Ok(()) };
        for (given, fresh) in given.iter().zip(fresh) {
            let id = fresh.identity.node;
            let (before, applied) = (world.disk(id).contents(), apply(world, &plan, &[id], None));
            if given != fresh && (applied.is_ok() || world.disk(id).contents() != before) {
                return Err(format!("a stale report changed the folder of node {id}"));
            }
            cluster.count(
                if given != fresh { "stale reports refused" } else { "plans from stale reports undone" },
                1,
            );
        }
        Ok(())
    }

    /// A recovery must keep every file of the log and the shards that it replaces.
    fn check_kept(&self, id: NodeId, before: &Files) -> Verdict {
        let after = self.cluster.world.disk(id).contents();
        let is_kept = |path: &str, bytes: &Vec<u8>| {
            after.iter().any(|(new, kept)| {
                new.starts_with("before-recovery/") && new.ends_with(path) && kept == bytes
            })
        };
        let mut data =
            before.iter().filter(|(path, _)| path.starts_with("log/") || path.starts_with("shards/"));
        match data.find(|(path, bytes)| !is_kept(path, bytes)) {
            Some((path, _)) => Err(format!("the recovery deleted {path} of node {id}")),
            None => Ok(()),
        }
    }

    /// The survivors start, and then the other machines, some of which still have their old folders.
    async fn bring_back_the_lost(&self, survivors: &[NodeId]) {
        let Cluster { world, random, .. } = self.cluster;
        let lost = self.all_but(survivors);
        let keeps_folders = random.chance(0.5);
        lost.iter().filter(|_| !keeps_folders).for_each(|&id| world.disk(id).wipe());
        let start = async {
            self.switch_on(survivors).await;
            self.wait(4000).await;
            self.switch_on(&lost).await;
            sleep(2 * SECOND).await;
        };
        // Old folders that cannot reach a recovered node may go on by themselves, as the manual warns.
        self.under_load(self.harmless_faults().filter(|_| !keeps_folders), start).await;
    }
}

/// What the only surviving zone is known to hold.
#[derive(Debug, Clone, Copy)]
struct Kept {
    /// Every shard had synced this commit.
    synced: Commit,
    /// The same, without the shards that the zone has given away. To stop short of it takes `--roll-back`.
    synced_by_remaining: Commit,
}
