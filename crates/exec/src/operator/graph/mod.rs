//! The operators that treat rows as the edges of a graph.
//!
//! Those that work on a [graph in memory](crate::graph) take two stages. In the first, each shard that was sent the
//! edges loads them, if it has room, and says so. The second runs only on shards that did. If none did, the
//! coordinator takes a way that can spill.

mod load;
mod reach;
mod visited;

use std::sync::Arc;

use futures::StreamExt;
use hexad_model::Result;
use hexad_plan::Var;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

pub(crate) use self::load::{Load, Loaded};
pub(crate) use self::reach::{End, Reach};
use self::visited::Visited;
pub(crate) use self::visited::read_visited;
use super::Rows;
use crate::budget::Grant;
use crate::graph::Condensation;
use crate::protocol::{RelationId, ShardIndex};
use crate::worker::Context;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum GraphOp {
    /// Lets through the rows that this shard has not met before, in this task or an earlier one.
    Unseen {
        set: RelationId,
        vars: Vec<Var>,
    },
    Load(Load),
    Reach(Reach),
}

impl GraphOp {
    pub(super) fn apply<'a>(&'a self, context: &'a Context, input: Rows<'a>) -> Rows<'a> {
        // What is left of their input says nothing of how many rows are to come.
        context.note_progress(1, 1);
        let rows = match self {
            Self::Unseen { set, vars } => Ok(visited::unseen(context, *set, vars, input)),
            Self::Load(load) => Ok(load::load(context, load, input)),
            Self::Reach(reach) => reach::reach(context, reach, input),
        };
        rows.unwrap_or_else(|error| futures::stream::iter([Err(error)]).boxed())
    }

    /// For `explain=analyze`.
    pub fn describe(&self, vars_text: impl Fn(&[Var]) -> String) -> String {
        match self {
            Self::Unseen { .. } => "keep what is newly reached".into(),
            Self::Load(_) => "find the strongly connected components".into(),
            Self::Reach(reach) => format!("search the components from {}", vars_text(&[reach.origin])),
        }
    }
}

/// What these operators keep on one node from one stage of an attempt to a later one, by number and shard.
#[derive(Default)]
pub(crate) struct GraphState {
    visited: Entries<Arc<tokio::sync::Mutex<Visited>>>,
    condensations: Entries<(Condensation, Grant)>,
}

type Entries<T> = Mutex<FxHashMap<(RelationId, ShardIndex), T>>;

/// Takes an entry of the [`GraphState`]. It is missing only if the node has restarted or given the attempt up.
fn take<T>(context: &Context, entries: &Entries<T>, number: RelationId) -> Result<T> {
    let entry = entries.lock().remove(&(number, context.shard));
    entry.ok_or_else(|| context.engine.cannot("what an earlier stage left here was lost"))
}
