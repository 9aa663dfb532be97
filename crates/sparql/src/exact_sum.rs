//! The exact sum of floating-point numbers, which therefore does not depend on their order.
//!
//! Every finite double is a whole multiple of 2^-1074, so they are added as one long integer, which is rounded once.
//! Only the digits that some value has touched are kept: three for values of like size, and 34 at most.

use bigdecimal::num_bigint::BigInt;
use bigdecimal::{Signed, ToPrimitive};
use serde::{Deserialize, Serialize};

use crate::value::Number;

const FRACTION_BITS: u32 = f64::MANTISSA_DIGITS - 1;
const UNIT_EXPONENT: i32 = -1074;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct ExactSum {
    /// To the base 2^64, the least first. Nothing is carried until the end: each has room for 2^63 additions.
    digits: Box<[i128]>,
    first_place: u8,
    /// The sum of the infinities and NaNs, or zero.
    not_finite: f32,
    has_double: bool,
}

impl ExactSum {
    /// Adds a float or a double that occurs so many `times`.
    #[inline]
    pub fn add(&mut self, number: Number, times: u64) {
        self.has_double |= matches!(number, Number::Double(_));
        let value = number.to_double();
        if !value.is_finite() {
            self.not_finite += value as f32;
        } else if value != 0.0 {
            // The value is `significand << shift` units, also if it is subnormal.
            let bits = value.abs().to_bits();
            let shift = (bits >> FRACTION_BITS).saturating_sub(1);
            let significand = bits - (shift << FRACTION_BITS);
            let (product, offset) = (u128::from(significand) * u128::from(times), shift % 64);
            let parts = [product << offset, product >> (64 - offset), product >> 64 >> (64 - offset)];
            let sign = if value < 0.0 { -1 } else { 1 };
            self.add_digits((shift / 64) as u8, &parts.map(|part| sign * i128::from(part as u64)));
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.has_double |= other.has_double;
        self.not_finite += other.not_finite;
        if !other.digits.is_empty() {
            self.add_digits(other.first_place, &other.digits);
        }
    }

    #[inline]
    fn add_digits(&mut self, place: u8, digits: &[i128]) {
        if self.digits.is_empty() {
            self.first_place = place;
        }
        let below = usize::from(self.first_place.saturating_sub(place));
        let start = usize::from(place.saturating_sub(self.first_place));
        let len = (below + self.digits.len()).max(start + digits.len());
        if len > self.digits.len() {
            let mut wider = vec![0; len];
            wider[below..][..self.digits.len()].copy_from_slice(&self.digits);
            (self.digits, self.first_place) = (wider.into(), self.first_place.min(place));
        }
        self.digits[start..].iter_mut().zip(digits).for_each(|(digit, more)| *digit += more);
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.digits)
    }

    pub fn total(&self) -> Number {
        self.typed(if self.not_finite == 0.0 { self.rounded() } else { self.not_finite.into() })
    }

    /// A number of the total's type.
    pub fn typed(&self, value: f64) -> Number {
        if self.has_double { Number::Double(value) } else { Number::Float(value as f32) }
    }

    fn rounded(&self) -> f64 {
        let whole = self.digits.iter().rev().fold(BigInt::ZERO, |high, digit| (high << 64u8) + digit);
        let Some(zeros) = whole.trailing_zeros() else { return 0.0 };
        // The last of 64 bits stands for all that is cut off, so that the cast sees a tie only where there is one.
        let cut = whole.bits().saturating_sub(64);
        let head = (whole.magnitude() >> cut).to_u64().expect("64 bits are left") | u64::from(zeros < cut);
        let exponent = UNIT_EXPONENT + 64 * i32::from(self.first_place) + cut as i32;
        // The whole power may be beyond a double's range. Neither product is rounded, unless it overflows.
        let magnitude = head as f64 * power_of_two(exponent / 2) * power_of_two(exponent - exponent / 2);
        if whole.is_negative() { -magnitude } else { magnitude }
    }
}

/// `powi` does not promise to be exact.
fn power_of_two(exponent: i32) -> f64 {
    f64::from_bits(((exponent + f64::MAX_EXP - 1) as u64) << FRACTION_BITS)
}

#[cfg(test)]
mod tests {
    use bigdecimal::BigDecimal;
    use proptest::prelude::*;

    use super::*;

    fn sum(rows: &[(f64, u64)]) -> ExactSum {
        let mut sum = ExactSum::default();
        rows.iter().for_each(|&(value, times)| sum.add(Number::Double(value), times));
        sum
    }

    fn row() -> impl Strategy<Value = (f64, u64)> {
        let edges = vec![f64::MAX, f64::MIN, 5e-324, -f64::MIN_POSITIVE, 1.0, -1.0, f64::EPSILON / 2.0, -0.0];
        (prop_oneof![any::<f64>(), -9.0..9.0, prop::sample::select(edges)], prop_oneof![1..3u64, 1..u64::MAX])
    }

    proptest! {
        #[test]
        fn it_is_the_nearest_double(kept in prop::collection::vec(row(), 0..5), cancelled in prop::collection::vec(row(), 0..9)) {
            let mut total = sum(&Vec::from_iter(cancelled.iter().map(|&(value, times)| (-value, times))));
            total.merge(&sum(&[cancelled, kept.clone()].concat()));
            let exact = kept.iter().map(|&(value, times)| BigDecimal::try_from(value).unwrap() * BigDecimal::from(times));
            assert_eq!(total.total().to_double(), exact.sum::<BigDecimal>().to_string().parse::<f64>().unwrap());
        }
    }

    #[test]
    fn the_least_bit_breaks_a_tie() {
        assert_eq!(sum(&[(1.0, 1), (f64::EPSILON / 2.0, 1)]).rounded(), 1.0);
        assert_eq!(sum(&[(1.0, 1), (f64::EPSILON / 2.0, 1), (5e-324, 1)]).rounded(), 1.0 + f64::EPSILON);
    }

    #[test]
    fn an_overflow_does_not_cancel_an_infinity() {
        assert_eq!(sum(&[(f64::MIN, 9), (f64::INFINITY, 2)]).total().to_double(), f64::INFINITY);
        assert!(sum(&[(f64::NEG_INFINITY, 1), (f64::INFINITY, 1)]).total().to_double().is_nan());
    }
}
