//! The keys of the latest commits, by which one that is sent again is known.
//!
//! All but the newest are in sorted, immutable generations: 32 bytes a key, and shared between copies.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use hexad_model::Commit;
use hexad_stored::rows;
use serde::{Deserialize, Serialize};

/// A generation is sealed when it is this large, or this old.
pub(super) const GENERATION_KEYS: usize = 4096;
const GENERATION_MS: u64 = 60_000;

pub(super) const SEALED_KEY_BYTES: usize = size_of::<(Key, KeyUse)>();
/// The nodes of a B-tree may be half empty.
pub(super) const OPEN_KEY_BYTES: usize = 2 * SEALED_KEY_BYTES;

/// 128 bits, without the padding of a `u128`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Key([u8; 16]);

impl Key {
    pub fn new(bits: u128) -> Self {
        Self(bits.to_le_bytes())
    }

    pub fn of_bytes(bytes: &[u8]) -> Self {
        Self::new(xxhash_rust::xxh3::xxh3_128(bytes))
    }

    pub fn bits(self) -> u128 {
        u128::from_le_bytes(self.0)
    }

    pub fn short_hash(self) -> u64 {
        self.bits() as u64
    }
}

/// The first use of a key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeyUse {
    pub commit: Commit,
    /// The hash of the request that made the commit. For the name of an append, it says whether that was withdrawn.
    pub fingerprint: u64,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct RecentKeys {
    sealed: VecDeque<Arc<Generation>>,
    #[serde(with = "rows")]
    open: BTreeMap<Key, KeyUse>,
    opened_ms: u64,
    newest_ms: u64,
    forgotten_through: Commit,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Generation {
    /// Sorted.
    #[serde(with = "rows")]
    pub keys: Vec<(Key, KeyUse)>,
    /// The last of their commits, and its time.
    pub last: Commit,
    pub newest_ms: u64,
}

impl Generation {
    pub fn get(&self, key: Key) -> Option<KeyUse> {
        let position = self.keys.binary_search_by_key(&key, |&(key, _)| key).ok()?;
        Some(self.keys[position].1)
    }
}

impl RecentKeys {
    pub fn is_unused(&self) -> bool {
        self.open.is_empty()
    }

    /// What was last inserted for `key`.
    pub fn get(&self, key: Key) -> Option<KeyUse> {
        self.open
            .get(&key)
            .copied()
            .or_else(|| self.sealed.iter().rev().find_map(|generation| generation.get(key)))
    }

    /// The last commit that may have inserted `key`, unless that surely was before `time_ms`.
    pub fn may_have_since(&self, key: Key, time_ms: u64) -> Option<Commit> {
        let has_overflowed =
            self.forgotten_through > 0 && self.sealed.front().is_some_and(|it| it.newest_ms >= time_ms);
        let mut sealed = self.sealed.iter().rev().filter(|it| it.newest_ms >= time_ms);
        let open = self.open.get(&key).copied().filter(|_| self.newest_ms >= time_ms);
        let found = open.or_else(|| sealed.find_map(|generation| generation.get(key)));
        found.map(|it| it.commit).or(has_overflowed.then_some(self.forgotten_through))
    }

    /// Gives the generation before `key`, if it is the first of a new one.
    pub fn insert(&mut self, key: Key, first_use: KeyUse, time_ms: u64) -> Option<Arc<Generation>> {
        let mut sealed = None;
        if self.open.len() >= GENERATION_KEYS || time_ms >= self.opened_ms + GENERATION_MS {
            let keys: Vec<_> = std::mem::take(&mut self.open).into_iter().collect();
            let last = keys.iter().map(|(_, first_use)| first_use.commit).max();
            sealed = last.map(|last| Arc::new(Generation { keys, last, newest_ms: self.newest_ms }));
            self.sealed.extend(sealed.clone());
            self.opened_ms = time_ms;
        }
        self.open.insert(key, first_use);
        self.newest_ms = time_ms;
        sealed
    }

    /// Dates the keys that are in no generation yet to the time 0. A sealed generation stays until later ones replace it.
    pub fn restart_time(&mut self) {
        (self.opened_ms, self.newest_ms) = (0, 0);
    }

    /// The keys that are in no generation yet.
    pub fn open_keys(&self) -> impl Iterator<Item = (Key, KeyUse)> {
        self.open.iter().map(|(&key, &first_use)| (key, first_use))
    }

    /// The keys that may have been inserted since `time_ms`.
    pub fn keys_since(&self, time_ms: u64) -> impl Iterator<Item = Key> {
        let sealed = self.sealed.iter().filter(move |it| it.newest_ms >= time_ms).flat_map(|it| &it.keys);
        let open = self.open.keys().filter(move |_| self.newest_ms >= time_ms);
        sealed.map(|(key, _)| key).chain(open).copied()
    }

    /// The time of the last key, unless it is in a generation.
    pub fn open_newest_ms(&self) -> Option<u64> {
        (!self.open.is_empty()).then_some(self.newest_ms)
    }

    /// Every key of a later commit is remembered.
    pub fn forgotten_through(&self) -> Commit {
        self.forgotten_through
    }

    /// No key of a later commit is in a generation yet.
    pub fn sealed_through(&self) -> Commit {
        self.sealed.back().map_or(self.forgotten_through, |newest| newest.last)
    }

    /// Forgets all but the newest `generations`, and any whose keys are all from before `time_ms`.
    pub fn keep(&mut self, generations: usize, time_ms: u64) {
        while let Some(oldest) = self.sealed.front()
            && (self.sealed.len() > generations || oldest.newest_ms < time_ms)
        {
            self.forgotten_through = oldest.last;
            self.sealed.pop_front();
        }
    }

    pub fn size_bytes(&self) -> usize {
        let sealed: usize = self.sealed.iter().map(|generation| generation.keys.len()).sum();
        sealed * SEALED_KEY_BYTES + self.open.len() * OPEN_KEY_BYTES
    }
}
