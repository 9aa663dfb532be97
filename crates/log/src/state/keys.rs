//! Keys with the commit that each made, forgotten oldest first.
//!
//! All but the newest are in sorted, immutable generations: 24 bytes a key, and shared between copies.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use hexad_model::Commit;
use serde::{Deserialize, Serialize};

const GENERATION_KEYS: usize = 2048;
const GENERATION_MS: u64 = 60_000;

/// 128 bits, without the padding of a `u128`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Key([u8; 16]);

impl Key {
    pub fn new(bits: u128) -> Self {
        Self(bits.to_le_bytes())
    }

    pub fn of_text(text: &str) -> Self {
        Self::new(xxhash_rust::xxh3::xxh3_128(text.as_bytes()))
    }
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Keys {
    sealed: VecDeque<Arc<Generation>>,
    open: BTreeMap<Key, Commit>,
    opened_ms: u64,
    newest_ms: u64,
    forgotten_through: Commit,
}

#[derive(Debug, Serialize, Deserialize)]
struct Generation {
    keys: Vec<(Key, Commit)>,
    newest_ms: u64,
}

impl Keys {
    pub fn get(&self, key: Key) -> Option<Commit> {
        self.open.get(&key).copied().or_else(|| {
            self.sealed.iter().find_map(|generation| {
                let found = generation.keys.binary_search_by_key(&key, |&(key, _)| key);
                found.ok().map(|position| generation.keys[position].1)
            })
        })
    }

    pub fn insert(&mut self, key: Key, commit: Commit, time_ms: u64) {
        if self.open.len() >= GENERATION_KEYS || time_ms >= self.opened_ms + GENERATION_MS {
            let keys: Vec<_> = std::mem::take(&mut self.open).into_iter().collect();
            if !keys.is_empty() {
                self.sealed.push_back(Arc::new(Generation { keys, newest_ms: self.newest_ms }));
            }
            self.opened_ms = time_ms;
        }
        self.open.insert(key, commit);
        self.newest_ms = time_ms;
    }

    /// Every key of a later commit is remembered.
    pub fn forgotten_through(&self) -> Commit {
        self.forgotten_through
    }

    pub fn forget_before(&mut self, time_ms: u64) {
        while self.sealed.front().is_some_and(|oldest| oldest.newest_ms < time_ms) {
            self.forget_oldest();
        }
    }

    pub fn keep_newest(&mut self, keys: usize) {
        while self.sealed.len() > keys / GENERATION_KEYS {
            self.forget_oldest();
        }
    }

    fn forget_oldest(&mut self) {
        let oldest = self.sealed.pop_front();
        let commits = oldest.iter().flat_map(|generation| &generation.keys).map(|&(_, commit)| commit);
        self.forgotten_through = commits.fold(self.forgotten_through, Commit::max);
    }

    /// The memory that is left after [`Keys::forget_before`].
    pub fn bytes_since(&self, time_ms: u64) -> usize {
        let kept = self.sealed.iter().filter(|generation| generation.newest_ms >= time_ms);
        let keys = kept.map(|generation| generation.keys.len()).sum::<usize>() + 2 * self.open.len();
        keys * size_of::<(Key, Commit)>()
    }
}
