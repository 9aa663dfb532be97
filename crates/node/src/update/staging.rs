//! Which graphs an update fills from which. A release is often put together in one graph, which then replaces another.

use hexad_model::Error;
use hexad_sparql::Operation;
use rustc_hash::{FxHashMap, FxHashSet};
use spargebra::algebra::{GraphPattern, GraphTarget, QueryDataset};
use spargebra::term::{GraphName, GraphNamePattern, NamedNodePattern, QuadPattern, TermPattern};

use super::attempt::any_triple_of;

/// The graphs that an `INSERT … WHERE` names.
pub(super) struct Flow {
    /// Without those that can only take solutions away, as in `MINUS` or a filter.
    pub sources: Vec<GraphName>,
    pub destinations: Vec<GraphName>,
    /// Whether its template is that of an `ADD`.
    pub is_copy: bool,
}

impl Flow {
    pub fn of(insert: &[QuadPattern], using: Option<&QueryDataset>, pattern: &GraphPattern) -> Self {
        let destinations = insert.iter().filter_map(|quad| match &quad.graph_name {
            GraphNamePattern::NamedNode(iri) => Some(iri.clone().into()),
            GraphNamePattern::DefaultGraph => Some(GraphName::DefaultGraph),
            GraphNamePattern::Variable(_) => None,
        });
        let is_copy = matches!(
            insert,
            [QuadPattern {
                subject: TermPattern::Variable(_),
                predicate: NamedNodePattern::Variable(_),
                object: TermPattern::Variable(_),
                graph_name: _
            }]
        );
        Self { sources: distinct(sources_of(using, pattern)), destinations: distinct(destinations), is_copy }
    }
}

fn distinct(graphs: impl IntoIterator<Item = GraphName>) -> Vec<GraphName> {
    FxHashSet::from_iter(graphs).into_iter().collect()
}

fn sources_of(using: Option<&QueryDataset>, pattern: &GraphPattern) -> Vec<GraphName> {
    let (mut sources, mut reads_default, mut unseen) = (Vec::new(), false, vec![(pattern, true)]);
    while let Some((pattern, is_default)) = unseen.pop() {
        match pattern {
            GraphPattern::Bgp { patterns } => reads_default |= is_default && !patterns.is_empty(),
            GraphPattern::Path { .. } => reads_default |= is_default,
            GraphPattern::Graph { name, inner } => {
                if let NamedNodePattern::NamedNode(iri) = name {
                    sources.push(iri.clone().into());
                }
                unseen.push((inner, false));
            }
            GraphPattern::Join { left, right }
            | GraphPattern::LeftJoin { left, right, .. }
            | GraphPattern::Union { left, right } => {
                unseen.extend([(&**left, is_default), (right, is_default)])
            }
            GraphPattern::Minus { left: inner, .. }
            | GraphPattern::Filter { inner, .. }
            | GraphPattern::Extend { inner, .. }
            | GraphPattern::OrderBy { inner, .. }
            | GraphPattern::Project { inner, .. }
            | GraphPattern::Distinct { inner }
            | GraphPattern::Reduced { inner }
            | GraphPattern::Slice { inner, .. }
            | GraphPattern::Group { inner, .. } => unseen.push((inner, is_default)),
            GraphPattern::Values { .. } | GraphPattern::Service { .. } => {}
        }
    }
    match using {
        _ if !reads_default => {}
        Some(dataset) => sources.extend(dataset.default.iter().cloned().map(GraphName::from)),
        None => sources.push(GraphName::DefaultGraph),
    }
    sources
}

/// For each graph, the last operation that fills one from it. Empty unless some operation can remove triples.
pub(super) fn last_uses(operations: &[Operation]) -> FxHashMap<GraphName, usize> {
    let removes = |operation: &Operation| match operation {
        Operation::DeleteInsert { delete, .. } => !delete.is_empty(),
        other => {
            matches!(other, Operation::Clear { .. } | Operation::Drop { .. } | Operation::DeleteData { .. })
        }
    };
    let mut uses = FxHashMap::default();
    if operations.len() > 1 && operations.iter().any(removes) {
        for (index, operation) in operations.iter().enumerate() {
            if let Operation::DeleteInsert { insert, using, pattern, .. } = operation
                && !insert.is_empty()
            {
                uses.extend(sources_of(using.as_deref(), pattern).into_iter().map(|graph| (graph, index)));
            }
        }
    }
    uses
}

pub(super) fn covers(target: &GraphTarget, graph: &GraphName) -> bool {
    match target {
        GraphTarget::AllGraphs => true,
        GraphTarget::NamedGraphs => *graph != GraphName::DefaultGraph,
        GraphTarget::NamedNode(_) | GraphTarget::DefaultGraph => *target == graph.clone().into(),
    }
}

/// Matches the triples of `graph` that `other` lacks.
pub(super) fn difference(graph: &GraphName, other: &GraphName) -> GraphPattern {
    GraphPattern::Minus { left: Box::new(any_triple_of(graph)), right: Box::new(any_triple_of(other)) }
}

pub(super) fn refusal(from: &GraphName, to: &GraphName) -> Error {
    Error::Invalid(format!(
        "this update has emptied the graph {to} to fill it from {from}, which is missing, or lacks a graph or document \
         that it was to be filled from; correct that source's name, or leave it out to go on without it"
    ))
}
