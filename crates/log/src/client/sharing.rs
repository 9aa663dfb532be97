//! Sharing rounds among nodes, so that the leader is not asked once for every query of a large cluster.
//!
//! Only the leader knows the last readable commit, so it is in every round. When it is asked very often it says so.
//! A node that hears this leaves its queries' rounds to a nearby voter for a while, which serves many nodes with one.
//! That costs a round trip within the zone and a short wait, and so is not done otherwise.
//!
//! The rule is the same: the voter's round starts after the question has arrived, and so after the caller called.

use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Commit, History, NodeId, Result};
use hexad_runtime::{Message, TrafficClass};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::Shared;
use super::history::another_history;
use super::read::{HEDGE_AFTER, Lane, read_point};
use crate::incarnation::Incarnation;
use crate::record::ReadPoint;
use crate::voter::messages::News;

/// A voter is busy after this many probes in one window. That is 2,000 a second, or about a twentieth of a core.
const BUSY_PROBES: u32 = 200;
const WINDOW: Duration = Duration::from_millis(100);
/// How long a voter waits for more nodes to share a round. So it starts at most a thousand a second for them.
const SLACK: Duration = Duration::from_millis(1);
/// After up to twice this long a node asks the leader itself again, and hears whether it is still busy.
const SHARING_TIME: Duration = Duration::from_secs(1);
/// A node whose voter has let it down makes its own rounds for this long.
const DISTRUST_TIME: Duration = Duration::from_secs(2);
const TIMEOUT_MAX: Duration = Duration::from_millis(250);

/// Asks a voter for the outcome of its next round. The fields are those of a probe.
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
    /// It holds until the given time.
    choice: Mutex<Option<(Choice, Instant)>>,
}

#[derive(Clone, Copy)]
enum Choice {
    Join { voter: NodeId, time_max: Duration },
    OwnRounds,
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
        self.choice.lock().filter(|&(_, until)| Instant::now() < until).map(|(choice, _)| choice)
    }

    fn choose(&self, choice: Choice, time: Duration) {
        *self.choice.lock() = Some((choice, Instant::now() + time));
    }
}

/// Notes that `leader` has said that it is busy, in a round that took `round_time`.
pub(super) fn relieve(shared: &Shared, leader: NodeId, round_time: Duration) {
    let (me, random, layout) = (shared.env.node, &shared.env.random, shared.layouts.current());
    let mut voters = shared.layouts.voters();
    if shared.sharing.choice().is_some() || voters.contains(&me) {
        return;
    }
    let cost = |voter| (voter == leader, layout.placement.zone_of(voter) != layout.placement.zone_of(me));
    random.shuffle(&mut voters);
    if let Some(voter) = voters.into_iter().min_by_key(|&voter| cost(voter)) {
        let time_max = (HEDGE_AFTER + 2 * round_time).min(TIMEOUT_MAX);
        shared
            .sharing
            .choose(Choice::Join { voter, time_max }, random.duration(SHARING_TIME, 2 * SHARING_TIME));
    }
}

/// A snapshot from a voter's round. After `None` the node must make its own, which also finds out what is wrong.
pub(super) async fn join_round(shared: &Shared) -> Option<ReadPoint> {
    let Choice::Join { voter, time_max } = shared.sharing.choice()? else { return None };
    let Ok(Ok(point)) = timeout(time_max, ask(shared, voter)).await else {
        shared.sharing.choose(Choice::OwnRounds, DISTRUST_TIME);
        return None;
    };
    Some(point)
}

async fn ask(shared: &Shared, voter: NodeId) -> Result<ReadPoint> {
    let (started, forks) = (Instant::now(), shared.env.net.forks());
    let question = JoinRound {
        caller: shared.incarnations.own(),
        history_through: forks.with_history(History::through),
    };
    let round = shared.env.net.call(voter, question).await?;
    forks.learn(&round.history).map_err(|fork| another_history(voter, fork))?;
    shared.incarnations.compare_own(round.caller)?;
    shared.hear_from(voter, round.news);
    shared.contact.lock().note_confirmed(started);
    Ok(read_point(round.news, round.readable))
}

pub(super) fn serve(shared: &Arc<Shared>) {
    let node = shared.clone();
    shared.env.net.handle(move |from, JoinRound { caller, history_through }| {
        let node = node.clone();
        async move {
            let (news, readable) = confirm_for_another(&node, SLACK).await?;
            let history = node.env.net.forks().with_history(|own| own.since(history_through));
            Ok(SharedRound { news, readable, history, caller: node.incarnations.note_caller(from, caller) })
        }
    });
}

/// The leader's news and its last readable commit, from a round that this voter has yet to start.
pub(super) async fn confirm_for_another(node: &Shared, slack: Duration) -> Result<(News, Commit)> {
    if !node.voter()?.view.borrow().is_fresh {
        return Err(node.unreachable("it does not hear the leader either"));
    }
    let point = node.read_commit_in(Lane::Control, slack).await?;
    let (leader, term) = node.leader().map_or((None, 0), |(leader, term)| (Some(leader), term));
    Ok((News { term, leader, commit: point.newest, layout_version: point.layout_version }, point.commit))
}
