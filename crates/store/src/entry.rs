//! The unit of every index: a quad in one ordering, with the commit that inserted or deleted it.

use std::cmp::Ordering;

use hexad_model::{Commit, Id};

/// The first three columns of an ordering. A shorter prefix is padded with zeros, which sort first.
pub(crate) type Key = [u64; 3];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Entry {
    /// In the index's ordering, with the graph last.
    pub columns: [u64; 4],
    /// The commit, above one bit that is set for an insert. So the greatest stamp wins, even within a commit.
    pub stamp: u64,
}

impl Entry {
    #[inline]
    pub fn new(columns: [u64; 4], commit: Commit, is_insert: bool) -> Self {
        Self { columns, stamp: commit << 1 | u64::from(is_insert) }
    }

    #[inline]
    pub fn commit(&self) -> Commit {
        self.stamp >> 1
    }

    #[inline]
    pub fn is_insert(&self) -> bool {
        self.stamp & 1 == 1
    }

    #[inline]
    pub fn key(&self) -> Key {
        [self.columns[0], self.columns[1], self.columns[2]]
    }

    #[inline]
    pub fn graph(&self) -> Id {
        Id(self.columns[3])
    }

    /// Whether it is less by [`Entry::order`]. This is one long subtraction, and has no branch.
    #[inline(always)]
    pub fn is_before(&self, other: &Self) -> bool {
        let borrows = |column: usize, borrow| borrows(self.columns[column], other.columns[column], borrow);
        borrows(0, borrows(1, borrows(2, borrows(3, u8::from(other.stamp < self.stamp))))) != 0
    }

    #[inline(always)]
    pub fn is_of_same_quad(&self, other: &Self) -> bool {
        (0..4).fold(0, |bits, column| bits | (self.columns[column] ^ other.columns[column])) == 0
    }

    /// Index order: by columns, and the newest version of a quad first.
    #[inline]
    pub fn order(&self, other: &Self) -> Ordering {
        if self.is_before(other) {
            Ordering::Less
        } else if self == other {
            Ordering::Equal
        } else {
            Ordering::Greater
        }
    }
}

/// `a < b`, as one long subtraction.
#[inline(always)]
pub(crate) fn is_less<const N: usize>(a: &[u64; N], b: &[u64; N]) -> bool {
    (0..N).rev().fold(0, |borrow, word| borrows(a[word], b[word], borrow)) != 0
}

/// 1 if `a - b - borrow` is negative. For x86-64, the compiler does not make one instruction of the portable form, which
/// takes half as long again (journal/write-costs.md).
#[inline(always)]
fn borrows(a: u64, b: u64, borrow: u8) -> u8 {
    #[cfg(target_arch = "x86_64")]
    return std::arch::x86_64::_subborrow_u64(borrow, a, b, &mut 0);
    #[cfg(not(target_arch = "x86_64"))]
    return a.borrowing_sub(b, borrow != 0).1.into();
}

#[inline(always)]
fn pair(high: u64, low: u64) -> u128 {
    u128::from(high) << 64 | u128::from(low)
}

/// `a < b`, which for arrays is a call and a loop. This has no branch.
#[inline(always)]
pub(crate) fn precedes(a: &Key, b: &Key) -> bool {
    let (a_pair, b_pair) = (pair(a[0], a[1]), pair(b[0], b[1]));
    (a_pair < b_pair) | ((a_pair == b_pair) & (a[2] < b[2]))
}

#[inline]
pub(crate) fn key_of(ids: &[Id; 3]) -> Key {
    [ids[0].0, ids[1].0, ids[2].0]
}

#[inline]
pub(crate) fn share_prefix(a: &Key, b: &Key, len: usize) -> bool {
    (len < 1 || a[0] == b[0]) && (len < 2 || a[1] == b[1]) && (len < 3 || a[2] == b[2])
}

/// Like `partition_point`, but in time logarithmic in the answer rather than in the length.
#[inline]
pub(crate) fn gallop<T>(items: &[T], is_before: impl Fn(&T) -> bool) -> usize {
    let (mut low, mut step) = (0, 1);
    while low + step <= items.len() && is_before(&items[low + step - 1]) {
        low += step;
        step *= 2;
    }
    let high = items.len().min(low + step - 1);
    low + items[low..high].partition_point(is_before)
}

#[test]
fn entries_sort_by_their_columns_and_then_newest_first() {
    let entry = |number: usize| {
        let digit = |place| [0, 1, u64::MAX][number / 3usize.pow(place) % 3];
        Entry { columns: [0, 1, 2, 3].map(digit), stamp: digit(4) }
    };
    for (a, b) in (0..243).flat_map(|a| (0..243).map(move |b| (entry(a), entry(b)))) {
        assert_eq!(a.order(&b), (a.columns, b.stamp).cmp(&(b.columns, a.stamp)), "{a:?} {b:?}");
    }
}
