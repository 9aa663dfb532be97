//! Going on without voters that the log is waiting for, because an operator says so.
//!
//! A *waiver* makes a [survey](super::survey) count the missing voters as if they had answered with empty disks. If
//! one of them alone held a commit, its number is then used again. So the caller must first make sure that a node
//! which was absent cannot come back with what it holds.
//!
//! If exactly half of the voters are missing, the rest are no majority. But neither are the missing ones, so no other
//! leader can be committing. Those that are left then stop counting the others, and their leader's first entry takes
//! those votes away. More than half cannot be waived: they might be running, out of reach, with a leader of their own.

use std::time::Duration;

use futures::future::join_all;
use hexad_model::{Commit, Error, NodeId, RaftTerms, Result};
use tokio::time::{Instant, timeout_at};

use super::messages::Waiver;
use super::quorum::{may_have_lost_a_commit, too_many_empty_folders};
use super::survey::{ask_members, ask_voters};
use super::{Stop, Voter};
use crate::Log;
use crate::client::outage::{id_list, name_machines};
use crate::sequencer::VoterChange;
use crate::state::{majority, voters};

const WAIVER_INTERVAL: Duration = Duration::from_millis(500);

/// What the nodes that can be reached know, when nothing that they know speaks against a waiver.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Assessment {
    /// The newest commit that any of them knows to have been made. The log will keep it, and all before it.
    pub last_commit: Commit,
    /// The Raft term and the number of the last entry in the newest of their logs. The log goes on from there.
    pub last_entry: (u64, Commit),
    /// The Raft terms of that log's entries after `last_commit`.
    pub terms: RaftTerms,
    /// The members that answered, and this node.
    pub present: Vec<NodeId>,
    /// The members that did not, whether or not they vote.
    pub absent: Vec<NodeId>,
    /// Whether the missing voters are half of all, and so could be told to go on by themselves too.
    pub is_half_missing: bool,
}

impl Voter {
    pub(super) fn take_waiver(&mut self, waived: Vec<NodeId>) -> Result<(), Stop> {
        let voters = self.shared.layouts.voters();
        let left = voters.iter().filter(|voter| !waived.contains(voter)).count();
        if left >= majority(voters.len()) {
            *self.shared.waived.lock() = waived;
        } else if left * 2 == voters.len() && self.dismissed != waived {
            // A commit may be on only one of those that are left. Starting again has each survey them all.
            return Err(Stop::Restart { without: waived });
        }
        Ok(())
    }

    /// Keeps the dismissed voters out of Raft's majority until the layout has caught up. A snapshot or an older
    /// change of the layout would put them back.
    pub(super) fn discount_dismissed(&mut self) -> Result<()> {
        if self.dismissed.is_empty() {
            return Ok(());
        }
        let listed = self.shared.layouts.voters();
        if !self.dismissed.iter().any(|node| listed.contains(node)) {
            self.dismissed.clear();
        }
        let (counted, kept): (Vec<_>, Vec<_>) =
            self.raft_voters().iter().partition(|it| self.dismissed.contains(it));
        // An old log may name none but dismissed voters. It catches up before it stands for election.
        for node in counted.into_iter().filter(|_| !kept.is_empty()) {
            let changed = self.raw.apply_conf_change(&VoterChange::Remove(node).for_raft());
            changed.map_err(|error| Error::Internal(format!("cannot change the voters: {error}")))?;
        }
        Ok(())
    }
}

impl Log {
    /// Checks whether the log can go on without exactly these voters, and changes nothing. It fails with
    /// [`Error::Conflict`] if there is no need to, or if some node shows that commits would be lost.
    pub async fn assess_waiver(&self, without: &[NodeId]) -> Result<Assessment> {
        let (shared, refuse) = (self.shared(), |reason: String| Err(Error::Conflict(reason)));
        // The members first, so that every commit which they have seen is already in the logs that are read next.
        // Twice, since the first call to a node that has restarted may only find that the old connection is dead.
        let mut seen = ask_members(shared).await;
        seen.extend(ask_members(shared).await);
        let newest_layout = seen.values().map(|seen| seen.layout_version).max().unwrap_or(0);
        let layout = shared.layouts.at_least(newest_layout).await?;
        let (placement, voters) = (&layout.placement, voters(&layout));
        if let Some(other) = without.iter().find(|node| !voters.contains(node)) {
            return Err(Error::Invalid(format!(
                "node {other} is not among the voters, {}",
                id_list(&voters)
            )));
        }
        let replies = ask_voters(shared, &voters).await;

        if replies.values().any(|reply| reply.hears_leader) {
            return refuse("the commit log has a leader, and waits for nobody".into());
        }
        if let Some(node) = without.iter().find(|node| replies.contains_key(node)) {
            return refuse(format!("node {node} answers, so there is no need to go on without it"));
        }
        let missing: Vec<NodeId> = voters.iter().copied().filter(|it| !replies.contains_key(it)).collect();
        let machines = name_machines(placement, &missing);
        if missing.len() >= majority(voters.len()) {
            return refuse(format!(
                "only {} of the {} voters answer, which is too few: the others may have a leader. Start {machines}, or stop \
                 the other nodes and run `hexad recover`",
                replies.len(),
                voters.len()
            ));
        }
        if missing.iter().any(|node| !without.contains(node)) {
            return refuse(format!("the voters that do not answer are {}; name them all", id_list(&missing)));
        }

        if let Some(late) = replies.keys().find(|voter| !seen.contains_key(voter)) {
            return Err(Error::Unavailable(format!("node {late} answers only now and then; try again")));
        }

        let end = replies.values().map(|reply| reply.last).max().unwrap_or_default();
        let has_seen_more = seen.iter().filter(|(_, seen)| seen.is_beyond(end)).map(|(&node, _)| node);
        let has_lost_more =
            replies.iter().filter(|(_, it)| it.lost_through > end.index).map(|(&node, _)| node);
        if let Some(witness) = has_seen_more.chain(has_lost_more).next() {
            return refuse(format!(
                "writes would be lost: node {witness} knows of commits that no voter which answers has. Their \
                 logs end at commit {}. Start {machines}, or stop the other nodes and run `hexad recover`",
                end.index
            ));
        }
        // A waiver lifts neither of these stops. The command would fail, and yet have the disks that could end
        // them set their logs aside.
        let last_commit = seen.values().map(|seen| seen.commit).fold(layout.version, Commit::max);
        let replies: Vec<_> = replies.into_values().collect();
        if let Some(problem) = too_many_empty_folders(&replies, last_commit, voters.len()) {
            return refuse(problem);
        }
        if may_have_lost_a_commit(&replies, end, 0, voters.len()) {
            return refuse(format!(
                "writes may be lost: the entries from {} on are damaged on every voter that answers and had them. \
                 Start {machines}, or stop the other nodes and run `hexad recover`",
                end.index + 1
            ));
        }
        let members = placement.members().iter().map(|member| member.id);
        let (mut present, absent): (Vec<_>, _) =
            members.partition(|node| seen.contains_key(node) && !without.contains(node));
        // A retired node that passes the command on must not be shut out by it.
        if placement.member(shared.env.node).is_none() {
            present.push(shared.env.node);
        }
        let is_half_missing = missing.len() * 2 == voters.len();
        let newest = replies.iter().find(|reply| reply.last == end);
        let terms = newest.map(|reply| reply.terms.slice(last_commit + 1, end.index)).unwrap_or_default();
        Ok(Assessment {
            last_commit,
            last_entry: (end.term, end.index),
            terms,
            present,
            absent,
            is_half_missing,
        })
    }

    /// Tells the other voters not to wait for these, and returns once the log has a leader.
    pub async fn waive(&self, without: &[NodeId], deadline: Instant) -> Result<()> {
        let shared = self.shared();
        while Instant::now() < deadline {
            let (voters, next) = (shared.layouts.voters(), Instant::now() + WAIVER_INTERVAL);
            let told = voters.iter().filter(|voter| !without.contains(voter));
            let calls = told.map(|&voter| shared.env.net.call(voter, Waiver(without.to_vec())));
            let _ = timeout_at(next, join_all(calls)).await;
            if let Ok(Ok(_)) = timeout_at(next + WAIVER_INTERVAL, shared.read_commit()).await {
                return Ok(());
            }
        }
        Err(Error::Timeout("the voters were told to go on, but have not yet elected a leader".into()))
    }
}
