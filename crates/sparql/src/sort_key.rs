//! [`ORDER BY`](https://www.w3.org/TR/sparql11-query/#modOrderBy) as an order on bytes.
//!
//! `<` is only a partial order, and shards that sort apart must agree, so the key completes it: unbound, blank
//! nodes, IRIs, then literals by class. No key is a prefix of another, so keys can be joined, and inverted
//! for `DESC`. Equal values tie (`1`, `1.0` and `1e0`), which leaves them to the next key.

use std::cmp::Ordering;

use ethnum::I256;
use hexad_model::{Id, TermRef};
use oxsdatatypes::Decimal;

use crate::remote_blank::without_scope;
use crate::value::{Digits, Duration, Meaning, Moment, Number, Value};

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
    Moment,
    Duration,
    String,
    Unknown,
}

/// The mean length of a month, which orders durations as `<` does wherever that is defined.
const SECONDS_PER_MONTH: i128 = 2_629_746;

/// Appends the key of a term. `term` is needed unless `id` is inline or unbound.
pub fn sort_key(id: Id, term: Option<TermRef<'_>>, out: &mut Vec<u8>) {
    let Some(value) = Value::of(id, term) else { return out.push(Class::Unbound as u8) };
    match value.meaning() {
        Meaning::Blank(label) if id.is_temporary() => strings(Class::Blank, &[&without_scope(label)], out),
        Meaning::Blank(label) => strings(Class::Blank, &[label], out),
        Meaning::Iri(iri) => strings(Class::Iri, &[iri], out),
        Meaning::Number(value) => number(value, out),
        Meaning::LongNumber(number) => numeral(number.digits, out),
        Meaning::Boolean(value) => out.extend([Class::Boolean as u8, value.into()]),
        Meaning::Moment(value) => moment(value, out),
        Meaning::Duration(value) => duration(value, out),
        Meaning::String(value) => strings(Class::String, &[value, ""], out),
        Meaning::Tagged { value, language } => strings(Class::String, &[value, language], out),
        Meaning::Unknown => {
            let spelling = value.spelling().unwrap_or_default();
            strings(Class::Unknown, &[value.datatype().unwrap_or_default(), &spelling], out);
        }
    }
}

/// Orders the key of a term, inverted if `descending`, and a `bound`, given the first bytes of the term's encoding. `Equal` if
/// those do not decide.
#[inline]
pub fn compare_head(head: &[u8], descending: bool, bound: &[u8]) -> Ordering {
    let (class, text) = match head {
        [b'"', text @ ..] => (Class::String, text),
        [b'@', rest @ ..] => (Class::String, rest.splitn(2, |byte| *byte == b' ').nth(1).unwrap_or_default()),
        [b'<', text @ ..] => (Class::Iri, text),
        [b'_', text @ ..] => (Class::Blank, text),
        _ => return Ordering::Equal,
    };
    let (mask, Some((first, rest))) = (if descending { u8::MAX } else { 0 }, bound.split_first()) else {
        return Ordering::Equal;
    };
    // IRIs mostly share a long start with the bound. No byte of text is 0xFF, so adding one to each carries nothing.
    let is_same = |(text, bound): &(&[u8; 8], &[u8; 8])| {
        let [text, bound, ones, mask] = [**text, **bound, [1; 8], [mask; 8]].map(u64::from_ne_bytes);
        text.wrapping_add(ones) ^ mask == bound
    };
    let same = 8 * text.as_chunks().0.iter().zip(rest.as_chunks().0).take_while(is_same).count();
    let (text, rest) = (&text[same..], &rest[same..]);
    let mut orders = text.iter().zip(rest).map(|(byte, bound)| (byte.wrapping_add(1) ^ mask).cmp(bound));
    (class as u8 ^ mask)
        .cmp(first)
        .then_with(|| orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal))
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
fn moment(value: Moment, out: &mut Vec<u8>) {
    let bytes = value.at.to_be_bytes();
    out.extend([Class::Moment as u8, value.kind as u8, bytes[0] ^ 0x80]);
    out.extend(&bytes[1..16]);
}

fn duration(value: Duration, out: &mut Vec<u8>) {
    let units = |value: Decimal| I256::from(i128::from_be_bytes(value.to_be_bytes()));
    let mut bytes = (units(value.months.into()) * SECONDS_PER_MONTH + units(value.seconds)).to_be_bytes();
    bytes[0] ^= 0x80;
    out.push(Class::Duration as u8);
    out.extend(bytes);
}

fn number(value: Number, out: &mut Vec<u8>) {
    let spelled = |spelling: String, out: &mut Vec<u8>| {
        numeral(Digits::parse(&spelling).expect("a number is spelled with digits"), out);
    };
    match value {
        Number::Integer(_) | Number::Decimal(_) => spelled(value.to_string(), out),
        Number::Float(_) | Number::Double(_) => match value.to_double() {
            f64::INFINITY => out.push(Class::Infinity as u8),
            f64::NEG_INFINITY => out.push(Class::NegativeInfinity as u8),
            value if value.is_nan() => out.push(Class::NotANumber as u8),
            value => spelled(value.to_string(), out),
        },
    }
}

/// The count of whole digits, then all the digits, two to a byte.
fn numeral(digits: Digits<'_>, out: &mut Vec<u8>) {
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
            typed("-?PT1{12}\\.0{8}[12]S", "dayTimeDuration"),
            typed("-?[01]999(Z|[+-]14:00)?", "gYear"),
            typed("1?200[01]-0[12](Z|[+-]14:00)?", "gYearMonth"),
            typed("--0[12]-(01|29)", "gMonthDay"),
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
        fn the_head_of_a_term_orders_it_as_its_key_does_or_not_at_all(
            terms in [("[\"<_]|@en |@e |\\^x:t ", "[\\x00a é]{0,3}"), ("[\"<_]|@en |@e |\\^x:t ", "[\\x00a é]{0,3}")],
            (len, descending) in (0..9usize, any::<bool>()),
        ) {
            let terms = terms.map(|(kind, text)| kind + &text);
            let [key, bound] = terms.each_ref().map(|term| {
                let (term, mut key) = (TermRef::from_encoded(term), Vec::new());
                sort_key(Id::stored(term.kind(), 0, 0), Some(term), &mut key);
                Vec::from_iter(key.into_iter().map(|byte| if descending { !byte } else { byte }))
            });
            let order = compare_head(&terms[0].as_bytes()[..len.min(terms[0].len())], descending, &bound);
            assert!(order.is_eq() || order == key.cmp(&bound));
        }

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
