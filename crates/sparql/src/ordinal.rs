//! Compares numbers and dates by their ids alone, at a few instructions each.
//!
//! Filters, `MIN`, `MAX` and top-k try this first, and fall back on the general rules for any other term.

use std::cmp::Ordering;

use hexad_model::{Id, Inline};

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
