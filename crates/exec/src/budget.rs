//! How queries share their part of the node's memory and disk.
//!
//! The node has one [`Budget`], and each attempt that is at work here has a [`Share`] of it. An attempt begins
//! as *short*, and becomes *long* once it is plain that it has much to do. Long ones make way for short ones.
//!
//! **Memory** is asked for in two ways. An operator that could spill or use smaller batches *would like* more.
//! It gets that only up to a mark, which is lower for long attempts, and a long one gets no more than a fair
//! part. The rest is kept for what a task *needs* to run at all. However many tasks an attempt has, they stop
//! getting what they would like well before they fill the pool, so an attempt never starves itself. A need that
//! cannot be met is reported as overload only if others are to blame. But with long texts, the needs of many tasks
//! can fill the pool by themselves. The attempt then fails as [`Error::Crowded`], and the next runs them one at a time.
//!
//! Fifty attempts that are not long can fill the pool too, and would leave everybody else with tiny batches. So beside
//! many other clients, one client's large grants have a mark of their own, all together.
//!
//! **Disk** is taken as it is written. A query whose spills are on course to pass the quota is refused as soon
//! as that is plain, and not after minutes of work. Where its course is only a guess, it is refused early only
//! to make room for other queries.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};

use hexad_model::{Cause, Error, Result};
use hexad_runtime::{Disk, Env, Pool, Reservation};
use hexad_scheduler::{ClientKey, Scheduler};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

/// An attempt is long once it is on course to handle this many rows on this node. Time is no guide: on a busy
/// node, the short ones are late too. It is huge once it has handled them.
const LONG_ROWS: u64 = 8 << 20;

/// How full the pool may be made by what each kind of attempt would like. Long ones may be many, and each needs
/// some more besides; only a few huge ones run.
const LONG_PERCENT: usize = 35;
const HUGE_PERCENT: usize = 55;
const SHORT_PERCENT: usize = 80;
/// One attempt gets nothing that it would merely like once it holds this much of the pool. It is also the least
/// that a lone attempt can have: the rest may be taken by its own request, the caches and the store's scans.
const ATTEMPT_PERCENT: usize = 45;
/// Beside a crowd, one client's grants of over [`LARGE_BYTES`] grow no further once they hold this much of the pool.
/// With its smaller ones that should stay below [`CROWDED_PERCENT`].
const CLIENT_PERCENT: usize = 30;
const LARGE_BYTES: usize = 128 << 10;
/// With the pool this full, new tasks start small, so that a flood of queries leaves room for one more.
const CROWDED_PERCENT: usize = 60;
/// How many `SERVICE` requests of one attempt a node has under way. Each holds its text, and a piece of its answer.
pub(crate) const SERVICE_REQUESTS_MAX: u32 = 4;
/// One holder of a long attempt gets at most a quarter of the pool, and this many parts more are cut for each rival.
const PARTS_PER_RIVAL: usize = 8;
/// Spilling less than this would cost more than it frees.
pub(crate) const SMALL_BYTES: usize = 32 << 10;

/// Spills leave this much of the disk to the commit log and to flushes, or as much as they take themselves.
const DISK_RESERVE_BYTES: u64 = 1 << 30;
/// With less than this spilled, the disk's free space is not looked at.
const DISK_BLAME_BYTES: u64 = 16 << 20;
/// The disk's free space is looked at whenever the spills pass a multiple of this.
const DISK_LOOK_BYTES: u64 = 1 << 20;
/// A spill is forecast once it has taken one part in so many of the quota.
const FORECAST_AFTER_PARTS: u64 = 1_024;
/// A forecast is believed only when one part in so many of the quota is taken, or sooner by the number of spills
/// that contend for it.
const BELIEVED_AFTER_PARTS: u64 = 16;
const SPILL_DIR: &str = "spill";

#[derive(Debug, Clone, Copy)]
pub struct Limits {
    /// The most that one operator or inbox holds before it spills.
    pub operator_bytes: usize,
    pub batch_rows: usize,
    /// Makes at random the choices that must not change an answer.
    pub scramble_plans: bool,
    /// For all queries on the node together.
    pub spill_bytes: u64,
    /// How many long tasks may compute at once.
    pub long_tasks: usize,
}

pub(crate) struct Budget {
    pub env: Env,
    pub limits: Limits,
    /// How many walks along an ordered list have found their top rows, and how many were given up.
    pub walks: [AtomicU64; 2],
    long_shares: AtomicUsize,
    /// What each client holds in large grants, if anything.
    large_bytes: Mutex<FxHashMap<ClientKey, usize>>,
    spilled_bytes: AtomicU64,
    spill_files: AtomicUsize,
    /// How many there are, and their sum.
    forecasts: Mutex<(u64, u128)>,
}

impl Budget {
    pub fn new(env: &Env, mut limits: Limits) -> Result<Arc<Self>> {
        env.disk.remove_dir(SPILL_DIR)?;
        limits.operator_bytes = limits.operator_bytes.min(env.memory.limit(Pool::Query) / 4);
        (limits.batch_rows, limits.long_tasks) = (limits.batch_rows.max(1), limits.long_tasks.max(1));
        Ok(Arc::new(Self {
            env: env.clone(),
            limits,
            walks: Default::default(),
            long_shares: AtomicUsize::new(0),
            large_bytes: Mutex::default(),
            spilled_bytes: AtomicU64::new(0),
            spill_files: AtomicUsize::new(0),
            forecasts: Mutex::default(),
        }))
    }

    pub fn share(self: &Arc<Self>) -> Arc<Share> {
        let (handled_rows, expected_rows, spilled_bytes, held_bytes, request_bytes) = Default::default();
        let service_requests = Semaphore::new(SERVICE_REQUESTS_MAX as usize);
        let budget = self.clone();
        Arc::new(Share {
            budget,
            client: OnceLock::new(),
            handled_rows,
            expected_rows,
            spilled_bytes,
            held_bytes,
            request_bytes,
            tasks_at_work: AtomicUsize::new(0),
            service_requests,
            longest_answers: Mutex::default(),
            may_match_by_value: Mutex::default(),
        })
    }

    /// A number that bears on speed alone. When plans are scrambled it may be up to a million times off.
    pub fn tuned(&self, value: f64) -> f64 {
        if !self.limits.scramble_plans {
            return value;
        }
        value * self.env.random.choose(&[1e-6, 1e-4, 1e-3, 0.1, 1.0, 1.0, 1e3]).unwrap_or(&1.0)
    }

    pub fn disk(&self) -> Disk {
        self.env.disk.for_spills()
    }

    pub fn spilled_bytes(&self) -> u64 {
        self.spilled_bytes.load(Relaxed)
    }

    pub fn next_spill_path(&self) -> String {
        format!("{SPILL_DIR}/{}", self.spill_files.fetch_add(1, Relaxed))
    }

    fn take_spill(&self, bytes: u64) -> Result<()> {
        let (quota, before) = (self.limits.spill_bytes, self.spilled_bytes());
        if before > DISK_BLAME_BYTES && (before + bytes) / DISK_LOOK_BYTES > before / DISK_LOOK_BYTES {
            let free_bytes = self.disk().free_bytes().map_err(|error| self.cannot_spill(error))?;
            if free_bytes < before.min(DISK_RESERVE_BYTES) {
                return Err(self.cannot_spill(Error::Disk("the disk is nearly full".into())));
            }
        }
        let taken = self
            .spilled_bytes
            .fetch_update(Relaxed, Relaxed, |used| Some(used + bytes).filter(|&n| n <= quota));
        taken
            .map(drop)
            .map_err(|_| Error::OverBudget(format!("queries may spill at most {quota} bytes on a node")))
    }

    /// A disk that fails or fills up is this node's fault and not the query's, so another replica may be tried.
    pub fn cannot_spill(&self, error: Error) -> Error {
        Error::Unreachable { node: self.env.node, cause: Cause::CannotSpill(error.to_string()) }
    }
}

/// How much more a task is expected to give.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Growth {
    /// All that it will give, over what it has so far.
    pub times: u32,
    /// Whether every row of its source gives as many rows as any other. After a filter or a join on keys they may
    /// all come at the start, and then `times` is far too high.
    pub is_even: bool,
}

impl Growth {
    /// For a sender that has sent all.
    pub const NONE: Self = Self { times: 1, is_even: true };
}

/// How large one spill is expected to become.
pub(crate) struct Forecast {
    share: Arc<Share>,
    expected_bytes: u64,
}

impl Forecast {
    /// For a spill that has `bytes` so far. Fails if the node's spills are on course to pass the quota, and this
    /// one to pass its equal part.
    pub fn revise(&mut self, bytes: u64, growth: Growth) -> Result<()> {
        let quota = self.share.budget.limits.spill_bytes;
        if bytes <= quota / FORECAST_AFTER_PARTS {
            return Ok(());
        }
        let (spills, all_bytes) = self.set(bytes.saturating_mul(growth.times.into()));
        // A guess is never held against a query that is in nobody's way.
        let excused_bytes = if growth.is_even { 0 } else { self.share.spilled_bytes.load(Relaxed) };
        let taken_bytes = self.share.budget.spilled_bytes().saturating_sub(excused_bytes);
        let is_believed = growth.times > 1 && taken_bytes > quota / BELIEVED_AFTER_PARTS / spills;
        if is_believed && all_bytes > u128::from(quota) && self.expected_bytes > quota / spills {
            let own_bytes = self.expected_bytes;
            // At once, so that no other is refused for the room that this one leaves.
            self.set(0);
            return Err(Error::OverBudget(format!(
                "the query is on course to spill {own_bytes} bytes on a node, where all may spill {quota} together"
            )));
        }
        Ok(())
    }

    /// Gives the number of all forecasts, and their sum.
    fn set(&mut self, expected_bytes: u64) -> (u64, u128) {
        let before = std::mem::replace(&mut self.expected_bytes, expected_bytes);
        let (spills, all_bytes) = &mut *self.share.budget.forecasts.lock();
        *spills = *spills + u64::from(expected_bytes > 0) - u64::from(before > 0);
        *all_bytes = *all_bytes + u128::from(expected_bytes) - u128::from(before);
        (*spills, *all_bytes)
    }
}

impl Drop for Forecast {
    fn drop(&mut self) {
        if self.expected_bytes > 0 {
            self.set(0);
        }
    }
}

/// One attempt's part of the budget. Attempts that read one overlay have one share, so that they are not rivals.
pub(crate) struct Share {
    pub budget: Arc<Budget>,
    /// Unknown until its first task begins. The scheduler knows whether there are others.
    client: OnceLock<(ClientKey, Scheduler)>,
    handled_rows: AtomicU64,
    /// The most that it has ever been on course to handle.
    expected_rows: AtomicU64,
    spilled_bytes: AtomicU64,
    /// The memory of all its grants.
    held_bytes: AtomicUsize,
    /// What it holds of the pool besides: the state of its tasks, and the changes of its update's earlier operations.
    request_bytes: AtomicUsize,
    /// Its tasks and slices of tasks that have begun.
    tasks_at_work: AtomicUsize,
    /// Has [`SERVICE_REQUESTS_MAX`] permits.
    pub service_requests: Semaphore,
    /// How many solutions each `SERVICE` has given at once, by a hash of its IRI.
    pub longest_answers: Mutex<rustc_hash::FxHashMap<u128, usize>>,
    /// Whether each `SERVICE` that was tried may match strings by value, by the same hash.
    pub may_match_by_value: Mutex<rustc_hash::FxHashMap<u128, bool>>,
}

impl Share {
    pub fn work_for(&self, client: ClientKey, scheduler: &Scheduler) {
        self.client.get_or_init(|| (client, scheduler.clone()));
    }

    /// Whether its client's other attempts hold so much that `more_bytes` had better be left to other clients.
    fn exceeds_clients_part(&self, more_bytes: usize) -> bool {
        let Some((client, scheduler)) = self.client.get() else { return false };
        let large_bytes = self.budget.large_bytes.lock().get(client).copied().unwrap_or(0);
        large_bytes > self.held_bytes.load(Relaxed)
            && large_bytes + more_bytes > self.budget.env.memory.limit(Pool::Query) / 100 * CLIENT_PERCENT
            && scheduler.serves_crowd()
    }

    /// Whether a new task had better start with less than `more_bytes`, for the sake of its own attempt or of others.
    pub fn is_crowded_by(&self, more_bytes: usize) -> bool {
        let memory = &self.budget.env.memory;
        self.exceeds_own_part(more_bytes)
            || memory.used(Pool::Query) + more_bytes > memory.limit(Pool::Query) / 100 * CROWDED_PERCENT
    }

    /// Whether `more_bytes` would take the attempt beyond its own part of the pool.
    fn exceeds_own_part(&self, more_bytes: usize) -> bool {
        let limit = self.budget.env.memory.limit(Pool::Query);
        self.held_bytes.load(Relaxed) + more_bytes > limit / 100 * ATTEMPT_PERCENT
    }

    /// Notes memory that the attempt's own request has reserved, so that other requests are not blamed for it.
    pub fn add_request_bytes(&self, bytes: usize) {
        self.request_bytes.fetch_add(bytes, Relaxed);
    }

    /// Reserves the state of a task, if the pool has room. It counts against this attempt, and against no other.
    pub fn try_charge_task(self: Arc<Self>, bytes: usize) -> Option<TaskCharge> {
        self.add_request_bytes(bytes);
        let reservation = self.budget.env.memory.empty(Pool::Query);
        let mut charge = TaskCharge { share: self, bytes, reservation };
        charge.reservation.try_grow(bytes).then_some(charge)
    }

    /// Counts a task, or a slice of one, until the result is dropped.
    pub fn start_task(self: &Arc<Self>) -> TaskAtWork {
        self.tasks_at_work.fetch_add(1, Relaxed);
        TaskAtWork(self.clone())
    }

    /// The error for a lack of room, if several tasks of this attempt are at work and hold most of the pool.
    pub fn crowding(&self, what: &str) -> Option<Error> {
        let (tasks, held_bytes) = (self.tasks_at_work.load(Relaxed), self.held_bytes.load(Relaxed));
        let own_bytes = held_bytes + self.request_bytes.load(Relaxed);
        let limit = self.budget.env.memory.limit(Pool::Query);
        (tasks > 1 && held_bytes > limit / 4 && own_bytes > limit / 2).then(|| {
            Error::Crowded(format!(
                "{tasks} tasks of the query hold {own_bytes} bytes of memory on one node, and there is no room \
                 for {what} as well"
            ))
        })
    }

    /// The error for `more_bytes` that the pool has no room for. A client is told to try again only if that can help.
    pub fn refusal(&self, more_bytes: usize, what: &str) -> Error {
        if let Some(crowding) = self.crowding(what) {
            return crowding;
        }
        let (memory, held_bytes) = (&self.budget.env.memory, self.held_bytes.load(Relaxed));
        let limit = memory.limit(Pool::Query);
        let own_bytes = held_bytes + self.request_bytes.load(Relaxed);
        // What others hold does not enter into it: that takes many forms, and changes while it is being read.
        let fits_alone = own_bytes + memory.overhead_bytes(Pool::Query) + more_bytes <= limit;
        // The overhead includes the scans of other queries, so it is not held against an attempt that takes little.
        let is_modest =
            !self.exceeds_own_part(more_bytes) && own_bytes + more_bytes <= limit / 100 * SHORT_PERCENT;
        if fits_alone || is_modest {
            return Error::Overloaded(format!("other requests hold the memory for {what}"));
        }
        Error::OverBudget(format!(
            "the query holds {own_bytes} bytes of memory on one node, and there is no room for {what} as well"
        ))
    }

    /// Its own part is counted first and given back last, so that it never passes for another query's.
    pub fn take_spill(&self, bytes: u64) -> Result<()> {
        self.spilled_bytes.fetch_add(bytes, Relaxed);
        self.budget.take_spill(bytes).inspect_err(|_| _ = self.spilled_bytes.fetch_sub(bytes, Relaxed))
    }

    pub fn return_spill(&self, bytes: u64) {
        self.budget.spilled_bytes.fetch_sub(bytes, Relaxed);
        self.spilled_bytes.fetch_sub(bytes, Relaxed);
    }

    pub fn forecast(self: &Arc<Self>) -> Forecast {
        Forecast { share: self.clone(), expected_bytes: 0 }
    }

    pub fn grant(self: &Arc<Self>) -> Grant {
        Grant { share: self.clone(), large_bytes: 0, reservation: self.budget.env.memory.empty(Pool::Query) }
    }

    /// Counts `rows` that a task has handled, and the rows that it expects still to come.
    pub fn count_rows(&self, rows: u64, coming_rows: u64) {
        // A huge one's rank is settled. If it fell as it went on, its rivals would all catch up with it.
        if self.is_huge() {
            return;
        }
        let handled_rows = self.handled_rows.fetch_add(rows, Relaxed) + rows;
        let expected_rows = handled_rows.saturating_add(coming_rows);
        if self.expected_rows.fetch_max(expected_rows, Relaxed) <= LONG_ROWS && expected_rows > LONG_ROWS {
            self.budget.long_shares.fetch_add(1, Relaxed);
        }
    }

    pub fn is_long(&self) -> bool {
        self.expected_rows.load(Relaxed) > LONG_ROWS
    }

    fn is_huge(&self) -> bool {
        self.handled_rows.load(Relaxed) > LONG_ROWS
    }

    /// For a long attempt, how many times the work of the shortest long one it is on course to do.
    pub fn times_long(&self) -> Option<u32> {
        let times = self.expected_rows.load(Relaxed) / LONG_ROWS;
        self.is_long().then(|| times.try_into().unwrap_or(u32::MAX))
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.budget.long_shares.fetch_sub(self.is_long().into(), Relaxed);
    }
}

pub(crate) struct TaskAtWork(Arc<Share>);

impl Drop for TaskAtWork {
    fn drop(&mut self) {
        self.0.tasks_at_work.fetch_sub(1, Relaxed);
    }
}

/// The memory for one task's state, released on drop.
pub(crate) struct TaskCharge {
    share: Arc<Share>,
    bytes: usize,
    reservation: Reservation,
}

impl Drop for TaskCharge {
    fn drop(&mut self) {
        // In this order, so that it never passes for another query's.
        self.reservation.shrink(self.bytes);
        self.share.request_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

/// One holder's memory, released on drop.
pub(crate) struct Grant {
    share: Arc<Share>,
    /// What it counts for in [`Budget::large_bytes`].
    large_bytes: usize,
    reservation: Reservation,
}

impl Grant {
    /// Resizes to `bytes`, unless the holder had better make do with less.
    pub fn try_reserve_spillable(&mut self, bytes: usize) -> bool {
        bytes <= self.share.budget.limits.operator_bytes
            && (bytes <= SMALL_BYTES.max(self.reservation.bytes()) || self.has_room_for(bytes))
            && self.try_resize(bytes)
    }

    fn try_resize(&mut self, bytes: usize) -> bool {
        let before = self.reservation.bytes();
        let is_resized = self.reservation.try_resize(bytes);
        if is_resized && bytes != before {
            // The addition wraps around, which makes it a subtraction if the grant has shrunk.
            self.share.held_bytes.fetch_add(bytes.wrapping_sub(before), Relaxed);
            self.count_for_client(if bytes > LARGE_BYTES { bytes } else { 0 });
        }
        is_resized
    }

    fn count_for_client(&mut self, bytes: usize) {
        let Some((client, _)) = self.share.client.get().filter(|_| bytes != self.large_bytes) else { return };
        let mut by_client = self.share.budget.large_bytes.lock();
        let sum =
            by_client.remove(client).unwrap_or(0) + bytes - std::mem::replace(&mut self.large_bytes, bytes);
        if sum > 0 {
            by_client.insert(*client, sum);
        }
    }

    fn has_room_for(&self, bytes: usize) -> bool {
        let more_bytes = bytes - self.reservation.bytes();
        if self.share.exceeds_own_part(more_bytes)
            || (bytes > LARGE_BYTES && self.share.exceeds_clients_part(more_bytes))
        {
            return false;
        }
        let Budget { env, limits, long_shares, .. } = &*self.share.budget;
        let limit = env.memory.limit(Pool::Query);
        let percent = (env.memory.used(Pool::Query) + more_bytes) * 100 / limit;
        if !self.share.is_long() {
            return percent < SHORT_PERCENT;
        }
        let others = long_shares.load(Relaxed).saturating_sub(1);
        // Of huge attempts, only those that have the cores will ask for more.
        let (percent_max, rivals) = match self.share.is_huge() {
            true => (HUGE_PERCENT, others.min(limits.long_tasks - 1)),
            false => (LONG_PERCENT, others),
        };
        percent < percent_max && bytes <= limit / (4 + PARTS_PER_RIVAL * rivals)
    }

    /// Resizes to `bytes`, or fails the query.
    pub fn reserve_required(&mut self, bytes: usize, what: &str) -> Result<()> {
        let limit = self.share.budget.env.memory.limit(Pool::Query);
        if bytes > limit / 2 {
            return Err(Error::OverBudget(format!(
                "{what} needs more than {} bytes of memory on one node",
                limit / 2
            )));
        }
        if self.try_resize(bytes) {
            return Ok(());
        }
        Err(self.share.refusal(bytes - self.reservation.bytes(), what))
    }

    pub fn release(&mut self) {
        self.try_resize(0);
    }
}

impl Drop for Grant {
    fn drop(&mut self) {
        self.release();
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use hexad_runtime::sim;
    use hexad_scheduler::{Class, Job};
    use tokio::time::Instant;

    use super::*;

    const QUOTA: u64 = 1 << 20;

    fn even(times: u32) -> Growth {
        Growth { times, is_even: true }
    }

    fn budget(env: &Env) -> Arc<Budget> {
        let (operator_bytes, batch_rows) = (usize::MAX, 1);
        let limits =
            Limits { operator_bytes, batch_rows, scramble_plans: false, spill_bytes: QUOTA, long_tasks: 1 };
        Budget::new(env, limits).unwrap()
    }

    #[test]
    fn long_attempts_leave_memory_for_a_short_one() {
        sim::run(0, async |world| {
            let budget = budget(&world.start(1));
            let hog = |_| {
                let share = budget.share();
                share.count_rows(1, LONG_ROWS);
                let (mut grant, mut bytes) = (share.grant(), SMALL_BYTES);
                while grant.try_reserve_spillable(bytes) {
                    bytes += SMALL_BYTES;
                }
                grant
            };
            let _hogs: Vec<Grant> = (0..50).map(hog).collect();
            assert!(budget.share().grant().try_reserve_spillable(budget.env.memory.limit(Pool::Query) / 8));
        });
    }

    #[test]
    fn fifty_attempts_of_one_client_leave_others_their_usual_batches_and_have_the_pool_when_alone() {
        sim::run(0, async |world| {
            let budget = budget(&world.start(1));
            let (scheduler, limit) = (Scheduler::new(&budget.env), budget.env.memory.limit(Pool::Query));
            let grant_of = |client: &str, bytes| {
                let share = budget.share();
                share.work_for(ClientKey::of(client), &scheduler);
                let mut grant = share.grant();
                grant.try_reserve_spillable(bytes).then_some(grant)
            };
            let fifty = || Vec::from_iter((0..50).filter_map(|_| grant_of("hog", limit / 40)));
            assert!(fifty().len() >= 30);

            for client in ["a", "b", "c", "d", "e", "f", "g", "h", "hog"] {
                let (class, now) = (Class::of(ClientKey::of(client), Duration::ZERO), Instant::now());
                scheduler.run(&Job::for_query(class, now, now, 1), async {}).await;
            }
            let hogs = fifty();
            assert!(hogs.len() == 12 && !budget.share().is_crowded_by(limit / 4));
            assert!(grant_of("a", limit / 4).is_some() && grant_of("hog", LARGE_BYTES).is_some());
            drop(hogs);
            assert!(budget.large_bytes.lock().is_empty());
        });
    }

    #[test]
    fn what_an_attempt_would_like_leaves_room_for_what_it_needs() {
        sim::run(0, async |world| {
            let budget = budget(&world.start(1));
            let (share, limit) = (budget.share(), budget.env.memory.limit(Pool::Query));
            let mut operators: Vec<Grant> = (0..100).map(|_| share.grant()).collect();
            operators.iter_mut().for_each(|grant| _ = grant.try_reserve_spillable(limit / 50));
            share.grant().reserve_required(limit / 2, "a test").unwrap();
        });
    }

    #[test]
    fn a_lack_of_memory_is_overload_only_if_another_attempt_is_to_blame() {
        sim::run(0, async |world| {
            let budget = budget(&world.start(1));
            let (share, bytes) = (budget.share(), budget.env.memory.limit(Pool::Query) / 5 * 2);
            let (mut first, mut second) = (share.grant(), share.grant());
            first.reserve_required(bytes, "a test").and(second.reserve_required(bytes, "a test")).unwrap();
            assert!(matches!(share.grant().reserve_required(bytes, "a test"), Err(Error::OverBudget(_))));
            assert!(matches!(
                budget.share().grant().reserve_required(bytes, "a test"),
                Err(Error::Overloaded(_))
            ));
        });
    }

    #[test]
    fn the_text_of_another_request_is_to_blame_but_not_its_own_text_or_its_scans() {
        sim::run(0, async |world| {
            let budget = budget(&world.start(1));
            let (memory, limit) = (&budget.env.memory, budget.env.memory.limit(Pool::Query));
            let refusal =
                |share: Arc<Share>| share.grant().reserve_required(limit / 2, "a test").unwrap_err();

            let text = memory.try_reserve(Pool::Query, limit / 5 * 3).unwrap();
            assert!(matches!(refusal(budget.share()), Error::Overloaded(_)));
            let owner = budget.share();
            owner.add_request_bytes(text.bytes());
            assert!(matches!(refusal(owner), Error::OverBudget(_)));
            drop(text);

            let mut scans = memory.overhead(Pool::Query);
            scans.force_grow(limit / 5 * 3);
            assert!(matches!(refusal(budget.share()), Error::OverBudget(_)));
        });
    }

    #[test]
    fn a_disk_that_is_nearly_full_sends_the_query_to_another_replica() {
        sim::run(0, async |world| {
            let env = world.start(1);
            let limits = Limits { spill_bytes: u64::MAX, ..budget(&env).limits };
            let share = Budget::new(&env, limits).unwrap().share();
            world.disk(1).set_capacity(Some(DISK_BLAME_BYTES));
            share.take_spill(2 * DISK_BLAME_BYTES).unwrap();
            assert!(matches!(share.take_spill(DISK_LOOK_BYTES), Err(Error::Unreachable { node: 1, .. })));
        });
    }

    #[test]
    fn a_hopeless_spill_is_refused_early_but_not_on_its_first_rows() {
        sim::run(0, async |world| {
            let share = budget(&world.start(1)).share();
            let mut forecast = share.forecast();
            share.take_spill(QUOTA / 32).unwrap();
            assert!(forecast.revise(QUOTA / 32, even(1_000)).is_ok());
            share.take_spill(QUOTA / 8 - QUOTA / 32).unwrap();
            assert!(forecast.revise(QUOTA / 8, even(8)).is_ok());
            assert!(matches!(forecast.revise(QUOTA / 8, even(16)), Err(Error::OverBudget(_))));
        });
    }

    #[test]
    fn a_guess_refuses_a_query_only_to_make_room_for_another() {
        sim::run(0, async |world| {
            let budget = budget(&world.start(1));
            let (share, other, guess) =
                (budget.share(), budget.share(), Growth { times: 100, is_even: false });
            let mut forecast = share.forecast();
            share.take_spill(QUOTA / 2).unwrap();
            assert!(forecast.revise(QUOTA / 2, guess).is_ok());
            other.take_spill(QUOTA / 8).unwrap();
            assert!(forecast.revise(QUOTA / 2, guess).is_err());
        });
    }

    #[test]
    fn of_spills_that_do_not_fit_together_only_a_large_one_is_refused() {
        sim::run(0, async |world| {
            let budget = budget(&world.start(1));
            let [mut first, mut second, mut small] = [(); 3].map(|()| budget.share().forecast());
            budget.take_spill(QUOTA / 4).unwrap();
            assert!(first.revise(QUOTA / 10, even(5)).is_ok() && second.revise(QUOTA / 10, even(5)).is_ok());
            assert!(small.revise(QUOTA / 20, even(4)).is_ok());
            assert!(second.revise(QUOTA / 10, even(5)).is_err());
            assert!(first.revise(QUOTA / 10, even(5)).is_ok());
        });
    }
}
