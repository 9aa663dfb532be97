//! A name for `GRAPH` that stands for the union of the graphs of a request's axioms, whatever its dataset is.
//!
//! It is their rules, each after a space. No IRI has a space, so no request can spell it.

use hexad_model::AllowedGraphs;
use oxrdf::NamedNode;
use spargebra::term::NamedNodePattern;

pub fn name_axiom_graphs(graphs: &AllowedGraphs) -> NamedNode {
    NamedNode::new_unchecked(match graphs.rules() {
        None => " default *".into(),
        Some([]) => " ".into(),
        Some(rules) => String::from_iter(rules.iter().map(|rule| format!(" {rule}"))),
    })
}

/// The graphs that this `name` stands for, unless it is an ordinary one.
pub fn axiom_graphs(name: &NamedNodePattern) -> Option<AllowedGraphs> {
    let NamedNodePattern::NamedNode(name) = name else { return None };
    let rules = name.as_str().strip_prefix(' ')?.split(' ');
    Some(AllowedGraphs::new(rules.filter_map(|rule| rule.parse().ok()).collect()))
}
