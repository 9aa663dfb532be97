//! About how long a query would be with every term written in full.
//!
//! Printing it would tell, but spargebra's printer compares each alias with every other's expression, which takes
//! seconds for a thousand aliases.

use hexad_sparql::operands;
use oxrdf::vocab::xsd;
use spargebra::Query;
use spargebra::algebra::{
    AggregateExpression, AggregateFunction, Expression, Function, GraphPattern, OrderExpression,
    PropertyPathExpression as Path,
};
use spargebra::term::{GroundTerm, NamedNodePattern, TermPattern, TriplePattern, Variable};

/// What goes round a term, and what an operator takes.
const PUNCTUATION_BYTES: usize = 3;
const KEYWORD_BYTES: usize = 12;

pub(super) fn query_bytes(query: &Query) -> usize {
    let (Query::Select { pattern: body, .. }
    | Query::Ask { pattern: body, .. }
    | Query::Describe { pattern: body, .. }
    | Query::Construct { pattern: body, .. }) = query;
    let template = if let Query::Construct { template, .. } = query { sum(template, triple) } else { 0 };
    let graphs =
        query.dataset().into_iter().flat_map(|from| from.default.iter().chain(from.named.iter().flatten()));
    pattern(body) + template + sum(graphs, |graph| word(graph.as_str()))
}

fn sum<T>(items: impl IntoIterator<Item = T>, size: impl Fn(T) -> usize) -> usize {
    items.into_iter().map(size).sum()
}

fn word(text: &str) -> usize {
    text.len() + PUNCTUATION_BYTES
}

fn variable(variable: &Variable) -> usize {
    word(variable.as_str())
}

fn literal(literal: &oxrdf::Literal) -> usize {
    let datatype = if literal.datatype() == xsd::STRING { "" } else { literal.datatype().as_str() };
    word(literal.value()) + literal.language().unwrap_or(datatype).len()
}

fn name(name: &NamedNodePattern) -> usize {
    match name {
        NamedNodePattern::NamedNode(iri) => word(iri.as_str()),
        NamedNodePattern::Variable(name) => variable(name),
    }
}

fn term(term: &TermPattern) -> usize {
    match term {
        TermPattern::NamedNode(iri) => word(iri.as_str()),
        TermPattern::BlankNode(node) => word(node.as_str()),
        TermPattern::Literal(value) => literal(value),
        TermPattern::Variable(name) => variable(name),
    }
}

fn value(value: &Option<GroundTerm>) -> usize {
    match value {
        Some(GroundTerm::NamedNode(iri)) => word(iri.as_str()),
        Some(GroundTerm::Literal(value)) => literal(value),
        None => word("UNDEF"),
    }
}

fn triple(triple: &TriplePattern) -> usize {
    term(&triple.subject) + name(&triple.predicate) + term(&triple.object)
}

fn path(steps: &Path) -> usize {
    match steps {
        Path::NamedNode(iri) => word(iri.as_str()),
        Path::NegatedPropertySet(iris) => PUNCTUATION_BYTES + sum(iris, |iri| word(iri.as_str())),
        Path::Reverse(a) | Path::ZeroOrMore(a) | Path::OneOrMore(a) | Path::ZeroOrOne(a) => {
            PUNCTUATION_BYTES + path(a)
        }
        Path::Sequence(a, b) | Path::Alternative(a, b) => PUNCTUATION_BYTES + path(a) + path(b),
    }
}

fn pattern(tree: &GraphPattern) -> usize {
    use GraphPattern as P;
    let inside = match tree {
        P::Bgp { patterns } => sum(patterns, triple),
        P::Path { subject, path: steps, object } => term(subject) + path(steps) + term(object),
        P::Values { variables, bindings } => {
            sum(variables, variable) + sum(bindings, |row| PUNCTUATION_BYTES + sum(row, value))
        }
        P::Join { left, right } | P::Union { left, right } | P::Minus { left, right } => {
            pattern(left) + pattern(right)
        }
        P::LeftJoin { left, right, expression: condition } => {
            pattern(left) + pattern(right) + sum(condition, expression)
        }
        P::Filter { inner, expr } => pattern(inner) + expression(expr),
        P::Extend { inner, variable: alias, expression: expr } => {
            pattern(inner) + variable(alias) + expression(expr)
        }
        P::Graph { name: graph, inner } | P::Service { name: graph, inner, .. } => {
            name(graph) + pattern(inner)
        }
        P::OrderBy { inner, expression: keys } => {
            pattern(inner)
                + sum(keys, |(OrderExpression::Asc(key) | OrderExpression::Desc(key))| expression(key))
        }
        P::Project { inner, variables } => pattern(inner) + sum(variables, variable),
        P::Distinct { inner } | P::Reduced { inner } | P::Slice { inner, .. } => pattern(inner),
        P::Group { inner, variables, aggregates } => {
            pattern(inner)
                + sum(variables, variable)
                + sum(aggregates, |(result, call)| variable(result) + aggregate(call))
        }
    };
    KEYWORD_BYTES + inside
}

fn aggregate(call: &AggregateExpression) -> usize {
    let AggregateExpression::FunctionCall { name, expr, .. } = call else { return KEYWORD_BYTES };
    let separator =
        if let AggregateFunction::GroupConcat { separator: Some(text) } = name { text.len() } else { 0 };
    KEYWORD_BYTES + separator + expression(expr)
}

fn expression(tree: &Expression) -> usize {
    use Expression as E;
    let inside = match tree {
        E::NamedNode(iri) => word(iri.as_str()),
        E::Literal(value) => literal(value),
        E::Variable(name) | E::Bound(name) => variable(name),
        E::Exists(inner) => pattern(inner),
        E::FunctionCall(Function::Custom(iri), list) => word(iri.as_str()) + sum(list, expression),
        E::FunctionCall(_, list) | E::Coalesce(list) => KEYWORD_BYTES + sum(list, expression),
        _ => sum(operands(tree), expression),
    };
    PUNCTUATION_BYTES + inside
}
