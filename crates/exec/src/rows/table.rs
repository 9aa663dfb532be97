//! Numbers the distinct combinations of some columns, a batch at a time.
//!
//! A general hash map would need an allocation for each key, because the number of columns is known only at
//! run time. Here the keys lie side by side in one vector, and the slots hold their numbers.
//!
//! Rows often come sorted, from an index or a merge join. For as long as they do, a key is new exactly if it differs
//! from the last one, and nothing is hashed. So the planner need not know the order of any rows.

use std::cmp::Ordering;

use hexad_model::Id;
use hexad_plan::Var;
use hexad_runtime::prefetch;
use smallvec::SmallVec;

use super::Batch;

const EMPTY: u64 = u64::MAX;
/// The part of a slot that holds part of the hash, so that other keys are passed over without being read.
const HASH_BITS: u64 = u64::MAX << 32;
/// Rows are hashed this many at a time.
const LOT_ROWS: usize = 64;
/// After this many rows of a batch, the table is sized for the rest.
const SAMPLE_ROWS: usize = 1_024;
const MULTIPLIER: u64 = 0x9E37_79B9_7F4A_7C15;
/// Small tables are kept sparser, since a collision then costs more than the memory that avoids it.
const SPARSE_KEYS_MAX: usize = 16 << 10;
/// With so many rows for each key, most keys are likely to be known.
const COUNTED_ROWS_PER_KEY_MIN: usize = 4;
/// At least. So at most one absent key in this many is looked for in the slots.
const SIEVE_BITS_PER_KEY: usize = 16;

#[inline]
fn mix(hash: u64, id: Id) -> u64 {
    let product = u128::from(hash ^ id.0) * u128::from(MULTIPLIER);
    (product >> 64) as u64 ^ product as u64
}

/// A hash of each row. Different seeds cut the same rows in unrelated ways.
pub(crate) fn hash_rows(batch: &Batch, vars: &[Var], seed: u64) -> Vec<u64> {
    let mut hashes = vec![mix(MULTIPLIER, Id(seed)); batch.len];
    for column in batch.columns_of(vars) {
        hashes.iter_mut().zip(column.iter()).for_each(|(hash, &id)| *hash = mix(mix(*hash, id), Id(seed)));
    }
    hashes
}

pub(crate) struct Table {
    vars: SmallVec<[Var; 4]>,
    keys: Vec<Id>,
    len: usize,
    /// The high half of a key's hash, and its number. There are none for as long as the keys have come in order.
    slots: Vec<u64>,
}

impl Table {
    pub fn new(vars: &[Var]) -> Self {
        Self { vars: vars.into(), keys: Vec::new(), len: 0, slots: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether its keys have all come in order.
    pub fn is_sorted(&self) -> bool {
        self.slots.is_empty()
    }

    /// An upper bound on its size once it has taken `rows` more rows.
    pub fn bytes_with(&self, rows: usize) -> usize {
        let len = self.len + rows;
        8 * slots_for(len) + 2 * 8 * len * self.vars.len()
    }

    /// The number of each row's key. New keys get the next numbers.
    pub fn insert(&mut self, batch: &Batch) -> Vec<u32> {
        if self.vars.is_empty() {
            self.len = self.len.max(batch.len.min(1));
            return vec![0; batch.len];
        }
        let columns = batch.columns_of(&self.vars);
        let columns: SmallVec<[&[Id]; 4]> = columns.iter().map(|column| &column[..]).collect();
        // With the width known, the compiler unrolls the loops over columns.
        match columns[..] {
            [a] => self.insert_columns(&[a]),
            [a, b] => self.insert_columns(&[a, b]),
            _ => self.insert_columns(&columns),
        }
    }

    #[inline(always)]
    fn insert_columns(&mut self, columns: &[&[Id]]) -> Vec<u32> {
        let (rows, known) = (columns[0].len(), self.len);
        let mut numbers = Vec::with_capacity(rows);
        while self.slots.is_empty() && numbers.len() < rows {
            let key = columns.iter().map(|column| column[numbers.len()]);
            let last = &self.keys[self.keys.len().saturating_sub(columns.len())..];
            match key.clone().cmp(last.iter().copied()) {
                Ordering::Less => break,
                Ordering::Equal => {}
                Ordering::Greater => {
                    self.keys.extend(key);
                    self.len += 1;
                }
            }
            numbers.push(self.len as u32 - 1);
        }
        let mut hashes = [0; LOT_ROWS];
        while numbers.len() < rows {
            let lot = numbers.len()..rows.min(numbers.len() + LOT_ROWS);
            if self.slots.len() < slots_for(self.len + lot.len()) {
                // Once a sample is in, the rest of the batch is expected to bring new keys at the same rate.
                let expected =
                    if lot.start >= SAMPLE_ROWS { (self.len - known) * rows / lot.start } else { 0 };
                self.make_room((known + expected).max(self.len + lot.len()).max(rows.min(SAMPLE_ROWS)));
            }
            // The slots of a whole lot are asked for first, so that their cache misses overlap.
            for (hash, row) in hashes.iter_mut().zip(lot.clone()) {
                *hash = hash_row(columns, row);
                prefetch(self.slots.as_ptr().wrapping_add(self.first_slot(*hash)), 1);
            }
            for (&hash, row) in hashes.iter().zip(lot) {
                let slot = self.slot(hash, columns, row);
                if self.slots[slot] == EMPTY {
                    self.slots[slot] = hash & HASH_BITS | self.len as u64;
                    self.keys.extend(columns.iter().map(|column| column[row]));
                    self.len += 1;
                }
                numbers.push(self.slots[slot] as u32);
            }
        }
        numbers
    }

    /// If it has few keys of one column, adds one to the count of each row's key that it has, and returns the other rows.
    /// The counts are far from overflowing.
    pub fn count_known(&self, batch: &Batch, counts: &mut [u64]) -> Option<Vec<u32>> {
        let [var] = self.vars[..] else { return None };
        if self.slots.is_empty()
            || self.len > SPARSE_KEYS_MAX
            || batch.len < COUNTED_ROWS_PER_KEY_MIN * self.len
        {
            return None;
        }
        let (mut unknown, counts) = (Vec::new(), &mut counts[..self.keys.len()]);
        for (row, &id) in (0..).zip(batch.get(var)?) {
            let number = self.slots[self.first_slot(mix(0, id))] as u32 as usize;
            if self.keys.get(number) == Some(&id) {
                counts[number] += 1;
                continue;
            }
            match self.slots[self.probe(mix(0, id), |number| self.keys[number] == id)] {
                EMPTY => unknown.push(row),
                slot => counts[slot as u32 as usize] += 1,
            }
        }
        Some(unknown)
    }

    pub fn keys(&self, numbers: std::ops::Range<usize>) -> Batch {
        let width = self.vars.len();
        let keys = &self.keys[numbers.start * width..numbers.end * width];
        let column = |position: usize| keys.chunks_exact(width).map(|key| key[position]).collect();
        let columns = self.vars.iter().enumerate().map(|(position, &var)| (var, column(position))).collect();
        Batch { columns, ..Batch::blank(numbers.len()) }
    }

    #[inline(always)]
    fn first_slot(&self, hash: u64) -> usize {
        (hash >> 32) as usize & (self.slots.len() - 1)
    }

    /// The slot that holds the row's key, or the empty one where it belongs.
    #[inline(always)]
    fn slot(&self, hash: u64, columns: &[&[Id]], row: usize) -> usize {
        self.probe(hash, |number| {
            columns.iter().zip(&self.keys[number * columns.len()..]).all(|(column, key)| column[row] == *key)
        })
    }

    #[inline(always)]
    fn probe(&self, hash: u64, is_match: impl Fn(usize) -> bool) -> usize {
        let mut slot = self.first_slot(hash);
        loop {
            let found = self.slots[slot];
            if found == EMPTY || (found ^ hash) & HASH_BITS == 0 && is_match(found as u32 as usize) {
                return slot;
            }
            slot = (slot + 1) & (self.slots.len() - 1);
        }
    }

    /// Makes slots for so many keys in all.
    fn make_room(&mut self, keys: usize) {
        // The old slots go first, so that both are never held at once.
        self.slots = Vec::new();
        self.slots = vec![EMPTY; slots_for(keys)];
        let mut hashes = [0; LOT_ROWS];
        for start in (0..self.len).step_by(LOT_ROWS) {
            let lot = start..self.len.min(start + LOT_ROWS);
            for (hash, number) in hashes.iter_mut().zip(lot.clone()) {
                *hash = self.hash_of(number);
                prefetch(self.slots.as_ptr().wrapping_add(self.first_slot(*hash)), 1);
            }
            for (&hash, number) in hashes.iter().zip(lot) {
                let slot = self.probe(hash, |_| false);
                self.slots[slot] = hash & HASH_BITS | number as u64;
            }
        }
    }

    #[inline]
    fn hash_of(&self, number: usize) -> u64 {
        let width = self.vars.len();
        self.keys[number * width..][..width].iter().fold(0, |hash, &id| mix(hash, id))
    }
}

/// A finished table, behind a Bloom filter with one bit set for each key. A join is often a filter that most rows
/// fail, and the Bloom filter stays in the processor's cache where the table would not.
pub(crate) struct SievedTable {
    table: Table,
    sieve: Vec<u64>,
}

impl SievedTable {
    pub fn new(mut table: Table) -> Self {
        if table.slots.is_empty() {
            table.make_room(table.len);
        }
        let mut sieve = vec![0; (table.len * SIEVE_BITS_PER_KEY).div_ceil(64).next_power_of_two()];
        for number in 0..table.len {
            let (word, bit) = place_in(&sieve, table.hash_of(number));
            sieve[word] |= 1 << bit;
        }
        Self { table, sieve }
    }

    /// The rows whose key it has, each with the key's number.
    pub fn find(&self, batch: &Batch) -> Vec<(u32, u32)> {
        let columns = batch.columns_of(&self.table.vars);
        let columns: SmallVec<[&[Id]; 4]> = columns.iter().map(|column| &column[..]).collect();
        match columns[..] {
            [a] => self.find_columns(&[a], batch.len),
            _ => self.find_columns(&columns, batch.len),
        }
    }

    #[inline(always)]
    fn find_columns(&self, columns: &[&[Id]], len: usize) -> Vec<(u32, u32)> {
        // The first pass has no branch, which could not be predicted.
        let (mut rows, mut kept) = (vec![0; len], 0);
        for row in 0..len {
            let (word, bit) = place_in(&self.sieve, hash_row(columns, row));
            rows[kept] = row as u32;
            kept += (self.sieve[word] >> bit & 1) as usize;
        }
        let mut found = Vec::with_capacity(kept);
        for &row in &rows[..kept] {
            let slot = self.table.slot(hash_row(columns, row as usize), columns, row as usize);
            if self.table.slots[slot] != EMPTY {
                found.push((row, self.table.slots[slot] as u32));
            }
        }
        found
    }
}

#[inline(always)]
fn place_in(sieve: &[u64], hash: u64) -> (usize, u64) {
    ((hash / 64) as usize & (sieve.len() - 1), hash % 64)
}

#[inline(always)]
fn hash_row(columns: &[&[Id]], row: usize) -> u64 {
    columns.iter().fold(0, |hash, column| mix(hash, column[row]))
}

fn slots_for(keys: usize) -> usize {
    (3 * keys.min(SPARSE_KEYS_MAX)).max(keys + keys / 2 + 1).next_power_of_two()
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use rustc_hash::FxHashMap;

    use super::*;

    proptest! {
        #[test]
        fn keys_are_numbered_as_they_first_appear(
            mut rows in vec([0..40u64, 0..40, 0..2], 0..3_000),
            sorted_rows in 0..3_000usize,
            width in 0..4usize,
            batch_rows in 1..2_000usize,
        ) {
            let sorted_rows = sorted_rows.min(rows.len());
            rows[..sorted_rows].sort_unstable();
            let vars: Vec<Var> = (0..width).collect();
            let batch = |rows: &[[u64; 3]]| {
                Batch::blank(rows.len()).bind((0..3).map(|var| (var, rows.iter().map(|row| Id(row[var])).collect())))
            };
            let (mut table, mut expected) = (Table::new(&vars), FxHashMap::default());
            for rows in rows.chunks(batch_rows) {
                for (row, number) in rows.iter().zip(table.insert(&batch(rows))) {
                    let next = expected.len() as u32;
                    assert_eq!(number, *expected.entry(&row[..width]).or_insert(next));
                }
            }
            let probes: Vec<[u64; 3]> = (0..100).map(|row| [row % 50, row / 3, row % 2]).collect();
            let present = (0..).zip(&probes).filter_map(|(row, key)| Some((row, *expected.get(&key[..width])?)));
            assert_eq!(SievedTable::new(table).find(&batch(&probes)), present.collect::<Vec<_>>());
        }
    }
}
