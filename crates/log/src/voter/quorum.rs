//! The quorum arithmetic of a restart: whose answers are enough to learn of every committed entry.
//!
//! A committed entry was synced by a majority, and a log that ends at or after the end of one which holds it holds it
//! too. So it is enough that one voter which still has the entry answers a [survey](super::survey). A voter that has
//! just started cannot tell whether its disk is an old copy, and nothing here guesses how many are. That leaves two
//! cases:
//!
//! - **Every voter answers.** Then so does any holder that is left.
//! - **A majority answers, and each of them is admitted**, which means that its [abstention](super::abstention) is
//!   over. One of them was in the entry's majority. That one has either run ever since, or has reached a floor of its
//!   own, which covered the entry by the same argument.
//!
//! A *stand-in* is an empty folder in a voter's place. That voter's disk may be sound and only unmounted, and may be
//! the last holder. So a stand-in's answer counts as that voter's only if the operator has declared the disk lost, or
//! if the log went from under a running process, which remembers what it helped to acknowledge.

use std::collections::BTreeMap;

use hexad_model::{NodeId, Placement};

use super::messages::SurveyReply;
use crate::state::{majority, voters_of};
use crate::storage::Position;

/// Why the newest log among some answers would hold every committed entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Basis {
    AllVoters,
    AdmittedMajority,
    /// Every voter's machine has answered, but some from an empty folder whose disk may yet come back. That is enough
    /// only to found the log.
    AllMachines,
}

/// Judges the `replies` of the voters of `placement`. `None` if they are not enough.
pub(super) fn basis(placement: &Placement, replies: &BTreeMap<NodeId, SurveyReply>) -> Option<Basis> {
    let voters = voters_of(placement);
    let have_all_answered = voters.iter().all(|voter| replies.contains_key(voter));
    if have_all_answered && !replies.values().any(|reply| reply.may_get_disk_back) {
        return Some(Basis::AllVoters);
    }
    if is_majority_enough(replies, &voters) {
        return Some(Basis::AdmittedMajority);
    }
    have_all_answered.then_some(Basis::AllMachines)
}

/// Whether those that are admitted hold every committed entry, whatever the other `voters` have.
fn is_majority_enough(replies: &BTreeMap<NodeId, SurveyReply>, voters: &[NodeId]) -> bool {
    if has_confirmed_leader(replies, voters.len()) {
        return true;
    }
    // A leader that works will answer, and one without a majority soon steps down by itself.
    if replies.values().any(|reply| reply.hears_leader) {
        return false;
    }
    // The count is only about these voters. Around a change, entries are committed by a majority of others.
    let newest = replies.values().map(|reply| reply.last).max();
    let has_same_voters =
        |reply: &SurveyReply| Some(reply.last) == newest && reply.voters.as_deref() == Some(voters);
    replies.values().any(has_same_voters) && has_admitted_majority(replies, voters.len())
}

/// Whether most of the `voters` have answered and are admitted. The one that asks never is.
pub(super) fn has_admitted_majority(replies: &BTreeMap<NodeId, SurveyReply>, voters: usize) -> bool {
    replies.values().filter(|reply| !reply.is_abstaining).count() >= majority(voters)
}

/// Whether the votes are sure to be still with `voters`. A majority must have taken any change, and every majority has
/// one of any half. So it is enough that half of them are admitted, and hold no change.
pub(super) fn are_votes_unmoved(replies: &BTreeMap<NodeId, SurveyReply>, voters: &[NodeId]) -> bool {
    let is_witness = |reply: &&SurveyReply| !reply.is_abstaining && reply.voters.as_deref() == Some(voters);
    replies.values().filter(is_witness).count() * 2 >= voters.len()
}

/// Whether a leader has answered, and so has an admitted majority that is in its term.
pub(super) fn has_confirmed_leader(replies: &BTreeMap<NodeId, SurveyReply>, voters: usize) -> bool {
    let term = replies.values().map(|reply| reply.term).max();
    let backers = || replies.values().filter(|reply| !reply.is_abstaining && Some(reply.term) == term);
    backers().any(|reply| reply.is_leader) && backers().count() >= majority(voters)
}

/// Whether an entry after `newest`, which some voter has lost to damage, may have been committed.
///
/// It was not if too many voters have sound logs without it, as when a deposed leader alone had it. This is the rule
/// of protocol-aware recovery (Alagappan and others, FAST 2018).
pub(super) fn may_have_lost_a_commit(
    replies: &BTreeMap<NodeId, SurveyReply>,
    newest: Position,
    voters: usize,
) -> bool {
    let has_lost_it = |reply: &SurveyReply| reply.lost_entry.is_some_and(|lost| lost > newest);
    let may_have_had_it =
        |reply: &&SurveyReply| has_lost_it(reply) || reply.is_stand_in || reply.last.index == 0;
    let missing = voters.saturating_sub(replies.len());
    replies.values().any(has_lost_it)
        && missing + replies.values().filter(may_have_had_it).count() >= majority(voters)
}

/// Whether the log may go on with empty folders in place of the voters `emptied`.
///
/// A majority may have committed without the rest. And if half may be replaced, then so may the other half, and each
/// makes a history of its own. The disks of one zone must be replaceable all the same.
pub(crate) fn allows_stand_ins(placement: &Placement, emptied: &[NodeId]) -> bool {
    let voters = placement.voters().count();
    let is_one_zone = emptied.windows(2).all(|pair| placement.zone_of(pair[0]) == placement.zone_of(pair[1]));
    emptied.len() * 2 < voters || (emptied.len() * 2 == voters && is_one_zone)
}
