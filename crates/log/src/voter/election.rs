//! When a voter stands for election. Raft draws that at random; here the voters take turns, which is quicker.
//!
//! Only the [early votes](Voter::keep_if_early_vote) bear on safety. Who may *win* is for Raft and for [`abstention`](super::abstention).

use std::collections::BTreeMap;

use raft::prelude::{Message, MessageType};
use raft::{INVALID_ID, StateRole};

use super::deafness::Hearing;
use super::lease::{LEASE_TICKS_MAX, Lease};
use super::{Stop, Voter};
use crate::incarnation::Incarnation;
use crate::storage::Position;

/// The voters stand one after the other, this far apart, so they rarely split the vote.
const STAGGER_TICKS: usize = 2;
const STAGGERS_MAX: usize = 8;
/// The most that a voter puts off its turn for a candidate. It is less than the time between two of that one's
/// turns, so a candidate that can never win does not hold the others back for ever.
const BACKING_TICKS: usize = 6;
/// Each election that fails doubles the time allowed for the next: a vote must be synced, and disks can be slow.
const DOUBLINGS_MAX: u32 = 4;
pub(super) const ELECTION_TICKS_MAX: usize =
    (LEASE_TICKS_MAX + (STAGGERS_MAX + 1) * STAGGER_TICKS) << DOUBLINGS_MAX;

#[derive(Default)]
pub(super) struct Elections {
    lease: Lease,
    pub hearing: Hearing,
    /// Whether no election has begun here since a leader was heard. The first turn comes right after the lease. Later ones
    /// must leave time for the election before them.
    is_first_turn: bool,
    term_at_last_tick: u64,
    /// How many terms have begun since there was a leader.
    leaderless_terms: u32,
    /// After how many ticks without a leader this voter stands. Raft's own figure is random between two ticks.
    timeout_ticks: usize,
    /// The latest of each candidate, by its Raft id.
    early_pre_votes: BTreeMap<u64, EarlyPreVote>,
    /// The answers that came before this candidate's own ballot was durable, by Raft id.
    early_votes: BTreeMap<u64, (Message, Incarnation)>,
}

/// A request for a pre-vote that came while this voter still backed its leader.
struct EarlyPreVote {
    request: Message,
    incarnation: Incarnation,
    /// If the lease outlasts this tick, the leader has been heard from since.
    last_tick: u64,
}

impl Voter {
    pub(super) fn tick_raft(&mut self) -> Result<(), Stop> {
        let mut voters = self.shared.layouts.voters();
        // An election is needed when the leader has gone, often with its zone, so nobody waits for their turns.
        let last_leader = self.shared.leader().map(|(leader, _)| leader);
        let layout = self.shared.layouts.current();
        let last_zone = last_leader.and_then(|leader| layout.placement.zone_of(leader));
        voters
            .sort_by_key(|&voter| (layout.placement.zone_of(voter) == last_zone, Some(voter) == last_leader));
        let rank = voters.iter().position(|&voter| voter == self.shared.env.node).ok_or(Stop::Dismissed)?;

        let (
            raft,
            Elections { lease, is_first_turn, term_at_last_tick, leaderless_terms, timeout_ticks, .. },
        ) = (&mut self.raw.raft, &mut self.elections);
        let has_leader = raft.leader_id != INVALID_ID || !self.abstention.has_surveyed();
        let is_new_term = std::mem::replace(term_at_last_tick, raft.term) < raft.term;
        *leaderless_terms = if has_leader { 0 } else { *leaderless_terms + u32::from(is_new_term) };
        let is_follower = raft.state == StateRole::Follower;
        let has_heard = is_follower && raft.leader_id != INVALID_ID && raft.election_elapsed == 0;
        lease.tick(has_heard.then_some(raft.term));
        *is_first_turn = has_heard || (*is_first_turn && is_follower && !is_new_term);

        let stagger_ticks = rank % STAGGERS_MAX * STAGGER_TICKS;
        let later_turn_ticks = (LEASE_TICKS_MAX + STAGGER_TICKS + stagger_ticks)
            << leaderless_terms.saturating_sub(1).min(DOUBLINGS_MAX);
        // The voters do not tick together, so one more passes before the others' leases have ended too.
        *timeout_ticks = if *is_first_turn { lease.ticks() + 1 + stagger_ticks } else { later_turn_ticks };
        raft.set_randomized_election_timeout(later_turn_ticks);

        if !self.may_stand() {
            self.raw.raft.election_elapsed += 1;
        } else if has_leader || !self.syncs.is_busy() {
            // The time for an election runs only once this voter's part in it has left its disk.
            let silent = self.silent_follower();
            self.raw.tick();
            self.abdicate_to(silent);
            if let Some(heir) = self.heir_if_deaf() {
                let term = self.raw.raft.term;
                self.raw.raft.become_follower(term, INVALID_ID);
                self.abdicate_to(Some(heir));
            }
            self.take_first_turn();
        }
        Ok(())
    }

    /// Raft has one figure for the earliest turn and for the time in which a leader must hear a majority. On slow links that
    /// must stay long, so Raft is left only the later turns.
    fn take_first_turn(&mut self) {
        let (raft, elections) = (&mut self.raw.raft, &self.elections);
        if elections.is_first_turn && raft.election_elapsed >= elections.timeout_ticks && raft.promotable() {
            raft.become_follower(raft.term, INVALID_ID);
            let _ = self.raw.campaign();
        }
    }

    /// Before it stands, Raft reads the entries that it has not applied, which a new snapshot has replaced.
    pub(super) fn may_stand(&self) -> bool {
        self.abstention.is_over() && self.raw.raft.raft_log.applied >= self.store.snapshot_index()
    }

    fn is_in_lease(&self) -> bool {
        self.raw.raft.leader_id != INVALID_ID && self.raw.raft.election_elapsed < self.elections.lease.ticks()
    }

    /// A lost leader's last message reaches the voters at different times, so one may still back it when another stands.
    /// Raft then drops the request, and the candidate asks only once. Without a zone it needs every voter that is left.
    pub(super) fn keep_if_early_pre_vote(&mut self, message: &Message, incarnation: Incarnation) {
        if message.get_msg_type() == MessageType::MsgRequestPreVote && self.is_in_lease() {
            let last_tick = self.ticks + self.elections.lease.ticks() as u64;
            let early = EarlyPreVote { request: message.clone(), incarnation, last_tick };
            self.elections.early_pre_votes.insert(message.from, early);
        }
    }

    /// To Raft, these are messages that the network has delayed until the lease was over.
    pub(super) fn answer_early_pre_votes(&mut self) {
        if self.is_in_lease() {
            return;
        }
        for (candidate, early) in std::mem::take(&mut self.elections.early_pre_votes) {
            if self.ticks <= early.last_tick && self.counts(candidate, early.incarnation) {
                self.step(early.request, None);
            }
        }
    }

    /// Raft counts a candidate's own vote at once. So it must see no other until that one is durable. True if `message` is kept.
    pub(super) fn keep_if_early_vote(&mut self, message: &Message, incarnation: Incarnation) -> bool {
        let raft = &self.raw.raft;
        let is_early = message.get_msg_type() == MessageType::MsgRequestVoteResponse
            && (raft.state, raft.term) == (StateRole::Candidate, message.term)
            && self.syncs.ballot() != (raft.term, raft.id);
        if is_early {
            self.elections.early_votes.insert(message.from, (message.clone(), incarnation));
        }
        is_early
    }

    /// To Raft, these too are messages that the network has delayed.
    pub(super) fn count_early_votes(&mut self) {
        for (voter, (vote, incarnation)) in std::mem::take(&mut self.elections.early_votes) {
            if self.counts(voter, incarnation) && !self.keep_if_early_vote(&vote, incarnation) {
                self.step(vote, None);
            }
        }
    }

    /// Among busy machines a round trip takes longer than a turn. Two voters then each get the other's pre-vote,
    /// and split the vote itself. So one that backs a candidate leaves it some time, and of two that are asking
    /// at once, the one with less of a claim gives up. One that has more entries than the candidate takes the next turn.
    pub(super) fn give_way_to(&mut self, message: &Message) {
        let (theirs, mine) = (Position { term: message.log_term, index: message.index }, self.last());
        let (hears_leader, raft) = (self.is_in_lease(), &mut self.raw.raft);
        if message.get_msg_type() != MessageType::MsgRequestPreVote || message.term <= raft.term {
            return;
        }
        if theirs < mine {
            // The lost leader's last entries reached only some voters, and the next in turn may lack them too.
            if self.elections.is_first_turn && !hears_leader {
                let next_turn = self.elections.timeout_ticks.saturating_sub(STAGGER_TICKS);
                raft.election_elapsed = raft.election_elapsed.max(next_turn);
            }
            return;
        }
        let elapsed = match raft.state {
            StateRole::Follower if !hears_leader => {
                raft.election_elapsed.min(self.elections.timeout_ticks.saturating_sub(BACKING_TICKS))
            }
            // Its next turn stays when it was, or a rival that can never win might meet it every time.
            StateRole::PreCandidate if (theirs, message.from) > (mine, raft.id) => raft.election_elapsed,
            _ => return,
        };
        // Without a leader, or it would be back in that one's lease and ignore the candidate.
        raft.become_follower(raft.term, INVALID_ID);
        raft.election_elapsed = elapsed;
    }

    /// The most up-to-date of the followers that the leader has not heard from since it last counted them.
    fn silent_follower(&self) -> Option<u64> {
        let raft = &self.raw.raft;
        let silent = raft.prs().iter().filter(|&(&id, progress)| id != raft.id && !progress.recent_active);
        silent
            .max_by_key(|&(&id, progress)| (progress.matched, id))
            .map(|(&id, _)| id)
            .filter(|_| self.is_leader())
    }

    /// A leader that has just stepped down for want of answers may still be heard. Its followers would then
    /// only now begin to wait for it, which doubles the outage, so one is told to stand at once.
    fn abdicate_to(&mut self, silent: Option<u64>) {
        if let Some(follower) = silent.filter(|_| !self.is_leader()) {
            self.raw.raft.send_timeout_now(follower);
        }
    }
}
