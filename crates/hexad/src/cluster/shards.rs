//! `hexad cluster shards` and `hexad cluster split`, which work on any cluster through one of its nodes.

use std::time::Duration;

use anyhow::Result;
use hexad_model::{NodeId, ShardId};
use reqwest::{Method, StatusCode};
use serde::Deserialize;

use crate::client::{Endpoint, checked};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Deserialize)]
struct Shard {
    shard: String,
    serving: Vec<NodeId>,
    building: Vec<NodeId>,
    splitting: bool,
}

pub async fn list(endpoint: &Endpoint) -> Result<()> {
    let response = checked(endpoint.request(Method::GET, "/admin/shards")?.send().await?, "").await?;
    for shard in serde_json::from_slice::<Vec<Shard>>(&response.bytes().await?)? {
        let doing = match (shard.splitting, shard.building.is_empty()) {
            (true, _) => ", splitting".to_owned(),
            (false, false) => format!(", being built on {:?}", shard.building),
            (false, true) => String::new(),
        };
        println!("{} on nodes {:?}{doing}", shard.shard, shard.serving);
    }
    Ok(())
}

/// Asking again is harmless, and also renews a split that was called off because a node died.
pub async fn split(endpoint: &Endpoint, shard: ShardId) -> Result<()> {
    let path = format!("/admin/shards/{shard}/split");
    while checked(endpoint.request(Method::POST, &path)?.send().await?, "").await?.status()
        == StatusCode::ACCEPTED
    {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    eprintln!("Shard {shard} has given way to its halves.");
    Ok(())
}
