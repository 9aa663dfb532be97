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

#[cfg(test)]
mod tests {
    use hexad_model::{ShardId, Term};
    use serde::Serialize;
    use serde::de::DeserializeOwned;

    use super::*;
    use crate::load::WriteQuads;

    fn decodes<T: DeserializeOwned>(call: impl Serialize) -> bool {
        postcard::from_bytes::<T>(&postcard::to_stdvec(&call).unwrap()).is_ok()
    }

    #[test]
    fn a_call_that_would_grow_as_it_is_decoded_or_answered_is_refused() {
        let lookup = |ends: Vec<u32>| decodes::<IdsOf>((ShardId { start: 0, end: 1 }, 0_u64, "<a:<b:", ends));
        assert!(lookup(vec![3, 6]) && lookup(vec![0; IdsOf::TERMS_MAX]));
        assert!(!lookup(vec![6, 0, 6]) && !lookup(vec![7]) && !lookup(vec![0; IdsOf::TERMS_MAX + 1]));

        let write = |terms, quads| {
            let (terms, quads) = (vec![Term::iri(""); terms], vec![([0; 3], None); quads]);
            decodes::<WriteQuads>(WriteQuads { key: 0, replaced_graph: None, terms, quads })
        };
        assert!(write(4 * WriteQuads::QUADS_MAX, WriteQuads::QUADS_MAX));
        assert!(!write(4 * WriteQuads::QUADS_MAX + 1, 1) && !write(1, WriteQuads::QUADS_MAX + 1));
    }
}
