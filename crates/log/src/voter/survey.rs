//! Finding out from the other voters what this one may have forgotten in a restart.
//!
//! A survey asks every voter where its log ends. It is conclusive if the newest of the logs that it hears of
//! must hold every committed entry. [`quorum`](super::quorum) decides that from the answers. There are three cases.
//!
//! - **Every voter answers.** A committed entry that survives anywhere is in the newest of their logs.
//! - **A leader and its majority answer**, not counting this voter or any that abstains. The leader's log
//!   holds every committed entry.
//! - **There is no leader, but too few voters are missing to hide a commit.**
//!
//! A missing voter may be a leader or a candidate that still holds an acknowledgement or a vote which this one has
//! forgotten. It needs one more from a voter that has answered, and that one tells it of the new
//! [incarnation](crate::incarnation).
//!
//! Answers are not given at one instant, so they are collected twice. A voter that loses an entry during one
//! pass has either shown it in the pass before, or committed it on a survivor before the pass after.
//!
//! If more disks were lost than the log can survive, replicas may hold commits that no voter has. Going on
//! would give those numbers to other commits, so without a leader all members are asked what they have seen.
//! Nor does the log go on if a majority of the voters has empty folders. They may have committed without the rest,
//! and their disks may only be unmounted.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hexad_model::{Commit, NodeId};
use tokio::time::{Instant, sleep, timeout};

use super::messages::{Canvass, Seen, Survey, SurveyReply};
use super::quorum::{Basis, basis, has_confirmed_leader, may_have_lost_a_commit, too_many_empty_folders};
use super::{Handle, Input};
use crate::client::Shared;
use crate::state::FOUNDING_COMMIT;
use crate::storage::Position;

const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);
const PAUSE: Duration = Duration::from_millis(100);
const PAUSE_WHEN_LOST: Duration = Duration::from_secs(2);
/// A voter that believes itself alone listens this long for a leader: its disk may be from before the others.
const ALONE_PAUSE: Duration = Duration::from_millis(250);
/// Before disks that cannot be checked are relied on, a voter that is only slow to start gets this long. So do
/// the other members, whose replicas may know of later commits.
const WAIT_FOR_SLOW_START: Duration = Duration::from_secs(3);

pub(super) enum Finding {
    Floor {
        floor: Position,
        term: u64,
    },
    /// No member knows of any commit, and this voter is the one to begin the log.
    NoLog,
    /// No voter that answers has entries that are known to have been committed.
    Lost(String),
}

/// Surveys again and again, for as long as the voter abstains.
pub(super) async fn run(shared: Arc<Shared>, voter: Handle) {
    if shared.layouts.voters().len() == 1 {
        sleep(ALONE_PAUSE).await;
    }
    let mut surveyor = Surveyor { shared: &shared, incomplete_since: None };
    while !voter.view.borrow().is_voting {
        let is_first = !voter.view.borrow().has_surveyed;
        let finding = surveyor.survey(is_first).await;
        let pause = if matches!(finding, Some(Finding::Lost(_))) { PAUSE_WHEN_LOST } else { PAUSE };
        if let Some(finding) = finding {
            let _ = voter.inputs.send(Input::Surveyed(finding)).await;
        }
        sleep(pause).await;
    }
}

struct Surveyor<'a> {
    shared: &'a Shared,
    /// Since when the answers have been enough, although some voter's was missing.
    incomplete_since: Option<Instant>,
}

impl Surveyor<'_> {
    /// `None` if it is not conclusive. `is_first` says that the voter has no floor yet.
    async fn survey(&mut self, is_first: bool) -> Option<Finding> {
        let shared = self.shared;
        let (voters, layout_version) = (shared.layouts.voters(), shared.layouts.current().version);
        let may_trust_disks =
            self.incomplete_since.is_some_and(|since| since.elapsed() >= WAIT_FOR_SLOW_START);
        let incarnation = shared.incarnations.own();

        let first_pass = pass(shared, &voters).await;
        let is_incomplete = first_pass.as_ref().is_some_and(|(basis, _)| *basis != Basis::AllVoters);
        self.incomplete_since = is_incomplete.then(|| self.incomplete_since.unwrap_or_else(Instant::now));
        let (first_basis, mut replies) = first_pass?;
        let is_allowed = |basis| basis != Basis::EnoughDisks || may_trust_disks;
        if !is_allowed(first_basis) {
            return None;
        }

        let has_leader = has_confirmed_leader(&replies, voters.len());
        let seen = if is_first && !has_leader { canvass(shared, &voters).await? } else { Seen::default() };
        let (second_basis, more) = pass(shared, &voters).await?;
        if !is_allowed(second_basis) || !shared.incarnations.establish(incarnation) {
            return None;
        }
        // With a waiver, an operator has accepted that the missing voters may hold more.
        let missing = if second_basis == Basis::Waiver { 0 } else { voters.len() - more.len() };
        let newest = replies.iter().chain(&more).map(|reply| reply.last).max().unwrap_or_default();
        if may_have_lost_a_commit(&more, newest, missing, voters.len()) {
            let problem = format!(
                "the entries from {} on may have been acknowledged, and are damaged on every voter that answers and had \
                 them; see `hexad recover`",
                newest.index + 1
            );
            tracing::error!("{problem}");
            return Some(Finding::Lost(problem));
        }
        replies.extend_from_slice(&more);

        let floor = replies.iter().map(|reply| reply.last).max().unwrap_or_default();
        let committed = replies.iter().map(|reply| reply.lost_through).fold(seen.commit, Commit::max);
        // The founding commit is the same everywhere, so if that is all that was lost it can be made again.
        let committed = committed.max(layout_version);
        let is_overtaken = first_basis.may_lack_leader() && (floor.term < seen.term || floor.index == 0);
        if is_overtaken || (floor.index < committed && committed > FOUNDING_COMMIT) {
            let first = floor.index + 1;
            let problem = match first_basis {
                Basis::AllVoters => {
                    format!(
                        "the commits from {first} on are lost or damaged on every voter; see `hexad recover`"
                    )
                }
                _ => "some node knows of commits that no voter which answers has".to_owned(),
            };
            tracing::error!("{problem}");
            return Some(Finding::Lost(problem));
        }
        let known_commit = committed.max(*shared.known_commit.borrow());
        if let Some(problem) = too_many_empty_folders(&more, known_commit, voters.len()) {
            tracing::error!("{problem}");
            return Some(Finding::Lost(problem));
        }
        if floor.index == 0 && voters.first() == Some(&shared.env.node) {
            // Empty voters are no proof that the cluster is new: a silent member may hold its data.
            let (seen, layout) = (ask_members(shared).await, shared.layouts.current());
            let is_new = seen.len() == layout.placement.members().len()
                && seen.values().all(|seen| seen.commit.max(seen.layout_version) <= FOUNDING_COMMIT);
            return is_new.then_some(Finding::NoLog);
        }
        Some(Finding::Floor { floor, term: highest_term(&replies) })
    }
}

fn highest_term(replies: &[SurveyReply]) -> u64 {
    replies.iter().map(|reply| reply.term).max().unwrap_or_default()
}

/// Asks every voter once. `None` if too few answer, or if the voters turn out to be others.
async fn pass(shared: &Shared, voters: &[NodeId]) -> Option<(Basis, Vec<SurveyReply>)> {
    let replies = ask_voters(shared, voters).await;
    let is_waived =
        voters.iter().all(|voter| replies.contains_key(voter) || shared.waived.lock().contains(voter));
    let basis = basis(&shared.layouts.current().placement, &replies, is_waived)?;
    let replies: Vec<_> = replies.into_values().collect();
    let rumoured = if voters.len() == 1 { shared.layouts.rumoured_version() } else { 0 };
    let newest = replies.iter().map(|reply| reply.layout_version).fold(rumoured, Commit::max);
    has_same_voters(shared, voters, newest).await.then_some((basis, replies))
}

/// The answers of those of `voters` that give one promptly, and that no answer shows to have restarted since.
pub(super) async fn ask_voters(shared: &Shared, voters: &[NodeId]) -> BTreeMap<NodeId, SurveyReply> {
    let incarnations = &shared.incarnations;
    let question =
        Survey { incarnations: incarnations.vector(), layout_version: shared.layouts.current().version };
    let ask = async |voter: NodeId| {
        let reply = timeout(ANSWER_TIMEOUT, shared.env.net.call(voter, question.clone())).await.ok()?.ok()?;
        incarnations.merge(&reply.incarnations).ok()?;
        shared.layouts.hear_of(reply.layout_version, voter);
        Some((voter, reply))
    };
    let replies = join_all(voters.iter().map(|&voter| ask(voter))).await.into_iter().flatten();
    replies.filter(|(voter, reply)| incarnations.is_current(*voter, &reply.incarnations)).collect()
}

/// What each member that answers promptly has seen.
pub(super) async fn ask_members(shared: &Shared) -> BTreeMap<NodeId, Seen> {
    let ask = async |member: NodeId| {
        let reply = timeout(ANSWER_TIMEOUT, shared.env.net.call(member, Canvass)).await.ok()?.ok()?;
        shared.layouts.hear_of(reply.layout_version, member);
        Some((member, reply))
    };
    let layout = shared.layouts.current();
    join_all(layout.placement.members().iter().map(|member| ask(member.id)))
        .await
        .into_iter()
        .flatten()
        .collect()
}

/// The most that any member has seen. `None` if the voters turn out to be others.
async fn canvass(shared: &Shared, voters: &[NodeId]) -> Option<Seen> {
    let most = ask_members(shared).await.into_values().fold(Seen::default(), |most, seen| Seen {
        commit: most.commit.max(seen.commit),
        term: most.term.max(seen.term),
        layout_version: most.layout_version.max(seen.layout_version),
    });
    has_same_voters(shared, voters, most.layout_version).await.then_some(most)
}

/// Under a newer layout there may be other voters to ask.
async fn has_same_voters(shared: &Shared, voters: &[NodeId], layout_version: Commit) -> bool {
    shared.layouts.at_least(layout_version).await.is_ok() && shared.layouts.voters() == voters
}
