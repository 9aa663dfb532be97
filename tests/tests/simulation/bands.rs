//! The other scenarios, on clusters with bands. Those are set amid faults, or in a race with the first clients.

use std::sync::Arc;
use std::time::Duration;

use hexad_model::{BUCKETS, Band, Bucket, Error};
use hexad_node::Node;
use hexad_node::load::{Call, SetBands};
use hexad_runtime::sim::World;
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::faults::Faults;
use crate::history::History;
use crate::requests::BASE;
use crate::{clients, disaster, releases, scenario};

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const STORM: Duration = Duration::from_secs(3);

pub async fn run(world: World, seed: u64) -> History {
    scenario::start_clock();
    let cluster = Cluster::found_with(world, seed, |config| config.shards = Some(2 + seed as usize % 5));
    if let Err(failure) = set(&cluster, seed.is_multiple_of(3)).await {
        return History { failure: Some(failure), ..cluster.history.take() };
    }
    match seed % 3 {
        0 => scenario::run_on(cluster, false).await,
        1 => releases::run_on(cluster).await,
        _ => disaster::run_on(cluster).await,
    }
}

async fn set(cluster: &Cluster, has_rivals: bool) -> Result<(), String> {
    let random = &cluster.random;
    let band = |prefix: String| {
        Band::new(prefix, random.below(BUCKETS as u64) as Bucket, Band::WIDTH_MIN << random.below(7))
    };
    let namespaces = ["e", "new", "g", "s", "o", "Common"].map(|name| format!("<{BASE}{name}"));
    let list = Vec::from_iter(namespaces.into_iter().chain(["\"long".into()]).map(band));
    let try_to_set = async || {
        let list = list.clone();
        let call = |node: Arc<Node>| async move { SetBands(list).answer(&node).await };
        match cluster.on(cluster.any_id(), CALL_TIMEOUT, call).await {
            Ok(()) => cluster.count("bands set", 1),
            Err(Error::Invalid(_)) if has_rivals => cluster.count("bands that came too late", 1),
            Err(_) => return false,
        }
        true
    };

    scenario::eventually(cluster, "come up", async || cluster.is_whole()).await?;
    let (faults, until) = (Faults::new(cluster), Instant::now() + STORM);
    let delay = || sleep(random.duration(Duration::ZERO, Duration::from_millis(100)));
    let (outcome, ()) = futures::join!(
        async {
            delay().await;
            scenario::eventually(cluster, "answer the bands", try_to_set).await
        },
        async {
            if has_rivals {
                let write = async || {
                    delay().await;
                    clients::keep_writing(cluster, until).await;
                };
                futures::join!(
                    faults.keep_striking(until),
                    write(),
                    write(),
                    clients::keep_reading(cluster, until)
                );
            }
        },
    );
    cluster.ids().into_iter().for_each(|id| cluster.start(id));
    outcome
}
