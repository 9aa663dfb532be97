//! The members of a class as a bitmap.
//!
//! A *class* here is any index range under two constants, such as `?x a :Trial` or `?x :phase 3`. Testing an id against
//! a bitmap takes one read, where a seek takes a dozen.

use std::ops::Range;
use std::sync::OnceLock;

use hexad_model::{BUCKETS, Id, ShardId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

/// The ids that a set can speak of: those of one tag, in some buckets.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Domain {
    pub tag: u64,
    pub buckets: ShardId,
}

impl Domain {
    pub const EMPTY: Self = Self { tag: 0, buckets: ShardId { start: 0, end: 0 } };

    /// Those of its tag. No term has the greatest id.
    pub fn ids(self) -> Range<Id> {
        let start = Id::from_parts(self.tag, 0);
        start..Id(start.0.saturating_add(1 << Id::PAYLOAD_BITS))
    }

    #[inline(always)]
    pub fn contains(self, id: Id) -> bool {
        (id.tag() == self.tag) & (self.column(id) < self.width())
    }

    #[inline(always)]
    fn width(self) -> u64 {
        u64::from(self.buckets.end) - u64::from(self.buckets.start)
    }

    #[inline(always)]
    fn column(self, id: Id) -> u64 {
        (id.0 % BUCKETS as u64).wrapping_sub(self.buckets.start.into())
    }

    /// Numbers its ids in order, without the gaps that other shards' buckets leave. So a shard's ids are as dense in a
    /// cluster of 133 as in one of two.
    #[inline(always)]
    pub fn position(self, id: Id) -> u64 {
        (id.counter() * self.width()).wrapping_add(self.column(id))
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct MemberSet {
    pub domain: Domain,
    /// The position of the first bit, in words.
    first_word: u64,
    /// The last stays zero, and stands for every id beyond the members.
    words: Vec<u64>,
    #[serde(skip)]
    digest: OnceLock<u128>,
}

/// A [`MemberSet`] with all that does not depend on the id worked out.
#[derive(Clone, Copy)]
pub struct Probe<'a> {
    width: u64,
    base: u64,
    words: &'a [u64],
}

impl Probe<'_> {
    /// The answer means nothing for an id outside the set's domain.
    #[inline(always)]
    pub fn contains(self, id: Id) -> bool {
        let (high, bucket) = (id.0 / BUCKETS as u64, id.0 % BUCKETS as u64);
        let bit = high.wrapping_mul(self.width).wrapping_add(bucket).wrapping_sub(self.base);
        self.words[(bit / 64).min(self.words.len() as u64 - 1) as usize] >> (bit % 64) & 1 == 1
    }
}

impl MemberSet {
    pub fn new(domain: Domain) -> Self {
        Self { domain, first_word: 0, words: vec![0], digest: OnceLock::new() }
    }

    pub fn size_bytes(&self) -> usize {
        self.words.capacity() * size_of::<u64>()
    }

    fn held_words(&self) -> Range<u64> {
        self.first_word..self.first_word + self.words.len() as u64 - 1
    }

    /// The words that it would need to have any ids of its tag from `least` to `most` as well.
    pub(crate) fn words_with(&self, least: Id, most: Id) -> Range<u64> {
        let (held, width) = (self.held_words(), self.domain.width());
        if least > most {
            return held;
        }
        let added = least.counter() * width / 64..((most.counter() + 1) * width).div_ceil(64);
        if held.is_empty() { added } else { held.start.min(added.start)..held.end.max(added.end) }
    }

    pub(crate) fn bytes_for(words: &Range<u64>) -> u64 {
        (words.end - words.start + 1) * size_of::<u64>() as u64
    }

    /// A copy that has these `words`, which include its own.
    pub(crate) fn widened(&self, words: Range<u64>) -> Self {
        let (mut all, held) =
            (vec![0; (words.end - words.start + 1) as usize], &self.words[..self.words.len() - 1]);
        if !held.is_empty() {
            all[(self.first_word - words.start) as usize..][..held.len()].copy_from_slice(held);
        }
        Self { domain: self.domain, first_word: words.start, words: all, digest: OnceLock::new() }
    }

    /// Adds or removes an id, if that is in its domain. It has the word for it, and no digest yet.
    #[inline]
    pub(crate) fn set(&mut self, id: Id, is_member: bool) {
        if self.domain.contains(id) {
            let position = self.domain.position(id);
            let word = &mut self.words[(position / 64 - self.first_word) as usize];
            *word = *word & !(1 << (position % 64)) | u64::from(is_member) << (position % 64);
        }
    }

    /// Equal only for sets with the same members.
    pub fn digest(&self) -> u128 {
        *self.digest.get_or_init(|| {
            let mut hash = Xxh3::new();
            [self.first_word].iter().chain(&self.words).for_each(|word| hash.update(&word.to_le_bytes()));
            hash.digest128()
        })
    }

    #[inline]
    pub fn probe(&self) -> Probe<'_> {
        let (width, first) = (self.domain.width(), self.domain.ids().start.0 / BUCKETS as u64);
        let base = first
            .wrapping_mul(width)
            .wrapping_add(u64::from(self.domain.buckets.start) + 64 * self.first_word);
        Probe { width, base, words: &self.words }
    }

    /// Adds (true) or removes each id that is in its domain. If it must grow, `reserve` is asked for the bytes that it will
    /// take. If that refuses, nothing changes and the result is false.
    pub fn change(
        &mut self,
        changes: impl Iterator<Item = (Id, bool)> + Clone,
        reserve: impl FnOnce(usize) -> bool,
    ) -> bool {
        let domain = self.domain;
        let changes = changes.filter(|(id, _)| domain.contains(*id));
        let (least, most) =
            changes.clone().fold((Id::MAX, Id(0)), |(least, most), (id, _)| (least.min(id), most.max(id)));
        if least > most {
            return true;
        }
        if !self.make_room(domain.position(least) / 64..domain.position(most) / 64 + 1, reserve) {
            return false;
        }
        changes.for_each(|(id, is_member)| self.set(id, is_member));
        self.digest = OnceLock::new();
        true
    }

    fn make_room(&mut self, words: Range<u64>, reserve: impl FnOnce(usize) -> bool) -> bool {
        let held = match self.words.len() as u64 - 1 {
            0 => words.start..words.start,
            len => self.first_word..self.first_word + len,
        };
        let first_word = held.start.min(words.start);
        let len = usize::try_from(held.end.max(words.end) - first_word + 1).unwrap_or(usize::MAX);
        if len > self.words.capacity() {
            let capacity = len.saturating_add(len / 8);
            if !reserve(capacity.saturating_mul(size_of::<u64>())) {
                return false;
            }
            self.words.reserve_exact(capacity - self.words.len());
        }
        self.words.splice(..0, std::iter::repeat_n(0, (held.start - first_word) as usize));
        self.words.resize(len, 0);
        self.first_word = first_word;
        true
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use hexad_model::TermKind;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_has_exactly_the_ids_of_its_domain_that_were_last_added(
            rounds in vec(vec((0..2usize, 8..16u16, 0..60u64, any::<bool>(), any::<bool>()), 0..30), 1..5),
        ) {
            let domain = Domain { tag: TermKind::Iri as u64, buckets: ShardId { start: 10, end: 15 } };
            let (mut set, mut expected) = (MemberSet::new(domain), BTreeSet::new());
            for (round, has_room) in rounds.iter().map(|round| (round, round.first().is_some_and(|it| it.4))) {
                let changes =
                    round.iter().map(|&(kind, bucket, counter, adds, _)| (Id::stored(TermKind::ALL[kind], bucket, counter), adds));
                let (before, digest) = (expected.clone(), set.digest());
                if set.change(changes.clone(), |_| has_room) {
                    for (id, adds) in changes.filter(|(id, _)| domain.contains(*id)) {
                        if adds { expected.insert(id) } else { expected.remove(&id) };
                    }
                }
                prop_assert!(expected == before || set.digest() != digest);
                for id in (0..70).flat_map(|counter| (10..15).map(move |bucket| Id::stored(TermKind::Iri, bucket, counter))) {
                    prop_assert_eq!(set.probe().contains(id), expected.contains(&id));
                }
            }
        }
    }
}
