//! Finding out from the other voters what this one may have forgotten in a restart.
//!
//! A survey asks every voter where its log ends. It is conclusive if the newest of the logs that it hears of
//! must hold every committed entry. [`quorum`](super::quorum) decides that from the answers: either every voter has
//! given one, or a majority has that is admitted.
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
//! Nor does the log go on if too many voters have empty folders, since they may have committed without the rest. For
//! fewer it takes a running majority or the operator's word, since their disks may only be unmounted.
//!
//! Voters that have all just started may all be old copies, whose votes have since gone to other members. Any member
//! that could have got one may be the only node to know that, so [each must answer too](super::roll_call). Half of the
//! voters do not vouch for a process that has just started, since they may be processes that have been replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use hexad_model::{Commit, Fork, NodeId, Placement};
use tokio::time::{Instant, sleep, timeout};

use super::messages::{Seen, Survey, SurveyReply};
use super::quorum::{
    Basis, allows_stand_ins, are_votes_unmoved, basis, has_admitted_majority, has_confirmed_leader,
    may_have_lost_a_commit,
};
use super::roll_call::{DISK_ADVICE, RollCall, ask_members};
use super::{Handle, Input};
use crate::client::Shared;
use crate::client::outage::name_machines;
use crate::state::{FOUNDING_COMMIT, FOUNDING_TERM};
use crate::storage::Position;

const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);
const PAUSE: Duration = Duration::from_millis(100);
const PAUSE_WHEN_LOST: Duration = Duration::from_secs(2);
/// A voter that believes itself alone listens this long for a leader: its disk may be from before the others.
const ALONE_PAUSE: Duration = Duration::from_millis(250);

/// For this long, a silent member is taken to be starting like the voters, and is not reported. In a large cluster the time
/// runs from the last first answer, since the handshakes with hundreds of members outlast several surveys.
const MEMBER_GRACE: Duration = Duration::from_secs(3);

type Replies = BTreeMap<NodeId, SurveyReply>;

pub(super) enum Finding {
    Floor {
        floor: Position,
        term: u64,
        /// Whether an admitted majority gave it. If not, every disk that was asked may be an old copy.
        is_vouched_for: bool,
    },
    /// No member knows of any commit, and this voter is the one to begin the log.
    NoLog,
    /// The voters that answer lack entries that were committed, or may have been.
    Lost(String),
    /// Some nodes have empty folders, and nobody has said that their disks are lost.
    DisksAway(String),
    /// The last survey found that, and this one has too few answers to say whether it still holds.
    Outdated,
}

/// Surveys again and again, for as long as the voter abstains.
pub(super) async fn run(shared: Arc<Shared>, voter: Handle) {
    if shared.layouts.voters().len() == 1 {
        sleep(ALONE_PAUSE).await;
    }
    let mut grace_from = Instant::now();
    // The latest answer of each member. In a large cluster, some may be late in every single survey.
    let mut members = BTreeMap::new();
    let mut were_disks_away = false;
    // The operator spoke of the survey that was under way.
    shared.declared_lost.send_replace(BTreeSet::new());
    let mut declarations = shared.declared_lost.subscribe();
    while !voter.view.borrow().is_voting {
        let finding = match survey(&shared, &mut grace_from, &mut members).await {
            vouched_for @ Some(Finding::Floor { is_vouched_for: true, .. }) => vouched_for,
            // Only a running quorum says which of two histories is the cluster's.
            finding => shared.env.net.forks().rivalry().map(Finding::Lost).or(finding),
        };
        let finding = finding.or(were_disks_away.then_some(Finding::Outdated));
        were_disks_away = matches!(finding, Some(Finding::DisksAway(_)));
        let mut pause = PAUSE;
        if let Some(Finding::Lost(problem) | Finding::DisksAway(problem)) = &finding {
            tracing::error!("{problem}");
            pause = PAUSE_WHEN_LOST;
        }
        if let Some(finding) = finding {
            let _ = voter.inputs.send(Input::Surveyed(finding)).await;
        }
        let _ = timeout(pause, declarations.changed()).await;
    }
}

/// `None` if it is not conclusive.
async fn survey(
    shared: &Shared,
    grace_from: &mut Instant,
    members: &mut BTreeMap<NodeId, Seen>,
) -> Option<Finding> {
    let (layout, incarnation) = (shared.layouts.current(), shared.incarnations.own());
    let (placement, voters) = (&layout.placement, crate::state::voters(&layout));

    let (first_basis, first) = pass(shared, &voters).await?;
    // In every survey, and not only the first, since a later one may lower the floor.
    let has_leader = has_confirmed_leader(&first, voters.len());
    if has_leader {
        members.clear();
    } else {
        let seen = canvass(shared, &voters).await?;
        // What a stand-in remembers may be all that is left of a commit.
        if first.iter().any(|(node, reply)| reply.is_stand_in && !seen.contains_key(node)) {
            return None;
        }
        if placement.is_large() && seen.keys().any(|node| !members.contains_key(node)) {
            *grace_from = Instant::now();
        }
        members.extend(seen);
    }
    let (second_basis, second) = pass(shared, &voters).await?;
    if !shared.incarnations.establish(incarnation) {
        return None;
    }
    shared.incarnations.save(shared.env.node).await;
    let replies = || first.values().chain(second.values());
    let floor = replies().map(|reply| reply.last).max().unwrap_or_default();
    let stand_ins = Vec::from_iter(second.iter().filter(|(_, it)| it.is_stand_in).map(|(&node, _)| node));
    if may_have_lost_a_commit(&second, floor, voters.len()) {
        return Some(Finding::Lost(format!(
            "the entries from {} on may have been acknowledged, and are damaged on every voter that answers and had \
             them. {}",
            floor.index + 1,
            ways_on(placement, &stand_ins)
        )));
    }

    let seen_commits = members.values().map(Seen::last_commit);
    let committed =
        replies().map(|reply| reply.lost_through).chain(seen_commits).fold(layout.version, Commit::max);
    let committed_term = members.values().map(|seen| seen.history.last_term()).max().unwrap_or(0);
    // The founding commit is the same everywhere, so if that is all that was lost it can be made again. A log that is
    // long enough may still be a deposed leader's, which its term shows.
    if floor.index.max(FOUNDING_COMMIT) < committed || floor.term.max(FOUNDING_TERM) < committed_term {
        let loss = match first_basis {
            Basis::AllVoters | Basis::AllMachines if floor.index < committed => {
                format!("the commits from {} on are lost or damaged on every voter", floor.index + 1)
            }
            _ => "some node knows of commits that no voter which answers has".to_owned(),
        };
        let witness = members.iter().max_by_key(|(_, seen)| (seen.history.last_term(), seen.last_commit()));
        let evidence = witness.map_or_else(String::new, |(&node, seen)| {
            format!(", and {} has seen commit {}", name_machines(placement, &[node]), seen.last_commit())
        });
        return Some(Finding::Lost(format!("{loss}{evidence}. {}", ways_on(placement, &stand_ins))));
    }
    // Two members of different histories cannot reach each other, but this one may be from before they parted. The whole
    // of the newest log is compared, since the entries that it would commit may be of the other history.
    let newest = replies().find(|reply| reply.last == floor)?;
    let parting =
        |(&node, seen): (&NodeId, &Seen)| Some((node, newest.whole_log.agrees_with(&seen.history).err()?));
    if let Some((node, Fork(commit))) = members.iter().find_map(parting) {
        return Some(Finding::Lost(format!(
            "node {node} and the voter with the newest log hold different histories, which have parted by commit \
             {commit}. Stop every node, move the folders of one history aside and keep them, and start the nodes again"
        )));
    }
    let has_begun = committed.max(*shared.known_commit.borrow()) > FOUNDING_COMMIT;
    if has_begun && !allows_stand_ins(placement, &stand_ins) {
        return Some(Finding::Lost(format!(
            "{} of the {} voters have started on empty folders or without a log, and their own may hold commits that the others \
             lack. They are {}. If those disks are only unmounted, put them back; if they are gone for good, stop \
             every node and run `hexad recover`",
            stand_ins.len(),
            voters.len(),
            name_machines(placement, &stand_ins)
        )));
    }
    // A founding that is cut short leaves empty folders too, but never the first voter's, which is written first.
    let may_be_founding = !has_begun && voters.first().is_some_and(|first| !stand_ins.contains(first));
    if [first_basis, second_basis].contains(&Basis::AllMachines) && !may_be_founding {
        let away =
            Vec::from_iter(second.iter().filter(|(_, it)| it.may_get_disk_back).map(|(&node, _)| node));
        // An admitted majority is about to elect a leader, and then lets them in.
        let is_passing = away.is_empty() || has_admitted_majority(&second, voters.len());
        return (!is_passing).then(|| {
            Finding::DisksAway(format!(
                "the log waits for the disk of {}, which started on an empty folder or without a log. That disk may \
                 hold the only copy of an acknowledged write. {DISK_ADVICE}",
                name_machines(placement, &away)
            ))
        });
    }
    // A node that was being given a vote may have used it, and may be the last to know. It runs no voter until it has
    // that layout, so it answers as a member.
    let newcomers = replies().filter(|reply| reply.last == floor).flat_map(|reply| &reply.newcomers);
    let mut silent =
        newcomers.filter(|node| !has_leader && !voters.contains(node) && !members.contains_key(node));
    if let Some(&newcomer) = silent.next() {
        return Some(Finding::Lost(format!(
            "the log waits for {}, which was being given a vote. Start it; or if its disk is gone for good, start \
             an empty node in its place, or stop every node and run `hexad recover`",
            name_machines(placement, &[newcomer])
        )));
    }

    let is_vouched_for = has_admitted_majority(&second, voters.len());
    // As when a lone voter has given this node the second vote. No majority is admitted until this one is.
    let is_witnessed = shared.has_met_quorum.load(Ordering::Relaxed) && are_votes_unmoved(&second, &voters);
    if !is_vouched_for && !has_leader && !is_witnessed {
        let roll_call = RollCall { placement, answers: members };
        let me = placement.member(shared.env.node);
        let endpoint = me.map(|me| me.http.as_str());
        if let Some(problem) = roll_call.wait_for_silent(&shared.declared_lost.borrow(), endpoint) {
            // Hundreds of handshakes can take minutes on starved cores, and there is nothing to recover yet.
            let problem =
                if may_be_founding && floor.index == 0 { roll_call.wait_for_founders() } else { problem };
            return (grace_from.elapsed() > MEMBER_GRACE).then_some(Finding::Lost(problem));
        }
        if let Some(problem) =
            roll_call.wait_for_disks(&shared.declared_lost.borrow()).filter(|_| !may_be_founding)
        {
            return Some(Finding::DisksAway(problem));
        }
    }

    if floor.index == 0 && voters.first() == Some(&shared.env.node) {
        // Empty voters are no proof that the cluster is new: a silent member may hold its data.
        let (seen, layout) = (ask_members(shared, ANSWER_TIMEOUT).await, shared.layouts.current());
        let is_new = seen.len() == layout.placement.members().len()
            && seen.values().all(|seen| seen.commit.max(seen.layout_version) <= FOUNDING_COMMIT);
        return is_new.then_some(Finding::NoLog);
    }
    let term = replies().map(|reply| reply.term).max().unwrap_or_default();
    Some(Finding::Floor { floor, term, is_vouched_for })
}

/// What an operator can do about commits that the voters lack. A recovery comes last, since it gives them up.
fn ways_on(placement: &Placement, stand_ins: &[NodeId]) -> String {
    let disks = match stand_ins {
        [] => "If voters have started on old copies of their disks".to_owned(),
        _ => format!(
            "If the disk of {} is only unmounted, or others are old copies",
            name_machines(placement, stand_ins)
        ),
    };
    format!(
        "{disks}, stop those nodes, put their current disks back and start them again. Otherwise stop every node and \
         run `hexad recover`, which says what it would drop"
    )
}

/// Asks every voter once. `None` if too few answer, or if the voters turn out to be others.
async fn pass(shared: &Shared, voters: &[NodeId]) -> Option<(Basis, Replies)> {
    let replies = ask_voters(shared, voters).await;
    let basis = basis(&shared.layouts.current().placement, &replies)?;
    let rumoured = if voters.len() == 1 { shared.layouts.rumoured_version() } else { 0 };
    let newest = replies.values().map(|reply| reply.layout_version).fold(rumoured, Commit::max);
    has_same_voters(shared, voters, newest).await.then_some((basis, replies))
}

/// The answers of those of `voters` that give one promptly, and that no answer shows to have restarted since.
pub(super) async fn ask_voters(shared: &Shared, voters: &[NodeId]) -> Replies {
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

/// As [`ask_members`], but `None` if the voters turn out to be others.
async fn canvass(shared: &Shared, voters: &[NodeId]) -> Option<BTreeMap<NodeId, Seen>> {
    let members = ask_members(shared, ANSWER_TIMEOUT).await;
    let newest = members.values().map(|seen| seen.layout_version).max().unwrap_or(0);
    has_same_voters(shared, voters, newest).await.then_some(members)
}

/// Under a newer layout there may be other voters to ask.
async fn has_same_voters(shared: &Shared, voters: &[NodeId], layout_version: Commit) -> bool {
    shared.layouts.at_least(layout_version).await.is_ok() && shared.layouts.voters() == voters
}
