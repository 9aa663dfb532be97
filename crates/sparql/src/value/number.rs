//! Numbers, and [type promotion](https://www.w3.org/TR/xpath20/#promotion) among them.
//!
//! Integers have 128 bits, and decimals 18 digits after the point and 20 before it. An operation whose result does
//! not fit gives `None`, and is then repeated with long numbers.

use std::cmp::Ordering;
use std::fmt;
use std::ops::RangeInclusive;

use ethnum::I256;
use oxrdf::vocab::xsd;
use oxsdatatypes::Decimal;
use serde::{Deserialize, Serialize};

/// A decimal is a count of these parts of one.
const DECIMAL_UNIT: i128 = 10i128.pow(18);
/// A quotient of fewer units than this would keep under ten significant digits.
const QUOTIENT_UNITS_MIN: i128 = 10i128.pow(9);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    Divide,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Number {
    /// Also every type derived from `xsd:integer`.
    Integer(i128),
    Decimal(#[serde(with = "decimal_bytes")] Decimal),
    Float(f32),
    Double(f64),
}

/// The values of `xsd:integer` or a type derived from it, by its local name.
pub(crate) fn integer_range(datatype: &str) -> Option<RangeInclusive<i128>> {
    let signed = |bits: u32| -(1 << (bits - 1))..=(1 << (bits - 1)) - 1;
    let unsigned = |bits: u32| 0..=(1 << bits) - 1;
    Some(match datatype {
        "integer" => i128::MIN..=i128::MAX,
        "long" => signed(64),
        "int" => signed(32),
        "short" => signed(16),
        "byte" => signed(8),
        "unsignedLong" => unsigned(64),
        "unsignedInt" => unsigned(32),
        "unsignedShort" => unsigned(16),
        "unsignedByte" => unsigned(8),
        "nonNegativeInteger" => 0..=i128::MAX,
        "positiveInteger" => 1..=i128::MAX,
        "nonPositiveInteger" => i128::MIN..=0,
        "negativeInteger" => i128::MIN..=-1,
        _ => return None,
    })
}

impl Number {
    /// `digits / 10^scale`, as an inline id holds it.
    #[inline]
    pub fn from_digits(digits: i64, scale: u8) -> Self {
        Self::from_units(i128::from(digits) * i128::from(10i64.pow(18 - u32::from(scale))))
    }

    #[inline]
    fn from_units(units: i128) -> Self {
        Self::Decimal(Decimal::from_be_bytes(units.to_be_bytes()))
    }

    /// An exact number in parts of [`DECIMAL_UNIT`]. Every integer fits.
    #[inline]
    fn units(self) -> Option<I256> {
        match self {
            Self::Integer(value) => Some(I256::from(value) * DECIMAL_UNIT),
            Self::Decimal(value) => Some(i128::from_be_bytes(value.to_be_bytes()).into()),
            Self::Float(_) | Self::Double(_) => None,
        }
    }

    pub fn datatype(self) -> &'static str {
        match self {
            Self::Integer(_) => xsd::INTEGER,
            Self::Decimal(_) => xsd::DECIMAL,
            Self::Float(_) => xsd::FLOAT,
            Self::Double(_) => xsd::DOUBLE,
        }
        .as_str()
    }

    pub fn to_double(self) -> f64 {
        match self {
            Self::Integer(value) => value as f64,
            // A long one goes through its spelling, because dividing by the unit would round twice.
            Self::Decimal(value) => {
                short_as_double(value).unwrap_or_else(|| value.to_string().parse().unwrap_or(f64::NAN))
            }
            Self::Float(value) => value.into(),
            Self::Double(value) => value,
        }
    }

    pub fn to_float(self) -> f32 {
        match self {
            Self::Integer(value) => value as f32,
            Self::Decimal(value) => value.to_string().parse().unwrap_or(f32::NAN),
            Self::Float(value) => value,
            Self::Double(value) => value as f32,
        }
    }

    /// Its spelling as a decimal, or `None` for NaN and the infinities.
    pub fn to_exact_spelling(self) -> Option<String> {
        match self {
            Self::Integer(_) | Self::Decimal(_) => Some(self.to_string()),
            Self::Float(_) | Self::Double(_) => nearest_decimal(self.to_double()),
        }
    }

    /// Drops the fraction.
    pub fn to_integer(self) -> Option<i128> {
        match self.units() {
            Some(units) => (units / DECIMAL_UNIT).try_into().ok(),
            None => Some(self.to_double()).filter(|value| value.abs() < i128::MAX as f64).map(|v| v as i128),
        }
    }

    pub fn truth(self) -> bool {
        self.compare(Self::Integer(0)).is_some_and(Ordering::is_ne)
    }

    #[inline]
    pub fn compare(self, other: Self) -> Option<Ordering> {
        match (self, other) {
            (Self::Integer(a), Self::Integer(b)) => Some(a.cmp(&b)),
            (Self::Double(_), _) | (_, Self::Double(_)) => self.to_double().partial_cmp(&other.to_double()),
            (Self::Float(_), _) | (_, Self::Float(_)) => self.to_float().partial_cmp(&other.to_float()),
            _ => self.units().partial_cmp(&other.units()),
        }
    }

    #[inline]
    pub fn apply(self, operator: Arithmetic, other: Self) -> Option<Self> {
        use Arithmetic::{Add, Divide, Multiply, Subtract};
        let floating = |a: f64, b: f64| match operator {
            Add => a + b,
            Subtract => a - b,
            Multiply => a * b,
            Divide => a / b,
        };
        match (self, operator, other) {
            (Self::Integer(a), Add, Self::Integer(b)) => a.checked_add(b).map(Self::Integer),
            (Self::Integer(a), Subtract, Self::Integer(b)) => a.checked_sub(b).map(Self::Integer),
            (Self::Integer(a), Multiply, Self::Integer(b)) => a.checked_mul(b).map(Self::Integer),
            (Self::Double(_), ..) | (.., Self::Double(_)) => {
                Some(Self::Double(floating(self.to_double(), other.to_double())))
            }
            (Self::Float(_), ..) | (.., Self::Float(_)) => {
                Some(Self::Float(floating(self.to_float().into(), other.to_float().into()) as f32))
            }
            _ => {
                let (a, b) = (self.units()?, other.units()?);
                let units = match operator {
                    Add => a + b,
                    Subtract => a - b,
                    Multiply => {
                        let (product, lost) = a.checked_mul(b)?.checked_div_rem(DECIMAL_UNIT.into())?;
                        (lost == 0).then_some(product)?
                    }
                    Divide => divide(a, b)?,
                };
                units.try_into().ok().map(Self::from_units)
            }
        }
    }

    pub fn negate(self) -> Option<Self> {
        self.map(i128::checked_neg, Decimal::checked_neg, |value| -value)
    }

    pub fn abs(self) -> Option<Self> {
        self.map(i128::checked_abs, Decimal::checked_abs, f64::abs)
    }

    pub fn ceil(self) -> Option<Self> {
        self.map(Some, Decimal::checked_ceil, f64::ceil)
    }

    pub fn floor(self) -> Option<Self> {
        self.map(Some, Decimal::checked_floor, f64::floor)
    }

    /// Halves go up: `ROUND(-2.5)` is -2.
    pub fn round(self) -> Option<Self> {
        self.map(
            Some,
            |value| value.checked_add(Decimal::new(5, 1).ok()?)?.checked_floor(),
            |value| if value - value.floor() == 0.5 { value.ceil() } else { value.round() },
        )
    }

    fn map(
        self,
        integer: fn(i128) -> Option<i128>,
        decimal: fn(Decimal) -> Option<Decimal>,
        floating: fn(f64) -> f64,
    ) -> Option<Self> {
        match self {
            Self::Integer(value) => integer(value).map(Self::Integer),
            Self::Decimal(value) => decimal(value).map(Self::Decimal),
            Self::Float(value) => Some(Self::Float(floating(value.into()) as f32)),
            Self::Double(value) => Some(Self::Double(floating(value))),
        }
    }
}

/// As XPath [casts it to a string](https://www.w3.org/TR/xpath-functions/#casting-to-string).
impl fmt::Display for Number {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Integer(value) => write!(f, "{value}"),
            Self::Decimal(value) => write!(f, "{value}"),
            Self::Float(value) => write_floating(value, f),
            Self::Double(value) => write_floating(value, f),
        }
    }
}

/// A quotient that goes on, as a third does, is cut off after 18 fraction digits. This gives `None` if that would
/// leave few significant digits, or if 18 more would make it exact.
fn divide(dividend: I256, divisor: I256) -> Option<I256> {
    let (quotient, remainder) = (dividend * DECIMAL_UNIT).checked_div_rem(divisor)?;
    let is_close_enough = || quotient.abs() >= QUOTIENT_UNITS_MIN && remainder * DECIMAL_UNIT % divisor != 0;
    (remainder == 0 || is_close_enough()).then_some(quotient)
}

/// A decimal with nine or three fraction digits at most, if a double holds all its digits. One division then rounds it rightly.
fn short_as_double(value: Decimal) -> Option<f64> {
    let units = i128::from_be_bytes(value.to_be_bytes());
    [(1e9, 1e9), (1e15, 1e3)].into_iter().find_map(|(units_per_digit, digits_per_one): (f64, f64)| {
        let digits = (units as f64 / units_per_digit).round() as i64;
        (digits.unsigned_abs() <= 1 << f64::MANTISSA_DIGITS
            && i128::from(digits) * i128::from(units_per_digit as i64) == units)
            .then(|| digits as f64 / digits_per_one)
    })
}

/// A whole number exactly. A fraction by its shortest spelling, so that 0.1 stays 0.1.
fn nearest_decimal(value: f64) -> Option<String> {
    value.is_finite().then(|| if value.fract() == 0.0 { format!("{value:.0}") } else { value.to_string() })
}

fn write_floating<T>(value: T, f: &mut fmt::Formatter<'_>) -> fmt::Result
where
    T: Copy + Into<f64> + fmt::Display + fmt::UpperExp,
{
    let double: f64 = value.into();
    if double.is_infinite() {
        return f.write_str(if double < 0.0 { "-INF" } else { "INF" });
    }
    // The exponent decides, because the float that is spelled 0.000001 is a little less than that.
    let spelling = format!("{value:E}");
    let exponent = spelling.split_once('E').and_then(|(_, exponent)| exponent.parse::<i32>().ok());
    if exponent.is_none_or(|exponent| (-6..6).contains(&exponent)) {
        return write!(f, "{value}");
    }
    f.write_str(&if spelling.contains('.') { spelling } else { spelling.replace('E', ".0E") })
}

/// A decimal numeral of any length, without the zeros at either end.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) struct Digits<'a> {
    pub is_negative: bool,
    pub whole: &'a str,
    pub fraction: &'a str,
}

impl<'a> Digits<'a> {
    pub fn parse(spelling: &'a str) -> Option<Self> {
        let unsigned = spelling.strip_prefix(['+', '-']).unwrap_or(spelling);
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        if whole.len() + fraction.len() == 0
            || !whole.bytes().chain(fraction.bytes()).all(|b| b.is_ascii_digit())
        {
            return None;
        }
        let (whole, fraction) = (whole.trim_start_matches('0'), fraction.trim_end_matches('0'));
        let is_negative = spelling.starts_with('-') && whole.len() + fraction.len() > 0;
        Some(Self { is_negative, whole, fraction })
    }

    /// The number of digits, which is none for zero.
    pub fn len(self) -> usize {
        self.whole.len() + self.fraction.len()
    }

    /// Drops the fraction.
    pub fn truncate(self) -> Self {
        Self { is_negative: self.is_negative && !self.whole.is_empty(), whole: self.whole, fraction: "" }
    }

    pub fn compare(&self, other: &Digits<'_>) -> Ordering {
        let size = (self.whole.len(), self.whole, self.fraction).cmp(&(
            other.whole.len(),
            other.whole,
            other.fraction,
        ));
        other.is_negative.cmp(&self.is_negative).then(if self.is_negative { size.reverse() } else { size })
    }
}

/// The canonical form.
impl fmt::Display for Digits<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sign = if self.is_negative { "-" } else { "" };
        let whole = if self.whole.is_empty() { "0" } else { self.whole };
        let point = if self.fraction.is_empty() { "" } else { "." };
        write!(f, "{sign}{whole}{point}{}", self.fraction)
    }
}

mod decimal_bytes {
    use serde::{Deserializer, Serializer};

    use super::{Decimal, Deserialize, Serialize};

    pub fn serialize<S: Serializer>(value: &Decimal, serializer: S) -> Result<S::Ok, S::Error> {
        value.to_be_bytes().serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Decimal, D::Error> {
        Deserialize::deserialize(deserializer).map(Decimal::from_be_bytes)
    }
}

#[cfg(test)]
proptest::proptest! {
    #![proptest_config(proptest::test_runner::Config::with_cases(20_000))]

    #[test]
    fn a_decimal_becomes_the_double_that_its_spelling_does(digits: i64, shift in 0..64u32, scale in 0..16u8) {
        let number = Number::from_digits(digits >> shift, scale);
        assert_eq!(number.to_double().to_bits(), number.to_string().parse::<f64>().unwrap().to_bits());
    }
}
