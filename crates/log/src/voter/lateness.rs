//! A leader whose process hardly gets to run passes the lead on.
//!
//! Its heartbeats still arrive in time, so no follower would stand, but every read and write waits for it several times.
//! Each voter therefore measures how late its timers fire, which is also how long a message waits for it. Only the contrast
//! with another voter counts, since a new leader is no help if all are as busy.
//!
//! A virtual machine's host may take its cores for a third of the time, and most timers are still punctual. They cannot tell
//! that from bursts of work, which would follow the lead. But the kernel can, so the time that it counts as stolen is lateness too.
//!
//! Leading is work too, and a leader that is late for that reason would only pass its lateness on. So after each change of
//! leader the voters look at how much it has relieved the old one. The next must be well beyond that.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hexad_model::NodeId;
use hexad_runtime::{Message, StealMeter, TrafficClass};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{Handle, Input};
use crate::client::Shared;

/// Lateness is the median of this many timers, or of the last second and a half. A few stalls do not move it.
const SAMPLES: usize = 31;
/// An idle process is late by 1 ms, which is the timers' grain. One that runs for 2 ms in every 40 is late by 19.
const LATE: Duration = Duration::from_millis(6);
/// The host's share is read after this many timers, or each half second, and those of three seconds are kept.
const SAMPLES_PER_READING: usize = 10;
const READINGS: usize = 6;
/// A host takes the cores for about this long at a time, so one that takes an eighth makes a voter late (journal/a-stolen-leader.md).
const STOLEN_SPELL: Duration = Duration::from_millis(50);
/// The leader must be this many times as late as its successor.
const CONTRAST: u32 = 4;
/// How often a leader that is late looks for one, and how long it waits for answers.
const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// By now an old leader's lateness is that of a follower.
const RELIEVED_AFTER: Duration = Duration::from_secs(2);
/// A leader may be late by this many times the [`Relief`].
const RELIEF_MARGIN: u32 = 2;
const RELIEF_HALF_LIFE: Duration = Duration::from_secs(600);
/// One that has led punctually for this long, and is then late for as long without a break, gives way whatever the relief.
const PROOF_TIME: Duration = Duration::from_secs(10);

/// The voters read their hosts' shares at different moments. One figure would show a contrast whenever all shares change at once.
#[derive(Clone, Copy, Default)]
pub(crate) struct Lateness {
    /// With the least of the readings. A leader judges itself by this.
    lasting: Duration,
    /// With the greatest of their later half. It is what the others are told.
    recent: Duration,
}

/// By how much old leaders have lately become more punctual on losing the lead, and when that was seen.
#[derive(Default)]
struct Relief(Mutex<Option<(Duration, Instant)>>);

impl Relief {
    fn get(&self) -> Duration {
        let Some((relief, at)) = *self.0.lock() else { return Duration::ZERO };
        relief.mul_f64(0.5_f64.powf(at.elapsed().div_duration_f64(RELIEF_HALF_LIFE)))
    }

    fn note(&self, relief: Duration) {
        let greatest = relief.max(self.get());
        *self.0.lock() = Some((greatest, Instant::now()));
    }
}

/// Asks a voter how late its timers are.
#[derive(Serialize, Deserialize)]
struct AskLateness;

impl Message for AskLateness {
    const NAME: &'static str = "log.lateness";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Reply = Duration;
}

pub(super) fn serve(shared: &Arc<Shared>) {
    let node = shared.clone();
    shared.env.net.handle(move |_, AskLateness| std::future::ready(Ok(node.lateness.lock().recent)));
}

async fn ask(shared: &Shared, node: NodeId) -> Option<Duration> {
    timeout(LOOK_INTERVAL, shared.env.net.call(node, AskLateness)).await.ok()?.ok()
}

pub(super) async fn measure(shared: Arc<Shared>) {
    let mut samples = [Duration::ZERO; SAMPLES];
    let (mut steal, mut stolen) = (StealMeter::default(), [Duration::ZERO; READINGS]);
    // Regular timers would fall into step with a process that is stopped regularly, and then all be punctual.
    for (number, millis) in [29, 47, 71, 37, 61, 53].into_iter().cycle().enumerate() {
        let due = Instant::now() + Duration::from_millis(millis);
        sleep_until(due).await;
        samples[number % SAMPLES] = due.elapsed();
        if number.is_multiple_of(SAMPLES_PER_READING) {
            stolen.rotate_right(1);
            stolen[0] = STOLEN_SPELL.mul_f64(steal.read(&shared.env.cpu));
        }
        let mut sorted = samples;
        let of_timers = *sorted.select_nth_unstable(SAMPLES / 2).1;
        *shared.lateness.lock() = Lateness {
            lasting: stolen.into_iter().fold(Duration::MAX, Duration::min).max(of_timers),
            recent: stolen.into_iter().take(READINGS / 2).fold(of_timers, Duration::max),
        };
    }
}

pub(super) async fn seek_successors(shared: Arc<Shared>, voter: Handle) {
    let relief = Relief::default();
    tokio::join!(biased; watch_old_leaders(&shared, &relief), give_way_when_late(&shared, voter, &relief));
}

async fn watch_old_leaders(shared: &Shared, relief: &Relief) {
    loop {
        let led = shared.leader();
        shared.leader_after(led.map_or(0, |(_, term)| term)).await;
        let Some((old, _)) = led else { continue };
        let Some(before) = ask(shared, old).await else { continue };
        if before >= LATE / RELIEF_MARGIN {
            sleep(RELIEVED_AFTER).await;
            relief.note(before.saturating_sub(ask(shared, old).await.unwrap_or(before)));
        }
    }
}

async fn give_way_when_late(shared: &Shared, mut voter: Handle, relief: &Relief) {
    while voter.view.wait_for(|view| view.leads.is_some()).await.is_ok() {
        let (mut late_at, mut punctual_at, mut has_led_punctually) = (Instant::now(), Instant::now(), false);
        // Until then it is not known what has come of the last change.
        sleep(RELIEVED_AFTER + LOOK_INTERVAL).await;
        while voter.view.borrow().leads.is_some() {
            let own = shared.lateness.lock().lasting;
            *(if own < LATE { &mut punctual_at } else { &mut late_at }) = Instant::now();
            has_led_punctually |= late_at.elapsed() >= PROOF_TIME;
            let has_slowed = has_led_punctually && punctual_at.elapsed() >= PROOF_TIME;
            if has_slowed || own >= LATE.max(relief.get() * RELIEF_MARGIN) {
                offer_lead(shared, &voter, own).await;
            }
            sleep(LOOK_INTERVAL).await;
        }
    }
}

async fn offer_lead(shared: &Shared, voter: &Handle, own: Duration) {
    let if_punctual = async |node| (ask(shared, node).await? * CONTRAST <= own).then_some(node);
    let answers = join_all(shared.layouts.voters().into_iter().map(if_punctual)).await;
    let punctual = Vec::from_iter(answers.into_iter().flatten());
    // The answers are newer than `own`. If what slowed all the voters has ended meanwhile, this one is punctual too.
    if !punctual.is_empty() && shared.lateness.lock().lasting >= LATE {
        tracing::warn!(
            "this process waits {own:.0?} for a core, so it offers the lead to nodes {punctual:?}"
        );
        let _ = voter.inputs.send(Input::HandOver(punctual)).await;
    }
}
