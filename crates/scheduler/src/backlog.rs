//! The turns that queries take after they have waited out an outage of the commit log.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use crate::tuning::{BACKLOG_WAITERS_PER_CORE, QUEUE_DELAY_MAX, TURN_WAIT_MAX};

pub(crate) struct Backlog {
    /// One permit for each core.
    turns: Semaphore,
    /// Each query holds a clone while it waits for a turn.
    waiters: Arc<()>,
    waiters_max: usize,
    released_at: Mutex<Option<Instant>>,
    overflowed_at: Mutex<Option<Instant>>,
}

impl Backlog {
    pub fn new(cores: usize) -> Self {
        Self {
            turns: Semaphore::new(cores),
            waiters: Arc::default(),
            waiters_max: cores * BACKLOG_WAITERS_PER_CORE,
            released_at: Mutex::default(),
            overflowed_at: Mutex::default(),
        }
    }

    /// Notes that the log has let a query go, after so long that it was no mere election.
    pub fn note_release(&self) {
        *self.released_at.lock() = Some(Instant::now());
    }

    pub fn was_released_since(&self, time: Instant) -> bool {
        *self.released_at.lock() >= Some(time)
    }

    /// Whether turns have come so slowly, to so many queries, that the last of them would get none in time.
    pub fn has_overflowed_since(&self, time: Instant) -> bool {
        *self.overflowed_at.lock() >= Some(time)
    }

    /// A turn for a query that has only waited out an election. It says nothing of a backlog's size.
    pub async fn early_turn(&self) -> Option<SemaphorePermit<'_>> {
        self.turns.acquire().await.ok()
    }

    pub async fn turn(&self) -> Option<SemaphorePermit<'_>> {
        let (waiters, asked_at) = (self.waiters.clone(), Instant::now());
        let others = || Arc::strong_count(&waiters) - 2;
        let place = others() + 1;
        let turn = self.turns.acquire().await.ok();
        let (waited, behind) = (asked_at.elapsed(), others());
        let last_wait = waited * behind as u32 / place as u32;
        if waited > QUEUE_DELAY_MAX && behind > self.waiters_max && last_wait > TURN_WAIT_MAX {
            *self.overflowed_at.lock() = Some(Instant::now());
        }
        turn
    }
}
