//! A loader's look-ups, without the beginnings that its sorted terms have in common. Those are most of an IRI, and a large load
//! sends each of its IRIs.

use std::time::Duration;

use hexad_model::{Commit, Error, Format, Id, Result, ShardId, TermList, TermRef};
use serde::{Deserialize, Serialize};

use super::{Call, IdsOf};
use crate::Node;

/// This bounds what a call is unpacked into.
const SHARED_BYTES_MAX: usize = 96;

/// As [`IdsOf`], in fewer bytes.
#[derive(Serialize, Deserialize)]
pub struct IdsOfPacked {
    shard: ShardId,
    at: Commit,
    /// A commit at which the terms are known to have had no id. Most of a large dictionary is older, and is not read.
    absent_at: Option<Commit>,
    /// How many bytes each term has in common with the one before it.
    #[serde(deserialize_with = "super::decode::at_most::<_, _, { IdsOf::TERMS_MAX }>")]
    shared: Vec<u8>,
    #[serde(deserialize_with = "super::decode::terms_to_look_up")]
    rests: TermList,
}

impl IdsOfPacked {
    pub const SINCE: Format = Format::V17;

    pub fn new(&IdsOf { shard, at, ref terms }: &IdsOf, absent_at: Option<Commit>) -> Self {
        let (mut shared, mut rests, mut previous) = (Vec::new(), TermList::default(), "");
        for text in terms.iter().map(TermRef::encoded) {
            let same = text.bytes().zip(previous.bytes()).take(SHARED_BYTES_MAX).take_while(|(a, b)| a == b);
            let length = text.floor_char_boundary(same.count());
            shared.push(length as u8);
            rests.push(TermRef::from_encoded(&text[length..]));
            previous = text;
        }
        Self { shard, at, absent_at, shared, rests }
    }

    fn unpack(self) -> Option<IdsOf> {
        let (mut terms, mut beginning) = (TermList::default(), String::new());
        if self.shared.len() != self.rests.len() {
            return None;
        }
        let shared = self.shared.iter().map(|&length| usize::from(length));
        let shared_bytes: usize = shared.clone().map(|length| length.min(SHARED_BYTES_MAX)).sum();
        terms.reserve(self.rests.len(), shared_bytes + self.rests.size_bytes());
        for (length, rest) in shared.zip(self.rests.iter().map(TermRef::encoded)) {
            terms.push_halves([beginning.get(..length)?, rest]);
            beginning.truncate(length);
            beginning.push_str(&rest[..rest.floor_char_boundary(SHARED_BYTES_MAX - length)]);
        }
        Some(IdsOf { shard: self.shard, at: self.at, terms })
    }
}

impl Call for IdsOfPacked {
    const PATH: &'static str = "/load/packed-ids";
    const TIMEOUT: Duration = IdsOf::TIMEOUT;
    const WORKING_BYTES: usize = IdsOf::WORKING_BYTES + SHARED_BYTES_MAX * IdsOf::TERMS_MAX;
    type Reply = Vec<Option<Id>>;

    async fn answer(self, node: &Node) -> Result<Self::Reply> {
        let absent_at = self.absent_at;
        let call = self.unpack().ok_or_else(|| Error::Invalid("the terms cannot be unpacked".into()))?;
        call.look_up(node, move |snapshot, terms, bands| match absent_at {
            Some(absent_at) => snapshot.ids_of_new(terms, bands, absent_at),
            None => snapshot.ids_of(terms, bands),
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn packed(texts: &[String]) -> IdsOfPacked {
        let terms = texts.iter().map(|text| TermRef::from_encoded(text)).collect();
        IdsOfPacked::new(&IdsOf { shard: ShardId::ALL, at: 1, terms }, None)
    }

    #[test]
    fn sorted_iris_take_a_fraction_of_their_bytes() {
        let iris =
            Vec::from_iter((0..1000).map(|it| format!("<http://e.org/a/long/namespace/{:08}", it * 9973)));
        assert!(packed(&iris).rests.size_bytes() < 10 * iris.len());
    }

    proptest::proptest! {
        #[test]
        fn any_terms_survive_and_no_lengths_make_more_than_the_bound(
            texts in proptest::collection::vec("<(a{90,99})?[aéè€]{0,5}", 0..20),
            lengths in proptest::collection::vec(0..120u8, 0..4),
        ) {
            let unpacked = packed(&texts).unpack().unwrap().terms;
            assert!(unpacked.iter().map(TermRef::encoded).eq(&texts));
            let mut altered = packed(&texts);
            altered.shared.iter_mut().rev().zip(&lengths).for_each(|(it, length)| *it = *length);
            let bytes_max = altered.rests.size_bytes() + SHARED_BYTES_MAX * texts.len();
            assert!(altered.unpack().is_none_or(|call| call.terms.size_bytes() <= bytes_max));
        }
    }
}
