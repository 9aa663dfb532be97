//! A set of terms, numbered in the order of their first appearance.

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use hexad_model::{TermList, TermRef};

/// What a term costs beside its text: its end, its hash and its slot, in arrays that grow by doubling.
const OVERHEAD_BYTES: usize = 32;

#[derive(Default)]
pub(crate) struct TermTable {
    terms: TermList,
    hashes: Vec<u64>,
    slots: HashTable<u32>,
}

impl TermTable {
    #[inline]
    pub fn number(&mut self, term: TermRef<'_>) -> u32 {
        // A table often holds the terms of a few buckets only, and those agree in the hash's low bits.
        let hash = term.stable_hash().rotate_right(12).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let Self { terms, hashes, slots } = self;
        match slots.entry(hash, |&slot| terms.get(slot as usize) == term, |&slot| hashes[slot as usize]) {
            Entry::Occupied(entry) => *entry.get(),
            Entry::Vacant(entry) => {
                let number = terms.len() as u32;
                entry.insert(number);
                terms.push(term);
                hashes.push(hash);
                number
            }
        }
    }

    pub fn terms(&self) -> &TermList {
        &self.terms
    }

    pub fn size_bytes(&self) -> usize {
        self.terms.size_bytes() + self.terms.len() * OVERHEAD_BYTES
    }

    pub fn clear(&mut self) {
        self.terms.clear();
        self.hashes.clear();
        self.slots.clear();
    }
}
