//! Takes a query from its algebra to its answer, whatever fails on the way.
//!
//! `routing` picks one replica of each shard, and the query is refused if the queues of those replicas are too long.
//! Otherwise it gets a snapshot from the log, and runs as a job of the scheduler, in one or more `attempts`.
//! On a node that is not busy the first of them starts `ahead` of the snapshot.

mod ahead;
mod attempts;
mod routing;
mod scope;

use std::ops::RangeInclusive;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Either, MaybeDone, maybe_done, select};
use hexad_exec::{
    AnswerSink, Engine, Explain, Federation, Host, Limits, Overlay, SharedOverlay, StagesSoFar, Stake,
};
use hexad_log::{Log, ReadPoint};
use hexad_model::{Bands, Commit, Error, Id, Layout, NodeId, Placement, Result, Shard, ShardId};
use hexad_plan::Program;
use hexad_runtime::{Env, Wait};
use hexad_scheduler::tuning::STEERING_MARGIN;
use hexad_scheduler::{Admission, ClientKey, Estimate, Job, Peers, RetryBudget, Scheduler};
use hexad_store::Snapshot;
use tokio::sync::SetOnce;
use tokio::time::{Instant, timeout, timeout_at};

pub(crate) use self::ahead::beside;
use self::attempts::{Plan, Query};
use self::routing::{Route, Router};
pub use self::scope::{ReadScope, SnapshotChoice};
use crate::demand::READ_COST;
use crate::{Node, Replicas, Settings, Statement};

/// On a busy node a query waits for others to share the confirmation of its snapshot, which saves most of the log's
/// messages. The queries then start together, so their own messages share system calls too. The wait is this long
/// for every few queries that are under way, so it is small beside the time that they spend in queues anyway.
const SNAPSHOT_SLACK: Duration = Duration::from_millis(1);
const RIVALS_PER_SLACK: u32 = 4;
/// The most such waits: one for each short query that is running, within these bounds. Short queries pile up only when the
/// cores are full, whereas many long ones may be under way on a node that answers at once (journal/full-cores.md).
const SLACKS_MAX: (u32, u32) = (4, 16);

/// The latest snapshot, once the caller's own question to the log has its answer. If that fails, the caller drops the query.
pub type Confirmation = Arc<SetOnce<ReadPoint>>;

pub struct QueryRequest {
    /// Names it in the logs of every node that works on it.
    pub id: u64,
    pub query: Statement,
    pub union_default_graph: bool,
    pub deadline: Instant,
    pub explain: Explain,
    /// False if the sink passes rows on at once. A failure after its first rows is then final.
    pub restartable: bool,
    pub client: String,
    pub scope: ReadScope,
    pub overlay: Option<Arc<SharedOverlay>>,
    /// How much of this node's query memory the request holds already, for its text and syntax tree.
    pub held_bytes: usize,
    /// How long the request has waited for the commit log already, as for the check of its token.
    pub held_up: Duration,
}

impl QueryRequest {
    fn is_part_of_update(&self) -> bool {
        matches!(self.scope.snapshot, SnapshotChoice::OfWrite(_))
    }
}

pub struct Answer<S> {
    pub sink: S,
    pub commit: Commit,
    pub explain: Option<serde_json::Value>,
    /// The endpoints that have failed under a `SERVICE SILENT`. Only the queries of updates list them.
    pub hidden_failures: Vec<String>,
    /// Why the answer may not be the one that its client means.
    pub warning: Option<&'static str>,
}

pub(crate) struct Queries {
    engine: Arc<Engine>,
    scheduler: Scheduler,
    admission: Admission,
    retry_budget: RetryBudget,
    failed_attempts: AtomicU64,
    /// The queries that have entered here and not yet ended.
    under_way: AtomicU32,
    /// Those of them that are short, and have begun to run.
    short_running: AtomicU32,
}

struct NodeHost {
    log: Log,
    replicas: Replicas,
}

impl Host for NodeHost {
    fn snapshot(&self, shard: ShardId, at: Commit) -> BoxFuture<'_, Result<Snapshot>> {
        self.note_work(shard, READ_COST);
        Box::pin(self.replicas.snapshot(shard, at))
    }

    fn dictionary(&self, shard: ShardId, at: Commit) -> BoxFuture<'_, Result<Snapshot>> {
        self.note_work(shard, READ_COST);
        Box::pin(self.replicas.dictionary(shard, at))
    }

    fn note_work(&self, shard: ShardId, cpu_time: Duration) {
        self.replicas.note_work(shard, cpu_time);
    }

    fn has_applied(&self, shard: ShardId, commit: Commit) -> bool {
        self.replicas.applied(shard) >= Some(commit)
    }

    fn layout(&self, version: Commit) -> BoxFuture<'_, Result<Arc<Layout>>> {
        Box::pin(self.log.layout_at_least(version))
    }

    fn unchanged(&self, predicate: Id) -> BoxFuture<'_, Option<RangeInclusive<Commit>>> {
        Box::pin(self.log.unchanged(predicate))
    }

    fn known_commit(&self) -> Commit {
        self.log.known_commit()
    }

    fn bands(&self) -> Bands {
        self.log.layout().bands.clone()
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
        scheduler: &Scheduler,
        peers: &Peers,
        replicas: &Replicas,
    ) -> Result<Self> {
        let limits = Limits {
            operator_bytes: settings.operator_bytes_max,
            batch_rows: settings.batch_rows_max,
            scramble_plans: settings.scramble_plans,
            spill_bytes: settings.spill_bytes_max,
            long_tasks: env.cpu.cores().max(2),
        };
        let host = NodeHost { log: log.clone(), replicas: replicas.clone() };
        Ok(Self {
            engine: Engine::start(env, scheduler, peers, host, limits)?,
            scheduler: scheduler.clone(),
            admission: Admission::new(env),
            retry_budget: RetryBudget::default(),
            failed_attempts: 0.into(),
            under_way: 0.into(),
            short_running: 0.into(),
        })
    }
}

/// Tells admission what a query has cost, also if it is cancelled or runs out of time.
struct CostReport<'a> {
    admission: &'a Admission,
    shape: u64,
    query: &'a Query<'a>,
    is_finished: bool,
}

impl Drop for CostReport<'_> {
    fn drop(&mut self) {
        if self.query.stake.is_none_or(Stake::is_won) {
            match self.is_finished {
                true => self.admission.record(self.shape, self.query.job.service()),
                false => self.admission.record_unfinished(self.shape, self.query.job.service()),
            }
        }
    }
}

/// Counts a query until it is dropped.
struct UnderWay<'a>(&'a AtomicU32);

impl<'a> UnderWay<'a> {
    fn count(counter: &'a AtomicU32) -> Self {
        counter.fetch_add(1, Relaxed);
        Self(counter)
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

/// A replica that is slow to give constants is left to the attempt, which can go round it.
async fn finish_soon(mut constants: Pin<&mut MaybeDone<impl Future<Output = ()>>>) {
    let _ = timeout(STEERING_MARGIN, constants.as_mut()).await;
    constants.set(MaybeDone::Done(()));
}

impl Node {
    /// Dropping the future cancels the query on every node.
    pub async fn query<S: AnswerSink>(
        &self,
        request: QueryRequest,
        new_sink: impl Fn() -> Result<S>,
    ) -> Result<Answer<S>> {
        self.query_from(None, None, request, new_sink).await
    }

    /// As [`Node::query`]. The first attempt reads `confirmed`, for which the log must have been asked after the whole
    /// request had arrived. An analysis that fails leaves its `stages_so_far`.
    pub async fn query_from<S: AnswerSink>(
        &self,
        confirmed: Option<Confirmation>,
        stages_so_far: Option<Arc<StagesSoFar>>,
        request: QueryRequest,
        new_sink: impl Fn() -> Result<S>,
    ) -> Result<Answer<S>> {
        let deadline = request.deadline.min(Instant::now() + self.settings().query_time_max);
        let run = match &request.query {
            Statement::Inferring(it) => {
                Box::pin(self.infer(confirmed, stages_so_far, (&request, it), deadline, &new_sink))
                    .left_future()
            }
            _ => Box::pin(self.admit_and_run(confirmed, stages_so_far, &request, deadline, &new_sink))
                .right_future(),
        };
        timeout_at(deadline, run).await.unwrap_or_else(|_| Err(self.out_of_time("the query ran out of time")))
    }

    /// Fails if the `query` of `client` would be refused anyway, or without one, if any would.
    pub fn check_door(&self, client: &str, query: Option<&Statement>) -> Result<()> {
        let program = match query {
            Some(
                Statement::Parsed(_)
                | Statement::Unordered(_)
                | Statement::Probe(_)
                | Statement::Inferring(_),
            ) => return Ok(()),
            Some(Statement::Lowered(program)) => Some(program),
            None => None,
        };
        let shape = || program.map(|program| program.shape());
        self.queries.admission.check_door(ClientKey::of(client), shape, &self.queries.scheduler)
    }

    pub(crate) async fn admit_and_run<S: AnswerSink>(
        &self,
        confirmed: Option<Confirmation>,
        stages_so_far: Option<Arc<StagesSoFar>>,
        request: &QueryRequest,
        deadline: Instant,
        new_sink: impl Fn() -> Result<S>,
    ) -> Result<Answer<S>> {
        let Queries { scheduler, admission, .. } = &self.queries;
        let program = &crate::lowering::lower(&self.env().tasks, request).await?;
        let (shape, known_layout) = (program.shape(), self.log().layout());
        if program.has_phrases {
            known_layout.format.require(hexad_model::Format::V17, "a search for a phrase, or with OR,")?;
        }
        let shards = known_layout.placement.shards().len();
        let client = ClientKey::of(&request.client);
        let estimate = match request.is_part_of_update() {
            true => admission.estimate_for_update(client, shape, shards, deadline),
            false => admission.estimate(client, shape, shards, deadline),
        };
        let (me, zone) = (self.env().node, &self.config().me.zone);
        let new_router = || {
            let router = Router::new(self.peers(), me, zone, estimate.main_class, request.id)
                .with_extras(request.restartable);
            router.sparing(self.log().leader(), &known_layout.placement, self.env().cpu.cores())
        };
        let router = new_router();
        let (mut route, routed_at) = (router.choose(&known_layout.placement)?, Instant::now());
        let waiting = Wait::Admission.begin();
        let mut _permit = self.admit(request, &estimate, &router, &route, &known_layout, deadline).await?;
        let _running = match admission.pace(&estimate, scheduler, deadline).await {
            Ok(running) => running,
            Err(refusal) => return Err(self.refuse(refusal, &router, &known_layout, deadline).await),
        };
        drop(waiting);

        let asked_at = Instant::now();
        let _under_way = UnderWay::count(&self.queries.under_way);
        let new_query = |stake, lost_stake| {
            let job = Arc::new(Job::for_query(estimate.first_class, Instant::now(), deadline, shards));
            Query {
                node: self,
                request,
                program,
                job,
                stages_so_far: stages_so_far.clone(),
                stake,
                lost_stake,
            }
        };
        let mut point = pin!(maybe_done(async {
            match &confirmed {
                Some(latest) => self.chosen_point(request, *Wait::Snapshot.during(latest.wait()).await).await,
                None => self.read_point(request).await,
            }
        }));
        let mut constants = pin!(maybe_done(self.fetch_constants(program, &estimate, deadline)));
        let may_guess = stages_so_far.is_none()
            && ahead::leaves_no_trace(request, program)
            && estimate.main_class.is_short()
            && self.snapshot_slack().is_zero()
            && matches!(
                select(point.as_mut(), pin!(finish_soon(constants.as_mut()))).await,
                Either::Right(_)
            );
        let guess = may_guess.then(|| self.log().guess(known_layout.version)).flatten();
        let stake = guess.map(|guess| Stake::new(guess.chance));
        let mut guessed_work = pin!(MaybeDone::Gone);
        if let (Some(guess), Some(stake)) = (guess, &stake) {
            let is_right = async {
                point.as_mut().await;
                matches!(point.as_mut().output_mut(), Some(&mut Ok(point)) if self.log().judge(guess, point))
            };
            let (layout, replicas) = (known_layout.clone(), route.replicas.clone());
            let first = Plan { point: guess.point, layout, replicas };
            guessed_work.set(maybe_done(async {
                self.run_admitted(
                    &new_query(Some(stake), None),
                    shape,
                    &estimate,
                    new_router(),
                    first,
                    &new_sink,
                )
                .await
            }));
            if let Some(outcome) = ahead::keep_if(is_right, stake, guessed_work.as_mut()).await {
                return outcome;
            }
        }
        let confirmed_work = async {
            beside(point.as_mut(), constants.as_mut()).await;
            let point = point.take_output().expect("it has completed")?;
            finish_soon(constants).await;
            let held_up = request.held_up + asked_at.elapsed();
            let waiting = Wait::Admission.begin();
            let _turn = match request.is_part_of_update() {
                true => admission.wait_for_turn(held_up, deadline).await,
                false => match admission.wait_for_turn_unless_busy(held_up, deadline, scheduler).await {
                    Ok(turn) => turn,
                    Err(refusal) => return Err(self.refuse(refusal, &router, &known_layout, deadline).await),
                },
            };
            drop(waiting);
            let layout = Wait::Feed.during(self.log().layout_at_least(point.layout_version)).await?;
            if !Arc::ptr_eq(&layout, &known_layout) || routed_at.elapsed() > STEERING_MARGIN {
                route = router.choose(&layout.placement)?;
            }
            // All that piled up during an outage has seen empty queues.
            if !Admission::backoff(held_up).is_zero() && !request.is_part_of_update() {
                _permit = self.admit(request, &estimate, &router, &route, &layout, deadline).await?;
            }
            let first = Plan { point, layout, replicas: route.replicas };
            self.run_admitted(&new_query(None, stake.as_ref()), shape, &estimate, router, first, &new_sink)
                .await
        };
        beside(confirmed_work, pin!(ahead::wind_down(guessed_work))).await
    }

    async fn run_admitted<S: AnswerSink>(
        &self,
        query: &Query<'_>,
        shape: u64,
        estimate: &Estimate,
        router: Router<'_>,
        first: Plan,
        new_sink: impl Fn() -> Result<S>,
    ) -> Result<Answer<S>> {
        let Queries { scheduler, admission, retry_budget, .. } = &self.queries;
        let _in_flight = admission.count_in_flight(estimate);
        let _running = estimate.main_class.is_short().then(|| UnderWay::count(&self.queries.short_running));
        retry_budget.deposit();
        let mut report = CostReport { admission, shape, query, is_finished: false };
        let answer = scheduler.run(&query.job, Box::pin(query.attempts(router, first, new_sink))).await;
        report.is_finished = answer.is_ok();
        drop(report);
        if answer.as_ref().is_err_and(Error::is_unavailable) && query.request.restartable {
            admission.note_outage();
        }
        answer
    }

    /// Fails if the query is to be refused. That takes no message, so a refusal is cheap and prompt.
    async fn admit<'a>(
        &'a self,
        request: &QueryRequest,
        estimate: &Estimate,
        router: &Router<'_>,
        route: &Route,
        layout: &Layout,
        deadline: Instant,
    ) -> Result<impl Sized + use<'a>> {
        let Queries { scheduler, admission, .. } = &self.queries;
        match admission.decide(estimate, route.backlog, scheduler) {
            Ok(()) => Ok(None),
            Err(_) if request.is_part_of_update() => Ok(admission.wait_as_update(deadline).await),
            Err(refusal) => Err(self.refuse(refusal, router, layout, deadline).await),
        }
    }

    /// The error for a query that `refusal` turns away.
    async fn refuse(&self, refusal: Error, router: &Router<'_>, layout: &Layout, deadline: Instant) -> Error {
        let time_max = (deadline - Instant::now()) * 3 / 4;
        let error = Box::pin(router.explain_refusal(&layout.placement, refusal, time_max)).await;
        if !error.is_unavailable() {
            self.queries.admission.note_refusal();
        }
        error
    }

    /// Lets queries read the uncommitted `changes` of an update that holds `request_bytes` of the query memory.
    pub(crate) fn share_overlay(&self, changes: Overlay, request_bytes: usize) -> SharedOverlay {
        self.queries.engine.share_overlay(changes, request_bytes)
    }

    pub(crate) fn forget_cached_terms(&self) {
        self.queries.engine.forget_terms();
        self.dictionary.forget_terms();
        self.ontologies.forget();
    }

    /// Lets `SERVICE` reach other endpoints. Only the first call counts.
    pub fn federate(&self, federation: impl Federation) {
        self.queries.engine.federate(federation);
    }

    /// The tasks of queries, from any node, that are running here.
    pub fn tasks_running(&self) -> usize {
        self.queries.engine.tasks_running()
    }

    pub fn top_walks(&self) -> [u64; 2] {
        self.queries.engine.top_walks()
    }

    pub fn spilled_bytes(&self) -> u64 {
        self.queries.engine.spilled_bytes()
    }

    /// How often a query that entered here had to be started again on other replicas.
    pub fn failed_attempts(&self) -> u64 {
        self.queries.failed_attempts.load(Relaxed)
    }

    /// How long a request should now wait for others to share the confirmation of its snapshot.
    pub fn snapshot_slack(&self) -> Duration {
        let rivals = self.queries.under_way.load(Relaxed).saturating_sub(1);
        let slacks_max = self.queries.short_running.load(Relaxed).clamp(SLACKS_MAX.0, SLACKS_MAX.1);
        SNAPSHOT_SLACK * (rivals / RIVALS_PER_SLACK).min(slacks_max)
    }

    /// Has the query's constants looked up, which needs no snapshot.
    async fn fetch_constants(&self, program: &Program, estimate: &Estimate, deadline: Instant) {
        let (layout, commit) = (self.log().layout(), self.log().known_commit());
        let replica_of = |shard: &Shard| {
            let replicas = self.peers().preferred_replicas(&layout.placement, shard, &self.config().me.zone);
            replicas.first().copied().filter(|&node| !self.peers().is_down(node))
        };
        let priority = Job::for_query(estimate.lightest_class(), Instant::now(), deadline, 1).priority();
        self.queries.engine.fetch_constants_ahead(program, &layout, commit, priority, replica_of).await;
    }

    async fn read_point(&self, request: &QueryRequest) -> Result<ReadPoint> {
        if let SnapshotChoice::Fixed(point) | SnapshotChoice::OfWrite(point) = request.scope.snapshot {
            return Ok(point);
        }
        let (leader, _waiting) = (self.log().leader(), Wait::Snapshot.begin());
        let point = self.log().read_commit_for_query(self.snapshot_slack()).await;
        let point = self.unless_log_is_late(point, request.deadline).await?;
        // A query that has waited out an election should not go on to wait for the node that caused it.
        if let Some(deposed) = leader.filter(|_| self.log().leader() != leader) {
            self.blame_machine_of(&self.log().layout().placement, deposed);
        }
        self.chosen_point(request, point).await
    }

    async fn chosen_point(&self, request: &QueryRequest, latest: ReadPoint) -> Result<ReadPoint> {
        match &request.scope.snapshot {
            SnapshotChoice::Past(name) => Box::pin(self.past_point(name, latest)).await,
            _ => Ok(latest),
        }
    }

    /// Whole machines fail, and a query cannot wait for each of their nodes in turn.
    fn blame_machine_of(&self, placement: &Placement, node: NodeId) {
        placement.neighbours(node).for_each(|node| self.peers().blame(node));
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use hexad_runtime::sim;
    use tokio::time::sleep;

    use super::*;
    use crate::testing::{TestCluster, count_rows};

    #[test]
    fn queries_wait_longer_for_company_only_while_short_ones_pile_up() {
        sim::run(1, async |world| {
            let node = TestCluster::start(&world, 3).await.node(1);
            let longest_slack = async || {
                let mut longest = Duration::ZERO;
                let watch = async {
                    for _ in 0..50 {
                        sleep(SNAPSHOT_SLACK).await;
                        longest = longest.max(node.snapshot_slack());
                    }
                };
                let queries = join_all((0..80).map(|_| count_rows(&node, "?s ?p ?o")));
                beside(watch, pin!(queries.map(drop))).await;
                longest
            };
            count_rows(&node, "?s ?p ?o").await;
            world.set_slowness(1, 10);
            assert_eq!(longest_slack().await, SNAPSHOT_SLACK * SLACKS_MAX.1);
            world.isolate(1);
            assert_eq!(longest_slack().await, SNAPSHOT_SLACK * SLACKS_MAX.0);
        });
    }
}
