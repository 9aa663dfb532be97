//! Asking several nodes in turn, without waiting long for any, and taking the first answer.
//!
//! How long is long follows from how quick answers have lately been. On busy machines all are slow, and asking
//! twice would only make them slower.

use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use hexad_model::{Error, NodeId};
use hexad_runtime::{Env, Health, Message, MovingAverage};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// A node has this many times the usual wait before the next is asked as well.
const USUAL_WAITS: u32 = 5;
const DELAY_MAX: Duration = Duration::from_millis(600);
/// The usual wait is an average over about this many answers.
const ANSWERS_AVERAGED: u32 = 32;

pub(super) struct Hedge {
    env: Env,
    health: Health,
    delay_min: Duration,
    usual_wait: Mutex<MovingAverage<ANSWERS_AVERAGED>>,
}

impl Hedge {
    pub fn new(env: &Env, health: &Health, delay_min: Duration) -> Self {
        Self { env: env.clone(), health: health.clone(), delay_min, usual_wait: Mutex::default() }
    }

    /// `work` is how long the request may take for its size. If no node answers, it gives every failure.
    pub async fn ask<M: Message + Clone>(
        &self,
        nodes: &[NodeId],
        request: M,
        work: Duration,
    ) -> Result<M::Reply, Vec<Error>> {
        let delay = (self.usual_wait.lock().get() * USUAL_WAITS).clamp(self.delay_min, DELAY_MAX) + work;
        let mut calls = FuturesUnordered::new();
        let mut untried = nodes.iter().copied();
        let (mut awaited, mut failures) = (Vec::new(), Vec::new());
        loop {
            if let Some(node) = untried.next() {
                let (call, asked_at) = (self.env.net.call(node, request.clone()), Instant::now());
                awaited.push(node);
                calls.push(async move { (node, call.await, asked_at.elapsed()) });
            }
            tokio::select! {
                biased;
                answer = calls.next() => match answer {
                    Some((node, Ok(reply), wait)) => {
                        let outrun = awaited.iter().take_while(|&&other| other != node);
                        outrun.for_each(|&other| self.health.report_failure(other));
                        self.usual_wait.lock().add(wait.min(DELAY_MAX));
                        return Ok(reply);
                    }
                    Some((_, Err(error @ Error::OverBudget(_)), _)) => return Err(vec![error]),
                    Some((node, Err(error), _)) => {
                        awaited.retain(|&other| other != node);
                        // That is a deputy's word about others.
                        if !matches!(error, Error::Unavailable(_)) {
                            self.health.report_failure(node);
                        }
                        failures.push(error);
                    }
                    None => return Err(failures),
                },
                () = sleep(delay), if untried.len() > 0 => {}
            }
        }
    }
}
