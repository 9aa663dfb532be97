//! Finding out from the other voters what this one may have forgotten.
//!
//! A survey is conclusive in two cases.
//!
//! - **Every voter answers.** A committed entry that survives anywhere is in the newest of their logs. This is
//!   how a whole cluster starts cold. No smaller number will do: the one that is missing may be the only
//!   survivor of a majority whose other disks were rolled back.
//! - **A leader and its majority answer**, not counting this voter or any that abstains. The leader's log
//!   holds every committed entry. A missing voter might still hold a vote that this one cast, and forgot, for
//!   the next term; so the majority promises not to vote in that term, and that vote can win nothing.
//!
//! Answers are not given at one instant, so they are collected twice. A voter that loses an entry during one
//! pass has either shown it in the pass before, or committed it on a survivor before the pass after.
//!
//! If more disks were lost than any log can survive, replicas may hold commits that no voter has. Going on
//! would give those numbers to other commits, so without a leader all members are asked what they have seen.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hexad_model::{Commit, NodeId};
use tokio::time::{sleep, timeout};

use super::messages::{Canvass, Survey, SurveyReply};
use super::{Handle, Input};
use crate::client::Shared;
use crate::state::{FOUNDING_COMMIT, majority};
use crate::storage::Position;

const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);
const PAUSE: Duration = Duration::from_millis(100);
const PAUSE_WHEN_LOST: Duration = Duration::from_secs(2);
/// A voter that believes itself alone listens this long for a leader: its disk may be from before the others.
const ALONE_PAUSE: Duration = Duration::from_millis(250);
/// A fence makes the next election skip a term, so it is not asked for at the first missing answer.
const TRIES_BEFORE_FENCING: usize = 3;

pub(super) enum Finding {
    Floor {
        floor: Position,
        term: u64,
    },
    /// Every voter's disk is empty, and this voter is the one to begin the log.
    NoLog,
    /// Every voter has answered, and none has entries that are known to have been committed.
    Lost(String),
}

enum Inconclusive {
    /// It would have been conclusive with a fence.
    Unfenced,
    Otherwise,
}

/// Surveys again and again, for as long as the voter abstains.
pub(super) async fn run(shared: Arc<Shared>, voter: Handle) {
    if shared.layouts.voters().len() == 1 {
        sleep(ALONE_PAUSE).await;
    }
    let mut unfenced = 0;
    while !voter.view.borrow().is_voting {
        let needs_floor = !voter.view.borrow().has_surveyed;
        let finding = survey(&shared, needs_floor, needs_floor && unfenced >= TRIES_BEFORE_FENCING).await;
        unfenced = if matches!(finding, Err(Inconclusive::Unfenced)) { unfenced + 1 } else { 0 };
        let pause = if matches!(finding, Ok(Finding::Lost(_))) { PAUSE_WHEN_LOST } else { PAUSE };
        if let Ok(finding) = finding {
            let _ = voter.inputs.send(Input::Surveyed(finding)).await;
        }
        sleep(pause).await;
    }
}

async fn survey(shared: &Shared, is_first: bool, fence: bool) -> Result<Finding, Inconclusive> {
    let (voters, layout_version) = (shared.layouts.voters(), shared.layouts.current().version);
    let mut replies = pass(shared, &voters, fence).await?;
    let has_leader = has_confirmed_leader(&replies, voters.len());
    let seen = if is_first && !has_leader { canvass(shared, &voters).await? } else { 0 };
    replies.extend(pass(shared, &voters, fence).await?);

    let floor = replies.iter().map(|reply| reply.last).max().unwrap_or_default();
    let committed = replies.iter().map(|reply| reply.lost_through).fold(seen, Commit::max);
    // The founding commit is the same everywhere, so if that is all that was lost it can be made again.
    let committed = committed.max(layout_version);
    if floor.index < committed && committed > FOUNDING_COMMIT {
        let first = floor.index + 1;
        let problem =
            format!("the commits from {first} on are lost or damaged on every voter; see `hexad recover`");
        tracing::error!("{problem}");
        return Ok(Finding::Lost(problem));
    }
    if floor.index == 0 && voters.first() == Some(&shared.env.node) {
        return Ok(Finding::NoLog);
    }
    Ok(Finding::Floor { floor, term: replies.iter().map(|reply| reply.term).max().unwrap_or_default() })
}

async fn pass(shared: &Shared, voters: &[NodeId], fence: bool) -> Result<Vec<SurveyReply>, Inconclusive> {
    let layout_version = shared.layouts.current().version;
    let ask = async |voter: NodeId| {
        let call = shared.env.net.call(voter, Survey { fence, layout_version });
        let reply = timeout(ANSWER_TIMEOUT, call).await.ok()?.ok()?;
        shared.layouts.hear_of(reply.layout_version, voter);
        Some(reply)
    };
    let replies: Vec<_> =
        join_all(voters.iter().map(|&voter| ask(voter))).await.into_iter().flatten().collect();
    if replies.len() < voters.len() {
        match has_confirmed_leader(&replies, voters.len()) {
            false => return Err(Inconclusive::Otherwise),
            true if !fence => return Err(Inconclusive::Unfenced),
            true => {}
        }
    }
    let rumoured = if voters.len() == 1 { shared.layouts.rumoured_version() } else { 0 };
    let newest = replies.iter().map(|reply| reply.layout_version).fold(rumoured, Commit::max);
    check_voters(shared, voters, newest).await.map(|()| replies)
}

/// The newest commit that any member that answers has seen.
async fn canvass(shared: &Shared, voters: &[NodeId]) -> Result<Commit, Inconclusive> {
    let ask = async |member: NodeId| {
        let reply = timeout(ANSWER_TIMEOUT, shared.env.net.call(member, Canvass)).await.ok()?.ok()?;
        shared.layouts.hear_of(reply.layout_version, member);
        Some(reply)
    };
    let layout = shared.layouts.current();
    let replies = join_all(layout.placement.members().iter().map(|member| ask(member.id))).await;
    let replies = || replies.iter().flatten();
    check_voters(shared, voters, replies().map(|reply| reply.layout_version).max().unwrap_or(0)).await?;
    Ok(replies().map(|reply| reply.commit).max().unwrap_or(0))
}

/// Under a newer layout there may be other voters to ask.
async fn check_voters(
    shared: &Shared,
    voters: &[NodeId],
    layout_version: Commit,
) -> Result<(), Inconclusive> {
    let is_known = shared.layouts.at_least(layout_version).await.is_ok();
    if is_known && shared.layouts.voters() == voters { Ok(()) } else { Err(Inconclusive::Otherwise) }
}

fn has_confirmed_leader(replies: &[SurveyReply], voters: usize) -> bool {
    let term = replies.iter().map(|reply| reply.term).max();
    let backers = || replies.iter().filter(|reply| !reply.is_abstaining && Some(reply.term) == term);
    backers().any(|reply| reply.is_leader) && backers().count() >= majority(voters)
}
