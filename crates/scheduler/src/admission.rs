//! Admission control: a query that would wait too long for the cores is refused before it has done any work.
//!
//! There is no fixed limit on the number of queries. The signal is the queueing delay that the query's own [`Class`] can
//! expect, and while that grows, a [forecast](crate::in_flight) of where it will end.
//! Costly classes get the smaller share of the cores, so they are the first to back
//! up, and the first to be refused.
//!
//! A burst drains by itself, and only a queue that stands is overload (Nichols and Jacobson's CoDel, 2012). Once long
//! queues have lasted for a while, half the usual delay is allowed until they have gone: the cores serve no more for
//! a long queue than for a short one, and those who are admitted wait much less. The same holds while the memory for
//! queries is nearly full, since more of them would only make each other spill.
//!
//! The delays are partly a memory, and after an outage they can stay high for seconds. A node would then answer
//! nobody. So a class of short queries that it keeps refusing has a floor: one of them at a time is let through.
//!
//! Nor do they count once a busy level [has drained](InFlight::has_drained), or during the [grace](crate::grace) after a fault.
//!
//! Classes need a query's cost before it runs. Clients send the same few queries with other constants, so each node
//! remembers what queries of the same shape have cost. A wrong guess costs time and never an answer: a query that
//! outruns its class is moved down.

use std::sync::{Arc, Weak};
use std::time::Duration;

use hexad_model::{Error, Result};
use hexad_runtime::{Env, Memory, Pool, Random};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};

use crate::door::Door;
use crate::floods::Floods;
use crate::grace::Grace;
use crate::in_flight::InFlight;
use crate::tuning::{
    FLOOD_HARM_MAX, FORECAST_DELAY_MIN, FORECAST_MAX, GRACE_DELAY_MAX, LEVEL_FACTOR, LONG_QUERY, MORSEL,
    OUTAGE_MIN, QUEUE_DELAY_MAX, SAMPLES_AVERAGED, TOLERATED_LOSS_PARTS, TURN_WAIT_MAX,
    UPDATE_TURNS_PER_CORE,
};
use crate::{Class, ClientKey, Scheduler};

/// Bounds the memory, at about forty bytes for each.
const SHAPES_REMEMBERED: usize = 2_048;

/// One node's memory of what queries cost, and its decision to refuse one.
pub struct Admission {
    /// The logarithm of the usual cost in seconds. Costs vary by orders of magnitude, and a plain mean would follow
    /// the largest. The key `None` is for queries whose shape was new.
    log_costs: Cache<Option<u64>, f64>,
    /// When queries first and last met a long queue, in the latest unbroken spell of that.
    long_queues: Mutex<Option<(Instant, Instant)>>,
    /// The classes of short queries that are being refused, or that have a query under way by their floor.
    floors: Mutex<Vec<Floor>>,
    /// One permit for each core, for the queries that have waited out an outage.
    turns: Semaphore,
    update_turns: Semaphore,
    in_flight: InFlight,
    floods: Floods,
    grace: Grace,
    door: Door,
    memory: Memory,
    random: Random,
}

struct Floor {
    class: Class,
    /// When its queries were first and last refused, since one was admitted or there was a pause.
    refusals: (Instant, Instant),
    /// That of the latest query that was let through.
    permit: Weak<()>,
}

/// A query keeps this for as long as it runs.
#[must_use]
pub struct AdmissionPermit {
    _floor: Option<Arc<()>>,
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
    delay_max: Duration,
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
            long_queues: Mutex::default(),
            floors: Mutex::default(),
            turns: Semaphore::new(env.cpu.cores()),
            update_turns: Semaphore::new(env.cpu.cores() * UPDATE_TURNS_PER_CORE),
            in_flight: InFlight::default(),
            floods: Floods::default(),
            grace: Grace::default(),
            door: Door::default(),
            memory: env.memory.clone(),
            random: env.random.clone(),
        }
    }

    /// The estimate for a query of this `shape`, in a cluster of so many `shards`. The query counts as one that `client` has
    /// sent, whether or not it is then admitted.
    pub fn estimate(&self, client: ClientKey, shape: u64, shards: usize, deadline: Instant) -> Estimate {
        let key = self.floods.count(client);
        let log_cost = self.log_costs.get(&Some(shape)).or_else(|| self.log_costs.get(&None));
        let cost = log_cost.map_or(Duration::ZERO, |log_cost| Duration::from_secs_f64(log_cost.exp()));
        let long_cost = LONG_QUERY * shards as u32;
        if cost < long_cost {
            let class = Class::of(key, cost);
            return Estimate {
                client,
                first_class: class,
                main_class: class,
                delay_max: QUEUE_DELAY_MAX,
                waits: 1,
            };
        }
        Estimate {
            client,
            first_class: Class::of(key, long_cost / LEVEL_FACTOR),
            main_class: Class::background(key),
            delay_max: QUEUE_DELAY_MAX.max((deadline - Instant::now()) / TOLERATED_LOSS_PARTS / 2),
            waits: (cost.div_duration_f64(long_cost) as u32).div_ceil(TOLERATED_LOSS_PARTS),
        }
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
        let time_max = (deadline - Instant::now()) / 2;
        let backoff = Self::backoff(held_up).min(time_max);
        if !backoff.is_zero() {
            sleep(backoff).await;
        }
        if held_up < OUTAGE_MIN {
            return None;
        }
        timeout(TURN_WAIT_MAX.min(time_max - backoff), self.turns.acquire()).await.ok()?.ok()
    }

    /// Fails if the query should be refused, given the longest `queue_delay` among the nodes that it would use, and the
    /// waits that this node's `scheduler` has seen.
    pub fn decide(
        &self,
        estimate: &Estimate,
        queue_delay: Duration,
        scheduler: &Scheduler,
    ) -> Result<AdmissionPermit> {
        let class = estimate.main_class;
        if !class.client.is_flood() {
            self.grace.count();
        }
        // Other clients pass a flood in our own queues, but not in the kernel's or on the connections.
        if class.client.is_flood()
            && self.floods.sends_several_at_once(estimate.client, self.in_flight.has_any_of(class.client))
            && scheduler.delay_beside_floods() > self.random.duration(FLOOD_HARM_MAX, 2 * FLOOD_HARM_MAX)
        {
            self.door.shut_to(estimate.client, class);
            return Err(Error::Overloaded(
                "this client sends far more queries than others, who are waiting".into(),
            ));
        }
        let verdict = self.admit(estimate, queue_delay.max(scheduler.total_delay(class) * estimate.waits));
        // Unless the very lightest queries wait too, the next one might well be served.
        if verdict.is_err()
            && class.is_cheap()
            && scheduler.total_delay(Class::of(class.client, MORSEL / 2)) > FORECAST_DELAY_MIN
        {
            self.door.shut_to(estimate.client, class);
        }
        verdict
    }

    /// Fails if a query of `client` is not even worth parsing. See [`crate::door`].
    pub fn check_door(&self, client: ClientKey) -> Result<()> {
        if !self.door.turns_away(client, |refused| self.has_drained(refused)) {
            return Ok(());
        }
        if !self.floods.count(client).is_flood() {
            self.grace.count();
        }
        Err(Error::Overloaded("this client's last query found no core a moment ago".into()))
    }

    /// An update's query waits here if any other query would be refused, and keeps the result while it runs. Writers are
    /// slowed and not dropped, but thousands at once would only take each other's memory.
    pub async fn wait_as_update(&self, deadline: Instant) -> Option<SemaphorePermit<'_>> {
        timeout((deadline - Instant::now()) / 2, self.update_turns.acquire()).await.ok()?.ok()
    }

    fn admit(&self, estimate: &Estimate, backlog: Duration) -> Result<AdmissionPermit> {
        let (limit, class) = (self.limit(estimate.delay_max, backlog), estimate.main_class);
        let is_too_late = backlog > FORECAST_DELAY_MIN
            && class != Class::background(class.client)
            // A costly query is never let in while a cheaper one would be refused.
            && (0..=class.level).map(|level| Class { level, ..class }).any(|class| {
                self.in_flight.forecast(class) > if class.is_cheap() { FORECAST_MAX / 2 } else { FORECAST_MAX }
            });
        // The chance of refusal grows with the backlog. With a sharp limit, all queries would be refused until the
        // queue had emptied, and then all admitted until it had overshot again.
        if !is_too_late && (backlog <= limit || backlog <= self.random.duration(limit, 2 * limit)) {
            self.floors.lock().retain(|floor| floor.class != class || floor.permit.strong_count() > 0);
            return Ok(AdmissionPermit { _floor: None });
        }
        let is_ordinary = !class.client.is_flood() && class != Class::background(class.client);
        let has_grace = || self.grace.covers_long_wait() && backlog <= GRACE_DELAY_MAX;
        if is_ordinary && (has_grace() || self.has_drained(class)) {
            return Ok(AdmissionPermit { _floor: None });
        }
        self.admit_by_floor(class).ok_or_else(|| {
            let waited_ms = backlog.as_millis();
            Error::Overloaded(format!("queries like this one have waited {waited_ms} ms for a core"))
        })
    }

    /// Room is never kept for a flood, which is refused for the others' waits.
    fn has_drained(&self, class: Class) -> bool {
        !class.client.is_flood() && self.in_flight.has_drained(class)
    }

    /// Counts a query towards the forecasts until the result is dropped. Its wait for the commit log is left out, since
    /// that says nothing of the cores.
    pub fn count_in_flight(&self, estimate: &Estimate) -> impl Sized + use<> {
        self.in_flight.count(estimate.main_class)
    }

    /// Notes that a query of `class` is to be refused, and lets it through if the class has been shut out for a while.
    ///
    /// That takes a client who keeps asking. Otherwise a large cluster, where each node gets few queries, would refuse none.
    fn admit_by_floor(&self, class: Class) -> Option<AdmissionPermit> {
        if !class.is_short() {
            return None;
        }
        let (now, mut floors) = (Instant::now(), self.floors.lock());
        floors.retain(|floor| now - floor.refusals.1 <= QUEUE_DELAY_MAX || floor.permit.strong_count() > 0);
        let Some(floor) = floors.iter_mut().find(|floor| floor.class == class) else {
            floors.push(Floor { class, refusals: (now, now), permit: Weak::new() });
            return None;
        };
        floor.refusals.1 = now;
        if now - floor.refusals.0 < QUEUE_DELAY_MAX || floor.permit.strong_count() > 0 {
            return None;
        }
        let permit = Arc::new(());
        (floor.refusals.0, floor.permit) = (now, Arc::downgrade(&permit));
        Some(AdmissionPermit { _floor: Some(permit) })
    }

    /// The backlog at which refusals begin, where `usual` is that of the query's class. It also notes `backlog`.
    fn limit(&self, usual: Duration, backlog: Duration) -> Duration {
        let strict = usual / 2;
        if backlog <= strict {
            return strict;
        }
        let (now, mut spell) = (Instant::now(), self.long_queues.lock());
        let unbroken = spell.filter(|&(_, last)| now - last <= QUEUE_DELAY_MAX);
        let is_standing = unbroken.is_some_and(|(first, last)| last - first >= 2 * QUEUE_DELAY_MAX);
        if is_standing || backlog > usual {
            *spell = Some((unbroken.map_or(now, |(first, _)| first), now));
        }
        let is_memory_short = self.memory.used(Pool::Query) > self.memory.limit(Pool::Query) / 4 * 3;
        if is_standing || is_memory_short { strict } else { usual }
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

#[test]
fn a_delay_that_is_allowed_in_a_burst_is_refused_while_long_queues_stand() {
    hexad_runtime::sim::run(0, async |world| {
        let admission = Admission::new(&world.start(1));
        let estimate = admission.estimate(ClientKey::default(), 0, 1, Instant::now());
        let is_admitted = |backlog| admission.admit(&estimate, backlog).is_ok();
        let mut admitted = Vec::new();
        for _ in 0..4 {
            assert!(!is_admitted(3 * QUEUE_DELAY_MAX));
            admitted.push(is_admitted(QUEUE_DELAY_MAX));
            tokio::time::sleep(QUEUE_DELAY_MAX * 3 / 4).await;
        }
        assert_eq!(admitted, [true, true, true, false]);
        tokio::time::sleep(QUEUE_DELAY_MAX).await;
        assert!(is_admitted(QUEUE_DELAY_MAX));
    });
}

#[test]
fn a_burst_is_allowed_no_more_than_a_standing_queue_while_memory_is_short() {
    hexad_runtime::sim::run(0, async |world| {
        let env = world.start(1);
        let admission = Admission::new(&env);
        let estimate = admission.estimate(ClientKey::default(), 0, 1, Instant::now());
        assert!(admission.admit(&estimate, QUEUE_DELAY_MAX).is_ok());
        let _held = env.memory.try_reserve(Pool::Query, env.memory.limit(Pool::Query) / 5 * 4).unwrap();
        assert!(admission.admit(&estimate, QUEUE_DELAY_MAX).is_err());
        assert!(admission.admit(&estimate, QUEUE_DELAY_MAX / 2).is_ok());
    });
}

#[test]
fn a_class_of_short_queries_is_never_shut_out_but_gets_only_one_through_at_a_time() {
    use crate::tuning::SHORT_QUERY;

    hexad_runtime::sim::run(0, async |world| {
        let admission = Admission::new(&world.start(1));
        // Twelve queries are refused or admitted, and none of them ends meanwhile.
        let admitted = async |cost: Duration, gap: Duration| {
            let shape = cost.as_nanos() as u64;
            admission.record(shape, cost);
            let estimate = admission.estimate(ClientKey::default(), shape, 1, Instant::now());
            let mut permits = Vec::new();
            for _ in 0..12 {
                permits.extend(admission.admit(&estimate, 8 * QUEUE_DELAY_MAX));
                tokio::time::sleep(gap).await;
            }
            permits.len()
        };
        assert_eq!(admitted(SHORT_QUERY / 2, QUEUE_DELAY_MAX * 2).await, 0, "it is seldom asked for");
        assert_eq!(admitted(SHORT_QUERY * 2, QUEUE_DELAY_MAX / 2).await, 0, "it is not short");
        for _ in 0..2 {
            assert_eq!(admitted(SHORT_QUERY / 2, QUEUE_DELAY_MAX / 2).await, 1);
        }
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
fn neither_old_waits_nor_the_door_refuse_a_query_once_a_busy_level_has_drained() {
    hexad_runtime::sim::run(0, async |world| {
        let (admission, client) = (Admission::new(&world.start(1)), ClientKey::of("any"));
        let estimate = admission.estimate(client, 0, 1, Instant::now());
        for _ in 0..200 {
            let _in_flight = admission.count_in_flight(&estimate);
            sleep(2 * MORSEL).await;
        }
        let verdicts = || {
            admission.door.shut_to(client, estimate.main_class);
            [admission.check_door(client).is_ok(), admission.admit(&estimate, 3 * QUEUE_DELAY_MAX).is_ok()]
        };
        assert_eq!(verdicts(), [true; 2]);
        let _queue = Vec::from_iter((0..200).map(|_| admission.count_in_flight(&estimate)));
        assert_eq!(verdicts(), [false; 2]);
    });
}

#[test]
fn a_refused_look_up_shuts_the_door_to_its_client_alone_and_briefly() {
    hexad_runtime::sim::run(0, async |world| {
        let env = world.start(1);
        world.set_slowness(1, 1_000);
        let (admission, scheduler) = (Admission::new(&env), Scheduler::new(&env));
        let (client, now) = (ClientKey::of("eager"), Instant::now());
        let estimate = admission.estimate(client, 0, 1, now);
        let refuse = || assert!(admission.decide(&estimate, 3 * QUEUE_DELAY_MAX, &scheduler).is_err());
        let turned_away = |client| (0..100).filter(|_| admission.check_door(client).is_err()).count();
        refuse();
        assert_eq!(turned_away(client), 0, "no look-up has waited");

        let look_up = async |_| {
            scheduler.run(&crate::Job::for_query(estimate.first_class, now, now, 1), async {}).await
        };
        futures::future::join_all((0..40).map(look_up)).await;
        refuse();
        assert_eq!([ClientKey::of("other"), client].map(turned_away), [0, 7]);
        refuse();
        sleep(QUEUE_DELAY_MAX).await;
        assert_eq!(turned_away(client), 0);
    });
}
