//! Sends the workload over HTTP, and notes what came back and when. It judges nothing.

#![allow(clippy::disallowed_methods, reason = "this is a client: its tasks end with its own runtime")]

mod client;
mod connections;
mod identities;
mod nodes;
mod readers;
mod writers;

use std::time::{Duration, Instant};

pub use client::{Client, ClientArgs, QueryFailure};
pub use nodes::{NodeUse, sum_of, watch_nodes};
pub use readers::{Answer, Asked, Readers, Reading, Sampling};
pub use writers::{Growth, Pace, Writers, Written};

/// Before and after a run there are hundreds of requests, each of which may have to open a connection.
const UNTIMED_AT_ONCE: usize = 16;

/// The measured part of a run. Traffic begins earlier, to warm up.
#[derive(Debug, Clone, Copy)]
pub struct Window {
    pub warm_up_start: Instant,
    pub start: Instant,
    pub end: Instant,
}

impl Window {
    pub fn from_now(warm_up: Duration, duration: Duration) -> Window {
        Window::beginning_at(Instant::now(), warm_up, duration)
    }

    pub fn beginning_at(warm_up_start: Instant, warm_up: Duration, duration: Duration) -> Window {
        Window { warm_up_start, start: warm_up_start + warm_up, end: warm_up_start + warm_up + duration }
    }

    /// When it began, by this machine's clock. It must have begun.
    pub fn start_unix_s(&self) -> f64 {
        std::time::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(self.start.elapsed()).as_secs_f64()
    }

    /// Negative during the warm-up.
    pub fn seconds_into(&self, instant: Instant) -> f64 {
        (instant - self.warm_up_start).as_secs_f64() - (self.start - self.warm_up_start).as_secs_f64()
    }
}

fn milliseconds_since(instant: Instant) -> f64 {
    instant.elapsed().as_secs_f64() * 1000.0
}
