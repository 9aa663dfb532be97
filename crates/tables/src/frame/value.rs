//! The literals that one of Arrow's types can hold, and their values.

use hexad_model::TermParts;
use hexad_sparql::is_ill_typed;
use oxsdatatypes::{Date, DateTime, DayTimeDuration, Time};

pub(super) const XSD: &str = "http://www.w3.org/2001/XMLSchema#";
/// The most that a `Decimal128` has.
pub(super) const DIGITS_MAX: u8 = 38;
const NANOSECONDS_PER_DAY: i128 = 86_400 * 1_000_000_000;
/// The years 1 to 9999, as days since 1970. Python's dates have no others.
const DAYS: std::ops::Range<i128> = -719_162..2_932_897;

#[derive(Debug, Clone, Copy)]
pub(super) enum Value {
    Boolean(bool),
    Integer(i128),
    /// `digits / 10^scale`.
    Decimal {
        digits: i128,
        scale: u8,
    },
    Float(f32),
    Double(f64),
    Date {
        days: i32,
    },
    Time {
        nanoseconds: i64,
    },
    Moment {
        nanoseconds: i128,
        has_zone: bool,
    },
}

impl Value {
    /// `None` for any other term, also for one that is ill-typed, or too large or too fine for Arrow.
    pub fn of(term: TermParts<'_>) -> Option<Self> {
        let TermParts::Typed { value, datatype } = term else { return None };
        let is_finite_or_named = || {
            matches!(value, "INF" | "+INF" | "-INF" | "NaN")
                || value.bytes().all(|byte| byte.is_ascii_digit() || b"+-.eE".contains(&byte))
        };
        Some(match datatype.strip_prefix(XSD)? {
            "integer" => Self::Integer(value.parse().ok()?),
            "decimal" => decimal(value)?,
            "double" if is_finite_or_named() => Self::Double(value.parse().ok()?),
            "float" if is_finite_or_named() => Self::Float(value.parse().ok()?),
            "boolean" if matches!(value, "true" | "1" | "false" | "0") => {
                Self::Boolean(matches!(value, "true" | "1"))
            }
            "date" => {
                let date: Date = value.parse().ok()?;
                let (nanoseconds, false) = since_epoch(date.try_into().ok()?)? else { return None };
                Self::Date { days: (nanoseconds / NANOSECONDS_PER_DAY) as i32 }
            }
            "dateTime" | "dateTimeStamp" if has_few_digits(value) => {
                let (nanoseconds, has_zone) = since_epoch(value.parse().ok()?)?;
                Self::Moment { nanoseconds, has_zone }
            }
            "time" if has_few_digits(value) => {
                let time = value.parse::<Time>().ok().filter(|time| time.timezone().is_none())?;
                let since_midnight = time.checked_sub("00:00:00".parse::<Time>().ok()?)?;
                Self::Time { nanoseconds: nanoseconds(since_midnight) as i64 }
            }
            "long" | "int" | "short" | "byte" | "unsignedLong" | "unsignedInt" | "unsignedShort"
            | "unsignedByte" | "positiveInteger" | "negativeInteger" | "nonNegativeInteger"
            | "nonPositiveInteger"
                if !is_ill_typed(term) =>
            {
                Self::Integer(value.parse().ok()?)
            }
            _ => return None,
        })
    }
}

fn decimal(text: &str) -> Option<Value> {
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    if whole.is_empty() && fraction.is_empty() || fraction.len() > DIGITS_MAX.into() {
        return None;
    }
    let size = (whole.chars().chain(fraction.chars()))
        .try_fold(0i128, |size, digit| size.checked_mul(10)?.checked_add(digit.to_digit(10)?.into()))?;
    Some(Value::Decimal {
        digits: if text.starts_with('-') { -size } else { size },
        scale: fraction.len() as u8,
    })
}

/// Whether its seconds are whole nanoseconds.
fn has_few_digits(text: &str) -> bool {
    let fraction = text.split_once('.').map_or("", |(_, rest)| rest);
    fraction.bytes().take_while(u8::is_ascii_digit).skip(9).all(|digit| digit == b'0')
}

/// Also gives whether it has a time zone. Without one, it is counted as if it were in UTC.
fn since_epoch(moment: DateTime) -> Option<(i128, bool)> {
    thread_local! {
        static EPOCHS: [DateTime; 2] =
            ["1970-01-01T00:00:00", "1970-01-01T00:00:00Z"].map(|text| text.parse().expect("it is valid"));
    }
    let has_zone = moment.timezone().is_some();
    let since = moment.checked_sub(EPOCHS.with(|epochs| epochs[usize::from(has_zone)]))?;
    let since = nanoseconds(since);
    DAYS.contains(&since.div_euclid(NANOSECONDS_PER_DAY)).then_some((since, has_zone))
}

fn nanoseconds(duration: DayTimeDuration) -> i128 {
    // The library's decimals have 18 digits after the point.
    i128::from_be_bytes(duration.as_seconds().to_be_bytes()) / 1_000_000_000
}
