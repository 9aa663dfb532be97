//! Admission control: a query that would wait too long for the cores is refused before it has done any work.
//!
//! There is no fixed limit on the number of queries. A query is refused if the wait that its [`Class`] can expect is
//! more than the node [bears](crate::tolerance) just now, which is about a second. Costly classes get the smaller share of
//! the cores, so they are the first to back up, and the first to be refused.
//!
//! The wait is [forecast](crate::in_flight) from the queries in flight, which shows a queue as soon as it forms and no
//! longer than it lasts. Where too few enter at this node to tell, the [measured waits](crate::waits) count too.
//!
//! Classes need a query's cost before it runs. Clients send the same few queries with other constants, so each node
//! remembers what queries of the same shape have cost. A wrong guess costs time and never an answer: a query that
//! outruns its class is moved down.

use std::time::Duration;

use hexad_model::{Error, Result};
use hexad_runtime::{Env, Memory, Pool, Random};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};

use crate::backlog::Backlog;
use crate::floods::Floods;
use crate::in_flight::InFlight;
use crate::pacer::Pacer;
use crate::tolerance::Tolerance;
use crate::tuning::{
    BACKLOG_DELAY_MAX, BACKLOG_TIME_MAX, CONGESTION_TIME_MAX, CROWD_MIN, FORECAST_DELAY_MIN, HOG_OTHERS_MIN,
    LEVEL_FACTOR, LONG_QUERY, MORSEL, OUTAGE_MIN, OVERLOAD_WAIT_MAX, QUEUE_DELAY_MAX, SAMPLES_AVERAGED,
    TOLERATED_LOSS_PARTS, TURN_WAIT_MAX, UNPARSED_REFUSALS_TIME, UPDATE_TURNS_PER_CORE, WAIT_MAX,
};
use crate::{Class, ClientKey, Scheduler};

/// Bounds the memory, at about forty bytes for each.
const SHAPES_REMEMBERED: usize = 2_048;

/// One node's memory of what queries cost, and its decision to refuse one.
pub struct Admission {
    /// The logarithm of the usual cost in seconds. Costs vary by orders of magnitude, and a plain mean would follow
    /// the largest. The key `None` is for queries whose shape was new.
    log_costs: Cache<Option<u64>, f64>,
    backlog: Backlog,
    update_turns: Semaphore,
    in_flight: InFlight,
    floods: Floods,
    pacer: Pacer,
    tolerance: Tolerance,
    /// Floods have their own, so that their surge and their refusals are no reason to be stricter with the others.
    flood_tolerance: Tolerance,
    /// When a client was last told of overload, after its query had been looked at.
    refused_at: Mutex<Option<Instant>>,
    /// When a query last met an outage.
    outage_seen_at: Mutex<Option<Instant>>,
    memory: Memory,
    random: Random,
}

/// What a query is expected to cost, and what follows from that.
#[derive(Debug, Clone, Copy)]
pub struct Estimate {
    /// Its own key. The classes have another while it floods.
    client: ClientKey,
    /// The class in which it starts. That is never a long query's, where a wrong guess would be very costly.
    pub first_class: Class,
    /// The class in which it is expected to do most of its waiting.
    pub main_class: Class,
    /// How long it may wait for the turns of other long queries, if it is one.
    long_wait_max: Option<Duration>,
    /// How many times the waits of its class count. A long query waits for the others' turns for as long as it runs.
    waits: u32,
}

impl Estimate {
    /// The class for its client's smallest calls.
    pub fn lightest_class(&self) -> Class {
        Class::of(self.first_class.client, Duration::ZERO)
    }
}

impl Admission {
    /// It starts by expecting every query to be short.
    pub fn new(env: &Env) -> Self {
        Self {
            log_costs: Cache::new(SHAPES_REMEMBERED),
            backlog: Backlog::new(env.cpu.cores()),
            update_turns: Semaphore::new(env.cpu.cores() * UPDATE_TURNS_PER_CORE),
            in_flight: InFlight::default(),
            floods: Floods::default(),
            pacer: Pacer::new(env),
            tolerance: Tolerance::new(),
            flood_tolerance: Tolerance::new(),
            refused_at: Mutex::default(),
            outage_seen_at: Mutex::default(),
            memory: env.memory.clone(),
            random: env.random.clone(),
        }
    }

    /// The estimate for a query of this `shape`, in a cluster of so many `shards`. The query counts as one that `client` has
    /// sent, whether or not it is then admitted.
    pub fn estimate(&self, client: ClientKey, shape: u64, shards: usize, deadline: Instant) -> Estimate {
        self.estimate_as(client, self.count_arrival(client), shape, shards, deadline)
    }

    /// The same for an update's query. Its `writer` is no further client, beside whom a lone one would seem to flood.
    pub fn estimate_for_update(
        &self,
        writer: ClientKey,
        shape: u64,
        shards: usize,
        deadline: Instant,
    ) -> Estimate {
        self.tolerance.count_arrival();
        self.estimate_as(writer, writer, shape, shards, deadline)
    }

    fn estimate_as(
        &self,
        client: ClientKey,
        key: ClientKey,
        shape: u64,
        shards: usize,
        deadline: Instant,
    ) -> Estimate {
        let cost = self.usual_cost(shape);
        let long_cost = LONG_QUERY * shards as u32;
        if cost < long_cost {
            let class = Class::of(key, cost);
            return Estimate { client, first_class: class, main_class: class, long_wait_max: None, waits: 1 };
        }
        let waits = (cost.div_duration_f64(long_cost) as u32).div_ceil(TOLERATED_LOSS_PARTS);
        let wait_max = WAIT_MAX.max((deadline - Instant::now()) / TOLERATED_LOSS_PARTS / 2);
        Estimate {
            client,
            first_class: Class::of(key, long_cost / LEVEL_FACTOR),
            main_class: Class::background(key),
            long_wait_max: Some(wait_max),
            waits,
        }
    }

    fn usual_cost(&self, shape: u64) -> Duration {
        let log_cost = self.log_costs.get(&Some(shape)).or_else(|| self.log_costs.get(&None));
        log_cost.map_or(Duration::ZERO, |log_cost| Duration::from_secs_f64(log_cost.exp()))
    }

    /// Gives the key under which the query is scheduled.
    fn count_arrival(&self, client: ClientKey) -> ClientKey {
        let key = self.floods.count(client);
        self.flood_tolerance.count_arrival();
        if !key.is_flood() {
            self.tolerance.count_arrival();
        }
        key
    }

    /// How long a query should wait before it asks to be admitted, if an outage has held it up already.
    ///
    /// All that piled up would otherwise start at one moment, before any queue had shown a delay, and would keep the
    /// cores full for seconds. This replays the backlog at twice the rate at which it arrived, newest first. A
    /// cluster with room serves all of it, and a busy one refuses the excess.
    pub fn backoff(held_up: Duration) -> Duration {
        held_up.saturating_sub(QUEUE_DELAY_MAX) / 2
    }

    /// Waits until a query that the commit log has `held_up` may ask to be admitted. It keeps the result while it runs.
    ///
    /// Nodes that have just started serve far fewer queries than usual, and their delays take a second or two to show
    /// that. So after its [`Admission::backoff`], the backlog of an outage also takes turns, a few queries at a time.
    pub async fn wait_for_turn(&self, held_up: Duration, deadline: Instant) -> Option<SemaphorePermit<'_>> {
        self.wait_for_turn_if(|| held_up >= OUTAGE_MIN, held_up, deadline).await
    }

    async fn wait_for_turn_if(
        &self,
        is_backlog: impl Fn() -> bool,
        held_up: Duration,
        deadline: Instant,
    ) -> Option<SemaphorePermit<'_>> {
        let time_max = (deadline - Instant::now()) / 2;
        let backoff = Self::backoff(held_up).min(time_max);
        if !backoff.is_zero() {
            // An election leaves few queries, and those need not wait beside free cores.
            let early_turn = async { self.backlog.early_turn().await.filter(|_| !is_backlog()) };
            tokio::select! {
                biased;
                Some(turn) = early_turn, if !is_backlog() => return Some(turn),
                () = sleep(backoff) => {}
            }
        }
        if !is_backlog() {
            return None;
        }
        timeout(TURN_WAIT_MAX.min(time_max - backoff), self.backlog.turn()).await.ok()?
    }

    /// As [`Admission::wait_for_turn`], but the backlog of an outage is refused as soon as short queries wait for cores,
    /// or it outruns its turns. It would keep the cores full for seconds, and its clients have been kept from asking again
    /// for long enough.
    pub async fn wait_for_turn_unless_busy(
        &self,
        held_up: Duration,
        deadline: Instant,
        scheduler: &Scheduler,
    ) -> Result<Option<SemaphorePermit<'_>>> {
        if held_up >= OUTAGE_MIN {
            self.note_outage();
            self.backlog.note_release();
        }
        let released = Instant::now();
        // One that came in an outage's last second can tell it from an election only by those that came before.
        let is_backlog = || held_up > QUEUE_DELAY_MAX && self.backlog.was_released_since(released - held_up);
        // On cores of its own, a node soon works off the burst of the newest queries, which is no reason to refuse any.
        let is_busy = || match scheduler.shares_cores() {
            true => scheduler.short_query_delay() >= BACKLOG_DELAY_MAX,
            false => scheduler.congestion().is_some(),
        };
        let cores_fill = async {
            while !(is_backlog() && (is_busy() || self.backlog.has_overflowed_since(released))) {
                sleep(BACKLOG_DELAY_MAX).await;
            }
        };
        tokio::select! {
            biased;
            () = cores_fill, if held_up > QUEUE_DELAY_MAX => {
                Err(Error::Overloaded("the query has waited out an outage, and newer ones wait for a core".into()))
            }
            turn = self.wait_for_turn_if(is_backlog, held_up, deadline) => Ok(turn),
        }
    }

    /// Fails if the query should be refused, given the longest `queue_delay` among the nodes that it would use, and the
    /// waits that this node's `scheduler` has seen.
    pub fn decide(&self, estimate: &Estimate, queue_delay: Duration, scheduler: &Scheduler) -> Result<()> {
        let class = estimate.main_class;
        if class.client.is_flood() && !self.bears(class, self.pacer.expected_wait()) {
            return Err(flood_refusal());
        }
        let measured = queue_delay.max(scheduler.total_delay(class) * estimate.waits);
        if self.is_too_long_after_outage(estimate, measured) && scheduler.shares_cores() {
            return Err(Error::Overloaded("an outage has just ended, and queries wait for a core".into()));
        }
        if measured > WAIT_MAX {
            self.tolerance.note_long_waits(scheduler.recent_waits().long_waits_lasted());
        }
        self.admit(estimate, measured)
    }

    /// Clients that an outage has failed send each query several times, and stop only when answers are prompt again.
    fn is_too_long_after_outage(&self, estimate: &Estimate, measured: Duration) -> bool {
        measured > OVERLOAD_WAIT_MAX
            && estimate.long_wait_max.is_none()
            && self.outage_seen_at.lock().is_some_and(|at| at.elapsed() < CONGESTION_TIME_MAX)
            && self.in_flight.goes_by_measured_waits(estimate.main_class)
    }

    /// Notes that a query has waited out an outage, or failed for one.
    pub fn note_outage(&self) {
        *self.outage_seen_at.lock() = Some(Instant::now());
    }

    /// Holds a flood's query while other clients wait for cores. It keeps the result while it runs.
    pub async fn pace<'a>(
        &'a self,
        estimate: &Estimate,
        scheduler: &Scheduler,
        deadline: Instant,
    ) -> Result<impl Sized + use<'a>> {
        let key = estimate.main_class.client;
        let overlaps = || self.in_flight.has_any_of(key) || self.pacer.holds_any();
        // A few others may be mere probes, for which the main client is not slowed until it has overloaded the node.
        let others_min = || if self.flood_tolerance.blames_surge() { HOG_OTHERS_MIN } else { CROWD_MIN };
        let is_paced = key.is_flood()
            && estimate.long_wait_max.is_none()
            && self.floods.sends_several_at_once(estimate.client, overlaps())
            && self.floods.others() >= others_min();
        if !is_paced {
            return Ok(None);
        }
        let time_max = BACKLOG_TIME_MAX.min((deadline - Instant::now()) / 2);
        let running = Box::pin(timeout(time_max, self.pacer.wait(scheduler, &self.flood_tolerance))).await;
        running.ok().flatten().map(Some).ok_or_else(flood_refusal)
    }

    /// Notes that a refusal is being sent, and that no lost shard is behind it.
    pub fn note_refusal(&self) {
        *self.refused_at.lock() = Some(Instant::now());
    }

    /// Just after a refusal, fails if a query of `client` would be refused too, so that nothing more is spent on it. One that
    /// has not been parsed has no `shape`, and is taken for a look-up.
    pub fn check_door(
        &self,
        client: ClientKey,
        shape: impl FnOnce() -> Option<u64>,
        scheduler: &Scheduler,
    ) -> Result<()> {
        if self.refused_at.lock().is_none_or(|at| at.elapsed() >= UNPARSED_REFUSALS_TIME) {
            return Ok(());
        }
        // Long queries are judged otherwise.
        let cost = shape().map(|shape| self.usual_cost(shape)).filter(|&cost| cost < LONG_QUERY);
        let class = Class::of(self.floods.key_of(client), cost.unwrap_or(MORSEL / 2));
        let estimate =
            Estimate { client, first_class: class, main_class: class, long_wait_max: None, waits: 1 };
        self.decide(&estimate, Duration::ZERO, scheduler).inspect_err(|_| _ = self.count_arrival(client))
    }

    /// An update's query waits here if any other query would be refused, and keeps the result while it runs. Writers are
    /// slowed and not dropped, but thousands at once would only take each other's memory.
    pub async fn wait_as_update(&self, deadline: Instant) -> Option<SemaphorePermit<'_>> {
        timeout((deadline - Instant::now()) / 2, self.update_turns.acquire()).await.ok()?.ok()
    }

    fn admit(&self, estimate: &Estimate, measured: Duration) -> Result<()> {
        if measured <= FORECAST_DELAY_MIN {
            return Ok(());
        }
        let class = estimate.main_class;
        let refusal = |wait: Duration| {
            Error::Overloaded(format!("queries like this one wait {} ms for a core", wait.as_millis()))
        };
        if let Some(wait_max) = estimate.long_wait_max {
            return if measured <= self.random.duration(wait_max, wait_max * 3 / 2) {
                Ok(())
            } else {
                Err(refusal(measured))
            };
        }
        let wait = self.in_flight.expected_wait(class, measured);
        if self.bears(class, wait) { Ok(()) } else { Err(refusal(wait)) }
    }

    /// Whether a query that would `wait` is let in. If not, it counts as refused.
    fn bears(&self, class: Class, wait: Duration) -> bool {
        let tolerance = if class.client.is_flood() { &self.flood_tolerance } else { &self.tolerance };
        // With a sharp limit, all queries would be refused for a while, and then all admitted until it was overshot again.
        let counted = self.random.duration(wait * 2 / 3, wait);
        // More queries would then only make each other spill.
        let is_memory_short = self.memory.used(Pool::Query) > self.memory.limit(Pool::Query) / 4 * 3;
        let is_borne = tolerance.bears(if is_memory_short { 2 * counted } else { counted });
        if !is_borne {
            tolerance.count_refusal();
        }
        is_borne
    }

    /// Counts a query towards the forecasts until the result is dropped. Its wait for the commit log is left out, since
    /// that says nothing of the cores.
    pub fn count_in_flight(&self, estimate: &Estimate) -> impl Sized + use<> {
        self.in_flight.count(estimate.main_class)
    }

    /// Learns from a query that was cut short, and so would have cost more than this. In an overload it is the costly ones
    /// whose clients give up, and they must not come to rank with the cheap ones for that.
    pub fn record_unfinished(&self, shape: u64, cost_so_far: Duration) {
        if cost_so_far > self.usual_cost(shape) {
            self.record(shape, cost_so_far);
        }
    }

    /// Learns from a query that took this much CPU time in the whole cluster.
    pub fn record(&self, shape: u64, cost: Duration) {
        let sample = cost.max(Duration::from_micros(1)).as_secs_f64().ln();
        let moved = |average: f64| average + (sample - average) / f64::from(SAMPLES_AVERAGED);
        if let Some(average) = self.log_costs.peek(&Some(shape)) {
            return self.log_costs.insert(Some(shape), moved(average));
        }
        self.log_costs.insert(Some(shape), sample);
        self.log_costs.insert(None, moved(self.log_costs.peek(&None).unwrap_or(MORSEL.as_secs_f64().ln())));
    }
}

fn flood_refusal() -> Error {
    Error::Overloaded("this client sends far more queries than others, who are waiting".into())
}

#[cfg(test)]
async fn in_a_surge(env: &Env) -> Admission {
    let admission = Admission::new(env);
    for _ in 0..500 {
        admission.tolerance.count_arrival();
        sleep(MORSEL).await;
    }
    admission
}

#[test]
fn queries_that_are_cut_short_can_raise_their_shapes_class_and_never_lower_it() {
    hexad_runtime::sim::run(0, async |world| {
        let (admission, client) = (Admission::new(&world.start(1)), ClientKey::default());
        admission.record(0, 30 * MORSEL);
        let class_after = |cost_so_far| {
            (0..20).for_each(|_| admission.record_unfinished(0, cost_so_far));
            admission.estimate(client, 0, 1, Instant::now()).main_class
        };
        assert_eq!(class_after(Duration::ZERO), Class::of(client, 30 * MORSEL));
        assert_eq!(class_after(100 * MORSEL), Class::of(client, 100 * MORSEL));
    });
}

#[test]
fn queues_are_kept_short_for_some_seconds_after_an_outage() {
    hexad_runtime::sim::run(0, async |world| {
        let env = world.start(1);
        let (admission, scheduler) = (Admission::new(&env), Scheduler::new(&env));
        let estimate = admission.estimate(ClientKey::default(), 0, 1, Instant::now());
        let is_let_in = || !admission.is_too_long_after_outage(&estimate, 2 * OVERLOAD_WAIT_MAX);
        drop(admission.wait_for_turn_unless_busy(OUTAGE_MIN, Instant::now(), &scheduler).await);
        assert!(is_let_in(), "one short query at a time always is");
        let _rival = admission.count_in_flight(&estimate);
        assert!(!is_let_in());
        sleep(CONGESTION_TIME_MAX).await;
        assert!(is_let_in());
    });
}

#[test]
fn a_node_that_is_seldom_asked_refuses_once_the_queries_of_others_have_long_been_waiting() {
    hexad_runtime::sim::run(0, async |world| {
        let (env, cost) = (world.start(1), 100 * MORSEL);
        let (admission, scheduler) = (Admission::new(&env), Scheduler::new(&env));
        admission.record(0, cost);
        // One query enters here, after some seconds of tasks for other nodes' queries, which have `waited`.
        let is_let_in = async |seconds: u32, waited: Duration| {
            for task in 0..100 * seconds {
                let class = Class::of(ClientKey::of(&format!("client {}", task % 50)), cost);
                scheduler.recent_waits().record(class, waited, Instant::now() - waited);
                sleep(10 * MORSEL).await;
            }
            let estimate = admission.estimate(ClientKey::default(), 0, 1, Instant::now());
            admission.decide(&estimate, Duration::ZERO, &scheduler).is_ok()
        };
        sleep(2 * WAIT_MAX).await;
        assert!(is_let_in(3, 2 * WAIT_MAX).await, "a backlog may still drain");
        assert!(!is_let_in(3, 2 * WAIT_MAX).await);
        assert!(is_let_in(8, Duration::ZERO).await);
        assert!(is_let_in(3, 2 * WAIT_MAX).await, "calm time earns the tolerance back");
    });
}

#[test]
fn half_the_wait_is_borne_while_memory_is_short() {
    hexad_runtime::sim::run(0, async |world| {
        let env = world.start(1);
        let admission = in_a_surge(&env).await;
        let estimate = admission.estimate(ClientKey::default(), 0, 1, Instant::now());
        let _rival = admission.count_in_flight(&estimate);
        assert!(admission.admit(&estimate, WAIT_MAX).is_ok());
        let _held = env.memory.try_reserve(Pool::Query, env.memory.limit(Pool::Query) / 5 * 4).unwrap();
        assert!(admission.admit(&estimate, WAIT_MAX).is_err());
        assert!(admission.admit(&estimate, WAIT_MAX / 3).is_ok());
    });
}

#[test]
fn short_queries_are_never_shut_out_but_get_only_one_through_at_a_time() {
    use crate::tuning::SHORT_QUERY;

    hexad_runtime::sim::run(0, async |world| {
        let admission = in_a_surge(&world.start(1)).await;
        // Twelve queries are refused or admitted, and none of them ends meanwhile.
        let admitted = |cost: Duration| {
            let shape = cost.as_nanos() as u64;
            admission.record(shape, cost);
            let estimate = admission.estimate(ClientKey::default(), shape, 1, Instant::now());
            let admitted = (0..12).filter(|_| admission.admit(&estimate, 3 * WAIT_MAX).is_ok());
            Vec::from_iter(admitted.map(|_| admission.count_in_flight(&estimate))).len()
        };
        assert_eq!([SHORT_QUERY * 2, SHORT_QUERY / 2, SHORT_QUERY / 2].map(admitted), [0, 1, 1]);
    });
}

#[test]
fn the_backlog_of_an_outage_takes_turns_but_waits_for_no_long_query() {
    use futures::future::join_all;

    hexad_runtime::sim::run(0, async |world| {
        let admission = Admission::new(&world.start(1));
        // When each of three queries starts, in milliseconds after its backoff. The node has one core.
        let starts = async |held_up: Duration, cost_ms: u64| {
            let earliest = Instant::now() + Admission::backoff(held_up);
            let query = async |_| {
                let _turn = admission.wait_for_turn(held_up, earliest + 10 * TURN_WAIT_MAX).await;
                let start = earliest.elapsed();
                sleep(Duration::from_millis(cost_ms)).await;
                start.as_millis()
            };
            join_all((0..3).map(query)).await
        };
        assert_eq!(starts(OUTAGE_MIN / 2, 100).await, [0, 0, 0], "an election is no outage");
        assert_eq!(starts(OUTAGE_MIN, 100).await, [0, 100, 200]);
        assert_eq!(starts(OUTAGE_MIN, 9_000).await, [0, 1_500, 1_500]);
    });
}

#[test]
fn queries_that_waited_out_an_election_start_as_soon_as_a_core_is_free() {
    hexad_runtime::sim::run(0, async |world| {
        let (admission, began) = (Admission::new(&world.start(1)), Instant::now());
        let query = async |_| {
            let _turn = admission.wait_for_turn(QUEUE_DELAY_MAX + 500 * MS, began + 10 * TURN_WAIT_MAX).await;
            let start = began.elapsed();
            sleep(100 * MS).await;
            start.as_millis()
        };
        assert_eq!(futures::future::join_all((0..5).map(query)).await, [0, 100, 200, 250, 250]);
    });
    const MS: Duration = Duration::from_millis(1);
}

#[test]
fn a_backlog_that_outruns_its_turns_is_soon_refused_with_its_newest_queries() {
    hexad_runtime::sim::run(0, async |world| {
        let env = world.start(1);
        // How many are refused of so many queries that were held up briefly, and one that was for `longest`.
        let refused = async |queries: usize, longest: Duration| {
            let (admission, scheduler, began) = (Admission::new(&env), Scheduler::new(&env), Instant::now());
            let query = async |held_up| {
                let turn =
                    admission.wait_for_turn_unless_busy(held_up, began + 60 * WAIT_MAX, &scheduler).await;
                sleep(10 * MORSEL).await;
                usize::from(turn.is_err())
            };
            let all = std::iter::repeat_n(OUTAGE_MIN / 2, queries).chain([longest]);
            let refused = futures::future::join_all(all.map(query)).await.into_iter().sum::<usize>();
            assert!(began.elapsed() < WAIT_MAX);
            refused
        };
        assert_eq!(refused(400, OUTAGE_MIN / 2).await, 0, "an election is no outage");
        assert_eq!(refused(70, OUTAGE_MIN).await, 0);
        assert!((350..370).contains(&refused(400, OUTAGE_MIN).await));
    });
}

#[cfg(test)]
async fn end_late_jobs(scheduler: &Scheduler, class: Class, arrived: Instant) {
    for _ in 0..100 {
        let job = crate::Job::for_query(class, arrived, arrived, 1);
        job.add_wait(arrived.elapsed());
        scheduler.run(&job, async {}).await;
    }
}

#[test]
fn a_floods_queries_are_held_while_others_wait_but_for_a_few_and_none_is_lost() {
    use futures::future::join_all;

    hexad_runtime::sim::run(0, async |world| {
        let env = world.start(1);
        // How many of a hundred queries are held, beside so many clients whose queries have just waited.
        let held_beside = async |others: u32, wait: Duration| {
            let (admission, scheduler, arrived) =
                (Admission::new(&env), Scheduler::new(&env), Instant::now());
            let deadline = arrived + 60 * WAIT_MAX;
            let estimate =
                |client: u32| admission.estimate(ClientKey::of(&client.to_string()), 0, 1, deadline);
            sleep(wait).await;
            for client in 1..=others {
                end_late_jobs(&scheduler, estimate(client).first_class, Instant::now() - wait).await;
            }
            let _earlier = Vec::from_iter((0..50).map(|_| admission.count_in_flight(&estimate(0))));
            let began = Instant::now();
            let query = async |_| {
                let _running = admission.pace(&estimate(0), &scheduler, deadline).await.unwrap();
                let was_held = began.elapsed() > MORSEL;
                sleep(10 * MORSEL).await;
                u32::from(was_held)
            };
            join_all((0..100).map(query)).await.into_iter().sum::<u32>()
        };
        assert_eq!(held_beside(8, 20 * MORSEL).await, 100 - crate::tuning::FLOOD_TURNS_PER_CORE);
        assert_eq!(held_beside(8, Duration::ZERO).await, 0);
        assert_eq!(held_beside(7, 20 * MORSEL).await, 0, "they are no crowd");
    });
}

/// Two hundred look-ups end, one every two milliseconds. Gives the estimate for one more.
#[cfg(test)]
async fn drain_busy_level(admission: &Admission, client: ClientKey) -> Estimate {
    admission.record(0, MORSEL / 2);
    let estimate = admission.estimate(client, 0, 1, Instant::now());
    for _ in 0..200 {
        admission.tolerance.count_arrival();
        let _in_flight = admission.count_in_flight(&estimate);
        sleep(2 * MORSEL).await;
    }
    estimate
}

#[test]
fn neither_old_waits_nor_the_door_refuse_a_query_once_a_busy_level_has_drained() {
    hexad_runtime::sim::run(0, async |world| {
        let (env, client, long_ago) = (world.start(1), ClientKey::of("any"), Instant::now());
        sleep(3 * WAIT_MAX).await;
        let (admission, scheduler) = (in_a_surge(&env).await, Scheduler::new(&env));
        (0..200).for_each(|_| admission.tolerance.count_refusal());
        let estimate = drain_busy_level(&admission, client).await;
        let _rival = admission.count_in_flight(&estimate);
        end_late_jobs(&scheduler, estimate.first_class, long_ago).await;
        assert!(scheduler.total_delay(estimate.main_class) > WAIT_MAX * 3 / 2, "the door sees old waits");
        // The limit is drawn at random, so each is asked a hundred times.
        let let_in = || {
            admission.note_refusal();
            let count = |ask: &dyn Fn() -> Result<()>| (0..100).filter(|_| ask().is_ok()).count();
            [
                count(&|| admission.check_door(client, || None, &scheduler)),
                count(&|| admission.admit(&estimate, 3 * QUEUE_DELAY_MAX)),
                count(&|| admission.admit(&estimate, 3 * WAIT_MAX)),
            ]
        };
        assert_eq!(let_in(), [100; 3]);
        let _queue = Vec::from_iter((1..200).map(|_| admission.count_in_flight(&estimate)));
        assert_eq!(let_in(), [0; 3]);
    });
}

#[test]
fn the_first_refusal_comes_between_one_second_of_work_and_one_and_a_half_if_queries_wait_for_cores() {
    hexad_runtime::sim::run(0, async |world| {
        let admission = in_a_surge(&world.start(1)).await;
        let estimate = drain_busy_level(&admission, ClientKey::of("any")).await;
        let mut queue = Vec::from_iter((0..490).map(|_| admission.count_in_flight(&estimate)));
        assert!((0..100).all(|_| admission.admit(&estimate, 3 * WAIT_MAX).is_ok()));
        queue.extend((490..780).map(|_| admission.count_in_flight(&estimate)));
        assert!(admission.admit(&estimate, 2 * FORECAST_DELAY_MIN).is_err());
        assert!(admission.admit(&estimate, FORECAST_DELAY_MIN).is_ok(), "they wait for something else");
    });
}

#[test]
fn a_costly_shape_is_refused_at_the_door_while_look_ups_pass() {
    hexad_runtime::sim::run(0, async |world| {
        let (env, client, long_ago) = (world.start(1), ClientKey::of("any"), Instant::now());
        sleep(3 * WAIT_MAX).await;
        let (admission, scheduler) = (in_a_surge(&env).await, Scheduler::new(&env));
        let costs = [MORSEL / 2, 100 * MORSEL, 2 * LONG_QUERY];
        (0..).zip(costs).for_each(|(shape, cost)| admission.record(shape, cost));
        end_late_jobs(&scheduler, Class::of(client, costs[1]), long_ago).await;
        let passes = |shape| admission.check_door(client, || shape, &scheduler).is_ok();
        assert!(passes(Some(1)), "only a full refusal looks for a lost shard");
        admission.note_refusal();
        assert_eq!([None, Some(0), Some(1), Some(2)].map(passes), [true, true, false, true]);
    });
}

#[test]
fn queries_are_refused_unparsed_just_after_a_refusal_and_only_if_their_clients_look_ups_wait() {
    hexad_runtime::sim::run(0, async |world| {
        let env = world.start(1);
        world.set_slowness(1, 1_000);
        let (admission, scheduler) = (in_a_surge(&env).await, Scheduler::new(&env));
        let (client, now) = (ClientKey::of("eager"), Instant::now());
        admission.record(0, MORSEL / 2);
        let estimate = admission.estimate(client, 0, 1, now);
        let _queue = Vec::from_iter((0..200).map(|_| admission.count_in_flight(&estimate)));
        let is_turned_away = |client| admission.check_door(client, || None, &scheduler).is_err();
        admission.note_refusal();
        assert!(!is_turned_away(client), "no look-up has waited");

        let look_up = async |_| {
            scheduler.run(&crate::Job::for_query(estimate.first_class, now, now, 1), async {}).await
        };
        futures::future::join_all((0..40).map(look_up)).await;
        admission.note_refusal();
        assert_eq!([ClientKey::of("other"), client].map(is_turned_away), [false, true]);
        sleep(UNPARSED_REFUSALS_TIME).await;
        assert!(!is_turned_away(client));
    });
}
