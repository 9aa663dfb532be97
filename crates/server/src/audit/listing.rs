//! `/admin/audit` lists the nodes, and `/admin/audit/{node}` gives a [page](AuditPage) of the files that one of them holds.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::Method;
use axum::http::request::Parts;
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router};
use bytes::Bytes;
use hexad_model::{AllowedGraphs, Error, Format, GraphRule, NodeId, Result};
use hexad_runtime::{Message, Pool, TrafficClass};
use humantime_serde::re::humantime;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::folder::{self, Key, Series};
use super::lines::PIECE_BYTES;
use super::page::{AuditPage, Filter, Holdings};
use super::starts::AuditStarts;
use super::{micros, text_of_micros};
use crate::access::Client;
use crate::connections::Connection;
use crate::parameters::Parameters;
use crate::{Problem, Server, body, reports};

pub const PAGE_PATH: &str = "/admin/audit/";
const ANSWER_TIME_MAX: Duration = Duration::from_secs(5);
/// A list waits so long for the records of the requests that have just been answered or counted.
const FLUSH_TIME_MAX: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
pub struct AuditNodes {
    pub members: Vec<NodeId>,
    /// Their last records may be only in their folders.
    pub retired: Vec<NodeId>,
}

#[derive(Serialize, Deserialize)]
struct ReadAudit {
    /// A file, and a place in it.
    after: (u64, u64),
    graphs: Vec<GraphRule>,
    user: Option<String>,
    query: Option<String>,
    /// In microseconds since 1970.
    since: u64,
}

impl Message for ReadAudit {
    const NAME: &'static str = "server.audit";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    const SINCE: Format = Format::V17;
    /// An [`AuditPage`], as JSON.
    type Reply = bytes::Bytes;
}

/// As [`ReadAudit`], for the callee's copies of the files of this node.
#[derive(Serialize, Deserialize)]
struct ReadAuditCopies(NodeId, ReadAudit);

impl Message for ReadAuditCopies {
    const NAME: &'static str = "server.audit-copies";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    const SINCE: Format = Format::V18;
    type Reply = Bytes;
}

pub fn routes() -> Router<Arc<Server>> {
    Router::new()
        .route("/admin/audit", get(nodes))
        .route(&format!("{PAGE_PATH}{{node}}"), get(page).post(page))
}

pub fn answer_peers(server: &Arc<Server>) {
    let (net, own, copies) = (&server.node.env().net, server.clone(), server.clone());
    net.handle(move |_, request: ReadAudit| request.answer(own.clone(), Series::Own));
    net.handle(move |_, ReadAuditCopies(node, request)| {
        request.answer(copies.clone(), Series::CopiesOf(node))
    });
}

fn is_off() -> Error {
    Error::Invalid("this node keeps no audit; set http.audit_keep, and start it again".into())
}

async fn nodes(State(server): State<Arc<Server>>) -> Result<Json<AuditNodes>, Problem> {
    server.audit.as_ref().ok_or_else(is_off)?;
    let layout = server.node.log().layout();
    let members = layout.placement.members().iter().map(|member| member.id).collect();
    Ok(Json(AuditNodes { members, retired: layout.retired.iter().copied().collect() }))
}

/// The parameters may be posted as a form, since a query's text can be too long for a URL.
async fn page(
    State(server): State<Arc<Server>>,
    Path(node): Path<NodeId>,
    head: Parts,
    form: Body,
) -> Result<Response, Problem> {
    let mut parameters = Parameters::of_url(&head)?;
    let mut _room = None;
    if head.method == Method::POST {
        let (form, room) =
            body::read(&server, &head, form, server.deadline(Client::of(&head).arrived, None)).await?;
        parameters.add_form(&form)?;
        _room = Some(room);
    }
    let place =
        |text: String| text.split_once('-').and_then(|(file, at)| file.parse().ok().zip(at.parse().ok()));
    let after = parameters.take("after")?.map_or(Some((0, 0)), place);
    let since =
        parameters.take("since")?.map_or(Ok(SystemTime::UNIX_EPOCH), |it| humantime::parse_rfc3339_weak(&it));
    let request = ReadAudit {
        after: after.ok_or_else(|| Problem::bad_request("`after` is the `next` of an earlier page"))?,
        graphs: parameters.take_all("graph").map(|rule| rule.parse()).collect::<Result<_>>()?,
        user: parameters.take("user")?,
        query: parameters.take("query")?,
        since: micros(
            since.map_err(|_| Problem::bad_request("`since` is a time such as 2026-01-31T12:00:00Z"))?,
        ),
    };
    let copies_of = parameters.take("copies-of")?.map(|it| it.parse()).transpose();
    let copies_of = copies_of.map_err(|_| Problem::bad_request("`copies-of` is the number of a node"))?;
    parameters.refuse_unknown("the audit")?;
    let env = server.node.env();
    let page = if node == env.node {
        request.answer(server.clone(), copies_of.map_or(Series::Own, Series::CopiesOf)).await?
    } else {
        server.node.log().layout().format.require(Format::V17, "reading another node's audit")?;
        let call = async {
            match copies_of {
                None => env.net.call(node, request).await,
                Some(original) => env.net.call(node, ReadAuditCopies(original, request)).await,
            }
        };
        let silent = |_| Error::Unavailable(format!("node {node} does not answer"));
        timeout(ANSWER_TIME_MAX, call).await.map_err(silent)??
    };
    Ok(reports::respond(&Connection::of(&head), reports::JSON, page))
}

impl ReadAudit {
    async fn answer(self, server: Arc<Server>, series: Series) -> Result<Bytes> {
        let (audit, env) = (server.audit.as_ref().ok_or_else(is_off)?, server.node.env());
        let (files, is_first) = (audit.files.clone(), series == Series::Own && self.after == (0, 0));
        if is_first && !files.is_failing() {
            audit.refusals.flush(&files);
            let _ = timeout(FLUSH_TIME_MAX, files.flush()).await;
        }
        let is_failing = files.is_failing();
        let (now, tip) = (micros(files.now()), *files.tip.borrow());
        let kept = now.saturating_sub(audit.keep.as_micros() as u64)..now;
        let node = series.node(env.node);
        let (disk, memory) =
            (env.disk.read_only(), env.memory.reserve(Pool::Query, 6 * PIECE_BYTES as usize).await?);
        let read = move || {
            let _memory = memory;
            let hash = |text: String| -> Result<_> {
                let keys = Key::copies_of(&disk, node)?;
                let keys = keys.iter().chain(files.key.get());
                Ok(keys.map(|key| (key.id.clone(), key.hash(text.as_bytes()))).collect())
            };
            let filter = Filter {
                graphs: (!self.graphs.is_empty()).then(|| AllowedGraphs::new(self.graphs)),
                user: self.user,
                hashes: self.query.map(hash).transpose()?,
                since: text_of_micros(self.since),
            };
            let kept_since = text_of_micros(kept.start);
            let mut page = AuditPage::read(&disk, series, self.after, &filter, kept)?;
            if is_first {
                let (copies, starts) = (folder::copied_nodes(&disk)?, AuditStarts::read(&disk)?.0);
                page.holdings = Some(Holdings { copies, starts, tip, is_failing, kept_since });
            }
            Ok(serde_json::to_vec(&page).expect("it is plain data").into())
        };
        env.tasks.blocking(read).await
    }
}
