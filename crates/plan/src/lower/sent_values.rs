//! Which variables of a `SERVICE` may be sent values.
//!
//! Many engines put a `VALUES` block into the pattern after it, where the standard joins the two. So a variable is sent values
//! only if that comes to the same: every solution binds it, and nothing but the matching of triples depends on it.

use std::collections::BTreeSet;

use hexad_sparql::{has_zero_steps, operands};
use oxrdf::Variable;
use spargebra::algebra::{Expression, Function, GraphPattern};

use super::in_scope;

type Variables = BTreeSet<Variable>;

pub(super) fn taking_values(pattern: &GraphPattern) -> Variables {
    let mut barred = Variables::new();
    &certain(pattern, &mut barred).unwrap_or_default() - &barred
}

/// The variables that every solution binds. `None` if the pattern must be evaluated as a whole.
fn certain(pattern: &GraphPattern, barred: &mut Variables) -> Option<Variables> {
    use GraphPattern as P;
    Some(match pattern {
        P::Bgp { .. } => in_scope(pattern).into_iter().collect(),
        P::Path { path, .. } => {
            // In no steps, it would lead from a value that the endpoint does not hold.
            barred.extend(in_scope(pattern).into_iter().filter(|_| has_zero_steps(path)));
            in_scope(pattern).into_iter().collect()
        }
        P::Join { left, right } => &certain(left, barred)? | &certain(right, barred)?,
        P::Union { left, right } => &certain(left, barred)? & &certain(right, barred)?,
        P::Graph { inner, .. } => certain(inner, barred)?,
        P::LeftJoin { left, right, expression } => {
            let of_left = certain(left, barred)?;
            certain(right, barred)?;
            barred.extend(in_scope(right).into_iter().filter(|variable| !of_left.contains(variable)));
            expression.iter().try_for_each(|it| bar_read(it, barred))?;
            of_left
        }
        P::Filter { inner, expr } => bar_read(expr, barred).and(certain(inner, barred))?,
        P::Extend { inner, variable, expression } => {
            barred.insert(variable.clone());
            bar_read(expression, barred).and(certain(inner, barred))?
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
