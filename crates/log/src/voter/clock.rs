//! The log's time, by which idempotency keys expire. It may fall behind real time, but must not run ahead of it.
//!
//! So it is never read from a clock, which may jump. The leader adds one [`TICK`] for each tick that it lives through,
//! and never makes up for those that it missed. Its ticks may still come too fast, so it counts one only when a majority
//! of the voters has lived through about as many. Any lead that it were allowed, it could gain again at each election.
//! The counts begin again with each step of ten seconds, so that reports do not pile up to be spent later.

use std::collections::BTreeMap;

use hexad_model::NodeId;

use super::messages::TimePassed;
use super::{TICK, Voter};
use crate::state::majority;
use crate::storage::node_id;

const STEP_TICKS: u64 = 200;
/// A follower tells its leader each time that so many of its own ticks have passed.
const REPORT_TICKS: u64 = 4;
/// A majority may be this many reports behind, so that a follower whose clock agrees never holds the time back. A step
/// then takes at least 96% of its length, which the life of a key allows for.
const REPORTS_BEHIND_MAX: u64 = 1;

pub(super) struct Clock {
    time_ms: u64,
    /// The leader's ticks, and each follower's reports, in the present step.
    ticks: u64,
    reports: BTreeMap<NodeId, u64>,
}

impl Clock {
    pub fn starting_at(time_ms: u64) -> Self {
        Self { time_ms, ticks: 0, reports: BTreeMap::new() }
    }

    pub fn time_ms(&self) -> u64 {
        self.time_ms
    }

    pub fn note_report(&mut self, follower: NodeId) {
        *self.reports.entry(follower).or_default() += 1;
    }

    fn tick(&mut self, voters: &[NodeId]) {
        let reports_min = (self.ticks / REPORT_TICKS).saturating_sub(REPORTS_BEHIND_MAX);
        let agrees = |voter: &&NodeId| self.reports.get(voter) >= Some(&reports_min);
        // The leader sends itself no reports.
        if reports_min > 0 && voters.iter().filter(agrees).count() + 1 < majority(voters.len()) {
            return;
        }
        if self.ticks == STEP_TICKS {
            self.ticks = 0;
            self.reports.clear();
        }
        self.ticks += 1;
        self.time_ms += TICK.as_millis() as u64;
    }
}

impl Voter {
    pub(super) fn tick_clock(&mut self) {
        let voters = self.raft_voters();
        if let Some(leader) = &mut self.leader {
            leader.clock.tick(&voters);
        } else if let Some(leader) = node_id(self.raw.raft.leader_id).filter(|_| !self.is_leader())
            && self.ticks.is_multiple_of(REPORT_TICKS)
        {
            self.shared.env.net.send(leader, TimePassed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The log's time after a real minute, in which the leader's clock runs `speed` times as fast as it should.
    fn time_after_a_minute_ms(speed: u64) -> u64 {
        let mut clock = Clock::starting_at(0);
        for tick in 0..60_000 / TICK.as_millis() as u64 {
            (0..speed).for_each(|_| clock.tick(&[1, 2, 3]));
            if tick.is_multiple_of(REPORT_TICKS) {
                clock.note_report(2);
            }
        }
        clock.time_ms()
    }

    #[test]
    fn a_leader_whose_clock_runs_fast_keeps_pace_with_a_majority() {
        assert_eq!(time_after_a_minute_ms(1), 60_000);
        assert_eq!(time_after_a_minute_ms(100), 61_600);
    }

    #[test]
    fn a_leader_whose_clock_runs_fast_gains_no_step_by_being_elected() {
        let mut clock = Clock::starting_at(0);
        (0..1000).for_each(|_| clock.tick(&[1, 2, 3]));
        assert_eq!(clock.time_ms(), 400);
        clock.note_report(2);
        (0..1000).for_each(|_| clock.tick(&[1, 2, 3]));
        assert_eq!(clock.time_ms(), 600);
    }
}
