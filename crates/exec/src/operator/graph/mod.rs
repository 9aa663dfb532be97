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

use futures::StreamExt;
use hexad_model::{Error, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

pub(crate) use self::load::Loaded;
use self::visited::Visited;
pub(crate) use self::visited::read_visited;
use super::Rows;
use crate::budget::Grant;
use crate::graph::{Condensation, Tries};
use crate::physical::{GraphOp, RelationId};
use crate::protocol::Part;
use crate::worker::Context;

impl GraphOp {
    pub(super) fn apply<'a>(&'a self, context: &'a Context, input: Rows<'a>) -> Rows<'a> {
        // What is left of their input says nothing of how many rows are to come.
        context.note_progress(1, 1);
        let rows = match self {
            Self::Unseen { set, vars } => Ok(visited::unseen(context, *set, vars, input)),
            Self::Load(load) => Ok(load::load(context, load, input)),
            Self::Reach(reach) => reach::reach(context, reach, input),
            Self::Intersect(join) => intersect::intersect(context, join, input),
            Self::Degree(degree) => Ok(degree::degree(context, degree, input)),
            Self::KeepChoice { least, number } => Ok(degree::keep_choice(*least, *number, input)),
            Self::Sample { stride } => Ok(degree::sample(context, *stride, input)),
        };
        rows.unwrap_or_else(|error| futures::stream::iter([Err(error)]).boxed())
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
fn take<T>(context: &Context, entries: &Entries<T>, number: RelationId) -> Result<T> {
    let entry = entries.lock().remove(&(number, context.shard));
    entry.ok_or_else(|| lost(context))
}

/// An entry is missing only if the node has restarted, or given the attempt up.
fn lost(context: &Context) -> Error {
    context.engine.cannot("what an earlier stage left here was lost")
}
