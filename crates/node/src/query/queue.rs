//! A queue that refuses on arrival, and keeps no backlog.
//!
//! Whoever waits here holds nothing. A client whose wait would be too long is told so at once, before it has
//! waited at all. The wait is reckoned for that client's own line, so a flood gets only itself refused.
//!
//! Time that a query has already lost counts, wherever it lost it. One that a short fault has held up goes ahead of
//! younger ones. But what piles up in a long outage is served only as far as that can be done at once: it is late
//! whatever we do, and would make every new query late as well. Lasting overload gets no longer a line than that.

use std::time::Duration;

use hexad_runtime::{ClientKey, FairQueue, Place};
use tokio::time::{Instant, timeout};

/// A query should have started by this age. An election takes less.
const AGE_MAX: Duration = Duration::from_secs(1);
/// However old it is, it may wait this long, or as long as a query takes.
const WAIT_MIN: Duration = Duration::from_millis(250);
/// A line that has stood for this long is not a burst, and a longer one would only make everybody late.
const BURST_MAX: Duration = Duration::from_millis(1_500);
const WAITING_MAX: usize = 1_024;

pub(super) struct Queue {
    places: FairQueue,
    made_at: Instant,
}

impl Queue {
    pub fn new(places: usize) -> Self {
        Self { places: FairQueue::new(places), made_at: Instant::now() }
    }

    pub fn grow_to(&self, places: usize) {
        self.places.grow_to(places);
    }

    /// `None` if the client is refused. That comes late if the queue has slowed, has yet to learn its pace, or
    /// has let older queries ahead.
    pub async fn enter(&self, client: ClientKey, age: Duration) -> Option<Place> {
        let rank = self.made_at.elapsed().saturating_sub(age).as_millis() as u64;
        let outlook = self.places.outlook(client, rank);
        let (time_left, wait_min) = (AGE_MAX.saturating_sub(age), WAIT_MIN.max(outlook.usual_hold));
        let wait_max = if outlook.has_stood > BURST_MAX { wait_min } else { time_left.max(wait_min) };
        if outlook.in_line >= WAITING_MAX || outlook.wait > wait_max {
            return None;
        }
        timeout(time_left.max(2 * wait_max), self.places.enter(client, rank)).await.ok()
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const HOLD: Duration = Duration::from_millis(10);

    /// One place, which has learnt how long it is held.
    async fn queue(hold: Duration) -> Queue {
        let queue = Queue::new(1);
        for _ in 0..200 {
            visit(&queue, Duration::ZERO, hold).await;
        }
        queue
    }

    /// How long it waited, if it was served.
    async fn visit(queue: &Queue, age: Duration, hold: Duration) -> Option<Duration> {
        let began = Instant::now();
        let _place = queue.enter(ClientKey::default(), age).await?;
        let waited = began.elapsed();
        sleep(hold).await;
        Some(waited)
    }

    #[tokio::test(start_paused = true)]
    async fn the_backlog_of_a_long_outage_does_not_hold_up_new_queries() {
        let queue = queue(HOLD).await;
        let backlog = join_all((0..500).map(|_| visit(&queue, 5 * AGE_MAX / 4, HOLD)));
        let (backlog, new) = tokio::join!(biased; backlog, visit(&queue, Duration::ZERO, HOLD));
        assert!((20..30).contains(&backlog.iter().flatten().count()));
        assert!(new.unwrap() < WAIT_MIN + 5 * HOLD);
    }

    #[tokio::test(start_paused = true)]
    async fn a_query_that_a_fault_held_up_goes_ahead_of_a_full_line() {
        let queue = queue(HOLD).await;
        let line = join_all((0..500).map(|_| visit(&queue, Duration::ZERO, HOLD)));
        let (line, retry) = tokio::join!(biased; line, visit(&queue, AGE_MAX, HOLD));
        assert!((90..110).contains(&line.iter().flatten().count()));
        assert!(retry.unwrap() < 2 * HOLD);
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_may_wait_but_lasting_overload_keeps_the_line_short() {
        let queue = queue(HOLD).await;
        let at_twice_its_pace = (0..1_000).map(async |turn| {
            sleep(HOLD / 2 * turn).await;
            visit(&queue, Duration::ZERO, HOLD).await
        });
        let waits = join_all(at_twice_its_pace).await;
        assert!(waits[..150].iter().all(Option::is_some));
        assert!(waits[700..].iter().flatten().all(|&wait| wait < WAIT_MIN + 5 * HOLD));
        assert!(waits[700..].iter().flatten().count() > 140, "it is never idle");
    }

    #[tokio::test(start_paused = true)]
    async fn where_every_query_is_slow_a_short_line_is_not_refused() {
        let (slow, queue) = (5 * AGE_MAX, queue(5 * AGE_MAX).await);
        let line = join_all((0..2).map(|_| visit(&queue, Duration::ZERO, slow))).await;
        assert!(line.iter().all(Option::is_some));
    }
}
