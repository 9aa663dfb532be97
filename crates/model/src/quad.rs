//! Quads of ids, and the six orders in which they are kept.

use serde::{Deserialize, Serialize};

use crate::Id;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Quad {
    pub subject: Id,
    pub predicate: Id,
    pub object: Id,
    pub graph: Id,
}

impl Quad {
    #[inline]
    pub fn map_ids(self, map: impl Fn(Id) -> Id) -> Self {
        let Self { subject, predicate, object, graph } = self;
        Self { subject: map(subject), predicate: map(predicate), object: map(object), graph: map(graph) }
    }
}

/// Every quad is kept twice: with its subject, and with its object.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Side {
    Subject,
    Object,
}

impl Side {
    pub const BOTH: [Self; 2] = [Self::Subject, Self::Object];

    pub fn orders(self) -> [Order; 3] {
        match self {
            Self::Subject => [Order::Spo, Order::Sop, Order::Pso],
            Self::Object => [Order::Osp, Order::Ops, Order::Pos],
        }
    }
}

/// A sort order. The graph is always the fourth column.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Order {
    Spo,
    Sop,
    Pso,
    Osp,
    Ops,
    Pos,
}

impl Order {
    pub const ALL: [Self; 6] = [Self::Spo, Self::Sop, Self::Pso, Self::Osp, Self::Ops, Self::Pos];

    pub fn side(self) -> Side {
        match self {
            Self::Spo | Self::Sop | Self::Pso => Side::Subject,
            Self::Osp | Self::Ops | Self::Pos => Side::Object,
        }
    }

    /// For each column, its position in a triple: 0 is the subject, 1 the predicate, 2 the object.
    #[inline]
    pub fn positions(self) -> [usize; 3] {
        match self {
            Self::Spo => [0, 1, 2],
            Self::Sop => [0, 2, 1],
            Self::Pso => [1, 0, 2],
            Self::Osp => [2, 0, 1],
            Self::Ops => [2, 1, 0],
            Self::Pos => [1, 2, 0],
        }
    }

    /// The quad's columns in this order.
    #[inline]
    pub fn key(self, quad: Quad) -> [Id; 4] {
        let triple = [quad.subject, quad.predicate, quad.object];
        let [a, b, c] = self.positions().map(|position| triple[position]);
        [a, b, c, quad.graph]
    }

    /// The inverse of [`Order::key`].
    #[inline]
    pub fn quad(self, key: [Id; 4]) -> Quad {
        let mut triple = [Id::UNBOUND; 3];
        for (position, id) in self.positions().into_iter().zip(key) {
            triple[position] = id;
        }
        Quad { subject: triple[0], predicate: triple[1], object: triple[2], graph: key[3] }
    }
}
