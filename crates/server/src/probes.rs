//! `/health` and `/ready`, for supervisors, load balancers and `hexad cluster status`. They need no token, and
//! say nothing about the data.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use hexad_model::{Commit, Epoch, NodeId};
use hexad_node::NodeState;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::Server;
use crate::audit::Audit;

/// The body of `/ready`, whether it says yes or no.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Readiness {
    pub cluster: String,
    /// `None` while the node waits for a cluster to join.
    pub epoch: Option<Epoch>,
    /// That of its folder, while the node waits for others before it starts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waits_in: Option<Epoch>,
    pub id: NodeId,
    pub state: NodeState,
    pub voter: bool,
    pub leader: bool,
    pub commit: Commit,
    /// Why the commit log has no leader, and what would give it one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub outage: Option<String>,
    /// Why its voter will not go on from the folders that the nodes have now.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub missing_commits: Option<String>,
    /// Whether that ends once the empty nodes are started with `--replaces-lost-disk`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub waits_for_disks: bool,
    /// Whether it is unready because the votes are changing. That can befall a node which was ready a moment ago.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub waits_for_votes: bool,
    /// Whether it serves nothing until the operator runs `hexad cluster upgrade`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub waits_for_upgrade: bool,
    /// Whether the cluster has let it go. A launcher's file may list it all the same.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub retired: bool,
    /// Why zones are not rebuilding the shards that they lack, if it is the leader.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stalled_repairs: Vec<String>,
}

pub fn routes() -> Router<Arc<Server>> {
    Router::new().route("/health", get(async || "alive\n")).route("/ready", get(ready))
}

async fn ready(State(server): State<Arc<Server>>) -> Response {
    let (status, log) = (server.node.status(), server.node.log().status());
    let needed_upgrade = server.node.needed_upgrade().map(|reason| reason.to_string());
    let readiness = Readiness {
        cluster: server.node.env().net.cluster().to_owned(),
        epoch: Some(server.node.identity().epoch),
        waits_in: None,
        id: status.id,
        state: status.state,
        voter: status.voter,
        leader: status.leader,
        commit: status.commit,
        outage: log.outage,
        missing_commits: log.missing_commits,
        waits_for_disks: log.waits_for_disks,
        waits_for_votes: status.state != NodeState::Ready && server.node.waits_for_votes(),
        waits_for_upgrade: needed_upgrade.is_some(),
        retired: server.node.is_retired(),
        stalled_repairs: server.node.stalled_repairs(),
    };
    let sickness =
        status.disk_sickness.map(|sickness| format!("this node is not ready: {}", sickness.reason));
    let detail = match status.state {
        NodeState::Ready if server.audit.as_ref().is_some_and(Audit::is_failing) => {
            "this node cannot write its audit, and so gives out no data"
        }
        NodeState::Ready => return Json(readiness).into_response(),
        NodeState::CatchingUp => "this node is catching up",
        NodeState::Unreachable => "this node cannot reach the commit log",
    };
    not_ready(
        &readiness,
        readiness.outage.as_deref().or(sickness.as_deref()).or(needed_upgrade.as_deref()).unwrap_or(detail),
    )
}

/// The 503 of `/ready`, which is both a problem and a [`Readiness`].
pub fn not_ready(readiness: &Readiness, detail: &str) -> Response {
    let mut problem = json!(readiness);
    problem["title"] = "Service Unavailable".into();
    problem["status"] = 503.into();
    problem["detail"] = detail.into();
    let content_type = [(header::CONTENT_TYPE, "application/problem+json")];
    (StatusCode::SERVICE_UNAVAILABLE, content_type, problem.to_string()).into_response()
}
