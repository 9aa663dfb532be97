//! What a term denotes, and the [operators](https://www.w3.org/TR/sparql11-query/#OperatorMapping) that
//! compare by it. Dates, times, durations and strings of one language compare too, as the specification
//! allows.

use std::borrow::Cow;
use std::cmp::Ordering;

use hexad_model::{Inline, TermParts};
use oxsdatatypes::Decimal;

use super::{Digits, Duration, DurationKind, LongNumber, Moment, MomentKind, Number, XSD, integer_range};

/// Longer spellings of times are not handed to the parser, whose arithmetic on them could overflow.
const TIME_SPELLING_BYTES_MAX: usize = 80;

#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Meaning<'a> {
    Iri(&'a str),
    Blank(&'a str),
    String(&'a str),
    Tagged {
        value: &'a str,
        language: &'a str,
    },
    Boolean(bool),
    Number(Number),
    LongNumber(LongNumber<'a>),
    Moment(Moment),
    Duration(Duration),
    /// A literal of another datatype, or one whose spelling its datatype does not allow.
    Unknown,
}

/// Whether this is a literal of an XSD datatype that hexad can compute with, spelled in a way that the datatype does not
/// allow. Such a literal is stored and returned as it is, but compares with nothing.
pub fn is_ill_typed(term: TermParts<'_>) -> bool {
    let TermParts::Typed { value, datatype } = term else { return false };
    let Some(name) = datatype.strip_prefix(XSD) else { return false };
    let is_known = matches!(name, "boolean" | "decimal" | "double" | "float")
        || MomentKind::of(name).is_some()
        || DurationKind::of(name).is_some()
        || integer_range(name).is_some();
    is_known && Meaning::parse(value, name).is_none()
}

impl<'a> Meaning<'a> {
    #[inline]
    pub fn of(parts: TermParts<'a>) -> Self {
        match parts {
            TermParts::Iri(iri) => Self::Iri(iri),
            TermParts::Blank(label) => Self::Blank(label),
            TermParts::Simple(value) => Self::String(value),
            TermParts::Tagged { value, language } => Self::Tagged { value, language },
            TermParts::Typed { value, datatype } => {
                datatype.strip_prefix(XSD).and_then(|name| Self::parse(value, name)).unwrap_or(Self::Unknown)
            }
        }
    }

    /// `datatype` is a local name in the XSD namespace.
    pub fn parse(value: &'a str, datatype: &str) -> Option<Self> {
        Some(match datatype {
            "boolean" => match value {
                "true" | "1" => Self::Boolean(true),
                "false" | "0" => Self::Boolean(false),
                _ => return None,
            },
            "decimal" => {
                let long = LongNumber { digits: Digits::parse(value)?, is_integer: false };
                value.parse().map_or(Self::LongNumber(long), |value| Self::Number(Number::Decimal(value)))
            }
            "double" => Self::Number(Number::Double(floating_spelling(value)?.parse().ok()?)),
            "float" => Self::Number(Number::Float(floating_spelling(value)?.parse().ok()?)),
            _ if let Some(kind) = MomentKind::of(datatype) => {
                let moment = Moment::parse(&time_spelling(value)?, kind)?;
                if datatype == "dateTimeStamp" {
                    moment.at.timezone_offset()?;
                }
                Self::Moment(moment)
            }
            _ if let Some(kind) = DurationKind::of(datatype) => {
                Self::Duration(Duration::parse(&time_spelling(value)?, kind)?)
            }
            _ => {
                let range = integer_range(datatype)?;
                if let Ok(integer) = value.parse() {
                    return range.contains(&integer).then_some(Self::Number(Number::Integer(integer)));
                }
                let limit = if value.starts_with('-') { i128::MIN } else { i128::MAX };
                let digits =
                    Digits::parse(value).filter(|_| !value.contains('.') && range.contains(&limit))?;
                Self::LongNumber(LongNumber { digits, is_integer: true })
            }
        })
    }

    #[inline]
    pub fn of_inline(inline: Inline) -> Self {
        match inline {
            Inline::Integer(value) => Self::Number(Number::Integer(value.into())),
            Inline::Decimal { digits, scale } => Self::Number(Number::from_digits(digits, scale)),
            Inline::Boolean(value) => Self::Boolean(value),
            Inline::Date { year, month, day } => instant(year, month, day, 0, false)
                .map_or(Self::Unknown, |bytes| Self::Moment(Moment::from_bytes(MomentKind::Date, bytes))),
            Inline::DateTime { year, month, day, second_of_day, utc } => {
                instant(year, month, day, second_of_day, utc).map_or(Self::Unknown, |bytes| {
                    Self::Moment(Moment::from_bytes(MomentKind::DateTime, bytes))
                })
            }
        }
    }

    /// The [effective boolean value](https://www.w3.org/TR/sparql11-query/#ebv) of a valid literal.
    #[inline]
    pub fn truth(self) -> Option<bool> {
        match self {
            Self::Boolean(value) => Some(value),
            Self::Number(number) => Some(number.truth()),
            Self::LongNumber(number) => Some(number.digits.len() > 0),
            Self::String(value) | Self::Tagged { value, .. } => Some(!value.is_empty()),
            _ => None,
        }
    }

    /// The nearest double, if it is a number.
    pub fn to_double(self) -> Option<f64> {
        match self {
            Self::Number(number) => Some(number.to_double()),
            Self::LongNumber(number) => number.digits.to_string().parse().ok(),
            _ => None,
        }
    }

    /// Its spelling as a decimal, if it is a finite number.
    pub fn to_exact_spelling(self) -> Option<String> {
        match self {
            Self::Number(number) => number.to_exact_spelling(),
            Self::LongNumber(number) => Some(number.digits.to_string()),
            _ => None,
        }
    }

    /// Neither may be [`Meaning::Unknown`].
    #[inline]
    pub fn equals(&self, other: &Meaning<'_>) -> Option<bool> {
        use Meaning::{Duration, LongNumber, Moment, Number};
        match (self, other) {
            (Number(_) | LongNumber(_), Number(_) | LongNumber(_)) => {
                Some(self.compare(other)? == Some(Ordering::Equal))
            }
            (Moment(a), Moment(b)) if a.kind == b.kind => a.compare(*b).map(Ordering::is_eq),
            (Duration(a), Duration(b)) => Some(a.equals(*b)),
            _ => Some(self == other),
        }
    }

    /// `None` is an error. `Some(None)` is for NaN, with which every comparison is false.
    #[inline]
    pub fn compare(&self, other: &Meaning<'_>) -> Option<Option<Ordering>> {
        use Meaning::{Boolean, Duration, LongNumber, Moment, Number, String, Tagged};
        Some(Some(match (self, other) {
            (Number(a), Number(b)) => return Some(a.compare(*b)),
            (LongNumber(a), Number(b)) => return Some(a.compare(*b)),
            (Number(a), LongNumber(b)) => return Some(b.compare(*a).map(Ordering::reverse)),
            (LongNumber(a), LongNumber(b)) => a.digits.compare(&b.digits),
            (String(a), String(b)) => a.cmp(b),
            (Tagged { value: a, language }, Tagged { value: b, language: other }) if language == other => {
                a.cmp(b)
            }
            (Boolean(a), Boolean(b)) => a.cmp(b),
            (Moment(a), Moment(b)) => a.compare(*b)?,
            (Duration(a), Duration(b)) => a.compare(*b)?,
            _ => return None,
        }))
    }
}

/// Seconds are kept to 18 fraction digits, as XML Schema allows. The library refuses more, so they are cut here.
fn time_spelling(value: &str) -> Option<Cow<'_, str>> {
    let mut spelling = Cow::Borrowed(value);
    if let Some((whole, fraction)) = value.split_once('.')
        && let digits @ 19.. = fraction.bytes().take_while(u8::is_ascii_digit).count()
    {
        spelling = format!("{whole}.{}{}", &fraction[..18], &fraction[digits..]).into();
    }
    (spelling.len() <= TIME_SPELLING_BYTES_MAX && spelling.is_ascii()).then_some(spelling)
}

/// Rust also reads `inf`, `infinity` and `nan`, which XSD does not.
fn floating_spelling(value: &str) -> Option<&str> {
    let is_numeral = value.ends_with(|last: char| last.is_ascii_digit() || last == '.');
    (is_numeral || matches!(value, "INF" | "+INF" | "-INF" | "NaN")).then_some(value)
}

/// The binary form of a date or time: seconds since year 1 began, then the zone. `None` if there is no such day.
fn instant(year: u16, month: u8, day: u8, second_of_day: u32, utc: bool) -> Option<[u8; 18]> {
    let is_leap = year.is_multiple_of(4) && (!year.is_multiple_of(100) || year.is_multiple_of(400));
    let month_days = [31, 28 + i64::from(is_leap), 31, 30, 31, 30, 31, 31, 30, 31, 30, 31];
    let (month, day) = (usize::from(month - 1), i64::from(day));
    if day > month_days[month] {
        return None;
    }
    let years = i64::from(year) - 1;
    let leap_days = years.div_euclid(4) - years.div_euclid(100) + years.div_euclid(400);
    let days = years * 365 + leap_days + month_days[..month].iter().sum::<i64>() + day - 1;
    let mut bytes = [if utc { 0 } else { u8::MAX }; 18];
    bytes[..16].copy_from_slice(&Decimal::from(days * 86_400 + i64::from(second_of_day)).to_be_bytes());
    Some(bytes)
}

#[cfg(test)]
mod tests {
    use hexad_model::Term;

    use super::*;

    proptest::proptest! {
        #[test]
        fn an_inline_id_means_what_its_spelling_does(
            value in "-?[0-9]{1,9}(\\.[0-9]{1,7})?|[0-9]{4}-(0[1-9]|1[0-2])-[0-3][0-9](T1[0-9](:[0-5][0-9]){2}Z?)?",
        ) {
            for datatype in ["integer", "decimal", "date", "dateTime"] {
                let term = Term::typed(&value, &format!("{XSD}{datatype}"));
                if let Some(inline) = Inline::id_of(term.as_ref()).and_then(Inline::from_id) {
                    assert_eq!(Meaning::of_inline(inline), Meaning::of(term.as_ref().parts()));
                }
            }
        }
    }
}
