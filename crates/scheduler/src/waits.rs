//! How long each class of query has lately waited for cores, added up over all the queues that it passed.
//!
//! The length of one queue is not always enough to go by. Where nodes share a machine, the kernel keeps a thread
//! off its core in mid-morsel, and a query then loses a little at each of its dozens of steps. Every job brings its
//! query's total so far, so each node sees the totals of its whole zone, however few queries enter there.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Class;
use crate::tuning::{LEVEL_FACTOR, MORSEL, QUEUE_DELAY_MAX, SAMPLES_AVERAGED};

/// It holds only the classes whose average has not faded, and so is empty on a calm node.
#[derive(Default)]
pub(crate) struct RecentWaits(Mutex<Vec<Average>>);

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
    /// Notes a job that has ended, whose query had `waited` this long by then.
    pub fn record(&self, class: Class, waited: Duration) {
        // A job ends, on average, halfway through its query. And no sample may keep a class out for long.
        let sample = (2 * waited).min(2 * QUEUE_DELAY_MAX);
        let mut averages = self.0.lock();
        let position = averages.iter().position(|average| average.class == class);
        let before = position.map_or(Duration::ZERO, |position| averages.swap_remove(position).now());
        // A query has several jobs on each node, and this is meant to average over several queries.
        let samples = SAMPLES_AVERAGED * SAMPLES_AVERAGED;
        let wait = (before * (samples - 1) + sample) / samples;
        if wait > MORSEL {
            averages.retain(|average| !average.now().is_zero());
            averages.push(Average { class, wait, updated_at: Instant::now() });
        }
    }

    /// The waits of the client's lighter classes count several times over. So heavier queries are the first to be
    /// refused, and that begins when the lighter ones are waiting for about a tenth of a second.
    pub fn get(&self, class: Class) -> Duration {
        let averages = self.0.lock();
        let relevant =
            averages.iter().filter(|it| it.class.client == class.client && it.class.level <= class.level);
        relevant
            .map(|it| if it.class == class { it.now() } else { LEVEL_FACTOR * it.now() })
            .max()
            .unwrap_or_default()
    }
}
