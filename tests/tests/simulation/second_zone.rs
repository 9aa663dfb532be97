//! One run in which a cluster of one zone gets a second, and its leader gets an old disk while the votes move.
//!
//! The fault follows a change of voters, and not the clock, so any three seeds in a row meet every step of that move.

use std::time::Duration;

use hexad_runtime::sim::World;
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;
use crate::cold_starts::under_load;
use crate::history::History;
use crate::scenario::eventually;

/// From three votes in one zone to one in each of two.
const STEPS: u64 = 3;
const SECOND: Duration = Duration::from_secs(1);

pub async fn run(world: World, seed: u64) -> History {
    let cluster = Cluster::found_with(world, seed, |config| {
        (config.nodes, config.zones) = (3, 1);
        // The old disk has the only replicas of its shards, which must catch up from the log.
        (config.settings.log_retained_bytes, config.settings.flush_interval) = (1 << 30, 3600 * SECOND);
    });
    under_load(&cluster, strike(&cluster, seed % STEPS + 1)).await
}

async fn strike(cluster: &Cluster, steps: u64) -> Result<(), String> {
    let world = &cluster.world;
    eventually(cluster, "come up", async || cluster.is_whole()).await?;
    let images = [1, 2, 3].map(|id| world.disk(id).image());
    sleep(SECOND).await;

    cluster.site.borrow_mut().zones.insert(4, 2);
    cluster.start(4);
    let voters = || cluster.layout().map(|it| Vec::from_iter(it.placement.voters().map(|voter| voter.id)));
    for _ in 0..steps {
        let before = voters();
        let change = async {
            while voters() == before {
                sleep(Duration::from_millis(1)).await;
            }
        };
        timeout(60 * SECOND, change).await.map_err(|_| format!("the votes stay with {before:?}"))?;
    }
    let victim = cluster.leader().filter(|&leader| leader != 4).unwrap_or(1);
    world.crash(victim);
    cluster.restore_disk(victim, &images[victim as usize - 1]);
    cluster.start(victim);
    Ok(())
}
