//! How long each class of query has lately waited for cores, added up over all the queues that it passed.
//!
//! The length of one queue is not always enough to go by. Where nodes share a machine, the kernel keeps a thread
//! off its core in mid-morsel, and a query then loses a little at each of its dozens of steps. Every job brings its
//! query's total so far, so each node sees the totals of its whole zone, however few queries enter there.
//!
//! On such a machine most of the waiting is not even in our queues, but in the kernel's, where it cannot be timed.
//! It grows with the number of threads that want each core, and that does show: a morsel then takes that many
//! times its CPU time. The waits are multiplied by this factor.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Class;
use crate::peers::faded;
use crate::tuning::{
    LONG_QUERY, MORSEL, QUEUE_DELAY_MAX, SAMPLES_AVERAGED, SHORT_WAIT_HALF_LIFE, SHORT_WAIT_MAX, TIMEOUT_MIN,
};

/// A query has several jobs on each node, and an average is meant to span several queries.
const JOBS_AVERAGED: u32 = SAMPLES_AVERAGED * SAMPLES_AVERAGED;

/// The list holds only the classes whose average has not faded, and so is empty on a calm node.
#[derive(Default)]
pub(crate) struct RecentWaits {
    averages: Mutex<Vec<Average>>,
    /// The time that recent morsels took, and the CPU time that they had.
    morsels: Mutex<(Duration, Duration)>,
    /// The average for all clients' short queries together, and when it was last updated.
    short_queries: Mutex<Option<(Duration, Instant)>>,
}

struct Average {
    class: Class,
    wait: Duration,
    updated_at: Instant,
}

impl Average {
    /// If all of a class is refused there are no more samples, and its backlog drains as time passes.
    fn now(&self) -> Duration {
        self.wait.saturating_sub(self.updated_at.elapsed())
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

    /// Notes a job that has ended, whose query was of this `age` and had `waited` this long by then.
    pub fn record(&self, class: Class, waited: Duration, age: Duration) {
        let (elapsed, cpu_time) = *self.morsels.lock();
        let crowding = elapsed.div_duration_f64(cpu_time.max(MORSEL)).max(1.0);
        // A query cannot have waited for longer than it has existed, and no sample may keep a class out for long.
        let sample = waited.mul_f64(crowding).min(age).min(4 * QUEUE_DELAY_MAX);
        if class.is_short() {
            let mut average = self.short_queries.lock();
            let before = faded(*average, SHORT_WAIT_HALF_LIFE);
            let wait = (before * (JOBS_AVERAGED - 1) + sample) / JOBS_AVERAGED;
            *average = Some((wait.min(SHORT_WAIT_MAX), Instant::now()));
        }
        let mut averages = self.averages.lock();
        let position = averages.iter().position(|average| average.class == class);
        let before = position.map_or(Duration::ZERO, |position| averages.swap_remove(position).now());
        let wait = (before * (JOBS_AVERAGED - 1) + sample) / JOBS_AVERAGED;
        if wait > MORSEL {
            averages.retain(|average| !average.now().is_zero());
            averages.push(Average { class, wait, updated_at: Instant::now() });
        }
    }

    /// Unlike [`RecentWaits::get`], it shows waits that are far too short to refuse a query for.
    pub fn of_short_queries(&self) -> Duration {
        faded(*self.short_queries.lock(), SHORT_WAIT_HALF_LIFE)
    }

    /// The waits of the client's lighter classes also count, at twice their length. So
    /// heavier queries are the first to be refused.
    pub fn get(&self, class: Class) -> Duration {
        if class == Class::background(class.client) {
            // Long queries take only the cores that the others leave, so refusing them would help nobody.
            return Duration::ZERO;
        }
        let averages = self.averages.lock();
        let relevant =
            averages.iter().filter(|it| it.class.client == class.client && it.class.level <= class.level);
        relevant.map(|it| if it.class == class { it.now() } else { 2 * it.now() }).max().unwrap_or_default()
    }
}
