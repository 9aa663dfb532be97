//! Lowers [`SERVICE`](https://www.w3.org/TR/sparql11-federated-query/). Its pattern is the endpoint's business,
//! and is only looked at for its variables.

use oxrdf::Variable;
use spargebra::algebra::GraphPattern;
use spargebra::term::NamedNodePattern;

use super::{Lowering, in_scope};
use crate::{Kind, Plan, Remote, RemoteColumn, Service};

impl Lowering {
    pub(super) fn service(&mut self, name: &NamedNodePattern, inner: &GraphPattern, is_silent: bool) -> Plan {
        let certain = certainly_bound(inner);
        let column = |name: Variable| RemoteColumn {
            var: self.variable(&name),
            is_certain: certain.contains(&name),
            name: name.into_string(),
        };
        let columns = in_scope(inner).into_iter().map(column).collect();
        let remote = Remote { pattern: hexad_sparql::service_text(inner), columns, is_silent };
        Plan::new(Kind::Service(Box::new(Service { endpoint: self.name_slot(name), remote, leads: false })))
    }
}

/// Some of the variables that every solution binds.
fn certainly_bound(pattern: &GraphPattern) -> Vec<Variable> {
    match pattern {
        GraphPattern::Bgp { .. } | GraphPattern::Path { .. } => in_scope(pattern),
        GraphPattern::Join { left, right } => [certainly_bound(left), certainly_bound(right)].concat(),
        GraphPattern::LeftJoin { left: inner, .. }
        | GraphPattern::Minus { left: inner, .. }
        | GraphPattern::Filter { inner, .. }
        | GraphPattern::Extend { inner, .. }
        | GraphPattern::Graph { inner, .. } => certainly_bound(inner),
        _ => Vec::new(),
    }
}
