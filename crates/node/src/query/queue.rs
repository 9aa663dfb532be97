//! A fixed number of places, given out in order of arrival.
//!
//! Whoever waits here holds nothing, and can still be refused cheaply. While others wait, one client gets no
//! more than its share of the queue.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

pub(super) type Place = OwnedSemaphorePermit;

pub(super) struct Queue {
    places: Arc<Semaphore>,
    waiting_max: usize,
    wait_max: Duration,
    /// By client.
    waiting: Mutex<FxHashMap<String, usize>>,
}

struct Waiting<'a> {
    queue: &'a Queue,
    client: &'a str,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let mut waiting = self.queue.waiting.lock();
        match waiting.get_mut(self.client) {
            Some(count) if *count > 1 => *count -= 1,
            _ => drop(waiting.remove(self.client)),
        }
    }
}

impl Queue {
    pub fn new(places: usize, waiting_max: usize, wait_max: Duration) -> Self {
        Self { places: Arc::new(Semaphore::new(places)), waiting_max, wait_max, waiting: Mutex::default() }
    }

    /// `None` if the client is refused.
    pub async fn enter(&self, client: &str) -> Option<Place> {
        if let Ok(place) = self.places.clone().try_acquire_owned() {
            return Some(place);
        }
        let _waiting = {
            let mut waiting = self.waiting.lock();
            if waiting.get(client).is_some_and(|count| *count >= self.waiting_max / waiting.len()) {
                return None;
            }
            *waiting.entry(client.to_owned()).or_default() += 1;
            Waiting { queue: self, client }
        };
        timeout(self.wait_max, self.places.clone().acquire_owned()).await.ok()?.ok()
    }
}
