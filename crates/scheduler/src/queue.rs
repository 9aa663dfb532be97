//! The run queue: the order in which waiting jobs get a core.
//!
//! Each [`Class`] has a queue of its own, and the classes share the cores by start-time fair queueing (Goyal et
//! al., 1996): the next morsel goes to the class that has had the least service. A class's service counts four
//! times while a lighter level is waiting, and sixteen times while two or more are. So short queries pass long ones,
//! one client's flood delays only that client, and however costly a query is, it keeps a fair part of the cores.
//!
//! That part does not dwindle with the number of clients: a level as a whole gets at least its quarter or sixteenth
//! of what a lighter one does, and as much as that one for a query that is overdue. Only a [flood](crate::floods) counts
//! sixteen times more again, while anybody else is waiting.
//!
//! Within a class the oldest query goes first. Under a backlog queries then finish one after another, and free
//! their memory, where taking turns would make all of them late. It also means that a query waits only once:
//! by its second stage it is older than those that are still waiting for their first.
//!
//! Hundreds of clients have a query or two each, so the same must hold among them. A level's small jobs, of clients that
//! have only a few, form one *line*, and a class whose turn has come swaps places with an older query in that line. No level
//! gains or loses a turn by that. A request that its client sends again, because the first is slow, then waits behind
//! the first, and is cancelled before it has cost much.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::replace;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::tuning::{CROWD_MIN, LEVEL_FACTOR, LINE_SERVICE_MAX, LINE_WAITERS_MAX, MORSEL, STEERING_MARGIN};
use crate::{Class, ClientKey, Job};

/// A job that waits for the disk keeps its thread, and each thread takes a megabyte or two that no pool accounts for.
const DISK_WAITS_PER_CORE: usize = 3;

pub(crate) struct RunQueue(Mutex<State>);

struct State {
    /// If this is not zero, nobody is waiting.
    idle_cores: usize,
    /// The classes that have waiters, or that have had more than their share. Empty when nobody is waiting.
    classes: FxHashMap<Class, ClassQueue>,
    /// Those with waiters, and the others, in order. There may be thousands, so no morsel looks through them.
    waiting: BTreeSet<Turn>,
    resting: BTreeSet<Turn>,
    /// For each rank, the oldest waiter of each class, if that may pass and the class has few.
    lines: BTreeMap<Rank, BTreeMap<WaiterKey, ClientKey>>,
    /// For each rank that has waiters, how many classes they are in.
    ranks: BTreeMap<Rank, u32>,
    /// A class that wakes up starts from here, so that being idle earns no credit. It is at least the weighted service of
    /// the class that was served last. It also rises by each class's share of all service, or a stream of new clients would
    /// keep it still, and so starve everybody who has had one morsel.
    virtual_time: u128,
    last_number: u64,
    /// How many more jobs may hand their core on while they wait for the disk.
    disk_waits_left: usize,
    /// With when they were found, which takes a look at every class.
    crowd_delays: Option<(CrowdDelays, Instant)>,
}

/// What the weight of a class goes by. The lightest comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_flood: bool,
    level: u8,
}

impl Rank {
    fn of(class: Class) -> Self {
        Self { is_flood: class.client.is_flood(), level: class.level }
    }
}

/// A class's place in the order. The least goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Turn {
    weighted_service: u128,
    level: u8,
    number: u64,
    client: ClientKey,
}

struct ClassQueue {
    turn: Turn,
    waiters: BTreeMap<WaiterKey, oneshot::Sender<()>>,
    /// When each waiter joined, by its number.
    joined_at: BTreeMap<u64, Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct WaiterKey {
    query_arrived: Instant,
    number: u64,
    /// Whether it passes other clients' younger queries.
    may_pass: bool,
}

/// The right to compute on one core, or a request for it. Dropping it gives up either.
#[must_use]
pub(crate) struct Permit {
    queue: Arc<RunQueue>,
    pub class: Class,
    waiting: Option<(WaiterKey, oneshot::Receiver<()>)>,
    /// Whether it has handed its core on.
    pub is_waiting_for_disk: bool,
    /// The CPU time to charge to the class when the permit is dropped.
    pub cost: Duration,
    /// See [`Job::is_overdue`](crate::Job::is_overdue).
    pub is_overdue: bool,
}

impl RunQueue {
    pub fn new(cores: usize) -> Arc<Self> {
        assert!(cores > 0, "a queue without cores would never be served");
        Arc::new(Self(Mutex::new(State {
            idle_cores: cores,
            classes: FxHashMap::default(),
            waiting: BTreeSet::new(),
            resting: BTreeSet::new(),
            lines: BTreeMap::new(),
            ranks: BTreeMap::new(),
            virtual_time: 0,
            last_number: 0,
            disk_waits_left: cores * DISK_WAITS_PER_CORE,
            crowd_delays: None,
        })))
    }

    /// Joins the queue at once. Await [`Permit::granted`] before computing.
    pub fn request(self: &Arc<Self>, job: &Job) -> Permit {
        let (class, may_pass) = (job.class(), job.own_service() < LINE_SERVICE_MAX);
        let mut permit = Permit {
            queue: self.clone(),
            class,
            waiting: None,
            is_waiting_for_disk: false,
            cost: Duration::ZERO,
            is_overdue: false,
        };
        let mut state = self.0.lock();
        if state.idle_cores > 0 {
            state.idle_cores -= 1;
            return permit;
        }
        state.last_number += 1;
        let (key, (sender, receiver)) = (
            WaiterKey { query_arrived: job.arrived, number: state.last_number, may_pass },
            oneshot::channel(),
        );
        state.change(class, |queue| {
            queue.waiters.insert(key, sender);
            queue.joined_at.insert(key.number, Instant::now());
        });
        permit.waiting = Some((key, receiver));
        permit
    }

    /// The longest that a waiter of `class` has waited.
    pub fn delay(&self, class: Class) -> Duration {
        self.0.lock().classes.get(&class).and_then(ClassQueue::delay).unwrap_or_default()
    }

    /// For each class that has waiters, the longest that one of them has waited.
    pub fn delays(&self) -> Vec<(Class, Duration)> {
        let state = self.0.lock();
        let classes = state.waiting.iter().map(Turn::class);
        classes.filter_map(|class| Some((class, state.classes[&class].delay()?))).collect()
    }

    /// The delay that any client can expect at `level`. It may be a few milliseconds old.
    pub fn crowd_delay(&self, level: u8) -> Duration {
        if self.classes_waiting() < CROWD_MIN {
            return Duration::ZERO;
        }
        if let Some((delays, at)) = &self.0.lock().crowd_delays
            && at.elapsed() < STEERING_MARGIN / 4
        {
            return delays.at(level);
        }
        let delays = CrowdDelays::among(self.delays());
        self.0.lock().crowd_delays.insert((delays, Instant::now())).0.at(level)
    }

    /// How many classes have waiters.
    pub fn classes_waiting(&self) -> usize {
        self.0.lock().waiting.len()
    }
}

/// For each level, the delay that [`CROWD_MIN`] clients have, which any other client can expect too.
#[derive(Default)]
pub(crate) struct CrowdDelays(Vec<(Class, Duration)>);

impl CrowdDelays {
    pub fn among(mut delays: Vec<(Class, Duration)>) -> Self {
        delays.retain(|(class, _)| !class.client.is_flood());
        delays.sort_unstable_by_key(|&(class, delay)| (class.level, Reverse(delay)));
        let levels = delays.chunk_by(|(one, _), (other, _)| one.level == other.level);
        Self(levels.filter_map(|level| level.get(CROWD_MIN - 1).copied()).collect())
    }

    pub fn at(&self, level: u8) -> Duration {
        self.0.iter().find(|(class, _)| class.level == level).map_or(Duration::ZERO, |&(_, delay)| delay)
    }
}

impl Turn {
    fn class(&self) -> Class {
        Class { client: self.client, level: self.level }
    }
}

impl ClassQueue {
    fn oldest(&self) -> Option<WaiterKey> {
        self.waiters.keys().next().copied()
    }

    /// The waiter that has a place in its rank's line.
    fn in_line(&self) -> Option<WaiterKey> {
        self.oldest().filter(|it| it.may_pass && self.waiters.len() <= LINE_WAITERS_MAX)
    }

    fn delay(&self) -> Option<Duration> {
        Some(self.joined_at.first_key_value()?.1.elapsed())
    }
}

impl State {
    /// Every change to the queue of a class is made here, which keeps the indexes right.
    fn change<T>(&mut self, class: Class, change: impl FnOnce(&mut ClassQueue) -> T) -> T {
        let mut is_new = false;
        let queue = self.classes.entry(class).or_insert_with(|| {
            is_new = true;
            self.last_number += 1;
            let (Class { client, level }, (waiters, joined_at)) = (class, Default::default());
            let turn = Turn { weighted_service: self.virtual_time, level, number: self.last_number, client };
            ClassQueue { turn, waiters, joined_at }
        });
        let (turn, was_waiting, was_in_line) = (queue.turn, !queue.waiters.is_empty(), queue.in_line());
        let output = change(queue);
        let (rank, is_waiting) = (Rank::of(class), !queue.waiters.is_empty());
        if is_new || (turn, was_waiting) != (queue.turn, is_waiting) {
            if was_waiting { &mut self.waiting } else { &mut self.resting }.remove(&turn);
            if is_waiting { &mut self.waiting } else { &mut self.resting }.insert(queue.turn);
        }
        if was_in_line != queue.in_line() {
            let line = self.lines.entry(rank).or_default();
            was_in_line.inspect(|oldest| _ = line.remove(oldest));
            line.extend(queue.in_line().map(|oldest| (oldest, class.client)));
        }
        if was_waiting != is_waiting {
            let classes = self.ranks.entry(rank).or_default();
            *classes = *classes + u32::from(is_waiting) - u32::from(was_waiting);
            if *classes == 0 {
                self.ranks.remove(&rank);
            }
        }
        output
    }

    /// Returns false if the waiter has been granted a core already.
    fn withdraw(&mut self, class: Class, key: WaiterKey) -> bool {
        self.classes.contains_key(&class)
            && self.change(class, |queue| {
                queue.joined_at.remove(&key.number);
                queue.waiters.remove(&key).is_some()
            })
    }

    /// What service of this `cost` counts for, given who is waiting.
    fn weighted(&self, class: Class, cost: Duration, is_overdue: bool) -> Duration {
        let rank = Rank::of(class);
        let lighter = || self.ranks.range(Rank { level: 0, ..rank }..rank).map(|(_, &classes)| classes);
        // A query that waits behind others of its own class is late by its client's doing.
        let is_starved = is_overdue && self.classes.get(&class).is_none_or(|queue| queue.waiters.len() <= 1);
        let weight = if is_starved { 1 } else { LEVEL_FACTOR.pow(lighter().take(2).count() as u32) };
        let own_classes = self.ranks.get(&rank).copied().unwrap_or(1);
        let gives_way =
            rank.is_flood && self.ranks.first_key_value().is_some_and(|(first, _)| !first.is_flood);
        let weight = if gives_way { weight * LEVEL_FACTOR.pow(2) } else { weight };
        cost * weight * own_classes / lighter().fold(own_classes, u32::max)
    }

    /// Gives the class that has the turn of `due`: itself, or that of an older query in its line, whose turn it gets instead.
    fn swap_with_oldest(&mut self, due: Turn) -> Class {
        let (line, own) = (self.lines.get(&Rank::of(due.class())), self.classes[&due.class()].oldest());
        let older = line.and_then(BTreeMap::first_key_value).filter(|&(&first, _)| Some(first) < own);
        let Some((_, &client)) = older else { return due.class() };
        let oldest = Class { client, ..due.class() };
        let later =
            self.change(oldest, |queue| replace(&mut queue.turn.weighted_service, due.weighted_service));
        self.change(due.class(), |queue| queue.turn.weighted_service = later);
        oldest
    }

    fn release(&mut self, class: Class, cost: Duration, is_overdue: bool) {
        if self.waiting.is_empty() {
            self.idle_cores += 1;
            self.resting.clear();
            return self.classes.clear();
        }
        let service = self.weighted(class, cost, is_overdue);
        self.change(class, |queue| queue.turn.weighted_service += service.as_nanos());

        let equal_share = service.min(cost).as_nanos() / (self.waiting.len() as u128 + 1);
        let next = *self.waiting.first().expect("a charge takes no waiter away");
        let served = self.swap_with_oldest(next);
        let waiter = self.change(served, |queue| {
            let (key, waiter) = queue.waiters.pop_first().expect("the queue has a waiter");
            queue.joined_at.remove(&key.number);
            waiter
        });
        // If the waiter is being dropped just now, its permit finds that it was granted, and releases the core.
        let _ = waiter.send(());
        self.virtual_time = next.weighted_service.max(self.virtual_time + equal_share);
        while let Some(turn) = self.resting.first().filter(|turn| turn.weighted_service <= self.virtual_time)
        {
            self.classes.remove(&turn.class());
            self.resting.pop_first();
        }
    }
}

impl Permit {
    pub fn is_of(&self, queue: &Arc<RunQueue>) -> bool {
        Arc::ptr_eq(&self.queue, queue)
    }

    /// Waits for a core, and gives how long that took.
    pub async fn granted(&mut self) -> Duration {
        let Some((_, granted)) = &mut self.waiting else { return Duration::ZERO };
        let (began, _waiting) = (Instant::now(), hexad_runtime::Wait::Core.begin());
        granted.await.expect("a waiter leaves the queue only by being granted or dropped");
        self.waiting = None;
        began.elapsed()
    }

    /// Lets the next job have the core, while this one waits for the disk and then ends its morsel. Returns false
    /// if too many are doing so already.
    pub fn hand_on(&mut self) -> bool {
        assert!(self.waiting.is_none() && !self.is_waiting_for_disk, "the permit has no core to hand on");
        let mut state = self.queue.0.lock();
        let Some(left) = state.disk_waits_left.checked_sub(1) else { return false };
        (state.disk_waits_left, self.is_waiting_for_disk) = (left, true);
        state.release(self.class, MORSEL, self.is_overdue);
        true
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.queue.0.lock();
        let was_waiting = self.waiting.as_ref().is_some_and(|(key, _)| state.withdraw(self.class, *key));
        if self.is_waiting_for_disk {
            state.disk_waits_left += 1;
        } else if !was_waiting {
            state.release(self.class, self.cost, self.is_overdue);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn job() -> Job {
        Job::for_query(Class::default(), Instant::now(), Instant::now(), 1)
    }

    #[tokio::test(start_paused = true)]
    async fn a_few_jobs_may_wait_for_the_disk_without_a_core() {
        let queue = RunQueue::new(1);
        let mut permits = [(); DISK_WAITS_PER_CORE + 2].map(|()| queue.request(&job()));
        for (turn, permit) in permits[..=DISK_WAITS_PER_CORE].iter_mut().enumerate() {
            assert!(permit.granted().now_or_never().is_some());
            assert_eq!(permit.hand_on(), turn < DISK_WAITS_PER_CORE);
        }
        let [first, .., mut last] = permits;
        drop(first);
        assert!(last.granted().now_or_never().is_none(), "one that had no core cannot release one");
    }

    #[tokio::test(start_paused = true)]
    async fn a_waiter_that_gives_up_loses_no_core_even_if_it_was_just_granted_one() {
        let queue = RunQueue::new(1);
        let request = || queue.request(&job());
        let [holder, granted, waiting] = [(); 3].map(|()| request());
        tokio::time::advance(Duration::from_millis(7)).await;
        assert_eq!(queue.delays(), [(Class::default(), Duration::from_millis(7))]);
        drop(holder);
        drop(waiting);
        drop(granted);
        assert_eq!(queue.delays(), []);
        let [mut first, mut second] = [(); 2].map(|()| request());
        assert!(first.granted().now_or_never().is_some() && second.granted().now_or_never().is_none());
    }
}
