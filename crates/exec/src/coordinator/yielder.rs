//! Makes the coordinator yield its thread while it walks a large plan.
//!
//! Many steps of the walk wait for nothing. A future that never returns to the executor cannot be timed out or
//! cancelled, and holds up every other task of its thread.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// An ordinary query takes fewer steps than this, and so never yields or reads the clock.
const FREE_STEPS: usize = 64;
const TIME_SLICE: Duration = Duration::from_millis(1);

/// The lock only makes it `Sync`.
#[derive(Default)]
pub(super) struct Yielder(Mutex<State>);

#[derive(Default)]
struct State {
    steps: usize,
    resumed_at: Option<Instant>,
}

impl Yielder {
    /// Counts one step of the walk, and yields if the time slice is used up.
    pub async fn step(&self) {
        self.steps(1).await;
    }

    /// As [`Yielder::step`], before work that is worth `count` steps.
    pub async fn steps(&self, count: usize) {
        let is_due = {
            let mut state = self.0.lock();
            state.steps += count;
            state.steps > FREE_STEPS && state.resumed_at.is_none_or(|at| at.elapsed() >= TIME_SLICE)
        };
        if is_due {
            tokio::task::yield_now().await;
            self.0.lock().resumed_at = Some(Instant::now());
        }
    }
}
