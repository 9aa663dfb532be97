//! A closure over edges that fit in a node's memory.
//!
//! The edges are copied to some shards, each of which contracts their strongly connected components. The origins are
//! then shared out among those shards. The number of stages does not depend on the length of the paths, and pairs
//! that are only counted are never made.

use hexad_model::Result;
use hexad_plan::VarSet;

use super::Path;
use crate::graph::Condensation;
use crate::physical::{End, Fold, GraphOp, Load, Op, Purpose, Reach, Reduce, Route};
use crate::planner::{Fragment, Planner, RequiredProperties};

/// What it costs, in rows of a search among the shards: for each edge, and for its own stages.
const EDGE_ROWS: f64 = 2.0;
const STAGES_ROWS: f64 = 8_000.0;
/// One more node is given a copy for this many edges. Pairs that must be listed are more work to share than counts.
const EDGES_PER_COPY_TO_LIST: f64 = 4_000.0;
const EDGES_PER_COPY_TO_COUNT: f64 = 40_000.0;
/// A guess at how many nodes an origin reaches, for the stage that first counts them.
const REACHED_PER_ORIGIN: f64 = 10.0;

impl Planner<'_> {
    /// What [`Planner::condense`] would cost, in rows of a search. `None` if it is not worth a try.
    pub(super) async fn cost_to_condense(&self, path: &Path<'_>) -> Result<Option<f64>> {
        if !path.many_steps || !path.has_fixed_edges() {
            return Ok(None);
        }
        let edges = self.estimate_edges(path).await?;
        let may_fit = self.may_fit_on_a_node(edges * Condensation::EDGE_BYTES_MAX as f64);
        Ok(may_fit.then(|| self.tuned(EDGE_ROWS * edges + STAGES_ROWS)))
    }

    /// As [`Planner::paths_from`], or `None` if no shard has room for the edges.
    pub(super) async fn condense(
        &mut self,
        origins: Option<Fragment>,
        path: &Path<'_>,
        required: &RequiredProperties,
    ) -> Result<Option<Fragment>> {
        let edges = self.step(Fragment::unit(), path, path.edge()).await?;
        let edges = self.share(edges, &path.edge()).await?;
        if !self.may_fit_on_a_node(edges.rows * Condensation::EDGE_BYTES_MAX as f64) {
            return Ok(None);
        }
        let (origin, reached) = (path.start.var().unwrap_or_else(|| self.fresh_var()), path.from);
        let end = match path.end.var() {
            Some(var) if var == origin => End::Origin,
            Some(var) if !required.vars.contains(var) => End::Count,
            _ => End::Bind(reached),
        };
        let copies = match end {
            _ if path.start.var().is_none() => 1.0,
            End::Bind(_) => edges.rows / EDGES_PER_COPY_TO_LIST,
            End::Count => edges.rows / EDGES_PER_COPY_TO_COUNT,
            End::Origin => 1.0,
        };
        let load = Load {
            graph: self.dispatcher.fresh_number(),
            from: path.from,
            to: path.to,
            purpose: Purpose::Closure,
        };
        let reach = Reach { graph: load.graph, origin, end, zero_steps: path.closure.zero_steps };
        let loaded = self.load_graph(edges.clone(), load, self.tuned(copies), &[]).await?;
        if loaded.is_empty() {
            return Ok(None);
        }

        // Without given origins, a path has at least one step, and starts where an edge does.
        let one_column = RequiredProperties::set_of(VarSet::of(path.from));
        let origins = origins.unwrap_or(edges).trim(&one_column).rename(path.from, origin);
        let shards = loaded.into_iter().map(|loaded| loaded.shard).collect();
        let origins = self.run(origins, Route::Hash { vars: vec![origin], shards }).await?;
        let distinct = Reduce { keys: vec![origin], fold: Fold::Nothing, complete: true, finishes: true };
        let origins = Fragment { may_repeat: false, ..origins.then(Op::Reduce(distinct)) };
        let End::Bind(_) = end else {
            let counted = RequiredProperties { counted: true, ..required.clone() };
            return Ok(Some(origins.then(Op::Graph(GraphOp::Reach(reach))).project(&counted)));
        };
        let (added, rows) = (VarSet::of(reached), origins.rows * REACHED_PER_ORIGIN);
        let pairs = origins.binds(&added, &added).then(Op::Graph(GraphOp::Reach(reach)));
        Ok(Some(self.bind_end(Fragment { rows, ..pairs }, path)))
    }
}
