//! Decides when a query may start.
//!
//! More queries at once than a few for each thread finish no sooner, so the rest wait here, where they hold
//! no memory and can still be refused cheaply. A query that runs for long moves to a second set of places, so
//! that it does not keep short ones out. While others wait, one client gets no more than its share of the queue.

use std::pin::Pin;
use std::time::Duration;

use hexad_model::{Error, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

const PLACES_PER_THREAD: usize = 4;
const PLACES_MIN: usize = 16;
const LONG_PLACES: usize = 64;
const LONG_AFTER: Duration = Duration::from_millis(150);
const WAIT_MAX: Duration = Duration::from_millis(600);
const WAITING_MAX: usize = 1_024;

pub(super) struct Admission {
    short: Semaphore,
    long: Semaphore,
    /// By client.
    waiting: Mutex<FxHashMap<String, usize>>,
}

struct Waiting<'a> {
    admission: &'a Admission,
    client: &'a str,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let mut waiting = self.admission.waiting.lock();
        match waiting.get_mut(self.client) {
            Some(count) if *count > 1 => *count -= 1,
            _ => drop(waiting.remove(self.client)),
        }
    }
}

impl Admission {
    pub fn new(threads: usize) -> Self {
        let places = (threads * PLACES_PER_THREAD).max(PLACES_MIN);
        Self { short: Semaphore::new(places), long: Semaphore::new(LONG_PLACES), waiting: Mutex::default() }
    }

    pub async fn run<T>(
        &self,
        client: &str,
        mut query: Pin<Box<impl Future<Output = Result<T>>>>,
    ) -> Result<T> {
        let place = self.enter(client).await?;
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

    async fn enter(&self, client: &str) -> Result<SemaphorePermit<'_>> {
        if let Ok(place) = self.short.try_acquire() {
            return Ok(place);
        }
        let overloaded = || Error::Overloaded("too many queries are waiting on this node".into());
        let _waiting = {
            let mut waiting = self.waiting.lock();
            if waiting.get(client).is_some_and(|count| *count >= WAITING_MAX / waiting.len()) {
                return Err(overloaded());
            }
            *waiting.entry(client.to_owned()).or_default() += 1;
            Waiting { admission: self, client }
        };
        timeout(WAIT_MAX, self.short.acquire()).await.ok().and_then(Result::ok).ok_or_else(overloaded)
    }
}
