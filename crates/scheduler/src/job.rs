//! One query's work on one node, and what decides its place in the queue.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64};
use std::time::Duration;

use hexad_model::{Error, Result};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use crate::tuning::{LEVEL_FACTOR, LONG_QUERY, MORSEL, QUEUE_DELAY_MAX, SHORT_QUERY};

/// Names a client in few bytes. Two clients whose names hash alike merely share their turns.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClientKey(u16);

impl ClientKey {
    /// The keys from here on are those of [floods](crate::floods).
    const FIRST_FLOOD: u16 = 0xFF00;

    /// The key of the client with this name.
    pub fn of(name: &str) -> Self {
        Self((xxh3_64(name.as_bytes()) % u64::from(Self::FIRST_FLOOD)) as u16)
    }

    /// The key that this client has while it floods.
    pub(crate) fn as_flood(self) -> Self {
        Self(self.0 | Self::FIRST_FLOOD)
    }

    pub(crate) fn is_flood(self) -> bool {
        self.0 >= Self::FIRST_FLOOD
    }
}

/// One client's queries of about one cost. Each class has a queue of its own, and is refused on its own.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Class {
    pub(crate) client: ClientKey,
    /// Levels 0 and 1 are for queries that take less than a morsel. See [`LEVEL_FACTOR`].
    pub(crate) level: u8,
}

impl Class {
    /// The class of `client`'s queries that take this much CPU time in the whole cluster.
    pub fn of(client: ClientKey, cost: Duration) -> Self {
        Self { client, level: level_of(cost) }
    }

    /// Whether its queries cost less than [`SHORT_QUERY`].
    pub fn is_short(self) -> bool {
        self.level < level_of(SHORT_QUERY)
    }

    /// Stands for all of a client's classes on the background threads, when their delay is reported.
    pub(crate) fn background(client: ClientKey) -> Self {
        Self { client, level: u8::MAX }
    }
}

fn level_of(cost: Duration) -> u8 {
    let units = cost.as_nanos() / (MORSEL / LEVEL_FACTOR).as_nanos();
    units.checked_ilog(LEVEL_FACTOR.into()).map_or(0, |level| level as u8 + 1)
}

/// What a message tells a peer about its query, so that all nodes rank the query alike. It holds durations and
/// no times of day, since the nodes' clocks may differ.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Priority {
    class: Class,
    is_long: bool,
    age_ms: u32,
    time_left_ms: u32,
    waited_ms: u32,
}

impl Priority {
    /// Whether its query belongs on the background threads.
    pub fn is_long(self) -> bool {
        self.is_long
    }

    pub(crate) fn class(self) -> Class {
        self.class
    }
}

/// One query's work on one node: its coordinator, or one call that a coordinator has made.
#[derive(Debug)]
pub struct Job {
    client: ClientKey,
    /// The job's level is at least this, because of what it is expected to cost.
    expected_level: AtomicU8,
    /// When the query was admitted.
    pub(crate) arrived: Instant,
    deadline: Instant,
    /// The job is long once its service has reached this.
    long_after_ns: AtomicU64,
    /// The CPU time that it has had, here and in the calls that it has made.
    service_ns: AtomicU64,
    /// The part of the service that its caller has not seen for itself.
    unreported_ns: AtomicU64,
    /// How long the query had waited for cores before this job began.
    waited_before: Duration,
    /// How long this job has waited for cores, here and in the calls that it has made.
    waited_ns: AtomicU64,
}

/// What a call took, which its reply tells the caller.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Expense {
    cpu_time: Duration,
    waited: Duration,
}

impl Expense {
    /// Adds a call that ran at the same time as those so far. The caller waited only for the slowest.
    pub fn add_parallel(&mut self, other: Self) {
        *self = Self { cpu_time: self.cpu_time + other.cpu_time, waited: self.waited.max(other.waited) };
    }

    /// Adds work that came before or after all that so far.
    pub fn add_serial(&mut self, other: Self) {
        *self = Self { cpu_time: self.cpu_time + other.cpu_time, waited: self.waited + other.waited };
    }
}

impl Job {
    /// The job of a query's coordinator. Its calls may run on any of `shards`.
    pub fn for_query(class: Class, arrived: Instant, deadline: Instant, shards: usize) -> Self {
        Self {
            client: class.client,
            expected_level: class.level.into(),
            arrived,
            deadline,
            long_after_ns: (LONG_QUERY.as_nanos() as u64 * shards as u64).into(),
            service_ns: 0.into(),
            unreported_ns: 0.into(),
            waited_before: Duration::ZERO,
            waited_ns: 0.into(),
        }
    }

    /// The job of a call that has just arrived.
    pub fn for_call(priority: Priority) -> Self {
        let (now, millis) = (Instant::now(), |ms: u32| Duration::from_millis(ms.into()));
        let arrived = now.checked_sub(millis(priority.age_ms)).unwrap_or(now);
        let job = Self::for_query(priority.class, arrived, now + millis(priority.time_left_ms), 1);
        if priority.is_long {
            job.long_after_ns.store(0, Relaxed);
        }
        Self { waited_before: millis(priority.waited_ms), ..job }
    }

    /// For the calls that this job is about to make.
    pub fn priority(&self) -> Priority {
        let (now, millis) =
            (Instant::now(), |time: Duration| time.as_millis().try_into().unwrap_or(u32::MAX));
        Priority {
            class: self.class(),
            is_long: self.is_long(),
            age_ms: millis(now - self.arrived),
            // Rounded up, so that the coordinator is the first to run out of time.
            time_left_ms: millis(self.deadline - now).saturating_add(1),
            waited_ms: millis(self.waited()),
        }
    }

    /// For calls that take about `cost` in all, and of which the job makes one lot at a time. If the job is long,
    /// they rank as a new query of that cost would. Otherwise each lot would wait behind all other long work.
    pub fn priority_by_own_size(&self, cost: Duration) -> Priority {
        let inherited = self.priority();
        if !inherited.is_long {
            return inherited;
        }
        let class = Class { level: level_of(cost).min(inherited.class.level), ..inherited.class };
        Priority { class, is_long: false, age_ms: 0, waited_ms: 0, ..inherited }
    }

    /// A job may overrun its expected level by one before it is moved down. Otherwise a large part of each
    /// class's work would end up in the next class, where admission would not see it.
    pub fn class(&self) -> Class {
        let level = self.expected_level.load(Relaxed).max(level_of(self.service() / LEVEL_FACTOR));
        Class { client: self.client, level }
    }

    /// Whose query it works on.
    pub fn client(&self) -> ClientKey {
        self.client
    }

    /// Whether it belongs on the background threads.
    pub fn is_long(&self) -> bool {
        self.service_ns.load(Relaxed) >= self.long_after_ns.load(Relaxed)
    }

    /// Notes that the job is on course to take this many times as long as [`LONG_QUERY`].
    pub fn expect_long(&self, times: u32) {
        self.long_after_ns.store(0, Relaxed);
        self.expected_level.fetch_max(level_of(LONG_QUERY * times), Relaxed);
    }

    /// The CPU time that it has had, here and in the calls that have reported theirs.
    pub fn service(&self) -> Duration {
        Duration::from_nanos(self.service_ns.load(Relaxed))
    }

    /// The CPU time of its own morsels.
    pub(crate) fn own_service(&self) -> Duration {
        Duration::from_nanos(self.unreported_ns.load(Relaxed))
    }

    /// How long the query has waited for cores so far, on all nodes. Waits that overlapped count once at most.
    pub(crate) fn waited(&self) -> Duration {
        (self.waited_before + Duration::from_nanos(self.waited_ns.load(Relaxed))).min(self.arrived.elapsed())
    }

    /// Whether it has waited for longer than admission meant it to. A long query is meant to wait.
    pub(crate) fn is_overdue(&self) -> bool {
        self.waited_before + Duration::from_nanos(self.waited_ns.load(Relaxed)) > QUEUE_DELAY_MAX
            && !self.is_long()
    }

    /// Adds what some calls of this job have reported.
    pub fn charge(&self, calls: Expense) {
        self.add_service(calls.cpu_time);
        self.add_wait(calls.waited);
    }

    /// What a reply should tell the caller. A call that ran inside its caller's own morsels has been counted there.
    pub fn expense(&self) -> Expense {
        let [cpu_time, waited] =
            [&self.unreported_ns, &self.waited_ns].map(|ns| Duration::from_nanos(ns.load(Relaxed)));
        Expense { cpu_time, waited }
    }

    pub(crate) fn add_service(&self, cost: Duration) {
        self.service_ns.fetch_add(cost.as_nanos() as u64, Relaxed);
    }

    pub(crate) fn add_wait(&self, wait: Duration) {
        self.waited_ns.fetch_add(wait.as_nanos() as u64, Relaxed);
    }

    pub(crate) fn charge_morsel(&self, cost: Duration) {
        self.add_service(cost);
        self.unreported_ns.fetch_add(cost.as_nanos() as u64, Relaxed);
    }

    pub(crate) fn check_deadline(&self) -> Result<()> {
        if Instant::now() > self.deadline {
            return Err(Error::Timeout("the query ran out of time".into()));
        }
        Ok(())
    }
}
