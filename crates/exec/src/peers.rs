//! Tells a peer that is busy from one that is frozen, cut off or slow.
//!
//! A task may rightly take minutes, so a call has no timeout. Instead, while a call is outstanding, its
//! peer is pinged. A peer that stays silent fails the attempt, which is then run on other replicas. A peer
//! that is silent or much slower than the rest is shunned by later queries until it answers promptly again.
//! A healthy query of ordinary length sends no ping at all.

use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Error, NodeId, Result};
use hexad_runtime::{Env, Message};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::{Instant, sleep, timeout};

use crate::protocol::Ping;

/// How long a call may be outstanding before its peer is pinged, and the time between pings.
const QUIET: Duration = Duration::from_millis(25);
const PATIENCE_MIN: Duration = Duration::from_millis(100);
const SLOW_MIN: Duration = Duration::from_millis(20);
/// A ping is slow at this multiple of the usual time. When all peers are overloaded, none stands out.
const SLOW_FACTOR: u32 = 8;
const SHUN: Duration = Duration::from_secs(1);
const PROBES: usize = 5;
/// The least times above grow by one step for this many shards. A stage on hundreds of them takes longer than
/// [`QUIET`] just to start, and meets the slowest of hundreds of nodes. Pings and retries would only add load.
const SHARDS_PER_STEP: usize = 32;
const STEPS_MAX: usize = 8;

pub struct Peers {
    env: Env,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    heard_at: FxHashMap<NodeId, Instant>,
    shunned: FxHashSet<NodeId>,
    /// A moving average over all peers that are not shunned.
    usual_ping: Duration,
    /// As of the last attempt that this node took part in.
    shards: usize,
}

impl State {
    fn steps(&self) -> u32 {
        (self.shards / SHARDS_PER_STEP).clamp(1, STEPS_MAX) as u32
    }
}

impl Peers {
    pub(crate) fn new(env: &Env) -> Arc<Self> {
        env.net.handle(|_, Ping| async { Ok(()) });
        Arc::new(Self { env: env.clone(), state: Mutex::default() })
    }

    /// How long a first attempt should wait for a ping.
    pub fn patience(&self, shards: usize) -> Duration {
        let mut state = self.state.lock();
        state.shards = shards;
        (PATIENCE_MIN * state.steps()).max(state.usual_ping * 2 * SLOW_FACTOR)
    }

    pub fn is_shunned(&self, node: NodeId) -> bool {
        self.state.lock().shunned.contains(&node)
    }

    pub fn shun(self: &Arc<Self>, node: NodeId) {
        if node == self.env.node || !self.state.lock().shunned.insert(node) {
            return;
        }
        let peers = self.clone();
        let probe = async move {
            sleep(SHUN).await;
            while !peers.is_prompt(node).await {
                sleep(SHUN).await;
            }
            peers.state.lock().shunned.remove(&node);
        };
        self.env.tasks.spawn(probe).detach();
    }

    pub(crate) async fn call<M: Message>(
        self: &Arc<Self>,
        node: NodeId,
        message: M,
        patience: Duration,
        shards: usize,
    ) -> Result<M::Reply> {
        if node == self.env.node {
            return self.env.net.call(node, message).await;
        }
        tokio::select! {
            biased;
            reply = self.env.net.call(node, message) => reply,
            error = self.fall_silent(node, patience, shards) => Err(error),
        }
    }

    async fn fall_silent(self: &Arc<Self>, node: NodeId, patience: Duration, shards: usize) -> Error {
        let quiet = {
            let mut state = self.state.lock();
            state.shards = shards;
            QUIET * state.steps()
        };
        loop {
            sleep(quiet).await;
            if self.state.lock().heard_at.get(&node).is_some_and(|heard_at| heard_at.elapsed() < quiet) {
                continue;
            }
            let Some(took) = self.ping(node, patience).await else {
                return Error::Unreachable {
                    node,
                    reason: format!("silent for {} ms", patience.as_millis()),
                };
            };
            if took > self.slow() {
                self.shun(node);
            }
            let mut state = self.state.lock();
            state.heard_at.insert(node, Instant::now());
            if !state.shunned.contains(&node) {
                state.usual_ping = (state.usual_ping * 15 + took) / 16;
            }
        }
    }

    fn slow(&self) -> Duration {
        let state = self.state.lock();
        (SLOW_MIN * state.steps()).max(state.usual_ping * SLOW_FACTOR)
    }

    async fn is_prompt(&self, node: NodeId) -> bool {
        for _ in 0..PROBES {
            if self.ping(node, self.slow()).await.is_none() {
                return false;
            }
            sleep(QUIET).await;
        }
        true
    }

    async fn ping(&self, node: NodeId, limit: Duration) -> Option<Duration> {
        let sent_at = Instant::now();
        timeout(limit, self.env.net.call(node, Ping)).await.ok()?.ok()?;
        Some(sent_at.elapsed())
    }
}
