//! One run in which the power fails under load, members without a vote stay away, and the operator declares them lost.
//!
//! First the operator is wrong: other disks are old copies, and the members that know better are only slow to start. The
//! cluster must not go on, whichever of them are declared. Then some are gone for good, and one command must bring it back.

use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Commit, Error, NodeId, Placement, Result};
use hexad_node::Node;
use hexad_runtime::sim::World;
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::cold_starts::{under_load, wait_for_disks};
use crate::history::History;
use crate::scenario::eventually;

const SECOND: Duration = Duration::from_secs(1);
const COMMAND_TIME_MAX: Duration = Duration::from_secs(60);
const RESTORED_WITHIN: Duration = Duration::from_secs(10);

pub async fn run(world: World, seed: u64) -> History {
    let cluster = Cluster::found_with(world, seed, |config| {
        (config.nodes, config.settings.voters_max) = [(9, 3), (12, 6), (15, 6)][seed as usize % 3];
        // No member is given up meanwhile, since a cold start would then not wait for it.
        (config.zones, config.settings.dead_after) = (3, 300 * SECOND);
    });
    let strike = async {
        declare_in_error(&cluster).await?;
        declare_rightly(&cluster).await
    };
    under_load(&cluster, strike).await
}

async fn whole_placement(cluster: &Cluster) -> Result<Arc<Placement>, String> {
    cluster.ids().into_iter().for_each(|id| cluster.start(id));
    eventually(cluster, "become whole", async || cluster.is_whole()).await?;
    sleep(cluster.random.duration(SECOND, 3 * SECOND)).await;
    Ok(cluster.layout().expect("the nodes run").placement.clone())
}

/// Starts all nodes but those that are `away`, and gives them.
async fn start_without(cluster: &Cluster, away: &[NodeId]) -> Vec<NodeId> {
    let others = Vec::from_iter(cluster.ids().into_iter().filter(|id| !away.contains(id)));
    others.iter().for_each(|&id| cluster.start(id));
    sleep(cluster.random.duration(2 * SECOND, 6 * SECOND)).await;
    others
}

/// `hexad cluster retire --lost`, at any of the `running` nodes.
async fn declare(cluster: &Cluster, running: &[NodeId], lost: Vec<NodeId>) -> Result<Commit> {
    let at = *cluster.random.choose(running).expect("some nodes run");
    let command =
        async move |node: Arc<Node>| node.retire_lost(&lost, Instant::now() + COMMAND_TIME_MAX).await;
    cluster.on(at, COMMAND_TIME_MAX, command).await
}

/// Two zones and all the voters are old copies. Of the members that are left, some or all are slow to start.
async fn declare_in_error(cluster: &Cluster) -> Result<(), String> {
    let Cluster { world, random, .. } = cluster;
    let (placement, zone) = (whole_placement(cluster).await?, cluster.zone_of(cluster.any_id()));
    let mut slow = Vec::from_iter(placement.possible_voters().filter(|id| zone.contains(id)));
    let restored = Vec::from_iter(cluster.ids().into_iter().filter(|id| !slow.contains(id)));
    let images = || Vec::from_iter(restored.iter().map(|&id| (id, world.disk(id).image())));
    random.shuffle(&mut slow);
    slow.truncate(1 + random.below(slow.len() as u64) as usize);

    let old = images();
    sleep(random.duration(4 * SECOND, 6 * SECOND)).await;
    cluster.ids().into_iter().for_each(|id| world.crash(id));
    let current = images();
    old.iter().for_each(|(id, image)| world.disk(*id).restore(image));
    let running = start_without(cluster, &slow).await;
    // One by one, and then all at once.
    for lost in slow.chunks(1).chain([&slow[..]]) {
        match declare(cluster, &running, lost.to_vec()).await {
            Ok(_) => return Err(format!("old copies went on without nodes {slow:?}")),
            Err(Error::Invalid(_)) => cluster.count("declarations of lost members that were refused", 1),
            Err(_) => cluster.count("declarations of lost members beside one that knew better", 1),
        }
    }
    wait_for_disks(cluster, &current).await
}

/// One member of one zone, or of each of two, is gone for good. The third zone has every shard.
async fn declare_rightly(cluster: &Cluster) -> Result<(), String> {
    let Cluster { world, random, .. } = cluster;
    let placement = whole_placement(cluster).await?;
    let mut dead = Vec::from_iter(placement.possible_voters());
    random.shuffle(&mut dead);
    dead.truncate(2);
    dead.dedup_by_key(|id| placement.zone_of(*id));
    cluster.ids().into_iter().for_each(|id| world.crash(id));
    dead.iter().for_each(|&id| world.disk(id).wipe());
    let running = start_without(cluster, &dead).await;
    wait_for_disks(cluster, &[]).await?;

    let began = Instant::now();
    let outcome = declare(cluster, &running, dead.clone()).await;
    if outcome.is_err() || began.elapsed() > RESTORED_WITHIN {
        return Err(format!("declaring nodes {dead:?} lost gave {outcome:?} after {:?}", began.elapsed()));
    }
    cluster.count("cold starts that went on without lost members", 1);
    cluster.site.borrow_mut().retired.extend(&dead);
    let have_left = async || cluster.layout().is_some_and(|it| dead.iter().all(|id| it.retired.contains(id)));
    eventually(cluster, "retire the lost members", have_left).await
}
