//! Asking the layers' Bloom filters which of a scan's keys they may have.

use std::cell::OnceCell;

use hexad_model::Id;
use smallvec::{SmallVec, smallvec};

use super::Request;
use crate::entry::key_of;
use crate::filter::{Filter, FilterKeys};

/// More keys than this are not put to the filter of a small layer. A search of it passes over many at a time, and is as cheap.
const PROBED_KEYS_MAX: usize = 256;
/// In a large run each key costs a block. More keys than this are mostly dense, and their copies would take megabytes.
const PROBED_KEYS_IN_LARGE_RUN_MAX: usize = 16 << 10;

/// The keys that one layer may have.
pub(super) enum Candidates {
    All,
    /// Some of the scan's keys, and their positions among those.
    Some {
        keys: Vec<[Id; 3]>,
        positions: Vec<u32>,
    },
}

impl Candidates {
    #[inline]
    pub fn keys<'a>(&'a self, request: &'a Request) -> &'a [[Id; 3]] {
        if let Self::Some { keys, .. } = self { keys } else { &request.keys }
    }

    pub fn size_bytes(&self) -> usize {
        let Self::Some { keys, positions } = self else { return 0 };
        size_of_val(&keys[..]) + size_of_val(&positions[..])
    }
}

/// A scan's keys, hashed once for all of its layers.
pub(super) struct Probe<'a> {
    request: &'a Request,
    of_all: Option<u64>,
    /// For each of the [`FilterKeys`]. Empty if the keys are too short for those.
    of_each: [OnceCell<SmallVec<[u64; 8]>>; 2],
}

impl<'a> Probe<'a> {
    /// Starts fetching what [`Probe::candidates`] will read first of each filter, so that the cache misses overlap.
    pub fn new<'f>(request: &'a Request, filters: impl Iterator<Item = &'f Filter>) -> Self {
        let of_all = Filter::hash_of_all(request.order, request.prefix_len, &request.keys);
        let probe = Self { request, of_all, of_each: Default::default() };
        for filter in filters {
            let of_each =
                if request.keys.len() <= PROBED_KEYS_MAX { probe.of_each(filter.keys()) } else { &[] };
            of_all.iter().chain(of_each.iter().take(8)).for_each(|hash| filter.prefetch(*hash));
        }
        probe
    }

    fn of_each(&self, held: FilterKeys) -> &[u64] {
        let Request { order, prefix_len, keys, .. } = self.request;
        self.of_each[held as usize].get_or_init(|| {
            keys.iter().map_while(|key| held.hash(*order, *prefix_len, &key_of(key))).collect()
        })
    }

    /// `None` if the layer with this filter has none of the keys.
    pub fn candidates(&self, filter: Option<&Filter>, is_large_run: bool) -> Option<Candidates> {
        let Some(filter) = filter else { return Some(Candidates::All) };
        if self.of_all.is_some_and(|hash| !filter.may_contain(hash)) {
            return None;
        }
        let keys = &self.request.keys;
        if keys.len() > if is_large_run { PROBED_KEYS_IN_LARGE_RUN_MAX } else { PROBED_KEYS_MAX } {
            return Some(Candidates::All);
        }
        let hashes = self.of_each(filter.keys());
        let mut passed: SmallVec<[u16; 64]> = smallvec![0; hashes.len()];
        let (passed, mut count) = (&mut passed[..], 0);
        for (position, hash) in hashes.iter().enumerate() {
            passed[count] = position as u16;
            count += usize::from(filter.may_contain(*hash));
        }
        if count == hashes.len() || count > PROBED_KEYS_MAX.max(hashes.len() / 2) {
            return Some(Candidates::All);
        }
        (count > 0).then(|| Candidates::Some {
            keys: passed[..count].iter().map(|position| keys[usize::from(*position)]).collect(),
            positions: passed[..count].iter().map(|position| u32::from(*position)).collect(),
        })
    }
}
