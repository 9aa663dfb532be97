//! The join of some rows with one triple pattern.

use std::ops;

use hexad_model::{Id, Order};
use hexad_plan::Var;
use serde::{Deserialize, Serialize};

use super::Graphs;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Match {
    pub order: Order,
    /// In the columns of `order`. Those that are known come first.
    pub places: [Place; 3],
    pub graphs: Graphs,
    /// Whether a triple counts once however many of `graphs` hold it. It is then in the first of them.
    pub merged: bool,
    pub graph: Option<Place>,
    /// Variables that nothing reads afterwards.
    pub dropped: Vec<Var>,
    /// Whether the number of times that a row occurs matters.
    pub counted: bool,
    /// For a pattern without bound variables: the sorted ranges of its first free column to which it is confined.
    pub within: Option<Vec<ops::Range<Id>>>,
    /// Whether it is a scan that may be long enough to be worth cutting into key ranges.
    pub may_be_long: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Place {
    Const(Id),
    Bound(Var),
    Free(Var),
}

/// Keeps the rows whose `var` is the subject of a triple in `graph`. Unlike a [`Match`], it may run on any shard.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Test {
    pub var: Var,
    /// The predicate, and an object that is a hub and has spread.
    pub prefix: [Id; 2],
    pub graph: Id,
    /// Variables that nothing reads afterwards.
    pub dropped: Vec<Var>,
    /// How many rows the whole stage is expected to test.
    pub rows: u32,
}

impl Test {
    /// Every task calls every shard, so a larger cluster never gets one.
    pub const SHARDS_MAX: usize = 8;
}

impl Match {
    pub fn prefix_len(&self) -> usize {
        self.places.iter().take_while(|place| !matches!(place, Place::Free(_))).count()
    }

    /// The constants that it begins with.
    pub fn constant_prefix(&self) -> Vec<Id> {
        self.places
            .iter()
            .map_while(|place| if let Place::Const(id) = place { Some(*id) } else { None })
            .collect()
    }

    /// The variable by which the entries of one prefix are sorted.
    pub fn leading_var(&self) -> Option<Var> {
        self.free().next().filter(|(column, _)| *column < 3).map(|(_, var)| var)
    }

    /// The variables that it binds, each with its column in the index.
    pub fn free(&self) -> impl Iterator<Item = (usize, Var)> {
        let places = self.places.into_iter().chain(self.graph).enumerate();
        places.filter_map(
            |(column, place)| if let Place::Free(var) = place { Some((column, var)) } else { None },
        )
    }

    /// The pairs of columns that must be equal, because they bind one variable.
    pub fn repeats(&self) -> Vec<(usize, usize)> {
        let first = |var| self.free().find(|(_, other)| *other == var).map(|(column, _)| column);
        self.free()
            .filter_map(|(column, var)| Some((first(var).filter(|first| *first < column)?, column)))
            .collect()
    }

    /// How many of the first columns it reads, if the entries that agree in those need only be counted.
    pub fn columns_before_sums(&self) -> Option<usize> {
        let is_dropped = |place: &&Place| matches!(place, Place::Free(var) if self.dropped.contains(var));
        let columns = 3 - self.places.iter().rev().take_while(is_dropped).count();
        (columns < 3 && !self.merged && self.repeats().is_empty()).then_some(columns)
    }
}
