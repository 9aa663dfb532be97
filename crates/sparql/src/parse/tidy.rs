//! Makes a parsed pattern safe to walk recursively, and gives `BNODE("label")` its notion of a solution.
//!
//! A thousand alternatives joined by `UNION` or `||` are a fair request, and arrive as a tree a thousand deep.
//! Those operators are associative, so such chains are balanced. Whatever is still too deep is refused.

use std::mem::{replace, take};

use hexad_model::{Error, Result};
use oxrdf::{NamedNode, Variable};
use spargebra::algebra::{
    AggregateExpression, Expression, Function, GraphPattern, OrderExpression, PropertyPathExpression as Path,
};

/// The greatest depth of a parsed request, counting patterns, paths and expressions together.
pub const DEPTH_MAX: usize = 128;

pub(super) fn tidy(pattern: &mut GraphPattern) -> Result<()> {
    Walk::default().pattern(pattern, 0)
}

#[derive(Default)]
struct Walk {
    /// Counts the variables made for solutions.
    solutions: usize,
    /// The variable that names the solution in the current run of `BIND`s, and whether one has used it.
    solution: Option<(Variable, bool)>,
}

/// Balances the chain of one operator that has its top at `$tree`.
macro_rules! balance {
    ($tree:expr, $taken:expr, $pair:pat, $left:ident, $right:ident, $join:expr) => {{
        let (mut operands, mut pending) = (Vec::new(), vec![$taken]);
        while let Some(next) = pending.pop() {
            match next {
                $pair => pending.extend([*$right, *$left]),
                operand => operands.push(operand),
            }
        }
        *$tree = balanced(operands, |$left, $right| $join);
    }};
}

fn balanced<T>(mut operands: Vec<T>, join: fn(Box<T>, Box<T>) -> T) -> T {
    if operands.len() == 1 {
        return operands.remove(0);
    }
    let right = operands.split_off(operands.len() / 2);
    join(Box::new(balanced(operands, join)), Box::new(balanced(right, join)))
}

fn deeper(depth: usize) -> Result<usize> {
    if depth >= DEPTH_MAX {
        let why = format!("operators and clauses are nested or chained more than {DEPTH_MAX} deep");
        return Err(Error::Invalid(format!("the request is too complex: {why}")));
    }
    Ok(depth + 1)
}

impl Walk {
    fn pattern(&mut self, pattern: &mut GraphPattern, depth: usize) -> Result<()> {
        use GraphPattern as P;
        let outer_solution = self.solution.take();
        if matches!(pattern, P::Union { .. }) {
            balance!(pattern, take(pattern), P::Union { left, right }, left, right, P::Union { left, right });
        }
        let depth = deeper(depth)?;
        match pattern {
            P::Bgp { .. } | P::Values { .. } => {}
            P::Path { path, .. } => tidy_path(path, depth)?,
            P::Extend { .. } => self.binds(pattern, depth)?,
            P::Join { left, right } | P::Union { left, right } | P::Minus { left, right } => {
                self.pattern(left, depth)?;
                self.pattern(right, depth)?;
            }
            P::LeftJoin { left, right, expression } => {
                self.pattern(left, depth)?;
                self.pattern(right, depth)?;
                self.expressions(expression, depth)?;
            }
            P::Filter { expr, inner } => {
                self.pattern(inner, depth)?;
                self.expression(expr, depth)?;
            }
            P::OrderBy { inner, expression } => {
                self.pattern(inner, depth)?;
                let keys =
                    expression.iter_mut().map(|(OrderExpression::Asc(key) | OrderExpression::Desc(key))| key);
                self.expressions(keys, depth)?;
            }
            P::Group { inner, aggregates, .. } => {
                self.pattern(inner, depth)?;
                for (_, aggregate) in aggregates {
                    if let AggregateExpression::FunctionCall { expr, .. } = aggregate {
                        self.expression(expr, depth)?;
                    }
                }
            }
            P::Graph { inner, .. }
            | P::Project { inner, .. }
            | P::Distinct { inner }
            | P::Reduced { inner }
            | P::Slice { inner, .. }
            | P::Service { inner, .. } => self.pattern(inner, depth)?,
        }
        self.solution = outer_solution;
        Ok(())
    }

    /// `BNODE("a")` gives one node throughout a solution, though each `BIND` is evaluated apart. So a run of
    /// them that calls it first binds a hidden variable to a fresh string, which each call takes as well.
    fn binds(&mut self, mut pattern: &mut GraphPattern, mut depth: usize) -> Result<()> {
        self.solutions += 1;
        self.solution = Some((Variable::new_unchecked(format!("solution-{}", self.solutions)), false));
        while let GraphPattern::Extend { inner, expression, .. } = pattern {
            self.expression(expression, depth)?;
            (pattern, depth) = (inner, deeper(depth)?);
        }
        self.pattern(pattern, depth)?;
        if let Some((variable, true)) = self.solution.take() {
            let expression = Expression::FunctionCall(Function::StrUuid, Vec::new());
            *pattern = GraphPattern::Extend { inner: Box::new(take(pattern)), variable, expression };
        }
        Ok(())
    }

    fn expressions<'a>(
        &mut self,
        list: impl IntoIterator<Item = &'a mut Expression>,
        depth: usize,
    ) -> Result<()> {
        list.into_iter().try_for_each(|expression| self.expression(expression, depth))
    }

    fn expression(&mut self, expression: &mut Expression, depth: usize) -> Result<()> {
        use Expression as E;
        let spare = E::Coalesce(Vec::new());
        match expression {
            E::Or(..) => balance!(expression, replace(expression, spare), E::Or(a, b), a, b, E::Or(a, b)),
            E::And(..) => balance!(expression, replace(expression, spare), E::And(a, b), a, b, E::And(a, b)),
            _ => {}
        }
        let depth = deeper(depth)?;
        match expression {
            E::NamedNode(_) | E::Literal(_) | E::Variable(_) | E::Bound(_) => Ok(()),
            E::Exists(pattern) => self.pattern(pattern, depth),
            E::UnaryPlus(a) | E::UnaryMinus(a) | E::Not(a) => self.expression(a, depth),
            E::Or(a, b)
            | E::And(a, b)
            | E::Equal(a, b)
            | E::SameTerm(a, b)
            | E::Greater(a, b)
            | E::GreaterOrEqual(a, b)
            | E::Less(a, b)
            | E::LessOrEqual(a, b)
            | E::Add(a, b)
            | E::Subtract(a, b)
            | E::Multiply(a, b)
            | E::Divide(a, b) => self.expressions([&mut **a, b], depth),
            E::If(a, b, c) => self.expressions([&mut **a, b, c], depth),
            E::In(a, list) => self.expressions(list.iter_mut().chain([&mut **a]), depth),
            E::Coalesce(list) => self.expressions(list, depth),
            E::FunctionCall(function, list) => {
                if let (Function::BNode, 1, Some((variable, is_used))) =
                    (function, list.len(), &mut self.solution)
                {
                    list.push(variable.clone().into());
                    *is_used = true;
                }
                self.expressions(list, depth)
            }
        }
    }
}

fn tidy_path(path: &mut Path, depth: usize) -> Result<()> {
    if matches!(path, Path::Alternative(..)) {
        let spare = Path::NamedNode(NamedNode::new_unchecked(""));
        balance!(path, replace(path, spare), Path::Alternative(a, b), a, b, Path::Alternative(a, b));
    }
    let depth = deeper(depth)?;
    match path {
        Path::NamedNode(_) | Path::NegatedPropertySet(_) => Ok(()),
        Path::Reverse(a) | Path::ZeroOrMore(a) | Path::OneOrMore(a) | Path::ZeroOrOne(a) => {
            tidy_path(a, depth)
        }
        Path::Sequence(a, b) | Path::Alternative(a, b) => {
            tidy_path(a, depth).and_then(|()| tidy_path(b, depth))
        }
    }
}
