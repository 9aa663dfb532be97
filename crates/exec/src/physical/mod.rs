//! The plan as plain data: pipelines of steps, and the routes between them.
//!
//! The planner makes these values, messages carry them, and the operators carry them out. Nothing here reads a store or
//! knows of a node.

mod dataset;
mod graph;
mod op;
mod pattern;
mod reduce;
mod shape;

use std::sync::Arc;

use hexad_model::Id;
use hexad_plan::Var;
use serde::{Deserialize, Serialize};

pub(crate) use self::dataset::{Dataset, GraphSet, Graphs};
pub(crate) use self::graph::{
    CHOICES_MAX, Choice, Degree, End, GraphOp, Intersect, Load, Purpose, Reach, id_of, number_of,
};
pub(crate) use self::op::{
    Bounds, Call, Join, JoinKind, Op, Operand, Ranking, TextRanking, ids_per_row, size_bytes, truth,
};
pub(crate) use self::pattern::{Match, Place, Test};
pub(crate) use self::reduce::{Fold, Function, Reduce};
pub(crate) use self::shape::{Edge, Shape, VARS_MAX};

/// A position among an attempt's shards, or [`ENTRY`].
pub(crate) type ShardIndex = u16;

/// Stands for the node that took the request.
pub(crate) const ENTRY: ShardIndex = ShardIndex::MAX;

/// Names a set of rows that is spread over the shards.
pub(crate) type RelationId = u32;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Pipeline {
    pub ops: Vec<Op>,
    /// The most columns that a row has on its way.
    pub width: usize,
}

/// Replaces a constant in all triple patterns, and says whether any had it.
pub(crate) fn replace_constant(pipelines: &mut [Arc<Pipeline>], old: Id, new: Id) -> bool {
    fn within(ops: &mut [Op], old: Id, new: Id) -> usize {
        let replace = |op: &mut Op| match op {
            Op::Match(pattern) => {
                let places = pattern.places.iter_mut().filter(|place| **place == Place::Const(old));
                places.fold(0, |count, place| {
                    *place = Place::Const(new);
                    count + 1
                })
            }
            Op::Nested { ops, .. } => within(ops, old, new),
            Op::Union(arms) => arms.iter_mut().map(|ops| within(ops, old, new)).sum(),
            _ => 0,
        };
        ops.iter_mut().map(replace).sum()
    }
    pipelines.iter_mut().map(|pipeline| within(&mut Arc::make_mut(pipeline).ops, old, new)).sum::<usize>() > 0
}

/// Where a task's rows go.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Route {
    Stay,
    /// To the shard that owns the variable's value.
    Home {
        var: Var,
        count_hubs: bool,
    },
    /// To wherever the value's incoming edges are: its home or, for a hub, every shard.
    Object(Var),
    Hash {
        vars: Vec<Var>,
        shards: Vec<ShardIndex>,
    },
    /// A copy to each.
    To(Vec<ShardIndex>),
}
