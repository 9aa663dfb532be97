//! Chooses an attempt's next steps, from statistics or from real counts.
//!
//! The planner walks the plan with [`Fragment`]s: descriptions of rows that are, or will be, on the shards.
//! Most steps only add an operator to a fragment. When the next step needs the rows somewhere else, the
//! operators so far are run as a stage, and what comes back is counts. Only the final rows come here.
//!
//! `graphs` says what the query may read. `evaluate` dispatches on the plan. `group` orders joins with the help of `statistics`, and `triple`
//! places each one. `filters` says when and where text is read.
//! `correlate` has `OPTIONAL`, `EXISTS` and `MINUS`, `service` has `SERVICE`, `equality` the joins on `=`,
//! `range` turns comparisons into seeks, `star` those of them that need no exchange, and `pushdown` tries such stars early. `closure` has the paths,
//! `cycle` the cyclic joins, and `summary` grouping and the solution modifiers. `moves` decides how rows travel,
//! and `stage` hands that to a [`Dispatch`]. The planner names shards, and never sees a node.

mod by_objects;
mod chain;
mod closure;
mod correlate;
mod cycle;
mod describe;
mod equality;
mod evaluate;
mod explain;
mod filters;
mod first_rows;
mod first_values;
mod fragment;
mod graphs;
mod group;
mod guesses;
mod labels;
mod late_page;
mod listed_hubs;
mod moves;
mod path_pages;
mod progress;
mod pushdown;
mod range;
mod replicate;
mod search;
mod service;
mod stage;
mod star;
mod starts;
mod statistics;
mod summary;
mod test_here;
#[cfg(test)]
mod tests;
mod text;
mod top;
mod triple;

use std::sync::Arc;

use hexad_model::{AllowedGraphs, Id, Result};
use hexad_plan::{Program, Select, Slot, Var, VarSet};
use hexad_runtime::Memory;

pub use self::explain::StagesSoFar;
use self::explain::Trace;
use self::fragment::{Fragment, Location, RequiredProperties};
pub(crate) use self::starts::Constants;
use crate::budget::Grant;
use crate::dispatch::{Dispatch, Resources, ShardLayout};
use crate::operator::Site;
use crate::physical::{ENTRY, Graphs, Op, Operand, ShardIndex};
use crate::rows::Buffer;

/// What a node remembers from one query to the next: statistics and hints, never results.
pub(crate) struct Caches {
    pub statistics: statistics::Cache,
    hints: closure::Hints,
}

impl Caches {
    pub fn new(memory: &Memory) -> Self {
        Self { statistics: statistics::Cache::default(), hints: closure::Hints::new(memory) }
    }
}

/// What is to be planned.
pub(crate) struct Query<'a> {
    pub program: &'a Program,
    /// The ids of the program's.
    pub constants: Vec<Id>,
    pub readable: AllowedGraphs,
    pub union_default_graph: bool,
}

pub(crate) struct Planner<'a> {
    caches: &'a Caches,
    dispatcher: &'a mut dyn Dispatch,
    layout: ShardLayout,
    /// Where the entry node's own operators run.
    site: &'a dyn Site,
    resources: Resources<'a>,
    program: &'a Program,
    constants: Vec<Id>,
    readable: AllowedGraphs,
    default_graphs: Graphs,
    named_graphs: Graphs,
    /// What [`hexad_plan::Graph::Current`] stands for.
    current_graph: Id,
    /// For rows that could be anywhere: this node's own shard, if it has one.
    near_shard: ShardIndex,
    next_var: Var,
    /// Whether a [`RequiredProperties::cap`] has cut rows off.
    truncated: bool,
    /// Set while the search for a page goes through all that one node reaches: the variables that have one value each. A closure
    /// that starts from one of those, or from a constant, then has no cap.
    whole_reach_of: Option<VarSet>,
    /// Whether stages are traced.
    is_analysed: bool,
    trace: Trace,
    /// The memory for `trace`.
    explanation: Grant,
    /// Where `trace` goes if the attempt is stopped, and when that began.
    so_far: Option<(Arc<StagesSoFar>, tokio::time::Instant)>,
    /// How deep evaluation has recursed.
    nesting: usize,
    /// The most stack that it has used, once that is more than a thread keeps anyway, and the memory for it.
    deep_stack_bytes: usize,
    deep_stack: Grant,
    silent_failures: service::SilentFailures,
    pub is_for_update: bool,
}

impl<'a> Planner<'a> {
    /// The `site` must have the query's [dataset](Query::dataset).
    pub fn new(
        query: Query<'a>,
        dispatcher: &'a mut dyn Dispatch,
        layout: ShardLayout,
        site: &'a dyn Site,
        resources: Resources<'a>,
        caches: &'a Caches,
    ) -> Self {
        let [default_graphs, named_graphs] = query.graphs(site.scope().dataset);
        let Query { program, constants, readable, .. } = query;
        Self {
            caches,
            near_shard: layout.near_shard,
            layout,
            dispatcher,
            deep_stack_bytes: 0,
            deep_stack: site.grant(),
            explanation: site.grant(),
            site,
            resources,
            program,
            constants,
            readable,
            default_graphs,
            named_graphs,
            current_graph: Id::DEFAULT_GRAPH,
            next_var: program.names.len(),
            truncated: false,
            whole_reach_of: None,
            is_analysed: false,
            trace: Trace::default(),
            so_far: None,
            nesting: 0,
            silent_failures: service::SilentFailures::default(),
            is_for_update: false,
        }
    }

    /// Brings the query's solutions here, and gives them with the operators that make the answer of them.
    pub async fn last_rows(&mut self, select: &Select) -> Result<(Arc<Buffer>, Vec<Op>)> {
        let is_whole = self.path_parts(select).is_none();
        if is_whole
            && select.offset > 0
            && let Some(rows) = Box::pin(self.late_page(select)).await?
        {
            return Ok((rows, summary::final_ops(select)));
        }
        if is_whole && select.limit.is_some() && !select.takes_any_rows() && !self.can_stop_early(select) {
            return Ok((Box::pin(self.top(select)).await?, summary::final_ops(select)));
        }
        let fragment = self.select_at(select, ENTRY).await?;
        Ok((self.received(fragment).await?, summary::final_ops(select)))
    }

    /// Waits until it is time to fetch the text of the last `rows`.
    pub async fn begin_text(&mut self, rows: &Buffer) -> Result<()> {
        self.dispatcher.begin_text(rows.rows).await
    }

    /// Ends an attempt that went well.
    pub fn finish(mut self) -> Result<()> {
        self.absorb_own_usage()?;
        self.so_far = None;
        Ok(())
    }

    fn shards(&self) -> usize {
        self.layout.shards()
    }

    fn statistics(&self) -> statistics::Statistics<'_> {
        statistics::Statistics {
            estimator: &*self.dispatcher,
            layout: &self.layout,
            resources: self.resources,
            cache: &self.caches.statistics,
            must_guess: self.must_guess(),
            constants: &self.constants,
            has_rivals: true,
        }
    }

    fn tuned(&self, value: f64) -> f64 {
        self.resources.tuned(value)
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
