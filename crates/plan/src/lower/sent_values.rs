//! Which variables of a `SERVICE` may be sent values.
//!
//! Many engines put a `VALUES` block into the pattern after it, where the standard joins the two. So a variable is sent values
//! only if that comes to the same: every solution binds it, and nothing but the matching of triples depends on it.

use std::collections::BTreeSet;

use hexad_sparql::{has_zero_steps, operands};
use oxrdf::Variable;
use spargebra::algebra::{Expression, Function, GraphPattern, PropertyPathExpression as Path};
use spargebra::term::TermPattern;

use super::in_scope;

type Variables = BTreeSet<Variable>;

#[derive(Default)]
struct Bound {
    /// Those that every solution binds.
    certain: Variables,
    /// Those that are the subject or object of a triple in the active graph, in every solution.
    nodes: Variables,
    /// The ends of paths that, in no steps, would lead from a value that the endpoint does not hold. That does no harm
    /// where they are among the `nodes` too.
    path_ends: Variables,
}

pub(super) fn taking_values(pattern: &GraphPattern) -> Variables {
    let mut barred = Variables::new();
    let bound = bound_by(pattern, &mut barred).unwrap_or_default().in_own_graph(&mut barred);
    &bound.certain - &barred
}

impl Bound {
    fn in_own_graph(self, barred: &mut Variables) -> Self {
        barred.extend(&self.path_ends - &self.nodes);
        Self { certain: self.certain, ..Self::default() }
    }

    /// Two patterns, whose sets of what always holds `merge` makes one.
    fn with(self, other: Self, merge: impl Fn(&Variables, &Variables) -> Variables) -> Self {
        Self {
            certain: merge(&self.certain, &other.certain),
            nodes: merge(&self.nodes, &other.nodes),
            path_ends: &(&self.path_ends - &self.nodes) | &(&other.path_ends - &other.nodes),
        }
    }
}

/// `None` if the pattern must be evaluated as a whole.
fn bound_by(pattern: &GraphPattern, barred: &mut Variables) -> Option<Bound> {
    use GraphPattern as P;
    Some(match pattern {
        P::Bgp { patterns } => {
            let ends = patterns.iter().flat_map(|triple| [&triple.subject, &triple.object]);
            let nodes = ends.filter_map(|end| match end {
                TermPattern::Variable(variable) => Some(variable.clone()),
                _ => None,
            });
            Bound {
                certain: in_scope(pattern).into_iter().collect(),
                nodes: nodes.collect(),
                ..Bound::default()
            }
        }
        P::Path { subject, path, object } => {
            let certain = Variables::from_iter(in_scope(pattern));
            // In no steps it gives that IRI, whether or not the endpoint holds it.
            let is_anchored = matches!(path, Path::ZeroOrMore(_) | Path::ZeroOrOne(_))
                && [subject, object].iter().any(|end| matches!(end, TermPattern::NamedNode(_)));
            let is_loose = has_zero_steps(path) && !is_anchored;
            let path_ends = if is_loose { certain.clone() } else { Variables::new() };
            Bound { certain, path_ends, ..Bound::default() }
        }
        P::Join { left, right } => bound_by(left, barred)?.with(bound_by(right, barred)?, |a, b| a | b),
        P::Union { left, right } => bound_by(left, barred)?.with(bound_by(right, barred)?, |a, b| a & b),
        P::Graph { inner, .. } => bound_by(inner, barred)?.in_own_graph(barred),
        P::LeftJoin { left, right, expression } => {
            let (of_left, of_right) = (bound_by(left, barred)?, bound_by(right, barred)?);
            barred.extend(in_scope(right).into_iter().filter(|variable| !of_left.certain.contains(variable)));
            expression.iter().try_for_each(|it| bar_read(it, barred))?;
            of_left.with(of_right, |left, _| left.clone())
        }
        P::Filter { inner, expr } => bar_read(expr, barred).and(bound_by(inner, barred))?,
        P::Extend { inner, variable, expression } => {
            barred.insert(variable.clone());
            bar_read(expression, barred).and(bound_by(inner, barred))?
        }
        _ => return None,
    })
}

/// An endpoint that matches by value would show an expression our term in the place of its own. `None` if the value
/// may differ from one request to the next, or depends on a pattern.
fn bar_read(expression: &Expression, barred: &mut Variables) -> Option<()> {
    use Function::{BNode, Now, Rand, StrUuid, Uuid};
    let mut unread = vec![expression];
    while let Some(expression) = unread.pop() {
        match expression {
            Expression::Variable(variable) | Expression::Bound(variable) => {
                _ = barred.insert(variable.clone())
            }
            Expression::Exists(_) | Expression::FunctionCall(BNode | Now | Rand | StrUuid | Uuid, _) => {
                return None;
            }
            _ => unread.extend(operands(expression)),
        }
    }
    Some(())
}
