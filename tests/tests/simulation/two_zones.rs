//! The first promise itself: two zones could each recover every acknowledged write alone, unless the log counted zones for each shard.
//!
//! [`check`] tests that on the disks of a cluster that has lost power. The scenario here brings the moment about while
//! one zone is refilling its disks, and while faults keep others from writes and from loads.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use hexad_model::{Commit, CommitNumber, NodeId};
use hexad_node::recovery::Plan;
use hexad_runtime::sim::World;
use tokio::time::{Instant, sleep, timeout_at};

use crate::cluster::Cluster;
use crate::disaster::unreadable;
use crate::faults::Faults;
use crate::history::History;
use crate::scenario::{self, eventually};
use crate::{clients, dead_nodes, disaster, releases};

const STORM_MAX: Duration = Duration::from_secs(20);

/// Fails unless `needed` zones, or one fewer if a fault has damaged one, could each recover the commit `acknowledged`.
/// Gives the nodes of all that could. Every node must be stopped.
pub fn check(cluster: &Cluster, acknowledged: Commit, needed: usize) -> Result<Vec<NodeId>, String> {
    check_counting(cluster, acknowledged, needed, Counting::WholeZones)
}

#[derive(PartialEq)]
enum Counting {
    WholeZones,
    /// A zone whose own log has the commit also counts for the shards that it could recover.
    EachShard,
}

/// The buckets of the shards that a recovery's `reason` names as out of reach.
fn lacked_buckets(reason: &str) -> BTreeSet<u16> {
    let buckets = |rest: &str| rest[..4].parse::<u16>().unwrap()..rest[5..9].parse().unwrap();
    reason.split("no surviving replica of shard ").skip(1).flat_map(buckets).collect()
}

/// The number of the commit that a recovery's `reason` says those shards cannot reach.
fn target_in(reason: &str) -> Option<CommitNumber> {
    let (number, _) = reason.split_once(" can reach commit ")?.1.split_once(':')?;
    number.parse().ok().map(CommitNumber)
}

fn check_counting(
    cluster: &Cluster,
    acknowledged: Commit,
    needed: usize,
    counting: Counting,
) -> Result<Vec<NodeId>, String> {
    let mut logs = BTreeMap::new();
    for id in cluster.ids() {
        let report = hexad_log::recovery::inspect(&cluster.world.start(id).disk);
        cluster.world.kill(id);
        logs.extend(report.map_err(unreadable)?.entries.map(|entries| (id, entries)));
    }
    // A deposed leader may hold another entry under that number. The newest log holds the one that was committed.
    let newest = logs.values().max_by_key(|log| (log.terms.term_at(log.last), log.last));
    let is_deposed = |plan: &Plan| {
        let (Some(own), Some(newest)) = (logs.get(&plan.voter()), newest) else { return false };
        // The voter's own entries may break off at a flipped bit, and the plan go on with those behind it.
        newest.terms.term_at(plan.commit) != Some(plan.term())
            && own.committed < acknowledged
            && own.terms.term_at(acknowledged)
                != newest.terms.term_at(acknowledged.max(newest.trimmed_through))
    };

    // A bit that a fault has flipped may lie unnoticed. That zone's copy did not survive, if the recovery blames the file.
    let is_destroyed = |zone: &[NodeId], reason: &str| {
        zone.iter().map(|&id| cluster.world.disk(id)).any(|disk| {
            disk.files().iter().any(|file| disk.is_corrupted(file) && reason.contains(file.as_str()))
        })
    };

    let has_noted = |voter: &NodeId| {
        logs.get(voter).zip(newest).is_some_and(|(own, newest)| {
            own.committed >= acknowledged
                && own.terms.term_at(acknowledged) == newest.terms.term_at(acknowledged)
        })
    };

    let mut partial = Vec::new();
    let (mut able, mut reasons, mut has_lost_one) = (Vec::new(), String::new(), false);
    for zone in BTreeSet::from_iter(cluster.ids().into_iter().map(|id| cluster.zone_of(id))) {
        let reports = disaster::reports(&cluster.world, &zone).map_err(unreadable)?;
        let reason = match Plan::new(&reports) {
            Ok(plan) if plan.commit < acknowledged => format!("commit {}, {:?}", plan.commit, plan.doubts),
            Ok(plan) if plan.replays_log() && is_deposed(&plan) => "a deposed leader's entries".into(),
            Ok(_) => {
                able.push(zone);
                continue;
            }
            Err(refusal) => refusal.to_string(),
        };
        let lacked = lacked_buckets(&reason);
        if counting == Counting::EachShard && !lacked.is_empty() && zone.iter().any(has_noted) {
            // Its other shards are known to reach only the commit that the planner aimed at.
            let due = newest.and_then(|log| log.layouts.last()).map(|it| it.timeline.number_of(acknowledged));
            if due.is_none() || target_in(&reason) < due {
                return Err(format!(
                    "{zone:?} has noted commit {due:?}, but aims at an earlier one: {reason}"
                ));
            }
            partial.push(lacked);
        }
        has_lost_one |= is_destroyed(&zone, &reason);
        reasons += &format!("\n  {zone:?}: {reason}");
    }
    let holders = |bucket| partial.iter().filter(|lacked| !lacked.contains(bucket)).count();
    let partial_holders = partial.iter().flatten().map(holders).min().unwrap_or(0);
    if able.len() + partial_holders.max(usize::from(has_lost_one)) < needed {
        return Err(format!(
            "commit {acknowledged} was acknowledged, but only {able:?} can recover it{reasons}"
        ));
    }
    cluster.count(&format!("power cuts after which {} zones could recover alone", able.len()), 1);
    Ok(able.concat())
}

/// The last commit that was acknowledged of the history's writes from number `first` on.
pub fn last_acknowledged(cluster: &Cluster, first: usize) -> Commit {
    cluster.history.borrow().writes[first..].iter().filter_map(|write| write.commit()).max().unwrap_or(0)
}

pub async fn run(world: World, seed: u64) -> History {
    scenario::start_clock();
    let cluster = Cluster::found(world, seed);
    let failure = refill_and_lose_power(&cluster).await.err();
    let panic = (cluster.world.panics() > 0).then(|| "a node's task panicked".to_owned());
    History { failure: panic.or(failure), tally: cluster.history.take().tally, ..History::default() }
}

async fn refill_and_lose_power(cluster: &Cluster) -> Result<(), String> {
    let Cluster { world, random, .. } = cluster;
    eventually(cluster, "come up", async || cluster.is_whole()).await?;
    let mut refilled = cluster.zone_of(cluster.any_id());
    refilled.retain(|_| !cluster.has_one_zone() && random.chance(0.6));
    let images = Vec::from_iter(refilled.iter().map(|&id| world.disk(id).image()));
    write_and_load(cluster, Instant::now() + STORM_MAX / 3, None).await?;

    for (&id, image) in refilled.iter().zip(&images) {
        world.crash(id);
        if random.chance(0.5) {
            world.disk(id).wipe()
        } else {
            world.disk(id).restore(image)
        }
        cluster.start(id);
    }
    // Those disks took their copies of the writes so far with them, and so does a disk whose loss is not yet reported.
    // But a later write vouches for all that came before it.
    let has_reported = |&id: &NodeId| cluster.node(id).is_ok_and(|node| node.log().standing().is_recorded);
    eventually(cluster, "hear of the disks", async || refilled.iter().all(has_reported)).await?;

    let faults = Faults::only(cluster, |fault| !fault.loses_data());
    let end = Instant::now() + random.duration(Duration::ZERO, STORM_MAX);
    let acknowledged = write_and_load(cluster, end, Some(&faults)).await?;
    cluster.ids().into_iter().for_each(|id| world.crash(id));
    if acknowledged > 0 {
        let zones = BTreeSet::from_iter(cluster.ids().into_iter().map(|id| cluster.zone_of(id)));
        match check(cluster, acknowledged, if cluster.has_one_zone() { 1 } else { 2 }) {
            // A slow refill and a fault elsewhere can leave one zone whole. This passes only if the log says so.
            Err(_) if zones.len() == 3 => {
                check_counting(cluster, acknowledged, 2, Counting::EachShard)?;
                dead_nodes::cut_power_and_check(cluster, acknowledged)?;
            }
            outcome => _ = outcome?,
        }
    }
    Ok(())
}

/// Breaks off at `end`, in the middle of any fault, and gives the last commit that was acknowledged.
pub async fn write_and_load(
    cluster: &Cluster,
    end: Instant,
    faults: Option<&Faults<'_>>,
) -> Result<Commit, String> {
    let (first, loads) = (cluster.history.borrow().writes.len(), RefCell::new(Vec::new()));
    let strikers = faults.into_iter().flat_map(|faults| [faults; 2]).map(|it| it.keep_striking(end));
    let clients = async {
        let writers = join_all((0..2).map(|_| clients::keep_writing(cluster, end)));
        let (_, _, ()) = futures::join!(join_all(strikers), writers, sleep(STORM_MAX));
        Ok(())
    };
    let loader = cluster.random.apart(releases::keep_loading(cluster, end, &loads));
    if let Ok(failed) = timeout_at(end, async { futures::try_join!(clients, loader) }).await {
        failed?;
    }
    Ok(releases::last_commit(&loads.borrow()).max(last_acknowledged(cluster, first)))
}
