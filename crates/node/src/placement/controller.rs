//! The loop that keeps the placement healthy. It runs on every node, and acts only on the log's leader.
//!
//! The leader asks every member for its status. That is one message for each node in each review, and only
//! the voters do anything to be known alive: they renew a [lease](super::lease).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hexad_log::{ClearRoom, Outcome, Record};
use hexad_model::{Commit, Error, Format, Layout, NodeId, Placement, Purge, Result};
use hexad_runtime::{Message, TrafficClass};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::lease::{AskLease, Grant};
use super::pending_votes::{VoteIsDue, VotersStay, due_a_vote};
use super::review::{ExtraRules, Needs, Observation, Review, StalledRepair};
use crate::replicas::BUSY_BYTES_PER_SECOND;
use crate::status::AskStatus;
use crate::{Node, NodeState, NodeStatus, Settings};

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// So many members are asked at once, this far apart. A thousand answers would hold up the log, and each alone would wake it.
const STATUSES_AT_ONCE: u32 = 24;
const STATUS_GAP: Duration = Duration::from_millis(12);
/// The time between reviews while the loss of one zone would stop the log, which the next change of a vote mends.
const URGENT_INTERVAL: Duration = Duration::from_millis(200);
const APPEND_TIMEOUT: Duration = Duration::from_secs(10);
/// Splits are no longer kept waiting for a disk that has been sick for this long. A split's own syncs can stall a slow
/// disk for some seconds, and it must still end.
const SICKNESS_TOLERATED: Duration = Duration::from_secs(15);
/// A node that cannot write is replaced only by one that has room for twice this, and so is not about to be full too.
const RELIEF_BYTES_MIN: u64 = 64 << 20;
/// Room must have been short for the time of so many reviews, by default three minutes, before a shard is split or moved for it.
const SHORTAGE_REVIEWS: u32 = 90;

/// For how long leaders have watched each silent member. The leader tells the other voters after each review,
/// or a cluster whose leader keeps changing would never replace a node.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Silences(BTreeMap<NodeId, Duration>);

impl Message for Silences {
    const NAME: &'static str = "node.silences";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Reply = ();
}

pub(crate) async fn control(node: Arc<Node>) {
    let founders: BTreeSet<NodeId> =
        node.identity().founding.members.iter().map(|member| member.id).collect();
    let silences = Arc::new(Mutex::new(Silences::default()));
    let (told, log) = (silences.clone(), node.log().clone());
    node.env().net.handle(move |from, silences: Silences| {
        if log.status().leader == Some(from) {
            *told.lock() = silences;
        }
        std::future::ready(Ok(()))
    });
    // Held from the moment that a node is judged dead until the placement has been changed accordingly.
    let deciding = Arc::new(tokio::sync::Mutex::new(()));
    let shared = (node.clone(), silences.clone(), deciding.clone());
    node.env().net.handle(move |from, AskLease| {
        let (node, silences, deciding) = shared.clone();
        async move {
            // A node behind a firewall may be able to dial out. It is of no use unless the leader can reach it too.
            let is_silent = silences.lock().0.contains_key(&from);
            if is_silent && ask_status(&node, from).await.is_none_or(|status| status.cannot_write()) {
                return Err(Error::Unavailable(format!(
                    "the leader cannot reach node {from}, or it cannot write"
                )));
            }
            let decided = deciding.lock().await;
            forget_silence(&node, from, &silences);
            drop(decided);
            grant_lease(&node).await
        }
    });
    let this = node.clone();
    node.env().net.handle(move |_, word: VotersStay| {
        this.pending_votes.note(word);
        std::future::ready(Ok(()))
    });
    let this = node.clone();
    node.env().net.handle(move |_, VoteIsDue(version)| {
        let node = this.clone();
        async move { node.log().layout_at_least(version).await.map(drop) }
    });
    let mut needs = Needs::default();
    // A small purge can erase its terms between two reviews, and would still wait for the copies that it has met.
    let mut heeded_purge = node.log().layout().purge;
    loop {
        let (began, term) = (Instant::now(), node.log().status().term);
        let is_urgent = node.log().layout().placement.indispensable_zone().is_some();
        let interval = node.settings().review_interval;
        sleep(if is_urgent { interval.min(URGENT_INTERVAL) } else { interval }).await;
        if !node.log().status().is_leader {
            node.stalled_repairs.lock().clear();
            needs = Needs::default();
            heeded_purge = node.log().layout().purge;
            continue;
        }
        let layout = node.log().layout();
        let (before, asked_at) = (node.log().status().term, node.log().known_commit());
        let statuses = ask_statuses(&node, &layout.placement).await;
        node.log().note_clear_room(before, least_clear_room(&layout.placement, &statuses, asked_at));
        let _deciding = deciding.lock().await;
        // One that has lost the lead meanwhile may itself be what is cut off.
        if !node.log().status().is_leader {
            continue;
        }
        let watched = if node.log().status().term == term { began.elapsed() } else { Duration::ZERO };
        let observations = silences.lock().observe(statuses, watched, node.settings().dead_after);
        tell_voters(&node, &silences);
        let review = Review {
            observations: &observations,
            founders: &founders,
            free_to_leave: &node.log().free_to_leave(),
            voters_max: node.settings().voters_max,
            shard_bytes_max: node.settings().shard_bytes_max,
            has_bands: !layout.bands.is_empty(),
            splits_from: layout.allows_splits().then_some(layout.version),
            extra_rules: extra_rules(node.settings(), &layout, heeded_purge),
            needs: &needs,
            shortage_time: interval.saturating_mul(SHORTAGE_REVIEWS),
        };

        tell_those_due_a_vote(&node, &review, layout.version, &layout.placement);

        // A vote goes in a record of its own, so that the log's refusing it holds up no repair. It is changed in the
        // same review, because writes may be waiting for it while the repairs go on for hours.
        let (mut version, mut placement) = (layout.version, layout.placement.clone());
        let mut has_failed = false;
        for step in [Review::next_replicas, Review::next_voters] {
            let Some(next) = step(&review, &placement).map(Arc::new) else { continue };
            let record = Record::SetPlacement { layout_version: version, placement: next.clone() };
            match node.log().append(record, Instant::now() + APPEND_TIMEOUT).await {
                Ok(Outcome::Committed { commit, .. }) => {
                    announce(commit, &placement, &next);
                    (version, placement) = (commit, next);
                }
                outcome => {
                    tracing::debug!(?outcome, "the placement was not changed");
                    has_failed = true;
                    break;
                }
            }
        }
        note_stalled_repairs(&node, review.stalled_repairs(&placement));
        needs = review.needs_after(watched, &layout.placement);
        if !has_failed {
            heeded_purge = layout.purge;
        }
    }
}

fn extra_rules(settings: &Settings, layout: &Layout, heeded_purge: Purge) -> Option<ExtraRules> {
    Some(ExtraRules {
        busy_from: settings.busy_from().filter(|_| layout.format >= Format::V17)?,
        waits_from_ms: settings.extra_replicas_from_waits_ms,
        copy_bytes_per_second: settings.copy_bytes_per_second.min(BUSY_BYTES_PER_SECOND),
        is_erasing: layout.purge.is_erasing() || layout.purge != heeded_purge,
    })
}

/// Logs each when it begins, and not at every review.
fn note_stalled_repairs(node: &Node, stalls: Vec<StalledRepair>) {
    let known = std::mem::replace(&mut *node.stalled_repairs.lock(), stalls.clone());
    for stall in stalls.iter().filter(|stall| !known.iter().any(|it| it.is_like(stall))) {
        tracing::warn!("{stall}");
    }
}

/// The room that all the members have, by their answers to a question that was asked after the commit `asked_at`.
fn least_clear_room(
    placement: &Placement,
    statuses: &[(NodeId, Option<NodeStatus>)],
    asked_at: Commit,
) -> ClearRoom {
    let reported = statuses.iter().filter_map(|(_, status)| Some(status.as_ref()?.clear_room));
    let kept = reported.map(|room| room.capacity - room.free).max().unwrap_or(0);
    let rooms = statuses.iter().map(|(node, status)| match status {
        Some(status) => status.clear_room,
        None => crate::replicas::clear_room::room_of_absent(placement, *node, kept),
    });
    rooms.fold(ClearRoom { counted_through: asked_at, ..ClearRoom::UNLIMITED }, ClearRoom::shared_with)
}

/// Tells nodes that they are due a vote, and if none is coming, as when the nodes that would get one with them are dead.
fn tell_those_due_a_vote(node: &Node, review: &Review<'_>, version: Commit, placement: &Placement) {
    let due = due_a_vote(placement, review.voters_max);
    due.iter().for_each(|&member| node.env().net.send(member, VoteIsDue(version)));
    if !due.is_empty() && review.do_voters_stay(placement, &due) {
        let word = VotersStay(placement.voters().map(|voter| voter.id).collect());
        due.into_iter().for_each(|member| node.env().net.send(member, word.clone()));
    }
}

fn tell_voters(node: &Node, silences: &Mutex<Silences>) {
    for voter in node.log().layout().placement.voters().filter(|it| it.id != node.env().node) {
        node.env().net.send(voter.id, silences.lock().clone());
    }
}

/// Forgets that `voter` has been silent, so that it keeps its vote for at least another `dead_after`.
fn forget_silence(node: &Node, voter: NodeId, silences: &Mutex<Silences>) {
    let was_silent = silences.lock().0.remove(&voter).is_some();
    if was_silent {
        tell_voters(node, silences);
    }
}

async fn grant_lease(node: &Node) -> Result<Grant> {
    let term = node.log().status().term;
    // A leader that has been deposed must promise nothing, so a quorum confirms that this one has not.
    let point = node.log().read_commit().await?;
    let status = node.log().status();
    if !status.is_leader || status.term != term {
        return Err(Error::Unavailable("this node does not lead the commit log".into()));
    }
    Ok(Grant::new(point.layout_version, node.settings().dead_after))
}

/// A node that cannot reach the log is of no more use than one that is down, so neither has a status.
async fn ask_status(node: &Node, member: NodeId) -> Option<NodeStatus> {
    let answer = timeout(STATUS_TIMEOUT, node.env().net.call(member, AskStatus)).await;
    answer.ok()?.ok().filter(|status| status.state != NodeState::Unreachable)
}

async fn ask_statuses(node: &Node, placement: &Placement) -> Vec<(NodeId, Option<NodeStatus>)> {
    let calls = (0..).zip(placement.members()).map(|(turn, member)| async move {
        sleep(STATUS_GAP * (turn / STATUSES_AT_ONCE)).await;
        (member.id, ask_status(node, member.id).await)
    });
    join_all(calls).await
}

impl Silences {
    /// `watched` is the time since the last review.
    fn observe(
        &mut self,
        statuses: Vec<(NodeId, Option<NodeStatus>)>,
        watched: Duration,
        dead_after: Duration,
    ) -> BTreeMap<NodeId, Observation> {
        let before = std::mem::take(&mut self.0);
        let answers = statuses.iter().filter_map(|(_, status)| status.as_ref());
        // For each zone that has a disk which is not sick, the most room that one of them has.
        let mut room_by_zone = BTreeMap::<String, u64>::new();
        for status in answers.filter(|it| it.disk_sickness.is_none()) {
            let room = room_by_zone.entry(status.zone.clone()).or_default();
            *room = status.usable_bytes().max(*room);
        }
        let could_be_relieved = |status: &NodeStatus| {
            let largest_bytes = status.replicas.iter().map(|it| it.disk_bytes).max().unwrap_or_default();
            room_by_zone.get(&status.zone).is_some_and(|&room| room / 2 > largest_bytes.max(RELIEF_BYTES_MIN))
        };
        let observe = |(id, status): (NodeId, Option<NodeStatus>)| {
            let living = match status {
                None => Observation::Silent,
                Some(NodeStatus { disk_sickness: Some(sickness), zone, .. }) => {
                    let is_lasting = sickness.lasted >= SICKNESS_TOLERATED;
                    let living = if is_lasting { Observation::Sick } else { Observation::Silent };
                    // A sick disk counts as silence only while another could take over. So a fault that hits all
                    // disks costs no node its place.
                    if !room_by_zone.contains_key(&zone) {
                        return (id, living);
                    }
                    living
                }
                // A full disk still serves reads, but leaves the cluster a fault short.
                Some(status) if status.cannot_write() && could_be_relieved(&status) => {
                    Observation::Answered(status)
                }
                Some(status) => return (id, Observation::Answered(status)),
            };
            let silence = before.get(&id).map_or(Duration::ZERO, |&silence| silence + watched);
            self.0.insert(id, silence);
            match living {
                living if silence < dead_after => (id, living),
                Observation::Answered(status) => (id, Observation::Full(status)),
                _ => (id, Observation::Dead),
            }
        };
        statuses.into_iter().map(observe).collect()
    }
}

fn announce(commit: Commit, before: &Placement, after: &Placement) {
    for shard in after.shards().iter().filter(|&shard| before.shard(shard.id) != Some(shard)) {
        tracing::info!(commit, shard = %shard.id, replicas = ?shard.replicas, "placed");
    }
    for shard in after.splitting.difference(&before.splitting) {
        tracing::info!(commit, %shard, "splitting");
    }
    for node in after.given_up.difference(&before.given_up) {
        tracing::info!(commit, node, "given up for dead");
    }
    for member in before.members() {
        match after.member(member.id) {
            None => tracing::info!(commit, node = member.id, "drained and removed"),
            Some(now) if now.voter != member.voter => {
                tracing::info!(commit, node = member.id, voter = now.voter, "a vote changes hands");
            }
            Some(_) => {}
        }
    }
}
