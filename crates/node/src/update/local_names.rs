//! Gives the variables that a subquery keeps to itself names of their own, so that its parts can be put beside any others.

use hexad_sparql::operands_mut;
use spargebra::algebra::{AggregateExpression, Expression, GraphPattern, OrderExpression};
use spargebra::term::{NamedNodePattern, TermPattern, Variable};

/// No name that a client can write has it.
const MARK: char = '#';

#[derive(Default)]
struct Renaming {
    subqueries: usize,
    /// These keep their names, since a `SERVICE` is sent its pattern as it was written.
    remote: Vec<Variable>,
}

pub(super) fn with_local_names(clause: &GraphPattern) -> GraphPattern {
    let mut clause = clause.clone();
    variables_mut(&mut clause, &mut Renaming::default(), &mut Vec::new());
    clause
}

/// As the client wrote it.
pub(super) fn written_name(variable: &Variable) -> &str {
    variable.as_str().split(MARK).next().unwrap_or_default()
}

/// Renames inside `pattern`, and adds each use of a variable that is seen from outside to those `found`.
fn variables_mut<'a>(
    pattern: &'a mut GraphPattern,
    renaming: &mut Renaming,
    found: &mut Vec<&'a mut Variable>,
) {
    use GraphPattern as P;
    let of_term = |it: &'a mut TermPattern| if let TermPattern::Variable(it) = it { Some(it) } else { None };
    let of_name =
        |it: &'a mut NamedNodePattern| if let NamedNodePattern::Variable(it) = it { Some(it) } else { None };
    let (mut patterns, mut expressions) = (Vec::<&mut P>::new(), Vec::<&mut Expression>::new());
    match pattern {
        P::Bgp { patterns } => patterns.iter_mut().for_each(|it| {
            let terms = [of_term(&mut it.subject), of_name(&mut it.predicate), of_term(&mut it.object)];
            found.extend(terms.into_iter().flatten());
        }),
        P::Path { subject, object, .. } => found.extend([subject, object].into_iter().filter_map(of_term)),
        P::Values { variables, .. } => found.extend(variables),
        P::Join { left, right } | P::Union { left, right } | P::Minus { left, right } => {
            patterns.extend([&mut **left, right])
        }
        P::LeftJoin { left, right, expression } => {
            patterns.extend([&mut **left, right]);
            expressions.extend(expression);
        }
        P::Filter { expr, inner } => (patterns, expressions) = (vec![&mut **inner], vec![expr]),
        P::Extend { inner, variable, expression } => {
            found.push(variable);
            (patterns, expressions) = (vec![&mut **inner], vec![expression]);
        }
        P::Service { name, inner, .. } => {
            found.extend(of_name(name));
            inner.on_in_scope_variable(|it| renaming.remote.push(it.clone()));
        }
        P::Graph { name, inner } => {
            found.extend(of_name(name));
            patterns.push(inner);
        }
        P::OrderBy { inner, expression } => {
            patterns.push(inner);
            expressions.extend(
                expression.iter_mut().map(|(OrderExpression::Asc(it) | OrderExpression::Desc(it))| it),
            );
        }
        P::Group { inner, variables, aggregates } => {
            patterns.push(inner);
            found.extend(variables);
            for (variable, aggregate) in aggregates {
                found.push(variable);
                if let AggregateExpression::FunctionCall { expr, .. } = aggregate {
                    expressions.push(expr);
                }
            }
        }
        P::Distinct { inner } | P::Reduced { inner } | P::Slice { inner, .. } => patterns.push(inner),
        P::Project { inner, variables } => {
            let mut inside = Vec::new();
            variables_mut(inner, renaming, &mut inside);
            renaming.subqueries += 1;
            let number = renaming.subqueries;
            for variable in inside {
                match variables.contains(variable) || renaming.remote.contains(variable) {
                    true => found.push(variable),
                    false => {
                        *variable = Variable::new_unchecked(format!("{}{MARK}{number}", variable.as_str()))
                    }
                }
            }
            found.extend(variables);
        }
    }
    while let Some(expression) = expressions.pop() {
        match expression {
            Expression::Variable(variable) | Expression::Bound(variable) => found.push(variable),
            Expression::Exists(pattern) => patterns.push(pattern),
            _ => expressions.extend(operands_mut(expression)),
        }
    }
    patterns.into_iter().for_each(|it| variables_mut(it, renaming, found));
}
