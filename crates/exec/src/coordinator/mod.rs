//! One attempt at a query, as seen from the node that took the request.
//!
//! The coordinator walks the plan with [`Fragment`]s: descriptions of rows that are, or will be, on the shards.
//! Most steps only add an operator to a fragment. When the next step needs the rows somewhere else, the
//! operators so far are run as a stage, and what comes back is counts. Only the final rows come here.
//!
//! `evaluate` dispatches on the plan. `group` orders joins with the help of `statistics`, and `triple`
//! places each one. `correlate` has `OPTIONAL`, `EXISTS` and `MINUS`, `service` has `SERVICE`, `equality` the joins on `=`,
//! `range` turns comparisons into seeks, `star` those of them that need no exchange, and `pushdown` tries such stars early. `closure` has the paths,
//! `cycle` the cyclic joins, and `summary` grouping and the solution modifiers. `moves` decides how rows travel,
//! and `stage` hands that to the [dispatcher](crate::dispatch). `answer` turns the last rows into text.

mod answer;
mod chain;
mod closure;
mod constants;
mod correlate;
mod cycle;
mod equality;
mod evaluate;
mod explain;
mod fragment;
mod group;
mod moves;
mod progress;
mod pushdown;
mod range;
mod replicate;
mod service;
mod stage;
mod star;
mod statistics;
mod summary;
mod triple;

use std::sync::Arc;

use futures::future::BoxFuture;
use hexad_model::{AnswerRows, Commit, Id, Layout, Member, NodeId, Result};
use hexad_plan::{Program, Slot, Var};
use hexad_runtime::Env;
use hexad_scheduler::Job;
use rustc_hash::FxHashSet;

use self::explain::Trace;
use self::fragment::{Fragment, Location, RequiredProperties};
use crate::budget::Grant;
use crate::cells::Cells;
use crate::dispatch::{Dispatcher, Ending};
use crate::physical::{Dataset, ENTRY, Graphs, Operand, ShardIndex};
use crate::protocol::{Header, Stall};
use crate::worker::{Context, Engine, SharedOverlay};

/// Up to this many nodes all talk to each other. Passing rows on would cost them more than it saves.
const UNGROUPED_NODES_MAX: f64 = 12.0;
/// A cell has up to this many times √n shards. Messages between cells grow with the square of their number.
const CELL_SIZE_FACTOR: f64 = 2.0;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Explain {
    #[default]
    No,
    Plan,
    Analyze,
}

/// Takes an answer, in order.
pub trait AnswerSink: Send {
    fn rows(&mut self, rows: AnswerRows) -> impl Future<Output = Result<()>> + Send;
}

/// An [`AnswerSink`] of any type, so that the coordinator is compiled once, and not once for each.
trait AnySink: Send {
    fn boxed_rows(&mut self, rows: AnswerRows) -> BoxFuture<'_, Result<()>>;
}

impl<S: AnswerSink> AnySink for S {
    fn boxed_rows(&mut self, rows: AnswerRows) -> BoxFuture<'_, Result<()>> {
        Box::pin(self.rows(rows))
    }
}

impl AnswerSink for &mut (dyn AnySink + '_) {
    fn rows(&mut self, rows: AnswerRows) -> impl Future<Output = Result<()>> + Send {
        (**self).boxed_rows(rows)
    }
}

/// One try at a query, on one replica of each shard.
pub struct Attempt<'a> {
    /// For the logs; the same for all attempts of a query.
    pub query_id: u64,
    /// The query's job, under which the caller runs the attempt.
    pub job: Arc<Job>,
    pub program: &'a Program,
    pub commit: Commit,
    /// No older than `commit`.
    pub layout: Arc<Layout>,
    /// The replica to use for each of the layout's shards.
    pub replicas: &'a [NodeId],
    /// Is told whenever the attempt is waiting for a node that seems to have stopped. It must be quick.
    pub on_stall: Box<dyn Fn(Stall) + Send + Sync>,
    pub union_default_graph: bool,
    pub overlay: Option<&'a SharedOverlay>,
    /// How much of this node's query memory the request holds already, for its text and syntax tree.
    pub request_bytes: usize,
    pub explain: Explain,
    pub now_unix_ms: i64,
    /// Whether each node runs one of its tasks at a time, since an earlier attempt was [crowded](hexad_model::Error::Crowded).
    pub takes_turns: bool,
}

/// What a node remembers from one query to the next: ids, statistics and hints, never results.
pub(crate) struct Caches {
    constants: constants::Cache,
    statistics: statistics::Cache,
    hints: closure::Hints,
}

impl Caches {
    pub fn new(env: &Env) -> Self {
        Self {
            constants: constants::Cache::new(env),
            statistics: statistics::Cache::default(),
            hints: closure::Hints::new(env),
        }
    }
}

impl Engine {
    /// Gives the explanation, if one was asked for. Dropping the future stops the attempt on every node.
    pub fn run<'a>(
        self: &'a Arc<Self>,
        attempt: Attempt<'a>,
        sink: &'a mut impl AnswerSink,
    ) -> BoxFuture<'a, Result<Option<serde_json::Value>>> {
        self.run_boxed(attempt, sink)
    }

    /// Boxed in a function without type parameters, or each crate that awaits it would compile it again.
    fn run_boxed<'a>(
        self: &'a Arc<Self>,
        attempt: Attempt<'a>,
        sink: &'a mut dyn AnySink,
    ) -> BoxFuture<'a, Result<Option<serde_json::Value>>> {
        Box::pin(self.coordinate(attempt, sink))
    }

    async fn coordinate(
        self: &Arc<Self>,
        mut attempt: Attempt<'_>,
        mut sink: &mut dyn AnySink,
    ) -> Result<Option<serde_json::Value>> {
        let shards = attempt.layout.placement.shards().iter().map(|shard| shard.id);
        let header = Arc::new(Header {
            id: self.begin(attempt.overlay, std::mem::replace(&mut attempt.on_stall, Box::new(drop))),
            query_id: attempt.query_id,
            commit: attempt.commit,
            layout_version: attempt.layout.version,
            routes: shards.zip(attempt.replicas.iter().copied()).collect(),
            cells: self.cells(&attempt),
            context: hexad_sparql::Context {
                now_unix_ms: attempt.now_unix_ms,
                base_iri: attempt.program.base_iri.clone(),
                seed: 0,
            },
            analyze: attempt.explain == Explain::Analyze,
            takes_turns: attempt.takes_turns,
            dataset: Dataset::default(),
        });
        let ending = Ending::new(self.clone(), header.clone());
        let ids_per_row = 4 * (attempt.program.select.columns.len() + 1);
        let Attempt { union_default_graph, explain, .. } = attempt;
        let mut coordinator = Coordinator::new(
            Context::new(self.clone(), attempt.job.clone(), header, ENTRY, 0, ids_per_row)?,
            attempt,
            ending,
        );
        coordinator.resolve_constants().await?;
        coordinator.choose_graphs(union_default_graph);
        coordinator.absorb_own_usage()?;
        let explanation = match explain {
            Explain::No => coordinator.answer(&mut sink).await.map(|()| None)?,
            Explain::Plan => Some(Box::pin(coordinator.explain()).await?),
            Explain::Analyze => Some(Box::pin(coordinator.analyze(&mut sink)).await?),
        };
        coordinator.absorb_own_usage()?;
        coordinator.dispatcher.ending.is_complete = true;
        Ok(explanation)
    }

    fn cells(&self, attempt: &Attempt<'_>) -> Cells {
        let nodes = attempt.replicas;
        let nodes_max = self.tuned(UNGROUPED_NODES_MAX) as usize;
        if nodes.len() <= nodes_max || FxHashSet::from_iter(nodes).len() <= nodes_max {
            return Cells::default();
        }
        let machine = |&node: &NodeId| attempt.layout.placement.member(node).map(Member::host);
        let size_max = (self.tuned(CELL_SIZE_FACTOR) * (nodes.len() as f64).sqrt()).max(2.0) as usize;
        // A node that has just failed may be in the attempt only for want of another replica. And the entry
        // node has enough to do.
        let reluctance = |shard| {
            let node = nodes[usize::from(shard)];
            (self.peers.is_down(node), node == self.env.node)
        };
        Cells::new(nodes.iter().map(machine), size_max, self.env.node, reluctance)
    }
}

struct Coordinator<'a> {
    context: Context,
    program: &'a Program,
    layout: Arc<Layout>,
    dispatcher: Dispatcher,
    constants: Vec<Id>,
    default_graphs: Graphs,
    named_graphs: Graphs,
    /// What [`hexad_plan::Graph::Current`] stands for.
    current_graph: Id,
    /// For rows that could be anywhere: this node's own shard, if it has one.
    near_shard: ShardIndex,
    next_var: Var,
    /// Whether a [`RequiredProperties::cap`] has cut rows off.
    truncated: bool,
    trace: Trace,
    /// The memory for `trace`.
    explanation: Grant,
    /// How deep evaluation has recursed.
    nesting: usize,
    /// The most stack that it has used, once that is more than a thread keeps anyway, and the memory for it.
    deep_stack_bytes: usize,
    deep_stack: Grant,
    silent_failures: service::SilentFailures,
}

impl<'a> Coordinator<'a> {
    fn new(context: Context, attempt: Attempt<'a>, ending: Ending) -> Self {
        // The attempts that read one overlay have one share, which has counted their request already.
        if attempt.overlay.is_none() {
            context.state.share.add_request_bytes(attempt.request_bytes);
        }
        let layout = attempt.layout.clone();
        let overlay =
            attempt.overlay.map_or_else(Vec::new, |overlay| overlay.slices(&layout, attempt.commit));
        let own = attempt.replicas.iter().position(|node| *node == context.engine.env.node);
        let near_shard =
            own.unwrap_or((context.header.id.nonce % context.shards() as u64) as usize) as ShardIndex;
        Self {
            near_shard,
            dispatcher: Dispatcher::new(layout.clone(), overlay, near_shard, ending),
            deep_stack_bytes: 0,
            deep_stack: context.grant(),
            explanation: context.grant(),
            context,
            program: attempt.program,
            layout,
            constants: Vec::new(),
            default_graphs: Graphs::All,
            named_graphs: Graphs::Named,
            current_graph: Id::DEFAULT_GRAPH,
            next_var: attempt.program.names.len(),
            truncated: false,
            trace: Trace::default(),
            nesting: 0,
            silent_failures: service::SilentFailures::default(),
        }
    }

    /// Sets the graphs that the query reads, once its constants are known.
    fn choose_graphs(&mut self, union_default_graph: bool) {
        let ids = |graphs: &Option<Vec<usize>>| {
            let mut ids: Vec<Id> = graphs.iter().flatten().map(|&graph| self.constants[graph]).collect();
            ids.sort_unstable();
            ids.dedup();
            ids
        };
        let given = &self.program.dataset;
        let dataset = Dataset { default: ids(&given.default), named: ids(&given.named) };
        self.default_graphs = match (&given.default, &dataset.default[..]) {
            (None, _) if union_default_graph => Graphs::All,
            (None, _) => Graphs::Only(Some(Id::DEFAULT_GRAPH)),
            (Some(_), few @ ([] | [_])) => Graphs::Only(few.first().copied()),
            (Some(_), _) => Graphs::ListedDefault,
        };
        self.named_graphs = if given.named.is_some() { Graphs::ListedNamed } else { Graphs::Named };
        if dataset.size_bytes() > 0 {
            self.context.header = Arc::new(Header { dataset, ..Header::clone(&self.context.header) });
        }
    }

    fn shards(&self) -> usize {
        self.context.shards()
    }

    fn tuned(&self, value: f64) -> f64 {
        self.context.engine.tuned(value)
    }

    fn operand(&self, slot: Slot) -> Operand {
        match slot {
            Slot::Var(var) => Operand::Var(var),
            Slot::Const(constant) => Operand::Const(self.constants[constant]),
        }
    }

    fn fresh_var(&mut self) -> Var {
        self.next_var += 1;
        self.next_var - 1
    }
}
