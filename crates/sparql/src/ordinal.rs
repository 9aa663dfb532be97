//! Compares numbers and dates by their ids alone, at a few instructions each.
//!
//! Filters, `MIN`, `MAX` and top-k try this first, and fall back on the general rules for any other term.

use std::cmp::Ordering;
use std::ops::Range;

use hexad_model::{Id, Inline, TermKind};

use crate::Comparison;

/// An inline decimal has at most this many fraction digits.
const SCALE_MAX: usize = 15;
/// Any inline number, in units of 10^-[`SCALE_MAX`], takes fewer bits than this.
const CLASS_SHIFT: u32 = 120;
const DATE_TIMES: i128 = 1 << CLASS_SHIFT;
const DATES: i128 = 2 << CLASS_SHIFT;

/// For each number of fraction digits, the units of 10^-[`SCALE_MAX`] in the last digit.
const UNITS: [i64; SCALE_MAX + 1] = {
    let (mut units, mut scale) = ([1; SCALE_MAX + 1], SCALE_MAX);
    while scale > 0 {
        units[scale - 1] = 10 * units[scale];
        scale -= 1;
    }
    units
};

/// A place in the order of `ORDER BY`, for an inline number or a valid inline date. Two terms that both have one
/// compare as their [sort keys](crate::sort_key) do.
#[inline]
pub fn ordinal(id: Id) -> Option<i128> {
    let exists = |year: u16, month: u8, day: u8| {
        let is_leap = || year.is_multiple_of(4) && (!year.is_multiple_of(100) || year.is_multiple_of(400));
        day <= 28
            || match month {
                2 => day == 29 && is_leap(),
                4 | 6 | 9 | 11 => day <= 30,
                _ => true,
            }
    };
    match Inline::from_id(id)? {
        Inline::Integer(value) => Some(i128::from(value) * i128::from(UNITS[0])),
        Inline::Decimal { digits, scale } => Some(i128::from(digits) * i128::from(UNITS[usize::from(scale)])),
        Inline::Date { year, month, day } => {
            exists(year, month, day).then(|| DATES + i128::from(id.payload()))
        }
        // The lowest bit says whether it has a time zone. A time without one sorts as if it were in UTC.
        Inline::DateTime { year, month, day, .. } => {
            exists(year, month, day).then(|| DATE_TIMES + i128::from(id.payload() >> 1))
        }
        Inline::Boolean(_) => None,
    }
}

/// How `a` compares with `b` under `<` and `=`, if their ids are enough to tell.
#[inline]
pub fn compare_ids(a: Id, b: Id) -> Option<Ordering> {
    let (ours, theirs) = (ordinal(a)?, ordinal(b)?);
    let are_comparable = if ours < DATE_TIMES || theirs < DATE_TIMES {
        ours.max(theirs) < DATE_TIMES
    } else {
        // A time with a zone and one without have no order if they are close.
        a.tag() == b.tag() && (ours >= DATES || (a.0 ^ b.0) & 1 == 0)
    };
    are_comparable.then(|| ours.cmp(&theirs))
}

/// Sorted, disjoint ranges that hold the id of every stored term that passes all the comparisons with constants.
/// `None` if no constant has an [`ordinal`].
pub fn ranges_within(bounds: impl Iterator<Item = (Comparison, Id)>) -> Option<Vec<Range<Id>>> {
    let (mut least, mut most, mut sample) = (-DATES, 2 * DATES, None);
    for (comparison, id, value) in bounds.filter_map(|(comparison, id)| Some((comparison, id, ordinal(id)?)))
    {
        if !comparison.holds(Ordering::Less) {
            least = least.max(value);
        }
        if !comparison.holds(Ordering::Greater) {
            most = most.min(value);
        }
        // Only terms of its kind pass. If the constants are of different kinds then none does, and any range will do.
        sample = Some(id);
    }
    let sample = sample?;
    // The ids with this tag whose payloads, without their `low_bits`, lie between two values.
    let ids = |tag: u64, low_bits: u32, least: i128, most: i128| {
        let id = |value: i128| {
            let payload = value.clamp(0, 1 << (Id::PAYLOAD_BITS - low_bits)) as u64;
            Id((tag << Id::PAYLOAD_BITS) + (payload << low_bits))
        };
        id(least)..id(most + 1)
    };
    // A literal in the dictionary can be any kind of number or date.
    let mut ranges =
        vec![Id::stored(TermKind::Literal, 0, 0)..Id::from_parts(TermKind::Literal as u64 + 1, 0)];
    match Inline::from_id(sample)? {
        Inline::Date { .. } => ranges.push(ids(sample.tag(), 0, least - DATES, most - DATES)),
        Inline::DateTime { .. } => ranges.push(ids(sample.tag(), 1, least - DATE_TIMES, most - DATE_TIMES)),
        _ => {
            let numbers = |zero: Id, low_bits: u32, unit: i64| {
                let (bias, unit) = (i128::from(zero.payload() >> low_bits), i128::from(unit));
                ids(zero.tag(), low_bits, bias + least.div_euclid(unit), bias + most.div_euclid(unit))
            };
            ranges.push(numbers(Inline::Integer(0).id()?, 0, UNITS[0]));
            // Decimals sort by their digits and then by their scale, so each scale has its own range.
            let zero = Inline::Decimal { digits: 0, scale: 0 }.id()?;
            ranges.extend(UNITS.map(|unit| numbers(zero, (SCALE_MAX + 1).ilog2(), unit)));
        }
    }
    ranges.retain(|range| !range.is_empty());
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, kept| {
        let overlaps = next.start <= kept.end;
        if overlaps {
            kept.end = kept.end.max(next.end);
        }
        overlaps
    });
    Some(ranges)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::sort_key;
    use crate::value::Meaning;

    fn inline() -> impl Strategy<Value = Inline> {
        let number = prop_oneof![-20..20i64, -(1i64 << 55)..1 << 55];
        let date = || (prop_oneof![Just(0u16), Just(1900), 1999..2001u16], 1..5u8, 27..32u8);
        prop_oneof![
            number.clone().prop_map(Inline::Integer),
            (number, prop_oneof![0..2u8, 0..16u8])
                .prop_map(|(digits, scale)| Inline::Decimal { digits, scale }),
            date().prop_map(|(year, month, day)| Inline::Date { year, month, day }),
            (date(), 0..2u32, any::<bool>()).prop_map(|((year, month, day), second_of_day, utc)| {
                Inline::DateTime { year, month, day, second_of_day, utc }
            }),
        ]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn the_ranges_hold_every_value_that_passes(value in inline(), bounds in proptest::collection::vec((0..5usize, inline()), 1..3)) {
            use Comparison::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual};
            let comparison = |index: usize| [Equal, Less, LessOrEqual, Greater, GreaterOrEqual][index];
            let passes = bounds.iter().all(|&(index, bound)| {
                let order = Meaning::of_inline(value).compare(&Meaning::of_inline(bound)).flatten();
                order.is_some_and(|order| comparison(index).holds(order))
            });
            let ranges = ranges_within(bounds.iter().map(|&(index, bound)| (comparison(index), bound.id().unwrap())));
            if let Some(ranges) = ranges {
                assert!(ranges.is_sorted_by(|a, b| a.end < b.start));
                assert!(!passes || ranges.iter().any(|range| range.contains(&value.id().unwrap())));
            }
        }

        #[test]
        fn ids_compare_as_their_terms_do(a in inline(), b in inline()) {
            let ids = [a, b].map(|value| value.id().unwrap());
            let keys = ids.map(|id| {
                let mut key = Vec::new();
                sort_key(id, None, &mut key);
                key
            });
            if let [Some(ours), Some(theirs)] = ids.map(ordinal) {
                assert_eq!(ours.cmp(&theirs), keys[0].cmp(&keys[1]));
            }
            if let Some(order) = compare_ids(ids[0], ids[1]) {
                assert_eq!(Meaning::of_inline(a).compare(&Meaning::of_inline(b)), Some(Some(order)));
            }
        }
    }
}
