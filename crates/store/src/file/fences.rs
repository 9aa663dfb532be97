//! Finding a key's block among the up to 128 of an index page, with two waits for memory.
//!
//! The page's header has one column of every eighth block's last key. That names eight neighbours, which are then compared
//! without a branch. A guess by interpolation needs no header, but ids and terms come in clumps, and each step of the search
//! that corrects it is another wait.

use crate::entry::{Key, gallop, precedes};

/// The blocks between two fences.
pub(super) const WINDOW: usize = 8;
const FENCES: usize = 15;

pub(super) struct Fences {
    /// Where the page's first block ends.
    first: Key,
    /// The first column in which its blocks' last keys differ.
    column: usize,
    values: [u64; FENCES],
}

impl Fences {
    pub fn new(lasts: &[Key]) -> Self {
        let [first, last] = [lasts.first(), lasts.last()].map(|key| key.copied().unwrap_or_default());
        let column = (0..3).find(|column| first[*column] != last[*column]).unwrap_or(0);
        let value = |fence: usize| lasts.get((fence + 1) * WINDOW - 1).map_or(u64::MAX, |key| key[column]);
        Self { first, column, values: std::array::from_fn(value) }
    }

    /// How many of the page's blocks surely end before `key`, which is not after its last.
    #[inline(always)]
    pub fn skipped(&self, key: &Key) -> usize {
        let value = key[self.column];
        let passed: usize = self.values.iter().map(|fence| usize::from(*fence < value)).sum();
        // A lower key may differ in an earlier column.
        if precedes(&self.first, key) { passed * WINDOW } else { 0 }
    }
}

/// How many of `lasts` are before `key`. It is fastest if fewer than a window are.
#[inline(always)]
pub(super) fn count_before(lasts: &[Key], key: &Key) -> usize {
    let is_before = |last: &Key| precedes(last, key);
    match lasts.first_chunk::<WINDOW>() {
        Some(window) if !is_before(&window[WINDOW - 1]) => {
            let count = 4 * usize::from(is_before(&window[3]));
            let count = count + 2 * usize::from(is_before(&window[count + 1]));
            count + usize::from(is_before(&window[count]))
        }
        _ => gallop(lasts, is_before),
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn it_finds_what_a_binary_search_does(
        mut lasts in proptest::collection::vec([1..3u64, 0..40, 0..3], 1..200),
        key in [0..3u64, 0..40, 0..3],
        has_one_first: bool,
    ) {
        lasts.iter_mut().filter(|_| has_one_first).for_each(|last| last[0] = 2);
        lasts.sort_unstable();
        let key = key.min(lasts[lasts.len() - 1]);
        let skipped = Fences::new(&lasts).skipped(&key);
        assert_eq!(skipped + count_before(&lasts[skipped..], &key), lasts.partition_point(|last| *last < key));
    }
}
