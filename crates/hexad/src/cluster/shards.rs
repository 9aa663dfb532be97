//! `hexad cluster shards` and `hexad cluster split`, which work on any cluster through one of its nodes.

use std::io::Write;

use anyhow::Result;
use hexad_model::{NodeId, ShardId};
use reqwest::Method;
use serde::Deserialize;

use crate::client::Endpoint;

#[derive(Deserialize)]
struct Shard {
    shard: String,
    serving: Vec<NodeId>,
    building: Vec<NodeId>,
    splitting: bool,
}

pub async fn list(endpoint: &Endpoint) -> Result<()> {
    for shard in endpoint.call(Method::GET, "/admin/shards").await?.json::<Vec<Shard>>().await? {
        let doing = match (shard.splitting, shard.building.is_empty()) {
            (true, _) => ", splitting".to_owned(),
            (false, false) => format!(", being built on {:?}", shard.building),
            (false, true) => String::new(),
        };
        writeln!(std::io::stdout(), "{} on nodes {:?}{doing}", shard.shard, shard.serving)?;
    }
    Ok(())
}

/// Asking again is harmless, and also renews a split that was called off because a node died.
pub async fn split(endpoint: &Endpoint, shard: ShardId) -> Result<()> {
    endpoint.see_through(Method::POST, &format!("/admin/shards/{shard}/split")).await?;
    eprintln!("Shard {shard} has given way to its halves.");
    Ok(())
}
