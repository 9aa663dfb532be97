//! The failure detector: tells a peer that is busy from one that is frozen or cut off.
//!
//! There are no heartbeats between all nodes, which would grow with the square of their number. A call may rightly
//! take minutes, so it has no timeout either. Instead its peer is pinged while the reply is outstanding, and a call
//! of ordinary length sends no ping at all. The peer's control thread answers, however busy its queries are, and
//! says whether its replicas are current and how long its queues are.
//!
//! A peer that is down or slow is pinged again whenever somebody asks about it, so an idle node sends nothing.
//! What is learnt here only orders the choice of replicas. It never decides an answer.
//!
//! A late ping is reason enough to go round a peer. It takes more to tell a client that a shard is out of reach:
//! see [`Peers::is_lost`].

use std::future::ready;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use hexad_model::{NodeId, Placement, Shard};
use hexad_runtime::{Env, Message, Network, RpcError, TrafficClass};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::patience::{CallKind, Doubt, Patience, Record, Timing};
use crate::queue::CrowdDelays;
use crate::tuning::{
    FREE_PINGS_NODES_MAX, LATENESS_HALF_LIFE, LOST_AFTER_DIALLING, LOST_AFTER_LATE_PINGS, LOST_AFTER_MAX,
    PROBE_GAP_PER_NODE, QUEUE_DELAY_MAX, ROUNDS_PER_TIMEOUT, SAMPLES_AVERAGED, SLOW_PING_HALF_LIFE,
    SLOW_PINGS_PER_QUERY, SLOWNESS_KEPT, STEERING_MARGIN, TIMEOUT_MAX, TIMEOUT_MIN, TIMEOUTS_PER_LAG,
    TOLERATED_LOSS_PARTS, UNAVAILABLE_AFTER, WATCH_GAP_PER_NODE,
};
use crate::{Class, Priority, Scheduler};

#[derive(Serialize, Deserialize)]
struct Ping;

/// What a node says of its own replicas.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Health {
    /// Whether the replicas that the node is meant to serve are current.
    pub is_ready: bool,
    /// It is not ready, but only because commits come faster than it can apply them.
    pub is_outrun: bool,
    /// How long one of them has been keeping readers waiting, for a commit or for the disk. A node whose feed is cut may be unable
    /// to call anybody, so this is how its callers hear of that.
    pub lag: Duration,
}

impl Health {
    /// The health of a node that has nothing to report.
    pub const GOOD: Self = Self { is_ready: true, is_outrun: false, lag: Duration::ZERO };
}

#[derive(Default, Serialize, Deserialize)]
struct Pong {
    health: Health,
    /// The queueing delays that are long enough to matter.
    delays: Vec<(Class, Duration)>,
}

impl Message for Ping {
    const NAME: &'static str = "peers.ping";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const IS_BRIEF: bool = true;
    const WATCHES_QUERIES: bool = true;
    type Reply = Pong;
}

/// Has a node try [`Peers::are_alive`] from where it stands.
#[derive(Serialize, Deserialize)]
struct Reaches {
    count: usize,
    nodes: Vec<NodeId>,
}

impl Message for Reaches {
    const NAME: &'static str = "peers.reaches";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
    type Reply = bool;
}

/// How a node is doing, as far as one class of query is concerned.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Condition {
    /// It is silent, is not ready, or has lately failed a call.
    pub is_down: bool,
    /// How much later than on an idle neighbour a call would start there: the round trip, the queueing delay and the lag.
    /// A node that has lately been outrun counts as far away.
    pub latency: Duration,
    /// The part of its reported queueing delay that cannot have passed yet.
    pub backlog: Duration,
}

/// One node's view of the others.
#[derive(Clone)]
pub struct Peers(Arc<Shared>);

struct Shared {
    env: Env,
    scheduler: Scheduler,
    health: OnceLock<Box<dyn Fn() -> Health + Send + Sync>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// It has at most one entry for each member.
    peers: FxHashMap<NodeId, Peer>,
    /// The longest round trip of a recent ping to any peer, and when it was measured.
    slowest_ping: Option<(Duration, Instant)>,
    /// The longest that some peer has lately taken over each of two pings in a row, and when. A peer that wakes
    /// from a freeze is late only once, so this tells of machines that are short of cores.
    lateness: Option<(Duration, Instant)>,
    patience: Patience,
}

#[derive(Default)]
struct Peer {
    /// When the ping that is now outstanding was sent.
    pinged_at: Option<Instant>,
    /// When the last ping was answered or failed.
    ping_ended_at: Option<Instant>,
    /// Whether the last ping was answered, and with what.
    pong: Option<Pong>,
    /// Those that `pong` shows.
    crowd_delays: CrowdDelays,
    /// When somebody last blamed it for a failure, unless it has been cleared since.
    blamed_at: Option<Instant>,
    /// When it was first found down or slow, unless a ping has since shown it well for every class.
    troubled_since: Option<Instant>,
    /// A moving average.
    round_trip: Duration,
    /// That of the last ping that was answered.
    last_round_trip: Duration,
    /// When the first ping was sent since the last answer that showed it [fit](Peer::was_fit).
    unconfirmed_since: Option<Instant>,
    /// Whether the last ping could not even be sent, and that was plain at once.
    refuses_connections: bool,
    record: Record,
}

/// What is left of a `sample` that has halved with each `half_life` since it was taken.
pub(crate) fn faded(sample: Option<(Duration, Instant)>, half_life: Duration) -> Duration {
    let Some((value, at)) = sample.filter(|(value, _)| !value.is_zero()) else { return Duration::ZERO };
    value.mul_f64(0.5f64.powf(at.elapsed().div_duration_f64(half_life)))
}

impl State {
    fn slowest_ping(&self) -> Duration {
        faded(self.slowest_ping, SLOW_PING_HALF_LIFE)
    }

    fn lateness(&self) -> Duration {
        faded(self.lateness, LATENESS_HALF_LIFE)
    }

    fn is_lost(&self, net: &Network, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| {
            // Once the dial is answered, the greeting and the ping have yet to be.
            let is_first_dial = peer.pinged_at == peer.unconfirmed_since
                && net.is_dialling(node, Ping::TRAFFIC_CLASS, TIMEOUT_MIN);
            let limit_min = if is_first_dial { LOST_AFTER_DIALLING } else { UNAVAILABLE_AFTER };
            let limit = (self.lateness() * LOST_AFTER_LATE_PINGS).clamp(limit_min, LOST_AFTER_MAX);
            peer.refuses_connections || peer.unconfirmed_since.is_some_and(|since| since.elapsed() >= limit)
        })
    }

    fn timeout(&self) -> Duration {
        // Every call asks, and a sample that cannot matter is not worth fading.
        let slowest_ping = self.slowest_ping.filter(|&(round_trip, _)| round_trip * 2 > TIMEOUT_MIN);
        (faded(slowest_ping, SLOW_PING_HALF_LIFE) * 2).clamp(TIMEOUT_MIN, TIMEOUT_MAX)
    }
}

impl Peer {
    fn silence(&self) -> Duration {
        self.pinged_at.map_or(Duration::ZERO, |at| at.elapsed())
    }

    /// The lag that it last reported, unless that was short enough to be a matter of course.
    fn lag(&self) -> Duration {
        self.pong
            .as_ref()
            .map(|pong| pong.health.lag)
            .filter(|&lag| lag >= TIMEOUT_MIN * TIMEOUTS_PER_LAG)
            .unwrap_or_default()
    }

    /// Whether the last ping was answered, and showed nothing worse than too much work.
    fn was_fit(&self) -> bool {
        self.pong.as_ref().is_some_and(|pong| pong.health.is_ready || pong.health.is_outrun)
    }

    fn fails_pings(&self, timeout: Duration) -> bool {
        let was_ready = self.pong.as_ref().is_some_and(|pong| pong.health.is_ready);
        (self.ping_ended_at.is_some() && !was_ready) || self.silence() > timeout
    }

    fn is_ping_due(&self, gap: Duration) -> bool {
        self.pinged_at.is_none() && self.ping_ended_at.is_none_or(|at| at.elapsed() >= gap)
    }

    /// Its condition, if that is bad.
    fn trouble(&self, class: Class, timeout: Duration) -> Option<Condition> {
        Some(self.condition(class, timeout)).filter(|it| it.is_down || it.latency > STEERING_MARGIN)
    }

    fn condition(&self, class: Class, timeout: Duration) -> Condition {
        let delays = self.pong.iter().flat_map(|pong| &pong.delays).filter(|(other, _)| *other == class);
        let delay = delays.map(|(_, delay)| *delay).max().unwrap_or_default();
        let crowd_delay = self.crowd_delays.at(class.level);
        let age = self.ping_ended_at.filter(|_| !delay.is_zero()).map_or(Duration::ZERO, |at| at.elapsed());
        // Enough for an attempt to prefer a replica in another zone.
        let handicap = if self.record.is_shunned() { 2 * STEERING_MARGIN } else { Duration::ZERO };
        Condition {
            is_down: self.blamed_at.is_some() || self.fails_pings(timeout),
            latency: self.round_trip.max(self.silence()).max(handicap) + delay.max(crowd_delay) + self.lag(),
            backlog: delay.saturating_sub(age),
        }
    }
}

impl Peers {
    /// Answers pings from now on. Until [`Peers::report_health`] is called, the node says that it is not ready.
    pub fn start(env: &Env, scheduler: &Scheduler) -> Self {
        let (health, state) = Default::default();
        let peers = Self(Arc::new(Shared {
            env: env.for_control_plane(),
            scheduler: scheduler.clone(),
            health,
            state,
        }));
        let shared = peers.0.clone();
        env.net.handle(move |_, Ping| {
            let mut delays = shared.scheduler.delays();
            delays.retain(|(_, delay)| *delay > STEERING_MARGIN);
            ready(Ok(Pong { health: shared.health.get().map(|health| health()).unwrap_or_default(), delays }))
        });
        let own = peers.clone();
        env.net.handle(move |_, Reaches { count, nodes }| {
            let own = own.clone();
            async move { Ok(own.are_alive(count, &nodes).await) }
        });
        peers
    }

    /// Supplies what this node says of its own replicas. It runs in the task that reads a connection, and must be quick.
    pub fn report_health(&self, health: impl Fn() -> Health + Send + Sync + 'static) {
        self.0.health.get_or_init(|| Box::new(health));
    }

    pub(crate) fn env(&self) -> &Env {
        &self.0.env
    }

    /// How long a peer may take over a ping before it counts as silent.
    pub fn timeout(&self) -> Duration {
        self.0.state.lock().timeout()
    }

    /// Pings `node` for as long as this is polled, and completes once it has been silent for a whole timeout, or
    /// says that its replicas lag. It gives the length of the silence or the lag, which may have begun before the call.
    /// The same goes for any carrier through which a reply from `node` is awaited.
    pub async fn falls_silent(&self, node: NodeId) -> Duration {
        let on_the_way = self.0.env.net.carriers_awaited(node).into_iter().chain([node]);
        let mut silences: FuturesUnordered<_> =
            on_the_way.map(|node| self.itself_falls_silent(node)).collect();
        silences.next().await.expect("there is at least one")
    }

    async fn itself_falls_silent(&self, node: NodeId) -> Duration {
        // Silence is counted in rounds, not read off a clock, so that a node that was itself frozen blames nobody.
        let (began, mut silent_rounds) = (Instant::now(), 0);
        while silent_rounds < ROUNDS_PER_TIMEOUT {
            let (round_began, timeout) = (Instant::now(), self.timeout());
            sleep(timeout / ROUNDS_PER_TIMEOUT).await;
            let mut state = self.0.state.lock();
            let peer = state.peers.entry(node).or_default();
            let has_failed = peer.ping_ended_at.is_some() && peer.pong.is_none();
            let is_silent = has_failed || peer.pinged_at.is_some_and(|at| at <= round_began);
            silent_rounds = if is_silent { silent_rounds + 1 } else { 0 };
            self.ping_unless_recent(node, peer, self.gap_for_call(peer, began, timeout));
            if !peer.lag().is_zero() && peer.ping_ended_at.is_some_and(|at| at >= round_began) {
                return peer.lag();
            }
        }
        let state = self.0.state.lock();
        let peer = &state.peers[&node];
        // Without an answer to the last ping, its connection has been given up after seconds, or was refused.
        if peer.pong.is_none() && peer.ping_ended_at.is_some() { Duration::MAX } else { peer.silence() }
    }

    /// Finds out how `node` is doing, because there is reason to doubt what is known of it.
    pub fn check(&self, node: NodeId) {
        let mut state = self.0.state.lock();
        let timeout = state.timeout();
        self.ping_unless_recent(node, state.peers.entry(node).or_default(), timeout);
    }

    /// As [`Peers::check`], because `node` has been slow once, or for another. It is shunned while that ping is out.
    pub fn doubt(&self, node: NodeId) {
        let state = &mut *self.0.state.lock();
        self.ping_on_a_guess(state, node, state.timeout());
        state.peers.entry(node).and_modify(|peer| peer.record.is_doubted = peer.pinged_at.is_some());
    }

    /// As [`Self::ping_unless_recent`], if the budget allows it. When most calls are late, no single peer has stalled.
    fn ping_on_a_guess(&self, state: &mut State, node: NodeId, gap: Duration) {
        let peer = state.peers.entry(node).or_default();
        let is_free = || self.0.env.net.known_nodes() <= FREE_PINGS_NODES_MAX;
        if peer.is_ping_due(gap) && (is_free() || state.patience.pay_for_ping()) {
            self.ping_unless_recent(node, peer, gap);
        }
    }

    /// Notes that `node` has failed a call, or was outrun by another replica. It is down for a moment, and then until it
    /// answers a ping.
    pub fn blame(&self, node: NodeId) {
        self.0.state.lock().peers.entry(node).or_default().blamed_at = Some(Instant::now());
    }

    /// Says when to doubt a call to `node`, and whether that [is shunned](Peers::is_shunned).
    pub fn begin_call(&self, kind: CallKind, node: NodeId) -> (Timing, bool) {
        let state = &mut *self.0.state.lock();
        (state.patience.begin_call(kind), self.shuns(state, node))
    }

    /// `timely` is the node that answered, if the call was not late.
    pub fn end_call(&self, kind: CallKind, timely: Option<NodeId>, took: Duration) {
        let state = &mut *self.0.state.lock();
        state.patience.end_call(kind, took);
        timely.and_then(|node| state.peers.get_mut(&node)).into_iter().for_each(|it| it.record.note_timely());
    }

    /// Whether a call that can go elsewhere should, because `node` is down or has lately been outrun.
    pub fn is_shunned(&self, node: NodeId) -> bool {
        self.shuns(&mut self.0.state.lock(), node)
    }

    fn shuns(&self, state: &mut State, node: NodeId) -> bool {
        let timeout = state.timeout();
        state.peers.get_mut(&node).is_some_and(|peer| {
            let trouble = self.trouble(node, peer, Class::default(), timeout);
            trouble.is_some_and(|it| it.is_down || peer.record.is_shunned())
        })
    }

    /// Whether work of this `priority` is known to queue on `node`, which may be this one.
    pub fn is_busy(&self, node: NodeId, priority: Priority) -> bool {
        let (class, scheduler) = (priority.class(), &self.0.scheduler);
        if node == self.0.env.node {
            return scheduler.delay(class).max(scheduler.crowd_delay(class)) > STEERING_MARGIN;
        }
        self.condition(node, class).latency > STEERING_MARGIN
    }

    /// Notes that a stand-in has answered a call long before `node`.
    pub fn note_outrun(&self, node: NodeId) {
        if node != self.0.env.node {
            self.0.state.lock().peers.entry(node).or_default().record.note_outrun();
        }
    }

    /// For how long `node` has shown no sign of working on a call that `began` then: it has left a ping unanswered, or
    /// has said that its replicas lag. It is pinged again, unless it has answered within `gap`, or in a large cluster
    /// until the call is three times as old as it was then.
    /// The same goes for any carrier through which a reply from `node` is awaited.
    pub fn probe(&self, node: NodeId, began: Instant, gap: Duration) -> Duration {
        let on_the_way = self.0.env.net.carriers_awaited(node).into_iter().chain([node]);
        on_the_way.map(|node| self.probe_itself(node, began, gap)).max().unwrap_or_default()
    }

    fn probe_itself(&self, node: NodeId, began: Instant, gap: Duration) -> Duration {
        if node == self.0.env.node {
            return Duration::ZERO;
        }
        let mut state = self.0.state.lock();
        let timeout = state.timeout();
        let peer = state.peers.entry(node).or_default();
        let said = peer.pong.as_ref().map_or(Duration::MAX, |pong| pong.health.lag);
        let is_news = peer.ping_ended_at.is_some_and(|at| at >= began);
        let silence = peer.silence().max(if is_news { said } else { Duration::ZERO });
        let gap = self.gap_for_call(peer, began, gap / 2);
        match began.elapsed() < timeout {
            true => self.ping_on_a_guess(&mut state, node, gap),
            false => self.ping_unless_recent(node, peer, gap),
        }
        silence
    }

    /// A peer that is only busy has many late calls, and their pings must not be what keeps it so.
    fn gap_for_call(&self, peer: &Peer, began: Instant, gap_min: Duration) -> Duration {
        let age_at_answer = peer.ping_ended_at.map_or(Duration::ZERO, |at| at - began);
        let gap_max = TIMEOUT_MAX.min(PROBE_GAP_PER_NODE * self.0.env.net.known_nodes() as u32);
        gap_min.max(gap_max.min(2 * age_at_answer))
    }

    /// Pays for making a call a second time, if the budget allows it.
    pub fn pay_for_hedge(&self, doubt: Doubt, is_connected: bool) -> bool {
        let mut state = self.0.state.lock();
        let was_calm = state.lateness() < TIMEOUT_MIN;
        state.patience.earn_by_time(was_calm);
        state.patience.pay(doubt, is_connected)
    }

    pub fn refund_hedge(&self) {
        self.0.state.lock().patience.earn(1.0);
    }

    pub fn count_repeated_call(&self) {
        self.0.state.lock().patience.repeated_calls += 1;
    }

    /// How often this node has made a query's call once more, on another node.
    pub fn repeated_calls(&self) -> u64 {
        self.0.state.lock().patience.repeated_calls
    }

    /// Whether `node` should be avoided. See [`Condition::is_down`].
    pub fn is_down(&self, node: NodeId) -> bool {
        self.condition(node, Class::default()).is_down
    }

    /// Whether this node's own pings show that `node` is silent or not ready, whatever others have said of it.
    pub fn fails_pings(&self, node: NodeId) -> bool {
        let state = self.0.state.lock();
        state.peers.get(&node).is_some_and(|peer| peer.fails_pings(state.timeout()))
    }

    /// Whether a replica of `shard` is failing, and none has lately shown itself fit. That takes a ping, and a node that serves
    /// well gets none. So the others are pinged from now on, often enough that the next caller need not wait.
    pub fn may_be_lost(&self, shard: &Shard) -> bool {
        let state = &mut *self.0.state.lock();
        let timeout = state.timeout();
        let is_failing = |peer: &Peer| peer.blamed_at.is_some() || peer.fails_pings(timeout);
        if !shard.serving().any(|node| state.peers.get(&node).is_some_and(is_failing)) {
            return false;
        }
        let mut is_one_fit = false;
        for node in shard.serving() {
            let peer = state.peers.entry(node).or_default();
            let is_recent = peer.ping_ended_at.is_some_and(|at| at.elapsed() < TIMEOUT_MAX);
            is_one_fit |= is_recent && !peer.fails_pings(timeout);
            self.ping_unless_recent(node, peer, timeout);
        }
        !is_one_fit
    }

    /// Whether `node` refuses connections, or has been silent or unfit for longer than a lack of cores would explain.
    pub fn is_lost(&self, node: NodeId) -> bool {
        self.0.state.lock().is_lost(&self.0.env.net, node)
    }

    /// Whether `node` is alive, and there is so much work that it may well fail a call for that reason alone.
    pub fn is_late(&self, node: NodeId) -> bool {
        let state = self.0.state.lock();
        let peer =
            state.peers.get(&node).filter(|peer| peer.was_fit() && !state.is_lost(&self.0.env.net, node));
        peer.and_then(|peer| peer.pong.as_ref()).is_some_and(|pong| {
            // Long queries may queue on a node that has cores to spare for all else.
            let is_backed_up = |&(class, delay): &(Class, Duration)| {
                class != Class::background(class.client) && delay >= QUEUE_DELAY_MAX
            };
            pong.health.is_outrun || state.lateness() >= TIMEOUT_MIN || pong.delays.iter().any(is_backed_up)
        })
    }

    /// What it costs to leave this node's copy of the graph, whose connections are open, if that is more than a hedge does.
    pub fn detour_time(&self) -> Duration {
        Some(self.0.env.net.opening_time()).filter(|&time| time > TIMEOUT_MAX).unwrap_or_default()
    }

    /// Whether the last ping to `node` that has ended showed it ready.
    pub fn was_ready(&self, node: NodeId) -> bool {
        let state = self.0.state.lock();
        state.peers.get(&node).is_none_or(|peer| !peer.fails_pings(Duration::MAX))
    }

    /// Whether pings keep coming late, because this machine or others are short of cores.
    pub fn is_crowded(&self) -> bool {
        self.0.state.lock().lateness() >= TIMEOUT_MIN
    }

    /// Asks `nodes` now, and says whether `count` of them answer at all before the transport gives up.
    pub async fn are_alive(&self, count: usize, nodes: &[NodeId]) -> bool {
        let mut pings: FuturesUnordered<_> =
            nodes.iter().map(|&node| self.0.env.net.call(node, Ping)).collect();
        let mut answers = 0;
        while answers < count && answers + pings.len() >= count {
            answers += usize::from(matches!(pings.next().await, Some(Ok(_))));
        }
        answers >= count
    }

    /// Whether `nodes` are cut off from each other: none reaches `count` of them, and that many say so themselves.
    pub async fn are_parted(&self, count: usize, nodes: &[NodeId]) -> bool {
        let ask = |&node: &NodeId| self.0.env.net.call(node, Reaches { count, nodes: nodes.to_vec() });
        let (mut questions, mut denials) = (FuturesUnordered::from_iter(nodes.iter().map(ask)), 0);
        while let Some(answer) = questions.next().await {
            match answer {
                Ok(true) => return false,
                Ok(false) => denials += 1,
                Err(_) => {}
            }
        }
        denials >= count
    }

    /// Pings `nodes` until one of them turns out to be fit, or all of them [lost](Peers::is_lost).
    pub async fn are_all_lost(&self, nodes: &[NodeId]) -> bool {
        nodes.iter().for_each(|&node| self.check(node));
        let began = Instant::now();
        loop {
            // Also before the first look, since this node may have been the one that did not run.
            sleep(self.timeout() / ROUNDS_PER_TIMEOUT).await;
            let has_shown_itself_fit = |node: &NodeId| {
                self.0.state.lock().peers[node].unconfirmed_since.is_none_or(|since| since > began)
            };
            if nodes.iter().any(has_shown_itself_fit) {
                return false;
            }
            if nodes.iter().all(|&node| self.is_lost(node)) {
                return true;
            }
            nodes.iter().for_each(|&node| self.check(node));
        }
    }

    /// Asks `node` now, and waits at most `limit` for it to say that its replicas are current.
    pub async fn is_ready(&self, node: NodeId, limit: Duration) -> bool {
        matches!(timeout(limit, self.0.env.net.call(node, Ping)).await, Ok(Ok(pong)) if pong.health.is_ready)
    }

    /// What is known of `node`. A node of which nothing is known is taken to be well.
    pub fn condition(&self, node: NodeId, class: Class) -> Condition {
        if node == self.0.env.node && self.is_own_disk_down() {
            return Condition { is_down: true, ..Condition::default() };
        }
        let mut state = self.0.state.lock();
        let timeout = state.timeout();
        let trouble = state.peers.get_mut(&node).and_then(|peer| self.trouble(node, peer, class, timeout));
        trouble.unwrap_or_default()
    }

    /// The nodes that are down, or slow for this class of query. This node is among them if its own queue is long.
    pub fn troubled(&self, class: Class) -> FxHashMap<NodeId, Condition> {
        let mut troubled: FxHashMap<NodeId, Condition> = {
            let mut state = self.0.state.lock();
            let timeout = state.timeout();
            let peers = state.peers.iter_mut();
            let mut found = Vec::from_iter(
                peers.filter_map(|(&node, peer)| Some((node, peer.trouble(class, timeout)?, peer))),
            );
            found.sort_by_key(|(_, _, peer)| peer.ping_ended_at);
            let mut pings_left = SLOW_PINGS_PER_QUERY;
            // Slow peers may share a machine, so they share the pings too.
            let slow_peers = found.iter().filter(|(_, condition, _)| !condition.is_down).count() as u32;
            found.retain_mut(|(node, condition, peer)| {
                if condition.is_down || peer.pinged_at.is_some() {
                    self.watch(*node, peer, timeout, 1);
                } else if pings_left > 0 {
                    self.watch(*node, peer, timeout, slow_peers);
                    pings_left -= usize::from(peer.pinged_at.is_some());
                }
                let is_news = peer.ping_ended_at.is_none_or(|at| at.elapsed() < SLOWNESS_KEPT);
                is_news || condition.is_down || peer.pinged_at.is_some() || peer.record.is_shunned()
            });
            found.into_iter().map(|(node, condition, _)| (node, condition)).collect()
        };
        let delay = self.0.scheduler.delay(class);
        let latency = delay.max(self.0.scheduler.crowd_delay(class));
        if latency > STEERING_MARGIN {
            let own = troubled.entry(self.0.env.node).or_default();
            (own.latency, own.backlog) = (latency, delay);
        }
        if self.is_own_disk_down() {
            troubled.entry(self.0.env.node).or_default().is_down = true;
        }
        troubled
    }

    /// A call to this node's own replicas is watched by no ping, and cannot be hedged while it blocks.
    fn is_own_disk_down(&self) -> bool {
        let disk = &self.0.env.disk;
        disk.query_stall().is_some() || disk.sickness().is_some()
    }

    /// The nodes that serve `shard`, best first: those that are not down, and of them those in `zone`. A
    /// zone's first copy comes before its further ones, so that those do not set the pace of writes.
    pub fn preferred_replicas(&self, placement: &Placement, shard: &Shard, zone: &str) -> Vec<NodeId> {
        let mut nodes: Vec<NodeId> = shard.serving().collect();
        // Nodes differ in their second choice, so that a failed replica's load is shared.
        let turn = self.0.env.node as usize % nodes.len().max(1);
        nodes.rotate_left(turn);
        let is_far = |node| placement.zone_of(node) != Some(zone);
        nodes
            .sort_by_cached_key(|&node| (self.is_down(node), is_far(node), placement.copies.number_of(node)));
        nodes
    }

    /// The peer's condition if it is bad. The peer is then pinged again, so that its recovery is noticed.
    fn trouble(&self, node: NodeId, peer: &mut Peer, class: Class, timeout: Duration) -> Option<Condition> {
        peer.trouble(class, timeout).inspect(|_| self.watch(node, peer, timeout, 1))
    }

    fn watch(&self, node: NodeId, peer: &mut Peer, timeout: Duration, sharers: u32) {
        // A brief trouble is watched closely, and the end of a long one is noticed late by only a part of its length.
        let troubled_for = peer.troubled_since.get_or_insert_with(Instant::now).elapsed();
        let gap_max = WATCH_GAP_PER_NODE * self.0.env.net.known_nodes() as u32 * sharers;
        self.ping_unless_recent(node, peer, (troubled_for / TOLERATED_LOSS_PARTS).min(gap_max).max(timeout));
    }

    /// A peer gets at most one ping in each timeout. When everything is late, more would be a load of their own.
    fn ping_unless_recent(&self, node: NodeId, peer: &mut Peer, timeout: Duration) {
        if peer.is_ping_due(timeout) {
            peer.pinged_at = Some(Instant::now());
            peer.unconfirmed_since = peer.unconfirmed_since.or(peer.pinged_at);
            self.0.env.tasks.spawn(self.clone().ping(node)).detach();
        }
    }

    /// It waits until the transport gives the connection up, so there is never more than one ping to a peer.
    async fn ping(self, node: NodeId) {
        let outcome = self.0.env.net.try_call(node, Ping).await;
        let mut state = self.0.state.lock();
        let peer = state.peers.entry(node).or_default();
        let (round_trip, now) = (peer.silence(), Instant::now());
        peer.refuses_connections = matches!(outcome, Err(RpcError::NotSent(_))) && round_trip <= TIMEOUT_MAX;
        let pong = outcome.ok();
        let lateness =
            pong.as_ref().map(|_| round_trip.min(std::mem::replace(&mut peer.last_round_trip, round_trip)));
        // A longer wait tells of a fault, and nothing about how quick a healthy peer is.
        let is_sample = pong.is_some() && round_trip <= TIMEOUT_MAX;
        peer.crowd_delays =
            pong.as_ref().map(|pong| CrowdDelays::among(pong.delays.clone())).unwrap_or_default();
        (peer.pinged_at, peer.ping_ended_at, peer.pong) = (None, Some(now), pong);
        peer.record.is_doubted = false;
        if peer.was_fit() {
            peer.unconfirmed_since = None;
        }
        // A node can answer pings and still fail queries, as one does that cannot dial out.
        peer.blamed_at.take_if(|at| at.elapsed() >= TIMEOUT_MAX);
        let is_well = |pong: &Pong| pong.health.is_ready && pong.delays.is_empty();
        if peer.pong.as_ref().is_some_and(is_well) && round_trip + peer.lag() <= STEERING_MARGIN {
            peer.troubled_since = None;
        }
        if is_sample {
            peer.round_trip = (peer.round_trip * (SAMPLES_AVERAGED - 1) + round_trip) / SAMPLES_AVERAGED;
            if round_trip > state.slowest_ping() {
                state.slowest_ping = Some((round_trip, now));
            }
        }
        if let Some(lateness) = lateness.filter(|&lateness| lateness > state.lateness()) {
            state.lateness = Some((lateness, now));
        }
    }
}

#[cfg(test)]
mod tests {
    use hexad_runtime::sim::{self, World};

    use super::*;

    fn start(world: &World, node: NodeId) -> Peers {
        let env = world.start(node);
        let peers = Peers::start(&env, &Scheduler::new(&env));
        peers.report_health(|| Health::GOOD);
        peers
    }

    #[test]
    fn a_peer_that_answers_pings_is_waited_for_and_a_frozen_one_is_down_until_it_wakes() {
        sim::run(1, async |world| {
            let (peers, _other) = (start(&world, 1), start(&world, 2));
            assert!(timeout(Duration::from_secs(20), peers.falls_silent(2)).await.is_err());
            world.pause(2);
            timeout(TIMEOUT_MIN * 5 / 2, peers.falls_silent(2)).await.unwrap();
            sleep(TIMEOUT_MIN / 2).await;
            assert!(peers.is_down(2));
            world.resume(2);
            sleep(TIMEOUT_MIN).await;
            assert!(!peers.is_down(2));
        });
    }

    #[test]
    fn a_peer_is_given_up_later_while_pings_are_late_but_not_because_one_was_frozen() {
        sim::run(1, async |world| {
            let (peers, _other) = (start(&world, 1), start(&world, 2));
            let is_lost_within = async |freeze: Duration| {
                world.pause(2);
                let is_lost = timeout(freeze, peers.are_all_lost(&[2])).await == Ok(true);
                world.resume(2);
                sleep(TIMEOUT_MAX + TIMEOUT_MIN).await;
                is_lost
            };
            let (long, short) = (UNAVAILABLE_AFTER * 5 / 4, UNAVAILABLE_AFTER / 2);
            assert!(!is_lost_within(short).await);
            assert!(is_lost_within(long).await);
            assert!(!is_lost_within(long).await, "it has been late twice in a row");
            assert!(is_lost_within(2 * LOST_AFTER_MAX).await);
        });
    }

    #[test]
    fn among_hundreds_of_nodes_a_busy_one_gets_few_pings_for_a_late_call_and_is_still_seen_to_freeze() {
        sim::run(1, async |world| {
            let (peers, busy) = (start(&world, 1), start(&world, 2));
            (1..=399).for_each(|node| peers.env().net.set_address(node, "anywhere"));
            let began = Instant::now();
            let look = async || {
                let gap = (began.elapsed() / TOLERATED_LOSS_PARTS).clamp(TIMEOUT_MIN / 10, TIMEOUT_MIN);
                sleep(gap).await;
                peers.probe(2, began, gap) >= gap
            };
            while began.elapsed() < 4 * TIMEOUT_MIN {
                look().await;
            }
            assert!((2..=4).contains(&busy.env().net.traffic().messages_received));
            world.pause(2);
            timeout(TIMEOUT_MAX, async { while !look().await {} }).await.unwrap();
        });
    }

    #[test]
    fn among_a_thousand_nodes_a_pinned_call_pings_seldom_and_still_sees_a_freeze() {
        sim::run(1, async |world| {
            let (peers, busy) = (start(&world, 1), start(&world, 2));
            (1..=1000).for_each(|node| peers.env().net.set_address(node, "anywhere"));
            let mut silence = std::pin::pin!(peers.falls_silent(2));
            assert!(timeout(5 * TIMEOUT_MAX, &mut silence).await.is_err());
            assert!(busy.env().net.traffic().messages_received <= 8);
            world.pause(2);
            timeout(TIMEOUT_MAX + 2 * TIMEOUT_MIN, silence).await.unwrap();
        });
    }

    #[test]
    fn when_all_its_calls_are_late_a_node_among_hundreds_pings_few_peers_until_they_are_a_timeout_old() {
        sim::run(1, async |world| {
            let (peers, began) = (start(&world, 1), Instant::now());
            (1..=399).for_each(|node| peers.env().net.set_address(node, "anywhere"));
            let pinged_after_look = || {
                (2..=201).for_each(|node| _ = peers.probe(node, began, Duration::ZERO));
                peers.0.state.lock().peers.values().filter(|it| it.pinged_at.is_some()).count()
            };
            (2..=201).for_each(|node| world.isolate(node));
            assert_eq!(pinged_after_look(), 32);
            let kind =
                CallKind::of::<Ping>(crate::Job::for_query(Class::default(), began, began, 1).priority());
            (0..80).for_each(|_| _ = peers.begin_call(kind, 2));
            assert_eq!(pinged_after_look(), 42);
            sleep(TIMEOUT_MIN).await;
            assert_eq!(pinged_after_look(), 200);
        });
    }

    #[test]
    fn hundreds_of_nodes_together_ping_an_unready_one_hundreds_of_times_a_second_and_not_thousands() {
        sim::run(1, async |world| {
            const NODES: NodeId = 399;
            let (peers, env) = (start(&world, 1), world.start(2));
            let unready = Peers::start(&env, &Scheduler::new(&env));
            (1..=NODES).for_each(|node| peers.env().net.set_address(node, "anywhere"));
            let pings_in = async |seconds: u32| {
                let before = env.net.traffic().messages_received;
                for _ in 0..seconds * 100 {
                    peers.troubled(Class::default());
                    sleep(Duration::from_millis(10)).await;
                }
                (env.net.traffic().messages_received - before) as u32
            };
            peers.check(2);
            assert!(pings_in(1).await >= 6, "a brief trouble is not watched closely");
            pings_in(9).await;
            assert!(pings_in(10).await * NODES / 10 < 300);
            unready.report_health(|| Health::GOOD);
            pings_in(2).await;
            assert!(!peers.is_down(2));
        });
    }

    #[test]
    fn a_query_pings_only_a_few_of_many_slow_peers_and_old_news_of_the_others_is_dropped() {
        sim::run(1, async |world| {
            let peers = start(&world, 1);
            for node in 2..=51 {
                let env = world.start(node);
                Peers::start(&env, &Scheduler::new(&env))
                    .report_health(|| Health { lag: TIMEOUT_MAX, ..Health::GOOD });
                peers.check(node);
            }
            let slow_and_pinged_after = async |time: Duration| {
                sleep(time).await;
                let slow = peers.troubled(Class::default()).len();
                (slow, peers.0.state.lock().peers.values().filter(|it| it.pinged_at.is_some()).count())
            };
            assert_eq!(slow_and_pinged_after(SLOWNESS_KEPT / 2).await, (50, SLOW_PINGS_PER_QUERY));
            assert_eq!(
                slow_and_pinged_after(SLOWNESS_KEPT * 3 / 4).await,
                (2 * SLOW_PINGS_PER_QUERY, SLOW_PINGS_PER_QUERY)
            );
        });
    }

    #[test]
    fn peers_that_were_slow_for_minutes_are_used_again_within_seconds_of_their_recovery() {
        sim::run(1, async |world| {
            let (peers, lag) = (start(&world, 1), Arc::new(Mutex::new(TIMEOUT_MAX)));
            (1..=399).for_each(|node| peers.env().net.set_address(node, "anywhere"));
            for node in 2..=51 {
                let (env, lag) = (world.start(node), lag.clone());
                Peers::start(&env, &Scheduler::new(&env))
                    .report_health(move || Health { lag: *lag.lock(), ..Health::GOOD });
                peers.check(node);
            }
            let slow_after = async |time: Duration| {
                for _ in 0..time.div_duration_f64(TIMEOUT_MIN) as u32 {
                    sleep(TIMEOUT_MIN).await;
                    peers.troubled(Class::default());
                }
                peers.troubled(Class::default()).len()
            };
            assert_eq!(slow_after(SLOWNESS_KEPT).await, 50);
            slow_after(30 * SLOWNESS_KEPT).await;
            (2..=51).for_each(|node| peers.check(node));
            assert_eq!(slow_after(TIMEOUT_MAX).await, 50);
            *lag.lock() = Duration::ZERO;
            assert_eq!(slow_after(SLOWNESS_KEPT).await, 0);
        });
    }

    #[test]
    fn a_false_alarm_raises_the_timeout_but_not_for_long() {
        sim::run(1, async |world| {
            let (peers, _other) = (start(&world, 1), start(&world, 2));
            let is_alarmed_by_a_stall = async || {
                world.pause(2);
                let is_alarmed = timeout(2 * TIMEOUT_MIN, peers.falls_silent(2)).await.is_ok();
                sleep(TIMEOUT_MIN).await;
                world.resume(2);
                sleep(TIMEOUT_MIN / 2).await;
                is_alarmed
            };
            assert_eq!([is_alarmed_by_a_stall().await, is_alarmed_by_a_stall().await], [true, false]);
            sleep(4 * SLOW_PING_HALF_LIFE).await;
            assert!(is_alarmed_by_a_stall().await);
        });
    }
}
