//! Runs a job's future in morsels: stretches of about a millisecond, each of which needs a core from the queue.
//!
//! The threads are tokio's. The scheduler only decides which future may be polled, so a job on an idle node runs
//! at once on the thread that read its message. A job that waits for a peer, a client or the disk holds no core. One that
//! computes calls [`Scheduler::checkpoint`] now and then, and can be cancelled there.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::task::AtomicWaker;
use hexad_model::Result;
use hexad_runtime::{Cpu, Env, Tasks, ThreadPool};
use tokio::time::Instant;

use crate::hogs::Hogs;
use crate::queue::{Permit, RunQueue};
use crate::tuning::{
    CROWD_MIN, FORECAST_DELAY_MIN, HOG_HARM_MAX, HOG_REST_TIMES_MAX, LONG_QUERY, MORSEL,
    SHARED_CORES_CROWDING,
};
use crate::waits::RecentWaits;
use crate::{Class, Job};

/// Shares one node's cores among the jobs of all queries.
#[derive(Clone)]
pub struct Scheduler(Arc<Shared>);

struct Shared {
    cpu: Cpu,
    foreground: Arc<RunQueue>,
    /// Long jobs have a queue of their own. The kernel may keep their threads off the cores for a while, and they
    /// must not hold a permit meanwhile that a short job is waiting for.
    background: Arc<RunQueue>,
    background_tasks: Tasks,
    recent_waits: RecentWaits,
    hogs: Hogs,
    /// See [`Scheduler::time_waited`].
    waited_us: AtomicU64,
}

/// The morsel that a thread is running.
#[derive(Clone, Copy)]
struct Morsel {
    began: Instant,
    simulated_cost: Duration,
}

thread_local! {
    static CURRENT_MORSEL: Cell<Option<Morsel>> = const { Cell::new(None) };
    /// The permit of that morsel, where a read of the disk can reach it.
    static CURRENT_PERMIT: RefCell<Option<Permit>> = const { RefCell::new(None) };
}

impl Morsel {
    fn is_used_up(self) -> bool {
        self.began.elapsed() + self.simulated_cost >= MORSEL
    }
}

/// Ends the thread's morsel, even if the job panics.
struct MorselGuard<'a>(&'a Cpu);

impl Drop for MorselGuard<'_> {
    fn drop(&mut self) {
        CURRENT_MORSEL.set(None);
        CURRENT_PERMIT.set(None);
        self.0.before_disk_wait(None);
    }
}

/// Records that a job's future can go on, so that it joins the queue only when it has something to do.
#[derive(Default)]
struct Readiness {
    is_ready: AtomicBool,
    task: AtomicWaker,
}

impl Wake for Readiness {
    fn wake(self: Arc<Self>) {
        self.is_ready.store(true, SeqCst);
        self.task.wake();
    }
}

impl Readiness {
    async fn wait(&self) {
        poll_fn(|context| {
            self.task.register(context.waker());
            if self.is_ready.load(SeqCst) { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        // The task needs no waking for as long as it is in the queue or running.
        self.task.take();
    }
}

impl Scheduler {
    /// A scheduler for as many jobs at once as the node has cores.
    pub fn new(env: &Env) -> Self {
        let cores = env.cpu.cores();
        Self(Arc::new(Shared {
            cpu: env.cpu.clone(),
            foreground: RunQueue::new(cores),
            background: RunQueue::new(cores),
            recent_waits: RecentWaits::default(),
            hogs: Hogs::default(),
            waited_us: AtomicU64::new(0),
            background_tasks: env.tasks.in_pool(ThreadPool::Background),
        }))
    }

    /// Runs `work` as `job`, on the caller's threads. The caller must keep polling the result until it drops it,
    /// because it may have been granted a core.
    pub async fn run<F: Future>(&self, job: &Job, work: F) -> F::Output {
        let output = self.run_until(&self.0.foreground, job, pin!(work), || false).await;
        output.expect("nothing stops it early")
    }

    /// As [`Scheduler::run`], but `work` moves to the background threads as soon as `job` is long, and for as
    /// long as its client is a [hog](crate::hogs).
    pub async fn run_movable<F>(&self, job: Arc<Job>, mut work: Pin<Box<F>>) -> F::Output
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        loop {
            let gives_way = || self.gives_way(&job);
            if let Some(output) = self.run_until(&self.0.foreground, &job, work.as_mut(), gives_way).await {
                return output;
            }
            let (this, job) = (self.clone(), job.clone());
            let in_background = async move {
                let may_return = || !this.gives_way(&job);
                this.run_until(&this.0.background, &job, work.as_mut(), may_return).await.ok_or(work)
            };
            match self.0.background_tasks.spawn(in_background).await {
                Ok(output) => return output,
                Err(rest) => work = rest,
            }
        }
    }

    /// Whether `job` belongs on the background threads just now. A hog's short queries stay, unless one job takes what the
    /// whole query was expected to, or the others are late. Each of their steps would wait there for all else
    /// that the machine does.
    fn gives_way(&self, job: &Job) -> bool {
        let (class, service) = (job.class(), job.service());
        let is_outrun = service >= MORSEL
            && (Class::of(class.client, service).level >= class.level
                || (self.delay_beside_floods() > HOG_HARM_MAX && self.serves_crowd()));
        job.is_long()
            || ((is_outrun || !class.is_short())
                && self.0.hogs.is_hog(class.client, self.crowding_for_hogs()))
    }

    /// Where nodes share their cores, hogs are found sooner and rest longer. That can cost them seconds, so it takes a crowd.
    fn crowding_for_hogs(&self) -> f64 {
        if self.serves_crowd() { self.0.recent_waits.crowding() } else { 1.0 }
    }

    /// A low priority is not enough, since the kernel lets a thread finish its slice, and knows nothing of the messages that
    /// a hog's jobs send. So a hog leaves its core idle after a morsel of this `cost`, while others are waiting.
    async fn rest(&self, job: &Job, cost: Duration) {
        let rest =
            self.delay_beside_floods().min((cost * HOG_REST_TIMES_MAX).mul_f64(self.crowding_for_hogs()));
        if rest >= MORSEL && self.0.hogs.is_hog(job.class().client, self.crowding_for_hogs()) {
            tokio::time::sleep(rest).await;
        }
    }

    /// Work calls this after handling some `rows`. If the morsel is used up, it lets the queue decide who goes on,
    /// and fails if the query is out of time.
    pub async fn checkpoint(&self, job: &Job, rows: usize) -> Result<()> {
        if self.uses_up_morsel(rows) { self.give_way(job).await } else { Ok(()) }
    }

    /// The half of [`Scheduler::checkpoint`] that never waits: whether it is time to [give way](Scheduler::give_way).
    pub fn uses_up_morsel(&self, rows: usize) -> bool {
        let Some(mut morsel) = CURRENT_MORSEL.get() else { return false };
        hexad_runtime::share_waiting_tasks();
        morsel.simulated_cost += self.0.cpu.simulated_cost(rows);
        CURRENT_MORSEL.set(Some(morsel));
        morsel.is_used_up()
    }

    /// Ends the morsel, and fails if the query is out of time when it gets the next.
    pub async fn give_way(&self, job: &Job) -> Result<()> {
        let mut has_yielded = false;
        poll_fn(|context| {
            if std::mem::replace(&mut has_yielded, true) {
                return Poll::Ready(());
            }
            context.waker().wake_by_ref();
            Poll::Pending
        })
        .await;
        job.check_deadline()
    }

    /// How long a job of this class has been waiting for a core, if any is.
    pub fn delay(&self, class: Class) -> Duration {
        if class != Class::background(class.client) {
            return self.0.foreground.delay(class);
        }
        let delays = self.0.background.delays().into_iter().filter(|(other, _)| other.client == class.client);
        delays.map(|(_, delay)| delay).max().unwrap_or_default()
    }

    /// How long other clients' jobs of the same level have been waiting for a core, if there are many.
    pub(crate) fn crowd_delay(&self, class: Class) -> Duration {
        self.0.foreground.crowd_delay(class.level)
    }

    /// How long queries of this class have lately waited for cores, from start to end and on all nodes together.
    pub fn total_delay(&self, class: Class) -> Duration {
        if class == Class::background(class.client) {
            // Long queries take only the cores that the others leave, so the others' waits do not count. Their own
            // would be known too late. But they take turns, so one more waits at least this long.
            return LONG_QUERY * (self.0.background.classes_waiting() / self.0.cpu.cores()) as u32;
        }
        self.0.recent_waits.get(class)
    }

    pub(crate) fn recent_waits(&self) -> &RecentWaits {
        &self.0.recent_waits
    }

    /// How long short queries wait for cores, if they have lately come to wait so long that other work should give way.
    pub fn congestion(&self) -> Option<Duration> {
        self.0.recent_waits.congestion.delay()
    }

    /// Whether its jobs wait more in the kernel's queue, where short queries pass no others, than they compute.
    pub(crate) fn shares_cores(&self) -> bool {
        self.0.recent_waits.crowding() >= SHARED_CORES_CROWDING
    }

    /// Waits until there is no [congestion](Scheduler::congestion), which takes some seconds at most.
    pub async fn wait_out_congestion(&self) {
        while let Some(delay) = self.congestion() {
            tokio::time::sleep(delay).await;
        }
    }

    /// As [`Scheduler::total_delay`], for the short queries of all clients together.
    pub fn short_query_delay(&self) -> Duration {
        self.0.recent_waits.of_short_queries()
    }

    /// How long all jobs together have waited for this node's cores since it started, in its own queues or the kernel's.
    pub fn time_waited(&self) -> Duration {
        Duration::from_micros(self.0.waited_us.load(Relaxed))
    }

    fn note_wait(&self, wait: Duration) {
        self.0.waited_us.fetch_add(wait.as_micros() as u64, Relaxed);
    }

    /// Whether many clients have lately had work done here. A few may be mere probes beside the main one.
    pub fn serves_crowd(&self) -> bool {
        self.0.hogs.others() >= CROWD_MIN
    }

    /// As [`Scheduler::short_query_delay`], for the clients that do not flood.
    pub(crate) fn delay_beside_floods(&self) -> Duration {
        self.0.recent_waits.beside_floods()
    }

    /// The delay of every class that has waiters. A class may be listed more than once.
    pub(crate) fn delays(&self) -> Vec<(Class, Duration)> {
        let mut delays = self.0.foreground.delays();
        let background = self.0.background.delays().into_iter();
        delays.extend(background.map(|(class, delay)| (Class::background(class.client), delay)));
        delays
    }

    /// Gives `None` if `must_stop` became true, between two morsels, before the work was done.
    async fn run_until<F: Future>(
        &self,
        queue: &Arc<RunQueue>,
        job: &Job,
        mut work: Pin<&mut F>,
        must_stop: impl Fn() -> bool,
    ) -> Option<F::Output> {
        if CURRENT_MORSEL.get().is_some() {
            return self.run_nested(job, work, must_stop).await;
        }
        let readiness = Arc::new(Readiness::default());
        let waker = Waker::from(readiness.clone());
        let mut permit = queue.request(job);
        while !must_stop() {
            let wait = permit.granted().await;
            job.add_wait(wait);
            self.note_wait(wait);
            permit.is_overdue = job.is_overdue();
            let poll;
            (poll, permit) = self.run_morsel(permit, work.as_mut(), &readiness, &waker);
            job.charge_morsel(permit.cost);
            self.0.cpu.simulate(permit.cost).await;
            let is_foreground = permit.is_of(&self.0.foreground);
            if !is_foreground {
                self.rest(job, permit.cost).await;
            }
            if let Poll::Ready(output) = poll {
                if is_foreground && !job.is_long() {
                    self.0.recent_waits.record(job.class(), job.waited(), job.arrived);
                }
                return Some(output);
            }
            if readiness.is_ready.load(SeqCst) {
                if is_foreground && !job.is_long() && job.waited() > FORECAST_DELAY_MIN {
                    self.0.recent_waits.record_unfinished(job.class(), job.waited(), job.arrived);
                }
                // It joins the queue before its core is handed on, or it could never follow itself, and the
                // oldest query would not go first. The thread then looks at its sockets and timers.
                permit = queue.request(job);
                tokio::task::yield_now().await;
            } else {
                drop(permit);
                readiness.wait().await;
                permit = queue.request(job);
            }
        }
        None
    }

    /// Polls `work` until it is done, has to wait, or has used up a morsel. The permit comes back with the cost.
    fn run_morsel<F: Future>(
        &self,
        permit: Permit,
        mut work: Pin<&mut F>,
        readiness: &Readiness,
        waker: &Waker,
    ) -> (Poll<F::Output>, Permit) {
        let morsel = || CURRENT_MORSEL.get().expect("the guard has not been dropped");
        let _guard = MorselGuard(&self.0.cpu);
        // The background threads serve only long jobs, which can wait for each other's reads.
        let is_foreground = permit.is_of(&self.0.foreground);
        if is_foreground {
            self.0.cpu.before_disk_wait(Some(|| {
                CURRENT_PERMIT.with_borrow_mut(|permit| permit.as_mut().is_some_and(Permit::hand_on));
            }));
        }
        CURRENT_PERMIT.set(Some(permit));
        CURRENT_MORSEL.set(Some(Morsel { began: Instant::now(), simulated_cost: Duration::ZERO }));
        let (poll, cost) = self.0.cpu.measure(|| {
            loop {
                readiness.is_ready.store(false, SeqCst);
                let poll = work.as_mut().poll(&mut Context::from_waker(waker));
                // Each poll counts as a row, so that a simulated morsel ends even if no time passes.
                let simulated_cost = morsel().simulated_cost + self.0.cpu.simulated_cost(1);
                CURRENT_MORSEL.set(Some(Morsel { simulated_cost, ..morsel() }));
                if poll.is_ready() || !readiness.is_ready.load(SeqCst) || morsel().is_used_up() {
                    return poll;
                }
            }
        });
        let mut permit = CURRENT_PERMIT.take().expect("the guard has not been dropped");
        permit.cost = cost + morsel().simulated_cost;
        self.0.hogs.charge(permit.class.client, permit.cost, morsel().began);
        if is_foreground && !permit.is_waiting_for_disk {
            self.0.recent_waits.record_morsel(morsel().began.elapsed(), permit.cost);
            self.note_wait(morsel().began.elapsed().saturating_sub(permit.cost));
        }
        (poll, permit)
    }

    /// A call that a job makes to its own node runs inside that job's morsels, and needs no core of its own.
    async fn run_nested<F: Future>(
        &self,
        job: &Job,
        mut work: Pin<&mut F>,
        must_stop: impl Fn() -> bool,
    ) -> Option<F::Output> {
        poll_fn(|context| {
            if must_stop() {
                return Poll::Ready(None);
            }
            let (poll, cost) = self.0.cpu.measure(|| work.as_mut().poll(context));
            job.add_service(cost);
            poll.map(Some)
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use hexad_model::Error;
    use hexad_runtime::sim::{self, World};
    use tokio::time::sleep;

    use super::*;
    use crate::ClientKey;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// A node with one core.
    fn scheduler(world: &World) -> Scheduler {
        let env = world.start(1);
        world.set_slowness(1, 1);
        Scheduler::new(&env)
    }

    fn job(client: &str, expected: Duration) -> Job {
        let now = Instant::now();
        Job::for_query(Class::of(ClientKey::of(client), expected), now, now + Duration::from_secs(5), 1)
    }

    /// Computes for `cost`, and gives how long that took.
    async fn compute(scheduler: &Scheduler, job: &Job, cost: Duration) -> Result<Duration> {
        let work = async {
            while job.service() < cost {
                scheduler.checkpoint(job, 1_000).await?;
            }
            Ok(job.arrived.elapsed())
        };
        scheduler.run(job, work).await
    }

    /// How long a query of 3 ms takes when it arrives behind forty of `rival_cost`.
    async fn time_beside(world: World, rival_client: &str, rival_cost: Duration) -> Duration {
        let scheduler = scheduler(&world);
        let rivals =
            (0..40).map(async |_| compute(&scheduler, &job(rival_client, rival_cost), rival_cost).await);
        let own = async {
            sleep(5 * MILLISECOND).await;
            compute(&scheduler, &job("own", 3 * MILLISECOND), 3 * MILLISECOND).await.unwrap()
        };
        tokio::join!(join_all(rivals), own).1
    }

    #[test]
    fn a_short_query_passes_the_longer_ones_of_its_own_client() {
        assert!(
            sim::run(0, async |world| time_beside(world, "own", 50 * MILLISECOND).await) < 10 * MILLISECOND
        );
    }

    #[test]
    fn a_flood_holds_up_its_own_client_and_no_other() {
        assert!(
            sim::run(0, async |world| time_beside(world, "own", 3 * MILLISECOND).await) > 100 * MILLISECOND
        );
        assert!(
            sim::run(0, async |world| time_beside(world, "flood", 3 * MILLISECOND).await) < 15 * MILLISECOND
        );
    }

    #[test]
    fn like_queries_of_different_clients_finish_in_the_order_in_which_they_entered_the_cluster() {
        sim::run(0, async |world| {
            let (scheduler, cost) = (scheduler(&world), 18 * MILLISECOND);
            let query = async |turn: u32| {
                sleep(turn * MILLISECOND).await;
                let job = job(&turn.to_string(), cost);
                // The oldest is the last to reach this node.
                sleep((6 - 2 * turn) * MILLISECOND).await;
                compute(&scheduler, &job, cost).await.unwrap().div_duration_f64(cost).round()
            };
            assert_eq!(join_all((0..4).map(query)).await, [1.0, 2.0, 3.0, 4.0]);
        });
    }

    #[test]
    fn like_queries_finish_one_after_another() {
        sim::run(0, async |world| {
            let (scheduler, cost) = (scheduler(&world), 50 * MILLISECOND);
            let query = async |turn: u32| {
                sleep(turn * MILLISECOND).await;
                compute(&scheduler, &job("a", cost), cost).await.unwrap().div_duration_f64(cost).round()
            };
            assert_eq!(join_all((0..4).map(query)).await, [1.0, 2.0, 3.0, 4.0]);
        });
    }

    #[test]
    fn a_long_query_is_not_starved_by_endless_short_ones() {
        sim::run(0, async |world| {
            let (scheduler, cost) = (scheduler(&world), 50 * MILLISECOND);
            let endless =
                async |_| while compute(&scheduler, &job("a", Duration::ZERO), MILLISECOND).await.is_ok() {};
            // One lighter level is waiting, so it gets one part in five.
            let long = job("a", cost);
            tokio::select! {
                _ = join_all((0..8).map(endless)) => unreachable!(),
                took = compute(&scheduler, &long, cost) => assert!(took.unwrap() < 8 * cost),
            }
        });
    }

    /// How long a query of `cost` takes beside so many `clients` who keep sending queries of each of `rival_costs`.
    fn time_beside_crowd(cost: Duration, clients: u32, rival_costs: &[Duration]) -> Duration {
        sim::run(0, async |world| {
            let scheduler = scheduler(&world);
            let endless = async |(client, cost): (u32, Duration)| {
                while compute(&scheduler, &job(&client.to_string(), cost), cost.max(MILLISECOND))
                    .await
                    .is_ok()
                {}
            };
            let rivals = (0..clients).flat_map(|client| rival_costs.iter().map(move |&cost| (client, cost)));
            let own = job("own", cost);
            tokio::select! {
                _ = join_all(rivals.map(endless)) => unreachable!(),
                took = compute(&scheduler, &own, cost) => took.unwrap(),
            }
        })
    }

    #[test]
    fn a_costly_querys_share_does_not_dwindle_with_the_number_of_other_clients() {
        let took = time_beside_crowd(30 * MILLISECOND, 50, &[Duration::ZERO]);
        assert!(took < 250 * MILLISECOND, "{took:?}");
    }

    #[test]
    fn a_stream_of_new_clients_does_not_starve_a_query_that_has_begun() {
        sim::run(0, async |world| {
            let (scheduler, cost) = (scheduler(&world), 10 * MILLISECOND);
            let newcomers = async |first: u32| {
                for client in (first..).step_by(4) {
                    let job = job(&client.to_string(), cost);
                    scheduler.run(&job, scheduler.checkpoint(&job, 30_000)).await.unwrap();
                }
            };
            let own = job("own", cost);
            tokio::select! {
                _ = join_all((0..4).map(newcomers)) => unreachable!(),
                took = tokio::time::timeout(10 * cost, compute(&scheduler, &own, cost)) => assert!(took.is_ok()),
            }
        });
    }

    #[test]
    fn a_query_that_is_overdue_gets_more_than_its_sixteenth() {
        let took = time_beside_crowd(200 * MILLISECOND, 50, &[Duration::ZERO, 2 * MILLISECOND]);
        assert!(took < 1_200 * MILLISECOND, "{took:?}");
    }

    #[test]
    fn a_job_moves_to_the_background_once_it_is_long_or_is_expected_to_be() {
        sim::run(0, async |world| {
            let scheduler = scheduler(&world);
            // Gives the CPU time that the job had while it held a core of the foreground.
            let time_in_foreground = async |job: Job| {
                let (own, job) = (scheduler.clone(), Arc::new(job));
                let work = |job: Arc<Job>| async move {
                    let is_in_background =
                        || CURRENT_PERMIT.with_borrow(|it| it.as_ref().unwrap().is_of(&own.0.background));
                    while !is_in_background() {
                        own.checkpoint(&job, 1_000).await.expect("it moves before its deadline");
                    }
                    job.service()
                };
                scheduler.run_movable(job.clone(), Box::pin(work(job))).await
            };
            let unannounced = time_in_foreground(job("a", Duration::ZERO)).await;
            assert!((LONG_QUERY..LONG_QUERY + 2 * MORSEL).contains(&unannounced), "{unannounced:?}");

            let announced = job("a", Duration::ZERO);
            announced.expect_long(1);
            assert_eq!(time_in_foreground(announced).await, Duration::ZERO);
        });
    }

    #[test]
    fn fifty_costly_jobs_of_one_client_leave_the_foreground_long_before_any_is_long_unless_it_is_alone() {
        // Gives the CPU time that they had there, beside so many clients who keep sending look-ups.
        let time_in_foreground = |others: u32| {
            sim::run(0, async |world| {
                let (scheduler, morsels) = (scheduler(&world), Arc::new(parking_lot::Mutex::new(0)));
                let costly = async |_| {
                    let (own, job, morsels) =
                        (scheduler.clone(), Arc::new(job("hog", MORSEL)), morsels.clone());
                    let work = |job: Arc<Job>| async move {
                        while job.service() < 40 * MILLISECOND {
                            let is_here =
                                |permit: &Option<Permit>| permit.as_ref().unwrap().is_of(&own.0.foreground);
                            *morsels.lock() += u32::from(CURRENT_PERMIT.with_borrow(is_here));
                            own.checkpoint(&job, 33_400).await.unwrap();
                        }
                    };
                    scheduler.run_movable(job.clone(), Box::pin(work(job))).await;
                };
                let look_ups = async {
                    for client in (0..others).cycle() {
                        scheduler.run(&job(&client.to_string(), Duration::ZERO), async {}).await;
                        sleep(MILLISECOND).await;
                    }
                    std::future::pending().await
                };
                tokio::select! {
                    _ = join_all((0..50).map(costly)) => *morsels.lock() * MORSEL,
                    never = look_ups => never,
                }
            })
        };
        let [alone, beside_others] = [0, 100].map(time_in_foreground);
        assert!(
            alone >= 2_000 * MILLISECOND && beside_others < 100 * MILLISECOND,
            "{alone:?}, {beside_others:?}"
        );
    }

    #[test]
    fn a_hogs_short_query_gives_way_only_once_one_job_takes_what_all_were_expected_to() {
        sim::run(0, async |world| {
            let scheduler = scheduler(&world);
            for (client, ms) in [("hog", 100), ("a", 1), ("b", 1), ("c", 1)] {
                scheduler.0.hogs.charge(ClientKey::of(client), ms * MILLISECOND, Instant::now());
            }
            let gives_way = |(expected_ms, service_ms): (u32, u32)| {
                let job = job("hog", expected_ms * MILLISECOND);
                job.add_service(service_ms * MILLISECOND);
                scheduler.gives_way(&job)
            };
            assert_eq!([(20, 2), (20, 20), (100, 0)].map(gives_way), [false, true, true]);
        });
    }

    #[test]
    fn a_long_jobs_small_call_does_not_wait_for_older_long_jobs() {
        sim::run(0, async |world| {
            let scheduler = scheduler(&world);
            let long_job = || Some(job("a", Duration::ZERO)).inspect(|job| job.expect_long(1)).unwrap();
            let run = async |job: Job, cost: Duration| {
                let (own, job, began) = (scheduler.clone(), Arc::new(job), Instant::now());
                let work = |job: Arc<Job>| async move {
                    while job.service() < cost {
                        own.checkpoint(&job, 1_000).await.unwrap();
                    }
                };
                scheduler.run_movable(job.clone(), Box::pin(work(job))).await;
                began.elapsed()
            };
            let call = async {
                sleep(5 * MILLISECOND).await;
                run(Job::for_call(long_job().priority_by_own_size(MILLISECOND)), MILLISECOND).await
            };
            let (_, took) = tokio::join!(run(long_job(), LONG_QUERY), call);
            assert!(took < 10 * MILLISECOND, "{took:?}");
        });
    }

    /// Queries of `cost` come three times as fast as one core serves them, each from another client, with a minute to
    /// run. Gives the times of those that are admitted.
    fn times_under_overload(cost: Duration) -> Vec<Duration> {
        sim::run(0, async |world| {
            let env = world.start(1);
            world.set_slowness(1, 1);
            let (scheduler, admission) = (Scheduler::new(&env), crate::Admission::new(&env));
            admission.record(0, cost);
            let query = async |client: u32| {
                sleep(cost * client / 3).await;
                let (now, deadline) = (Instant::now(), Instant::now() + Duration::from_secs(60));
                let estimate = admission.estimate(ClientKey::of(&client.to_string()), 0, 1, deadline);
                admission.decide(&estimate, Duration::ZERO, &scheduler).ok()?;
                let _in_flight = admission.count_in_flight(&estimate);
                let (own, job) =
                    (scheduler.clone(), Arc::new(Job::for_query(estimate.first_class, now, deadline, 1)));
                let work = |job: Arc<Job>| async move {
                    while job.service() < cost {
                        own.checkpoint(&job, 10_000).await.expect("a query that was admitted ends in time");
                    }
                };
                scheduler.run_movable(job.clone(), Box::pin(work(job))).await;
                Some(now.elapsed())
            };
            join_all((0..150).map(query)).await.into_iter().flatten().collect()
        })
    }

    #[test]
    fn many_clients_costly_queries_are_refused_before_any_of_them_has_ended() {
        let times = times_under_overload(200 * MILLISECOND);
        assert!(times.len() >= 35 && times.iter().all(|&time| time < 3_000 * MILLISECOND), "{times:?}");
    }

    #[test]
    fn many_clients_long_queries_are_refused_before_they_would_run_out_of_time() {
        for cost in [2 * LONG_QUERY, 10 * LONG_QUERY] {
            let times = times_under_overload(cost);
            assert!(times.len() >= 45, "{times:?}");
        }
    }

    #[test]
    fn a_job_stops_at_its_deadline() {
        sim::run(0, async |world| {
            let job = job("a", Duration::ZERO);
            let outcome = compute(&scheduler(&world), &job, Duration::from_secs(60)).await;
            assert!(matches!(outcome, Err(Error::Timeout(_))));
            assert!(job.arrived.elapsed() < Duration::from_millis(5_010));
        });
    }
}
