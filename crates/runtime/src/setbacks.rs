//! The errors of background jobs that just try again. One that passes is of no interest, but one that lasts must be seen.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Longer than an election or a restart takes. It is also the gap between a job's warnings.
const LASTING: Duration = Duration::from_secs(60);
/// A job that has not tried again for this long is no longer this node's.
const FORGOTTEN: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Setbacks(Mutex<BTreeMap<&'static str, Failures>>);

struct Failures {
    first: Instant,
    last: Instant,
    warned: Instant,
}

impl Setbacks {
    /// Notes the `outcome` of one try of a `job`, and gives its value.
    pub fn note<T>(&self, job: &'static str, outcome: Result<T, impl Display>) -> Option<T> {
        let (mut jobs, now) = (self.0.lock(), Instant::now());
        jobs.retain(|&name, it| now - it.last < FORGOTTEN && (name != job || outcome.is_err()));
        if let Err(error) = &outcome {
            let failures = jobs.entry(job).or_insert(Failures { first: now, last: now, warned: now });
            failures.last = now;
            if now - failures.warned >= LASTING {
                failures.warned = now;
                tracing::warn!(job, %error, seconds = (now - failures.first).as_secs(), "a background job keeps failing");
            }
        }
        outcome.ok()
    }

    /// How many jobs have done nothing but fail for a minute.
    pub fn lasting(&self) -> usize {
        let is_lasting = |it: &&Failures| it.last - it.first >= LASTING && it.last.elapsed() < FORGOTTEN;
        self.0.lock().values().filter(is_lasting).count()
    }
}
