//! Expressions. The functional forms, which pass terms through or absorb errors, are done here. Every other
//! operator is applied by spareval, to operands that are already values, except for what `decimals` and
//! `durations` compute.

use std::cell::RefCell;
use std::collections::HashMap;

use bigdecimal::BigDecimal;
use hexad_tests::answers::Solution;
use oxrdf::vocab::xsd;
use oxrdf::{Dataset, Literal, NamedNodeRef, Term, Variable};
use oxsdatatypes::{DateTime, TimezoneOffset};
use spareval::{QueryEvaluator, QueryResults};
use spargebra::Query;
use spargebra::algebra::{Expression as E, Function, GraphPattern};

use super::{Place, Reference, Result, Unusable, decimals, durations, merge};
use crate::departures::Departure;

const REMEMBERED_MAX: usize = 50_000;

impl Reference<'_> {
    pub(super) fn passes(&self, expression: &E, row: &Solution, place: Place<'_>) -> Result<bool> {
        Ok(self.truth(expression, row, place)? == Some(true))
    }

    fn truth(&self, expression: &E, row: &Solution, place: Place<'_>) -> Result<Option<bool>> {
        let literal = match self.value(expression, row, place)? {
            Some(Term::Literal(literal)) => literal,
            Some(_) => {
                self.note(Departure::TruthOfUnusualTerm);
                return Ok(None);
            }
            None => return Ok(None),
        };
        let term = self.operand(literal.clone().into())?;
        let truth = evaluate(E::Not(term.into())).map(|negation| negation == Literal::from(false).into());
        if truth.is_none() {
            self.note(Departure::TruthOfUnusualTerm);
        }
        if truth.is_none()
            && (literal.language().is_some() || [xsd::INTEGER, xsd::DECIMAL].contains(&literal.datatype()))
        {
            return Ok(Some(literal.language().is_some() && !literal.value().is_empty()));
        }
        Ok(truth)
    }

    /// `None` is an error.
    pub(super) fn value(&self, expression: &E, row: &Solution, place: Place<'_>) -> Result<Option<Term>> {
        self.spend(5)?;
        let value = |expression: &E| self.value(expression, row, place);
        let truth = |expression: &E| self.truth(expression, row, place);
        let boolean = |truth: Option<bool>| truth.map(|truth| Literal::from(truth).into());
        let binary = |make: fn(Box<E>, Box<E>) -> E, a: &E, b: &E| match (value(a)?, value(b)?) {
            (Some(a), Some(b)) => self.binary(make, a, b),
            _ => Ok(None),
        };
        let result = match expression {
            E::NamedNode(iri) => Some(iri.clone().into()),
            E::Literal(literal) => Some(literal.clone().into()),
            E::Variable(variable) => row.get(variable.as_str()).cloned().or_else(|| {
                place
                    .outer
                    .get(variable.as_str())
                    .cloned()
                    .inspect(|_| self.note(Departure::OuterVariableInExists))
            }),
            E::Bound(variable) => boolean(Some(value(&variable.clone().into())?.is_some())),
            E::Exists(pattern) => {
                let outer = &merge(place.outer, row);
                let place = Place { outer, ..place };
                // How many solutions a slice has is settled even where it is open which they are.
                let count = match **pattern {
                    GraphPattern::Slice { .. } => self.select(pattern, place)?.len(),
                    _ => self.pattern(pattern, place)?.len(),
                };
                boolean(Some(count > 0))
            }
            E::Not(a) => boolean(truth(a)?.map(|truth| !truth)),
            E::Or(a, b) => boolean(or(truth(a)?, truth(b)?)),
            E::And(a, b) => boolean(or(truth(a)?.map(|t| !t), truth(b)?.map(|t| !t)).map(|t| !t)),
            E::In(a, list) => {
                let equal = |member: &E| truth(&E::Equal(a.clone(), Box::new(member.clone())));
                boolean(list.iter().try_fold(Some(false), |any, member| Ok(or(any, equal(member)?)))?)
            }
            E::If(test, yes, no) => {
                truth(test)?.map_or(Ok(None), |test| value(if test { yes } else { no }))?
            }
            E::Coalesce(list) => list.iter().map(value).find_map(Result::transpose).transpose()?,
            E::SameTerm(a, b) => boolean(value(a)?.zip(value(b)?).map(|(a, b)| a == b)),
            E::Equal(a, b) => binary(E::Equal, a, b)?,
            E::Less(a, b) => binary(E::Less, a, b)?,
            E::LessOrEqual(a, b) => binary(E::LessOrEqual, a, b)?,
            E::Greater(a, b) => binary(E::Greater, a, b)?,
            E::GreaterOrEqual(a, b) => binary(E::GreaterOrEqual, a, b)?,
            E::Add(a, b) => binary(E::Add, a, b)?,
            E::Subtract(a, b) => binary(E::Subtract, a, b)?,
            E::Multiply(a, b) => binary(E::Multiply, a, b)?,
            E::Divide(a, b) => binary(E::Divide, a, b)?,
            E::UnaryPlus(a) => value(a)?.map_or(Ok(None), |a| self.signed(E::UnaryPlus, 1, a))?,
            E::UnaryMinus(a) => value(a)?.map_or(Ok(None), |a| self.signed(E::UnaryMinus, -1, a))?,
            E::FunctionCall(function, list) => {
                match list.iter().map(value).collect::<Result<Option<Vec<_>>>>()? {
                    Some(arguments) => self.call(function, arguments)?,
                    None => None,
                }
            }
        };
        if let Some(Term::Literal(literal)) = &result
            && !is_canonical(literal)
        {
            self.note(Departure::SpellingThroughExpression);
        }
        Ok(result)
    }

    /// Unary plus or minus, which multiplies by `sign`.
    fn signed(&self, make: fn(Box<E>) -> E, sign: i8, term: Term) -> Result<Option<Term>> {
        Ok(if let Some(seconds) = durations::seconds_of(&term) {
            self.note(Departure::SignOfDuration);
            Some(durations::duration(&(seconds * sign)))
        } else if let Some(value) = decimals::long_value(&term) {
            Some(decimals::decimal(&(value * sign)))
        } else {
            self.library(make(self.operand(term)?.into()))
        })
    }

    pub(super) fn binary(&self, make: fn(Box<E>, Box<E>) -> E, a: Term, b: Term) -> Result<Option<Term>> {
        if [&a, &b].into_iter().any(|term| has_type(term, xsd::DAY_TIME_DURATION)) {
            return Err(Unusable::Open);
        }
        let operator = make(E::Coalesce(Vec::new()).into(), E::Coalesce(Vec::new()).into());
        if matches!(operator, E::Subtract(..))
            && let Some(difference) = difference_of_dates(&a, &b)
        {
            self.note(Departure::DifferenceOfDates);
            return Ok(Some(difference));
        }
        // Dates compare as their first moments do, but only with each other.
        if [&a, &b].into_iter().any(|term| has_type(term, xsd::DATE)) {
            self.note(Departure::OperatorsOnDates);
            let is_mixed = [&a, &b].into_iter().any(|term| has_type(term, xsd::DATE_TIME));
            return if is_mixed {
                self.binary(make, Literal::from("").into(), Literal::from(0).into())
            } else {
                self.binary(make, midnight(a), midnight(b))
            };
        }
        let (a, b) = (decimals::promoted(&a, &b), decimals::promoted(&b, &a));
        let (x, y) = (number(&a), number(&b));
        let expression = make(self.operand(a.clone())?.into(), self.operand(b.clone())?.into());
        let has_long_operand = [&a, &b].into_iter().any(|term| decimals::long_value(term).is_some());
        if (has_long_operand || matches!(operator, E::Divide(..)))
            && let Some((a, b)) = exact_number(&a).zip(exact_number(&b))
        {
            let result = decimals::apply(&operator, &a, &b);
            if result != self.library(expression) {
                self.note(Departure::DigitsOfQuotient);
            }
            return Ok(result);
        }
        let is_order =
            matches!(expression, E::Less(..) | E::LessOrEqual(..) | E::Greater(..) | E::GreaterOrEqual(..));
        let both = |datatypes: &[_]| {
            [&a, &b].iter().all(|t| matches!(t, Term::Literal(l) if datatypes.contains(&l.datatype())))
        };
        if is_order && both(&[xsd::BOOLEAN]) {
            self.note(Departure::BooleanOrderOrNaN);
            let integer = |term| self.call(&Function::Custom(xsd::INTEGER.into()), vec![term]);
            return integer(a)?.zip(integer(b)?).map_or(Ok(None), |(a, b)| self.binary(make, a, b));
        }
        if (is_order || matches!(expression, E::Equal(..)))
            && x.zip(y).is_some_and(|(x, y)| x.is_nan() || y.is_nan())
        {
            self.note(Departure::BooleanOrderOrNaN);
            return Ok(Some(Literal::from(false).into()));
        }
        let is_division_by_zero = matches!(expression, E::Divide(..)) && y == Some(0.0);
        let result = self.library(expression.clone());
        // How many digits a number may have is up to the implementation.
        let is_out_of_digits = result.is_none() && x.is_some() && y.is_some() && !is_division_by_zero;
        if is_out_of_digits {
            return Err(Unusable::Open);
        }
        if is_order && a == b && result.is_none() {
            self.note(Departure::OrderOfEqualTerms);
        }
        // An operator outside the specification's table is an error, unless the implementation extends it.
        if is_order && result.is_some() && !(x.is_some() || both(&[xsd::STRING, xsd::DATE_TIME])) {
            let language = |term: &Term| {
                if let Term::Literal(l) = term { l.language().map(str::to_owned) } else { None }
            };
            self.note(Departure::OrderOfEqualTerms);
            return Ok(result.filter(|_| language(&a).is_some()));
        }
        Ok(result)
    }

    pub(super) fn call(&self, function: &Function, arguments: Vec<Term>) -> Result<Option<Term>> {
        if let [term] = &arguments[..] {
            if let Some(field) = durations::seconds_of(term).and_then(|it| durations::field(function, &it)) {
                self.note(Departure::FieldOfDuration);
                return Ok(Some(field));
            }
            if let Some(result) = decimals::long_value(term).and_then(|it| decimals::call(function, &it)) {
                return Ok(Some(result));
            }
        }
        if *function == Function::Hours
            || matches!(
                function,
                Function::Abs | Function::Ceil | Function::Floor | Function::Round | Function::Custom(_)
            ) && matches!(&arguments[..], [Term::Literal(literal)] if !is_canonical(literal))
        {
            self.note(Departure::SpellingOfComputedNumber);
        }
        Ok(match (function, &arguments[..]) {
            (Function::Year | Function::Tz, [date]) if has_type(date, xsd::DATE) => {
                self.note(Departure::OperatorsOnDates);
                self.call(function, vec![midnight(date.clone())])?
            }
            // Stores differ in how many digits of a binary fraction they keep.
            (Function::Custom(name), [term])
                if *name == xsd::DECIMAL
                    && (has_type(term, xsd::FLOAT) || has_type(term, xsd::DOUBLE))
                    && number(term)
                        .is_some_and(|value| value.is_finite() && (value * 64.0).fract() != 0.0) =>
            {
                return Err(Unusable::Open);
            }
            (Function::Custom(name), [term @ Term::Literal(literal)])
                if [xsd::FLOAT, xsd::DOUBLE].contains(&name.as_ref())
                    && decimals::long_value(term).is_some() =>
            {
                self.call(function, vec![Literal::from(literal.value()).into()])?
            }
            // Shrinking can turn an IRI and brackets into a call.
            (Function::Custom(name), _) if !name.as_str().contains("XMLSchema#") => {
                return Err(Unusable::Open);
            }
            (Function::Str, [Term::Literal(literal)]) => Some(Literal::from(literal.value()).into()),
            (Function::Datatype, [Term::Literal(literal)]) => Some(literal.datatype().into_owned().into()),
            (Function::StrDt, [Term::Literal(value), Term::NamedNode(datatype)])
                if value.datatype() == xsd::STRING =>
            {
                Some(Literal::new_typed_literal(value.value(), datatype.clone()).into())
            }
            (Function::IsIri, [term]) => Some(Literal::from(term.is_named_node()).into()),
            (Function::IsBlank, [term]) => Some(Literal::from(term.is_blank_node()).into()),
            (Function::IsLiteral, [term]) => Some(Literal::from(term.is_literal()).into()),
            (Function::Iri, [Term::Literal(text)]) if text.datatype() == xsd::STRING => {
                let base = self.base.as_ref().and_then(|base| oxiri::Iri::parse(base.as_str()).ok());
                base.and_then(|base| base.resolve(text.value()).ok())
                    .map(|iri| oxrdf::NamedNode::from(iri).into())
            }
            _ if arguments.iter().any(Term::is_blank_node) => {
                self.note(Departure::StringOfBlankNode);
                (*function == Function::IsNumeric).then(|| Literal::from(false).into())
            }
            _ => {
                let operands =
                    arguments.iter().map(|term| self.operand(term.clone())).collect::<Result<_>>()?;
                let result = self.library(E::FunctionCall(function.clone(), operands));
                // Jena's is `-0`.
                if result == Some(Literal::from(0).into())
                    && arguments.first().and_then(number).is_some_and(f64::is_sign_negative)
                {
                    self.note(Departure::SpellingOfComputedNumber);
                }
                if result.is_none()
                    && matches!(function, Function::Custom(_))
                    && arguments.iter().all(|term| term.is_literal() && !has_type(term, xsd::STRING))
                {
                    self.note(Departure::CastOfUnknownValue);
                }
                result
            }
        })
    }

    fn library(&self, expression: E) -> Option<Term> {
        let result = respell(evaluate(expression)?);
        if matches!(&result, Term::Literal(l) if [xsd::DECIMAL, xsd::FLOAT, xsd::DOUBLE].contains(&l.datatype()))
        {
            self.note(Departure::SpellingOfComputedNumber);
        }
        Some(result)
    }

    fn operand(&self, term: Term) -> Result<E> {
        Ok(match decimals::shortened(term) {
            Term::NamedNode(iri) => iri.into(),
            // To an operator, it is as an IRI that equals only itself.
            Term::BlankNode(node) => oxrdf::NamedNode::new_unchecked(node.to_string()).into(),
            Term::Literal(literal) if literal.datatype() != xsd::DOUBLE && is_huge(&literal) => {
                return Err(Unusable::Open);
            }
            Term::Literal(literal) => literal.into(),
        })
    }
}

/// The same few terms meet again and again, so results are remembered.
fn evaluate(expression: E) -> Option<Term> {
    thread_local!(static KNOWN: RefCell<HashMap<E, Option<Term>>> = RefCell::default());
    KNOWN.with_borrow_mut(|known| {
        if known.len() > REMEMBERED_MAX {
            known.clear();
        }
        known.entry(expression).or_insert_with_key(|expression| ask_spareval(expression.clone())).clone()
    })
}

fn ask_spareval(expression: E) -> Option<Term> {
    let pattern = GraphPattern::Extend {
        inner: Box::default(),
        variable: Variable::new_unchecked("value"),
        expression,
    };
    let (query, store) = (Query::Select { dataset: None, pattern, base_iri: None }, Dataset::new());
    let results = QueryEvaluator::new().without_optimizations().prepare(&query).execute(&store);
    let Ok(QueryResults::Solutions(mut rows)) = results else { return None };
    rows.next()?.ok()?.get("value").cloned()
}

fn or(a: Option<bool>, b: Option<bool>) -> Option<bool> {
    if a == Some(true) || b == Some(true) { Some(true) } else { a.and(b) }
}

fn has_type(term: &Term, datatype: NamedNodeRef<'_>) -> bool {
    matches!(term, Term::Literal(literal) if literal.datatype() == datatype)
}

fn midnight(term: Term) -> Term {
    match term {
        Term::Literal(date) if date.datatype() == xsd::DATE => {
            Literal::new_typed_literal(format!("{}T00:00:00", date.value()), xsd::DATE_TIME).into()
        }
        _ => term,
    }
}

/// `a - b`, if both are dates, with or without times. A missing time zone is UTC.
fn difference_of_dates(a: &Term, b: &Term) -> Option<Term> {
    let instant = |term: &Term| match midnight(term.clone()) {
        Term::Literal(literal) if literal.datatype() == xsd::DATE_TIME => {
            literal.value().parse::<DateTime>().ok()?.adjust(Some(TimezoneOffset::UTC))
        }
        _ => None,
    };
    let difference = instant(a)?.checked_sub(instant(b)?)?;
    Some(Literal::new_typed_literal(difference.to_string(), xsd::DAY_TIME_DURATION).into())
}

/// The value of an integer or a decimal.
fn exact_number(term: &Term) -> Option<BigDecimal> {
    let Term::Literal(literal) = term else { return None };
    let is_exact = number(term).is_some() && ![xsd::FLOAT, xsd::DOUBLE].contains(&literal.datatype());
    is_exact.then(|| literal.value().parse().expect("it is an integer or a decimal"))
}

fn is_huge(literal: &Literal) -> bool {
    [xsd::INTEGER, xsd::DECIMAL].contains(&literal.datatype())
        && literal.value().parse::<f64>().is_ok_and(|value| value.abs() > 1e18)
}

pub(super) fn number(term: &Term) -> Option<f64> {
    let Term::Literal(literal) = term else { return None };
    let value = literal.value().parse().ok()?;
    if decimals::long_value(term).is_some() {
        return Some(value);
    }
    let is_numeric = E::FunctionCall(Function::IsNumeric, vec![literal.clone().into()]);
    evaluate(is_numeric).filter(|truth| *truth == Literal::from(true).into())?;
    Some(value)
}

fn is_canonical(literal: &Literal) -> bool {
    let call = |function| evaluate(E::FunctionCall(function, vec![literal.clone().into()]));
    call(Function::Datatype) == Some(literal.datatype().into_owned().into())
        && evaluate(E::FunctionCall(Function::Custom(xsd::STRING.into()), vec![literal.clone().into()]))
            .is_none_or(|text| text == Literal::from(literal.value()).into())
}

/// Spells a computed float as XPath does, with an exponent when it is large or small.
fn respell(term: Term) -> Term {
    match (&term, number(&term)) {
        (Term::Literal(literal), Some(value))
            if [xsd::FLOAT, xsd::DOUBLE].contains(&literal.datatype())
                && value.is_normal()
                && !(1e-6..1e6).contains(&value.abs()) =>
        {
            let spelling = format!("{value:E}");
            let spelling = if spelling.contains('.') { spelling } else { spelling.replace('E', ".0E") };
            Literal::new_typed_literal(spelling, literal.datatype().into_owned()).into()
        }
        _ => term,
    }
}
