//! Integers and decimals with more digits than a [`Number`] holds. This is the slow path of arithmetic.

use std::cmp::Ordering;

use bigdecimal::{BigDecimal, RoundingMode, Zero};
use hexad_model::{Error, Result};

use super::{Arithmetic, Digits, Meaning, Number, Value};

/// The longest operand of arithmetic. Comparisons and casts have no limit, as they take linear time.
const DIGITS_MAX: usize = 1000;
/// How many more fraction digits a quotient keeps than its operands have.
const QUOTIENT_EXTRA_DIGITS: i64 = 36;

/// An exact number of any length, as it is spelled.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) struct LongNumber<'a> {
    pub digits: Digits<'a>,
    pub is_integer: bool,
}

impl LongNumber<'_> {
    /// The nearest number of the same type as `other`, if that is a float or a double.
    pub fn promote(self, other: Number) -> Option<Number> {
        match other {
            Number::Float(_) => self.digits.to_string().parse().ok().map(Number::Float),
            Number::Double(_) => self.digits.to_string().parse().ok().map(Number::Double),
            Number::Integer(_) | Number::Decimal(_) => None,
        }
    }

    pub fn compare(self, other: Number) -> Option<Ordering> {
        match self.promote(other) {
            Some(promoted) => promoted.compare(other),
            None => Some(self.digits.compare(&Digits::parse(&other.to_string())?)),
        }
    }
}

/// An operand that is too long fails the query, since a sum that is silently unbound would pass for an answer.
pub(crate) fn check_digits(operand: Meaning<'_>) -> Result<()> {
    if matches!(operand, Meaning::LongNumber(number) if number.digits.len() > DIGITS_MAX) {
        return Err(Error::OverBudget(format!(
            "the query does arithmetic on a number of over {DIGITS_MAX} digits"
        )));
    }
    Ok(())
}

/// An integer or decimal under arithmetic.
pub(super) struct Exact {
    value: BigDecimal,
    is_integer: bool,
}

impl Exact {
    /// `None` unless it is an integer or a decimal.
    pub fn of(meaning: Meaning<'_>) -> Result<Option<Self>> {
        check_digits(meaning)?;
        let (spelling, is_integer) = match meaning {
            Meaning::Number(Number::Integer(value)) => (value.to_string(), true),
            Meaning::Number(Number::Decimal(value)) => (value.to_string(), false),
            Meaning::LongNumber(LongNumber { digits, is_integer }) => (digits.to_string(), is_integer),
            _ => return Ok(None),
        };
        Ok(spelling.parse().ok().map(|value| Self { value, is_integer }))
    }

    /// `None` is a division by zero.
    pub fn apply(self, operator: Arithmetic, other: Self) -> Option<Self> {
        let is_integer = self.is_integer && other.is_integer && operator != Arithmetic::Divide;
        let value = match operator {
            Arithmetic::Add => self.value + other.value,
            Arithmetic::Subtract => self.value - other.value,
            Arithmetic::Multiply => self.value * other.value,
            Arithmetic::Divide if other.value.is_zero() => return None,
            Arithmetic::Divide => divide(self.value, other.value),
        };
        Some(Self { value, is_integer })
    }

    pub fn negate(self) -> Self {
        Self { value: -self.value, ..self }
    }

    pub fn abs(self) -> Self {
        Self { value: self.value.abs(), ..self }
    }

    pub fn ceil(self) -> Self {
        Self { value: self.value.with_scale_round(0, RoundingMode::Ceiling), ..self }
    }

    pub fn floor(self) -> Self {
        Self { value: self.value.with_scale_round(0, RoundingMode::Floor), ..self }
    }

    /// Halves go up: `ROUND(-2.5)` is -2.
    pub fn round(self) -> Self {
        Self { value: self.value + BigDecimal::new(5.into(), 1), ..self }.floor()
    }

    pub fn into_value(self) -> Value<'static> {
        let spelling = self.value.to_plain_string();
        let digits = Digits::parse(&spelling).expect("a plain spelling has only digits");
        Value::typed(&digits.to_string(), if self.is_integer { "integer" } else { "decimal" })
    }
}

/// Cuts the quotient off so far out that a small one keeps as many significant digits as a large one.
fn divide(dividend: BigDecimal, divisor: BigDecimal) -> BigDecimal {
    let whole_digits = |value: &BigDecimal| value.digits() as i64 - value.fractional_digit_count();
    let leading_zeros = (whole_digits(&divisor) - whole_digits(&dividend)).max(0);
    let operand_scale = dividend.fractional_digit_count().max(divisor.fractional_digit_count());
    let scale = QUOTIENT_EXTRA_DIGITS + operand_scale.max(leading_zeros);
    let (divisor, divisor_scale) = divisor.into_bigint_and_scale();
    let (dividend, _) = dividend.with_scale(scale + divisor_scale).into_bigint_and_scale();
    BigDecimal::new(dividend / divisor, scale)
}
