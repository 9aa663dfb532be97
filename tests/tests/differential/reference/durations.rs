//! The fields and the opposite of an `xsd:dayTimeDuration`, as `docs/using/expressions.md` defines them.

use bigdecimal::{BigDecimal, ToPrimitive, Zero};
use oxrdf::vocab::xsd;
use oxrdf::{Literal, Term};
use oxsdatatypes::DayTimeDuration;
use spargebra::algebra::Function;

use super::decimals::decimal;

/// `None` unless the term is a valid `xsd:dayTimeDuration`.
pub(super) fn seconds_of(term: &Term) -> Option<BigDecimal> {
    let Term::Literal(literal) = term else { return None };
    let duration: DayTimeDuration =
        (literal.datatype() == xsd::DAY_TIME_DURATION).then(|| literal.value().parse().ok())??;
    duration.as_seconds().to_string().parse().ok()
}

/// `YEAR` to `SECONDS`, and `None` for the other functions. Each field has the sign of the whole duration.
pub(super) fn field(function: &Function, seconds: &BigDecimal) -> Option<Term> {
    let whole = seconds.with_scale(0).to_i64()?;
    let count = match function {
        Function::Year | Function::Month => 0,
        Function::Day => whole / 86_400,
        Function::Hours => whole % 86_400 / 3600,
        Function::Minutes => whole % 3600 / 60,
        Function::Seconds => return Some(decimal(&(seconds - BigDecimal::from(whole / 60 * 60)))),
        _ => return None,
    };
    Some(Literal::from(count).into())
}

/// The duration of so many seconds, in canonical form.
pub(super) fn duration(seconds: &BigDecimal) -> Term {
    let part = |function, letter| match field(&function, &seconds.abs()) {
        Some(Term::Literal(count)) if count.value() != "0" => format!("{}{letter}", count.value()),
        _ => String::new(),
    };
    let sign = if *seconds < BigDecimal::zero() { "-" } else { "" };
    let days = part(Function::Day, 'D');
    let time = part(Function::Hours, 'H') + &part(Function::Minutes, 'M') + &part(Function::Seconds, 'S');
    let spelling = match (days.is_empty(), time.is_empty()) {
        (true, true) => "PT0S".to_owned(),
        (false, true) => format!("{sign}P{days}"),
        (_, false) => format!("{sign}P{days}T{time}"),
    };
    Literal::new_typed_literal(spelling, xsd::DAY_TIME_DURATION).into()
}
