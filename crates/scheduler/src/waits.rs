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

use crate::congestion::Congestion;
use crate::peers::faded;
use crate::tuning::{
    CALM_WINDOW, CLIENTS_SAMPLED, CROWD_MIN, FLOOD_HARM_HALF_LIFE, LONG_QUERY, MORSEL, SAMPLES_AVERAGED,
    SHORT_WAIT_HALF_LIFE, SHORT_WAIT_MAX, TIMEOUT_MIN, WAIT_MAX,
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
    /// The same without the queries of floods, and with a shorter memory.
    beside_floods: Mutex<Option<(Duration, Instant)>>,
    pub congestion: Congestion,
}

#[derive(Default)]
struct Classes {
    /// Only those that have been waiting lately.
    averages: FxHashMap<Class, Wait>,
    /// For each level, the latest job of each of the last [`CLIENTS_SAMPLED`] clients, oldest first. Floods are left out.
    latest: FxHashMap<u8, Vec<(ClientKey, Wait)>>,
    /// When a crowd began to wait for over [`WAIT_MAX`], and when it last did.
    long_waits: Option<(Instant, Instant)>,
}

#[derive(Clone, Copy)]
struct Wait {
    length: Duration,
    noted_at: Instant,
}

impl Wait {
    /// If all of a class is refused there are no more samples, and its backlog drains as time passes.
    fn left_at(&self, now: Instant) -> Duration {
        self.length.saturating_sub(now - self.noted_at)
    }
}

pub(crate) fn averaged(before: Duration, sample: Duration) -> Duration {
    (before * (JOBS_AVERAGED - 1) + sample) / JOBS_AVERAGED
}

impl Classes {
    fn record(&mut self, class: Class, sample: Duration, now: Instant) {
        // Classes that have stopped waiting are forgotten before the table grows.
        if self.averages.len() == self.averages.capacity() {
            self.averages.retain(|_, wait| !wait.left_at(now).is_zero());
        }
        match averaged(self.average(class, now), sample) {
            length if length > MORSEL => self.averages.insert(class, Wait { length, noted_at: now }),
            _ => self.averages.remove(&class),
        };
        self.record_for_crowd(class, sample, now);
    }

    fn record_for_crowd(&mut self, class: Class, sample: Duration, now: Instant) {
        if class.client.is_flood() {
            return;
        }
        let latest = self.latest.entry(class.level).or_default();
        latest.retain(|(client, _)| *client != class.client);
        if latest.len() == CLIENTS_SAMPLED {
            latest.remove(0);
        }
        latest.push((class.client, Wait { length: sample, noted_at: now }));
        // Long queries take turns, and may wait that long on a calm cluster.
        if sample > WAIT_MAX
            && class != Class::background(class.client)
            && self.crowds_wait(class, now) > WAIT_MAX
        {
            self.long_waits = Some((now - self.long_waits_lasted(now), now));
        }
    }

    fn long_waits_lasted(&self, now: Instant) -> Duration {
        let going_on = self.long_waits.filter(|&(_, last)| now - last <= CALM_WINDOW);
        going_on.map(|(first, _)| now - first).unwrap_or_default()
    }

    fn average(&self, class: Class, now: Instant) -> Duration {
        self.averages.get(&class).map(|wait| wait.left_at(now)).unwrap_or_default()
    }

    /// The longer of the class's own average, and of what [`CROWD_MIN`] clients have just waited at its level.
    fn wait(&self, class: Class, now: Instant) -> Duration {
        self.average(class, now).max(self.crowds_wait(class, now))
    }

    fn crowds_wait(&self, class: Class, now: Instant) -> Duration {
        let mut waits = [Duration::ZERO; CLIENTS_SAMPLED];
        let latest = self.latest.get(&class.level).into_iter().flatten();
        waits.iter_mut().zip(latest).for_each(|(wait, (_, other))| *wait = other.left_at(now));
        *waits.select_nth_unstable(CLIENTS_SAMPLED - CROWD_MIN).1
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

    /// How many times its CPU time a morsel has lately taken.
    pub fn crowding(&self) -> f64 {
        let (elapsed, cpu_time) = *self.morsels.lock();
        elapsed.div_duration_f64(cpu_time.max(MORSEL)).max(1.0)
    }

    /// How long a query that `arrived` then has really waited, if it has `waited` this long in our own queues.
    fn sample(&self, waited: Duration, arrived: Instant, now: Instant) -> Duration {
        // A query cannot have waited for longer than it has existed, and no sample may keep a class out for long.
        waited.mul_f64(self.crowding()).min(now - arrived).min(2 * WAIT_MAX)
    }

    /// As [`RecentWaits::record`], for a job that goes on. Many clients' costly jobs take turns, so none may end for long.
    pub fn record_unfinished(&self, class: Class, waited: Duration, arrived: Instant) {
        let now = Instant::now();
        let sample = self.sample(waited, arrived, now);
        self.classes.lock().record_for_crowd(class, sample, now);
    }

    /// Notes a job that has ended, whose query `arrived` then and has `waited` this long.
    pub fn record(&self, class: Class, waited: Duration, arrived: Instant) {
        let now = Instant::now();
        let sample = self.sample(waited, arrived, now);
        let add_to = |average: &Mutex<Option<(Duration, Instant)>>, half_life| {
            let average = &mut *average.lock();
            *average = Some((averaged(faded(*average, half_life), sample).min(SHORT_WAIT_MAX), now));
        };
        if class.is_short() {
            add_to(&self.short_queries, SHORT_WAIT_HALF_LIFE);
            self.congestion.record(sample, now);
        }
        if class.is_short() && !class.client.is_flood() {
            add_to(&self.beside_floods, FLOOD_HARM_HALF_LIFE);
        }
        self.classes.lock().record(class, sample, now);
    }

    /// For how long many clients' queries have been waiting for over [`WAIT_MAX`], wherever they entered.
    pub fn long_waits_lasted(&self) -> Duration {
        self.classes.lock().long_waits_lasted(Instant::now())
    }

    /// Unlike [`RecentWaits::get`], it shows waits that are far too short to refuse a query for.
    pub fn of_short_queries(&self) -> Duration {
        faded(*self.short_queries.lock(), SHORT_WAIT_HALF_LIFE)
    }

    /// As [`RecentWaits::of_short_queries`], for the clients that do not flood.
    pub fn beside_floods(&self) -> Duration {
        faded(*self.beside_floods.lock(), FLOOD_HARM_HALF_LIFE)
    }

    /// The waits at lighter levels also count, at twice their length. So heavier queries are the first to be refused.
    pub fn get(&self, class: Class) -> Duration {
        let (classes, now) = (self.classes.lock(), Instant::now());
        let wait_at = |level| classes.wait(Class { level, ..class }, now);
        (0..class.level).map(|level| 2 * wait_at(level)).fold(wait_at(class.level), Duration::max)
    }
}
