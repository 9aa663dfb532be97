//! The node's cache of the text of stored ids.
//!
//! It serves both roles of a node. Whoever needs text looks here before asking the shard that owns the id, which saves a
//! message. That shard looks here before reading its dictionary, which saves a seek and decoding a block.
//!
//! An entry is never stale. It comes from a dictionary, which holds only committed terms, and those keep their ids for a
//! whole epoch. A recovery reuses ids, but it, its undoing and a new cluster to restore into are each of another epoch, and a
//! process [stays in one](hexad_runtime::Network::set_epoch) and hears from no other. A temporary id means something else in
//! each attempt, so none is kept.
//!
//! It is for terms that are wanted a few at a time. Many of one shard bypass it, so a large answer cannot flush it. Of a
//! few from each of many shards only a sample is offered, and a new entry stays in a small queue until it is used again.

use std::sync::Arc;

use hexad_model::{Id, Result, TermList, TermRef};
use hexad_runtime::{CacheShare, Memory, Pool, Reservation};
use hexad_store::Snapshot;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use rustc_hash::FxBuildHasher;

/// A longer term would displace many, and takes longer to copy than to find.
const TERM_BYTES_MAX: usize = 512;
/// What the cache and the allocator spend on an entry, beside its text.
const ENTRY_BYTES: usize = 112;
/// Fixed, so that a simulation evicts the same entries on every machine.
const LOCKS: usize = 16;
/// More terms of one shard share a message and the dictionary's blocks, and then cost less than hits here, each of which waits
/// for memory several times (journal/cache-of-text.md).
const TERMS_PER_SHARD_MAX: usize = 64;
/// Of the terms that are read together, about this many are offered.
const OFFERED_TERMS_MAX: usize = 256;
/// A search gives up after this many misses, and each hit allows it some more.
const FREE_MISSES: usize = 256;
const MISSES_PER_HIT: usize = 8;

#[derive(Clone)]
struct EntryBytes;

impl Weighter<Id, Arc<str>> for EntryBytes {
    fn weight(&self, _: &Id, text: &Arc<str>) -> u64 {
        (text.len() + ENTRY_BYTES) as u64
    }
}

pub(crate) struct TextCache {
    texts: Cache<Id, Arc<str>, EntryBytes, FxBuildHasher>,
    _reservation: Reservation,
}

impl TextCache {
    pub fn new(memory: &Memory) -> Self {
        let (bytes, mut reservation) = (CacheShare::Texts.bytes_max(memory), memory.empty(Pool::Cache));
        reservation.force_grow(bytes);
        let options = OptionsBuilder::new()
            .shards(LOCKS)
            .weight_capacity(bytes as u64)
            .estimated_items_capacity(bytes / (2 * ENTRY_BYTES))
            .build()
            .expect("both capacities are set");
        let texts = Cache::with_options(options, EntryBytes, FxBuildHasher, DefaultLifecycle::default());
        Self { texts, _reservation: reservation }
    }

    /// Offers the `terms` of `ids`, which are of one shard, and among `read_together` that one step has read.
    pub fn remember(&self, ids: &[Id], terms: &TermList, read_together: usize) {
        assert_eq!(ids.len(), terms.len(), "each id has its term");
        if ids.len() > TERMS_PER_SHARD_MAX {
            return;
        }
        let stride = read_together.div_ceil(OFFERED_TERMS_MAX).max(1);
        for (position, &id) in ids.iter().enumerate().step_by(stride) {
            let text = terms.get(position).encoded();
            if id.is_stored() && text.len() <= TERM_BYTES_MAX {
                self.texts.insert(id, text.into());
            }
        }
    }

    pub fn clear(&self) {
        self.texts.clear();
    }

    /// For so many `ids`, which are spread over so many `shards`.
    pub fn search(&self, ids: usize, shards: usize) -> Search<'_> {
        Search { cache: self, misses_left: if ids <= shards * TERMS_PER_SHARD_MAX { FREE_MISSES } else { 0 } }
    }

    /// As [`Snapshot::terms_within`], which is asked only for the terms that are not here.
    pub fn read_through(
        &self,
        snapshot: &Snapshot,
        ids: &[Id],
        max_bytes: usize,
        out: &mut TermList,
    ) -> Result<bool> {
        if ids.len() > TERMS_PER_SHARD_MAX {
            return snapshot.terms_within(ids, max_bytes, out);
        }
        let (mut search, mut cached, mut missing) =
            (self.search(ids.len(), 1), TermList::default(), Vec::new());
        for &id in ids {
            if !search.append(id, &mut cached) {
                missing.reserve_exact(ids.len() - cached.len() - missing.len());
                missing.push((id, cached.len()));
            }
            if cached.size_bytes() > max_bytes {
                return Ok(false);
            }
        }
        if missing.is_empty() {
            out.append(cached);
            return Ok(true);
        }
        let (missing_ids, mut read) =
            (Vec::from_iter(missing.iter().map(|(id, _)| *id)), TermList::default());
        if !snapshot.terms_within(&missing_ids, max_bytes - cached.size_bytes(), &mut read)? {
            return Ok(false);
        }
        self.remember(&missing_ids, &read, ids.len());
        if cached.is_empty() {
            out.append(read);
            return Ok(true);
        }
        out.reserve(ids.len(), cached.size_bytes() + read.size_bytes());
        let mut copied = 0;
        for ((_, cached_before), term) in missing.into_iter().zip(read.iter()) {
            (std::mem::replace(&mut copied, cached_before)..cached_before)
                .for_each(|it| out.push(cached.get(it)));
            out.push(term);
        }
        (copied..cached.len()).for_each(|it| out.push(cached.get(it)));
        Ok(true)
    }
}

/// Looks up many ids, for as long as enough of them are found.
pub(crate) struct Search<'a> {
    cache: &'a TextCache,
    misses_left: usize,
}

impl Search<'_> {
    /// Appends the id's term, if it finds that.
    #[inline]
    pub fn append(&mut self, id: Id, terms: &mut TermList) -> bool {
        if self.misses_left == 0 {
            return false;
        }
        let Some(text) = self.cache.texts.get(&id) else {
            self.misses_left -= 1;
            return false;
        };
        self.misses_left += MISSES_PER_HIT;
        if terms.is_empty() {
            // Room for a short answer, which would otherwise be copied half a dozen times as it grows.
            terms.reserve(64, 4 * TERM_BYTES_MAX);
        }
        terms.push(TermRef::from_encoded(&text));
        true
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use hexad_model::{Term, TermKind};

    use super::*;

    fn stored(numbers: Range<u64>) -> Vec<Id> {
        numbers.map(|number| Id::from_parts(TermKind::Iri as u64, number)).collect()
    }

    fn terms_of(ids: &[Id]) -> TermList {
        let mut terms = TermList::default();
        ids.iter().for_each(|id| terms.push(Term::iri(&format!("urn:{}", id.0)).as_ref()));
        terms
    }

    fn found(cache: &TextCache, ids: &[Id]) -> TermList {
        let (mut search, mut terms) = (cache.search(ids.len(), 1), TermList::default());
        ids.iter().for_each(|&id| _ = search.append(id, &mut terms));
        terms
    }

    #[test]
    fn it_keeps_stored_ids_and_never_a_temporary_one() {
        let (cache, mut ids) = (TextCache::new(&Memory::new(128 << 20)), stored(0..3));
        ids.push(Id::temporary(TermKind::Iri, 0, 0));
        cache.remember(&ids, &terms_of(&ids), ids.len());
        assert_eq!(found(&cache, &ids), terms_of(&ids[..3]));
    }

    #[test]
    fn a_large_answer_neither_flushes_nor_overfills_it() {
        let memory = Memory::new(128 << 20);
        let (cache, hot) = (TextCache::new(&memory), stored(0..60));
        cache.remember(&hot, &terms_of(&hot), hot.len());
        assert_eq!(found(&cache, &hot).len(), hot.len());
        for ids in stored(1_000..200_000).chunks(TERMS_PER_SHARD_MAX) {
            cache.remember(ids, &terms_of(ids), ids.len());
        }
        assert_eq!(found(&cache, &hot), terms_of(&hot));
        assert!(cache.texts.weight() <= memory.used(Pool::Cache) as u64);
    }
}
