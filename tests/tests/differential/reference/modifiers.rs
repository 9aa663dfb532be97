//! Aggregates and [solution modifiers](https://www.w3.org/TR/sparql11-query/#solutionModifiers): the places where
//! the specification may leave the answer open, because it orders terms only in part.

use std::cmp::Ordering;
use std::collections::{HashMap, HashSet};
use std::ops::Range;

use hexad_tests::answers::Solution;
use oxrdf::vocab::xsd;
use oxrdf::{Literal, Term, Variable};
use spargebra::algebra::{
    AggregateExpression, AggregateFunction, Expression, Function, GraphPattern, OrderExpression,
};

use super::expressions::number;
use super::{Place, Reference, Result, Unusable};
use crate::departures::Departure;

/// A value as `ORDER BY` sees it. The derived order is one way to complete the specification's.
#[derive(Debug, Clone, PartialEq, PartialOrd)]
enum Key {
    Unbound,
    Blank(String),
    Iri(String),
    Number(f64),
    String(String),
    Other(String),
}

/// A projected row, and its sort keys with whether each descends.
type Sorted = (Solution, Vec<(Key, bool)>);

/// The solutions of a `SELECT` before `OFFSET` and `LIMIT`, in one of the orders that it allows.
pub struct Selection {
    rows: Vec<Sorted>,
    window: Range<usize>,
    /// `DISTINCT` merged rows whose keys differ, so their place depends on how ties fall.
    has_merged_keys: bool,
}

impl Key {
    fn of(term: Option<&Term>) -> Self {
        match term {
            None => Self::Unbound,
            Some(Term::BlankNode(node)) => Self::Blank(node.to_string()),
            Some(Term::NamedNode(iri)) => Self::Iri(iri.as_str().to_owned()),
            Some(Term::Literal(literal)) if literal.datatype() == xsd::STRING => {
                Self::String(literal.value().into())
            }
            // Beyond these sizes, a double cannot tell every two numbers apart.
            Some(term) => match number(term) {
                Some(value) if value.abs() < 1e9 && (value * 1024.0).fract() == 0.0 => Self::Number(value),
                _ => Self::Other(term.to_string()),
            },
        }
    }

    /// `None` where the specification does not say.
    fn compare(&self, other: &Self) -> Option<Ordering> {
        match (self, other) {
            _ if self == other => Some(Ordering::Equal),
            (Self::Number(_), Self::Number(_)) | (Self::String(_), Self::String(_)) => {
                self.partial_cmp(other)
            }
            (Self::Blank(_), Self::Blank(_)) => None,
            (
                Self::Number(_) | Self::String(_) | Self::Other(_),
                Self::Number(_) | Self::String(_) | Self::Other(_),
            ) => None,
            _ => self.partial_cmp(other),
        }
    }
}

fn compare(a: &Sorted, b: &Sorted, by: fn(&Key, &Key) -> Option<Ordering>) -> Option<Ordering> {
    let each =
        a.1.iter()
            .zip(&b.1)
            .map(|((a, is_descending), (b, _))| if *is_descending { by(b, a) } else { by(a, b) });
    each.into_iter().find(|order| *order != Some(Ordering::Equal)).unwrap_or(Some(Ordering::Equal))
}

impl Selection {
    pub fn all(&self) -> Vec<Solution> {
        self.rows.iter().map(|row| row.0.clone()).collect()
    }

    pub fn len(&self) -> usize {
        self.window.len()
    }

    /// The rows in the window, if every allowed order puts the same ones there.
    pub fn exact(&self) -> Result<Vec<Solution>> {
        for cut in [self.window.start, self.window.end].into_iter().filter(|_| !self.window.is_empty()) {
            let (before, after) = self.rows.split_at(cut);
            let is_settled = |a: &Sorted, b: &Sorted| {
                !self.has_merged_keys
                    && (a.0 == b.0 && a.1 == b.1 || compare(a, b, Key::compare) == Some(Ordering::Less))
            };
            if !before.iter().all(|a| after.iter().all(|b| is_settled(a, b))) {
                return Err(Unusable::Open);
            }
        }
        Ok(self.all()[self.window.clone()].to_vec())
    }

    /// Whether no row of `answer` must come before the one above it. Rows that could have more than one set of
    /// keys, and rows with blank nodes, whose labels differ, are passed over.
    pub fn allows_order(&self, answer: &[Solution]) -> bool {
        let mut known: HashMap<&Solution, Option<&Sorted>> = HashMap::new();
        for row in &self.rows {
            let entry = known.entry(&row.0).or_insert(Some(row));
            *entry = entry.filter(|earlier| earlier.1 == row.1 && !self.has_merged_keys);
        }
        let rows: Vec<_> = answer.iter().filter_map(|row| *known.get(row)?).collect();
        rows.windows(2).all(|pair| compare(pair[0], pair[1], Key::compare) != Some(Ordering::Greater))
    }
}

impl Reference<'_> {
    pub(super) fn select(&self, mut pattern: &GraphPattern, place: Place<'_>) -> Result<Selection> {
        let (mut offset, mut limit, mut is_distinct, mut order) = (0, usize::MAX, false, &[][..]);
        if let GraphPattern::Slice { inner, start, length } = pattern {
            (pattern, offset, limit) = (inner, *start, length.unwrap_or(usize::MAX));
        }
        if let GraphPattern::Distinct { inner } = pattern {
            (pattern, is_distinct) = (inner, true);
        }
        let GraphPattern::Project { inner, variables } = pattern else {
            unreachable!("{pattern} is not projected")
        };
        pattern = inner;
        // Inside `EXISTS`, the variables that a subquery does not project are its own.
        self.note_hidden_variables(pattern, place);
        let place = Place { outer: &project(place.outer, variables), ..place };
        if let GraphPattern::OrderBy { inner, expression } = pattern {
            (pattern, order) = (inner, expression);
        }
        let (mut rows, mut spellings) = (Vec::new(), HashMap::new());
        for row in self.pattern(pattern, place)? {
            let key = |key: &OrderExpression| {
                let (OrderExpression::Asc(expression) | OrderExpression::Desc(expression)) = key;
                let value = self.value(expression, &row, place)?;
                if let Some(size) = value.as_ref().and_then(number)
                    && spellings.insert(size.to_bits(), value.clone()).is_some_and(|earlier| earlier != value)
                {
                    self.note(Departure::TieOfEqualNumbers);
                }
                Ok((Key::of(value.as_ref()), matches!(key, OrderExpression::Desc(_))))
            };
            rows.push((project(&row, variables), order.iter().map(key).collect::<Result<_>>()?));
        }
        rows.sort_by(|a, b| compare(a, b, Key::partial_cmp).expect("keys hold no NaN"));
        let (mut first, mut has_merged_keys) = (HashMap::new(), false);
        rows.retain(|(row, keys): &Sorted| {
            let earlier = is_distinct.then(|| first.insert(row.clone(), keys.clone())).flatten();
            has_merged_keys |= earlier.as_ref().is_some_and(|earlier| earlier != keys);
            earlier.is_none()
        });
        let window = offset.min(rows.len())..offset.saturating_add(limit).min(rows.len());
        Ok(Selection { rows, window, has_merged_keys })
    }

    /// Notes whether a subquery's pattern mentions a variable of the tested row that it does not bind.
    fn note_hidden_variables(&self, pattern: &GraphPattern, place: Place<'_>) {
        let mut unbound: HashSet<&str> = place.outer.keys().map(String::as_str).collect();
        pattern.on_in_scope_variable(|variable| {
            unbound.remove(variable.as_str());
        });
        if !unbound.is_empty() {
            let text = pattern.to_string();
            let mut names =
                text.split('?').filter_map(|rest| rest.split(|c: char| !c.is_alphanumeric()).next());
            if names.any(|name| unbound.contains(name)) {
                self.note(Departure::UnprojectedOuterVariable);
            }
        }
    }

    pub(super) fn group(
        &self,
        rows: Vec<Solution>,
        keys: &[Variable],
        aggregates: &[(Variable, AggregateExpression)],
        place: Place<'_>,
    ) -> Result<Vec<Solution>> {
        let mut groups: HashMap<Solution, Vec<Solution>> = HashMap::new();
        if keys.is_empty() {
            groups.entry(Solution::new()).or_default();
        }
        for mut row in rows {
            row.retain(|name, _| !name.starts_with("_:"));
            groups.entry(project(&row, keys)).or_default().push(row);
        }
        let finish = |(mut key, rows): (Solution, Vec<Solution>)| {
            for (variable, aggregate) in aggregates {
                key.extend(
                    self.aggregate(aggregate, &rows, place)?
                        .map(|value| (variable.as_str().to_owned(), value)),
                );
            }
            Ok(key)
        };
        groups.into_iter().map(finish).collect()
    }

    fn aggregate(
        &self,
        aggregate: &AggregateExpression,
        rows: &[Solution],
        place: Place<'_>,
    ) -> Result<Option<Term>> {
        let integer = |count: usize| Term::from(Literal::from(count as i64));
        let AggregateExpression::FunctionCall { name, expr, distinct } = aggregate else {
            let is_distinct = *aggregate == AggregateExpression::CountSolutions { distinct: true };
            if is_distinct {
                self.note(Departure::CountOfDistinctSolutions);
            }
            return Ok(Some(integer(if is_distinct {
                rows.iter().collect::<HashSet<_>>().len()
            } else {
                rows.len()
            })));
        };
        let mut values = rows.iter().map(|row| self.value(expr, row, place)).collect::<Result<Vec<_>>>()?;
        let has_error = values.contains(&None);
        let mut seen = HashSet::new();
        values.retain(|value| !distinct || seen.insert(value.clone()));
        let values: Vec<Term> = values.into_iter().flatten().collect();
        Ok(match name {
            AggregateFunction::Count => Some(integer(values.len())),
            AggregateFunction::Sample if values.iter().any(|value| *value != values[0]) => {
                return Err(Unusable::Open);
            }
            AggregateFunction::Sample => values.into_iter().next(),
            _ if has_error => None,
            AggregateFunction::Sum => self.sum(&values)?,
            AggregateFunction::Avg => match self.sum(&values)? {
                Some(sum) if !values.is_empty() => {
                    self.binary(Expression::Divide, sum, integer(values.len()))?
                }
                sum => sum,
            },
            AggregateFunction::Min => extreme(&values, Ordering::Less)?,
            AggregateFunction::Max => extreme(&values, Ordering::Greater)?,
            // The generator takes only its length, since the order is open.
            AggregateFunction::GroupConcat { separator } => {
                if values.is_empty() {
                    self.note(Departure::ConcatOfNothing);
                }
                let separator = Term::from(Literal::from(separator.as_deref().unwrap_or(" ")));
                let pieces = values.into_iter().flat_map(|value| [separator.clone(), value]).skip(1);
                self.call(&Function::Concat, pieces.collect())?
            }
            AggregateFunction::Custom(_) => unreachable!("the generator makes none"),
        })
    }

    fn sum(&self, values: &[Term]) -> Result<Option<Term>> {
        let is_float = |term: &Term| matches!(term, Term::Literal(l) if [xsd::FLOAT, xsd::DOUBLE].contains(&l.datatype()));
        let is_small =
            |term: &Term| number(term).is_none_or(|value| value.abs() < 1e3 && (value * 16.0).fract() == 0.0);
        // Rounding depends on the order of the additions.
        if values.iter().any(is_float) && !values.iter().all(is_small) {
            return Err(Unusable::Open);
        }
        self.spend(5 * values.len())?;
        if let [only] = values
            && number(only).is_some_and(|value| *only != Literal::from(value as i64).into())
        {
            self.note(Departure::SpellingOfComputedNumber);
        }
        let add = |sum: Option<Term>, value: &Term| {
            sum.map_or(Ok(None), |sum| self.binary(Expression::Add, sum, value.clone()))
        };
        values.iter().try_fold(Some(Literal::from(0).into()), add)
    }
}

fn extreme(values: &[Term], wanted: Ordering) -> Result<Option<Term>> {
    let keys: HashMap<&Term, Key> = values.iter().map(|value| (value, Key::of(Some(value)))).collect();
    let wins =
        |(term, key): &(&&Term, &Key)| keys.iter().all(|(t, k)| t == *term || key.compare(k) == Some(wanted));
    match keys.iter().find(wins) {
        None if !values.is_empty() => Err(Unusable::Open),
        best => Ok(best.map(|(term, _)| (*term).clone())),
    }
}

pub(super) fn project(row: &Solution, variables: &[Variable]) -> Solution {
    variables
        .iter()
        .filter_map(|name| Some((name.as_str().to_owned(), row.get(name.as_str())?.clone())))
        .collect()
}
