//! Two clients that try the promises about time: that `timeout` bounds a request, and that a key lasts ten minutes.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use rand::prelude::*;

use super::User;
use crate::history::{Call, Change, Deadline, Event, Failure};
use crate::question::Question;

/// How long after its `timeout` a request is given up.
const OVERTIME_MAX: Duration = Duration::from_secs(30);
const PULSE_EVERY: Duration = Duration::from_millis(100);
const PULSE_TIMEOUT: Duration = Duration::from_millis(500);
const NOTE_EVERY: Duration = Duration::from_secs(1);
const RESEND_AFTER: Duration = Duration::from_secs(590);
pub(super) const RUN_MIN: Duration = Duration::from_secs(620);

impl User<'_> {
    /// The other clients hang up soon after their timeouts. This one waits, and meanwhile takes the node's pulse,
    /// since a node that is frozen or dead can keep to nothing.
    pub(super) fn time_timeouts(&mut self) {
        let (client, pulse) = (self.all.client().with_grace(OVERTIME_MAX), self.all.client());
        while self.goes_on() {
            let (to, recorder) = (self.choose_node(), self.all.recorder);
            let timeout = Duration::from_millis(self.random.random_range(5..700));
            let (change, question) = match self.random.random_range(0..20) {
                0 => (None, Question::Explosion),
                1..8 => {
                    (Some(Change::Draw { ticket: self.all.serial.fetch_add(1, Relaxed) }), Question::Tally)
                }
                _ => (None, self.small_question()),
            };
            let keyed = self.random.random();
            // This leaves a connection open. A node cannot count the time that it takes to make one.
            if client.get(&to, "/health", OVERTIME_MAX).is_none() {
                continue;
            }
            let deadline = thread::scope(|scope| {
                let request = scope.spawn(|| {
                    let start_us = recorder.now_us();
                    let failure = match change {
                        Some(change) => client.write(&to, change, keyed, timeout).err(),
                        None => client.read(&to, question, false, timeout).err(),
                    };
                    (Call { node: to.node, start_us, end_us: recorder.now_us() }, failure)
                });
                let mut had_pulse = true;
                while !request.is_finished() {
                    had_pulse = had_pulse && pulse.get(&to, "/health", PULSE_TIMEOUT).is_some();
                    sleep(PULSE_EVERY);
                }
                let (call, failure) = request.join().expect("clients do not panic");
                let timed_out = matches!(failure, Some(Failure::Status { code: 504, .. }));
                Deadline { call, timeout_us: timeout.as_micros() as u64, had_pulse, timed_out }
            });
            recorder.add(&Event::Deadline(deadline));
        }
    }

    /// Sends each note once more, just before its key may be forgotten.
    pub(super) fn resend_late(&mut self) {
        let mut sent = VecDeque::new();
        while self.goes_on() {
            let change = Change::Note { serial: self.all.serial.fetch_add(1, Relaxed) };
            let sent_at = Instant::now();
            sent.extend(self.send(change, true).ok().map(|_| (change, sent_at)));
            while let Some((old, _)) = sent.pop_front_if(|(_, sent_at)| sent_at.elapsed() > RESEND_AFTER) {
                self.send(old, true).ok();
            }
            sleep(NOTE_EVERY);
        }
    }
}
