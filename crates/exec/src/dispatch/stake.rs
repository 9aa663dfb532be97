//! How much work an attempt may stake on a snapshot that is only a guess.

use std::collections::VecDeque;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use hexad_model::{Error, Result};
use parking_lot::Mutex;
use tokio::sync::{MutexGuard, Notify, SetOnce};

use super::direct::Calls;

/// From this chance on, an attempt runs as if its snapshot were certain.
const LIKELY: f64 = 0.75;
/// Otherwise it may start so many tasks, and up to so many more by its chance. Even a wrong guess then pays for a short query,
/// whose text it brings into the cache.
const TASKS_MIN: usize = 3;
const TASKS_BY_CHANCE: f64 = 16.0;
/// So many stages are kept for a [prefetch](super::prefetch). Their rows are not reserved.
const PLANNED_STAGES_MAX: usize = 4;
/// The cache would keep only a part of the text of more rows.
const TEXT_ROWS_MAX: usize = 256;

pub struct Stake {
    tasks_left: AtomicUsize,
    is_right: SetOnce<bool>,
    planned: Mutex<VecDeque<Calls>>,
    has_planned: Notify,
    /// Held while the attempt fetches the text of its answer.
    text: tokio::sync::Mutex<()>,
}

impl Stake {
    pub fn new(chance: f64) -> Self {
        let tasks =
            if chance >= LIKELY { usize::MAX } else { TASKS_MIN + (chance * TASKS_BY_CHANCE) as usize };
        Self {
            tasks_left: tasks.into(),
            is_right: SetOnce::new(),
            planned: Mutex::default(),
            has_planned: Notify::new(),
            text: Default::default(),
        }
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

    /// Leaves the `calls` of a stage for the attempt that follows, in case the guess is wrong.
    pub(super) fn note_planned(&self, calls: &Calls) {
        let mut planned = self.planned.lock();
        if self.is_won() {
            planned.clear();
        } else if planned.len() < PLANNED_STAGES_MAX {
            planned.push_back(calls.clone());
            self.has_planned.notify_one();
        }
    }

    /// Dropping the future loses none.
    pub(super) async fn next_planned(&self) -> Calls {
        loop {
            if let Some(calls) = self.planned.lock().pop_front() {
                return calls;
            }
            self.has_planned.notified().await;
        }
    }

    /// Waits until the text of so many `rows` may be fetched. The fetch must hold the guard, unless an attempt that it hedges does.
    pub(super) async fn cover_text(&self, rows: usize) -> Result<Option<MutexGuard<'_, ()>>> {
        if rows > TEXT_ROWS_MAX {
            self.won().await?;
        }
        Ok(self.text.try_lock().ok())
    }

    /// Waits until the text that a wrong guess is fetching has come into the cache.
    pub(super) async fn wait_for_text(&self) {
        drop(self.text.lock().await);
    }

    /// Waits until a stage of so many `tasks` may start. After a wrong guess none may.
    pub(super) async fn cover(&self, tasks: usize) -> Result<()> {
        let take = || self.tasks_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(tasks)).is_ok();
        if !self.is_right.initialized() && take() { Ok(()) } else { self.won().await }
    }
}
