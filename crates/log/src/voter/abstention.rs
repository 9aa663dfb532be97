//! How a voter that may have forgotten its promises takes part in Raft.
//!
//! Raft assumes that a disk keeps what was synced. Here one may come back empty, or as last week's image
//! with every checksum valid, and the voter cannot tell. So *every* start goes through three stages:
//!
//! 1. It ignores Raft, until a [survey](super::survey) gives it a *floor*: a log position at least as new as
//!    anything that it may have helped to commit, and a term at least as high as any that it promised.
//! 2. It takes entries, but stands for nothing, and backs only a candidate whose log has reached the floor.
//! 3. Its own synced log has reached the floor, and it is *admitted*: an ordinary voter.
//!
//! The other voters, for their part, count only its latest [incarnation](crate::incarnation).

use std::sync::atomic::Ordering;

use hexad_model::{Commit, Error, NodeId, Result};
use protobuf::Message as _;
use raft::prelude::{ConfChange, ConfChangeType, EntryType, Message, MessageType};
use raft::{INVALID_ID, StateRole};

use super::lease::LEASE_TICKS_MAX;
use super::messages::SurveyReply;
use super::{IN_FLIGHT_MAX, Voter};
use crate::incarnation::{CrashVector, Incarnation};
use crate::storage::{HardState, Job, Position, node_id, raft_id};

/// A voter that cannot rule out that every disk is old skips up to this many terms.
const SKIPPED_TERMS_MAX: u64 = 1 << 32;

#[derive(Default)]
pub(super) struct Abstention {
    stage: Stage,
    /// Whether the voter began on an empty folder, in place of one that may have voted, and has not been admitted since.
    is_stand_in: bool,
    /// The incarnations whose votes and acknowledgements Raft holds.
    counted: CrashVector,
    /// The newest commit that a leader has announced.
    pub leader_commit: Commit,
    pub problem: Option<String>,
    /// Whether the operator would end that problem by declaring disks lost.
    pub waits_for_disks: bool,
}

#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum Stage {
    #[default]
    Surveying,
    Below(Position),
    Over,
}

impl Abstention {
    /// For a voter whose log ends at `last`.
    pub fn new(last: Position, hard_state: &HardState, is_folder_new: bool) -> Self {
        let is_stand_in = (last.index == 0 && is_folder_new) || last < hard_state.stand_in_until;
        Self { is_stand_in, ..Self::default() }
    }

    pub fn note_problem(&mut self, problem: String, waits_for_disks: bool) {
        (self.problem, self.waits_for_disks) = (Some(problem), waits_for_disks);
    }

    pub fn clear_problem(&mut self) {
        (self.problem, self.waits_for_disks) = (None, false);
    }

    pub fn has_surveyed(&self) -> bool {
        self.stage != Stage::Surveying
    }

    pub fn is_over(&self) -> bool {
        self.stage == Stage::Over
    }
}

impl Voter {
    /// Whether `sender` is the latest incarnation of the voter with the Raft id `from`. It first makes Raft forget
    /// the votes and acknowledgements of the incarnations that have ended, since their successors may have.
    pub(super) fn counts(&mut self, from: u64, sender: Incarnation) -> bool {
        let latest = self.shared.incarnations.vector();
        let counted = std::mem::replace(&mut self.abstention.counted, latest.clone());
        let has_ended = |(node, old): &(&NodeId, &Incarnation)| latest.get(node) != Some(old);
        for (&node, _) in counted.iter().filter(has_ended).filter(|&(&node, _)| node != self.shared.env.node)
        {
            self.removal.forget(raft_id(node));
            let raft = &mut self.raw.raft;
            let next = raft.raft_log.last_index() + 1;
            match raft.state {
                StateRole::Candidate => raft.become_follower(raft.term, INVALID_ID),
                StateRole::Leader => {
                    if let Some(progress) = raft.mut_prs().get_mut(raft_id(node)) {
                        *progress = raft::Progress::new(next, IN_FLIGHT_MAX);
                    }
                }
                StateRole::Follower | StateRole::PreCandidate => {}
            }
        }
        node_id(from).and_then(|node| latest.get(&node)) == Some(&sender)
    }

    pub(super) fn answer_survey(&self) -> SurveyReply {
        let raft = &self.raw.raft;
        let unapplied = self.store.cached(self.applied + 1, Commit::MAX, usize::MAX).unwrap_or_default();
        let changes: Vec<_> =
            unapplied.iter().filter(|it| it.get_entry_type() == EntryType::EntryConfChange).collect();
        let parsed = changes.iter().filter_map(|entry| ConfChange::parse_from_bytes(&entry.data).ok());
        let additions = parsed.filter(|change| change.change_type == ConfChangeType::AddNode);
        let mut whole_log = self.state.as_ref().map(|state| state.history.clone()).unwrap_or_default();
        unapplied.iter().for_each(|entry| whole_log.push(entry.index, entry.term));
        let is_loss_declared = self.shared.is_loss_declared.load(Ordering::Relaxed);
        // A process whose log went after it was admitted still knows each commit that it noted, and says so as a member.
        let has_forgotten = self.abstention.is_stand_in && !self.shared.was_admitted.load(Ordering::Relaxed);
        SurveyReply {
            term: raft.term,
            incarnations: self.shared.incarnations.vector(),
            last: self.last(),
            whole_log,
            lost_through: self.hard_state.lost_through,
            // Once it is admitted, it has again whatever was committed of that.
            lost_entry: Some(self.store.synced_at_start)
                .filter(|&synced| synced > self.last() && !self.abstention.is_over()),
            is_stand_in: self.abstention.is_stand_in,
            may_get_disk_back: has_forgotten && !is_loss_declared,
            is_abstaining: !self.abstention.is_over(),
            is_leader: self.is_leader(),
            hears_leader: self.is_leader()
                || (raft.leader_id != INVALID_ID && raft.election_elapsed < LEASE_TICKS_MAX),
            voters: changes.is_empty().then(|| self.raft_voters()),
            newcomers: additions.filter_map(|change| node_id(change.node_id)).collect(),
            layout_version: self.shared.layouts.current().version,
        }
    }

    pub(super) fn accept_floor(&mut self, floor: Position, term: u64, is_vouched_for: bool) {
        self.abstention.clear_problem();
        match self.abstention.stage {
            Stage::Surveying => {
                // Old copies of every folder look like a restart, and would elect in the terms that the originals went
                // on to use. With terms of their own, the entries of the two histories can be told apart when they meet.
                let skipped =
                    if is_vouched_for { 0 } else { self.shared.env.random.below(SKIPPED_TERMS_MAX) };
                let raft = &mut self.raw.raft;
                raft.become_follower(term.max(raft.term) + skipped, INVALID_ID);
                // It may have voted in this term, so it does not vote in it again.
                raft.vote = raft.id;
                self.abstention.stage = Stage::Below(floor);
                self.shared.layouts.confirm();
                // The first job notes the entries that were found as synced, and every promise waits for it.
                self.syncs.push(Job { hard_state: Some(self.hard_state), ..Job::default() });
            }
            // Every floor is high enough. The first may rest on a log that has since been lost.
            Stage::Below(earlier) => self.abstention.stage = Stage::Below(floor.min(earlier)),
            Stage::Over => {}
        }
        if let (Stage::Below(floor), true) = (self.abstention.stage, self.abstention.is_stand_in) {
            self.save_stand_in_until(floor);
        }
    }

    /// The note reaches the disk before any entry that is taken after this.
    fn save_stand_in_until(&mut self, floor: Position) {
        if std::mem::replace(&mut self.hard_state.stand_in_until, floor) != floor {
            self.syncs.push(Job { hard_state: Some(self.hard_state), ..Job::default() });
        }
    }

    pub(super) fn end_abstention_if_due(&mut self) {
        let Stage::Below(floor) = self.abstention.stage else { return };
        let log = &self.raw.raft.raft_log;
        let synced = Position { term: log.term(log.persisted).unwrap_or(0), index: log.persisted };
        if synced >= floor {
            tracing::info!(term = self.raw.raft.term, last = self.last().index, "caught up; voting again");
            (self.abstention.stage, self.abstention.is_stand_in) = (Stage::Over, false);
            self.shared.was_admitted.store(true, Ordering::Relaxed);
            self.save_stand_in_until(Position::default());
            if self.store.acknowledged_at_start > synced.index {
                self.syncs.push(Job { has_caught_up: true, ..Job::default() });
            }
            if self.shared.layouts.voters() == [self.shared.env.node] {
                // The removal of the last other voter is committed, even if no later entry came to say so.
                let log = &mut self.raw.raft.raft_log;
                log.commit_to(self.shared.layouts.current().version.min(log.persisted));
            }
            if self.raft_voters() == [self.shared.env.node] {
                let _ = self.raw.campaign();
            }
        }
    }

    /// Stops the node if it has gone on alone from an old copy of its folder. No layout can be committed without a
    /// lone voter, so one that it does not have is from another history.
    pub(super) fn check_is_not_forked(&self) -> Result<()> {
        let (layouts, Some(state)) = (&self.shared.layouts, &self.state) else { return Ok(()) };
        let newest = layouts.rumoured_version().max(layouts.current().version);
        let is_forked = newest > state.layout.version
            && self.abstention.is_over()
            && self.applied == self.last().index
            && self.raft_voters() == [self.shared.env.node];
        if !is_forked {
            return Ok(());
        }
        let error = Error::Invalid(
            "this folder is an old copy from when the cluster had one voter, and has gone on alone while the cluster \
             went another way. Stop every node, move this folder aside, and start them again. Keep the folder, since it \
             holds the only copy of what was written here"
                .into(),
        );
        self.shared.env.halt(error.clone());
        Err(error)
    }

    /// Whether Raft may see `message`, which this corrects for what either side may have forgotten.
    pub(super) fn admit(&mut self, message: &mut Message) -> bool {
        let stage = self.abstention.stage;
        match message.get_msg_type() {
            _ if stage == Stage::Surveying => return false,
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote => {
                let candidate = Position { term: message.log_term, index: message.index };
                return !matches!(stage, Stage::Below(floor) if candidate < floor);
            }
            MessageType::MsgTimeoutNow => return self.may_stand(),
            MessageType::MsgAppend => {
                if let Some(commit) = self.contradicted_commit(message) {
                    self.shared.env.halt(Error::Invalid(format!(
                        "this node holds commit {commit}, and the other voters have given that number to another. \
                         They went on without it from old copies of their disks. \
                         Move this folder aside and keep it, since it may hold the only copy of some writes"
                    )));
                    return false;
                }
                self.abstention.leader_commit = self.abstention.leader_commit.max(message.commit);
            }
            MessageType::MsgHeartbeat => self.check_heartbeat(message),
            _ => {}
        }
        true
    }

    /// A commit of this voter's that the leader's log has another entry for. Raft takes that to be impossible, and
    /// would acknowledge the leader's entries without storing them.
    fn contradicted_commit(&self, append: &Message) -> Option<Commit> {
        let raft = &self.raw.raft;
        // The log of a deposed leader may well end in entries that were never committed.
        if append.term < raft.term {
            return None;
        }
        let entries = append.entries.iter().map(|entry| (entry.index, entry.term));
        let theirs = std::iter::once((append.index, append.log_term)).chain(entries);
        let mut committed = theirs.take_while(|&(index, _)| index <= raft.raft_log.committed);
        let differs = |&(index, term): &(Commit, u64)| {
            raft.raft_log.term(index).is_ok_and(|own| own != 0 && own != term)
        };
        committed.find(differs).map(|(index, _)| index)
    }

    /// A heartbeat says "commit what you have acknowledged". If this log does not hold that, it must commit
    /// nothing, and tell the leader, who might otherwise have no reason to send it entries.
    fn check_heartbeat(&mut self, heartbeat: &mut Message) {
        let log = &self.raw.raft.raft_log;
        let holds_it = heartbeat.log_term > 0 && log.match_term(heartbeat.commit, heartbeat.log_term);
        if heartbeat.commit <= log.committed || holds_it {
            return;
        }
        let mut rejection = Message {
            from: heartbeat.to,
            to: heartbeat.from,
            term: heartbeat.term,
            index: std::mem::take(&mut heartbeat.commit),
            reject: true,
            reject_hint: log.last_index(),
            ..Message::default()
        };
        rejection.set_msg_type(MessageType::MsgAppendResponse);
        self.send(rejection);
    }
}
