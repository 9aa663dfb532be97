//! Values that are held in the id itself, and need no dictionary.
//!
//! A literal is inlined only if printing the value gives back its exact spelling, so ids stay one to one
//! with terms: `"01"^^xsd:integer` goes to the dictionary. A decimal keeps its number of fraction digits,
//! so `1.5` and `1.50` are both inline, and differ.

use std::fmt;

use oxrdf::vocab::xsd;

use crate::{Id, Term, TermParts, TermRef};

const INTEGER_TAG: u64 = 8;
const DECIMAL_TAG: u64 = 9;
const BOOLEAN_TAG: u64 = 10;
const DATE_TAG: u64 = 11;
const DATE_TIME_TAG: u64 = 12;

/// Added to signed values, so that ids sort as their values do.
const INTEGER_BIAS: i64 = 1 << 59;
const DIGITS_BIAS: i64 = 1 << 55;
const SCALE_MAX: usize = 15;
const SECONDS_PER_DAY: u64 = 86_400;
/// Longer spellings cannot be inline, and are not worth parsing.
const SPELLING_BYTES_MAX: usize = 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Inline {
    Integer(i64),
    /// `digits / 10^scale`, written with exactly `scale` fraction digits.
    Decimal {
        digits: i64,
        scale: u8,
    },
    Boolean(bool),
    /// Without a time zone. As with any literal, the day may not exist in that month.
    Date {
        year: u16,
        month: u8,
        day: u8,
    },
    /// In whole seconds; in UTC (`Z`) or without a time zone.
    DateTime {
        year: u16,
        month: u8,
        day: u8,
        second_of_day: u32,
        utc: bool,
    },
}

impl Inline {
    /// The id of `term`, if it is inline.
    pub fn id_of(term: TermRef<'_>) -> Option<Id> {
        let TermParts::Typed { value, datatype } = term.parts() else { return None };
        if value.len() > SPELLING_BYTES_MAX || !value.is_ascii() {
            return None;
        }
        let id = Self::parse(value, datatype)?.id()?;
        (Self::from_id(id)?.to_string() == value).then_some(id)
    }

    /// Lenient: [`Inline::id_of`] rejects whatever does not print back the same.
    fn parse(value: &str, datatype: &str) -> Option<Self> {
        let field = |range: std::ops::Range<usize>| value.get(range)?.parse::<u16>().ok();
        let date = || Some((field(0..4)?, field(5..7)? as u8, field(8..10)? as u8));
        Some(match datatype.strip_prefix("http://www.w3.org/2001/XMLSchema#")? {
            "integer" => Self::Integer(value.parse().ok()?),
            "decimal" => {
                let (whole, fraction) = value.split_once('.').unwrap_or((value, ""));
                Self::Decimal {
                    digits: [whole, fraction].concat().parse().ok()?,
                    scale: fraction.len() as u8,
                }
            }
            "boolean" => Self::Boolean(value.parse().ok()?),
            "date" => date().map(|(year, month, day)| Self::Date { year, month, day })?,
            "dateTime" => {
                let (year, month, day) = date()?;
                let [hour, minute, second] = [field(11..13)?, field(14..16)?, field(17..19)?].map(u32::from);
                let second_of_day = (hour * 60 + minute) * 60 + second;
                Self::DateTime { year, month, day, second_of_day, utc: value.ends_with('Z') }
            }
            _ => return None,
        })
    }

    /// `None` if the value does not fit.
    #[inline]
    pub fn id(self) -> Option<Id> {
        let days = |year: u16, month: u8, day: u8| {
            ((1..=12).contains(&month) && (1..=31).contains(&day))
                .then(|| (u64::from(year) * 12 + u64::from(month - 1)) * 31 + u64::from(day - 1))
        };
        let biased = |value: i64, bias: i64| (-bias..bias).contains(&value).then(|| (value + bias) as u64);
        Some(match self {
            Self::Integer(value) => Id::from_parts(INTEGER_TAG, biased(value, INTEGER_BIAS)?),
            Self::Decimal { scale, .. } if usize::from(scale) > SCALE_MAX => return None,
            Self::Decimal { digits, scale } => {
                Id::from_parts(DECIMAL_TAG, biased(digits, DIGITS_BIAS)? << 4 | u64::from(scale))
            }
            Self::Boolean(value) => Id::from_parts(BOOLEAN_TAG, value.into()),
            Self::Date { year, month, day } => Id::from_parts(DATE_TAG, days(year, month, day)?),
            Self::DateTime { second_of_day, .. } if u64::from(second_of_day) >= SECONDS_PER_DAY => {
                return None;
            }
            Self::DateTime { year, month, day, second_of_day, utc } => {
                let seconds = days(year, month, day)? * SECONDS_PER_DAY + u64::from(second_of_day);
                Id::from_parts(DATE_TIME_TAG, seconds << 1 | u64::from(utc))
            }
        })
    }

    #[inline]
    pub fn from_id(id: Id) -> Option<Self> {
        let date = |days: u64| ((days / 372) as u16, (days / 31 % 12 + 1) as u8, (days % 31 + 1) as u8);
        let payload = id.payload();
        Some(match id.tag() {
            INTEGER_TAG => Self::Integer(payload as i64 - INTEGER_BIAS),
            DECIMAL_TAG => {
                Self::Decimal { digits: (payload >> 4) as i64 - DIGITS_BIAS, scale: payload as u8 & 15 }
            }
            BOOLEAN_TAG => Self::Boolean(payload != 0),
            DATE_TAG => {
                let (year, month, day) = date(payload);
                Self::Date { year, month, day }
            }
            DATE_TIME_TAG => {
                let (year, month, day) = date((payload >> 1) / SECONDS_PER_DAY);
                let second_of_day = ((payload >> 1) % SECONDS_PER_DAY) as u32;
                Self::DateTime { year, month, day, second_of_day, utc: payload & 1 == 1 }
            }
            _ => return None,
        })
    }

    pub fn datatype(self) -> &'static str {
        match self {
            Self::Integer(_) => xsd::INTEGER,
            Self::Decimal { .. } => xsd::DECIMAL,
            Self::Boolean(_) => xsd::BOOLEAN,
            Self::Date { .. } => xsd::DATE,
            Self::DateTime { .. } => xsd::DATE_TIME,
        }
        .as_str()
    }

    pub fn to_term(self) -> Term {
        Term::typed(&self.to_string(), self.datatype())
    }
}

/// The lexical form.
impl fmt::Display for Inline {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Integer(value) | Self::Decimal { digits: value, scale: 0 } => write!(f, "{value}"),
            Self::Decimal { digits, scale } => {
                let (sign, size) = (if digits < 0 { "-" } else { "" }, digits.unsigned_abs());
                let unit = 10u64.pow(scale.into());
                write!(f, "{sign}{}.{:0width$}", size / unit, size % unit, width = scale.into())
            }
            Self::Boolean(value) => write!(f, "{value}"),
            Self::Date { year, month, day } => write!(f, "{year:04}-{month:02}-{day:02}"),
            Self::DateTime { year, month, day, second_of_day: s, utc } => {
                let (date, zone) = (Self::Date { year, month, day }, if utc { "Z" } else { "" });
                write!(f, "{date}T{:02}:{:02}:{:02}{zone}", s / 3600, s / 60 % 60, s % 60)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn literal(value: &str, datatype: &str) -> Term {
        Term::typed(value, &format!("http://www.w3.org/2001/XMLSchema#{datatype}"))
    }

    #[test]
    fn only_spellings_that_print_back_are_inline() {
        let inline = [
            ("-17", "integer"),
            ("1.50", "decimal"),
            ("-0.05", "decimal"),
            ("true", "boolean"),
            ("2024-02-29", "date"),
            ("2024-02-29T23:59:59Z", "dateTime"),
        ];
        for (value, datatype) in inline {
            assert!(Inline::id_of(literal(value, datatype).as_ref()).is_some(), "{value}");
        }
        let stored = [
            ("01", "integer"),
            ("1", "int"),
            ("9223372036854775807", "integer"),
            ("-0.0", "decimal"),
            ("1", "boolean"),
            ("2024-02-29Z", "date"),
            ("2024-02-29T24:00:00", "dateTime"),
        ];
        for (value, datatype) in stored {
            assert_eq!(Inline::id_of(literal(value, datatype).as_ref()), None, "{value}");
        }
    }

    proptest::proptest! {
        #[test]
        fn an_inline_id_gives_back_its_term(
            value in "[-+]?[0-9]{0,18}(\\.[0-9]{0,17})?|[0-9]{4}-[01][0-9]-[0-3][0-9](T[0-2][0-9](:[0-6][0-9]){2}Z?)?",
            datatype in "integer|decimal|date|dateTime",
        ) {
            let term = literal(&value, &datatype);
            if let Some(id) = Inline::id_of(term.as_ref()) {
                assert_eq!(Inline::from_id(id).map(Inline::to_term), Some(term));
            }
        }
    }
}
