//! Takes a query from its algebra to its answer, whatever fails on the way.
//!
//! A query gets a snapshot from the log, is admitted, and is then attempted on one replica of each shard.
//! An attempt either gives the whole answer or names a node that let it down. The next attempt starts from
//! nothing, with a new sink and without that node, and at a newer snapshot if replicas may have lost the old
//! one. No rows of two attempts ever meet, which is why retries cannot change an answer.

mod admission;
mod gate;
mod queue;
mod routes;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::SystemTime;

use futures::future::BoxFuture;
use hexad_exec::{AnswerSink, Attempt, Engine, Explain, Federation, Host, Limits, Overlay};
use hexad_log::{Log, ReadPoint};
use hexad_model::{Commit, Error, Layout, NodeId, Placement, Result, ShardId};
use hexad_plan::Program;
use hexad_runtime::{ClientKey, Env, Health, Pool};
use hexad_store::Snapshot;
use tokio::time::{Instant, sleep, timeout_at};

use self::admission::Admission;
use self::gate::{Gate, Ticket};
use self::routes::Zones;
use crate::node::shard_count;
use crate::{Node, Replicas, Settings};

pub struct QueryRequest {
    /// Names it in the logs of every node that works on it.
    pub id: u64,
    pub query: Arc<spargebra::Query>,
    pub union_default_graph: bool,
    pub deadline: Instant,
    pub explain: Explain,
    /// False if the sink passes rows on at once. A failure after its first rows is then final.
    pub restartable: bool,
    pub client: String,
    /// The snapshot to read, if not the latest.
    pub at: Option<ReadPoint>,
    pub overlay: Option<Arc<Overlay>>,
}

pub struct Answer<S> {
    pub sink: S,
    pub commit: Commit,
    pub explain: Option<serde_json::Value>,
}

pub(crate) struct Queries {
    engine: Arc<Engine>,
    admission: Admission,
    zones: Zones,
    failed_attempts: AtomicU64,
}

struct NodeHost {
    log: Log,
    replicas: Replicas,
}

impl Host for NodeHost {
    fn snapshot(&self, shard: ShardId, at: Commit) -> BoxFuture<'_, Result<Snapshot>> {
        Box::pin(self.replicas.snapshot(shard, at))
    }

    fn layout(&self, version: Commit) -> BoxFuture<'_, Result<Arc<Layout>>> {
        Box::pin(self.log.layout_at_least(version))
    }

    fn report_corrupt(&self, shard: ShardId, error: &Error) {
        self.replicas.report_corrupt(shard, error);
    }
}

impl Queries {
    pub fn start(
        env: &Env,
        settings: &Settings,
        log: &Log,
        health: &Health,
        replicas: &Replicas,
    ) -> Result<Self> {
        let threads = tokio::runtime::Handle::current().metrics().num_workers();
        let limits = Limits {
            operator_bytes: settings.operator_bytes_max,
            batch_rows: settings.batch_rows_max,
            scramble_plans: settings.scramble_plans,
            spill_bytes: settings.spill_bytes_max,
            long_tasks: (threads / 2).max(2),
        };
        let engine =
            Engine::start(env, health, NodeHost { log: log.clone(), replicas: replicas.clone() }, limits)?;
        let shards = shard_count(log);
        Gate::start(env, move || gate::places(threads, shards()));
        Ok(Self {
            engine,
            admission: Admission::new(threads, env.memory.limit(Pool::Query)),
            zones: Zones::new(threads),
            failed_attempts: 0.into(),
        })
    }
}

/// Notes whether any rows have been passed on.
struct Watched<S> {
    sink: S,
    has_rows: bool,
}

impl<S: AnswerSink> AnswerSink for Watched<S> {
    fn rows(&mut self, rows: hexad_model::AnswerRows) -> impl Future<Output = Result<()>> + Send {
        self.has_rows = true;
        self.sink.rows(rows)
    }
}

impl Node {
    /// Dropping the future cancels the query on every node.
    pub async fn query<S: AnswerSink>(
        &self,
        request: QueryRequest,
        new_sink: impl Fn() -> Result<S>,
    ) -> Result<Answer<S>> {
        let began = Instant::now();
        let deadline = request.deadline.min(began + self.settings().query_time_max);
        let admitted = async {
            let program = crate::lowering::lower(&self.env().tasks, &request.query).await?;
            // Before admission, or all that had waited for an election would start at once.
            let point = self.read_point(&request).await?;
            let attempts = Box::pin(self.attempts(&request, &program, began, point, new_sink));
            self.queries.admission.run(ClientKey::of(&request.client), began.elapsed(), attempts).await
        };
        timeout_at(deadline, admitted)
            .await
            .unwrap_or_else(|_| Err(Error::Timeout("the query ran out of time".into())))
    }

    /// Lets `SERVICE` reach other endpoints. Only the first call counts.
    pub fn federate(&self, federation: impl Federation) {
        self.queries.engine.federation.get_or_init(|| Box::new(federation));
    }

    /// The tasks of queries, from any node, that are running here.
    pub fn tasks_running(&self) -> usize {
        self.queries.engine.tasks_running()
    }

    pub fn spilled_bytes(&self) -> u64 {
        self.queries.engine.spilled_bytes()
    }

    /// Of the queries that entered here. Their work was thrown away.
    pub fn failed_attempts(&self) -> u64 {
        self.queries.failed_attempts.load(Relaxed)
    }

    async fn read_point(&self, request: &QueryRequest) -> Result<ReadPoint> {
        if let Some(point) = request.at {
            return Ok(point);
        }
        let leader = self.log().leader();
        let point = self.log().read_commit().await?;
        // A query that has waited out an election should not go on to wait for the node that caused it.
        if let Some(deposed) = leader.filter(|_| self.log().leader() != leader) {
            self.suspect(&self.log().layout().placement, deposed);
        }
        Ok(point)
    }

    /// Whole machines and zones fail, and a query cannot wait for each of their nodes in turn.
    fn suspect(&self, placement: &Placement, node: NodeId) {
        placement.neighbours(node).for_each(|node| self.health().report_failure(node));
        self.queries.zones.note_failure(placement, node);
    }

    async fn attempts<S: AnswerSink>(
        &self,
        request: &QueryRequest,
        program: &Program,
        began: Instant,
        mut point: ReadPoint,
        new_sink: impl Fn() -> Result<S>,
    ) -> Result<Answer<S>> {
        let (Queries { engine, zones, .. }, health) = (&self.queries, self.health());
        let client = ClientKey::of(&request.client);
        let mut layout = self.log().layout_at_least(point.layout_version).await?;
        let now_unix_ms = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as i64);
        let mut routes = zones.enter(&layout.placement, &self.config().me.zone, request.id);
        loop {
            let replicas = routes.choose(&layout.placement, |node| health.is_suspect(node))?;
            let is_last_resort = routes.is_last_resort(&layout.placement, &replicas);
            if is_last_resort && routes.review(health).await {
                continue;
            }
            let patience = routes.patience(health, is_last_resort);
            let mut ticket = None;
            let pass_gate = async {
                let gate = routes::gate(&layout.placement, &replicas);
                ticket = Some(
                    Ticket::take(self.env(), health, gate, client, began.elapsed(), patience.silence).await?,
                );
                Ok(())
            };
            let attempt = Attempt {
                query_id: request.id,
                client,
                program,
                commit: point.commit,
                layout: layout.clone(),
                patience,
                gate: Box::pin(pass_gate),
                replicas: &replicas,
                union_default_graph: request.union_default_graph,
                overlay: request.overlay.as_deref(),
                explain: request.explain,
                now_unix_ms,
            };
            let mut watched = Watched { sink: new_sink()?, has_rows: false };
            let (node, reason) = match engine.run(attempt, &mut watched).await {
                Ok(explain) => return Ok(Answer { sink: watched.sink, commit: point.commit, explain }),
                Err(Error::Unreachable { node, reason }) => (node, reason),
                Err(error) => return Err(error),
            };
            self.queries.failed_attempts.fetch_add(1, Relaxed);
            tracing::info!(node, reason, commit = point.commit, "an attempt failed");
            self.suspect(&layout.placement, node);
            if watched.has_rows && !request.restartable {
                return Err(Error::Unavailable(format!(
                    "node {node} failed while the answer was being sent: {reason}"
                )));
            }
            drop((watched, ticket));
            let pause = match routes.add_failure(&layout.placement, node, &reason) {
                Err(_) if routes.pardon(&layout.placement, health).await => routes::RETRY_GAP,
                pause => pause?,
            };
            if !pause.is_zero() {
                sleep(pause).await;
            }
            // A replica that has moved, split or been rebuilt has no history from before then.
            if !pause.is_zero() || self.log().layout().placement != layout.placement {
                point = self.read_point(request).await?;
            }
            layout = self.log().layout_at_least(point.layout_version).await?;
        }
    }
}
