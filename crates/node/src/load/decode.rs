//! Decodes the lists in a client's call, and stops as soon as one is too long.
//!
//! An item of one byte can take dozens in memory, so the size of a call does not bound what it decodes into.

use std::fmt;
use std::marker::PhantomData;

use hexad_model::{TermList, TermRef};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

use super::IdsOf;

struct AtMost<T, const MAX: usize>(PhantomData<T>);

impl<'de, T: Deserialize<'de>, const MAX: usize> Visitor<'de> for AtMost<T, MAX> {
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "a list of at most {MAX} items")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Vec<T>, A::Error> {
        let mut items = Vec::with_capacity(list.size_hint().unwrap_or(0).min(MAX));
        while let Some(item) = list.next_element()? {
            if items.len() == MAX {
                return Err(A::Error::invalid_length(MAX + 1, &self));
            }
            items.push(item);
        }
        Ok(items)
    }
}

/// A list of up to `MAX` items.
pub(super) fn at_most<'de, D: Deserializer<'de>, T: Deserialize<'de>, const MAX: usize>(
    decoder: D,
) -> Result<Vec<T>, D::Error> {
    decoder.deserialize_seq(AtMost::<T, MAX>(PhantomData))
}

/// The terms of a lookup. They may not overlap in their text, or a short call could take minutes to hash.
pub(super) fn terms_to_look_up<'de, D: Deserializer<'de>>(decoder: D) -> Result<TermList, D::Error> {
    #[derive(Deserialize)]
    struct Unchecked<'a> {
        text: &'a str,
        #[serde(deserialize_with = "at_most::<_, _, { IdsOf::TERMS_MAX }>")]
        ends: Vec<u32>,
    }
    let Unchecked { text, ends } = Unchecked::deserialize(decoder)?;
    let (mut terms, mut start) = (TermList::default(), 0);
    terms.reserve(ends.len(), text.len());
    for end in ends.into_iter().map(|end| end as usize) {
        let term = text.get(start..end).ok_or_else(|| D::Error::custom("the terms are out of order"))?;
        terms.push(TermRef::from_encoded(term));
        start = end;
    }
    Ok(terms)
}
