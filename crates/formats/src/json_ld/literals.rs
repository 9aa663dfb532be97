//! The [lexical forms](https://www.w3.org/TR/json-ld11-api/#data-round-tripping) of JSON's own values.

use std::fmt::Write;

use super::json::Json;

/// A whole number with more digits than this is a double.
const INTEGER_DIGITS_MAX: i64 = 21;

/// A number of JSON, with all the digits that are written. Going through `f64` would change long identifiers.
pub(super) struct Decimal {
    sign: &'static str,
    /// Without zeros at either end, so empty for zero.
    digits: String,
    /// How many places are before the point, counted from the first digit.
    point: i64,
}

impl Decimal {
    /// `None` if the exponent is beyond all reason.
    pub fn parse(number: &str) -> Option<Self> {
        let (mantissa, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
        let (sign, mantissa) = mantissa.strip_prefix('-').map_or(("", mantissa), |rest| ("-", rest));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let digits = [whole, fraction].concat();
        let digits = digits.trim_start_matches('0');
        let point = digits.len() as i64 - fraction.len() as i64 + i64::from(exponent.parse::<i32>().ok()?);
        Some(match digits {
            "" => Self { sign: "", digits: String::new(), point: 1 },
            _ => Self { sign, digits: digits.trim_end_matches('0').to_owned(), point },
        })
    }

    /// Its form as an `xsd:integer`, if JSON-LD takes it for one.
    pub fn as_integer(&self) -> Option<String> {
        let is_integer = (self.digits.len() as i64..=INTEGER_DIGITS_MAX).contains(&self.point);
        is_integer.then(|| format!("{}{:0<2$}", self.sign, self.digits, self.point as usize))
    }

    /// Its canonical form as an `xsd:double`.
    pub fn as_double(&self) -> String {
        let (first, rest) = self.digits.split_at_checked(1).unwrap_or(("0", ""));
        format!("{}{first}.{rest:0<1}E{}", self.sign, self.point - 1)
    }

    /// As [ECMAScript](https://tc39.es/ecma262/#sec-numeric-types-number-tostring) writes it.
    fn as_script(&self) -> String {
        let Self { sign, digits, point } = self;
        match (self.as_integer(), *point) {
            (Some(integer), _) => integer,
            (None, 1..=INTEGER_DIGITS_MAX) => {
                let (whole, fraction) = digits.split_at(*point as usize);
                format!("{sign}{whole}.{fraction}")
            }
            (None, -5..=0) => format!("{sign}0.{}{digits}", "0".repeat(-point as usize)),
            (None, _) => {
                let (first, rest) = digits.split_at(1);
                format!("{sign}{first}{}{rest}e{:+}", if rest.is_empty() { "" } else { "." }, point - 1)
            }
        }
    }
}

/// Appends the [canonical form](https://www.rfc-editor.org/rfc/rfc8785) of `json`. `None` if it has a number that no
/// double can hold.
pub(super) fn write_canonical(json: &Json, out: &mut String) -> Option<()> {
    match json {
        Json::Null => out.push_str("null"),
        Json::Boolean(value) => out.push_str(if *value { "true" } else { "false" }),
        Json::Number(text) => {
            let double = text.parse::<f64>().ok().filter(|double| double.is_finite())?;
            out.push_str(&Decimal::parse(&format!("{double:e}"))?.as_script());
        }
        Json::String(text) => write_string(text, out),
        Json::Array(items) => {
            out.push('[');
            for (index, item) in items.iter().enumerate() {
                out.extend((index > 0).then_some(','));
                write_canonical(item, out)?;
            }
            out.push(']');
        }
        Json::Object(members) => {
            let mut members: Vec<_> = members.iter().collect();
            members.sort_unstable_by(|one, other| one.0.encode_utf16().cmp(other.0.encode_utf16()));
            out.push('{');
            for (index, (key, value)) in members.into_iter().enumerate() {
                out.extend((index > 0).then_some(','));
                write_string(key, out);
                out.push(':');
                write_canonical(value, out)?;
            }
            out.push('}');
        }
    }
    Some(())
}

fn write_string(text: &str, out: &mut String) {
    out.push('"');
    for character in text.chars() {
        match "\"\\\x08\x0c\n\r\t".find(character) {
            Some(index) => out.extend(['\\', br#""\bfnrt"#[index].into()]),
            None if character < ' ' => {
                write!(out, "\\u{:04x}", u32::from(character)).expect("a string takes any text");
            }
            None => out.push(character),
        }
    }
    out.push('"');
}
