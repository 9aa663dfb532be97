//! Small constructors for SPARQL's algebra.

use oxrdf::Variable;
use spargebra::algebra::{Expression, Function, GraphPattern};
use spargebra::term::TermPattern;

/// It has no solution.
fn nothing() -> GraphPattern {
    GraphPattern::Values { variables: Vec::new(), bindings: Vec::new() }
}

pub fn union(patterns: Vec<GraphPattern>) -> GraphPattern {
    balanced(patterns, |left, right| GraphPattern::Union { left, right }).unwrap_or_else(nothing)
}

pub fn join(patterns: impl IntoIterator<Item = GraphPattern>) -> GraphPattern {
    balanced(patterns.into_iter().collect(), |left, right| GraphPattern::Join { left, right })
        .unwrap_or_default()
}

type Operator = fn(Box<GraphPattern>, Box<GraphPattern>) -> GraphPattern;

/// Whatever walks the tree recurses on its depth.
fn balanced(mut patterns: Vec<GraphPattern>, operator: Operator) -> Option<GraphPattern> {
    if patterns.len() < 2 {
        return patterns.pop();
    }
    let right = patterns.split_off(patterns.len() / 2);
    Some(operator(Box::new(balanced(patterns, operator)?), Box::new(balanced(right, operator)?)))
}

/// Each different solution for the variables among these `terms`.
pub fn distinct(inner: GraphPattern, terms: impl IntoIterator<Item = TermPattern>) -> GraphPattern {
    let variable = |term| if let TermPattern::Variable(variable) = term { Some(variable) } else { None };
    let mut variables: Vec<Variable> = terms.into_iter().filter_map(variable).collect();
    variables.sort_unstable();
    variables.dedup();
    GraphPattern::Distinct { inner: Box::new(GraphPattern::Project { inner: Box::new(inner), variables }) }
}

pub fn where_iri(inner: GraphPattern, term: &TermPattern) -> GraphPattern {
    filter(inner, term, |variable| Expression::FunctionCall(Function::IsIri, vec![variable]))
}

pub fn where_no_literal(inner: GraphPattern, term: &TermPattern) -> GraphPattern {
    let is_literal = |variable| Expression::FunctionCall(Function::IsLiteral, vec![variable]);
    filter(inner, term, |variable| Expression::Not(Box::new(is_literal(variable))))
}

/// By a `test` that every IRI passes, and no literal.
fn filter(inner: GraphPattern, term: &TermPattern, test: impl Fn(Expression) -> Expression) -> GraphPattern {
    match term {
        TermPattern::Variable(variable) => {
            GraphPattern::Filter { expr: test(variable.clone().into()), inner: Box::new(inner) }
        }
        TermPattern::Literal(_) => join([nothing(), inner]),
        _ => inner,
    }
}
