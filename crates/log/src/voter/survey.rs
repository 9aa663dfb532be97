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

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hexad_model::NodeId;
use tokio::time::timeout;

use super::messages::{Survey, SurveyReply};
use super::{Handle, Input};
use crate::client::Shared;
use crate::state::{FOUNDING_COMMIT, majority};
use crate::storage::Position;

const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);
const PAUSE: Duration = Duration::from_millis(100);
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

/// Surveys again and again, for as long as the voter abstains.
pub(super) async fn run(shared: Arc<Shared>, voter: Handle) {
    let mut misses = 0;
    while !voter.view.borrow().is_voting {
        let needs_floor = !voter.view.borrow().has_surveyed;
        match survey(&shared, needs_floor && misses >= TRIES_BEFORE_FENCING).await {
            Some(finding) => drop(voter.inputs.send(Input::Surveyed(finding)).await),
            None => misses += 1,
        }
        tokio::time::sleep(PAUSE).await;
    }
}

async fn survey(shared: &Shared, fence: bool) -> Option<Finding> {
    let (layout_version, voters) = (shared.layouts.current().version, shared.layouts.voters());
    let mut passes = Vec::new();
    for _ in 0..2 {
        let ask = async |voter: NodeId| {
            let call = shared.env.net.call(voter, Survey { fence, layout_version });
            let reply = timeout(ANSWER_TIMEOUT, call).await.ok()?.ok()?;
            shared.layouts.hear_of(reply.layout_version, voter);
            Some(reply)
        };
        let replies: Vec<SurveyReply> =
            join_all(voters.iter().map(|&voter| ask(voter))).await.into_iter().flatten().collect();
        let is_conclusive =
            replies.len() == voters.len() || (fence && has_confirmed_leader(&replies, voters.len()));
        // Under a newer layout there may be other voters to ask.
        let newest = replies.iter().map(|reply| reply.layout_version).max()?;
        if !is_conclusive || !shared.layouts.has_voters_at(newest, &voters).await {
            return None;
        }
        passes.extend(replies);
    }

    let floor = passes.iter().map(|reply| reply.last).max()?;
    let lost_through = passes.iter().map(|reply| reply.lost_through).max()?;
    if floor.index < lost_through {
        let problem = format!(
            "commits {} to {lost_through} are damaged on every voter that had them; see `hexad recover`",
            floor.index + 1
        );
        return Some(Finding::Lost(problem));
    }
    if floor == Position::default() {
        if shared.layouts.current().version > FOUNDING_COMMIT {
            return Some(Finding::Lost("no voter has the commit log; see `hexad recover`".into()));
        } else if voters.first() == Some(&shared.env.node) {
            return Some(Finding::NoLog);
        }
    }
    Some(Finding::Floor { floor, term: passes.iter().map(|reply| reply.term).max()? })
}

fn has_confirmed_leader(replies: &[SurveyReply], voters: usize) -> bool {
    let term = replies.iter().map(|reply| reply.term).max();
    let backers = || replies.iter().filter(|reply| !reply.is_abstaining && Some(reply.term) == term);
    backers().any(|reply| reply.is_leader) && backers().count() >= majority(voters)
}
