//! [`ORDER BY`](https://www.w3.org/TR/sparql11-query/#modOrderBy) as an order on bytes.
//!
//! `<` is only a partial order, and shards that sort apart must agree, so the key completes it: unbound, blank
//! nodes, IRIs, then literals by class. No key is a prefix of another, so keys can be joined, and inverted
//! for `DESC`. Equal values tie (`1`, `1.0` and `1e0`), which leaves them to the next key.

use hexad_model::{Id, TermRef};

use crate::value::{Digits, Meaning, Number, Value};

#[repr(u8)]
enum Class {
    Unbound,
    Blank,
    Iri,
    NotANumber,
    NegativeInfinity,
    Negative,
    NotNegative,
    Infinity,
    Boolean,
    DateTime,
    Date,
    Time,
    Duration,
    String,
    Unknown,
}

/// The mean length of a month, which orders durations as `<` does wherever that is defined.
const SECONDS_PER_MONTH: f64 = 2_629_746.0;

/// Appends the key of a term. `term` is needed unless `id` is inline or unbound.
pub fn sort_key(id: Id, term: Option<TermRef<'_>>, out: &mut Vec<u8>) {
    let Some(value) = Value::of(id, term) else { return out.push(Class::Unbound as u8) };
    match value.meaning() {
        Meaning::Blank(label) => strings(Class::Blank, &[label], out),
        Meaning::Iri(iri) => strings(Class::Iri, &[iri], out),
        Meaning::Number(value) => number(value, out),
        Meaning::LongNumber(spelling) => numeral(spelling, out),
        Meaning::Boolean(value) => out.extend([Class::Boolean as u8, value.into()]),
        Meaning::DateTime(value) => instant(Class::DateTime, value.to_be_bytes(), out),
        Meaning::Date(value) => instant(Class::Date, value.to_be_bytes(), out),
        Meaning::Time(value) => instant(Class::Time, value.to_be_bytes(), out),
        Meaning::Duration(value) => {
            let months = value.years() as f64 * 12.0 + value.months() as f64;
            let minutes = (value.days() as f64 * 24.0 + value.hours() as f64) * 60.0 + value.minutes() as f64;
            let seconds = minutes * 60.0 + Number::Decimal(value.seconds()).to_double();
            out.push(Class::Duration as u8);
            number(Number::Double(months * SECONDS_PER_MONTH + seconds), out);
        }
        Meaning::String(value) => strings(Class::String, &[value, ""], out),
        Meaning::Tagged { value, language } => strings(Class::String, &[value, language], out),
        Meaning::Unknown => {
            let spelling = value.spelling().unwrap_or_default();
            strings(Class::Unknown, &[value.datatype().unwrap_or_default(), &spelling], out);
        }
    }
}

/// UTF-8 sorts by code point and never holds 0xFF, so adding one to each byte frees zero to end a string.
fn strings(class: Class, strings: &[&str], out: &mut Vec<u8>) {
    out.push(class as u8);
    for string in strings {
        out.extend(string.bytes().map(|byte| byte + 1));
        out.push(0);
    }
}

/// The binary form begins with signed seconds in UTC, and a time without a zone counts as UTC.
fn instant(class: Class, bytes: [u8; 18], out: &mut Vec<u8>) {
    out.extend([class as u8, bytes[0] ^ 0x80]);
    out.extend(&bytes[1..16]);
}

fn number(value: Number, out: &mut Vec<u8>) {
    match value {
        Number::Integer(_) | Number::Decimal(_) => numeral(&value.to_string(), out),
        Number::Float(_) | Number::Double(_) => match value.to_double() {
            f64::INFINITY => out.push(Class::Infinity as u8),
            f64::NEG_INFINITY => out.push(Class::NegativeInfinity as u8),
            value if value.is_nan() => out.push(Class::NotANumber as u8),
            value => numeral(&value.to_string(), out),
        },
    }
}

/// The count of whole digits, then all the digits, two to a byte.
fn numeral(spelling: &str, out: &mut Vec<u8>) {
    let digits = Digits::parse(spelling).expect("a number is spelled with digits");
    out.push(if digits.is_negative { Class::Negative } else { Class::NotNegative } as u8);
    let start = out.len();
    out.push(u8::try_from(digits.whole.len()).unwrap_or(u8::MAX));
    if digits.whole.len() >= usize::from(u8::MAX) {
        out.extend((digits.whole.len() as u64).to_be_bytes());
    }
    let mut rest = digits.whole.bytes().chain(digits.fraction.bytes()).map(|digit| digit - b'0');
    while let Some(tens) = rest.next() {
        out.push(1 + tens * 10 + rest.next().unwrap_or(0));
    }
    out.push(0);
    if digits.is_negative {
        out[start..].iter_mut().for_each(|byte| *byte = !*byte);
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Ordering;

    use hexad_model::{Inline, Term, TermKind};
    use proptest::prelude::*;

    use super::*;
    use crate::value::XSD;

    fn literal() -> impl Strategy<Value = Term> {
        let typed = |spelling: &'static str, name| {
            spelling.prop_map(move |value| Term::typed(&value, &format!("{XSD}{name}")))
        };
        prop_oneof![
            typed("-?[019]{1,3}|-?[19]{38,41}|-?1{253,257}", "integer"),
            typed("-?[019]{1,2}\\.[019]{1,2}|0\\.0{17}[01]{1,3}", "decimal"),
            typed("-?[019]\\.[019]e-?[012]|-?INF|NaN", "double"),
            typed("-?[019]\\.[05]", "float"),
            typed("-?200[01]-01-0[12]T[01]0:00:00(\\.5)?(Z|[+-]1[02]:00)?", "dateTime"),
            typed("-?P([01]Y)?(1?[12]M)?([34]0D)?", "duration"),
            typed("[\\x00aé]{0,3}", "string"),
        ]
    }

    fn key(term: &Term) -> Vec<u8> {
        let id = Inline::id_of(term.as_ref()).unwrap_or(Id::stored(TermKind::Literal, 0, 0));
        let mut key = Vec::new();
        sort_key(id, Some(term.as_ref()), &mut key);
        key
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(4096))]

        #[test]
        fn keys_agree_with_the_operators_and_are_prefix_free(a in literal(), b in literal()) {
            let (key_a, key_b) = (key(&a), key(&b));
            assert!(key_a == key_b || !key_a.starts_with(&key_b));
            let (a, b) = (Meaning::of(a.as_ref().parts()), Meaning::of(b.as_ref().parts()));
            let is_rounded = |meaning| matches!(meaning, Meaning::Number(Number::Float(_) | Number::Double(_)));
            match a.compare(&b).flatten() {
                Some(Ordering::Equal) if is_rounded(a) != is_rounded(b) => {}
                Some(order) => assert_eq!(key_a.cmp(&key_b), order),
                None => {}
            }
        }
    }
}
