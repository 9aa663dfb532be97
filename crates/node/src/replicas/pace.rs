//! A limit on the bytes that background work may move in a second.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

pub(super) struct Pace {
    bytes_per_second: u64,
    /// When the bytes that were spent so far will have been paid for.
    paid_until: Mutex<Instant>,
}

impl Pace {
    pub fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second: bytes_per_second.max(1), paid_until: Mutex::new(Instant::now()) }
    }

    /// Waits for as long as `bytes` take at this pace, after those of earlier callers.
    pub async fn spend(&self, bytes: u64) {
        sleep_until(self.book(bytes)).await;
    }

    /// As [`Pace::spend`], but the caller does the waiting, until the instant that is returned.
    pub fn book(&self, bytes: u64) -> Instant {
        let cost = Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64);
        let mut paid_until = self.paid_until.lock();
        *paid_until = (*paid_until).max(Instant::now()) + cost;
        *paid_until
    }
}
