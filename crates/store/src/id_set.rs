//! Sets of ids for scans of a whole store, which are made a page at a time.

use std::collections::BTreeMap;

use hexad_model::Id;
use serde::{Deserialize, Serialize};

use crate::file::{id_of_term_key, term_key};

/// A sparse bitmap, in the dictionary's order. The terms that came with one load are neighbours there, so up to 64 of them
/// share a word.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdSet {
    /// None is zero.
    pub(crate) words: BTreeMap<u64, u64>,
}

/// Any replica can give the next one.
#[derive(Debug, Serialize, Deserialize)]
pub struct IdPage {
    pub ids: IdSet,
    /// Where the next page starts, unless this is the last. The first starts at zeros.
    pub next: Option<[u64; 3]>,
}

impl IdSet {
    /// The most that a word takes in memory.
    pub const WORD_BYTES: usize = 40;

    /// The number of the id's word, and its bit there.
    #[inline]
    pub(crate) fn place_of(id: Id) -> (u64, u64) {
        let key = term_key(id);
        (key / 64, 1 << (key % 64))
    }

    pub fn words(&self) -> usize {
        self.words.len()
    }

    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    pub fn contains(&self, id: Id) -> bool {
        let (word, bit) = Self::place_of(id);
        self.words.get(&word).is_some_and(|bits| bits & bit != 0)
    }

    pub fn iter(&self) -> impl Iterator<Item = Id> {
        self.words.iter().flat_map(|(&word, &bits)| {
            (0..64).filter(move |bit| bits >> bit & 1 == 1).map(move |bit| id_of_term_key(word * 64 + bit))
        })
    }

    pub fn insert(&mut self, id: Id) {
        let (word, bit) = Self::place_of(id);
        *self.words.entry(word).or_default() |= bit;
    }

    pub fn insert_all(&mut self, other: &Self) {
        other.words.iter().for_each(|(&word, bits)| *self.words.entry(word).or_default() |= bits);
    }

    pub fn remove_all(&mut self, other: &Self) {
        for (word, removed) in &other.words {
            if let Some(left @ 1..) = self.words.remove(word).map(|bits| bits & !removed) {
                self.words.insert(*word, left);
            }
        }
    }

    /// Keeps the first `words`. Returns the number of the next, if there was one.
    pub fn truncate(&mut self, words: usize) -> Option<u64> {
        let next = *self.words.keys().nth(words)?;
        self.words.split_off(&next);
        Some(next)
    }
}

impl FromIterator<Id> for IdSet {
    fn from_iter<I: IntoIterator<Item = Id>>(ids: I) -> Self {
        let mut set = Self::default();
        ids.into_iter().for_each(|id| set.insert(id));
        set
    }
}
