//! Numbers the distinct combinations of some columns, a batch at a time.
//!
//! A general hash map would need an allocation for each key, because the number of columns is known only at
//! run time. Here the keys lie side by side in one vector, and the slots hold their numbers.

use std::borrow::Cow;

use hexad_model::Id;
use hexad_plan::Var;

use super::Batch;

const EMPTY: u32 = u32::MAX;
const MULTIPLIER: u64 = 0x9E37_79B9_7F4A_7C15;
/// Small tables are kept sparser, since a collision then costs more than the memory that avoids it.
const SPARSE_KEYS_MAX: usize = 16 << 10;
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
    vars: Vec<Var>,
    keys: Vec<Id>,
    len: usize,
    slots: Vec<u32>,
}

impl Table {
    pub fn new(vars: &[Var]) -> Self {
        Self { vars: vars.to_vec(), keys: Vec::new(), len: 0, slots: vec![EMPTY; 2] }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// An upper bound on its size once it has taken `rows` more rows.
    pub fn bytes_with(&self, rows: usize) -> usize {
        let len = self.len + rows;
        4 * slots_for(len) + 2 * 8 * len * self.vars.len()
    }

    /// The number of each row's key. New keys get the next numbers.
    pub fn insert(&mut self, batch: &Batch) -> Vec<u32> {
        if self.vars.is_empty() && self.len == 1 {
            return vec![0; batch.len];
        }
        self.make_room(batch.len);
        let columns = batch.columns_of(&self.vars);
        let mut numbers = Vec::with_capacity(batch.len);
        self.keys.reserve(batch.len * columns.len());
        for row in 0..batch.len {
            let slot = self.slot(&columns, row);
            if self.slots[slot] == EMPTY {
                self.slots[slot] = self.len as u32;
                self.keys.extend(columns.iter().map(|column| column[row]));
                self.len += 1;
            }
            numbers.push(self.slots[slot]);
        }
        numbers
    }

    pub fn keys(&self, numbers: std::ops::Range<usize>) -> Batch {
        let width = self.vars.len();
        let column = |position| numbers.clone().map(|number| self.keys[number * width + position]).collect();
        let columns = self.vars.iter().enumerate().map(|(position, &var)| (var, column(position))).collect();
        Batch { columns, ..Batch::blank(numbers.len()) }
    }

    /// The slot that holds the row's key, or the empty one where it belongs.
    #[inline(always)]
    fn slot(&self, columns: &[Cow<'_, [Id]>], row: usize) -> usize {
        if let [column] = columns {
            let id = column[row];
            return self.probe(mix(0, id), |number| self.keys[number] == id);
        }
        self.probe(hash_row(columns, row), |number| {
            columns.iter().zip(&self.keys[number * columns.len()..]).all(|(column, key)| column[row] == *key)
        })
    }

    #[inline(always)]
    fn probe(&self, hash: u64, is_match: impl Fn(usize) -> bool) -> usize {
        let mask = self.slots.len() - 1;
        let mut slot = hash as usize & mask;
        while self.slots[slot] != EMPTY && !is_match(self.slots[slot] as usize) {
            slot = (slot + 1) & mask;
        }
        slot
    }

    fn make_room(&mut self, rows: usize) {
        let slots = slots_for(self.len + rows);
        if slots <= self.slots.len() {
            return;
        }
        self.slots = vec![EMPTY; slots];
        for number in 0..self.len {
            let slot = self.probe(self.hash_of(number), |_| false);
            self.slots[slot] = number as u32;
        }
    }

    #[inline]
    fn hash_of(&self, number: usize) -> u64 {
        let width = self.vars.len();
        self.keys[number * width..][..width].iter().fold(0, |hash, &id| mix(hash, id))
    }
}

/// A finished table, behind a sieve with one bit set for each key. A join is often a filter that most rows fail,
/// and the sieve stays in the processor's cache where the table would not.
pub(crate) struct SievedTable {
    table: Table,
    sieve: Vec<u64>,
}

impl SievedTable {
    pub fn new(table: Table) -> Self {
        let mut sieve = vec![0; (table.len * SIEVE_BITS_PER_KEY).div_ceil(64).next_power_of_two()];
        for number in 0..table.len {
            let (word, bit) = place_in(&sieve, table.hash_of(number));
            sieve[word] |= 1 << bit;
        }
        Self { table, sieve }
    }

    /// The rows whose key it has, each with the key's number.
    pub fn find(&self, batch: &Batch) -> Vec<(u32, u32)> {
        let (table, columns) = (&self.table, batch.columns_of(&self.table.vars));
        let rows = match &columns[..] {
            [column] => self.sift(column.iter().map(|&id| mix(0, id))),
            _ => self.sift((0..batch.len).map(|row| hash_row(&columns, row))),
        };
        let numbers = rows.into_iter().map(|row| (row, table.slots[table.slot(&columns, row as usize)]));
        numbers.filter(|(_, number)| *number != EMPTY).collect()
    }

    /// The positions of the hashes that pass. It has no branch, which could not be predicted.
    fn sift(&self, hashes: impl ExactSizeIterator<Item = u64>) -> Vec<u32> {
        let (mut rows, mut kept) = (vec![0; hashes.len()], 0);
        for (row, hash) in hashes.enumerate() {
            let (word, bit) = place_in(&self.sieve, hash);
            rows[kept] = row as u32;
            kept += (self.sieve[word] >> bit & 1) as usize;
        }
        rows.truncate(kept);
        rows
    }
}

#[inline(always)]
fn place_in(sieve: &[u64], hash: u64) -> (usize, u64) {
    ((hash / 64) as usize & (sieve.len() - 1), hash % 64)
}

#[inline(always)]
fn hash_row(columns: &[Cow<'_, [Id]>], row: usize) -> u64 {
    columns.iter().fold(0, |hash, column| mix(hash, column[row]))
}

fn slots_for(keys: usize) -> usize {
    (4 * keys.min(SPARSE_KEYS_MAX)).max(2 * keys + 1).next_power_of_two()
}
