//! Finds a load's hubs from its own counts, in bounded memory.
//!
//! This is lossy counting (Manku and Motwani, 2002): objects that are rare in a chunk are not counted at all,
//! and the rarest are forgotten when the table fills. A count can only be too low, and a hub that is missed
//! costs balance, never an answer.

use std::cmp::Reverse;

use hexad_model::{Term, TermRef};
use rustc_hash::FxHashMap;

/// An object is a hub if one quad in this many has it. This is also the most hubs that a load declares.
pub(crate) const HUB_ONE_IN: u64 = 4096;
/// Fewer entries than this burden no shard.
const HUB_QUADS_MIN: u64 = 2048;
/// One task takes tens of milliseconds to read and ship so many entries, however small a share of the graph they are.
/// See journal/hubs-at-size.md.
const LONG_READ_QUADS: u64 = 128 << 10;
/// That rule holds only for loads that are together this many times the store.
const NEW_QUADS_PER_STORED_MIN: u64 = 64;
/// A smaller count is mostly chance, and says little of other loads.
const TELLING_COUNT_MIN: u64 = 100;
/// An object that is in a chunk once goes uncounted.
const COUNTED_FROM: u64 = 2;
const COUNTED_BYTES_MAX: usize = 8 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 48;

#[derive(Default)]
pub(crate) struct HubCounts {
    counts: FxHashMap<Term, u64>,
    size_bytes: usize,
}

impl HubCounts {
    /// Adds a chunk, given how often each of its terms is an object.
    pub fn add<'a>(&mut self, objects: impl Iterator<Item = (TermRef<'a>, u32)>) {
        for (term, count) in objects.filter(|(_, count)| u64::from(*count) >= COUNTED_FROM) {
            *self.counts.entry(term.to_owned()).or_insert_with(|| {
                self.size_bytes += entry_bytes(term);
                0
            }) += u64::from(count);
        }
        let mut kept_from = COUNTED_FROM;
        while self.size_bytes > COUNTED_BYTES_MAX {
            kept_from *= 2;
            self.counts.retain(|_, count| *count >= kept_from);
            self.size_bytes = self.counts.keys().map(|term| entry_bytes(term.as_ref())).sum();
        }
    }

    /// The hubs of a load of `own_quads`, which is one of so many `open_loads`. The others are taken to be like it.
    pub fn hubs(&self, stored_quads: u64, own_quads: u64, open_loads: u64) -> Vec<TermRef<'_>> {
        // A term is a hub for ever, so a small load must not make one of what is rare in a large store.
        let mut threshold = (stored_quads + own_quads).div_ceil(HUB_ONE_IN).max(HUB_QUADS_MIN);
        // Entries that are stored already move through the log, slowly, while the commit waits.
        if stored_quads <= own_quads * open_loads / NEW_QUADS_PER_STORED_MIN {
            threshold = threshold.min((LONG_READ_QUADS / open_loads.max(1)).max(TELLING_COUNT_MIN));
        }
        let mut hubs = Vec::from_iter(self.counts.iter().filter(|(_, count)| **count >= threshold));
        hubs.sort_unstable_by_key(|&(term, count)| (Reverse(*count), term.as_ref()));
        hubs.into_iter().take(HUB_ONE_IN as usize).map(|(term, _)| term.as_ref()).collect()
    }
}

fn entry_bytes(term: TermRef<'_>) -> usize {
    term.encoded().len() + ENTRY_OVERHEAD_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hub_that_is_thin_in_every_chunk_outlives_many_passing_objects() {
        let mut counts = HubCounts::default();
        let hub = Term::iri("hub");
        for chunk in 0..100 {
            let passing: Vec<Term> = (0..4000).map(|index| Term::iri(&format!("{chunk}/{index}"))).collect();
            let objects = passing.iter().map(|term| (term.as_ref(), 10)).chain([(hub.as_ref(), 30)]);
            counts.add(objects);
            assert!(counts.size_bytes <= COUNTED_BYTES_MAX);
        }
        assert_eq!(counts.hubs(0, 10_000_000, 1), [hub.as_ref()]);
    }

    #[test]
    fn an_object_with_a_small_share_is_a_hub_if_all_loads_together_make_it_long() {
        let (mut counts, quads) = (HubCounts::default(), 100_000_000);
        let terms = ["class", "long", "short"].map(Term::iri);
        let [class, long, short] = terms.each_ref().map(Term::as_ref);
        counts.add([(short, 200), (class, 50_000), (long, 400)].into_iter());
        assert_eq!(counts.hubs(0, quads, 1), [class]);
        assert_eq!(counts.hubs(0, quads, 400), [class, long]);
        assert_eq!(counts.hubs(10 * quads, quads, 400), []);
    }
}
