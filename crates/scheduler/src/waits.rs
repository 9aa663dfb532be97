//! How long each class of query has lately waited for cores, added up over all the queues that it passed.
//!
//! The length of one queue is not always enough to go by. Where nodes share a machine, the kernel keeps a thread
//! off its core in mid-morsel, and a query then loses a little at each of its dozens of steps. Every job brings its
//! query's total so far, so each node sees the totals of its whole zone, however few queries enter there.
//!
//! On such a machine most of the waiting is not even in our queues, but in the kernel's, where it cannot be timed.
//! It grows with the number of threads that want each core, and that does show: a morsel then takes that many
//! times its CPU time. The waits are multiplied by this factor.
//!
//! When hundreds of clients overload a node together, none of them sends enough for its own average to show it. So
//! the waits of other clients at the same level count too, once several of them wait. One client's flood is no reason
//! to refuse the others, who pass it in the queue.

use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::peers::faded;
use crate::tuning::{
    CLIENTS_SAMPLED, CROWD_MIN, LONG_QUERY, MORSEL, QUEUE_DELAY_MAX, SAMPLES_AVERAGED, SHARE_HALF_LIFE,
    SHORT_WAIT_HALF_LIFE, SHORT_WAIT_MAX, TIMEOUT_MIN,
};
use crate::{Class, ClientKey};

/// A query has several jobs on each node, and an average is meant to span several queries.
const JOBS_AVERAGED: u32 = SAMPLES_AVERAGED * SAMPLES_AVERAGED;

#[derive(Default)]
pub(crate) struct RecentWaits {
    classes: Mutex<Classes>,
    /// The time that recent morsels took, and the CPU time that they had.
    morsels: Mutex<(Duration, Duration)>,
    /// The average for all clients' short queries together, and when it was last updated.
    short_queries: Mutex<Option<(Duration, Instant)>>,
}

#[derive(Default)]
struct Classes {
    /// Only those that have had a job in the last few seconds.
    uses: FxHashMap<Class, Use>,
    /// When the counts of queries were last halved.
    halved_at: Option<Instant>,
    /// For each level, the latest job of each of the last [`CLIENTS_SAMPLED`] clients, oldest first.
    latest: FxHashMap<u8, Vec<(ClientKey, Use)>>,
}

/// How long some class has waited, and how much it has asked for.
#[derive(Clone, Copy)]
struct Use {
    wait: Duration,
    updated_at: Instant,
    queries: u32,
    /// When the newest of them was admitted.
    newest: Instant,
}

impl Use {
    /// If all of a class is refused there are no more samples, and its backlog drains as time passes.
    fn wait_at(&self, now: Instant) -> Duration {
        self.wait.saturating_sub(now - self.updated_at)
    }
}

impl Classes {
    fn record(&mut self, class: Class, sample: Duration, arrived: Instant, now: Instant) {
        let halvings = (now - *self.halved_at.get_or_insert(now)).div_duration_f64(SHARE_HALF_LIFE) as u32;
        if halvings > 0 {
            self.halved_at = Some(now);
            self.uses.retain(|_, it| {
                it.queries = it.queries.unbounded_shr(halvings);
                it.queries > 0 || !it.wait_at(now).is_zero()
            });
        }
        let own = self.uses.entry(class).or_insert(Use {
            wait: Duration::ZERO,
            updated_at: now,
            queries: 1,
            newest: arrived,
        });
        let average = (own.wait_at(now) * (JOBS_AVERAGED - 1) + sample) / JOBS_AVERAGED;
        let wait = if average > MORSEL { average } else { Duration::ZERO };
        (own.wait, own.updated_at) = (wait, now);
        // A query may have dozens of jobs here. They bring no name, only its age in whole milliseconds.
        if arrived > own.newest + Duration::from_millis(2) {
            (own.queries, own.newest) = (own.queries + 1, arrived);
        }

        let latest = self.latest.entry(class.level).or_default();
        latest.retain(|(client, _)| *client != class.client);
        if latest.len() == CLIENTS_SAMPLED {
            latest.remove(0);
        }
        latest.push((class.client, Use { wait: sample, ..*own }));
    }

    /// The longer of the class's own average, and of what [`CROWD_MIN`] clients have just waited at its level.
    fn wait(&self, class: Class, now: Instant) -> Duration {
        let (own_wait, own_queries) =
            self.uses.get(&class).map(|it| (it.wait_at(now), it.queries)).unwrap_or_default();
        let mut waits = [Duration::ZERO; CLIENTS_SAMPLED];
        let latest = self.latest.get(&class.level).into_iter().flatten();
        // Clients get equal shares of the cores, so one that asks for far more waits longer for that reason alone.
        // A difference of a few queries is chance.
        let comparable = latest.filter(|(_, other)| other.queries <= 2 * own_queries + SAMPLES_AVERAGED);
        waits.iter_mut().zip(comparable).for_each(|(wait, (_, other))| *wait = other.wait_at(now));
        own_wait.max(*waits.select_nth_unstable(CLIENTS_SAMPLED - CROWD_MIN).1)
    }
}

impl RecentWaits {
    /// Notes a morsel that took `elapsed` to have `cpu_time`, without waiting for the disk.
    pub fn record_morsel(&self, elapsed: Duration, cpu_time: Duration) {
        let (all_elapsed, all_cpu_time) = &mut *self.morsels.lock();
        // A longer morsel is more likely to have been frozen than to have been crowded out.
        (*all_elapsed, *all_cpu_time) =
            (*all_elapsed + elapsed.min(cpu_time + TIMEOUT_MIN), *all_cpu_time + cpu_time);
        if *all_elapsed > LONG_QUERY {
            (*all_elapsed, *all_cpu_time) = (*all_elapsed / 2, *all_cpu_time / 2);
        }
    }

    /// Notes a job that has ended, whose query `arrived` then and has `waited` this long.
    pub fn record(&self, class: Class, waited: Duration, arrived: Instant) {
        let now = Instant::now();
        let (elapsed, cpu_time) = *self.morsels.lock();
        let crowding = elapsed.div_duration_f64(cpu_time.max(MORSEL)).max(1.0);
        // A query cannot have waited for longer than it has existed, and no sample may keep a class out for long.
        let sample = waited.mul_f64(crowding).min(now - arrived).min(4 * QUEUE_DELAY_MAX);
        if class.is_short() {
            let mut average = self.short_queries.lock();
            let before = faded(*average, SHORT_WAIT_HALF_LIFE);
            let wait = (before * (JOBS_AVERAGED - 1) + sample) / JOBS_AVERAGED;
            *average = Some((wait.min(SHORT_WAIT_MAX), now));
        }
        self.classes.lock().record(class, sample, arrived, now);
    }

    /// Unlike [`RecentWaits::get`], it shows waits that are far too short to refuse a query for.
    pub fn of_short_queries(&self) -> Duration {
        faded(*self.short_queries.lock(), SHORT_WAIT_HALF_LIFE)
    }

    /// The waits at lighter levels also count, at twice their length. So heavier queries are the first to be refused.
    pub fn get(&self, class: Class) -> Duration {
        let (classes, now) = (self.classes.lock(), Instant::now());
        let wait_at = |level| classes.wait(Class { level, ..class }, now);
        (0..class.level).map(|level| 2 * wait_at(level)).fold(wait_at(class.level), Duration::max)
    }
}
