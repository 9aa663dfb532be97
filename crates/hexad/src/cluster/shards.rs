//! `hexad cluster shards`, `split` and `copies`, which work on any cluster through one of its nodes.

use std::io::Write;

use anyhow::Result;
use hexad_model::{CopyCount, NodeId, ShardId};
use reqwest::Method;
use serde::Deserialize;

use crate::client::Endpoint;

#[derive(Deserialize)]
struct Shard {
    shard: String,
    copies: Vec<ShardInCopy>,
    building: Vec<NodeId>,
    splitting: bool,
    #[serde(default)]
    extras: Vec<Extra>,
}

#[derive(Deserialize)]
struct Extra {
    node: NodeId,
    share: f64,
    ready: bool,
}

/// The nodes, of any zone, that serve a shard for the copies of one number.
#[derive(Deserialize)]
struct ShardInCopy {
    copy: u32,
    serving: Vec<NodeId>,
}

pub async fn list(endpoint: &Endpoint) -> Result<()> {
    for shard in endpoint.call(Method::GET, "/admin/shards").await?.json::<Vec<Shard>>().await? {
        let doing = match (shard.splitting, shard.building.is_empty()) {
            (true, _) => ", splitting".to_owned(),
            (false, false) => format!(", being built on {:?}", shard.building),
            (false, true) => String::new(),
        };
        let holders = shard.copies.iter().map(|ShardInCopy { copy, serving }| match copy {
            1 => format!("on nodes {serving:?}"),
            _ => format!("copy {copy} on {serving:?}"),
        });
        let extras = shard.extras.iter().map(|Extra { node, share, ready }| match ready {
            true => format!("extra on {node} for {:.0}%", share * 100.0),
            false => format!("extra being built on {node}"),
        });
        let holders = Vec::from_iter(holders.chain(extras)).join(", ");
        writeln!(std::io::stdout(), "{} {holders}{doing}", shard.shard)?;
    }
    Ok(())
}

/// The cluster goes on with the change even if this is interrupted.
pub async fn set_copies(endpoint: &Endpoint, count: CopyCount) -> Result<()> {
    endpoint.see_through(Method::POST, &format!("/admin/copies/{count}")).await?;
    match count {
        CopyCount::Auto => eprintln!("From now on, nodes that no copy has a shard for start further copies."),
        CopyCount::Fixed(count) => eprintln!("Copies in each zone that has the nodes for them: {count}."),
    }
    Ok(())
}

/// Asking again is harmless, and also renews a split that was called off because a node died.
pub async fn split(endpoint: &Endpoint, shard: ShardId) -> Result<()> {
    endpoint.see_through(Method::POST, &format!("/admin/shards/{shard}/split")).await?;
    eprintln!("Shard {shard} has given way to its halves.");
    Ok(())
}
