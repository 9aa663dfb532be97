//! Constructors for the algebra of patterns whose ends may be constants.

use hexad_sparql::compose::{self, join, nothing, select_distinct};
use oxrdf::{NamedNodeRef, Variable};
use spargebra::algebra::{Expression, Function, GraphPattern};
use spargebra::term::TermPattern;

/// Each different solution for the variables among these `terms`.
pub fn distinct(inner: GraphPattern, terms: impl IntoIterator<Item = TermPattern>) -> GraphPattern {
    let variable = |term| if let TermPattern::Variable(variable) = term { Some(variable) } else { None };
    let mut variables: Vec<Variable> = terms.into_iter().filter_map(variable).collect();
    variables.sort_unstable();
    variables.dedup();
    select_distinct(inner, &variables)
}

/// Where the `term` is an IRI, and none of the `excluded`.
pub fn where_name(inner: GraphPattern, term: &TermPattern, excluded: &[NamedNodeRef<'_>]) -> GraphPattern {
    if matches!(term, TermPattern::NamedNode(name) if excluded.contains(&name.as_ref())) {
        return join([nothing(), inner]);
    }
    let inner = filter(inner, term, |variable| Expression::FunctionCall(Function::IsIri, vec![variable]));
    let list = || excluded.iter().map(|it| it.into_owned().into()).collect();
    match excluded {
        [] => inner,
        _ => filter(inner, term, |variable| Expression::Not(Expression::In(variable.into(), list()).into())),
    }
}

pub fn where_no_literal(inner: GraphPattern, term: &TermPattern) -> GraphPattern {
    let is_literal = |variable| Expression::FunctionCall(Function::IsLiteral, vec![variable]);
    filter(inner, term, |variable| Expression::Not(Box::new(is_literal(variable))))
}

/// By a `test` that no literal passes, and any IRI that the `term` may be.
fn filter(inner: GraphPattern, term: &TermPattern, test: impl Fn(Expression) -> Expression) -> GraphPattern {
    match term {
        TermPattern::Variable(variable) => compose::filter(inner, test(variable.clone().into())),
        TermPattern::Literal(_) => join([nothing(), inner]),
        _ => inner,
    }
}
