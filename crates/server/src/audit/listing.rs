//! `/admin/audit` lists the nodes, and `/admin/audit/{node}` gives a page of that one's records.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::extract::{Path, State};
use axum::http::request::Parts;
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router};
use hexad_model::{AllowedGraphs, Error, Format, GraphRule, NodeId, Result};
use hexad_runtime::{Disk, Message, Pool, TrafficClass};
use humantime_serde::re::humantime;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{AuditRecord, files, hash, wait};
use crate::connections::Connection;
use crate::parameters::Parameters;
use crate::{Problem, Server, reports};

/// A page is what matches within so much of a file. It is more than the longest record.
const PAGE_BYTES: u64 = 256 << 10;
/// Pages without a match are passed over, so many for one request.
const PAGES_MAX: usize = 64;
const ANSWER_TIME_MAX: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
pub struct AuditNodes {
    pub members: Vec<NodeId>,
    /// Their records are only in their folders.
    pub retired: Vec<NodeId>,
}

#[derive(Serialize, Deserialize)]
pub struct AuditPage {
    /// The node has no record from before this time: they are too old, or it had another disk, or no audit.
    pub begins: String,
    pub records: Vec<AuditRecord>,
    /// The `after` of the next page.
    pub next: Option<String>,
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

pub fn routes() -> Router<Arc<Server>> {
    Router::new().route("/admin/audit", get(nodes)).route("/admin/audit/{node}", get(page))
}

pub fn answer_peers(server: &Arc<Server>) {
    let this = server.clone();
    server.node.env().net.handle(move |_, request: ReadAudit| request.answer(this.clone()));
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

async fn page(
    State(server): State<Arc<Server>>,
    Path(node): Path<NodeId>,
    head: Parts,
) -> Result<Response, Problem> {
    let mut parameters = Parameters::of_url(&head)?;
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
        since: files::micros(
            since.map_err(|_| Problem::bad_request("`since` is a time such as 2026-01-31T12:00:00Z"))?,
        ),
    };
    parameters.refuse_unknown("the audit")?;
    let env = server.node.env();
    let page = if node == env.node {
        request.answer(server.clone()).await?
    } else {
        server.node.log().layout().format.require(Format::V17, "reading another node's audit")?;
        let silent = |_| Error::Unavailable(format!("node {node} does not answer"));
        timeout(ANSWER_TIME_MAX, env.net.call(node, request)).await.map_err(silent)??
    };
    Ok(reports::respond(&Connection::of(&head), reports::JSON, page))
}

impl ReadAudit {
    async fn answer(mut self, server: Arc<Server>) -> Result<bytes::Bytes> {
        let (audit, env) = (server.audit.as_ref().ok_or_else(is_off)?, server.node.env());
        if self.after == (0, 0) && !audit.is_failing() {
            audit.refusals.flush(&audit.files, audit.clock);
            let _ = wait(audit.files.flush()).await;
        }
        if let Some(text) = &mut self.query {
            let key = audit.files.key().ok_or_else(|| Error::Disk("the audit has not been opened".into()))?;
            *text = hash(key, text.as_bytes());
        }
        let now = files::micros(audit.clock.now());
        let kept = now.saturating_sub(audit.keep.as_micros() as u64)..now;
        let (disk, memory) =
            (env.disk.read_only(), env.memory.reserve(Pool::Query, 6 * PAGE_BYTES as usize).await?);
        let read = move || {
            let _memory = memory;
            Ok(serde_json::to_vec(&self.read(&disk, kept)?).expect("it is plain data").into())
        };
        env.tasks.blocking(read).await
    }

    fn read(&self, disk: &Disk, kept: Range<u64>) -> Result<AuditPage> {
        let text = |micros| super::time_text(SystemTime::UNIX_EPOCH + Duration::from_micros(micros));
        let (all, since_micros) = (files::list(disk)?, self.since.max(kept.start));
        let begins = text(all.first().map_or(kept.end, |&begun| begun.max(kept.start)));
        let (since, graphs) = (text(since_micros), AllowedGraphs::new(self.graphs.clone()));
        let first = all.partition_point(|&begun| begun < self.after.0);
        let (mut records, mut pages) = (Vec::new(), 0);
        for (number, &begun) in all.iter().enumerate().skip(first) {
            // The next file was begun after the last record of this one.
            if all.get(number + 1).is_some_and(|&next| next < since_micros) {
                continue;
            }
            let file = disk.open(files::path_of(begun))?;
            let (mut at, len) = (if begun == self.after.0 { self.after.1 } else { 0 }, file.len()?);
            while at < len {
                if !records.is_empty() || pages == PAGES_MAX {
                    return Ok(AuditPage { begins, records, next: Some(format!("{begun}-{at}")) });
                }
                let mut text = vec![0; PAGE_BYTES.min(len - at) as usize];
                file.read_at(at, &mut text)?;
                let whole = text.iter().rposition(|&byte| byte == b'\n').map_or(text.len(), |end| end + 1);
                let lines = text[..whole].split(|&byte| byte == b'\n');
                let found = lines.filter_map(|line| serde_json::from_slice::<AuditRecord>(line).ok());
                records.extend(found.filter(|record| record.time >= since && self.matches(record, &graphs)));
                (at, pages) = (at + whole as u64, pages + 1);
            }
        }
        Ok(AuditPage { begins, records, next: None })
    }

    fn matches(&self, record: &AuditRecord, graphs: &AllowedGraphs) -> bool {
        let has_graph = || {
            let rules = record
                .graphs
                .iter()
                .map(|text| text.parse().unwrap_or_else(|_| GraphRule::Iri(text.clone())));
            AllowedGraphs::new(rules.collect()).intersection(graphs).rules() != Some(&[])
        };
        self.user.as_deref().is_none_or(|user| *record.user == *user)
            && (self.query.is_none() || self.query == record.query)
            && (self.graphs.is_empty() || has_graph())
    }
}
