//! The text that a long answer has fetched for its earlier pieces.
//!
//! Five million edges may lead to a hundred thousand things, and each piece of the answer names a third of those. Finding a
//! term here costs a fraction of what its shard's dictionary and the network do (journal/late-pages.md). It keeps the terms
//! that come first, among which the frequent ones are, and rests while it is of no use.

use std::ops::Range;

use hexad_model::{Id, TermList, TermRef};
use hexad_runtime::prefetch;
use rustc_hash::FxHashMap;

use crate::budget::Grant;

/// With the table.
const BYTES_MAX: usize = 48 << 20;
/// An entry of a table that is doubling.
const ENTRY_BYTES: usize = 60;
/// Once it has this many terms, or is full, a fetch must find a term here for every few that it asks the shards for.
const TRIAL_TERMS: usize = 96 << 10;
const FETCHED_PER_FOUND_MAX: usize = 8;
/// Otherwise it is emptied, and stays so for this many fetches.
const REST_FETCHES: usize = 48;
const LOOK_AHEAD_TERMS: usize = 16;

pub(crate) struct RecurringText {
    places: FxHashMap<Id, Range<u32>>,
    text: String,
    resting_fetches: usize,
    grant: Grant,
}

impl RecurringText {
    pub fn new(grant: Grant) -> Self {
        Self { places: FxHashMap::default(), text: String::new(), resting_fetches: 0, grant }
    }

    /// Appends the terms that it has, until `list` has `max_bytes`. Gives each id's position there.
    pub fn append(&self, ids: &[Id], max_bytes: usize, list: &mut TermList) -> Vec<Option<u32>> {
        // In two passes, so that the cache misses of each overlap.
        let places = Vec::from_iter(ids.iter().map(|id| self.places.get(id).cloned().unwrap_or_default()));
        list.reserve(ids.len(), places.iter().map(Range::len).sum::<usize>().min(max_bytes));
        let append = |(index, place): (usize, &Range<u32>)| {
            if let Some(ahead) = places.get(index + LOOK_AHEAD_TERMS) {
                prefetch(self.text.as_ptr().wrapping_add(ahead.start as usize), 64);
            }
            (!place.is_empty() && list.size_bytes() + place.len() <= max_bytes).then(|| {
                list.push(TermRef::from_encoded(&self.text[place.start as usize..place.end as usize]));
                list.len() as u32 - 1
            })
        };
        places.iter().enumerate().map(append).collect()
    }

    /// `list` has all the terms of one fetch, and `fetched` the positions of those that the shards were asked for.
    pub fn offer(&mut self, fetched: &[(Id, u32)], list: &TermList) {
        if self.resting_fetches > 0 {
            self.resting_fetches -= 1;
            return;
        }
        let terms = || {
            let stored = fetched.iter().filter(|(id, _)| id.is_stored());
            stored.map(|&(id, position)| (id, list.get(position as usize).encoded()))
        };
        let (held_bytes, text_bytes) = (self.size_bytes(), terms().map(|(_, text)| text.len()).sum());
        let bytes = held_bytes + text_bytes + fetched.len() * ENTRY_BYTES;
        let has_room = bytes <= BYTES_MAX && self.try_reserve_amply(bytes);
        let is_useless = (self.places.len() >= TRIAL_TERMS || !has_room)
            && fetched.len() > FETCHED_PER_FOUND_MAX * (list.len() - fetched.len());
        if is_useless || !(has_room || self.try_reserve_amply(held_bytes)) {
            (self.places, self.text) = Default::default();
            self.grant.try_reserve_spillable(0);
            self.resting_fetches = REST_FETCHES;
        } else if has_room {
            self.text.reserve_exact(text_bytes);
            self.places.reserve(fetched.len());
            for (id, text) in terms() {
                self.places.entry(id).or_insert_with(|| {
                    self.text.push_str(text);
                    (self.text.len() - text.len()) as u32..self.text.len() as u32
                });
            }
        }
    }

    fn size_bytes(&self) -> usize {
        self.text.capacity() + self.places.len() * ENTRY_BYTES
    }

    /// It only saves time, so it holds memory only while as much again is free.
    fn try_reserve_amply(&mut self, bytes: usize) -> bool {
        self.grant.try_reserve_spillable(2 * bytes) && self.grant.try_reserve_spillable(bytes)
    }
}
