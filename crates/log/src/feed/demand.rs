//! Feeding a replica that nobody reads in fewer ticks.
//!
//! Every round of commits wakes every replica, and in a large cluster that is most of what writes cost. Only readers need
//! them so promptly. So a relay's replica that has had none lately rests between two fetches, and the first reader ends
//! that at the price of a round trip to the relay.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// A write's look-ups are this much older, which is well within the leader's memory of new terms.
const REST: Duration = Duration::from_millis(250);
const UNREAD_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Demand {
    was_read: AtomicBool,
    read_at: Mutex<Option<Instant>>,
    ends_rest: Notify,
}

impl Demand {
    pub fn note_reader(&self) {
        // Read first, or every query would write to one cache line.
        if !self.was_read.load(Relaxed) && !self.was_read.swap(true, Relaxed) {
            self.ends_rest.notify_waiters();
        }
    }

    /// Waits until a feed may fetch again that got a tick at `fed_at`. True if it has rested, and no reader has ended that.
    pub(super) async fn rest(&self, fed_at: Instant, before_rest: impl FnOnce()) -> bool {
        let reader = self.ends_rest.notified();
        if !self.is_unread() {
            return false;
        }
        before_rest();
        timeout_at(fed_at + REST, reader).await.is_err()
    }

    fn is_unread(&self) -> bool {
        let mut read_at = self.read_at.lock();
        if self.was_read.swap(false, Relaxed) {
            *read_at = Some(Instant::now());
        }
        read_at.is_none_or(|at| at.elapsed() > UNREAD_AFTER)
    }
}
