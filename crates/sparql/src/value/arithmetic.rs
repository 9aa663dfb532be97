//! Chooses the arithmetic that fits the types of the operands. In each result, `None` is a SPARQL error.

use hexad_model::Result;

use super::long_number::{Exact, check_digits};
use super::{Arithmetic, Meaning, Number, Value};

/// The operators and functions that take one number and give another of its type.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Unary {
    Plus,
    Minus,
    Abs,
    Ceil,
    Floor,
    Round,
}

impl Unary {
    pub fn apply(self, operand: Meaning<'_>) -> Result<Option<Value<'static>>> {
        let short = match (self, operand) {
            (Self::Plus, Meaning::Duration(duration)) => return Ok(Some(duration.into_value())),
            (Self::Minus, Meaning::Duration(duration)) => {
                return Ok(duration.negate().map(|d| d.into_value()));
            }
            (Self::Plus, Meaning::Number(number)) => Some(number),
            (Self::Minus, Meaning::Number(number)) => number.negate(),
            (Self::Abs, Meaning::Number(number)) => number.abs(),
            (Self::Ceil, Meaning::Number(number)) => number.ceil(),
            (Self::Floor, Meaning::Number(number)) => number.floor(),
            (Self::Round, Meaning::Number(number)) => number.round(),
            _ => None,
        };
        if let Some(number) = short {
            return Ok(Some(Value::Number(number)));
        }
        let long = Exact::of(operand)?.map(|exact| match self {
            Self::Plus => exact,
            Self::Minus => exact.negate(),
            Self::Abs => exact.abs(),
            Self::Ceil => exact.ceil(),
            Self::Floor => exact.floor(),
            Self::Round => exact.round(),
        });
        Ok(long.map(Exact::into_value))
    }
}

impl Arithmetic {
    #[inline]
    pub(crate) fn apply(self, left: Meaning<'_>, right: Meaning<'_>) -> Result<Option<Value<'static>>> {
        if let (Meaning::Number(left), Meaning::Number(right)) = (left, right)
            && let Some(result) = left.apply(self, right)
        {
            return Ok(Some(Value::Number(result)));
        }
        match (left, right) {
            (Meaning::Moment(_) | Meaning::Duration(_), _) | (_, Meaning::Duration(_)) => {
                // A duration is scaled by arithmetic on its factor, which has the usual limit.
                check_digits(left).and(check_digits(right))?;
                Ok(self.apply_to_times(left, right))
            }
            _ => self.apply_to_long_numbers(left, right),
        }
    }

    #[inline(never)]
    fn apply_to_long_numbers(self, left: Meaning<'_>, right: Meaning<'_>) -> Result<Option<Value<'static>>> {
        let floating: Option<(Number, Number)> = match (left, right) {
            (Meaning::LongNumber(long), Meaning::Number(right)) => long.promote(right).zip(Some(right)),
            (Meaning::Number(left), Meaning::LongNumber(long)) => Some(left).zip(long.promote(left)),
            _ => None,
        };
        if let Some((left, right)) = floating {
            return Ok(left.apply(self, right).map(Value::Number));
        }
        let (Some(left), Some(right)) = (Exact::of(left)?, Exact::of(right)?) else { return Ok(None) };
        Ok(left.apply(self, right).map(Exact::into_value))
    }

    /// XPath's arithmetic on [dates and times](https://www.w3.org/TR/xpath-functions-31/#dateTime-arithmetic)
    /// and on [durations](https://www.w3.org/TR/xpath-functions-31/#duration-arithmetic).
    #[inline(never)]
    fn apply_to_times(self, left: Meaning<'_>, right: Meaning<'_>) -> Option<Value<'static>> {
        use Meaning::{Duration, Moment};
        Some(match (left, self, right) {
            (Moment(later), Self::Subtract, Moment(earlier)) => later.since(earlier)?.into_value(),
            (Moment(moment), Self::Add, Duration(duration))
            | (Duration(duration), Self::Add, Moment(moment)) => moment.add(duration)?.into_value(),
            (Moment(moment), Self::Subtract, Duration(duration)) => {
                moment.add(duration.negate()?)?.into_value()
            }
            (Duration(a), Self::Add, Duration(b)) => a.add(b)?.into_value(),
            (Duration(a), Self::Subtract, Duration(b)) => a.add(b.negate()?)?.into_value(),
            (Duration(a), Self::Divide, Duration(b)) => a.ratio(b)?,
            (Duration(duration), Self::Multiply | Self::Divide, number)
            | (number, Self::Multiply, Duration(duration)) => duration.scale(self, number)?.into_value(),
            _ => return None,
        })
    }
}
