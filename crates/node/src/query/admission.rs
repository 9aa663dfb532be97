//! Decides when a query may start on this node.
//!
//! More queries at once than a few for each thread finish no sooner, so the rest wait in a [`Queue`]. A query
//! that runs for long moves to a second set of places, so that it does not keep short ones out.

use std::pin::Pin;
use std::time::Duration;

use hexad_model::{Error, Result};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::queue::Queue;

const PLACES_PER_THREAD: usize = 4;
const PLACES_MIN: usize = 16;
const LONG_PLACES: usize = 64;
const LONG_AFTER: Duration = Duration::from_millis(150);
const WAIT_MAX: Duration = Duration::from_millis(600);
const WAITING_MAX: usize = 1_024;

pub(super) struct Admission {
    short: Queue,
    long: Semaphore,
}

/// How many queries are worth running at once.
pub(super) fn places(threads: usize) -> usize {
    (threads * PLACES_PER_THREAD).max(PLACES_MIN)
}

impl Admission {
    pub fn new(threads: usize) -> Self {
        Self { short: Queue::new(places(threads), WAITING_MAX, WAIT_MAX), long: Semaphore::new(LONG_PLACES) }
    }

    pub async fn run<T>(
        &self,
        client: &str,
        mut query: Pin<Box<impl Future<Output = Result<T>>>>,
    ) -> Result<T> {
        let refusal = || Error::Overloaded("too many queries are waiting on this node".into());
        let place = self.short.enter(client).await.ok_or_else(refusal)?;
        if let Ok(outcome) = timeout(LONG_AFTER, &mut query).await {
            return outcome;
        }
        tokio::select! {
            biased;
            outcome = &mut query => outcome,
            _long_place = self.long.acquire() => {
                drop(place);
                query.await
            }
        }
    }
}
