//! For the models that run spargebra's operations. That parser rewrites `COPY` and `MOVE` into a `DROP` of the
//! destination and an `INSERT`, and so loses that they fail, and change nothing, if their source has no triple.

use oxrdf::{Dataset, GraphName};
use spargebra::algebra::GraphPattern;
use spargebra::term::NamedNodePattern;
use spargebra::{GraphUpdateOperation as Operation, SparqlParser};

/// Whether the first of `operations` is the `DROP` of such a failed transfer. Its other steps do nothing anyway.
pub fn begins(operations: &[Operation], store: &Dataset) -> bool {
    let [Operation::Drop { graph: to, .. }, Operation::DeleteInsert { pattern, .. }, ..] = operations else {
        return false;
    };
    let from = source(pattern);
    let copy = SparqlParser::new().parse_update(&format!("COPY {from} TO {to}"));
    store.graph(&from).is_empty() && copy.is_ok_and(|copy| copy.operations == operations[..2])
}

/// The graph that `pattern` reads, if it is a transfer's.
pub fn source(pattern: &GraphPattern) -> GraphName {
    match pattern {
        GraphPattern::Graph { name: NamedNodePattern::NamedNode(from), .. } => from.clone().into(),
        _ => GraphName::DefaultGraph,
    }
}
