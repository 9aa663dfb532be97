//! One node's side of running queries: it takes in batches, runs tasks, and forgets attempts that have ended.

mod address;
mod attempts;
mod brought;
mod calls;
mod class_copies;
mod context;
mod dictionary;
mod direct;
mod edge_copies;
mod exchange;
mod head;
mod inbox;
mod known_copies;
mod opening;
mod overlay;
mod packed;
mod parallel;
mod recurring;
mod small_graphs;
mod stalls;
mod task;
mod temporary;
mod terms;
mod texts;
mod totals;

use std::ops::RangeInclusive;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use futures::TryFutureExt;
use futures::future::BoxFuture;
use hexad_model::{Bands, Cause, Commit, Error, Id, Layout, Result, ShardId};
use hexad_runtime::{Env, Message};
use hexad_scheduler::{Job, Peers, Priority, Scheduler};
use hexad_store::Snapshot;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;

pub(crate) use self::address::Addressed;
use self::attempts::{Attempts, Tidy};
pub(crate) use self::context::Context;
pub(crate) use self::dictionary::with_found;
pub(crate) use self::edge_copies::{EdgeCopy, EdgeSet, FetchEdges, OfferEdges, SHARED_EDGES_MAX};
pub(crate) use self::head::hand_out;
pub(crate) use self::inbox::AttemptState;
use self::overlay::Offer;
pub use self::overlay::{Overlay, SharedOverlay};
pub(crate) use self::recurring::RecurringText;
pub(crate) use self::small_graphs::IsSmallGraph;
pub(crate) use self::stalls::OnStall;
use self::texts::TextCache;
use crate::budget::{Budget, Grant, Limits, SMALL_BYTES};
use crate::operator::{Federation, Verdicts};
use crate::protocol::{
    AttemptId, Call, CallWithTerm, Copied, Estimate, EstimateSearch, FetchSlice, FindAndCount, FindTerms,
    Finish, Free, Intern, IsRunning, Push, Report, ReportStall, RunCell, RunTask, STATE_EPOCH_BITS, Target,
    TermsOf,
};

/// What the worker needs from the node around it.
pub trait Host: Send + Sync + 'static {
    /// Waits until this node's replica has applied `at`.
    fn snapshot(&self, shard: ShardId, at: Commit) -> BoxFuture<'_, Result<Snapshot>>;
    /// As [`Host::snapshot`], for a reader of terms alone. After a purge, it may be of a later commit.
    fn dictionary(&self, shard: ShardId, at: Commit) -> BoxFuture<'_, Result<Snapshot>> {
        self.snapshot(shard, at)
    }
    /// Hears what a call to `shard` has taken.
    fn note_work(&self, _shard: ShardId, _cpu_time: std::time::Duration) {}
    /// Whether [`Host::snapshot`] would not have to wait.
    fn has_applied(&self, _shard: ShardId, _commit: Commit) -> bool {
        true
    }
    /// A layout at least as new as `version`.
    fn layout(&self, version: Commit) -> BoxFuture<'_, Result<Arc<Layout>>>;
    /// The newest commit that this node has heard of.
    fn known_commit(&self) -> Commit {
        0
    }
    /// The latest stretch of snapshots that have the same quads with this predicate, if the commit log can say.
    fn unchanged(&self, predicate: Id) -> BoxFuture<'_, Option<RangeInclusive<Commit>>>;
    /// The cluster's, if they were set by the commit of any snapshot that this host has given.
    fn bands(&self) -> Bands;
    fn report_corrupt(&self, shard: ShardId, error: &Error);
}

pub(crate) struct Worker {
    pub(crate) env: Env,
    pub(crate) budget: Arc<Budget>,
    pub(crate) scheduler: Scheduler,
    pub(crate) texts: TextCache,
    verdicts: Verdicts,
    class_copies: known_copies::KnownCopies,
    pub(crate) peers: Peers,
    /// Set by whoever speaks HTTP.
    pub federation: OnceLock<Box<dyn Federation>>,
    pub(crate) host: Box<dyn Host>,
    attempts: Mutex<Attempts>,
    /// The overlays of the updates that entered here.
    overlays: Mutex<FxHashMap<AttemptId, Offer>>,
    /// See [`STATE_EPOCH_BITS`].
    process_epoch: u64,
    tasks_running: AtomicUsize,
    call_allowance: Semaphore,
}

impl Worker {
    pub fn start(
        env: &Env,
        scheduler: &Scheduler,
        peers: &Peers,
        host: impl Host,
        limits: Limits,
    ) -> Result<Arc<Self>> {
        let worker = Arc::new(Self {
            env: env.clone(),
            budget: Budget::new(env, limits)?,
            scheduler: scheduler.clone(),
            texts: TextCache::new(&env.memory),
            verdicts: Verdicts::new(&env.memory),
            class_copies: known_copies::KnownCopies::new(&env.memory),
            peers: peers.clone(),
            federation: OnceLock::new(),
            host: Box::new(host),
            attempts: Mutex::default(),
            overlays: Mutex::default(),
            process_epoch: env.random.u64() & !STATE_EPOCH_BITS,
            tasks_running: AtomicUsize::new(0),
            call_allowance: calls::allowance(&env.memory),
        });
        worker.serve_copied(|worker, call: Call, copy_bytes| {
            let bytes = copy_bytes + size_of_val(&call.header.routes[..]);
            worker.run_reporting(call.header.id, first_shard(&call), call.priority, bytes, |worker, job| {
                direct::run(worker, job, call)
            })
        });
        worker.serve_copied(|worker, message: CallWithTerm, copy_bytes| {
            let (Call { header, priority, .. }, found) = (&message.call, Arc::new(OnceLock::new()));
            let (bytes, finding) = (copy_bytes + size_of_val(&header.routes[..]), found.clone());
            let report = worker.run_reporting(
                header.id,
                first_shard(&message.call),
                *priority,
                bytes,
                |worker, job| direct::run_with_term(worker, job, message, finding),
            );
            async move { Ok((report.await?, *found.get().expect("it is found before any task runs"))) }
        });
        worker.serve_copied(|worker, cell: RunCell, copy_bytes| {
            let bytes = copy_bytes + size_of_val(&cell.header.routes[..]);
            worker.run_reporting(
                cell.header.id,
                shard_at(&cell.header, cell.head),
                cell.priority,
                bytes,
                |worker, job| head::run(worker, job, cell),
            )
        });
        worker.serve_copied(|worker, task: RunTask, copy_bytes| {
            let bytes = copy_bytes + size_of_val(&task.header.routes[..]);
            worker.run_reporting(
                task.header.id,
                shard_at(&task.header, task.task.shard),
                task.priority,
                bytes,
                |worker, job| task::run(worker, job, task, task::Role::Member),
            )
        });
        worker.serve(|worker, call: TermsOf| {
            worker.clone().run_call(
                call.target.shard,
                call.target.priority,
                dictionary::terms_of(worker, call),
            )
        });
        worker.serve_copied(|worker, call: Intern, copy_bytes| {
            let admitted = worker.reserve_for_call(call.target.attempt, copy_bytes).map(|grant| {
                (
                    grant,
                    worker.clone().run_call(
                        call.target.shard,
                        call.target.priority,
                        dictionary::intern(worker, call),
                    ),
                )
            });
            async move {
                let (_grant, work) = admitted?;
                work.await
            }
        });
        let find_and_count = |worker: Arc<Self>, call: FindAndCount| {
            worker.clone().run_call(
                call.find.shard,
                call.find.priority,
                dictionary::find_and_count(worker, call),
            )
        };
        worker.serve(find_and_count);
        worker.serve(move |worker, find: FindTerms| {
            find_and_count(worker, FindAndCount { find, prefixes: Vec::new() }).map_ok(|(found, _)| found)
        });
        worker.serve(|worker, call: Estimate| {
            worker.clone().run_call(call.target.shard, call.target.priority, task::estimate(worker, call))
        });
        worker.serve(|worker, EstimateSearch { target, words }| {
            let (priority, reader) = (target.priority, worker.clone());
            worker.run_call(target.shard, priority, async move {
                reader.read(target, |it| Ok(it.estimate_search(&words))).await
            })
        });
        worker.serve(|worker, call: IsSmallGraph| {
            worker.clone().run_call(
                call.target.shard,
                call.target.priority,
                small_graphs::is_small(worker, call),
            )
        });
        worker.serve(|worker, call: FetchSlice| async move { worker.offered_slice(call) });
        worker.serve(calls::pass_on::<Push>);
        worker.serve(calls::pass_on::<TermsOf>);
        worker.serve(calls::pass_on::<Intern>);
        worker.serve(calls::pass_on::<Estimate>);
        worker.serve(|worker, push: Push| async move { worker.state(push.attempt)?.receive(push).await });
        worker.serve(
            |worker, IsRunning(id)| async move { Ok(worker.attempts.lock().running.contains_key(&id)) },
        );
        worker.serve(|worker, ReportStall(id, stall)| async move {
            worker.attempts.lock().running.get(&id).inspect(|on_stall| on_stall(stall));
            Ok(())
        });
        worker.serve(|worker, Finish { attempts, abandoned }| async move {
            for (id, others) in attempts {
                worker.end(id, others.into_iter().map(|node| (node, Vec::new())), abandoned);
            }
            Ok(())
        });
        worker.serve(|worker, message: Free| async move {
            worker.free(&message);
            Ok(())
        });
        class_copies::serve(&worker);
        packed::serve(&worker);
        edge_copies::serve(env);
        env.tasks.spawn_essential(worker.clone().sweep()).detach();
        Ok(worker)
    }

    pub fn tasks_running(&self) -> usize {
        self.tasks_running.load(Relaxed)
    }

    pub(crate) fn tuned(&self, value: f64) -> f64 {
        self.budget.tuned(value)
    }

    fn serve<M: Message, F>(self: &Arc<Self>, handler: impl Fn(Arc<Self>, M) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Result<M::Reply>> + Send + 'static,
    {
        let worker = self.clone();
        self.env.net.handle(move |_, message| handler(worker.clone(), message));
    }

    /// As [`Self::serve`]. The handler is also told the size of what the message does not share with its sender.
    fn serve_copied<M: Message + Copied, F>(
        self: &Arc<Self>,
        handler: impl Fn(Arc<Self>, M, usize) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<M::Reply>> + Send + 'static,
    {
        let worker = self.clone();
        self.env.net.handle(move |from, message: M| {
            let copy_bytes = if from == worker.env.node { 0 } else { message.copy_bytes() };
            handler(worker.clone(), message, copy_bytes)
        });
    }

    /// Reserves what a call has brought with it, unless that is little.
    fn reserve_for_call(&self, attempt: AttemptId, bytes: usize) -> Result<Option<Grant>> {
        if bytes <= SMALL_BYTES {
            return Ok(None);
        }
        let mut grant = self.attempts.lock().share(attempt, &self.budget).grant();
        grant.reserve_required(bytes, "numbering computed terms")?;
        Ok(Some(grant))
    }

    /// Runs a short call as a job of the scheduler.
    fn run_call<F>(
        self: Arc<Self>,
        shard: ShardId,
        priority: Priority,
        work: F,
    ) -> impl Future<Output = F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        let work = Box::pin(work);
        async move {
            let job = Arc::new(Job::for_call(priority));
            let outcome = self.scheduler.run_movable(job.clone(), work).await;
            self.host.note_work(shard, job.service());
            outcome
        }
    }

    /// Runs part of a stage as a job of the scheduler, and adds the CPU time that it took to its report.
    ///
    /// A query has a task for each of its shards. They may wait in their thousands, for a core or for a replica that is
    /// behind, so each reserves its own state first, with the `message_bytes` that it came with.
    fn run_reporting<F, W>(
        self: Arc<Self>,
        attempt: AttemptId,
        shard: Option<ShardId>,
        priority: Priority,
        message_bytes: usize,
        work: W,
    ) -> impl Future<Output = Result<Report>> + use<F, W>
    where
        W: FnOnce(Arc<Self>, Arc<Job>) -> F,
        F: Future<Output = Result<Report>> + Send + 'static,
    {
        let job = Arc::new(Job::for_call(priority));
        let work = Box::pin(work(self.clone(), job.clone()));
        let bytes = size_of_val(&*work) + calls::CALL_BYTES + message_bytes;
        // Not in the future, since any number of further messages can be decoded before that is first polled.
        let share = self.attempts.lock().share(attempt, &self.budget);
        let admitted = share.clone().try_charge_task(bytes).map(|charge| (charge, work)).ok_or_else(|| {
            let overload = || Error::Overloaded("other requests hold the memory for a task".into());
            share.crowding("a task").unwrap_or_else(overload)
        });
        async move {
            let (_charge, work) = admitted?;
            let outcome = self.scheduler.run_movable(job.clone(), work).await;
            shard.inspect(|&shard| self.host.note_work(shard, job.service()));
            let mut report = outcome?;
            report.usage.expense.add_serial(job.expense());
            Ok(report)
        }
    }

    /// A failure that another replica would not have.
    pub(crate) fn cannot(&self, reason: impl Into<String>) -> Error {
        Error::Unreachable { node: self.env.node, cause: Cause::Failed(reason.into()) }
    }

    /// Turns a failure of this node's disk into a reason to try another replica.
    fn blame_disk(&self, shard: ShardId, error: Error) -> Error {
        if matches!(error, Error::Corrupt(_)) {
            self.host.report_corrupt(shard, &error);
        }
        if matches!(error, Error::Corrupt(_) | Error::Disk(_)) {
            self.cannot(error.to_string())
        } else {
            error
        }
    }

    /// Waits for something that the log has yet to deliver. A replica whose feed is cut still answers pings,
    /// so only it can tell that the attempt had better go elsewhere.
    async fn catch_up<T>(&self, attempt: AttemptId, wait: impl Future<Output = Result<T>>) -> Result<T> {
        let _waiting = hexad_runtime::Wait::Feed.begin();
        match self.wait_for(attempt, self.env.node, wait).await {
            Err(Error::Unavailable(reason) | Error::LogUnanswered(reason)) => Err(self.cannot(reason)),
            outcome => outcome,
        }
    }

    async fn read<T>(&self, target: Target, read: impl FnOnce(&Snapshot) -> Result<T>) -> Result<T> {
        let snapshot = self.catch_up(target.attempt, self.host.snapshot(target.shard, target.commit)).await?;
        read(&snapshot).map_err(|error| self.blame_disk(target.shard, error))
    }
}

fn shard_at(header: &crate::protocol::Header, index: crate::physical::ShardIndex) -> Option<ShardId> {
    header.routes.get(usize::from(index)).map(|&(shard, _)| shard)
}

fn first_shard(call: &Call) -> Option<ShardId> {
    shard_at(&call.header, call.tasks.first()?.shard)
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::time::Duration;

    use futures::StreamExt;
    use futures::stream::FuturesUnordered;
    use hexad_runtime::{Pool, sim};
    use hexad_scheduler::Class;
    use tokio::time::{Instant, timeout};

    use super::*;

    /// Its replicas never catch up.
    struct Behind;

    impl Host for Behind {
        fn snapshot(&self, _: ShardId, _: Commit) -> BoxFuture<'_, Result<Snapshot>> {
            Box::pin(pending())
        }

        fn layout(&self, _: Commit) -> BoxFuture<'_, Result<Arc<Layout>>> {
            Box::pin(pending())
        }

        fn bands(&self) -> Bands {
            Bands::NONE
        }

        fn unchanged(&self, _: Id) -> BoxFuture<'_, Option<RangeInclusive<Commit>>> {
            Box::pin(pending())
        }

        fn report_corrupt(&self, _: ShardId, _: &Error) {}
    }

    #[test]
    fn tasks_that_wait_for_a_replica_are_refused_once_they_fill_the_memory_for_queries() {
        sim::run(0, async |world| {
            let env = world.start_with_memory(1, 128 << 20);
            let limits = Limits {
                operator_bytes: 0,
                batch_rows: 1,
                scramble_plans: false,
                spill_bytes: 0,
                long_tasks: 1,
            };
            let scheduler = Scheduler::new(&env);
            let worker =
                Worker::start(&env, &scheduler, &Peers::start(&env, &scheduler), Behind, limits).unwrap();
            let priority = Job::for_query(Class::default(), Instant::now(), Instant::now(), 1).priority();
            let used_before = env.memory.used(Pool::Query);

            let wait = async |worker: Arc<Worker>, _| {
                worker.host.snapshot(ShardId::ALL, 1).await.map(|_| Report::default())
            };
            let attempt = |nonce| AttemptId { entry: env.node, nonce, overlay: None };
            let mut tasks: FuturesUnordered<_> = (0..10_000)
                .map(|_| worker.clone().run_reporting(attempt(0), None, priority, 256, wait))
                .collect();
            let first = timeout(Duration::from_secs(1), tasks.next()).await;
            assert!(matches!(first, Ok(Some(Err(Error::Overloaded(_))))));

            // They are to blame if another query finds no room for half of the pool, and their own query is not spared.
            let half_bytes = env.memory.limit(Pool::Query) / 2;
            let refusal = |id| worker.attempts.lock().share(id, &worker.budget).refusal(half_bytes, "a test");
            assert!(matches!(refusal(attempt(1)), Error::Overloaded(_)));
            assert!(matches!(refusal(attempt(0)), Error::OverBudget(_)));
            drop(tasks);
            assert_eq!(env.memory.used(Pool::Query), used_before);
        });
    }
}
