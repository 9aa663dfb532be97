//! When a leader may tell a client that its data is safe.
//!
//! Raft's majority is not enough, since a zone may vote while it lacks data that its entries build on. So a write or
//! a load is acknowledged only once, in each of two [whole](crate::state::Zones) zones, a voter has synced it in a log
//! that reaches back to the zone's base. Either zone could then recover it alone.
//!
//! Nor is it enough that they have the entry. A deposed leader's last entries look just the same, and their clients may
//! have been refused, so a recovery keeps only what it knows to be committed. A voter therefore counts only for the
//! commits that it has also *noted* on its disk, which takes a second round. For the same reason a commit is *readable*,
//! and any record is answered, only once a majority has noted it: no recovery from most voters takes back what was seen.
//!
//! While there are no two such zones, writes are held unproposed, and after a while refused. Elections, reads and all
//! other records need only Raft's majority, so repair never waits for this.

use std::collections::BTreeMap;
use std::time::Duration;

use hexad_model::{Commit, Error, Member, Result};
use tokio::time::Instant;

use super::Voter;
use super::messages::AppendReply;
use crate::loads::LoadRecord;
use crate::record::Record;
use crate::state::{State, majority, zones_needed};
use crate::storage::{Room, raft_id};

/// How long writes are held for want of a second zone, before they are refused at once.
const SHORTAGE_PATIENCE: Duration = Duration::from_secs(20);
/// A voter that has not been heard from for this long is not expected to sync a new write.
pub(super) const SILENCE_MAX: Duration = Duration::from_secs(1);

/// What a voter said of its log in its latest message.
#[derive(Clone, Copy)]
pub(super) struct Heard {
    pub process_id: u32,
    /// Its log has the entries after this one.
    pub trimmed_through: Commit,
    /// Its disk says that its entries up to this one are committed.
    pub noted_commit: Commit,
    pub room: Room,
    pub at: Instant,
}

/// Whether the answer to `record` could say that data is safe.
pub(super) fn needs_two_zones(record: &Record, state: &State) -> bool {
    match record {
        Record::Load(LoadRecord::Step(load, _) | LoadRecord::Describe(load, _))
            if state.loads.has_committed(*load) =>
        {
            true
        }
        // A key that is found is answered like the write that it came with.
        Record::LookUpKey { .. } => true,
        _ => record.adds_data(),
    }
}

impl Voter {
    pub(super) fn heard_from(&self, voter: &Member) -> Option<Heard> {
        if voter.id != self.shared.env.node {
            return self.heard.get(&raft_id(voter.id)).copied();
        }
        let process_id = self.shared.incarnations.own().process_id;
        let (trimmed_through, noted_commit) = (self.store.trimmed_through(), self.syncs.noted_commit());
        Some(Heard { process_id, trimmed_through, noted_commit, room: self.syncs.room(), at: Instant::now() })
    }

    /// The last commit that `voter` has synced, and noted as committed.
    fn noted_by(&self, voter: &Member) -> Commit {
        // Raft forgets what a voter had synced as soon as it is known to have restarted.
        let synced = self.raw.raft.prs().get(raft_id(voter.id)).map_or(0, |progress| progress.matched);
        self.heard_from(voter).map_or(0, |heard| heard.noted_commit.min(synced))
    }

    /// Lets clients see what a majority has noted.
    pub(super) fn raise_readable(&mut self) {
        let (Some(state), Some(_)) = (&self.state, &self.leader) else { return };
        let voters = || state.layout.placement.voters();
        let noted = nth_highest(voters().map(|voter| self.noted_by(voter)), majority(voters().count()));
        let readable = noted.min(self.applied);
        self.leader.iter_mut().for_each(|leader| leader.readable = leader.readable.max(readable));
    }

    /// Whether the entries that `voter` syncs are, with its zone's replicas, enough for a recovery.
    fn could_recover_zone(&self, state: &State, voter: &Member, heard: Heard) -> bool {
        // A restarted voter's own replicas may be old, and are marked only by the entry that names its process.
        let is_known = state.zones.node(voter.id).is_some_and(|it| it.process_id == Some(heard.process_id));
        let zone = state.zones.zone(&voter.zone);
        !self.shared.config.has_replicas
            || (is_known && zone.is_some_and(|zone| zone.is_whole() && heard.trimmed_through <= zone.base))
    }

    /// The last commit that each zone could recover alone. Zones that could recover none are left out.
    pub(super) fn recoverable<'a>(&self, state: &'a State) -> BTreeMap<&'a str, Commit> {
        let mut zones: BTreeMap<&str, Commit> = BTreeMap::new();
        for voter in state.layout.placement.voters() {
            let noted = self.noted_by(voter);
            if self.heard_from(voter).is_some_and(|heard| self.could_recover_zone(state, voter, heard))
                && state.zones.zone(&voter.zone).is_some_and(|zone| noted >= zone.cleared_at)
            {
                let through = zones.entry(&voter.zone).or_default();
                *through = noted.max(*through);
            }
        }
        zones
    }

    /// The last commit that may be acknowledged to a client.
    pub(super) fn acknowledged(&self) -> Commit {
        let (Some(state), Some(leader)) = (&self.state, &self.leader) else { return 0 };
        nth_highest(self.recoverable(state).into_values(), zones_needed(&state.layout.placement))
            .min(leader.readable)
    }

    /// The zones in which a new write would be recoverable as soon as their voters have synced it.
    pub(super) fn available_zones<'a>(&self, state: &'a State) -> Vec<&'a str> {
        let is_available = |voter: &&Member| {
            self.heard_from(voter).is_some_and(|heard| {
                heard.at.elapsed() < SILENCE_MAX && self.could_recover_zone(state, voter, heard)
            })
        };
        let mut zones: Vec<&str> =
            state.layout.placement.voters().filter(is_available).map(|it| it.zone.as_str()).collect();
        zones.sort_unstable();
        zones.dedup();
        zones
    }

    /// Why a new write could not be acknowledged, if it could not.
    fn shortage(&self) -> Option<String> {
        let state = self.leader.as_ref()?.sequencer.state();
        let (placement, available) = (&state.layout.placement, self.available_zones(state));
        if available.len() >= zones_needed(placement) {
            return None;
        }
        let others = state.zones.iter().filter(|(name, _)| !available.contains(name));
        let reasons = others.map(|(name, zone)| {
            if !zone.is_whole() {
                format!("zone {name} {}", zone.describe_lack())
            } else if placement.voters().any(|voter| voter.zone == name) {
                format!("zone {name} has no voter that answers and is up to date")
            } else {
                format!("zone {name} has no vote")
            }
        });
        Some(format!(
            "the commit log takes a write only if two zones could each recover it, but {}. Start or retire the nodes \
             that are down, or wait for those that are copying",
            Vec::from_iter(reasons).join(", and ")
        ))
    }

    /// The answer to a record that [needs two zones](needs_two_zones), if it must not be proposed now.
    pub(super) fn hold_for_zones(&self) -> Result<Option<AppendReply>> {
        let Some(reason) = self.shortage() else { return Ok(None) };
        match self.leader.as_ref().and_then(|leader| leader.short_since) {
            Some(since) if since.elapsed() > SHORTAGE_PATIENCE => Err(Error::Unavailable(reason)),
            _ => Ok(Some(AppendReply::Held(reason))),
        }
    }

    /// Notes how long there have been too few zones.
    pub(super) fn watch_shortage(&mut self) {
        let is_short = self.shortage().is_some();
        let Some(leader) = &mut self.leader else { return };
        leader.short_since = is_short.then(|| leader.short_since.unwrap_or_else(Instant::now));
        // Their senders ask again. Left here, they would use up the room for records, which repair needs too.
        if leader.short_since.is_some_and(|since| since.elapsed() > SILENCE_MAX) {
            leader.awaiting_zones.clear();
        }
    }
}

/// The highest commit that `count` of `commits` have reached. Every commit has been reached by none.
pub(super) fn nth_highest(commits: impl Iterator<Item = Commit>, count: usize) -> Commit {
    let mut commits: Vec<Commit> = commits.collect();
    commits.sort_unstable();
    count.checked_sub(1).map_or(Commit::MAX, |skipped| commits.into_iter().nth_back(skipped).unwrap_or(0))
}
