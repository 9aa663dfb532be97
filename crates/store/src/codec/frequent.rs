//! The frequent values of a [column](super::column), which get short codes and are left out of the rest.
//!
//! A subject's objects are a mix: a few classes and other constants that recur all the time, and ids that are
//! each seen once. In one column they would all pay for the widest.
//!
//! ```text
//! table length, group count | groups | table | codes
//! ```
//!
//! A group has a bit for each of 64 values, set if the value is frequent, and the number of frequent values before
//! it. So any value is found with one population count, either among the codes or among the rest.

use hexad_model::Result;

use super::column::word;
use super::column_encoder::{pack, width};
use super::{BLOCK_ENTRIES_MAX, Reader, malformed, put_varint};

/// Starts the header of such a column. An ordinary one starts with its width, which is at most 64.
pub(super) const MARKER: usize = 65;
const TABLE_LEN_MAX: usize = 64;
const GROUP_VALUES: usize = 64;
const GROUP_BYTES: usize = 10;
/// About what a value costs if it is not frequent.
const RARE_BITS: usize = 24;

/// Where the parts are in a block.
#[derive(Clone, Copy)]
pub(super) struct Frequent<'a> {
    bytes: &'a [u8],
    groups: usize,
    table: usize,
    codes: usize,
    bits: usize,
}

impl<'a> Frequent<'a> {
    /// Steps over the parts for a column of `len` values. Gives where they start, and how many values are left.
    pub fn skip(reader: &mut Reader<'_>, len: usize) -> Result<(u16, usize)> {
        let count = reader.at_most(len)?;
        let offset = reader.skip(2)? as usize;
        let parts = Frequent::at(reader.bytes, offset);
        reader.skip(parts.codes - parts.groups + (count * parts.bits).div_ceil(8))?;
        Ok((u16::try_from(offset).map_err(|_| malformed())?, len - count))
    }

    #[inline]
    pub fn at(bytes: &'a [u8], offset: usize) -> Self {
        let (table_len, group_count) = (usize::from(bytes[offset]).max(1), usize::from(bytes[offset + 1]));
        let table = offset + 2 + group_count * GROUP_BYTES;
        let bits = width(table_len as u64 - 1) as usize;
        Self { bytes, groups: offset + 2, table, codes: table + table_len * 8, bits }
    }

    /// Whether the value at `index` is frequent.
    #[inline]
    pub fn contains(&self, index: usize) -> bool {
        word(self.bytes, self.groups + index / GROUP_VALUES * GROUP_BYTES) >> (index % GROUP_VALUES) & 1 == 1
    }

    /// How many of the values before `index` are frequent.
    #[inline]
    pub fn rank(&self, index: usize) -> usize {
        let group = self.groups + index / GROUP_VALUES * GROUP_BYTES;
        let within = word(self.bytes, group) & ((1 << (index % GROUP_VALUES)) - 1);
        (word(self.bytes, group + 8) as u16 as usize + within.count_ones() as usize).min(index)
    }

    /// The frequent value that has `rank` others before it.
    #[inline]
    pub fn value(&self, rank: usize) -> u64 {
        let bit = rank * self.bits;
        let code = word(self.bytes, self.codes + bit / 8) >> (bit % 8) & ((1 << self.bits) - 1);
        word(self.bytes, self.table + code as usize * 8)
    }
}

/// Holds the encoder's scratch space.
#[derive(Default)]
pub(super) struct FrequentEncoder {
    /// Each distinct value with its count, and for each value its position among those.
    distinct: Vec<(u64, usize)>,
    positions: Vec<u16>,
    codes: Vec<u64>,
    rest: Vec<u64>,
}

impl FrequentEncoder {
    /// Writes the frequent ones among `values`, if that pays. Gives the others, of which there is at least one.
    pub fn encode<'a>(&'a mut self, values: &'a [u64], out: &mut Vec<u8>) -> &'a [u64] {
        self.count(values);
        let table = self.choose_table(values.len());
        if table.is_empty() {
            return values;
        }
        let mut code_of = [u8::MAX; BLOCK_ENTRIES_MAX];
        table.iter().zip(0..).for_each(|(position, code)| code_of[*position] = code);
        put_varint(out, MARKER as u64);
        put_varint(out, table.iter().map(|position| self.distinct[*position].1 as u64).sum());
        out.extend([table.len() as u8, values.len().div_ceil(GROUP_VALUES) as u8]);
        self.codes.resize(values.len(), 0);
        self.rest.resize(values.len(), 0);
        let (mut frequent, mut rare) = (0, 0);
        for (values, positions) in values.chunks(GROUP_VALUES).zip(self.positions.chunks(GROUP_VALUES)) {
            let (mut bits, before) = (0u64, frequent as u16);
            // Each value is written to both lists and counted in one, because a branch would be mispredicted.
            for (index, (value, position)) in values.iter().zip(positions).enumerate() {
                let code = code_of[usize::from(*position)];
                (self.codes[frequent], self.rest[rare]) = (code.into(), *value);
                bits |= u64::from(code != u8::MAX) << index;
                frequent += usize::from(code != u8::MAX);
                rare += usize::from(code == u8::MAX);
            }
            out.extend(bits.to_le_bytes().into_iter().chain(before.to_le_bytes()));
        }
        out.extend(table.iter().flat_map(|position| self.distinct[*position].0.to_le_bytes()));
        pack(self.codes[..frequent].iter().copied(), width(table.len() as u64 - 1), out);
        &self.rest[..rare]
    }

    fn count(&mut self, values: &[u64]) {
        const SLOTS: usize = 4 * BLOCK_ENTRIES_MAX;
        let mut slots = [u16::MAX; SLOTS];
        self.distinct.clear();
        self.positions.clear();
        for &value in values {
            let mut slot = (value.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (64 - SLOTS.ilog2())) as usize;
            while self.distinct.get(usize::from(slots[slot])).is_some_and(|(other, _)| *other != value) {
                slot = (slot + 1) % SLOTS;
            }
            if slots[slot] == u16::MAX {
                slots[slot] = self.distinct.len() as u16;
                self.distinct.push((value, 0));
            }
            self.distinct[usize::from(slots[slot])].1 += 1;
            self.positions.push(slots[slot]);
        }
    }

    /// The positions of the values whose table saves the most. None if it would save under a bit for each value,
    /// or if there are so few distinct values that clusters make a dictionary of them all.
    fn choose_table(&self, len: usize) -> Vec<usize> {
        if self.distinct.len() <= TABLE_LEN_MAX {
            return Vec::new();
        }
        let count = |position: &usize| self.distinct[*position].1;
        let mut table: Vec<usize> = (0..self.distinct.len()).filter(|position| count(position) > 3).collect();
        table.sort_by_key(|position| std::cmp::Reverse(count(position)));
        let (mut covered, mut best) = (0, (len + len * 8 * GROUP_BYTES / GROUP_VALUES, 0));
        for (table_len, position) in (1..=TABLE_LEN_MAX).zip(&table) {
            covered += count(position);
            let saved_bits = covered * (RARE_BITS - width(table_len as u64 - 1) as usize);
            best = best.max((saved_bits.saturating_sub(64 * table_len), table_len));
        }
        table.truncate(best.1);
        table
    }
}
