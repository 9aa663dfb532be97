//! The [functions on strings](https://www.w3.org/TR/sparql11-query/#func-strings), and the hashes.

use std::borrow::Cow;

use md5::Md5;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use sha1::Sha1;
use sha2::{Digest, Sha256, Sha384, Sha512};

use super::State;
use super::functions::text;
use crate::Function;
use crate::value::{Number, Value};

/// Hashing a byte takes longer than reading one, and a row is evaluated without a pause.
const STEPS_PER_BYTE_HASHED: usize = 16;
/// Changing the case of a string, or escaping it, makes it at most this many times as long.
const GROWTH_MAX: usize = 3;
const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');

impl State {
    pub(super) fn call_on_strings(
        &mut self,
        function: &Function,
        arguments: &[Value<'_>],
    ) -> Option<Value<'static>> {
        use Function as F;
        let (first, rest) = arguments.split_first()?;
        let (value, language) = first.as_string()?;
        // A second string must have no language, or the same.
        let compatible =
            || rest.first()?.as_string().filter(|b| b.1.is_none() || b.1 == language).map(|b| b.0);
        let flags = |index: usize| rest.get(index).map_or(Some(""), Value::as_simple);
        if matches!(function, F::Md5 | F::Sha1 | F::Sha256 | F::Sha384 | F::Sha512) {
            let spent = self.work.spend(value.len() * STEPS_PER_BYTE_HASHED);
            self.within_limits(spent)?;
        }
        if matches!(function, F::UCase | F::LCase | F::EncodeForUri) {
            self.make_room(value.len() * GROWTH_MAX)?;
        }
        let (result, language): (Cow<'_, str>, _) = match (function, rest) {
            (F::StrLen, []) => return Some(Value::integer(value.chars().count() as u64)),
            (F::StrStarts, _) => return Some(Value::Boolean(value.starts_with(compatible()?))),
            (F::StrEnds, _) => return Some(Value::Boolean(value.ends_with(compatible()?))),
            (F::Contains, _) => return Some(Value::Boolean(value.contains(compatible()?))),
            (F::LangMatches, [range]) => {
                return Some(Value::Boolean(language_matches(first.as_simple()?, range.as_simple()?)));
            }
            (F::Regex, [pattern, ..]) => {
                let is_match = self.patterns.is_match(&mut self.work, value, pattern.as_simple()?, flags(1)?);
                return self.within_limits(is_match)?.map(Value::Boolean);
            }
            (F::StrBefore | F::StrAfter, _) => match value.split_once(compatible()?) {
                Some((before, _)) if *function == F::StrBefore => (before.into(), language),
                Some((_, after)) => (after.into(), language),
                None => return Some(text("")),
            },
            (F::SubStr, [start, length @ ..]) => (substring(value, start, length.first())?.into(), language),
            (F::UCase, []) => (value.to_uppercase().into(), language),
            (F::LCase, []) => (value.to_lowercase().into(), language),
            (F::EncodeForUri, []) => (utf8_percent_encode(value, RESERVED).into(), None),
            (F::Replace, [pattern, with, ..]) => {
                let replaced = self.patterns.replace(
                    &mut self.work,
                    value,
                    pattern.as_simple()?,
                    with.as_simple()?,
                    flags(2)?,
                );
                (self.within_limits(replaced)??.into(), language)
            }
            (F::Md5, []) => (hash::<Md5>(first.as_simple()?), None),
            (F::Sha1, []) => (hash::<Sha1>(first.as_simple()?), None),
            (F::Sha256, []) => (hash::<Sha256>(first.as_simple()?), None),
            (F::Sha384, []) => (hash::<Sha384>(first.as_simple()?), None),
            (F::Sha512, []) => (hash::<Sha512>(first.as_simple()?), None),
            _ => return None,
        };
        // With a language, it is copied once more.
        self.make_room(2 * result.len() + language.map_or(0, str::len))?;
        Some(Value::string(result.into_owned(), language))
    }
}

/// [Basic filtering](https://www.rfc-editor.org/rfc/rfc4647#section-3.3.1).
fn language_matches(tag: &str, range: &str) -> bool {
    if range == "*" {
        return !tag.is_empty();
    }
    tag.split_at_checked(range.len()).is_some_and(|(start, rest)| {
        start.eq_ignore_ascii_case(range) && (rest.is_empty() || rest.starts_with('-'))
    })
}

/// The characters whose positions, from 1, lie in the range: which may begin before the string does.
fn substring<'a>(value: &'a str, start: &Value<'_>, length: Option<&Value<'_>>) -> Option<&'a str> {
    let rounded =
        |number: &Value<'_>| Some(Number::Double(number.meaning().to_double()?).round()?.to_double());
    let start = rounded(start)?;
    let range = start..length.map_or(Some(f64::INFINITY), |length| Some(start + rounded(length)?))?;
    let within = value.char_indices().zip(1u32..).filter(|(_, at)| range.contains(&f64::from(*at)));
    let spans = within.map(|((offset, character), _)| offset..offset + character.len_utf8());
    Some(&value[spans.reduce(|first, last| first.start..last.end).unwrap_or_default()])
}

fn hash<D: Digest>(value: &str) -> Cow<'static, str> {
    D::digest(value).into_iter().flat_map(hex).collect()
}

fn hex(byte: u8) -> [char; 2] {
    [byte >> 4, byte & 15].map(|digit| b"0123456789abcdef"[usize::from(digit)].into())
}
