//! A set of terms, numbered in the order of their first appearance.
//!
//! The table is far larger than the processor's caches, and a lookup misses them twice: for the slot, and for
//! the text. So terms come in batches, and their slots and texts are first touched in loops without branches,
//! where the processor can wait for many misses at once.

use std::hint::black_box;

use hexad_model::TermRef;

/// Enough misses to overlap, and few enough that the first lines are still cached when they are used.
const BATCH_TERMS: usize = 256;
const SLOTS_MIN: usize = 1024;

#[derive(Clone, Copy, Default)]
struct Slot {
    /// Zero in an empty slot, and in no other.
    hash: u32,
    number: u32,
    start: u32,
    end: u32,
}

pub(crate) struct TermTable {
    text: String,
    ends: Vec<u32>,
    /// Probed linearly, and at most three quarters full.
    slots: Vec<Slot>,
}

impl Default for TermTable {
    fn default() -> Self {
        Self { text: String::new(), ends: Vec::new(), slots: vec![Slot::default(); SLOTS_MIN] }
    }
}

impl TermTable {
    /// Beside its text, with the slots counted as half full, which is what they are on average.
    pub const BYTES_PER_TERM: usize = size_of::<u32>() + 2 * size_of::<Slot>();

    /// Appends the number of each term.
    pub fn number<'a>(&mut self, mut terms: impl Iterator<Item = TermRef<'a>>, numbers: &mut Vec<u32>) {
        let mut batch = Vec::with_capacity(BATCH_TERMS);
        loop {
            // Not the hash's low bits: a table often holds a few buckets only, whose terms agree in those.
            let hashed = terms.by_ref().map(|term| ((term.stable_hash() >> 32) as u32 | 1, term.encoded()));
            batch.extend(hashed.take(BATCH_TERMS));
            if batch.is_empty() {
                return;
            }
            if (self.len() + batch.len()) * 4 > self.slots.len() * 3 {
                self.grow();
            }
            let homes = batch.iter().map(|&(hash, _)| &self.slots[self.home(hash)]);
            black_box(homes.clone().fold(0, |sum, slot| sum ^ slot.hash));
            let byte = |position: u32| self.text.as_bytes().get(position as usize).copied().unwrap_or(0);
            black_box(homes.fold(0, |sum, slot| sum ^ byte(slot.start) ^ byte(slot.end)));
            numbers.extend(batch.drain(..).map(|(hash, term)| self.find_or_add(hash, term)));
        }
    }

    #[inline]
    fn home(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.slots.len() as u64) >> 32) as usize
    }

    #[inline]
    fn find_or_add(&mut self, hash: u32, term: &str) -> u32 {
        let mut position = self.home(hash);
        loop {
            let slot = self.slots[position];
            if slot.hash == hash
                && self.text.as_bytes()[slot.start as usize..slot.end as usize] == *term.as_bytes()
            {
                return slot.number;
            }
            if slot.hash == 0 {
                let (number, start) = (self.len() as u32, self.text.len() as u32);
                self.text.push_str(term);
                let end = u32::try_from(self.text.len()).expect("a term table holds less than 4 GiB");
                self.ends.push(end);
                self.slots[position] = Slot { hash, number, start, end };
                return number;
            }
            position = (position + 1) & (self.slots.len() - 1);
        }
    }

    fn grow(&mut self) {
        let doubled = vec![Slot::default(); 2 * self.slots.len()];
        for slot in std::mem::replace(&mut self.slots, doubled).into_iter().filter(|slot| slot.hash != 0) {
            let mut position = self.home(slot.hash);
            while self.slots[position].hash != 0 {
                position = (position + 1) & (self.slots.len() - 1);
            }
            self.slots[position] = slot;
        }
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    #[inline]
    pub fn get(&self, number: usize) -> TermRef<'_> {
        let start = if number == 0 { 0 } else { self.ends[number - 1] };
        TermRef::from_encoded(&self.text[start as usize..self.ends[number] as usize])
    }

    pub fn iter(&self) -> impl Iterator<Item = TermRef<'_>> {
        (0..self.len()).map(|number| self.get(number))
    }

    pub fn size_bytes(&self) -> usize {
        self.text.len() + self.len() * Self::BYTES_PER_TERM
    }

    pub fn clear(&mut self) {
        self.text.clear();
        self.ends.clear();
        self.slots.fill(Slot::default());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// There are enough terms for some to share their 31 bits of hash.
    #[test]
    fn a_term_keeps_its_number_and_shares_it_with_none() {
        let texts: Vec<String> = (0..300_000).map(|index| format!("<urn:{index}")).collect();
        let (mut table, mut numbers) = (TermTable::default(), Vec::new());
        table.number(texts.iter().chain(&texts).map(|text| TermRef::from_encoded(text)), &mut numbers);
        assert!(numbers.into_iter().eq((0..300_000).chain(0..300_000)));
        assert!(table.iter().map(TermRef::encoded).eq(&texts));
    }
}
