//! Bloom filters over the keys of a young run or a memtable, so that a scan can skip it, or search it for fewer keys.
//!
//! All bits of a key are in one word (a *register-blocked* filter; Lang and others, 2019), so a test is one read.
//! Filters are kept in memory only. Those of loads, and of runs from before the node started, are [made afterwards](crate::refilter).

use hexad_model::{Id, Order};
use hexad_runtime::prefetch;

use crate::entry::{Entry, Key, gallop, key_of};

/// At least; sizes are powers of two. With four bits set for each key, 3% of the absent keys pass at most.
const BITS_PER_KEY: usize = 8;
const ADDED_AT_ONCE: usize = 64;

/// The prefix lengths that an ordering's filter holds. A scan uses the longest that its keys cover.
///
/// In POS a class has new members in every layer, so whole triples are
/// held too, for patterns such as `?x a :Class` that only test. SOP and OSP are seldom read, and have no filter.
fn prefix_lens(order: Order) -> &'static [usize] {
    match order {
        Order::Pso => &[2],
        Order::Pos => &[3, 2],
        Order::Spo | Order::Ops => &[1],
        Order::Sop | Order::Osp => &[],
    }
}

/// Whether an ordering's filter also holds its predicates, which are too few to count towards its size.
fn has_predicates(order: Order) -> bool {
    matches!(order, Order::Pso | Order::Pos)
}

/// What a filter holds of each entry.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FilterKeys {
    /// Those of [`prefix_lens`].
    Prefixes,
    /// Only in PSO. A load mostly brings all that is known of a subject, so this rules out as much with a tenth of the memory.
    Subjects,
}

impl FilterKeys {
    /// What to ask such a filter for a scan's key. `None` if the key is too short.
    #[inline]
    pub fn hash(self, order: Order, prefix_len: usize, key: &Key) -> Option<u64> {
        match self {
            Self::Prefixes => {
                prefix_lens(order).iter().find(|len| **len <= prefix_len).map(|len| hash_prefix(key, *len))
            }
            Self::Subjects => (prefix_len >= 2).then(|| hash_second(key)),
        }
    }
}

#[derive(Clone)]
pub(crate) struct Filter {
    words: Box<[u64]>,
    keys: FilterKeys,
}

impl Filter {
    /// The size of a filter for `entries` entries, among which are `firsts` distinct values of the first column
    /// and `pairs` of the first two.
    pub fn bytes_for(order: Order, [firsts, pairs, entries]: [usize; 3]) -> usize {
        let keys: usize = prefix_lens(order).iter().map(|len| [firsts, pairs, entries][len - 1]).sum();
        if keys == 0 { 0 } else { (keys * BITS_PER_KEY).div_ceil(64).next_power_of_two() * size_of::<u64>() }
    }

    /// A filter of `bytes`, as [`Filter::bytes_for`] gives them, that holds nothing yet.
    pub fn new(bytes: usize) -> Self {
        Self::for_keys(FilterKeys::Prefixes, bytes)
    }

    pub fn for_keys(keys: FilterKeys, bytes: usize) -> Self {
        Self { words: vec![0; bytes / size_of::<u64>()].into(), keys }
    }

    #[inline]
    pub fn keys(&self) -> FilterKeys {
        self.keys
    }

    /// A filter of sorted `entries`, with the room that so many could need at most.
    pub fn of(order: Order, entries: &[Entry]) -> Self {
        let mut filter = Self::new(Self::bytes_for(order, [entries.len(); 3]));
        filter.add(order, entries);
        filter
    }

    pub fn size_bytes(&self) -> usize {
        size_of_val(&*self.words)
    }

    /// Adds the keys of sorted `entries`.
    pub fn add(&mut self, order: Order, entries: &[Entry]) {
        if has_predicates(order) {
            let mut rest = entries;
            while let Some(first) = rest.first() {
                self.insert(hash_prefix(&first.key(), 1));
                rest = &rest[gallop(rest, |entry| entry.columns[0] == first.columns[0])..];
            }
        }
        for entries in entries.chunks(ADDED_AT_ONCE) {
            for len in prefix_lens(order) {
                match (self.keys, len) {
                    (FilterKeys::Subjects, _) => self.add_hashes(entries, hash_second),
                    (_, 1) => self.add_hashes(entries, |key| hash_prefix(key, 1)),
                    (_, 2) => self.add_hashes(entries, |key| hash_prefix(key, 2)),
                    _ => self.add_hashes(entries, |key| hash_prefix(key, 3)),
                }
            }
        }
    }

    /// Repeats are dropped first, without a branch. Setting the same word again at once would stall the processor.
    fn add_hashes(&mut self, entries: &[Entry], hash_of: impl Fn(&Key) -> u64) {
        let (mut hashes, mut count, mut previous) = ([0; ADDED_AT_ONCE], 0, None);
        for hash in entries.iter().map(|entry| hash_of(&entry.key())) {
            hashes[count] = hash;
            count += usize::from(previous.replace(hash) != Some(hash));
        }
        hashes[..count].iter().for_each(|hash| self.prefetch(*hash));
        hashes[..count].iter().for_each(|hash| self.insert(*hash));
    }

    #[inline]
    fn insert(&mut self, hash: u64) {
        self.words[self.word_of(hash)] |= bits_of(hash);
    }

    /// What to ask a filter to learn whether it may have any of the sorted `keys`, if they share their predicate.
    #[inline]
    pub fn hash_of_all(order: Order, prefix_len: usize, keys: &[[Id; 3]]) -> Option<u64> {
        let (first, last) = keys.first().zip(keys.last())?;
        (has_predicates(order) && prefix_len > 0 && first[0] == last[0])
            .then(|| hash_prefix(&key_of(first), 1))
    }

    #[inline]
    pub fn prefetch(&self, hash: u64) {
        prefetch(self.words.as_ptr().wrapping_add(self.word_of(hash)), 1);
    }

    /// False only if no entry has the key.
    #[inline]
    pub fn may_contain(&self, hash: u64) -> bool {
        self.words.get(self.word_of(hash)).is_some_and(|word| word & bits_of(hash) == bits_of(hash))
    }

    #[inline]
    fn word_of(&self, hash: u64) -> usize {
        ((u128::from(hash) * self.words.len() as u128) >> 64) as usize
    }
}

#[inline]
fn bits_of(hash: u64) -> u64 {
    (0..4).fold(0, |bits, index| bits | 1 << (hash >> (6 * index) & 63))
}

#[inline]
fn hash_second(key: &Key) -> u64 {
    hash_prefix(&[0, key[1], 0], 2)
}

/// Multiplies each column in, and folds the high half of the product onto the low half.
#[inline]
fn hash_prefix(key: &Key, len: usize) -> u64 {
    let mix = |hash: u64, column: u64| {
        let product = u128::from(hash ^ column) * 0x9E37_79B9_7F4A_7C15;
        product as u64 ^ (product >> 64) as u64
    };
    let first = mix(0x2D35_8DCC_AA6C_78A5, key[0]);
    match len {
        1 => first,
        2 => mix(first, key[1]),
        _ => mix(mix(first, key[1]), key[2]),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_key_that_was_added_passes_and_few_others_do() {
        let key = |number: u64| [1 << 60 | 7, 1 << 60 | number, 5];
        let entries: Vec<Entry> = (0..10_000)
            .map(|number| key(2 * number))
            .map(|[a, b, c]| Entry::new([a, b, c, 0], 1, true))
            .collect();
        let filter = Filter::of(Order::Pso, &entries);
        let passes = |number| filter.may_contain(filter.keys().hash(Order::Pso, 2, &key(number)).unwrap());
        assert!((0..10_000).all(|number| passes(2 * number)));
        assert!((0..10_000).filter(|number| passes(2 * number + 1)).count() < 400);
    }
}
