//! The queries and updates under way on this node: so that they can be listed, cancelled, timed and logged.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use hexad_log::Warrant;
use hexad_model::Error;
use hexad_runtime::{Account, Task};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};
use tracing::{Instrument, Span};

use crate::timing::Timing;
use crate::{Problem, Server};

const TEXT_BYTES_KEPT: usize = 2048;
const JOBS_LISTED_MAX: usize = 20;
/// The node keeps the deadline too, and can say what it was waiting for. It gets this long to do so.
pub const DEADLINE_GRACE: Duration = Duration::from_millis(200);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Query,
    Update,
}

impl Kind {
    pub fn name(self) -> &'static str {
        match self {
            Self::Query => "query",
            Self::Update => "update",
        }
    }
}

/// One query or update.
pub struct Job {
    /// Names it in the logs of every node that works on it.
    pub id: u64,
    pub kind: Kind,
    pub client: Arc<str>,
    pub text: String,
    pub arrived: Instant,
    pub deadline: Instant,
    pub account: Account,
    cancelled: Notify,
}

impl Job {
    pub fn new(
        server: &Server,
        kind: Kind,
        client: &Arc<str>,
        text: &str,
        arrived: Instant,
        deadline: Instant,
    ) -> Arc<Self> {
        let text = text[..text.floor_char_boundary(TEXT_BYTES_KEPT)].to_owned();
        let (id, client) = (server.node.env().random.u64(), client.clone());
        let account = Account::new(server.node.env().node, arrived);
        Arc::new(Self { id, kind, client, text, arrived, deadline, account, cancelled: Notify::new() })
    }

    pub fn id_text(&self) -> String {
        hex::encode(self.id.to_be_bytes())
    }

    /// Runs `work` until it ends, runs out of time or is cancelled. Dropping `work` stops it on every node.
    ///
    /// It runs in a task of its own, so that the deadline holds even while it computes or waits for the disk. Nor do its
    /// many wake-ups then go through all the layers of HTTP.
    pub fn supervise<T: Send + 'static, F: Future<Output = Result<T, Problem>> + Send + 'static>(
        self: &Arc<Self>,
        server: &Server,
        work: F,
    ) -> impl Future<Output = Result<T, Problem>> {
        // A span's fields are formatted whether or not anything is logged. A query's few lines name it themselves.
        let span = match self.kind {
            Kind::Query => Span::none(),
            Kind::Update => tracing::info_span!("request", query_id = self.id_text()),
        };
        // Not in an `async fn`, whose future would keep room for `work`.
        self.watch(
            server,
            server
                .node
                .env()
                .tasks
                .spawn(Warrant::scope(Warrant::current(), self.account.scope(work).instrument(span))),
        )
    }

    async fn watch<T: Send + 'static>(
        self: &Arc<Self>,
        server: &Server,
        work: Task<Result<T, Problem>>,
    ) -> Result<T, Problem> {
        self.check_may_begin(server)?;
        server.running.jobs.lock().insert(self.id, self.clone());
        let mut listed = Listed { server, job: self, status: None };
        let unless_cancelled = async {
            tokio::select! {
                biased;
                outcome = work => Some(outcome),
                () = self.cancelled.notified() => None,
            }
        };
        let outcome = match timeout_at(self.deadline + DEADLINE_GRACE, unless_cancelled).await {
            Ok(Some(outcome)) => self.check_rights(server).map_err(Problem::from).and(outcome),
            Ok(None) if self.kind == Kind::Query => {
                Err(Problem::new(StatusCode::FORBIDDEN, "an administrator cancelled this query"))
            }
            Ok(None) => Err(self.timed_out("an administrator cancelled it")),
            Err(_) => Err(self.timed_out(&format!("it took more than {:?}", self.deadline - self.arrived))),
        };
        listed.status = Some(outcome.as_ref().map_or_else(|problem| problem.status, |_| StatusCode::OK));
        outcome
    }

    /// A query may have waited long for its text or its turn.
    pub fn check_may_begin(&self, server: &Server) -> Result<(), Error> {
        self.warrant_of_query().iter().try_for_each(Warrant::check_expiry)?;
        self.check_rights(server)
    }

    fn check_rights(&self, server: &Server) -> Result<(), Error> {
        self.warrant_of_query().iter().try_for_each(|it| it.check(&server.node.log().layout()))
    }

    /// An update's is checked at each snapshot that it reads, and as it commits.
    fn warrant_of_query(&self) -> Option<Warrant> {
        Warrant::current().filter(|_| self.kind == Kind::Query)
    }

    fn timed_out(&self, reason: &str) -> Problem {
        let outcome =
            if self.kind == Kind::Update { "; all of the update may yet commit, or none" } else { "" };
        Error::Timeout(format!("{reason}{outcome}")).into()
    }
}

#[derive(Serialize, Deserialize)]
pub struct JobSummary {
    id: String,
    kind: Kind,
    client: String,
    text: String,
    seconds: f64,
}

#[derive(Default)]
pub struct Running {
    jobs: Mutex<HashMap<u64, Arc<Job>>>,
}

impl Running {
    pub fn count(&self) -> usize {
        self.jobs.lock().len()
    }

    pub fn oldest(&self) -> Vec<JobSummary> {
        let jobs = self.jobs.lock();
        let mut oldest: Vec<&Job> = jobs.values().map(Arc::as_ref).collect();
        oldest.sort_by_key(|job| job.arrived);
        let summary = |job: &Job| JobSummary {
            id: job.id_text(),
            kind: job.kind,
            client: job.client.to_string(),
            text: job.text.clone(),
            seconds: job.arrived.elapsed().as_secs_f64(),
        };
        oldest.into_iter().take(JOBS_LISTED_MAX).map(summary).collect()
    }

    /// Whether it was running.
    pub fn cancel(&self, id: u64) -> bool {
        self.jobs.lock().get(&id).map(|job| job.cancelled.notify_one()).is_some()
    }
}

/// Takes a job off the list however it ends, even by a hang-up or a panic, which leave no status.
struct Listed<'a> {
    server: &'a Server,
    job: &'a Job,
    status: Option<StatusCode>,
}

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        let Self { server, job, status } = self;
        server.running.jobs.lock().remove(&job.id);
        let elapsed = job.arrived.elapsed();
        server.metrics.count_job(job.kind, *status, elapsed);
        if elapsed >= server.settings.slow_query {
            tracing::warn!(
                target: "slow_query",
                query_id = job.id_text(),
                kind = job.kind.name(),
                client = &*job.client,
                seconds = elapsed.as_secs_f64(),
                status = status.map(|status| status.as_u16()),
                waits = (job.kind == Kind::Query).then(|| Timing::of(&job.account).to_string()),
                text = job.text,
            );
        }
    }
}
