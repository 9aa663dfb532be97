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

    /// The columns, in a form that compares as they do but faster.
    #[inline(always)]
    pub fn quad(&self) -> (u128, u128) {
        let [a, b, c, d] = self.columns;
        (pair(a, b), pair(c, d))
    }

    /// Whether its quad sorts before the other's. This has no branch.
    #[inline(always)]
    pub fn precedes(&self, other: &Self) -> bool {
        let (ours, theirs) = (self.quad(), other.quad());
        (ours.0 < theirs.0) | ((ours.0 == theirs.0) & (ours.1 < theirs.1))
    }

    #[inline(always)]
    pub fn is_of_same_quad(&self, other: &Self) -> bool {
        (0..4).fold(0, |bits, column| bits | (self.columns[column] ^ other.columns[column])) == 0
    }

    /// Index order: by columns, and the newest version of a quad first.
    #[inline]
    pub fn order(&self, other: &Self) -> Ordering {
        (self.quad(), other.stamp).cmp(&(other.quad(), self.stamp))
    }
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
