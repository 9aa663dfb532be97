//! One run in which the power fails everywhere under load, and one voter's machine stays away.
//!
//! With six voters the cluster must take writes again unaided, although a zone's disks may be old or empty. With
//! three it must do so once an operator has resumed it. Either way the missing machine then returns.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hexad_model::NodeId;
use hexad_node::{Node, ResumeOptions};
use hexad_runtime::sim::{DiskImage, World};
use tokio::time::{Instant, sleep};

use crate::clients;
use crate::cluster::Cluster;
use crate::history::History;
use crate::scenario::{eventually, recover};

const ROUNDS: usize = 2;
const CLIENTS: usize = 2;
const SECOND: Duration = Duration::from_secs(1);

pub async fn run(world: World, seed: u64) -> History {
    let nodes = [6, 6, 3, 7, 6, 9, 4, 15][seed as usize % 8];
    let cluster = Cluster::found_with(world, seed, |config| {
        (config.nodes, config.zones) = (nodes, 3);
        // A log that is trimmed past a lagging replica leaves its shard on two disks, and both may be hit here.
        config.settings.log_retained_bytes = 1 << 20;
    });
    let is_over = Cell::new(false);
    let faults = async {
        let outcome = strike(&cluster, if nodes < 6 { 3 } else { 6 }).await;
        is_over.set(true);
        outcome
    };
    let client = async |is_writer: bool| {
        while !is_over.get() {
            match is_writer {
                true => clients::keep_writing(&cluster, Instant::now() + SECOND).await,
                false => clients::keep_reading(&cluster, Instant::now() + SECOND).await,
            }
        }
    };
    let strike_and_recover = async {
        futures::join!(faults, join_all((0..2 * CLIENTS).map(|it| client(it < CLIENTS)))).0?;
        recover(&cluster).await
    };
    let failure = tokio::select! {
        biased;
        outcome = strike_and_recover => outcome.err(),
        never = cluster.keep_starting_again() => never,
    };
    let panic = (cluster.world.panics() > 0).then(|| "a node's task panicked".to_owned());
    History { failure: panic.or(failure), ..cluster.history.take() }
}

async fn strike(cluster: &Cluster, voter_count: usize) -> Result<(), String> {
    let Cluster { world, random, .. } = cluster;
    let voters = || -> Vec<NodeId> {
        cluster.layout().iter().flat_map(|layout| layout.placement.voters()).map(|it| it.id).collect()
    };
    let is_whole = async || cluster.is_whole() && voters().len() == voter_count;
    for _ in 0..ROUNDS {
        eventually(cluster, "become whole", &is_whole).await?;
        let images: Vec<DiskImage> = cluster.ids().into_iter().map(|id| world.disk(id).image()).collect();
        sleep(random.duration(SECOND, 3 * SECOND)).await;

        // As many voters lag as can, so that the last writes have the fewest copies.
        let mut voters = voters();
        random.shuffle(&mut voters);
        let laggards = &voters[..(voter_count - 1) / 2];
        laggards.iter().for_each(|&id| world.isolate(id));
        sleep(random.duration(Duration::ZERO, 2 * SECOND)).await;

        let away = cluster.leader().filter(|id| random.chance(0.5) && voters.contains(id));
        let away = away.unwrap_or_else(|| *random.choose(&voters).expect("there are voters"));
        let others: Vec<NodeId> = cluster.ids().into_iter().filter(|&id| id != away).collect();
        others.iter().for_each(|&id| world.crash(id));
        world.heal();
        // It may also go on running where nobody can reach it, and believe that it still leads.
        world.isolate(away);
        if random.chance(0.6) {
            world.crash(away);
        }
        let disks =
            if voter_count == 6 { ["sound", "old", "empty"][random.below(3) as usize] } else { "sound" };
        for id in cluster.zone_of(cluster.any_id()).into_iter().filter(|&id| id != away && disks != "sound") {
            let image = if disks == "old" { &images[id as usize - 1] } else { &DiskImage::default() };
            world.disk(id).restore(image);
        }
        tracing::info!(away, disks, ?laggards, "the power is back");
        for &id in &others {
            cluster.start(id);
            sleep(random.duration(Duration::ZERO, SECOND / 4)).await;
        }

        let any_other = || *random.choose(&others).expect("there are nodes");
        if voter_count == 3 {
            let options = ResumeOptions::default();
            let resume = async move |node: Arc<Node>| {
                node.resume(&[away], options, Instant::now() + 20 * SECOND).await
            };
            let resumes = async || cluster.on(any_other(), 30 * SECOND, resume).await.is_ok();
            eventually(cluster, "resume at an operator's word", resumes).await?;
        }
        let number = clients::new_write(cluster);
        let writes = async || clients::send(cluster, number, any_other()).await;
        eventually(cluster, &format!("take a write without node {away}"), writes).await?;
        cluster.count(&format!("cold starts of {voter_count} voters with a zone's disks {disks}"), 1);

        sleep(random.duration(Duration::ZERO, 5 * SECOND)).await;
        world.heal();
        cluster.start(away);
    }
    eventually(cluster, "become whole", &is_whole).await
}
