//! The quorum arithmetic of a restart: whose answers are enough to learn of every committed entry.
//!
//! A committed entry is on a majority of the voters. It can stay hidden from a [survey](super::survey) only if
//! every voter of that majority is either missing or has lost it with its disk. So a survey is enough if
//!
//! ```text
//! missing voters + voters that may have lost data  <  majority
//! ```
//!
//! A voter that has been running since it caught up has lost nothing. One that has just started cannot tell
//! whether its disk is an old copy. The log allows for two such disks, or for all of one zone's if those are
//! more. Six voters, two in each zone, are the fewest that can then do without one: 1 + 2 < 4.

use std::collections::{BTreeMap, BTreeSet};

use hexad_model::{Commit, NodeId, Placement};

use super::messages::SurveyReply;
use crate::state::{FOUNDING_COMMIT, majority, voters_of};
use crate::storage::Position;

/// The fewest disks that are allowed for as being old, however small the zones are.
const OLD_DISKS_MIN: usize = 2;

/// Why the newest log among some answers holds every committed entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Basis {
    AllVoters,
    /// A leader has answered, and so has a majority that follows it.
    Leader,
    /// Every majority includes a voter that has answered and has not restarted.
    RunningVoters,
    /// Every majority includes more voters that have answered than may have an old disk.
    EnoughDisks,
    /// It may not, but an operator has [accepted that](super::waiver).
    Waiver,
}

impl Basis {
    /// Whether a missing voter may be the leader, and so may have a later log than any that answers.
    pub fn may_lack_leader(self) -> bool {
        matches!(self, Self::RunningVoters | Self::EnoughDisks | Self::Waiver)
    }
}

/// Judges the `replies` of the voters of `placement`. `None` if they are not enough.
///
/// `is_waived` says that an operator has named every voter that is missing.
pub(super) fn basis(
    placement: &Placement,
    replies: &BTreeMap<NodeId, SurveyReply>,
    is_waived: bool,
) -> Option<Basis> {
    let may_hide_resumption = may_hide_resumption(placement, replies);
    let replies: &[SurveyReply] = &replies.values().cloned().collect::<Vec<_>>();
    let voters = voters_of(placement);
    let (missing, majority) = (voters.len().saturating_sub(replies.len()), majority(voters.len()));
    if missing == 0 {
        return Some(Basis::AllVoters);
    }
    if has_confirmed_leader(replies, voters.len()) {
        return Some(Basis::Leader);
    }
    // A leader that works will answer, and one without a majority soon steps down by itself.
    if replies.iter().any(|reply| reply.hears_leader) {
        return None;
    }
    if is_waived {
        return Some(Basis::Waiver);
    }
    if replies.len() < majority || may_hide_resumption {
        return None;
    }
    // The count below is only about these voters. Around a change, entries are committed by a majority of others.
    let newest = replies.iter().map(|reply| reply.last).max()?;
    if !replies.iter().any(|reply| reply.last == newest && reply.voters.as_ref() == Some(&voters)) {
        return None;
    }

    let restarted = || replies.iter().filter(|reply| reply.is_abstaining);
    if missing + restarted().count() < majority {
        return Some(Basis::RunningVoters);
    }
    let in_zone = |zone: &str| placement.voters().filter(|voter| voter.zone == zone).count();
    let largest_zone = placement.voters().map(|voter| in_zone(&voter.zone)).max()?;
    let known_losses = restarted().filter(|it| it.last.index == 0 || it.last.index < it.lost_through).count();
    let may_have_lost_data = known_losses.max(largest_zone).max(OLD_DISKS_MIN);
    (missing + may_have_lost_data < majority).then_some(Basis::EnoughDisks)
}

/// Whether the voters that are missing or empty may have gone on by themselves, as half of the voters can with a
/// [waiver](super::waiver). The empty ones would have forgotten it, and would help the rest to a second history.
///
/// The log must ride out one zone that is down while another is empty. That looks the same, so it is not counted.
fn may_hide_resumption(placement: &Placement, replies: &BTreeMap<NodeId, SurveyReply>) -> bool {
    let (mut missing_zones, mut empty_zones, mut count) = (BTreeSet::new(), BTreeSet::new(), 0);
    for voter in placement.voters() {
        match replies.get(&voter.id) {
            None => missing_zones.insert(&voter.zone),
            Some(reply) if reply.last.index == 0 => empty_zones.insert(&voter.zone),
            Some(_) => continue,
        };
        count += 1;
    }
    count * 2 >= placement.voters().count() && (missing_zones.len() > 1 || empty_zones.len() > 1)
}

/// Whether an entry after `newest`, which some voter has lost to damage, may have been committed.
///
/// It was not if too many voters have sound logs without it, as when a deposed leader alone had it. This is the rule
/// of protocol-aware recovery (Alagappan and others, FAST 2018).
pub(super) fn may_have_lost_a_commit(
    replies: &[SurveyReply],
    newest: Position,
    missing: usize,
    voters: usize,
) -> bool {
    let has_lost_it = |reply: &SurveyReply| reply.lost_entry.is_some_and(|lost| lost > newest);
    let may_have_had_it = replies.iter().filter(|reply| has_lost_it(reply) || reply.last.index == 0).count();
    replies.iter().any(has_lost_it) && missing + may_have_had_it >= majority(voters)
}

/// Why the log may not go on from `replies`, if most of the voters have empty folders although `known_commit` was made.
pub(super) fn too_many_empty_folders(
    replies: &[SurveyReply],
    known_commit: Commit,
    voters: usize,
) -> Option<String> {
    let blank = replies.iter().filter(|reply| reply.is_blank).count();
    (blank >= majority(voters) && known_commit > FOUNDING_COMMIT).then(|| {
        format!(
            "{blank} of the {voters} voters have started on empty folders, and their own may hold commits that the \
             others lack. If those disks are only unmounted, put them back; if they are gone for good, stop \
             every node and run `hexad recover`"
        )
    })
}

pub(super) fn has_confirmed_leader(replies: &[SurveyReply], voters: usize) -> bool {
    let term = replies.iter().map(|reply| reply.term).max();
    let backers = || replies.iter().filter(|reply| !reply.is_abstaining && Some(reply.term) == term);
    backers().any(|reply| reply.is_leader) && backers().count() >= majority(voters)
}
