//! Constructors for SPARQL's algebra, for the queries that hexad writes itself.
//!
//! A term that is put into the algebra stays a term. In a query's text, the parser could take it for a search or refuse it.

use oxrdf::Variable;
use spargebra::algebra::{Expression, GraphPattern};
use spargebra::term::{GroundTerm, NamedNodePattern, TermPattern, TriplePattern};

/// It has no solution.
pub fn nothing() -> GraphPattern {
    GraphPattern::Values { variables: Vec::new(), bindings: Vec::new() }
}

pub fn triple(
    subject: impl Into<TermPattern>,
    predicate: impl Into<NamedNodePattern>,
    object: impl Into<TermPattern>,
) -> GraphPattern {
    let triple =
        TriplePattern { subject: subject.into(), predicate: predicate.into(), object: object.into() };
    GraphPattern::Bgp { patterns: vec![triple] }
}

pub fn values(variable: &Variable, terms: impl IntoIterator<Item = GroundTerm>) -> GraphPattern {
    let bindings = terms.into_iter().map(|term| vec![Some(term)]).collect();
    GraphPattern::Values { variables: vec![variable.clone()], bindings }
}

pub fn union(patterns: Vec<GraphPattern>) -> GraphPattern {
    balanced(patterns, |left, right| GraphPattern::Union { left, right }).unwrap_or_else(nothing)
}

pub fn join(patterns: impl IntoIterator<Item = GraphPattern>) -> GraphPattern {
    balanced(patterns.into_iter().collect(), |left, right| GraphPattern::Join { left, right })
        .unwrap_or_default()
}

/// The `operands` with an associative `operator` between them. Whatever walks the tree recurses on its depth.
pub fn balanced<T>(mut operands: Vec<T>, operator: fn(Box<T>, Box<T>) -> T) -> Option<T> {
    if operands.len() < 2 {
        return operands.pop();
    }
    let right = operands.split_off(operands.len() / 2);
    Some(operator(Box::new(balanced(operands, operator)?), Box::new(balanced(right, operator)?)))
}

pub fn filter(inner: GraphPattern, expr: Expression) -> GraphPattern {
    GraphPattern::Filter { expr, inner: Box::new(inner) }
}

pub fn bind(inner: GraphPattern, expression: impl Into<Expression>, variable: &Variable) -> GraphPattern {
    GraphPattern::Extend { inner: Box::new(inner), variable: variable.clone(), expression: expression.into() }
}

pub fn select<'a>(inner: GraphPattern, columns: impl IntoIterator<Item = &'a Variable>) -> GraphPattern {
    GraphPattern::Project { inner: Box::new(inner), variables: columns.into_iter().cloned().collect() }
}

pub fn select_distinct<'a>(
    inner: GraphPattern,
    columns: impl IntoIterator<Item = &'a Variable>,
) -> GraphPattern {
    GraphPattern::Distinct { inner: Box::new(select(inner, columns)) }
}

pub fn limit(inner: GraphPattern, rows: usize) -> GraphPattern {
    GraphPattern::Slice { inner: Box::new(inner), start: 0, length: Some(rows) }
}
