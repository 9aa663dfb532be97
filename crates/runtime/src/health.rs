//! Tells a peer that is busy from one that is frozen, cut off or slow, and remembers which to avoid.
//!
//! There are no heartbeats between nodes, which would grow with the square of their number. A node learns of
//! a failure by meeting it. A call may rightly take minutes, so it has no timeout; instead its peer is pinged
//! while it is outstanding, and a call of ordinary length sends no ping at all.
//!
//! A peer that fails, or is much slower than the rest, is *suspect* until it answers some probes promptly. It is
//! probed only while something keeps asking about it, so an idle node sends nothing. Suspicion only orders the
//! choice of replicas: it never decides an answer, and a suspect is still tried when nobody else is left.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Error, NodeId, Placement, Result, Shard};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{Env, Lane, Message, MovingAverage};

/// How long a call may be outstanding before its peer is pinged, and the time between pings.
const QUIET: Duration = Duration::from_millis(25);
const PATIENCE_MIN: Duration = Duration::from_millis(100);
const WAITS_PER_PATIENCE: u32 = 4;
/// On busy machines the patience is twice the slowest recent ping, up to this.
const LEARNT_PATIENCE_MAX: Duration = Duration::from_millis(600);
/// Work that has gone on for long has much to lose by a false alarm, so it waits for one part in so many of its age.
const AGE_PER_PATIENCE: u32 = 4;
const AGED_PATIENCE_MAX: Duration = Duration::from_secs(5);
const SLOW_MIN: Duration = Duration::from_millis(20);
/// A ping is slow at this multiple of the usual time. When all peers are overloaded, none stands out.
const SLOW_FACTOR: u32 = 8;
/// A calm node sends hardly any pings, so what it learnt in a busy spell has to fade by itself.
const PING_HALF_LIFE: Duration = Duration::from_secs(1);
const PROBE_GAP_MIN: Duration = Duration::from_millis(500);
const PROBE_GAP_MAX: Duration = Duration::from_secs(2);
/// A suspect must answer this many in a row, since one that runs only now and then is sometimes prompt.
const PROBES: usize = 5;
/// Some node comes last in every stage. One is slow if it was this many of the latest stragglers.
const STRAGGLES_MAX: usize = 6;
/// The same among a hundred or more, where chance seldom picks one node so often.
const STRAGGLES_AMONG_MANY_MAX: usize = 3;
const STRAGGLERS_REMEMBERED: usize = 24;
/// The least times above grow by one step for this many shards. A stage on hundreds of them takes longer than
/// [`QUIET`] just to start, and meets the slowest of hundreds of nodes. Pings and retries would only add load.
const SHARDS_PER_STEP: usize = 48;
const STEPS_MAX: usize = 8;

#[derive(Serialize, Deserialize)]
struct Ping;

impl Message for Ping {
    const NAME: &'static str = "health.ping";
    const LANE: Lane = Lane::Control;
    type Reply = ();
}

/// Asks a node whether the replicas that it is meant to serve are current. The node supplies the handler.
#[derive(Serialize, Deserialize)]
pub struct Probe;

impl Message for Probe {
    const NAME: &'static str = "health.probe";
    const LANE: Lane = Lane::Control;
    type Reply = bool;
}

#[derive(Clone)]
pub struct Health {
    env: Env,
    shards: Arc<dyn Fn() -> usize + Send + Sync>,
    state: Arc<Mutex<State>>,
}

/// Each map has at most one entry for each member.
#[derive(Default)]
struct State {
    heard_at: FxHashMap<NodeId, Instant>,
    suspects: FxHashMap<NodeId, Suspect>,
    stragglers: VecDeque<NodeId>,
    /// Of all peers that are not suspect.
    usual_ping: MovingAverage<16>,
    /// Of any peer, and when that was.
    slowest_ping: Option<(Duration, Instant)>,
}

struct Suspect {
    /// `None` while it is being probed.
    next_probe: Option<Instant>,
    probe_gap: Duration,
}

impl State {
    fn slowest_ping(&self) -> Duration {
        let faded = |(took, at): (Duration, Instant)| {
            took.mul_f64(0.5f64.powf(at.elapsed().div_duration_f64(PING_HALF_LIFE)))
        };
        self.slowest_ping.map_or(Duration::ZERO, faded)
    }
}

impl Health {
    /// `shards` gives the number that the cluster has now.
    pub fn start(env: &Env, shards: impl Fn() -> usize + Send + Sync + 'static) -> Self {
        env.net.handle(|_, Ping| async { Ok(()) });
        Self { env: env.clone(), shards: Arc::new(shards), state: Arc::default() }
    }

    /// How long to wait for a ping, if there is another replica to go to.
    pub fn patience(&self) -> Duration {
        self.patience_min().max((self.state.lock().slowest_ping() * 2).min(LEARNT_PATIENCE_MAX))
    }

    /// The least for work of this age.
    pub fn patience_at(age: Duration) -> Duration {
        (age / AGE_PER_PATIENCE).min(AGED_PATIENCE_MAX)
    }

    /// As on idle machines.
    pub fn patience_min(&self) -> Duration {
        PATIENCE_MIN * self.steps()
    }

    /// Notes that `node` failed a call, or was outrun by another replica.
    pub fn report_failure(&self, node: NodeId) {
        let suspect = Suspect { next_probe: Some(Instant::now() + PROBE_GAP_MIN), probe_gap: PROBE_GAP_MIN };
        self.state.lock().suspects.entry(node).or_insert(suspect);
    }

    /// Notes that `node` finished well after many others that had like work.
    pub fn report_straggler(&self, node: NodeId) {
        let straggles = {
            let stragglers = &mut self.state.lock().stragglers;
            stragglers.truncate(STRAGGLERS_REMEMBERED - 1);
            stragglers.push_front(node);
            stragglers.iter().filter(|&&straggler| straggler == node).count()
        };
        if straggles >= if self.steps() > 1 { STRAGGLES_AMONG_MANY_MAX } else { STRAGGLES_MAX } {
            self.report_failure(node);
        }
    }

    pub fn is_suspect(&self, node: NodeId) -> bool {
        let mut state = self.state.lock();
        let Some(suspect) = state.suspects.get_mut(&node) else { return false };
        if suspect.next_probe.take_if(|due| *due <= Instant::now()).is_some() {
            self.env.tasks.spawn(self.clone().probe(node)).detach();
        }
        true
    }

    /// Whether `node` says, within `limit`, that it can serve.
    pub async fn is_fit(&self, node: NodeId, limit: Duration) -> bool {
        timeout(limit, self.env.net.call(node, Probe)).await == Ok(Ok(true))
    }

    /// The nodes that serve `shard`, best first: those that are not suspect, and of them the one in `zone`.
    pub fn preferred_replicas(&self, placement: &Placement, shard: &Shard, zone: &str) -> Vec<NodeId> {
        let mut nodes: Vec<NodeId> = shard.serving().collect();
        // Nodes differ in their second choice, so that a failed replica's load is shared.
        let turn = self.env.node as usize % nodes.len().max(1);
        nodes.rotate_left(turn);
        let is_far = |node| placement.zone_of(node) != Some(zone);
        nodes.sort_by_cached_key(|&node| (self.is_suspect(node), is_far(node)));
        nodes
    }

    /// As [`crate::Network::call`], but it fails once `node` has left a ping unanswered for `patience`.
    pub async fn call<M: Message>(&self, node: NodeId, message: M, patience: Duration) -> Result<M::Reply> {
        if node == self.env.node {
            return self.env.net.call(node, message).await;
        }
        tokio::select! {
            biased;
            reply = self.env.net.call(node, message) => reply,
            error = self.fall_silent(node, patience) => Err(error),
        }
    }

    async fn fall_silent(&self, node: NodeId, patience: Duration) -> Error {
        let (quiet, began) = (QUIET * self.steps(), Instant::now());
        loop {
            sleep(quiet).await;
            if self.state.lock().heard_at.get(&node).is_some_and(|heard_at| heard_at.elapsed() < quiet) {
                continue;
            }
            let patience = patience.max(self.patience()).max(Self::patience_at(began.elapsed()));
            // A task of its own, since the caller may be one that has to wait for a core.
            let (verdict, answered) = oneshot::channel();
            self.env.tasks.spawn(self.clone().ping(node, patience, verdict)).detach();
            if answered.await.is_err() {
                return Error::Unreachable {
                    node,
                    reason: format!("silent for {} ms", patience.as_millis()),
                };
            }
        }
    }

    /// Drops `verdict` unless the answer comes in time. It listens on for a while, to learn from a false alarm.
    async fn ping(self, node: NodeId, patience: Duration, verdict: oneshot::Sender<()>) {
        let (sent_at, mut verdict) = (Instant::now(), Some(verdict));
        let give_up = async {
            // In several waits, so that a node that got no core itself does not blame its peer.
            for _ in 0..WAITS_PER_PATIENCE {
                sleep(patience / WAITS_PER_PATIENCE).await;
            }
            verdict = None;
            sleep_until(sent_at + LEARNT_PATIENCE_MAX).await;
        };
        let is_answered = tokio::select! {
            biased;
            reply = self.env.net.call(node, Ping) => reply.is_ok(),
            () = give_up => false,
        };
        if is_answered {
            self.note_ping(node, sent_at.elapsed());
            verdict.map(|verdict| verdict.send(()));
        }
    }

    fn note_ping(&self, node: NodeId, took: Duration) {
        if took > self.slow(self.steps()) {
            self.report_failure(node);
        }
        let mut state = self.state.lock();
        state.heard_at.insert(node, Instant::now());
        if !state.suspects.contains_key(&node) {
            state.usual_ping.add(took);
        }
        if took > state.slowest_ping() {
            state.slowest_ping = Some((took.min(LEARNT_PATIENCE_MAX), Instant::now()));
        }
    }

    fn steps(&self) -> u32 {
        ((self.shards)() / SHARDS_PER_STEP).clamp(1, STEPS_MAX) as u32
    }

    fn slow(&self, steps: u32) -> Duration {
        (SLOW_MIN * steps).max(self.state.lock().usual_ping.get() * SLOW_FACTOR)
    }

    async fn probe(self, node: NodeId) {
        let is_well = self.answers_promptly(node).await;
        let suspects = &mut self.state.lock().suspects;
        if is_well {
            suspects.remove(&node);
        } else if let Some(suspect) = suspects.get_mut(&node) {
            suspect.probe_gap = (suspect.probe_gap * 2).min(PROBE_GAP_MAX);
            suspect.next_probe = Some(Instant::now() + suspect.probe_gap);
        }
    }

    async fn answers_promptly(&self, node: NodeId) -> bool {
        for _ in 0..PROBES {
            if !self.is_fit(node, self.slow(1)).await {
                return false;
            }
            // A fixed gap could fall into step with a node that runs at intervals.
            sleep(self.env.random.duration(Duration::ZERO, 2 * QUIET)).await;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::sim;

    #[derive(Serialize, Deserialize)]
    struct Work;

    impl Message for Work {
        const NAME: &'static str = "work";
        const LANE: Lane = Lane::Query;
        type Reply = ();
    }

    #[test]
    fn a_call_that_has_run_for_long_is_not_lost_to_one_stall() {
        sim::run(1, async |world| {
            let (health, peer) = (Health::start(&world.start(1), || 1), world.start(2));
            Health::start(&peer, || 1);
            peer.net.handle(|_, Work| sleep(Duration::from_secs(20)).map(Ok));
            let stall = async {
                sleep(Duration::from_secs(10)).await;
                world.pause(2);
                sleep(2 * LEARNT_PATIENCE_MAX).await;
                world.resume(2);
            };
            tokio::join!(health.call(2, Work, PATIENCE_MIN), stall).0.unwrap();
        });
    }

    #[test]
    fn one_false_alarm_makes_a_node_patient_but_not_for_long() {
        sim::run(1, async |world| {
            let (health, peer) = (Health::start(&world.start(1), || 1), world.start(2));
            Health::start(&peer, || 1);
            peer.net.handle(|_, Work| async { Ok(()) });
            let survives_a_stall = async || {
                world.pause(2);
                let resume = async {
                    sleep(2 * PATIENCE_MIN).await;
                    world.resume(2);
                    sleep(2 * QUIET).await;
                };
                tokio::join!(health.call(2, Work, PATIENCE_MIN), resume).0.is_ok()
            };
            assert_eq!([survives_a_stall().await, survives_a_stall().await], [false, true]);
            sleep(3 * PING_HALF_LIFE).await;
            assert!(!survives_a_stall().await);
        });
    }
}
