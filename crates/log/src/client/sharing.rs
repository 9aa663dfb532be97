//! Sharing rounds among nodes, so that the leader is not asked once for every query of a large cluster.
//!
//! Only the leader knows the last readable commit, so it is in every round. When it is asked very often it says so.
//! A node that hears this leaves its queries' rounds to a nearby *relay* for a while, which serves many nodes with one.
//! That costs a round trip within the zone and a short wait, and so is not done otherwise. Only the probes beyond the
//! leader's limit are told, so just enough nodes share to keep it there, whatever the rate of queries.
//!
//! In a small cluster the relays are the voters. In a large one they are ordinary nodes, so that no voter hears of every query.
//! Where a small cluster's round trips are long, a node waits less if it *spaces* its own rounds, and so it does that instead.
//!
//! The rule is the same: the relay's round starts after the question has arrived, and so after the caller called. Times
//! decide only who is asked and when, and never whether an answer is good.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Commit, History, NodeId, Placement, Result};
use hexad_runtime::{Message, TrafficClass};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::Shared;
use super::history::another_history;
use super::read::{HEDGE_AFTER, Lane, read_point};
use crate::incarnation::Incarnation;
use crate::record::ReadPoint;
use crate::voter::messages::News;

/// A voter is busy after this many probes in one window. That is 2,000 a second, or about a twentieth of a core.
const BUSY_PROBES: u32 = 200;
const WINDOW: Duration = Duration::from_millis(100);
const NODES_PER_RELAY: usize = 32;
/// How long a voter waits for more nodes to share a round. So it starts at most a thousand a second for them.
const SLACK: Duration = Duration::from_millis(1);
/// All other relays together start at most one round in this time. That must be too few to make the leader busy.
const GAP_PER_RELAY: Duration = Duration::from_micros(800);
/// Nodes that space their rounds together start at most one in this time. That is as often as five voters do for others.
const GAP_PER_NODE: Duration = Duration::from_micros(200);
/// After up to twice this long a node asks the leader itself again, and hears whether it is still busy.
const SHARING_TIME: Duration = Duration::from_secs(1);
/// A relay that has let a node down is its last choice for this long.
const DISTRUST_TIME: Duration = Duration::from_secs(10);
/// And for this long it is no choice at all. On busy machines all are late at times, and nodes must not stay with the voters.
const EXCLUSION_TIME: Duration = Duration::from_secs(1);
/// A relay may take twice as long as the slowest round that this node has joined in this time. Otherwise, on busy machines,
/// hedges would give the voters their load back.
const SLOWEST_JOIN_LIFE: Duration = Duration::from_secs(5);
const HEDGE_AFTER_MAX: Duration = Duration::from_millis(150);

/// Asks a relay for the outcome of its next round. The fields are those of a probe.
#[derive(Serialize, Deserialize)]
struct JoinRound {
    caller: Incarnation,
    history_through: Commit,
}

#[derive(Serialize, Deserialize)]
struct SharedRound {
    news: News,
    readable: Commit,
    history: History,
    caller: Incarnation,
}

impl Message for JoinRound {
    const NAME: &'static str = "log.join-round";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Snapshot;
    type Reply = SharedRound;
}

#[derive(Default)]
pub(crate) struct Sharing {
    /// When this voter's present window began, and the probes that it has answered since.
    probes: Mutex<Option<(Instant, u32)>>,
    choice: Mutex<Option<Choice>>,
    /// The least time between this node's own rounds for queries, and until when that holds.
    spacing: Mutex<Option<(Duration, Instant)>>,
    /// When each relay last let this node down.
    distrusted: Mutex<BTreeMap<NodeId, Instant>>,
    /// The longest that this node has lately waited after asking a relay, and when.
    slowest_join: Mutex<Option<(Duration, Instant)>>,
    /// When the latest round that was spaced, or was for others, started or is to start.
    round_at: Mutex<Option<Instant>>,
}

#[derive(Clone, Copy)]
struct Choice {
    relay: NodeId,
    hedge_after: Duration,
    until: Instant,
}

impl Sharing {
    /// Counts a probe, and says whether this voter is busy.
    pub fn count_probe(&self) -> bool {
        let (now, mut probes) = (Instant::now(), self.probes.lock());
        let (began, count) = probes.filter(|&(began, _)| now - began < WINDOW).unwrap_or((now, 0));
        *probes = Some((began, count + 1));
        count >= BUSY_PROBES
    }

    fn choice(&self) -> Option<Choice> {
        self.choice.lock().filter(|choice| Instant::now() < choice.until)
    }

    /// How long a query waits for this node's next round, if those are spaced.
    pub(super) fn spaced_slack(&self) -> Option<Duration> {
        let spacing = self.spacing.lock().filter(|&(_, until)| Instant::now() < until);
        spacing.map(|(gap, _)| self.slack(gap))
    }

    fn slowest_join(&self) -> Duration {
        let recent = self.slowest_join.lock().filter(|(_, at)| at.elapsed() < SLOWEST_JOIN_LIFE);
        recent.map_or(Duration::ZERO, |(time, _)| time)
    }

    fn note_join(&self, time: Duration) {
        if time > self.slowest_join() {
            *self.slowest_join.lock() = Some((time, Instant::now()));
        }
    }

    fn distrust(&self, relay: NodeId) {
        self.choice.lock().take_if(|choice| choice.relay == relay);
        self.distrusted.lock().insert(relay, Instant::now());
    }

    /// The time until this node's next round, if they are `gap` apart. One that comes after a quiet spell does not wait.
    fn slack(&self, gap: Duration) -> Duration {
        let (now, mut round_at) = (Instant::now(), self.round_at.lock());
        let next = round_at.map_or(now, |at| if at > now { at } else { now.max(at + gap) });
        *round_at.insert(next) - now
    }
}

/// A large cluster has one for each stretch of a zone's nodes. Nothing depends on two nodes agreeing on them.
fn relays(placement: &Placement) -> Vec<NodeId> {
    if !placement.is_large() {
        return placement.voters().map(|voter| voter.id).collect();
    }
    let mut zones: BTreeMap<&str, Vec<NodeId>> = BTreeMap::new();
    for member in placement.members().iter().filter(|member| !member.voter) {
        zones.entry(&member.zone).or_default().push(member.id);
    }
    let stretches = zones.values().flat_map(|nodes| nodes.chunks(NODES_PER_RELAY));
    stretches.map(|nodes| nodes[nodes.len() / 2]).collect()
}

/// The least time between two rounds of a relay that does not vote. Each of three zones may end in a short stretch.
fn round_gap(placement: &Placement) -> Duration {
    GAP_PER_RELAY * (placement.members().len() / NODES_PER_RELAY + 3) as u32
}

/// Notes that `leader` has said that it is busy, in a round that took `round_time`.
pub(super) fn relieve(shared: &Shared, leader: NodeId, round_time: Duration) {
    let (me, random, layout) = (shared.env.node, &shared.env.random, shared.layouts.current());
    let (sharing, placement) = (&shared.sharing, &layout.placement);
    let is_spacing = sharing.spacing.lock().is_some_and(|(_, until)| Instant::now() < until);
    if is_spacing || sharing.choice().is_some() || shared.layouts.voters().contains(&me) {
        return;
    }
    let until = Instant::now() + random.duration(SHARING_TIME, 2 * SHARING_TIME);
    let gap = GAP_PER_NODE * placement.members().len() as u32;
    // A query waits for half a gap on average, or else for the relay's slack and a further round trip.
    if !placement.is_large() && gap / 2 <= SLACK + round_time {
        *sharing.spacing.lock() = Some((gap, until));
        return;
    }
    let (mut relays, mut distrusted) = (relays(placement), sharing.distrusted.lock());
    distrusted.retain(|_, at| at.elapsed() < DISTRUST_TIME);
    relays.retain(|relay| distrusted.get(relay).is_none_or(|at| at.elapsed() >= EXCLUSION_TIME));
    random.shuffle(&mut relays);
    let cost = |&relay: &NodeId| {
        (relay == leader, distrusted.get(&relay).copied(), placement.zone_of(relay) != placement.zone_of(me))
    };
    *sharing.choice.lock() = relays.into_iter().min_by_key(cost).map(|relay| Choice {
        relay,
        hedge_after: round_gap(placement) + HEDGE_AFTER + 2 * round_time,
        until,
    });
}

/// A snapshot from a relay's round, or else from `own_round`. That begins as soon as the relay fails or is late, and also
/// finds out what is wrong.
pub(super) async fn join_round_or(
    shared: &Shared,
    mut own_round: impl Future<Output = Result<ReadPoint>> + Unpin,
) -> Result<ReadPoint> {
    let Some(Choice { relay, hedge_after, .. }) = shared.sharing.choice() else { return own_round.await };
    let (sharing, began) = (&shared.sharing, Instant::now());
    let hedge = async {
        sleep(hedge_after.max(2 * sharing.slowest_join()).min(HEDGE_AFTER_MAX)).await;
        (&mut own_round).await
    };
    let (is_from_relay, outcome) = tokio::select! {
        biased;
        joined = ask(shared, relay) => (joined.is_ok(), joined.ok().map(Ok)),
        own = hedge => (false, Some(own)),
    };
    sharing.note_join(began.elapsed());
    if !is_from_relay {
        sharing.distrust(relay);
    }
    match outcome {
        Some(outcome) => outcome,
        None => own_round.await,
    }
}

async fn ask(shared: &Shared, relay: NodeId) -> Result<ReadPoint> {
    let (started, forks) = (Instant::now(), shared.env.net.forks());
    let question = JoinRound {
        caller: shared.incarnations.own(),
        history_through: forks.with_history(History::through),
    };
    let round = shared.env.net.call(relay, question).await?;
    forks.learn(&round.history).map_err(|fork| another_history(relay, fork))?;
    shared.incarnations.compare_own(round.caller)?;
    shared.hear_from(relay, round.news);
    shared.contact.lock().note_confirmed(started);
    Ok(read_point(round.news, round.readable))
}

pub(super) fn serve(shared: &Arc<Shared>) {
    let node = shared.clone();
    shared.env.net.handle(move |from, JoinRound { caller, history_through }| {
        let node = node.clone();
        async move {
            let ((news, readable), caller) = if node.voter.lock().is_some() {
                (confirm_for_another(&node, SLACK).await?, node.incarnations.note_caller(from, caller))
            } else {
                // Whether the caller has been replaced is for the voters to say, who hear from it every two seconds.
                let slack = node.sharing.slack(round_gap(&node.layouts.current().placement));
                (next_round(&node, slack).await?, caller)
            };
            let history = node.env.net.forks().with_history(|own| own.since(history_through));
            Ok(SharedRound { news, readable, history, caller })
        }
    });
}

/// The leader's news and its last readable commit, from a round that this voter has yet to start.
pub(super) async fn confirm_for_another(node: &Shared, slack: Duration) -> Result<(News, Commit)> {
    if !node.voter()?.view.borrow().is_fresh {
        return Err(node.unreachable("it does not hear the leader either"));
    }
    next_round(node, slack).await
}

/// Rounds of this lane are never left to another relay.
async fn next_round(node: &Shared, slack: Duration) -> Result<(News, Commit)> {
    let point = node.read_commit_in(Lane::Control, slack).await?;
    let (leader, term) = node.leader().map_or((None, 0), |(leader, term)| (Some(leader), term));
    Ok((News { term, leader, commit: point.newest, layout_version: point.layout_version }, point.commit))
}
