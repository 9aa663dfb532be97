//! `/admin/cluster` and its neighbours: every node's health and requests as seen from any one, and an
//! operator's orders.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, RawQuery, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post};
use axum::{Extension, Router};
use futures::future::join_all;
use hexad_model::{Error, Format, Member, NodeId, Placement};
use hexad_node::{NodeStatus, PlacementOrder, Upgrade, UpgradeConsent, is_vote_stuck};
use hexad_runtime::{Message, Pool, TrafficClass};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::{Instant, timeout};

use crate::access::Client;
use crate::connections::Connection;
use crate::parameters::Parameters;
use crate::running::JobSummary;
use crate::{Problem, Server, reports, resident_bytes};

/// The header of a 202 for an order that goes no further until the operator does what the body says.
pub const ORDER_STUCK: &str = "hexad-order-stuck";
/// The header that names those of the nodes to retire that have handed nothing over, as after a recovery without them.
pub const NOT_MEMBERS: &str = "hexad-not-members";

const ANSWER_TIME_MAX: Duration = Duration::from_millis(1500);
const LAYOUT_TIME_MAX: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
struct AskReport;

#[derive(Serialize, Deserialize)]
struct Report {
    status: NodeStatus,
    newest_format: Format,
    budget_bytes: usize,
    reserved_bytes: usize,
    resident_bytes: Option<u64>,
    tasks_running: usize,
    requests: Vec<JobSummary>,
}

impl Message for AskReport {
    const NAME: &'static str = "server.report";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    const IS_NAMED: bool = true;
    type Reply = Report;
}

#[derive(Serialize, Deserialize)]
struct Cancel(u64);

impl Message for Cancel {
    const NAME: &'static str = "server.cancel";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    /// Whether it was running.
    type Reply = bool;
}

pub fn answer_peers(server: &Arc<Server>) {
    let net = &server.node.env().net;
    let this = server.clone();
    net.handle(move |_, AskReport| ready(Ok(report(&this))));
    let this = server.clone();
    net.handle(move |_, Cancel(id)| ready(Ok(this.running.cancel(id))));
}

fn report(server: &Server) -> Report {
    let memory = &server.node.env().memory;
    Report {
        status: server.node.status(),
        newest_format: Format::NEWEST,
        budget_bytes: memory.budget(),
        reserved_bytes: Pool::ALL.map(|pool| memory.used(pool)).iter().sum(),
        resident_bytes: resident_bytes(),
        tasks_running: server.node.tasks_running(),
        requests: server.running.oldest(),
    }
}

pub fn routes() -> Router<Arc<Server>> {
    Router::new()
        .route("/admin/cluster", get(cluster))
        .route("/admin/init", post(init))
        .route("/admin/upgrade", post(upgrade))
        .route("/admin/lost", post(retire_lost))
        .route("/admin/nodes/{node}", delete(retire))
        .route("/admin/nodes/{node}/requests/{id}", delete(cancel))
}

/// A node that serves this belongs to a cluster. One that does not is in [`crate::waiting`].
async fn init(State(server): State<Arc<Server>>) -> Problem {
    let epoch = server.node.identity().epoch;
    Problem::new(
        StatusCode::CONFLICT,
        format!("the cluster has been founded already: this node belongs to {epoch}"),
    )
}

async fn upgrade(State(server): State<Arc<Server>>, head: Parts) -> Result<axum::Json<Upgrade>, Problem> {
    let mut parameters = Parameters::of_url(&head)?;
    let consent = UpgradeConsent {
        keep_recovery: parameters.take_flag("keep-recovery")?.unwrap_or(false),
        without_absent: parameters.take_flag("without-absent")?.unwrap_or(false),
    };
    Ok(axum::Json(server.node.upgrade(consent, server.deadline(Instant::now(), None)).await?))
}

async fn cluster(
    State(server): State<Arc<Server>>,
    Extension(connection): Extension<Connection>,
    Extension(client): Extension<Client>,
) -> Result<Response, Problem> {
    let gather = async { reports::json_bytes(&describe_cluster(&server).await) };
    let report = server.cluster_report.fresh(gather).await;
    client.warrant.check(&server.node.log().layout())?;
    Ok(reports::respond(&connection, reports::JSON, report))
}

/// A member's report, once this node has a layout as new as that member's. A cut may only just have healed, and the client
/// have been let in by a policy that was replaced meanwhile.
async fn report_of(server: &Server, member: NodeId) -> Option<Report> {
    let (log, call) = (server.node.log(), server.node.env().net.call(member, AskReport));
    let mut report = timeout(ANSWER_TIME_MAX, call).await.ok()?.ok()?;
    let version = report.status.layout_version;
    if version > log.layout().version {
        log.hear_of_layout(version, member);
        if !matches!(timeout(LAYOUT_TIME_MAX, log.layout_at_least(version)).await, Ok(Ok(_))) {
            report.requests.clear();
        }
    }
    Some(report)
}

/// A node that does not answer has a `report` of null.
async fn describe_cluster(server: &Server) -> Value {
    let (net, layout) = (&server.node.env().net, server.node.log().layout());
    let ask = async |member: &Member| {
        let report = report_of(server, member.id).await;
        let Member { id, zone, http, voter, .. } = member;
        let retiring = layout.placement.draining.contains(id);
        let copy = layout.placement.copies.number_of(*id) + 1;
        json!({
            "id": id,
            "zone": zone,
            "copy": copy,
            "http": http,
            "voter": voter,
            "retiring": retiring,
            "report": report,
        })
    };
    let nodes = join_all(layout.placement.members().iter().map(ask)).await;
    let (shards, hubs) = (layout.placement.shards().len(), layout.hubs.iter().count());
    let epoch = server.node.identity().epoch;
    let copies = layout.placement.copies.wanted.to_string();
    json!({
        "cluster": net.cluster(),
        "epoch": epoch,
        "format": layout.format,
        "shards": shards,
        "copies": copies,
        "hubs": hubs,
        "nodes": nodes,
    })
}

fn node_id(text: &str) -> Result<NodeId, Problem> {
    text.parse().map_err(|_| Problem::bad_request(format!("{text:?} is not a node's number")))
}

fn node_ids(list: &str) -> Result<Vec<NodeId>, Problem> {
    list.split(',').map(node_id).collect()
}

async fn cancel(
    State(server): State<Arc<Server>>,
    Path((node, id)): Path<(String, String)>,
) -> Result<StatusCode, Problem> {
    let not_running = || Problem::new(StatusCode::NOT_FOUND, format!("node {node} is not running {id}"));
    let cancel = Cancel(u64::from_str_radix(&id, 16).map_err(|_| not_running())?);
    let answer = timeout(ANSWER_TIME_MAX, server.node.env().net.call(node_id(&node)?, cancel)).await;
    let was_running = answer.map_err(|_| Error::Timeout(format!("node {node} does not answer")))??;
    was_running.then_some(StatusCode::NO_CONTENT).ok_or_else(not_running)
}

/// Retires one node, or several as in `2,5`: all of them, or with a refusal none. It answers 202 while they still
/// hand over their replicas and votes, with a line on each, and 204 once none is a member. An order that cannot end by
/// itself has been taken all the same, so it gets a 202 too, with [`ORDER_STUCK`].
async fn retire(
    State(server): State<Arc<Server>>,
    Path(nodes): Path<String>,
    RawQuery(query): RawQuery,
) -> Result<Response, Problem> {
    let nodes = node_ids(&nodes)?;
    let allows_fewer_zones = match query.as_deref() {
        None | Some("" | "fewer-zones=false") => false,
        Some("fewer-zones=true") => true,
        Some(_) => return Err(Problem::bad_request("the only parameter here is fewer-zones=true")),
    };
    let layout = server.confirmed_layout().await?;
    let is_outsider =
        |node: &&NodeId| layout.placement.member(**node).is_none() && !layout.retired.contains(node);
    let outsiders = Vec::from_iter(nodes.iter().filter(is_outsider));
    let is_listed = |node| {
        server.node.config().seeds.iter().any(|seed| seed.id == node)
            || server.node.identity().given_up.contains(&node)
    };
    if let Some(node) = outsiders.iter().find(|&&&node| !is_listed(node)) {
        return Err(Problem::bad_request(format!("there is no node {node}")));
    }
    let order = PlacementOrder::DrainAll { nodes: nodes.clone(), allows_fewer_zones };
    server.node.order(&order, server.deadline(Instant::now(), None)).await?;
    let placement = &server.confirmed_layout().await?.placement;
    if let Some(node) = nodes.iter().find(|&&node| is_vote_stuck(placement, node)) {
        let detail = format!(
            "node {node} cannot give up its vote, since only two zones are left, and one of them could then acknowledge \
             writes alone. The order stands, and is carried out once a node is added in a third zone"
        );
        return Ok((StatusCode::ACCEPTED, [(ORDER_STUCK, "true")], detail).into_response());
    }
    let mut waits: Vec<String> = nodes.iter().filter_map(|&node| what_keeps(placement, node)).collect();
    waits.extend(placement.indispensable_zone().map(|zone| format!("zone {zone} has half of the votes\n")));
    if let Some(audit) = &server.audit {
        waits.extend(audit.hand_overs(&Vec::from_iter(nodes.iter().copied())).await);
    }
    let status = if waits.is_empty() { StatusCode::NO_CONTENT } else { StatusCode::ACCEPTED };
    let outsiders = outsiders.iter().map(ToString::to_string).reduce(|a, b| format!("{a},{b}"));
    Ok((status, outsiders.map(|nodes| [(NOT_MEMBERS, nodes)]), waits.concat()).into_response())
}

/// Declares the disks of `nodes=2,5` lost, and begins to [`retire`] them. It also works while a cold start waits for them.
async fn retire_lost(
    State(server): State<Arc<Server>>,
    Extension(client): Extension<Client>,
    RawQuery(query): RawQuery,
) -> Result<StatusCode, Problem> {
    let nodes = query.as_deref().and_then(|query| query.strip_prefix("nodes="));
    let nodes = node_ids(nodes.ok_or_else(|| Problem::bad_request("name the nodes, as in ?nodes=7,8"))?)?;
    // The declaration takes no commit, so the voters are first asked for what they know of the policy.
    join_all(server.node.log().layout().placement.voters().map(|voter| report_of(&server, voter.id))).await;
    client.warrant.check(&server.node.log().layout())?;
    server.node.retire_lost(&nodes, server.deadline(Instant::now(), None)).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// A line on why a retiring node is still a member, if it is.
fn what_keeps(placement: &Placement, node: NodeId) -> Option<String> {
    let reason = match (placement.shards_of(node).count(), placement.member(node)?) {
        (0, member) if member.voter => {
            "has a vote, which moves only while most other voters are ready, and may need a third zone to be up".to_owned()
        }
        (0, _) => {
            "is kept until the rest of its zone, or two other zones, have synced all that it held".to_owned()
        }
        (count, member) => format!(
            "holds {count} replicas. They move only to a node of zone {} that is ready and has room, or if that zone \
             is leaving, go once the others have sound ones. A zone that stays alone first reads all its files",
            member.zone
        ),
    };
    Some(format!("node {node} {reason}\n"))
}
