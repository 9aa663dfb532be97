//! Decides when a query may start on this node.
//!
//! More queries at once than the cores can serve finish no sooner. They only crowd each other out of memory,
//! and make the writes wait. So there are few places, and the rest wait in a [`Queue`], or are refused.
//!
//! But a query that waits for far shards takes none of this node's time. So a query soon gives its place to the
//! next, and goes on in one of many more, unless the node is *busy*. That shows in timers, which then fire late.
//! It needs no knowledge of the machine, or of whom the node shares it with.

use std::pin::Pin;
use std::time::Duration;

use hexad_model::{Error, Result};
use hexad_runtime::{ClientKey, MovingAverage};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until};

use super::queue::Queue;

/// With more places the cores idle less, so a node has as many within this range as it has memory for.
const FIRST_PLACES_PER_THREAD: (usize, usize) = (2, 4);
const FIRST_PLACE_BYTES: usize = 6 << 20;
const FURTHER_PLACES: usize = 80;
/// How often a query in a first place looks whether it may give it up.
const LOOK_INTERVAL: Duration = Duration::from_millis(10);
/// Timers have steps of a millisecond, so they are that late on an idle node.
const LATENESS_MAX: Duration = Duration::from_millis(3);
const LOOKS_AVERAGED: u32 = 16;
/// After this long it gives its place up even on a busy node, so that long queries do not keep short ones out.
const FIRST_PLACE_TIME_MAX: Duration = Duration::from_millis(500);

pub(super) struct Admission {
    first: Queue,
    further: Semaphore,
    usual_lateness: Mutex<MovingAverage<LOOKS_AVERAGED>>,
}

impl Admission {
    pub fn new(threads: usize, query_bytes: usize) -> Self {
        let (least, most) = FIRST_PLACES_PER_THREAD;
        let places = (query_bytes / FIRST_PLACE_BYTES).clamp(threads.max(2) * least, threads.max(4) * most);
        Self {
            first: Queue::new(places),
            further: Semaphore::new(FURTHER_PLACES),
            usual_lateness: Mutex::default(),
        }
    }

    pub async fn run<T>(
        &self,
        client: ClientKey,
        age: Duration,
        mut query: Pin<Box<impl Future<Output = Result<T>>>>,
    ) -> Result<T> {
        let refusal = || Error::Overloaded("too many queries are waiting on this node".into());
        let first_place = self.first.enter(client, age).await.ok_or_else(refusal)?;
        tokio::select! {
            biased;
            outcome = &mut query => outcome,
            _further_place = self.move_on() => {
                drop(first_place);
                query.await
            }
        }
    }

    async fn move_on(&self) -> Option<SemaphorePermit<'_>> {
        let latest = Instant::now() + FIRST_PLACE_TIME_MAX;
        while self.is_busy().await && Instant::now() < latest {}
        self.further.acquire().await.ok()
    }

    async fn is_busy(&self) -> bool {
        let due = Instant::now() + LOOK_INTERVAL;
        sleep_until(due).await;
        let mut usual = self.usual_lateness.lock();
        usual.add(due.elapsed().min(2 * LOOK_INTERVAL));
        usual.get() > LATENESS_MAX
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{advance, sleep};

    use super::*;

    /// How many queries have started 400 ms after a flood of slow ones, if the node runs once in each `gap`.
    async fn started_with(gap: Duration) -> usize {
        let (admission, started) = (Admission::new(2, 0), Mutex::new(0));
        let query = async || {
            *started.lock() += 1;
            sleep(Duration::from_secs(10)).await;
            Ok(())
        };
        let mut flood = Box::pin(join_all(
            (0..30).map(|_| admission.run(ClientKey::default(), Duration::ZERO, Box::pin(query()))),
        ));
        for _ in 0..400 / gap.as_millis() {
            assert!(futures::poll!(&mut flood).is_pending());
            advance(gap).await;
        }
        *started.lock()
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_only_waits_starts_more_queries_and_a_busy_one_does_not() {
        assert_eq!(started_with(Duration::from_millis(1)).await, 30);
        assert!(started_with(Duration::from_millis(40)).await <= 8);
    }
}
