//! When a leader may tell a client that its data is safe.
//!
//! Raft's majority is not enough, since a zone may vote while it lacks data that its entries build on. So a write or
//! a load is acknowledged only once every shard, touched or not, is held by two zones. A zone *holds* a shard if it
//! [has](crate::state::Zones) it, and a voter of that same zone has synced the commit in a log that reaches back to the
//! zone's base. Whichever zone is then lost, the others can recover the commit between them.
//!
//! Nor is it enough that they have the entry. A deposed leader's last entries look just the same, and their clients may
//! have been refused, so a recovery keeps only what it knows to be committed. A voter therefore counts only for the
//! commits that it has also *noted* on its disk, which takes a second round. For the same reason a commit is *readable*,
//! and any record is answered, only once a majority has noted it: no recovery from most voters takes back what was seen.
//!
//! While some shard has no two such zones, writes are held unproposed, and after a while refused. Elections, reads and all
//! other records need only Raft's majority, so repair never waits for this.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use hexad_model::{Commit, Error, Member, Result};
use tokio::time::Instant;

use super::Voter;
use super::messages::AppendReply;
use crate::loads::LoadRecord;
use crate::record::Record;
use crate::state::{State, Zone, are_enough, majority};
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
        Record::LookUpKey { .. } | Record::WithdrawSendings(_) | Record::WithdrawReuses(_) => true,
        Record::Timeline(crate::TimelineChange::AddTag { .. }) => true,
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

    pub(super) fn noted_by_majority(&self) -> Commit {
        let Some(state) = &self.state else { return 0 };
        let voters = || state.layout.placement.voters();
        nth_highest(voters().map(|voter| self.noted_by(voter)), majority(voters().count()))
    }

    /// Lets clients see what a majority has noted.
    pub(super) fn raise_readable(&mut self) {
        if self.leader.is_none() {
            return;
        }
        let readable = self.noted_by_majority().min(self.applied);
        self.leader.iter_mut().for_each(|leader| leader.readable = leader.readable.max(readable));
    }

    /// The zone of `voter`, if the entries that it syncs are enough to recover the shards which that zone has.
    fn zone_served_by<'a>(&self, state: &'a State, voter: &Member) -> Option<&'a Zone> {
        let (heard, zone) = (self.heard_from(voter)?, state.zones.zone(&voter.zone)?);
        if !self.shared.config.has_replicas {
            return Some(Zone::WHOLE);
        }
        // A restarted voter's own replicas may be old, and are marked only by the entry that names its process.
        let is_known = state.zones.node(voter.id).is_some_and(|it| it.process_id == Some(heard.process_id));
        (is_known && heard.trimmed_through <= zone.base).then_some(zone)
    }

    /// The last commit to which each zone could bring the shards that it has. Zones that could reach none are left out.
    pub(super) fn recoverable<'a>(&self, state: &'a State) -> BTreeMap<&'a str, (&'a Zone, Commit)> {
        let mut zones = BTreeMap::new();
        for voter in state.layout.placement.voters() {
            let noted = self.noted_by(voter);
            if let Some(zone) = self.zone_served_by(state, voter).filter(|zone| noted >= zone.cleared_at) {
                let (_, through) = zones.entry(voter.zone.as_str()).or_insert((zone, noted));
                *through = noted.max(*through);
            }
        }
        zones
    }

    /// The last commit that may be acknowledged to a client.
    pub(super) fn acknowledged(&self) -> Commit {
        let (Some(state), Some(leader)) = (&self.state, &self.leader) else { return 0 };
        let mut by_progress = Vec::from_iter(self.recoverable(state).into_values());
        by_progress.sort_unstable_by_key(|&(_, through)| Reverse(through));
        let (mut by_progress, mut counted, mut commit) =
            (by_progress.into_iter(), Vec::new(), leader.readable);
        while !are_enough(&counted, &state.layout) {
            let Some((zone, through)) = by_progress.next() else { return 0 };
            counted.push(zone);
            commit = commit.min(through);
        }
        commit
    }

    /// The zones that would hold their shards at a new commit as soon as their voters have synced it.
    pub(super) fn available_zones<'a>(&self, state: &'a State) -> BTreeMap<&'a str, &'a Zone> {
        let answers =
            |voter: &&Member| self.heard_from(voter).is_some_and(|it| it.at.elapsed() < SILENCE_MAX);
        let voters = state.layout.placement.voters().filter(answers);
        voters.filter_map(|it| Some((it.zone.as_str(), self.zone_served_by(state, it)?))).collect()
    }

    /// Why a new write could not be acknowledged, if it could not.
    fn shortage(&self) -> Option<String> {
        let state = self.leader.as_ref()?.sequencer.state();
        let available = self.available_zones(state);
        if are_enough(&Vec::from_iter(available.values().copied()), &state.layout) {
            return None;
        }
        let mut reasons = Vec::new();
        for (name, zone) in state.zones.iter() {
            if !zone.is_whole() {
                reasons.push(format!("zone {name} {}", zone.describe_lack()));
            }
            if !state.layout.placement.voters().any(|voter| voter.zone == name) {
                reasons.push(format!("zone {name} has no vote"));
            } else if !available.contains_key(name) {
                reasons.push(format!("zone {name} has no voter that answers and is up to date"));
            }
        }
        Some(format!(
            "the commit log takes a write only if two zones could recover each shard, but {}. Start or retire the \
             nodes that are down, or wait for those that are copying",
            reasons.join(", and ")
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
