//! [The audit](../../../../docs/running/access.md#the-audit): who read what, and who was refused.
//!
//! [`Audit::around`] stands around every route, so a new one is recorded without knowing it. Its graphs are then all that the
//! client may read. A handler that knows better narrows them in the request's [`Note`].
//!
//! No status says what a request did: an error may quote the data, and a write may commit after its client has gone. So
//! every request that the guard lets in has a record of its own, and only those that it turns away may be counted.
//!
//! `files` makes records durable, `refusals` keeps a flood of those from filling the disk, and `listing` reads them.

mod files;
mod listing;
mod refusals;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::extract::Request;
use axum::http::request::Parts;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use futures::future::BoxFuture;
use hexad_model::{AllowedGraphs, Error, GraphRule, Result};
use hexad_node::Statement;
use hexad_plan::RowOrder;
use hexad_runtime::{Env, Task, WallClock};
use hexad_sparql::{Operation, Update};
use humantime_serde::re::humantime;
use parking_lot::Mutex;
use ring::hmac;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use self::files::Files;
pub use self::listing::{AuditNodes, AuditPage, answer_peers, routes};
use self::refusals::Refusals;
use crate::access::Client;
use crate::answer::COMMIT;
use crate::connections::Connection;
use crate::{Problem, Server, workbench};

/// How long an answer waits for its record.
const SYNC_TIME_MAX: Duration = Duration::from_secs(10);
const ROUTE_BYTES_MAX: usize = 256;
const HASH_BYTES: usize = 16;
/// If a request names more, its record has the client's rights.
const GRAPHS_BYTES_MAX: usize = 16 << 10;
/// The status of a request whose client hung up, as nginx has it.
const HUNG_UP: u16 = 499;

/// One line of JSON.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AuditRecord {
    /// By the node's clock, in UTC and always equally long, so that the texts sort as the times do.
    pub time: String,
    pub node: hexad_model::NodeId,
    /// A token's name, or else an address.
    pub user: Arc<str>,
    pub address: Arc<str>,
    pub method: String,
    pub route: String,
    pub status: u16,
    pub commit: Option<u64>,
    /// Those that the answer could have come from, each as for a token.
    pub graphs: Vec<String>,
    /// A hash of the text, under the node's own key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub query: Option<String>,
    /// Set if it stands for so many refusals.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub count: Option<u64>,
}

#[derive(Clone, Copy, PartialEq)]
enum Route {
    /// It says nothing of the data, and is polled. Only its refusals are recorded.
    Quiet,
    /// An operator needs it most when a disk has failed, and it gives no data. It is answered even if it cannot be recorded.
    Operation,
    /// It is also recorded beforehand, since a crash may come between its commit and its answer.
    TokenChange,
    Other,
}

impl Route {
    fn of(method: &Method, path: &str) -> Self {
        let begins = |starts: &[&str]| starts.iter().any(|start| path.starts_with(start));
        if method == Method::OPTIONS
            || ["/health", "/ready", "/metrics"].contains(&path)
            || workbench::has_file(path)
        {
            Self::Quiet
        } else if !method.is_safe()
            && begins(&[
                "/admin/tokens/",
                "/admin/limited-tokens/",
                "/load/backup/add-token",
                "/load/backup/add-revoked",
            ])
        {
            Self::TokenChange
        } else if begins(&["/admin/", "/tags", "/prefixes"]) {
            Self::Operation
        } else {
            Self::Other
        }
    }
}

/// What the handlers have learnt of a request. It is among the extensions only if the audit is on.
#[derive(Clone)]
pub struct Note(Arc<Noted>);

struct Noted {
    files: Arc<Files>,
    facts: Mutex<Facts>,
}

#[derive(Default)]
struct Facts {
    user: Option<Arc<str>>,
    has_token: bool,
    /// It is set once the request has been let in.
    readable: Option<AllowedGraphs>,
    graphs: Option<AllowedGraphs>,
    query: Option<String>,
    only_reads: bool,
    status: Option<StatusCode>,
    /// They may come to name further graphs.
    remarks: Option<Arc<hexad_node::Remarks>>,
}

impl Facts {
    fn add_graphs(&mut self, graphs: &AllowedGraphs) {
        let earlier = self.graphs.as_ref().map_or(Some(&[][..]), AllowedGraphs::rules);
        let both = earlier.zip(graphs.rules()).map(|(old, new)| AllowedGraphs::new([old, new].concat()));
        self.graphs =
            Some(both.filter(|it| it.size_bytes() <= GRAPHS_BYTES_MAX).unwrap_or(AllowedGraphs::ALL));
    }
}

impl Note {
    pub fn of<'a>(server: &Server, head: &'a Parts) -> Option<&'a Self> {
        server.audit.as_ref().and_then(|_| head.extensions.get())
    }

    pub fn client(&self, client: &Client) {
        let mut facts = self.0.facts.lock();
        (facts.user, facts.has_token) = (Some(client.name.clone()), client.token_sha256.is_some());
    }

    /// From here on the request may reach the data.
    pub fn admit(&self, client: &Client) {
        self.0.facts.lock().readable = Some(client.graphs.read.clone());
    }

    pub fn text(&self, text: &[u8]) {
        self.0.facts.lock().query = self.0.files.key().map(|key| hash(key, text));
    }

    /// For a failure that its protocol sends with a 200.
    pub fn status(&self, status: StatusCode) {
        self.0.facts.lock().status = Some(status);
    }

    /// The request changes nothing, and its answer depends on no graphs but these and any that were noted before.
    pub fn reads(&self, graphs: AllowedGraphs) {
        self.graphs(graphs);
        self.0.facts.lock().only_reads = true;
    }

    /// As [`Self::reads`], for a write.
    pub fn graphs(&self, graphs: AllowedGraphs) {
        self.0.facts.lock().add_graphs(&graphs);
    }

    /// One that has a pattern, or removes anything, can tell of any graph.
    pub fn update(&self, update: &Update) {
        let only_inserts = update.operations.iter().all(|it| matches!(it, Operation::InsertData { .. }));
        self.graphs(if only_inserts { AllowedGraphs::new(Vec::new()) } else { AllowedGraphs::ALL });
    }

    pub fn statement(&self, statement: &Statement, is_union: bool) {
        let lowered =
            |query| hexad_plan::lower_if_short(query, RowOrder::Any)?.ok().map(|it| it.graphs_read(is_union));
        let rules = match statement {
            Statement::Lowered(program) => Some(program.graphs_read(is_union)),
            Statement::Parsed(query) | Statement::Unordered(query) | Statement::Probe(query) => {
                lowered(query)
            }
            Statement::Inferring(it) => lowered(&it.query)
                .zip(it.inference.axioms.rules())
                .map(|(own, axioms)| [&own, axioms].concat()),
        };
        if let Statement::Inferring(it) = statement {
            self.0.facts.lock().remarks = Some(it.inference.remarks.clone());
        }
        self.reads(rules.map_or(AllowedGraphs::ALL, AllowedGraphs::new));
    }
}

fn hash(key: &hmac::Key, text: &[u8]) -> String {
    hex::encode(&hmac::sign(key, text).as_ref()[..HASH_BYTES])
}

pub struct Audit {
    files: Arc<Files>,
    refusals: Arc<Refusals>,
    keep: Duration,
    clock: WallClock,
    node: hexad_model::NodeId,
    _tasks: [Task<()>; 2],
}

impl Audit {
    pub fn start(env: &Env, keep: Duration) -> Self {
        let (files, refusals) = (Arc::new(Files::default()), Arc::new(Refusals::default()));
        let writing = env.tasks.spawn(files.clone().write(env.clone(), keep));
        let counting = env.tasks.spawn(refusals.clone().record_counts(files.clone(), env.clock));
        Self { files, refusals, keep, clock: env.clock, node: env.node, _tasks: [writing, counting] }
    }

    /// Has `handle` answer the request, and gives the response only once its record is on disk.
    pub async fn around<'a>(
        &self,
        mut request: Request,
        handle: impl FnOnce(Request) -> BoxFuture<'a, Response>,
    ) -> Response {
        let (method, path) = (request.method(), request.uri().path());
        let route = Route::of(method, path);
        let address =
            request.extensions().get::<Connection>().map(|it| it.address().clone()).unwrap_or_default();
        let record = AuditRecord {
            node: self.node,
            user: address.clone(),
            address,
            method: format!("{:.16}", method.as_str()),
            route: path[..path.floor_char_boundary(ROUTE_BYTES_MAX)].into(),
            ..AuditRecord::default()
        };
        let is_safe = method.is_safe();
        // So a write is refused before it changes anything.
        if matches!(route, Route::Other | Route::TokenChange)
            && let Err(error) = self.files.check().await
        {
            return unrecorded(&error, true);
        }
        let note = Note(Arc::new(Noted { files: self.files.clone(), facts: Mutex::default() }));
        request.extensions_mut().insert(note.clone());
        let mut open = Open { audit: self, route, note, record: Some(record), number: self.files.expect() };
        if route == Route::TokenChange {
            request.extensions_mut().insert(Announcement(
                self.files.clone(),
                self.clock,
                open.record.clone().unwrap_or_default(),
            ));
        }

        let response = handle(request).await;
        let commit = response.headers().get(COMMIT).and_then(|it| it.to_str().ok()?.parse().ok());
        let Some(synced) = open.close(response.status().as_u16(), commit) else { return response };
        let (outcome, facts) = (wait(synced).await, open.note.0.facts.lock());
        match outcome {
            Err(error) if matches!(route, Route::Other | Route::TokenChange) && facts.readable.is_some() => {
                unrecorded(&error, is_safe || facts.only_reads)
            }
            _ => response,
        }
    }

    /// Whether the last records could not be written.
    pub fn is_failing(&self) -> bool {
        self.files.is_failing()
    }
}

fn time_text(time: SystemTime) -> String {
    humantime::format_rfc3339_micros(time).to_string()
}

async fn wait(synced: files::Synced) -> Result<()> {
    let late = |_| Err(Error::Disk("the disk does not answer".into()));
    timeout(SYNC_TIME_MAX, synced.wait()).await.map_or_else(late, Clone::clone)
}

fn unrecorded(error: &Error, has_changed_nothing: bool) -> Response {
    let reason = format!("this node cannot write its audit, and so gives out no data: {error}");
    match has_changed_nothing {
        true => Problem::new(StatusCode::SERVICE_UNAVAILABLE, reason + "; try another node"),
        false => {
            Problem::new(StatusCode::GATEWAY_TIMEOUT, reason + "; the request may have been carried out")
        }
    }
    .into_response()
}

/// The record that a change of a token gets once its client has been let in, and before it is carried out.
#[derive(Clone)]
pub struct Announcement(Arc<Files>, WallClock, AuditRecord);

impl Announcement {
    pub async fn make(head: &Parts) -> Result<(), Problem> {
        let Some(Self(files, clock, record)) = head.extensions.get() else { return Ok(()) };
        let (user, status) = (Client::of(head).name.clone(), StatusCode::PROCESSING.as_u16());
        let refuse = |error| {
            Error::Unavailable(format!("this node cannot write its audit: {error}; try another node"))
        };
        Ok(wait(files.add(AuditRecord { user, status, ..record.clone() }, *clock)).await.map_err(refuse)?)
    }
}

/// A request under way. It is recorded even if it is dropped.
struct Open<'a> {
    audit: &'a Audit,
    route: Route,
    note: Note,
    record: Option<AuditRecord>,
    /// From [`Files::expect`].
    number: u64,
}

impl Open<'_> {
    /// `None` if it gets no record of its own.
    fn close(&mut self, status: u16, commit: Option<u64>) -> Option<files::Synced> {
        let (record, Audit { files, refusals, clock, .. }) = (self.record.take()?, self.audit);
        files.expect_no_more(self.number);
        let mut facts = self.note.0.facts.lock();
        let status = facts.status.map_or(status, |it| it.as_u16());
        if self.route == Route::Quiet && !matches!(status, 401 | 403) {
            return None;
        }
        if let Some(remarks) = facts.remarks.take() {
            facts.add_graphs(&AllowedGraphs::new(remarks.named_graphs()));
        }
        let graphs = match (&facts.readable, &facts.graphs) {
            (Some(readable), Some(graphs)) => texts(&graphs.intersection(readable)),
            (Some(readable), None) if self.route == Route::Other => texts(readable),
            _ => Vec::new(),
        };
        let user = facts.user.take().unwrap_or(record.user);
        let record = AuditRecord { user, status, commit, graphs, query: facts.query.take(), ..record };
        let may_be_counted = facts.readable.is_none() || self.route == Route::Quiet;
        if may_be_counted && !refusals.admit(&record, facts.has_token, files.is_short_of_room()) {
            return None;
        }
        Some(files.add(record, *clock))
    }
}

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.close(HUNG_UP, None);
    }
}

fn texts(graphs: &AllowedGraphs) -> Vec<String> {
    graphs.rules().map_or_else(
        || vec!["default".into(), "*".into()],
        |rules| rules.iter().map(GraphRule::to_string).collect(),
    )
}
