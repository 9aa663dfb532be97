//! [The audit](../../../../docs/running/access.md#the-audit): who read what, and who was refused.
//!
//! [`Audit::around`] stands around every route, so a new one is recorded without knowing it. Its graphs are then all that the
//! client may read. A handler that knows better narrows them in the request's [`Note`].
//!
//! No status says what a request did: an error may quote the data, and a write may commit after its client has gone. So
//! every request that the guard lets in has a record of its own, and only those that it turns away may be counted.
//!
//! Records cannot be made again, so they are kept like data. `files` and `writer` make them durable as numbered `lines`, `copies`
//! sends those to a second zone, `mending` repairs them, and `expiry` removes them without trusting a date. `refusals` and `allowance` keep a flood from
//! filling the disk. `listing` serves each `page`, and `survey` finds what the pages lack, with the help of `starts`.

mod allowance;
mod copies;
mod expiry;
mod files;
mod folder;
mod lines;
mod listing;
mod mending;
mod page;
mod refusals;
#[cfg(test)]
mod simulation;
mod starts;
mod survey;
mod writer;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use axum::extract::Request;
use axum::http::request::Parts;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use hexad_model::{AllowedGraphs, Error, GraphRule, Result, Role};
use hexad_node::{Node, Statement};
use hexad_plan::RowOrder;
use hexad_runtime::{Env, Task};
use hexad_sparql::{Operation, Update};
use humantime_serde::re::humantime;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::RwLock;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use self::allowance::Allowances;
use self::copies::Copies;
use self::expiry::Expiry;
use self::files::Files;
use self::folder::Series;
use self::lines::Event;
pub use self::listing::{AuditNodes, PAGE_PATH, answer_peers, routes};
pub use self::page::AuditPage;
use self::refusals::Refusals;
pub use self::survey::{AuditGap, AuditSurvey};
use crate::access::Client;
use crate::answer::COMMIT;
use crate::clocks::Clocks;
use crate::connections::Connection;
use crate::{Problem, Server, workbench};

/// How long a node that stops waits for its disk, and then for a second zone.
const STOP_TIME_MAX: Duration = Duration::from_secs(5);
const LAST_COPY_TIME_MAX: Duration = Duration::from_secs(1);
const CLOCK_CHECK_GAP: Duration = Duration::from_secs(1);
/// The end of the year 9999, after which a time has no text.
const MICROS_MAX: u64 = 253_402_300_799_999_999;
/// About what a line takes beside its user, route and graphs.
const RECORD_BYTES_MIN: usize = 240;
const ROUTE_BYTES_MAX: usize = 256;
/// If a request names more, its record has the client's rights.
const GRAPHS_BYTES_MAX: usize = 16 << 10;
/// The status of a request whose client hung up, as nginx has it.
const HUNG_UP: u16 = 499;

/// One line of JSON.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AuditRecord {
    /// By the node's clock, or the voters' if that is wrong. It is in UTC and always equally long, so that the texts sort as the times do.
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
    /// The id of the key of `query`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    /// Its place among the lines of its file, which it gets as it is written.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub number: Option<u64>,
}

impl AuditRecord {
    fn size_bytes(&self) -> usize {
        let graphs_bytes: usize = self.graphs.iter().map(|it| it.len() + "\"\",".len()).sum();
        RECORD_BYTES_MIN + self.user.len() + self.route.len() + graphs_bytes
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Route {
    /// It says nothing of the data, and is polled. Only its refusals are recorded.
    Quiet,
    /// An operator needs it most when a disk has failed, and it gives no data. It is answered even if it cannot be recorded.
    Operation,
    /// It makes a token. It is also recorded beforehand, since a crash may come between its commit and its answer.
    Grant,
    /// As a `Grant`, but like an `Operation` it is carried out even if it cannot be recorded.
    Revocation,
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
            if method == Method::DELETE { Self::Revocation } else { Self::Grant }
        } else if begins(&["/admin/", "/tags", "/prefixes"]) {
            Self::Operation
        } else {
            Self::Other
        }
    }

    /// Whether it is refused while the disk fails.
    fn needs_record(self) -> bool {
        matches!(self, Self::Grant | Self::Other)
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
        self.0.facts.lock().query = self.0.files.key.get().map(|key| key.hash(text));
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

pub struct Audit {
    files: Arc<Files>,
    refusals: Arc<Refusals>,
    allowances: Allowances,
    copies: Arc<Copies>,
    keep: Duration,
    node: hexad_model::NodeId,
    /// Cancelled when the node stops, and will wait for no request any longer.
    giving_up: CancellationToken,
    /// Each request holds it for reading until its record has been added.
    under_way: RwLock<()>,
    _tasks: Vec<Task<()>>,
}

impl Audit {
    pub fn start(node: &Arc<Node>, clocks: &Arc<Clocks>, keep: Duration) -> Self {
        let env = node.env();
        let (files, refusals) = (Arc::new(Files::new(env)), Arc::new(Refusals::default()));
        let expiry = Arc::new(Expiry::new(keep));
        let copies = Copies::new(node, &files, &expiry);
        starts::answer_peers(env);
        mending::answer_peers(env);
        // The first file is named by the time, so the voters are asked for theirs first. That takes a moment at most.
        let write = check_clock(node.clone(), clocks.clone(), files.clone()).then({
            let (files, env) = (files.clone(), env.clone());
            move |()| files.write(env, keep)
        });
        let _tasks = vec![
            env.tasks.spawn(write),
            env.tasks.spawn(refusals.clone().record_counts(files.clone())),
            env.tasks.spawn(expiry.run(env.clone(), files.clone())),
            env.tasks.spawn(copies.clone().keep_sending()),
            env.tasks.spawn(copies.clone().keep_repairing()),
            env.tasks.spawn(copies.clone().keep_mending()),
            env.tasks.spawn(starts::tell_voters(node.clone(), files.clone())),
            env.tasks.spawn(follow_voters(node.clone(), clocks.clone(), files.clone())),
        ];
        let (allowances, giving_up, under_way) =
            (Allowances::new(keep), Default::default(), Default::default());
        Self { files, refusals, allowances, copies, keep, node: env.node, giving_up, under_way, _tasks }
    }

    /// For a node that is about to serve without an audit. If it has had one, the list must not pass over that time.
    pub async fn note_absence(env: &Env) -> Result<()> {
        let disk = env.disk.clone();
        if env.tasks.blocking(move || Series::Own.list(&disk)).await?.is_empty() {
            return Ok(());
        }
        let files = Arc::new(Files::new(env));
        files.mark(Event::Off);
        let _writing = env.tasks.spawn(files.clone().write(env.clone(), Duration::MAX));
        files.flush().await
    }

    /// Ends the requests that are still under way, and writes all that is only in memory.
    pub async fn stop(&self) {
        self.giving_up.cancel();
        let stop = async {
            let _all_recorded = self.under_way.write().await;
            self.refusals.flush(&self.files);
            self.files.mark(Event::Stop);
            self.files.flush().await
        };
        if !matches!(timeout(STOP_TIME_MAX, stop).await, Ok(Ok(()))) {
            tracing::error!("the last records of the audit could not be written");
        }
        let _ = timeout(LAST_COPY_TIME_MAX, self.copies.send_new_lines()).await;
    }

    /// Has `handle` answer the request, and gives the response only once its record is on disk.
    pub async fn around<'a>(
        &self,
        mut request: Request,
        handle: impl FnOnce(Request) -> BoxFuture<'a, Response>,
    ) -> Response {
        let _under_way = self.under_way.read().await;
        let stopping = || Error::Unavailable("it is stopping".into());
        if self.giving_up.is_cancelled() {
            return unrecorded(&stopping(), true);
        }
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
        let note = Note(Arc::new(Noted { files: self.files.clone(), facts: Mutex::default() }));
        request.extensions_mut().insert(note.clone());
        if matches!(route, Route::Grant | Route::Revocation) {
            request.extensions_mut().insert(Announcement(self.files.clone(), route, record.clone()));
        }
        let mut open = Open { audit: self, route, note, record: Some(record), number: self.files.expect() };

        let answer = async {
            // So a write is refused before it changes anything.
            match if route.needs_record() { self.files.check().await } else { Ok(()) } {
                Ok(()) => handle(request).await,
                Err(error) => unrecorded(&error, true),
            }
        };
        let response = self.giving_up.run_until_cancelled(answer).await;
        let response = response.unwrap_or_else(|| unrecorded(&stopping(), is_safe));
        let commit = response.headers().get(COMMIT).and_then(|it| it.to_str().ok()?.parse().ok());
        let Some(synced) = open.close(response.status().as_u16(), commit) else { return response };
        let (outcome, facts) = (self.files.wait(synced).await, open.note.0.facts.lock());
        match outcome {
            Err(error) if route.needs_record() && facts.readable.is_some() => {
                unrecorded(&error, is_safe || facts.only_reads)
            }
            _ => response,
        }
    }

    /// A line on each of these nodes whose folder may not be deleted yet, since it has records that no other node will keep.
    pub async fn hand_overs(&self, retiring: &[hexad_model::NodeId]) -> Vec<String> {
        let ask = async |&node| self.copies.is_handing_over(node).await.then_some(node);
        let waiting = join_all(retiring.iter().map(ask)).await.into_iter().flatten();
        let reason =
            "is copying its audit to nodes that stay. They must be up, and have room and http.audit_keep";
        waiting.map(|node| format!("node {node} {reason}\n")).collect()
    }

    /// For a request that was refused because its head could not be parsed.
    pub fn note_unparsed(&self, address: &Arc<str>, status: StatusCode) {
        let (user, address, any) = (address.clone(), address.clone(), || "*".to_owned());
        let status = status.as_u16();
        let record = AuditRecord {
            node: self.node,
            user,
            address,
            method: any(),
            route: any(),
            status,
            ..Default::default()
        };
        if self.refusals.admit(&record, false, self.files.has_room()) {
            self.files.add(record);
        }
    }

    /// Fails if the client has used up its allowance. An administrator must always get through to a route of the `role` that
    /// is only its own. With a token it has no allowance at all, since it could as well fill the disk with data.
    pub fn check_allowance(&self, client: &Client, role: Role) -> Result<()> {
        if role == Role::Admin || (client.token_sha256.is_some() && client.require(Role::Admin).is_ok()) {
            return Ok(());
        }
        self.allowances.check(&client.name, self.files.free_bytes.load(Relaxed))
    }

    /// Whether the last records could not be written.
    pub fn is_failing(&self) -> bool {
        self.files.is_failing()
    }
}

async fn check_clock(node: Arc<Node>, clocks: Arc<Clocks>, files: Arc<Files>) {
    let agreed = clocks.consensus(&node).await;
    *files.agreed.lock() = agreed;
}

async fn follow_voters(node: Arc<Node>, clocks: Arc<Clocks>, files: Arc<Files>) {
    loop {
        sleep(CLOCK_CHECK_GAP).await;
        check_clock(node.clone(), clocks.clone(), files.clone()).await;
    }
}

fn time_text(time: SystemTime) -> String {
    humantime::format_rfc3339_micros(time).to_string()
}

/// Since 1970.
fn micros(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}

fn text_of_micros(micros: u64) -> String {
    time_text(SystemTime::UNIX_EPOCH + Duration::from_micros(micros.min(MICROS_MAX)))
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
pub struct Announcement(Arc<Files>, Route, AuditRecord);

impl Announcement {
    pub async fn make(head: &Parts) -> Result<(), Problem> {
        let Some(Self(files, route, record)) = head.extensions.get() else { return Ok(()) };
        let (user, status) = (Client::of(head).name.clone(), StatusCode::PROCESSING.as_u16());
        match files.wait(files.add(AuditRecord { user, status, ..record.clone() })).await {
            Err(error) if route.needs_record() => Err(Error::Unavailable(format!(
                "this node cannot write its audit: {error}; try another node"
            ))
            .into()),
            _ => Ok(()),
        }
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
        let (record, Audit { files, refusals, allowances, .. }) = (self.record.take()?, self.audit);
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
        let (user, query) = (facts.user.take().unwrap_or(record.user), facts.query.take());
        let key = query.as_ref().and(files.key.get()).map(|key| key.id.clone());
        let record = AuditRecord { user, status, commit, graphs, query, key, ..record };
        if facts.readable.is_none() || self.route == Route::Quiet {
            return refusals.admit(&record, facts.has_token, files.has_room()).then(|| files.add(record));
        }
        allowances.charge(&record.user, record.size_bytes());
        if self.route.needs_record() { Some(files.add(record)) } else { files.add_if_room(record) }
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
