//! Runs a query on one set of replicas after another, until one of these attempts gives the whole answer.
//!
//! An attempt that stalls on a node is not cancelled, because the node may only be slow. It is *hedged*: another
//! attempt starts beside it, without that node, and the first to finish counts. Each attempt starts from nothing
//! and has a sink of its own. No rows of two attempts ever meet, which is why retries cannot change an answer.
//!
//! If an attempt's own tasks fill a node's memory, the next one has each node run them one at a time.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hexad_exec::{AnswerSink, Attempt, Outcome, StagesSoFar, Stake, Stall};
use hexad_log::ReadPoint;
use hexad_model::{AnswerRows, Cause, Error, Layout, NodeId, Result};
use hexad_plan::Program;
use hexad_scheduler::tuning::{ATTEMPTS_AT_ONCE_MAX, TIMEOUT_MAX, TIMEOUT_MIN, TOLERATED_LOSS_PARTS};
use hexad_scheduler::{Admission, Job};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::routing::{Router, needs_disk};
use super::{Answer, QueryRequest, SnapshotChoice};
use crate::Node;

/// A stall is reported again and again while it lasts, so the reports that find no room are not missed.
const STALLS_QUEUED_MAX: usize = 16;
/// On a busy node, the tasks of a crowded attempt may hold their memory for a while after it has failed. For this
/// long, a later attempt that finds no room is not the last.
const FREEING_TIME_MAX: Duration = Duration::from_secs(2);

/// What all attempts of one query share.
pub(super) struct Query<'a> {
    pub node: &'a Node,
    pub request: &'a QueryRequest,
    pub program: &'a Program,
    pub job: Arc<Job>,
    pub stages_so_far: Option<Arc<StagesSoFar>>,
    /// If the first snapshot is a [guess](super::ahead), this says whether that has proved right.
    pub stake: Option<&'a Stake>,
    /// That of the guess before it, if that was wrong.
    pub lost_stake: Option<&'a Stake>,
}

/// The snapshot and the replicas of one attempt.
#[derive(Clone)]
pub(super) struct Plan {
    pub point: ReadPoint,
    pub layout: Arc<Layout>,
    pub replicas: Vec<NodeId>,
}

/// An attempt that is under way.
struct Running {
    number: usize,
    plan: Plan,
    began: Instant,
    stalled_on: Option<NodeId>,
    takes_turns: bool,
}

/// What decides the next step of a query.
enum Event<S> {
    Ended {
        number: usize,
        outcome: Result<Answer<S>>,
    },
    Stalled {
        number: usize,
        stall: Stall,
    },
    /// The snapshot for another try, after a failure.
    Renewed(Result<(ReadPoint, Arc<Layout>)>),
}

/// Passes rows on to a sink. If they go straight to the client, only the first attempt to have any may do so.
struct Exclusive<'a, S> {
    sink: S,
    number: usize,
    winner: Option<&'a OnceLock<usize>>,
}

impl<S: AnswerSink> AnswerSink for Exclusive<'_, S> {
    async fn rows(&mut self, rows: AnswerRows) -> Result<()> {
        self.claim().await;
        self.sink.rows(rows).await
    }

    fn prefers_ids(&self) -> bool {
        self.sink.prefers_ids()
    }
}

impl<S> Exclusive<'_, S> {
    /// Never completes if another attempt has been first.
    fn claim(&self) -> impl Future<Output = ()> + use<S> {
        let has_lost = self.winner.is_some_and(|winner| *winner.get_or_init(|| self.number) != self.number);
        async move {
            if has_lost {
                std::future::pending().await
            }
        }
    }
}

impl Query<'_> {
    pub async fn attempts<S: AnswerSink>(
        &self,
        mut router: Router<'_>,
        first: Plan,
        new_sink: impl Fn() -> Result<S>,
    ) -> Result<Answer<S>> {
        let now_unix_ms = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as i64);
        let (stall_sender, mut stalls) = mpsc::channel(STALLS_QUEUED_MAX);
        let streaming_attempt = OnceLock::new();
        let (mut attempts, mut renewals) = (FuturesUnordered::new(), FuturesUnordered::new());
        // The newest is last. All the others have stalled.
        let (mut running, mut started): (Vec<Running>, usize) = (Vec::new(), 0);
        let (mut next, mut crowded_at) = (Some(first), None::<Instant>);
        loop {
            if let Some(plan) = next.take() {
                let (number, winner) =
                    (started, Some(&streaming_attempt).filter(|_| !self.request.restartable));
                let sink = Exclusive { sink: new_sink()?, number, winner };
                let takes_turns = crowded_at.is_some();
                attempts.push(self.attempt(
                    plan.clone(),
                    sink,
                    now_unix_ms,
                    takes_turns,
                    stall_sender.clone(),
                ));
                running.push(Running { number, plan, began: Instant::now(), stalled_on: None, takes_turns });
                started += 1;
            }
            let event = tokio::select! {
                biased;
                Some((number, outcome)) = attempts.next() => Event::Ended { number, outcome },
                Some(renewed) = renewals.next() => Event::Renewed(renewed),
                Some((number, stall)) = stalls.recv() => Event::Stalled { number, stall },
            };
            if let Some(stake) = self.stake {
                stake.won().await?;
            }
            let can_restart = streaming_attempt.get().is_none();
            match event {
                Event::Ended { outcome: Ok(answer), .. } => return Ok(answer),
                Event::Ended { number, outcome: Err(error) } => {
                    let position = running.iter().position(|it| it.number == number).expect("it was running");
                    let Running { plan, takes_turns: took_turns, .. } = running.remove(position);
                    let was_newest = position == running.len();
                    let is_streaming = streaming_attempt.get() == Some(&number);
                    // No node is to blame for a snapshot that has been given up meanwhile.
                    if let SnapshotChoice::Past(_) = self.request.scope.snapshot {
                        self.node.log().layout().timeline.require(plan.point.commit)?;
                    }
                    let (node, cause) = match error {
                        // Its first rows may still be in a buffer, so the client may yet get this as the status.
                        Error::Unreachable { node, cause: cause @ Cause::CannotSpill(_) } if is_streaming => {
                            return Err(needs_disk(node, &cause));
                        }
                        Error::Unreachable { node, cause } if is_streaming => {
                            let failure =
                                format!("node {node} failed while the answer was being sent: {cause}");
                            return Err(Error::Unavailable(failure));
                        }
                        _ if !can_restart && !is_streaming => continue,
                        Error::Unreachable { node, cause } => (node, cause),
                        // Also if it is a hedge, since its rivals may never wake.
                        Error::Crowded(_) if can_restart && !took_turns => {
                            crowded_at = Some(Instant::now());
                            if renewals.is_empty() && was_newest {
                                renewals.push(self.renew(plan, Some(Duration::ZERO)));
                            }
                            continue;
                        }
                        Error::Overloaded(_) | Error::Crowded(_)
                            if can_restart
                                && running.is_empty()
                                && crowded_at.is_some_and(|at| at.elapsed() < FREEING_TIME_MAX) =>
                        {
                            if renewals.is_empty() {
                                renewals.push(self.renew(plan, crowded_at.map(|at| at.elapsed())));
                            }
                            continue;
                        }
                        // A hedge may lack only the memory or disk that its rival holds. But no rival can take over a stream.
                        Error::Overloaded(_) | Error::OverBudget(_) | Error::Crowded(_)
                            if can_restart && !running.is_empty() =>
                        {
                            continue;
                        }
                        // It had one task at work. The others are left over from an attempt that read the same overlay.
                        Error::Crowded(reason) => return Err(Error::Overloaded(reason)),
                        error => return Err(error),
                    };
                    self.blame(&plan, node, &cause.to_string());
                    let failing_for =
                        router.note_failure(&plan.layout.placement, &plan.replicas, node, &cause)?;
                    if renewals.is_empty() && was_newest {
                        renewals.push(self.renew(plan, failing_for));
                    }
                }
                Event::Renewed(renewed) if can_restart => {
                    let (point, layout) = renewed?;
                    next = Some(Plan { replicas: router.choose(&layout.placement)?.replicas, point, layout });
                }
                Event::Stalled { number, stall } if can_restart && renewals.is_empty() => {
                    next = self.hedge(&mut router, &mut running, number, stall)?;
                }
                Event::Renewed(_) | Event::Stalled { .. } => {}
            }
        }
    }

    async fn attempt<S: AnswerSink>(
        &self,
        plan: Plan,
        mut sink: Exclusive<'_, S>,
        now_unix_ms: i64,
        takes_turns: bool,
        stalls: mpsc::Sender<(usize, Stall)>,
    ) -> (usize, Result<Answer<S>>) {
        let (number, commit) = (sink.number, plan.point.commit);
        let attempt = Attempt {
            query_id: self.request.id,
            job: self.job.clone(),
            program: self.program,
            commit,
            stake: self.stake,
            lost_stake: self.lost_stake.filter(|_| number == 0),
            layout: plan.layout,
            replicas: &plan.replicas,
            on_stall: Box::new(move |stall| _ = stalls.try_send((number, stall))),
            graphs: &self.request.scope.graphs,
            union_default_graph: self.request.union_default_graph,
            overlay: self.request.overlay.as_deref(),
            request_bytes: self.request.held_bytes,
            explain: self.request.explain,
            stages_so_far: self.stages_so_far.clone(),
            now_unix_ms,
            takes_turns,
            is_for_update: self.request.is_part_of_update(),
        };
        let outcome = self.node.queries.engine.run(attempt, &mut sink).await;
        if outcome.is_ok() {
            sink.claim().await;
        }
        let answer = |Outcome { explanation, hidden_failures }| Answer {
            sink: sink.sink,
            commit,
            explain: explanation,
            hidden_failures,
            warning: None,
        };
        (number, outcome.map(answer))
    }

    /// Decides whether a stall is worth another attempt, and gives that attempt's plan.
    fn hedge(
        &self,
        router: &mut Router<'_>,
        running: &mut [Running],
        number: usize,
        Stall { node, waited }: Stall,
    ) -> Result<Option<Plan>> {
        let peers = self.node.peers();
        peers.check(node);
        let Some(stalled) = running.iter_mut().find(|attempt| attempt.number == number) else {
            return Ok(None);
        };
        // The longer an attempt has run, the more it costs to do its work again.
        if waited < stalled.began.elapsed() / TOLERATED_LOSS_PARTS {
            return Ok(None);
        }
        stalled.stalled_on = Some(node);
        let newest = running.last().expect("one has stalled");
        if newest.number != number || running.len() >= ATTEMPTS_AT_ONCE_MAX {
            return Ok(None);
        }
        router.note_silent_replicas(&newest.plan.layout.placement, node);
        router.note_stall(node);
        let replicas = router.choose(&newest.plan.layout.placement)?.replicas;
        // After an outage every replica is behind, and a second attempt would only wait beside the first.
        let mut changes = newest.plan.replicas.iter().zip(&replicas);
        let has_no_substitute = changes.any(|(&old, &new)| old == node && peers.fails_pings(new));
        let is_futile = has_no_substitute
            || running.iter().filter_map(|it| it.stalled_on).any(|node| replicas.contains(&node));
        let is_certain = peers.fails_pings(node) || waited >= TIMEOUT_MAX;
        if is_futile || !(is_certain || self.node.queries.retry_budget.try_withdraw()) {
            return Ok(None);
        }
        let reason =
            format!("it has stalled for {waited:.0?}, in an attempt of {:.0?}", newest.began.elapsed());
        self.blame(&newest.plan, node, &format!("{reason}, where pings may take {:.0?}", peers.timeout()));
        Ok(Some(Plan { replicas, ..newest.plan.clone() }))
    }

    fn blame(&self, plan: &Plan, node: NodeId, reason: &str) {
        self.node.queries.failed_attempts.fetch_add(1, Relaxed);
        let query_id = format!("{:016x}", self.request.id);
        tracing::info!(query_id, node, reason, commit = plan.point.commit, "an attempt failed");
        self.node.blame_machine_of(&plan.layout.placement, node);
    }

    /// Gives the snapshot and the layout for the attempt after `failed`. `failing_for` is set if the
    /// node that ended it had failed this query before, or if it must wait for another reason.
    async fn renew(&self, failed: Plan, failing_for: Option<Duration>) -> Result<(ReadPoint, Arc<Layout>)> {
        let log = self.node.log();
        if let Some(failing_for) = failing_for {
            sleep(Admission::backoff(failing_for).clamp(TIMEOUT_MIN, TIMEOUT_MAX)).await;
        }
        // A replica that has moved, split or been rebuilt has no history from before then.
        let is_outdated = failing_for.is_some()
            || log.layout().placement != failed.layout.placement
            || log.layout().purge != failed.layout.purge;
        let point = if is_outdated { self.node.read_point(self.request).await? } else { failed.point };
        Ok((point, log.layout_at_least(point.layout_version).await?))
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use hexad_runtime::sim;
    use hexad_scheduler::Class;

    use super::*;
    use crate::Explain;
    use crate::testing::{TestCluster, TestConfig};

    /// Counts rows. With the first, the query turns out to be long.
    struct Export<'a>(&'a Job, usize);

    impl AnswerSink for Export<'_> {
        async fn rows(&mut self, batch: AnswerRows) -> Result<()> {
            self.0.expect_long(1);
            self.1 += batch.rows;
            Ok(())
        }
    }

    async fn compute_until_deadline(node: Arc<Node>, job: Job) -> Result<()> {
        job.expect_long(1);
        let (scheduler, job) = (node.queries.scheduler.clone(), Arc::new(job));
        let work = |job: Arc<Job>| async move {
            loop {
                scheduler.checkpoint(&job, 10_000).await?;
            }
        };
        node.queries.scheduler.run_movable(job.clone(), Box::pin(work(job))).await
    }

    #[test]
    fn the_text_of_a_long_answer_does_not_wait_for_older_long_queries() {
        sim::run(1, async |world| {
            let mut config = TestConfig::new(6);
            config.settings.batch_rows_max = 10;
            let cluster = TestCluster::start_with(&world, config).await;
            let triples = (0..200).map(|it| [format!("<x:s{it}"), "<x:p".into(), format!("<x:o{it}")]);
            cluster.insert(1, &Vec::from_iter(triples)).await.unwrap();
            (1..=6).for_each(|node| world.set_slowness(node, 1));

            let (node, began) = (cluster.node(1), Instant::now());
            let deadline = began + Duration::from_secs(5);
            let new_job = || Job::for_query(Class::default(), Instant::now(), deadline, 1);
            let rivals =
                join_all(cluster.running().into_iter().map(|it| compute_until_deadline(it, new_job())));
            let export = async {
                sleep(TIMEOUT_MIN).await;
                let request = QueryRequest {
                    id: 1,
                    query: hexad_sparql::parse_query("SELECT * { ?s ?p ?o }", None)?.into(),
                    union_default_graph: false,
                    deadline,
                    explain: Explain::No,
                    restartable: false,
                    client: "test".into(),
                    scope: crate::ReadScope::LATEST,
                    overlay: None,
                    held_bytes: 0,
                    held_up: Duration::ZERO,
                };
                let program = &crate::lowering::lower(&node.env().tasks, &request).await?;
                let (point, layout) = (node.log().read_commit().await?, cluster.layout());
                let router = Router::new(node.peers(), 1, &node.config().me.zone, Class::default(), 0);
                let first = Plan { replicas: router.choose(&layout.placement)?.replicas, point, layout };
                let query = Query {
                    node: &node,
                    request: &request,
                    program,
                    job: Arc::new(new_job()),
                    stages_so_far: None,
                    stake: None,
                    lost_stake: None,
                };
                let answer = Box::pin(query.attempts(router, first, || Ok(Export(&query.job, 0)))).await?;
                Ok::<_, Error>((answer.sink.1, began.elapsed()))
            };
            let (rows, took) = tokio::join!(biased; rivals, export).1.unwrap();
            assert_eq!(rows, 200);
            assert!(took < Duration::from_secs(1), "{took:?}");
        });
    }

    #[test]
    fn a_spill_that_fails_after_the_first_rows_of_a_stream_is_no_outage() {
        struct FailsDisk(sim::SimDisk);
        impl AnswerSink for FailsDisk {
            async fn rows(&mut self, _: AnswerRows) -> Result<()> {
                self.0.fail_reads(sim::ReadFaults::Random(1.0));
                Ok(())
            }
        }
        sim::run(1, async |world| {
            let mut config = TestConfig::new(1);
            config.settings.operator_bytes_max = 64 << 10;
            let cluster = TestCluster::start_with(&world, config).await;
            let numbers: String = (0..300).map(|number| format!("{number} ")).collect();
            let text = format!("SELECT * {{ VALUES ?a {{ {numbers} }} VALUES ?b {{ {numbers} }} }}");
            let request =
                QueryRequest { restartable: false, ..crate::testing::query_request(&cluster.node(1), &text) };
            let outcome = cluster.node(1).query(request, || Ok(FailsDisk(world.disk(1)))).await.map(drop);
            assert!(
                matches!(&outcome, Err(Error::Overloaded(it)) if it.contains("it cannot spill")),
                "{outcome:?}"
            );
        });
    }
}
