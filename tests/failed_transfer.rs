//! For the models that run spargebra's operations. That parser rewrites `COPY` and `MOVE` into a `DROP` of the
//! destination and an `INSERT`, and so loses that they fail, and change nothing, if their source does not exist.

use oxrdf::Dataset;
use spargebra::algebra::GraphPattern;
use spargebra::term::NamedNodePattern;
use spargebra::{GraphUpdateOperation as Operation, SparqlParser};

/// Whether the first of `operations` is the `DROP` of such a failed transfer. Its other steps do nothing anyway.
pub fn begins(operations: &[Operation], store: &Dataset) -> bool {
    let [Operation::Drop { graph: to, .. }, Operation::DeleteInsert { pattern, .. }, ..] = operations else {
        return false;
    };
    let GraphPattern::Graph { name: NamedNodePattern::NamedNode(from), .. } = &**pattern else {
        return false;
    };
    let copy = SparqlParser::new().parse_update(&format!("COPY {from} TO {to}"));
    store.graph(from).is_empty() && copy.is_ok_and(|copy| copy.operations == operations[..2])
}
