//! Finds a load's hubs from its own counts, in bounded memory.
//!
//! This is lossy counting (Manku and Motwani, 2002): objects that are rare in a chunk are not counted at all,
//! and the rarest are forgotten when the table fills. A count can only be too low, and a hub that is missed
//! costs balance, never an answer.

use hexad_model::{Term, TermRef};
use rustc_hash::FxHashMap;

/// An object is a hub if one quad in this many has it, so this is also the most hubs that a load declares.
pub(crate) const HUB_ONE_IN: u64 = 4096;
/// Fewer entries than this burden no shard.
const HUB_QUADS_MIN: u64 = 2048;
/// What goes uncounted is at most a quarter of a hub's threshold.
const COUNTED_ONE_IN: u64 = 4 * HUB_ONE_IN;
const COUNTED_BYTES_MAX: usize = 8 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 48;

#[derive(Default)]
pub(crate) struct HubCounts {
    counts: FxHashMap<Term, u64>,
    size_bytes: usize,
}

impl HubCounts {
    /// Adds a chunk of `quads` quads, given how often each of its terms is an object.
    pub fn add<'a>(&mut self, quads: u64, objects: impl Iterator<Item = (TermRef<'a>, u32)>) {
        let counted_from = (quads / COUNTED_ONE_IN).max(2);
        for (term, count) in objects.filter(|(_, count)| u64::from(*count) >= counted_from) {
            *self.counts.entry(term.to_owned()).or_insert_with(|| {
                self.size_bytes += entry_bytes(term);
                0
            }) += u64::from(count);
        }
        let mut kept_from = counted_from;
        while self.size_bytes > COUNTED_BYTES_MAX {
            kept_from *= 2;
            self.counts.retain(|_, count| *count >= kept_from);
            self.size_bytes = self.counts.keys().map(|term| entry_bytes(term.as_ref())).sum();
        }
    }

    /// The hubs, if the store will hold `quads` quads in all.
    pub fn hubs(&self, quads: u64) -> impl Iterator<Item = TermRef<'_>> {
        let threshold = quads.div_ceil(HUB_ONE_IN).max(HUB_QUADS_MIN);
        self.counts.iter().filter(move |(_, count)| **count >= threshold).map(|(term, _)| term.as_ref())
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
            counts.add(100_000, objects);
            assert!(counts.size_bytes <= COUNTED_BYTES_MAX);
        }
        assert_eq!(counts.hubs(10_000_000).collect::<Vec<_>>(), [hub.as_ref()]);
    }
}
