//! One timer for all the connections that wait for a peer.
//!
//! A query on a large cluster uses dozens of connections once each. With timers of their own, each would be woken to
//! set its timer, and would wake the process again when that fired, long after the reply.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::{Tasks, ThreadPool};

/// A tick may come this part of a period early or late, to share a wake with another.
const SLACK_PARTS: u32 = 6;

pub(super) trait Watched: Send + Sync {
    /// Returns whether another tick is wanted.
    fn tick(&self) -> bool;
}

/// Ticks come from the threads that read the connection, so that a pool which is held up does not blame its peers.
pub(super) struct Tickers {
    control: Arc<Ticker>,
    ordinary: Arc<Ticker>,
}

impl Tickers {
    pub fn new(tasks: &Tasks, period: Duration) -> Self {
        let ticker = |pool| Arc::new(Ticker { tasks: tasks.in_pool(pool), period, queue: Mutex::default() });
        Self { control: ticker(ThreadPool::Control), ordinary: ticker(ThreadPool::Ordinary) }
    }

    pub fn of(&self, pool: ThreadPool) -> Arc<Ticker> {
        if pool == ThreadPool::Control { &self.control } else { &self.ordinary }.clone()
    }
}

pub(super) struct Ticker {
    tasks: Tasks,
    period: Duration,
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    /// In order of time, with at most one entry for each connection.
    due: VecDeque<(Instant, Weak<dyn Watched>)>,
    has_task: bool,
}

impl Ticker {
    /// Ticks `connection` once in each period, until it declines. Until then it must not be added again.
    pub fn add(self: &Arc<Self>, connection: Weak<dyn Watched>) {
        let mut queue = self.queue.lock();
        queue.due.push_back((Instant::now() + self.period, connection));
        if !std::mem::replace(&mut queue.has_task, true) {
            drop(queue);
            self.tasks.spawn_essential(self.clone().run()).detach();
        }
    }

    async fn run(self: Arc<Self>) {
        let (slack, mut earliest) = (self.period / SLACK_PARTS, Instant::now());
        while let Some(at) = self.next_time() {
            sleep_until(at.max(earliest)).await;
            let horizon = Instant::now() + slack;
            earliest = horizon + slack;
            let next = || self.queue.lock().due.pop_front_if(|(at, _)| *at <= horizon);
            while let Some((_, connection)) = next() {
                if connection.upgrade().is_some_and(|connection| connection.tick()) {
                    self.queue.lock().due.push_back((Instant::now() + self.period, connection));
                }
            }
        }
    }

    /// After `None` the task must end.
    fn next_time(&self) -> Option<Instant> {
        let mut queue = self.queue.lock();
        queue.has_task = !queue.due.is_empty();
        queue.due.front().map(|&(at, _)| at)
    }
}
