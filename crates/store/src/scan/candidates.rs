//! Asking the layers' Bloom filters which of a scan's keys they may have.

use hexad_model::Id;
use smallvec::SmallVec;

use super::Request;
use crate::entry::key_of;
use crate::filter::Filter;

/// More keys than this are not put to filters one by one. A search then passes over many at a time, and is as cheap.
const PROBED_KEYS_MAX: usize = 256;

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
}

/// A scan's keys, hashed once for all of its layers.
pub(super) struct Probe<'a> {
    keys: &'a [[Id; 3]],
    of_all: Option<u64>,
    /// Empty if the keys are too many, or too short for the ordering's filters.
    of_each: SmallVec<[u64; 8]>,
}

impl<'a> Probe<'a> {
    /// Starts fetching what [`Probe::candidates`] will read first of each filter, so that the cache misses overlap.
    pub fn new<'f>(request: &'a Request, filters: impl Iterator<Item = &'f Filter>) -> Self {
        let Request { order, prefix_len, keys, .. } = request;
        let of_all = Filter::hash_of_all(*order, *prefix_len, keys);
        let probed = if keys.len() <= PROBED_KEYS_MAX { &keys[..] } else { &[] };
        let of_each: SmallVec<_> =
            probed.iter().map_while(|key| Filter::hash(*order, *prefix_len, &key_of(key))).collect();
        for filter in filters {
            of_all
                .iter()
                .chain(of_each.iter().take(of_each.inline_size()))
                .for_each(|hash| filter.prefetch(*hash));
        }
        Self { keys, of_all, of_each }
    }

    /// `None` if the layer with this filter has none of the keys.
    pub fn candidates(&self, filter: Option<&Filter>) -> Option<Candidates> {
        let Some(filter) = filter else { return Some(Candidates::All) };
        if self.of_all.is_some_and(|hash| !filter.may_contain(hash)) {
            return None;
        }
        let (mut passed, mut count) = ([0u8; PROBED_KEYS_MAX], 0);
        for (position, hash) in self.of_each.iter().enumerate() {
            passed[count] = position as u8;
            count += usize::from(filter.may_contain(*hash));
        }
        if count == self.of_each.len() {
            return Some(Candidates::All);
        }
        (count > 0).then(|| Candidates::Some {
            keys: passed[..count].iter().map(|position| self.keys[usize::from(*position)]).collect(),
            positions: passed[..count].iter().map(|position| u32::from(*position)).collect(),
        })
    }
}
