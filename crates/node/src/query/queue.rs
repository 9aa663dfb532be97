//! A queue that refuses on arrival.
//!
//! Whoever waits here holds nothing. A client whose wait would be too long is told so at once, before it has
//! waited at all. The wait is reckoned for that client's own line, so a flood gets only itself refused.

use std::time::Duration;

use hexad_runtime::{ClientKey, FairQueue, Place};
use tokio::time::timeout;

pub(super) struct Queue {
    places: FairQueue,
    waiting_max: usize,
    wait_max: Duration,
}

impl Queue {
    pub fn new(places: usize, waiting_max: usize, wait_max: Duration) -> Self {
        Self { places: FairQueue::new(places), waiting_max, wait_max }
    }

    /// `None` if the client is refused. That comes late only if the queue has slowed to half its pace.
    pub async fn enter(&self, client: &str) -> Option<Place> {
        let client = ClientKey::of(client);
        let (ahead, expected_wait) = self.places.ahead_of(client);
        if ahead >= self.waiting_max || expected_wait > self.wait_max {
            return None;
        }
        timeout(2 * self.wait_max, self.places.enter(client, 0)).await.ok()
    }
}
