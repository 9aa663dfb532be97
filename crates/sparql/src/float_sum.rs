//! The sum of floating-point numbers that nodes exchange before format 16, in place of an [exact one](crate::exact_sum).
//!
//! What each addition rounds off is kept too. That is exact while the count, times the sum, over the least value, stays
//! below 2^53.

use serde::{Deserialize, Serialize};

use crate::value::Number;

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct FloatSum {
    rounded: f64,
    rounded_off: f64,
    has_double: bool,
}

impl FloatSum {
    /// A number that occurs so many `times`, unless it is an integer or a decimal.
    #[inline]
    pub fn of(number: Number, times: u64) -> Option<Self> {
        let has_double = match number {
            Number::Integer(_) | Number::Decimal(_) => return None,
            Number::Float(_) => false,
            Number::Double(_) => true,
        };
        let value = number.to_double();
        let rounded = value * times as f64;
        let rounded_off = if times == 1 { 0.0 } else { value.mul_add(times as f64, -rounded) };
        Some(Self { rounded, rounded_off, has_double })
    }

    /// By Knuth's TwoSum.
    #[inline]
    pub fn add(&mut self, other: Self) {
        let rounded = self.rounded + other.rounded;
        let added = rounded - self.rounded;
        self.rounded_off +=
            other.rounded_off + ((self.rounded - (rounded - added)) + (other.rounded - added));
        self.rounded = rounded;
        self.has_double |= other.has_double;
    }

    pub fn total(self) -> Number {
        // Beside an infinity, what was rounded off is NaN.
        let total = if self.rounded_off.is_finite() { self.rounded + self.rounded_off } else { self.rounded };
        if self.has_double { Number::Double(total) } else { Number::Float(total as f32) }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn sum(values: impl IntoIterator<Item = (f64, u64)>) -> f64 {
        let mut sum = FloatSum::default();
        values
            .into_iter()
            .for_each(|(value, times)| sum.add(FloatSum::of(Number::Double(value), times).unwrap()));
        sum.total().to_double()
    }

    proptest! {
        #[test]
        fn neither_order_nor_merged_rows_change_it(rows in proptest::collection::vec((-99_999..99_999, 1..9u64), 1..200)) {
            let rows = rows.iter().map(|&(cents, times)| (f64::from(cents) / 100.0, times));
            let one_by_one = rows.clone().rev().flat_map(|(value, times)| vec![(value, 1); times as usize]);
            assert_eq!(sum(rows), sum(one_by_one));
        }
    }

    #[test]
    fn infinities_stay() {
        assert_eq!(sum([(1.0, 1), (f64::INFINITY, 2), (1.0, 1)]), f64::INFINITY);
        assert!(sum([(f64::NEG_INFINITY, 1), (f64::INFINITY, 1)]).is_nan());
    }
}
