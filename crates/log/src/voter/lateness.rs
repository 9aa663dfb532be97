//! A leader whose process hardly gets to run passes the lead on.
//!
//! Its heartbeats still arrive in time, so no follower would stand, but every read and write waits for it several times.
//! Each voter therefore measures how late its timers fire, which is also how long a message waits for it. Only the contrast
//! with another voter counts, since a new leader is no help if all are as busy.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hexad_model::{Format, NodeId};
use hexad_runtime::{Message, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{Handle, Input, TICK};
use crate::client::Shared;

/// The mean is mostly that of this many timers, or of the last second and a half.
const SAMPLES_AVERAGED: u32 = 32;
/// A single freeze counts for no more than this.
const SAMPLE_MAX: Duration = TICK;
/// An idle process is late by 1 ms, which is the timers' grain. One that runs for 2 ms in every 40 is late by 19.
const LATE: Duration = Duration::from_millis(6);
/// The leader must be this many times as late as its successor.
const CONTRAST: u32 = 4;
/// How often a leader that is late looks for one, and how long it waits for answers.
const LOOK_INTERVAL: Duration = Duration::from_millis(250);

/// Asks a voter how late its timers are.
#[derive(Serialize, Deserialize)]
struct AskLateness;

impl Message for AskLateness {
    const NAME: &'static str = "log.lateness";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const SINCE: Format = Format::V14;
    type Reply = Duration;
}

pub(super) fn serve(shared: &Arc<Shared>) {
    let node = shared.clone();
    shared.env.net.handle(move |_, AskLateness| std::future::ready(Ok(*node.lateness.lock())));
}

pub(super) async fn measure(shared: Arc<Shared>) {
    // Regular timers would fall into step with a process that is stopped regularly, and then all be punctual.
    for millis in [29, 47, 71, 37, 61, 53].into_iter().cycle() {
        let due = Instant::now() + Duration::from_millis(millis);
        sleep_until(due).await;
        let mut mean = shared.lateness.lock();
        *mean = (*mean * (SAMPLES_AVERAGED - 1) + due.elapsed().min(SAMPLE_MAX)) / SAMPLES_AVERAGED;
    }
}

pub(super) async fn seek_successors(shared: Arc<Shared>, mut voter: Handle) {
    while voter.view.wait_for(|view| view.leads.is_some()).await.is_ok() {
        sleep(LOOK_INTERVAL).await;
        let own = *shared.lateness.lock();
        if own < LATE || shared.env.net.format().get() < AskLateness::SINCE {
            continue;
        }
        let ask = async |node: NodeId| {
            let theirs = timeout(LOOK_INTERVAL, shared.env.net.call(node, AskLateness)).await.ok()?.ok()?;
            (theirs * CONTRAST <= own).then_some(node)
        };
        let punctual = Vec::from_iter(
            join_all(shared.layouts.voters().into_iter().map(ask)).await.into_iter().flatten(),
        );
        if !punctual.is_empty() {
            tracing::warn!(
                "this process waits {own:.0?} for a core, so it offers the lead to nodes {punctual:?}"
            );
            let _ = voter.inputs.send(Input::HandOver(punctual)).await;
        }
    }
}
