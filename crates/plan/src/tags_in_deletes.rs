//! The uses of `LANG` that an update may rely on to delete.
//!
//! Tags are stored in lower case, so a clean-up that spares `"en-GB"` by the exact string would spare nothing. Where a
//! string goes cannot be followed, so the uses in which case cannot matter are listed, and any other is refused.

use std::collections::HashMap;

use hexad_model::{Error, Result};
use hexad_sparql::{Operation, operands};
use oxrdf::Variable;
use spargebra::algebra::{AggregateExpression, Expression, Function, GraphPattern, OrderExpression};

/// Checks each `WHERE` clause up to the last operation that can remove a triple. An earlier one counts, since it can
/// store a tag, or a mark, by which a later one deletes.
pub fn check_tags_in_deletes(operations: &[Operation]) -> Result<()> {
    let end = operations.iter().rposition(Operation::may_remove).map_or(0, |last| last + 1);
    let mut walk = Walk::default();
    for operation in &operations[..end] {
        if let Operation::DeleteInsert { pattern, .. } = operation {
            walk.patterns.push(pattern);
        }
    }
    while let Some(pattern) = walk.patterns.pop() {
        walk.open_pattern(pattern);
        while let Some(expression) = walk.expressions.pop() {
            if is_tag(expression) {
                return Err(Error::Invalid(format!(
                    "this update deletes, and uses {expression} where case may count. Language tags are stored in \
                     lower case, so it could delete the wrong triples. Write LCASE({expression}), and compare that \
                     with tags in lower case, such as \"en-gb\""
                )));
            }
            walk.open_expression(expression);
        }
    }
    walk.comparisons.iter().try_for_each(|it| walk.check_constants(it))
}

/// What is still to be looked at. A `LANG` in a listed place never gets here.
#[derive(Default)]
struct Walk<'a> {
    patterns: Vec<&'a GraphPattern>,
    expressions: Vec<&'a Expression>,
    /// What has been met: the tests of one string against others, and what `AS` gives to variables.
    comparisons: Vec<&'a Expression>,
    bound: HashMap<&'a Variable, &'a Expression>,
}

impl<'a> Walk<'a> {
    fn open_pattern(&mut self, pattern: &'a GraphPattern) {
        use GraphPattern as P;
        if let P::Extend { variable, expression, .. } = pattern {
            self.bound.insert(variable, expression);
        }
        match pattern {
            // An endpoint's `LANG` gives its own spelling.
            P::Bgp { .. } | P::Path { .. } | P::Values { .. } | P::Service { .. } => {}
            P::Join { left, right } | P::Union { left, right } | P::Minus { left, right } => {
                self.patterns.extend([&**left, right]);
            }
            P::LeftJoin { left, right, expression } => {
                self.patterns.extend([&**left, right]);
                self.expressions.extend(expression);
            }
            P::Filter { inner, expr: expression } | P::Extend { inner, expression, .. } => {
                self.patterns.push(inner);
                self.expressions.push(expression);
            }
            P::OrderBy { inner, expression: keys } => {
                self.patterns.push(inner);
                let keys = keys.iter().map(|(OrderExpression::Asc(key) | OrderExpression::Desc(key))| key);
                self.expressions.extend(keys);
            }
            P::Group { inner, aggregates, .. } => {
                self.patterns.push(inner);
                self.expressions.extend(aggregates.iter().filter_map(|(_, aggregate)| match aggregate {
                    AggregateExpression::FunctionCall { expr, .. } => Some(expr),
                    AggregateExpression::CountSolutions { .. } => None,
                }));
            }
            P::Graph { inner, .. }
            | P::Project { inner, .. }
            | P::Distinct { inner }
            | P::Reduced { inner }
            | P::Slice { inner, .. } => self.patterns.push(inner),
        }
    }

    /// Fails if a tag in one case is compared with a constant in another, which it can never match.
    fn check_constants(&self, comparison: &Expression) -> Result<()> {
        use Expression as E;
        let sides = operands(comparison);
        let fold = sides.iter().find_map(|&side| {
            let value = if let E::Variable(name) = side { self.bound.get(name).copied()? } else { side };
            match value {
                E::FunctionCall(Function::LCase, it) if it.iter().any(is_tag) => {
                    Some(str::to_lowercase as fn(&str) -> String)
                }
                E::FunctionCall(Function::UCase, it) if it.iter().any(is_tag) => Some(str::to_uppercase),
                _ => None,
            }
        });
        let Some(fold) = fold else { return Ok(()) };
        let mut texts =
            sides.iter().filter_map(|it| if let E::Literal(it) = it { Some(it.value()) } else { None });
        let Some(text) = texts.find(|text| fold(text) != *text) else { return Ok(()) };
        Err(Error::Invalid(format!(
            "this update deletes, and compares {text:?} with a language tag whose case it has changed, which never \
             matches. So it could delete the wrong triples. Write {:?}",
            fold(text)
        )))
    }

    fn open_expression(&mut self, expression: &'a Expression) {
        use {Expression as E, Function as F};
        match expression {
            E::Exists(pattern) => self.patterns.push(pattern),
            E::Equal(..)
            | E::SameTerm(..)
            | E::In(..)
            | E::FunctionCall(F::StrStarts | F::StrEnds | F::Contains, _) => {
                self.comparisons.push(expression)
            }
            _ => {}
        }
        let caseless_from = first_caseless_operand(expression);
        for (position, operand) in operands(expression).into_iter().enumerate() {
            match is_tag(operand) && caseless_from.is_some_and(|first| position >= first) {
                true => self.expressions.extend(operands(operand)),
                false => self.expressions.push(operand),
            }
        }
    }
}

/// The position among the [`operands`] from which on the case of a tag makes no difference. Lowering puts what a
/// comparison has beside a tag in lower case.
fn first_caseless_operand(expression: &Expression) -> Option<usize> {
    use Expression as E;
    let is_plain = |it: &E| is_tag(it) || matches!(it, E::Literal(_) | E::NamedNode(_) | E::Variable(_));
    match expression {
        E::Equal(a, b) | E::SameTerm(a, b) => (is_plain(a) && is_plain(b)).then_some(0),
        E::In(needle, list) => (is_tag(needle) && list.iter().all(is_plain)).then_some(0),
        E::FunctionCall(Function::LangMatches | Function::LCase | Function::UCase, _) => Some(0),
        E::FunctionCall(Function::StrLang, _) => Some(1),
        _ => None,
    }
}

fn is_tag(expression: &Expression) -> bool {
    matches!(expression, Expression::FunctionCall(Function::Lang, _))
}
