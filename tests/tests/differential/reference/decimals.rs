//! Decimal quotients as `docs/using/expressions.md` defines them. Some have more fraction digits than the 18 that
//! spareval can hold, so the operators on such long decimals are here too.

use bigdecimal::{BigDecimal, ToPrimitive, Zero};
use oxrdf::vocab::xsd;
use oxrdf::{Literal, Term};
use spargebra::algebra::{Expression as E, Function};

const USUAL_FRACTION_DIGITS: i64 = 18;
const LONG_FRACTION_DIGITS: i64 = 36;

/// The value of a decimal that has too many fraction digits for spareval.
pub(super) fn long_value(term: &Term) -> Option<BigDecimal> {
    let Term::Literal(literal) = term else { return None };
    let value = (literal.datatype() == xsd::DECIMAL).then(|| literal.value().parse().ok())??;
    (fraction_digits(&value) > USUAL_FRACTION_DIGITS).then_some(value)
}

/// Replaces a long decimal by a short one with the same sign, which every rounding takes to the same integer.
pub(super) fn shortened(term: Term) -> Term {
    let Some(value) = long_value(&term) else { return term };
    let last_digit = BigDecimal::new(1.into(), USUAL_FRACTION_DIGITS);
    let size = value.abs().with_scale(USUAL_FRACTION_DIGITS - 1) + last_digit;
    decimal(&if value < BigDecimal::zero() { -size } else { size })
}

/// Converts a long decimal to the type of `other`, if that is a float or a double.
pub(super) fn promoted(term: &Term, other: &Term) -> Term {
    match (long_value(term), other) {
        (Some(value), Term::Literal(other)) if [xsd::FLOAT, xsd::DOUBLE].contains(&other.datatype()) => {
            Literal::new_typed_literal(value.to_plain_string(), other.datatype().into_owned()).into()
        }
        _ => term.clone(),
    }
}

/// Applies an arithmetic operator or a comparison. `None` is a division by zero.
pub(super) fn apply(operator: &E, a: &BigDecimal, b: &BigDecimal) -> Option<Term> {
    Some(match operator {
        E::Add(..) => decimal(&(a + b)),
        E::Subtract(..) => decimal(&(a - b)),
        E::Multiply(..) => decimal(&(a * b)),
        E::Divide(..) if b.is_zero() => return None,
        E::Divide(..) => decimal(&quotient(a, b)),
        E::Equal(..) => Literal::from(a == b).into(),
        E::Less(..) => Literal::from(a < b).into(),
        E::LessOrEqual(..) => Literal::from(a <= b).into(),
        E::Greater(..) => Literal::from(a > b).into(),
        E::GreaterOrEqual(..) => Literal::from(a >= b).into(),
        _ => unreachable!("there are no other operators on two values"),
    })
}

/// The result of a function that depends on all the digits of a long decimal, and `None` for the other functions.
pub(super) fn call(function: &Function, value: &BigDecimal) -> Option<Term> {
    match function {
        Function::Abs => Some(decimal(&value.abs())),
        Function::Custom(name) if *name == xsd::DECIMAL => Some(decimal(value)),
        Function::Custom(name) if *name == xsd::STRING => Some(Literal::from(spelling(value)).into()),
        _ => None,
    }
}

pub(super) fn decimal(value: &BigDecimal) -> Term {
    Literal::new_typed_literal(spelling(value), xsd::DECIMAL).into()
}

fn spelling(value: &BigDecimal) -> String {
    value.normalized().to_plain_string()
}

fn fraction_digits(value: &BigDecimal) -> i64 {
    value.normalized().fractional_digit_count().max(0)
}

fn quotient(dividend: &BigDecimal, divisor: &BigDecimal) -> BigDecimal {
    let operand_digits = fraction_digits(dividend).max(fraction_digits(divisor));
    let units = |value: &BigDecimal, digits| value.with_scale(digits).into_bigint_and_scale().0;
    let cut_off = |digits| {
        BigDecimal::new(units(dividend, operand_digits + digits) / units(divisor, operand_digits), digits)
    };
    let usual = cut_off(USUAL_FRACTION_DIGITS);
    let keeps_more = operand_digits > USUAL_FRACTION_DIGITS
        || usual.abs() < BigDecimal::new(1.into(), 9)
        || units(&usual, USUAL_FRACTION_DIGITS).to_i128().is_none()
        || cut_off(LONG_FRACTION_DIGITS) * divisor == *dividend;
    if !keeps_more {
        return usual;
    }
    let orders_of_magnitude = divisor.order_of_magnitude() - dividend.order_of_magnitude();
    cut_off(LONG_FRACTION_DIGITS + operand_digits.max(orders_of_magnitude))
}
