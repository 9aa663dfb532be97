//! How much work an attempt may stake on a snapshot that is only a guess.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use hexad_model::{Error, Result};
use tokio::sync::SetOnce;

/// From this chance on, an attempt runs as if its snapshot were certain.
const LIKELY: f64 = 0.75;
/// Otherwise it may start so many tasks, and up to so many more by its chance. Even a wrong guess then pays for a short query,
/// whose text it brings into the cache.
const TASKS_MIN: usize = 3;
const TASKS_BY_CHANCE: f64 = 16.0;

pub struct Stake {
    tasks_left: AtomicUsize,
    is_right: SetOnce<bool>,
}

impl Stake {
    pub fn new(chance: f64) -> Self {
        let tasks =
            if chance >= LIKELY { usize::MAX } else { TASKS_MIN + (chance * TASKS_BY_CHANCE) as usize };
        Self { tasks_left: tasks.into(), is_right: SetOnce::new() }
    }

    /// Only the first call counts.
    pub fn settle(&self, is_right: bool) {
        let _ = self.is_right.set(is_right);
    }

    pub fn is_won(&self) -> bool {
        self.is_right.get() == Some(&true)
    }

    /// Waits until it is settled, and fails if the guess was wrong.
    pub async fn won(&self) -> Result<()> {
        match self.is_right.wait().await {
            true => Ok(()),
            false => Err(Error::Internal("the guess of the snapshot was wrong".into())),
        }
    }

    /// Waits until a stage of so many `tasks` may start. After a wrong guess none may.
    pub(super) async fn cover(&self, tasks: usize) -> Result<()> {
        let take = || self.tasks_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(tasks)).is_ok();
        if !self.is_right.initialized() && take() { Ok(()) } else { self.won().await }
    }
}
