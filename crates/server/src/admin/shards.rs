//! `/admin/shards`: where each shard lives, and the orders to split one and to change the number of copies.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Extension, Router};
use hexad_model::{CopyCount, NodeId, Shard, ShardId};
use hexad_node::PlacementOrder;
use serde_json::json;
use tokio::time::Instant;

use crate::connections::Connection;
use crate::{Problem, Server, reports};

pub fn routes() -> Router<Arc<Server>> {
    Router::new()
        .route("/admin/shards", get(shards))
        .route("/admin/shards/{shard}/split", post(split))
        .route("/admin/copies/{count}", post(set_copies))
}

async fn shards(
    State(server): State<Arc<Server>>,
    Extension(connection): Extension<Connection>,
) -> Result<Response, Problem> {
    let placement = server.confirmed_layout().await?.placement.clone();
    let describe = |shard: &Shard| {
        let extras = placement.extras_of(shard.id).map(
            |it| json!({ "node": it.node, "share": f64::from(it.per_mille) / 1e3, "ready": it.is_ready }),
        );
        let mut copies: BTreeMap<_, Vec<NodeId>> = BTreeMap::new();
        shard
            .serving()
            .for_each(|node| copies.entry(placement.copies.number_of(node)).or_default().push(node));
        let copies =
            copies.into_iter().map(|(number, nodes)| json!({ "copy": number + 1, "serving": nodes }));
        json!({
            "shard": shard.id.to_string(),
            "serving": Vec::from_iter(shard.serving()),
            "copies": Vec::from_iter(copies),
            "building": Vec::from_iter(placement.builders(shard)),
        "extras": Vec::from_iter(extras),
            "splitting": placement.splitting.contains(&shard.id),
        })
    };
    let shards = reports::json_bytes(&placement.shards().iter().map(describe).collect());
    Ok(reports::respond(&connection, reports::JSON, shards))
}

/// 202, with a line on why, while copies are being built or given up; 204 once every zone has the number that was asked for. With `auto`
/// there is nothing to wait for.
async fn set_copies(
    State(server): State<Arc<Server>>,
    Path(count): Path<String>,
) -> Result<(StatusCode, String), Problem> {
    let count: CopyCount = count.parse()?;
    server.node.order(&PlacementOrder::SetCopies(count), server.deadline(Instant::now(), None)).await?;
    let placement = &server.confirmed_layout().await?.placement;
    if count == CopyCount::Auto || placement.has_wanted_copies() {
        return Ok((StatusCode::NO_CONTENT, String::new()));
    }
    let serving = placement.shards().iter().flat_map(Shard::serving).count();
    let waits = match placement.shards().iter().flat_map(|shard| placement.builders(shard)).count() {
        0 => "no replica is being built. One is built only on a node of its copy that is ready and has room, and given up \
              only once the others are sound; see `hexad cluster status`\n"
            .to_owned(),
        building => format!("{building} replicas are being built, and {serving} serve\n"),
    };
    Ok((StatusCode::ACCEPTED, waits))
}

/// 202 while the halves are being built; 204 once they have taken over.
async fn split(
    State(server): State<Arc<Server>>,
    Path(shard): Path<String>,
) -> Result<(StatusCode, String), Problem> {
    let shard: ShardId = shard.parse()?;
    let deadline = server.deadline(Instant::now(), None);
    // A split that is under way outlasts a node's restart.
    if !server.node.log().layout().placement.splitting.contains(&shard) {
        server.node.check_can_split(shard).await?;
    }
    let ordered = server.node.order(&PlacementOrder::Split(shard), deadline).await;
    let layout = server.confirmed_layout().await?;
    let placement = &layout.placement;
    if shard.halves().is_some_and(|halves| halves.iter().all(|&half| placement.shard(half).is_some())) {
        return Ok((StatusCode::NO_CONTENT, String::new()));
    }
    ordered?;
    let waits = match layout.loads.first() {
        Some(&load) => format!(
            "it waits for the load, dump or backup that began at commit {}\n",
            layout.timeline.number_of(load)
        ),
        None => format!(
            "the nodes of shard {shard} build its halves, for which they must be ready and have room\n"
        ),
    };
    Ok((StatusCode::ACCEPTED, waits))
}
