//! Calls that are made together, and of which the caller needs every reply.
//!
//! They are the best measure of each other: they have about the same work, and leave one node at one moment. So once most
//! have been answered the others are late, however long such calls usually take. While most are still out, none is.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hexad_scheduler::tuning::{PATIENCE_MIN, STRAGGLER_PARTS};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep_until};

pub(crate) struct Wave {
    began: Instant,
    calls: usize,
    answered: AtomicUsize,
    /// After how long a call is late. It is set when only the stragglers are left.
    patience: SetOnce<Duration>,
}

impl Wave {
    /// `None` if the calls are too few to say anything of each other.
    pub fn of(calls: usize) -> Option<Arc<Self>> {
        let new = || Self { began: Instant::now(), calls, answered: 0.into(), patience: SetOnce::new() };
        (calls >= STRAGGLER_PARTS).then(|| Arc::new(new()))
    }

    pub fn note_answer(&self) {
        if self.answered.fetch_add(1, Relaxed) + 1 == self.calls - self.calls / STRAGGLER_PARTS {
            // By then the rest would have come too, if they were only queued behind the others.
            let patience = self.began.elapsed() * STRAGGLER_PARTS as u32 / (STRAGGLER_PARTS as u32 - 1);
            let _ = self.patience.set(patience.max(PATIENCE_MIN));
        }
    }

    /// Whether a call that is slow is so together with most of the others.
    pub fn is_mostly_out(&self) -> bool {
        2 * self.answered.load(Relaxed) < self.calls
    }
}

/// Completes once a call that `began` then has fallen behind its `wave`.
pub(super) async fn falls_behind(wave: Option<&Wave>, began: Instant) {
    match wave {
        Some(wave) => sleep_until(began + *wave.patience.wait().await).await,
        None => pending().await,
    }
}
