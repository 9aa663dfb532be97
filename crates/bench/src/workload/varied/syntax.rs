//! The part of SPARQL that templates use, as a syntax tree.
//!
//! Patterns are well designed (Pérez, Arenas and Gutiérrez, 2009): what an `OPTIONAL` or a negation binds is
//! not used by other patterns, and `MINUS` always shares a bound variable. So evaluating the clauses from left
//! to right, substituting as one goes, gives the answer that the standard defines bottom-up.

use std::cmp::Ordering;

use super::constants::Constant;
use crate::graph::Predicate;

/// An index into a template's variables.
pub type Var = usize;

/// A variable, or a placeholder for a constant, which behaves as a variable that is bound from the start.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Variable {
    pub name: String,
    pub constant: Option<Constant>,
}

/// A property path.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Path {
    Forward(Predicate),
    Backward(Predicate),
    Sequence(Box<Path>, Box<Path>),
    ZeroOrMore(Box<Path>),
    OneOrMore(Box<Path>),
}

impl Path {
    /// The same path, walked from its other end.
    pub(super) fn reversed(&self) -> Path {
        let reversed = |path: &Path| Box::new(path.reversed());
        match self {
            Path::Forward(predicate) => Path::Backward(*predicate),
            Path::Backward(predicate) => Path::Forward(*predicate),
            Path::Sequence(first, second) => Path::Sequence(reversed(second), reversed(first)),
            Path::ZeroOrMore(path) => Path::ZeroOrMore(reversed(path)),
            Path::OneOrMore(path) => Path::OneOrMore(reversed(path)),
        }
    }
}

/// One element of a group graph pattern.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Clause {
    /// A triple or path pattern. `from` is bound, and `to` may be.
    Pattern {
        from: Var,
        path: Path,
        to: Var,
    },
    /// `entity ?predicate ?other`, or if `is_inbound`, `?other ?predicate entity`.
    AnyPredicate {
        entity: Var,
        predicate: Var,
        other: Var,
        is_inbound: bool,
    },
    /// A variable, and the constants that it takes.
    Values(Var, Vec<Var>),
    Union(Vec<Vec<Clause>>),
    Optional(Vec<Clause>),
    Exists(Vec<Clause>),
    NotExists(Vec<Clause>),
    Minus(Vec<Clause>),
    Filter(Condition),
}

/// A filter's expression.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Condition {
    Binary(Var, Test, Var),
    IsLiteral(Var),
    Unbound(Var),
    And(Box<Condition>, Box<Condition>),
    Or(Box<Condition>, Box<Condition>),
}

/// An operator or a function of two terms.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Test {
    /// `<`, `=` or `>`.
    Is(Ordering),
    /// `>=`, `!=` or `<=`.
    IsNot(Ordering),
    LanguageIs,
    LanguageMatches,
    Contains,
    ContainsInLowerCase,
    /// A `REGEX` that ignores case, whose pattern is plain letters.
    Regex,
    StartsWith,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Form {
    Ask,
    Select(Select),
}

/// A projection and its solution modifiers. Any order is total, so that a `LIMIT` has one right answer.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Select {
    pub is_distinct: bool,
    /// With aggregates, these are what the rows are grouped by.
    pub columns: Vec<Var>,
    /// Each with the variable that it is bound to.
    pub aggregates: Vec<(Aggregate, Var)>,
    /// `HAVING`: the first aggregate, a count, must be above this.
    pub count_above: Option<u64>,
    /// Projected variables, each with whether it is descending.
    pub order: Vec<(Var, bool)>,
    pub offset: usize,
    pub limit: Option<usize>,
}

impl Select {
    /// The answer's columns.
    pub fn projection(&self) -> impl Iterator<Item = Var> {
        self.columns.iter().copied().chain(self.aggregates.iter().map(|&(_, var)| var))
    }
}

/// `AVG` is left out, because the standard does not fix the precision of a division.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Aggregate {
    Count,
    CountDistinct(Var),
    Min(Var),
    Max(Var),
    /// Of integers.
    Sum(Var),
}
