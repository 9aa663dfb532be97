//! A parsed [SPARQL Update](https://www.w3.org/TR/sparql11-update/) request, with one operation for each that
//! was written.

use std::sync::Arc;

use oxiri::Iri;
use oxrdf::NamedNode;
use spargebra::algebra::{GraphPattern, GraphTarget, QueryDataset};
use spargebra::term::{GraphName, GroundQuad, GroundQuadPattern, Quad, QuadPattern};

/// The operations of one request, in order.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Update {
    pub operations: Vec<Operation>,
    /// Whether it inserts the triples of a `LOAD` or `PUT`, whose document may have been cut between two statements.
    pub has_document: bool,
}

/// One operation of an update.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Operation {
    InsertData {
        data: Vec<Quad>,
    },
    DeleteData {
        data: Vec<GroundQuad>,
    },
    /// `DELETE … INSERT … WHERE`, or `DELETE WHERE`. The graph of a `WITH` is already in the templates.
    DeleteInsert {
        delete: Vec<GroundQuadPattern>,
        insert: Vec<QuadPattern>,
        /// The dataset that `USING` gives or, without it, `WITH`. The protocol's is shared by all operations.
        using: Option<Arc<QueryDataset>>,
        pattern: Box<GraphPattern>,
        /// The base in force at this operation, against which `IRI()` resolves.
        base_iri: Option<Iri<String>>,
    },
    Load {
        silent: bool,
        source: NamedNode,
        destination: GraphName,
    },
    Clear {
        silent: bool,
        graph: GraphTarget,
    },
    Create {
        silent: bool,
        graph: NamedNode,
    },
    Drop {
        silent: bool,
        graph: GraphTarget,
    },
    /// `ADD`, `COPY` or `MOVE`. They name graphs of the store itself, whatever dataset the request has.
    Transfer {
        kind: Transfer,
        silent: bool,
        from: GraphName,
        to: GraphName,
    },
}

impl Operation {
    /// Whether it is of a kind that can take triples out of a graph.
    pub fn may_remove(&self) -> bool {
        match self {
            Self::InsertData { .. } | Self::Load { .. } | Self::Create { .. } => false,
            Self::DeleteData { .. } | Self::Clear { .. } | Self::Drop { .. } => true,
            Self::DeleteInsert { delete, .. } => !delete.is_empty(),
            Self::Transfer { kind, .. } => *kind != Transfer::Add,
        }
    }
}

/// The ways to put one graph's triples in another.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Transfer {
    /// Keeps the source, and what the destination had.
    Add,
    /// Keeps the source, and replaces the destination.
    Copy,
    /// Drops the source, and replaces the destination.
    Move,
}
