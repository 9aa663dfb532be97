//! Nodes without a vote die in two or three zones, and are rebuilt so slowly that no two zones are whole.
//!
//! Writes and loads must go on while every shard has two replicas. When the power then fails, the other zones must
//! recover every acknowledged commit, whichever is left out.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hexad_log::recovery::commits_without_two_whole_zones;
use hexad_model::{Commit, NodeId};
use hexad_node::recovery::Plan;
use hexad_node::{Node, WriteRequest};
use hexad_runtime::sim::World;
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::disaster::{self, unreadable};
use crate::faults::Faults;
use crate::history::History;
use crate::requests::WHOLE_STORE;
use crate::scenario::{self, eventually};
use crate::two_zones::{self, write_and_load};
use crate::{clients, releases};

const SECOND: Duration = Duration::from_secs(1);
const DEAD_AFTER: Duration = Duration::from_secs(3);
/// By then the leader has marked the replicas of a node that died.
const MARKED_AFTER: Duration = Duration::from_secs(12);

pub async fn run(world: World, seed: u64, play: impl AsyncFn(&Cluster) -> Result<(), String>) -> History {
    scenario::start_clock();
    let random = world.random().fork();
    let pick = |options: &[u32]| *random.choose(options).expect("there are some");
    let cluster = Cluster::found_with(world, seed, |config| {
        config.zones = pick(&[3, 3, 3, 4]);
        config.nodes = 5 * config.zones;
        config.shards = Some(pick(&[5, 5, 10]) as usize);
        config.settings.voters_max = (config.zones * pick(&[1, 2])) as usize;
        config.settings.dead_after = DEAD_AFTER;
        config.settings.copy_bytes_per_second = pick(&[100, 300]).into();
    });
    let failure = play(&cluster).await.err();
    let panic = (cluster.world.panics() > 0).then(|| "a node's task panicked".to_owned());
    History { failure: panic.or(failure), tally: cluster.history.take().tally, ..History::default() }
}

/// Nothing else goes wrong, so no write may wait, and a recovery must give exactly the graph that was there.
pub async fn in_calm(cluster: &Cluster) -> Result<(), String> {
    let world = &cluster.world;
    let dead = fill_and_kill(cluster, false).await?;
    dead.iter().for_each(|&id| world.disk(id).wipe());
    let (marked_by, leader) = (Instant::now() + MARKED_AFTER, cluster.leader().ok_or("there is no leader")?);
    while Instant::now() < marked_by {
        write_promptly(cluster, leader).await?;
        sleep(SECOND / 10).await;
    }
    let (loads, patience_ends) = (RefCell::new(Vec::new()), Instant::now() + 20 * SECOND);
    while releases::last_commit(&loads.borrow()) == 0 {
        if Instant::now() > patience_ends {
            return Err(format!("with nodes {dead:?} dead, no load commits"));
        }
        releases::keep_loading(cluster, Instant::now() + SECOND / 10, &loads).await?;
    }
    let (acknowledged, graph) = (write_promptly(cluster, leader).await?, read_all(cluster, leader).await?);
    cut_power_and_check(cluster, acknowledged)?;

    let lost = cluster.zone_of(cluster.any_id());
    let survivors = all_but(cluster, &[lost, dead].concat());
    disaster::apply(world, &plan_for(cluster, &survivors)?, &survivors, None)
        .map_err(|error| format!("a recovery failed: {error}"))?;
    survivors.iter().for_each(|&id| cluster.start(id));
    if read_all(cluster, survivors[0]).await? != graph {
        return Err(format!("after a recovery, nodes {survivors:?} have another graph"));
    }
    Ok(())
}

/// Other faults strike too, and the power fails at any moment. The dead may share a shard, and may come back.
pub async fn in_storm(cluster: &Cluster) -> Result<(), String> {
    let Cluster { world, random, .. } = cluster;
    let dead = fill_and_kill(cluster, random.chance(0.2)).await?;
    let placement = cluster.layout().expect("the voters run").placement.clone();
    let does_a_copy_survive = placement.shards().iter().all(|it| it.serving().any(|id| !dead.contains(&id)));
    if random.chance(0.5) && does_a_copy_survive {
        dead.iter().for_each(|&id| world.disk(id).wipe());
        // Until its loss is reported, a disk counts as one that fails just after the write.
        write_and_load(cluster, Instant::now() + MARKED_AFTER, None).await?;
    }
    let (faults, length) =
        (Faults::only(cluster, |it| !it.loses_data()), random.duration(SECOND, 40 * SECOND));
    let come_back = async {
        sleep(random.duration(Duration::ZERO, length)).await;
        for id in dead.iter().filter(|_| random.chance(0.2)) {
            cluster.site.borrow_mut().held.remove(id);
            cluster.start(*id);
        }
    };
    let (acknowledged, ()) = futures::join!(
        write_and_load(cluster, Instant::now() + length, Some(&faults)),
        random.apart(come_back)
    );
    match acknowledged? {
        0 => Ok(()),
        acknowledged => cut_power_and_check(cluster, acknowledged),
    }
}

/// Gives the cluster some data, and then kills a node without a vote in each of two or three zones.
async fn fill_and_kill(cluster: &Cluster, may_share_shards: bool) -> Result<Vec<NodeId>, String> {
    eventually(cluster, "come up", async || cluster.is_whole()).await?;
    write_and_load(cluster, Instant::now() + 6 * SECOND, None).await?;
    let placement = cluster.layout().expect("it is up").placement.clone();
    let mut candidates = Vec::from_iter(placement.members().iter().filter(|it| !it.voter).map(|it| it.id));
    cluster.random.shuffle(&mut candidates);
    let are_apart = |pair: [NodeId; 2]| {
        let mut shards = placement.shards().iter();
        let share_one = shards.any(|shard| pair.iter().all(|&id| shard.serving().any(|it| it == id)));
        placement.zone_of(pair[0]) != placement.zone_of(pair[1]) && (may_share_shards || !share_one)
    };
    let mut dead = Vec::new();
    for id in candidates {
        if dead.iter().all(|&other| are_apart([id, other])) {
            dead.push(id);
        }
    }
    dead.truncate(2 + cluster.random.below(2) as usize);
    tracing::info!(?dead, "nodes die");
    cluster.site.borrow_mut().held.extend(&dead);
    dead.iter().for_each(|&id| cluster.world.crash(id));
    Ok(dead)
}

/// A write that changes nothing needs the zones as any other does.
async fn write_promptly(cluster: &Cluster, id: NodeId) -> Result<Commit, String> {
    let key = Some(hexad_log::IdempotencyKey::new(cluster.random.u64().to_string(), 0));
    let request = WriteRequest { key, ..WriteRequest::new(Instant::now() + 5 * SECOND) };
    let written = cluster.on(id, SECOND / 2, async move |node: Arc<Node>| node.write(request).await).await;
    written.map_err(|error| format!("every shard has two replicas, but a write fails: {error}"))
}

async fn read_all(cluster: &Cluster, id: NodeId) -> Result<BTreeSet<String>, String> {
    let mut rows = BTreeSet::new();
    for text in WHOLE_STORE {
        eventually(cluster, "answer", async || clients::read(cluster, text, id).await).await?;
        let read = cluster.history.borrow_mut().reads.pop().expect("it was recorded");
        rows.extend(read.exchange.outcome.expect("it succeeded").1);
    }
    Ok(rows)
}

pub fn cut_power_and_check(cluster: &Cluster, acknowledged: Commit) -> Result<(), String> {
    let (world, ids) = (&cluster.world, cluster.ids());
    ids.iter().for_each(|&id| world.crash(id));
    world.heal();
    let zones = BTreeSet::from_iter(ids.iter().map(|&id| cluster.zone_of(id)));
    for zone in &zones {
        let Plan { commit, doubts, .. } = plan_for(cluster, &all_but(cluster, zone))?;
        // Even a later commit must be within every shard's reach, or the recovery would ask for `--roll-back`.
        if commit < acknowledged || doubts.iter().any(|doubt| doubt.contains("no surviving replica")) {
            return Err(format!(
                "commit {acknowledged} was acknowledged, but without {zone:?} a recovery ends at {commit}: {doubts:?}"
            ));
        }
    }

    let mut scattered = BTreeSet::new();
    for id in ids {
        scattered.extend(commits_without_two_whole_zones(&world.start(id).disk).map_err(unreadable)?);
        world.kill(id);
    }
    cluster.count("last writes made without two whole zones", scattered.contains(&acknowledged).into());
    // The acknowledgement may have come at any later commit. Among four zones, it need not wait for two that are whole.
    if zones.len() == 3 && scattered.range(acknowledged..).next().is_none() {
        two_zones::check(cluster, acknowledged, 2)?;
    }
    Ok(())
}

fn all_but(cluster: &Cluster, left_out: &[NodeId]) -> Vec<NodeId> {
    cluster.ids().into_iter().filter(|id| !left_out.contains(id)).collect()
}

fn plan_for(cluster: &Cluster, survivors: &[NodeId]) -> Result<Plan, String> {
    let plan = disaster::reports(&cluster.world, survivors).and_then(|reports| Plan::new(&reports));
    plan.map_err(|refusal| format!("nodes {survivors:?} cannot be recovered: {refusal}"))
}
