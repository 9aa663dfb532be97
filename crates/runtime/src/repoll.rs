//! Polling a task again at once if it is woken while it runs.
//!
//! Tokio takes such a wake for a yield, and wakes a sleeping thread to steal the task. But most come from plumbing within
//! the task: a request's body that hyper hands to its handler, or a `FuturesUnordered` that has polled each of its
//! futures. Another poll costs far less than another thread's wake (journal/thin-shell.md).
//!
//! `tokio::task::yield_now` and tokio's own budget wake a task only after its poll, and so still make it give way.

use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::AcqRel;
use std::task::{Context, Poll, Wake, Waker};

/// A task that keeps waking itself gives way after this many polls.
const POLLS_MAX: usize = 3;

const POLLING: u8 = 1;
const WOKEN: u8 = 2;

/// Stands between a task's future and its waker.
pub(crate) struct Repoller {
    gate: Arc<Gate>,
    waker: Waker,
}

struct Gate {
    flags: AtomicU8,
    task: Waker,
}

impl Wake for Gate {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.flags.fetch_or(WOKEN, AcqRel) & POLLING == 0 {
            self.task.wake_by_ref();
        }
    }
}

impl Repoller {
    pub fn new(task: Waker) -> Self {
        let gate = Arc::new(Gate { flags: AtomicU8::new(0), task });
        Self { waker: gate.clone().into(), gate }
    }

    pub fn poll<T>(&self, mut poll: impl FnMut(&mut Context<'_>) -> Poll<T>) -> Poll<T> {
        for _ in 0..POLLS_MAX {
            // A swap, so that this poll sees whatever was done before the wake that it clears.
            self.gate.flags.swap(POLLING, AcqRel);
            let outcome = poll(&mut Context::from_waker(&self.waker));
            if outcome.is_ready() || self.gate.flags.swap(0, AcqRel) & WOKEN == 0 {
                return outcome;
            }
        }
        self.gate.task.wake_by_ref();
        Poll::Pending
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::SeqCst;

    use super::*;

    #[derive(Default)]
    struct Wakes(AtomicU8);

    impl Wake for Wakes {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, SeqCst);
        }
    }

    #[test]
    fn every_wake_is_followed_by_a_poll_or_passed_on() {
        for (own_wakes, polls_due, passed_on) in [(0, 1, 0), (1, 2, 0), (100, POLLS_MAX, 1)] {
            let task = Arc::new(Wakes::default());
            let mut wakers = Vec::new();
            let _ = Repoller::new(task.clone().into()).poll(|context| {
                if wakers.len() < own_wakes {
                    context.waker().wake_by_ref();
                }
                wakers.push(context.waker().clone());
                Poll::<()>::Pending
            });
            assert_eq!((wakers.len(), task.0.load(SeqCst)), (polls_due, passed_on));
            wakers[0].wake_by_ref();
            assert_eq!(task.0.load(SeqCst), passed_on + 1);
        }
    }
}
