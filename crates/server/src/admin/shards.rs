//! `/admin/shards`: where each shard lives, and the order to split one.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use hexad_model::{NodeId, Shard, ShardId};
use hexad_node::PlacementOrder;
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::{Problem, Server};

pub fn routes() -> Router<Arc<Server>> {
    Router::new().route("/admin/shards", get(shards)).route("/admin/shards/{shard}/split", post(split))
}

async fn shards(State(server): State<Arc<Server>>) -> Result<Json<Vec<Value>>, Problem> {
    let placement = server.confirmed_layout().await?.placement.clone();
    let describe = |shard: &Shard| {
        let nodes = |serving: bool| -> Vec<NodeId> {
            let replicas = shard.replicas.iter().filter(|replica| replica.serving == serving);
            replicas.map(|replica| replica.node).collect()
        };
        json!({
            "shard": shard.id.to_string(),
            "serving": nodes(true),
            "building": nodes(false),
            "splitting": placement.splitting.contains(&shard.id),
        })
    };
    Ok(Json(placement.shards().iter().map(describe).collect()))
}

/// 202 while the halves are being built; 204 once they have taken over.
async fn split(State(server): State<Arc<Server>>, Path(shard): Path<String>) -> Result<StatusCode, Problem> {
    let shard: ShardId = shard.parse()?;
    let deadline = server.deadline(Instant::now(), None);
    let ordered = server.node.order(&PlacementOrder::Split(shard), deadline).await;
    let placement = server.confirmed_layout().await?.placement.clone();
    if shard.halves().is_some_and(|halves| halves.iter().all(|&half| placement.shard(half).is_some())) {
        return Ok(StatusCode::NO_CONTENT);
    }
    ordered?;
    Ok(StatusCode::ACCEPTED)
}
