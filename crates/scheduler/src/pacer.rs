//! Holds the queries of [floods](crate::floods) at their entry node for as long as other clients wait for cores.
//!
//! Other clients pass a flood in our own queues, but not in the kernel's or on the connections. There they wait behind
//! every query of the flood that is running. So the longer the others wait, the fewer of those may run, down to none. A
//! query that is held costs nothing, and is not lost: a client that is merely the main one is slowed for a moment.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hexad_runtime::{Env, Random};
use tokio::sync::{Mutex, Notify, Semaphore};
use tokio::time::timeout;

use crate::in_flight::InFlight;
use crate::tolerance::Tolerance;
use crate::tuning::{FLOOD_HARM_HALF_LIFE, FLOOD_HARM_MAX, FLOOD_TURNS_PER_CORE};
use crate::{Class, Scheduler};

/// A query that is held keeps its connection, of which a node has twice as many.
const BUDGET_BYTES_PER_PLACE: usize = 512 << 10;

pub(crate) struct Pacer {
    places: Semaphore,
    /// The queries that are held, all as one class, since they go in the order in which they came.
    held: InFlight,
    first_in_line: Mutex<()>,
    running: AtomicU32,
    ended: Notify,
    cores: u32,
    random: Random,
}

/// Counts a flood's query as running until it is dropped.
pub(crate) struct Running<'a>(&'a Pacer);

impl Pacer {
    pub fn new(env: &Env) -> Self {
        Self {
            places: Semaphore::new(env.memory.budget() / BUDGET_BYTES_PER_PLACE),
            held: InFlight::default(),
            first_in_line: Mutex::default(),
            running: 0.into(),
            ended: Notify::new(),
            cores: env.cpu.cores() as u32,
            random: env.random.clone(),
        }
    }

    /// For how long one more query would be held.
    pub fn expected_wait(&self) -> Duration {
        self.held.expected_wait(Class::default(), Duration::ZERO)
    }

    pub fn holds_any(&self) -> bool {
        self.held.has_any_of(Class::default().client)
    }

    /// Whether one more may run while other clients' short queries wait for `harm`. Until a flood has overloaded the node,
    /// it may always run enough to keep the cores busy.
    fn has_room(&self, harm: Duration, tolerance: &Tolerance) -> bool {
        let running = self.running.load(Relaxed);
        match tolerance.blames_surge() {
            true => harm * (running + self.cores) <= FLOOD_HARM_MAX * self.cores,
            false => harm <= FLOOD_HARM_MAX || running < FLOOD_TURNS_PER_CORE * self.cores,
        }
    }

    /// Waits until a flood's query may run. Gives `None` at once if the line is full.
    pub async fn wait(&self, scheduler: &Scheduler, tolerance: &Tolerance) -> Option<Running<'_>> {
        let _place = (self.places.try_acquire().ok()?, self.held.count(Class::default()));
        let _first = self.first_in_line.lock().await;
        while !self.has_room(scheduler.delay_beside_floods(), tolerance) {
            // At random, or all the nodes would let a query go at the same moment.
            let pause = self.random.duration(Duration::ZERO, FLOOD_HARM_HALF_LIFE / 4);
            let _ = timeout(pause, self.ended.notified()).await;
        }
        self.running.fetch_add(1, Relaxed);
        Some(Running(self))
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.0.running.fetch_sub(1, Relaxed);
        self.0.ended.notify_one();
    }
}
