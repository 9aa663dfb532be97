//! Which peers this node would rather not wait for.
//!
//! There are no heartbeats between nodes, which would grow with the square of their number. A node learns of
//! a failure by meeting it, and probes a suspect only while something keeps asking about it, so an idle node
//! sends nothing. Suspicion only orders the choice of replicas: it never decides an answer, and a suspect is
//! still tried when nobody else is left.

use std::sync::Arc;
use std::time::Duration;

use hexad_model::{NodeId, Placement, Shard};
use hexad_runtime::{Env, Lane, Message};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

const PROBE_GAP_MIN: Duration = Duration::from_millis(250);
const PROBE_GAP_MAX: Duration = Duration::from_secs(2);
/// A node that takes longer than this to answer a probe is too slow to be preferred.
const PROBE_TIMEOUT: Duration = Duration::from_millis(250);

/// Asks a node whether the replicas that it is meant to serve are current.
#[derive(Serialize, Deserialize)]
pub(crate) struct Probe;

impl Message for Probe {
    const NAME: &'static str = "node.probe";
    const LANE: Lane = Lane::Control;
    type Reply = bool;
}

#[derive(Clone)]
pub struct Health {
    env: Env,
    /// At most one entry for each member.
    suspects: Arc<RwLock<FxHashMap<NodeId, Suspect>>>,
}

struct Suspect {
    next_probe: Instant,
    probe_gap: Duration,
}

impl Health {
    pub(crate) fn new(env: Env) -> Self {
        Self { env, suspects: Arc::default() }
    }

    /// Notes that `node` failed a call, or was outrun by another replica.
    pub fn report_failure(&self, node: NodeId) {
        let suspect = Suspect { next_probe: Instant::now() + PROBE_GAP_MIN, probe_gap: PROBE_GAP_MIN };
        self.suspects.write().entry(node).or_insert(suspect);
    }

    pub fn is_suspect(&self, node: NodeId) -> bool {
        let Some(next_probe) = self.suspects.read().get(&node).map(|suspect| suspect.next_probe) else {
            return false;
        };
        if next_probe <= Instant::now() {
            self.probe(node);
        }
        true
    }

    /// The nodes that serve `shard`, best first: those that are not suspect, and of them the one in `zone`.
    pub fn preferred_replicas(&self, placement: &Placement, shard: &Shard, zone: &str) -> Vec<NodeId> {
        let serving = shard.replicas.iter().filter(|replica| replica.serving);
        let mut nodes: Vec<NodeId> = serving.map(|replica| replica.node).collect();
        // Nodes differ in their second choice, so that a failed replica's load is shared.
        let turn = self.env.node as usize % nodes.len().max(1);
        nodes.rotate_left(turn);
        let is_far = |node| placement.member(node).is_none_or(|member| member.zone != zone);
        nodes.sort_by_cached_key(|&node| (self.is_suspect(node), is_far(node)));
        nodes
    }

    fn probe(&self, node: NodeId) {
        let now = Instant::now();
        match self.suspects.write().get_mut(&node) {
            Some(suspect) if suspect.next_probe <= now => {
                suspect.probe_gap = (suspect.probe_gap * 2).min(PROBE_GAP_MAX);
                suspect.next_probe = now + suspect.probe_gap;
            }
            _ => return,
        }
        let Self { env, suspects } = self.clone();
        let probe = async move {
            if let Ok(Ok(true)) = timeout(PROBE_TIMEOUT, env.net.call(node, Probe)).await {
                suspects.write().remove(&node);
            }
        };
        self.env.tasks.spawn(probe).detach();
    }
}
