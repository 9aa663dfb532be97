//! The operators that treat rows as the edges of a graph.
//!
//! Those that work on a [graph in memory](crate::graph) take two stages. In the first, each shard that was sent the
//! edges loads them, if it has room, and says so. The second runs only on shards that did. If none did, the
//! coordinator takes a way that can spill.

mod degree;
mod intersect;
mod load;
mod reach;
mod visited;

use std::sync::Arc;

use hexad_model::{Error, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

pub(crate) use self::load::Loaded;
use self::visited::Visited;
pub(crate) use self::visited::read_visited;
use super::coroutine::coroutine;
use super::step::BoxOperator;
use crate::budget::Grant;
use crate::graph::{Condensation, Tries};
use crate::operator::Site;
use crate::physical::{GraphOp, RelationId};
use crate::protocol::Part;

pub(super) fn operator<'a>(site: &'a dyn Site, op: &'a GraphOp) -> Result<BoxOperator<'a>> {
    // What is left of their input says nothing of how many rows are to come.
    site.note_progress(1, 1);
    match op {
        GraphOp::Unseen { set, vars } => coroutine(|input| Ok(visited::unseen(site, *set, vars, input))),
        GraphOp::Load(load) => coroutine(|input| Ok(load::load(site, load, input))),
        GraphOp::Reach(reach) => coroutine(|input| reach::reach(site, reach, input)),
        GraphOp::Intersect(join) => coroutine(|input| intersect::intersect(site, join, input)),
        GraphOp::Degree(degree) => coroutine(|input| Ok(degree::degree(site, degree, input))),
        GraphOp::KeepChoice { least, number } => Ok(degree::keep_choice(*least, *number)),
        GraphOp::Sample { stride } => Ok(degree::sample(site, *stride)),
    }
}

/// What these operators keep on one node from one stage of an attempt to a later one, by number and shard.
#[derive(Default)]
pub(crate) struct GraphState {
    visited: Entries<Arc<tokio::sync::Mutex<Visited>>>,
    condensations: Entries<(Condensation, Grant)>,
    /// Each with the number of tasks that have begun to use it.
    tries: Entries<(Arc<(Tries, Grant)>, usize)>,
}

impl GraphState {
    /// For a search that has given up.
    pub fn forget_visited(&self, part: Part) {
        // Dropped outside the lock, since that may remove a file.
        let _visited = self.visited.lock().remove(&part);
    }
}

type Entries<T> = Mutex<FxHashMap<Part, T>>;

/// Takes an entry of the [`GraphState`].
fn take<T>(site: &dyn Site, entries: &Entries<T>, number: RelationId) -> Result<T> {
    let entry = entries.lock().remove(&(number, site.scope().shard));
    entry.ok_or_else(|| lost(site))
}

/// An entry is missing only if the node has restarted, or given the attempt up.
fn lost(site: &dyn Site) -> Error {
    site.cannot("what an earlier stage left here was lost")
}
