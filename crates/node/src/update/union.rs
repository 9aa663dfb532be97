//! Updates on a cluster whose queries take the union of all graphs for their default graph.
//!
//! An update's default graph is always the real one. So what would find or remove other triples than a query shows
//! there is refused. Adding to the default graph means the same either way.

use hexad_model::{Error, Result};
use hexad_sparql::{Operation, Update};
use spargebra::algebra::{GraphPattern, GraphTarget};
use spargebra::term::{GraphName, GraphNamePattern, GroundQuad, Variable};

use super::attempt::{any_triple_of, triple_variables};
use super::reads::{Graphs, reads_of};

/// How many triples of a `DELETE DATA` are looked for in one query.
const TRIPLES_PER_QUERY: usize = 1000;

/// Fails if the update, whose transfers have been expanded, matches or empties the default graph.
pub(super) fn refuse_default_graph(update: &Update) -> Result<()> {
    update.operations.iter().try_for_each(|operation| match operation {
        Operation::Clear { graph: GraphTarget::DefaultGraph, .. }
        | Operation::Drop { graph: GraphTarget::DefaultGraph, .. } => Err(refusal("empties it")),
        Operation::DeleteInsert { delete, using, pattern, .. } => {
            if reads_of(pattern, using.as_deref()).iter().any(|read| read.graphs == Graphs::Default) {
                return Err(refusal("reads it"));
            }
            if delete.iter().any(|quad| quad.graph_name == GraphNamePattern::DefaultGraph) {
                return Err(refusal("deletes from it"));
            }
            Ok(())
        }
        _ => Ok(()),
    })
}

/// Patterns that match if a named graph has a triple that `data` deletes from the default graph. Queries would go on
/// finding that one.
pub(super) fn named_copies(data: &[GroundQuad]) -> impl Iterator<Item = GraphPattern> {
    data.chunks(TRIPLES_PER_QUERY).filter_map(|quads| {
        let row = |quad: &GroundQuad| {
            let GroundQuad { subject, predicate, object, .. } = quad.clone();
            vec![Some(subject.into()), Some(predicate.into()), Some(object)]
        };
        let bindings: Vec<_> =
            quads.iter().filter(|quad| quad.graph_name == GraphName::DefaultGraph).map(row).collect();
        (!bindings.is_empty()).then(|| GraphPattern::Join {
            left: Box::new(GraphPattern::Values { variables: triple_variables().into(), bindings }),
            right: Box::new(GraphPattern::Graph {
                name: Variable::new_unchecked("g").into(),
                inner: Box::new(any_triple_of(&GraphName::DefaultGraph)),
            }),
        })
    })
}

/// `action` is what the update does with the default graph.
pub(super) fn refusal(action: &str) -> Error {
    Error::Invalid(format!(
        "the default graph of queries is the union of all graphs here, that of updates is not, and this update \
         {action}. Name its graphs with GRAPH, WITH or USING, or add union-default-graph=false to mean only the \
         triples that are in no named graph"
    ))
}
