//! The ids of terms that this node has met lately. Each is kept with the last erasure before it was found, and
//! holds until the next.

use hexad_model::{Commit, Id, Purge, TermRef, Vintage};
use hexad_runtime::{CacheShare, Memory, Pool, Reservation};
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use rustc_hash::FxBuildHasher;

/// Longer terms are prose, which is rarely written twice.
const TERM_BYTES_MAX: usize = 200;
/// What the cache and the allocator spend on an entry, beside its text.
const ENTRY_BYTES: usize = 96;
/// Enough locks for the writes that one node takes at once.
const SHARDS: usize = 8;

#[derive(Clone)]
struct Bytes;

impl Weighter<Box<str>, (Id, Commit)> for Bytes {
    fn weight(&self, term: &Box<str>, _: &(Id, Commit)) -> u64 {
        (term.len() + ENTRY_BYTES) as u64
    }
}

pub(super) struct TermCache {
    ids: Cache<Box<str>, (Id, Commit), Bytes, FxBuildHasher>,
    _memory: Reservation,
}

impl TermCache {
    pub fn new(memory: &Memory) -> Self {
        let bytes = CacheShare::TermIds.bytes_max(memory);
        let mut reservation = memory.empty(Pool::Cache);
        reservation.force_grow(bytes);
        let options = OptionsBuilder::new()
            .shards(SHARDS)
            .weight_capacity(bytes as u64)
            .estimated_items_capacity(bytes / (2 * ENTRY_BYTES))
            .build()
            .expect("both capacities are set");
        let ids = Cache::with_options(options, Bytes, FxBuildHasher, DefaultLifecycle::default());
        Self { ids, _memory: reservation }
    }

    pub fn get(&self, term: TermRef<'_>, erased_at: Commit) -> Option<Id> {
        let found = if term.encoded().len() > TERM_BYTES_MAX { None } else { self.ids.get(term.encoded()) };
        // A relay is told only this much of the purge.
        let purge = Purge { erased_at, ..Purge::default() };
        found.filter(|&(_, found_since)| !purge.outdates(Vintage::Ids(found_since))).map(|(id, _)| id)
    }

    pub fn clear(&self) {
        self.ids.clear();
    }

    pub fn insert(&self, term: TermRef<'_>, id: Id, erased_at: Commit) {
        if term.encoded().len() <= TERM_BYTES_MAX {
            self.ids.insert(term.encoded().into(), (id, erased_at));
        }
    }
}
