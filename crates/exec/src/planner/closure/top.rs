//! Reads the top of a hierarchy that is too large to be copied whole.
//!
//! Nearly all of a hierarchy is in its last few levels, and a walk upwards spends most of its rounds in the others. So a copy of
//! the nodes that are nearest to the roots saves most rounds (journal/work-at-size.md). Any set of nodes will do, as long as
//! all the edges that leave them are read.

use std::sync::Arc;

use hexad_model::{Id, Result, Side};
use hexad_plan::VarSet;

use super::Path;
use crate::physical::{Op, Route};
use crate::planner::{Fragment, Planner, RequiredProperties};
use crate::rows::{Batch, Buffer};

/// Each is a branch of the last stage.
const LEVELS_MAX: usize = 16;
/// The rest is left for the nodes that have several edges.
const NODES_PER_EDGE: f64 = 0.75;

impl Planner<'_> {
    /// All the edges that leave the nodes nearest to `roots`, unless they are more than `edges_max`.
    pub(super) async fn read_top(
        &mut self,
        path: &Path<'_>,
        roots: &[Id],
        edges_max: usize,
    ) -> Result<Option<Arc<Buffer>>> {
        let Some(triple) = path.only_triple() else { return Ok(None) };
        let node = RequiredProperties::set_of(VarSet::of(path.from));
        let mut above = Fragment::of(Batch::blank(roots.len()).bind([(path.to, roots.to_vec())]));
        let (mut levels, mut room) = (Vec::new(), edges_max as f64 * NODES_PER_EDGE);
        while levels.len() < LEVELS_MAX && !above.is_empty() && above.rows < room {
            let limit = Some((room / above.shards(self.near_shard).len() as f64) as u64);
            let below = self.match_triple(above, triple, Side::Object, &node).await?;
            let home = Route::Home { var: path.from, count_hubs: true };
            let level = self.run(below.then(Op::Slice { offset: 0, limit }), home).await?;
            room -= level.rows;
            above = level.clone().rename(path.from, path.to);
            levels.push(level);
        }
        let nodes = self.distinct(Fragment::union(levels), &node.vars).await?;
        let edges = self.step(nodes, path, path.edge()).await?;
        self.collect_if_few(edges, &path.edge(), edges_max).await
    }
}
