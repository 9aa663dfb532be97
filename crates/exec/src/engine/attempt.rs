//! What an attempt is given, and the header that all its messages carry.

use std::sync::Arc;

use hexad_model::{AllowedGraphs, Commit, Layout, Member, NodeId};
use hexad_plan::Program;
use hexad_scheduler::Job;
use rustc_hash::FxHashSet;

use crate::cells::{CELL_SIZE_FACTOR, Cells};
use crate::physical::Dataset;
use crate::planner::StagesSoFar;
use crate::protocol::{Header, Stall};
use crate::worker::{SharedOverlay, Worker};

/// Up to this many nodes all talk to each other. Passing rows on would cost them more than it saves.
const UNGROUPED_NODES_MAX: f64 = 12.0;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Explain {
    #[default]
    No,
    Plan,
    Analyze,
}

/// One try at a query, on one replica of each shard.
pub struct Attempt<'a> {
    /// For the logs; the same for all attempts of a query.
    pub query_id: u64,
    /// The query's job, under which the caller runs the attempt.
    pub job: Arc<Job>,
    pub program: &'a Program,
    pub commit: Commit,
    /// Set if `commit` is only a guess.
    pub stake: Option<&'a crate::Stake>,
    /// That of the wrong guess which this attempt replaces.
    pub lost_stake: Option<&'a crate::Stake>,
    /// No older than `commit`.
    pub layout: Arc<Layout>,
    /// The replica to use for each of the layout's shards.
    pub replicas: &'a [NodeId],
    /// Is told whenever the attempt is waiting for a node that seems to have stopped. It must be quick.
    pub on_stall: Box<dyn Fn(Stall) + Send + Sync>,
    /// No others exist for it.
    pub graphs: &'a AllowedGraphs,
    pub union_default_graph: bool,
    pub overlay: Option<&'a SharedOverlay>,
    /// How much of this node's query memory the request holds already, for its text and syntax tree.
    pub request_bytes: usize,
    pub explain: Explain,
    /// Only for [`Explain::Analyze`].
    pub stages_so_far: Option<Arc<StagesSoFar>>,
    pub now_unix_ms: i64,
    /// Whether each node runs one of its tasks at a time, since an earlier attempt was [crowded](hexad_model::Error::Crowded).
    pub takes_turns: bool,
    /// Whether an update reads its answer. It then lists its [`Outcome::hidden_failures`].
    pub is_for_update: bool,
}

/// What an attempt gives besides its rows.
pub struct Outcome {
    /// If one was asked for.
    pub explanation: Option<serde_json::Value>,
    /// The endpoints that have failed under a `SERVICE SILENT`.
    pub hidden_failures: Vec<String>,
}

impl Attempt<'_> {
    /// Registers the attempt as running. The caller must see to its end.
    pub(super) fn begin(&mut self, worker: &Worker) -> Arc<Header> {
        let shards = self.layout.placement.shards().iter().map(|shard| shard.id);
        Arc::new(Header {
            id: worker.begin(self.overlay, std::mem::replace(&mut self.on_stall, Box::new(drop))),
            query_id: self.query_id,
            commit: self.commit,
            layout_version: self.layout.version,
            routes: shards.zip(self.replicas.iter().copied()).collect(),
            cells: cells(worker, self),
            context: hexad_sparql::Context {
                now_unix_ms: self.now_unix_ms,
                base_iri: self.program.base_iri.clone(),
                seed: 0,
            },
            analyze: self.explain == Explain::Analyze,
            takes_turns: self.takes_turns,
            dataset: Dataset::default(),
        })
    }
}

fn cells(worker: &Worker, attempt: &Attempt<'_>) -> Cells {
    let nodes = attempt.replicas;
    let nodes_max = worker.tuned(UNGROUPED_NODES_MAX) as usize;
    if nodes.len() <= nodes_max || FxHashSet::from_iter(nodes).len() <= nodes_max {
        return Cells::default();
    }
    let machine = |&node: &NodeId| attempt.layout.placement.member(node).map(Member::host);
    let size_max = (worker.tuned(CELL_SIZE_FACTOR) * (nodes.len() as f64).sqrt()).max(2.0) as usize;
    // A node that has just failed may be in the attempt only for want of another replica. And the entry
    // node has enough to do.
    let reluctance = |shard| {
        let node = nodes[usize::from(shard)];
        (worker.peers.is_down(node), node == worker.env.node)
    };
    Cells::new(nodes.iter().map(machine), size_max, worker.env.node, reluctance)
}
