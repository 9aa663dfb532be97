//! Up to a thousand sorted entries, as a trie of three levels laid out in columns.
//!
//! ```text
//! entries       firsts  first_starts   seconds  second_starts   thirds  graphs  stamps
//! (a, x, 1)     a       0              x        0               1       ...
//! (a, x, 2)     b       2              y        2               2
//! (a, y, 1)             3              x        3               1
//! (b, x, 5)                                     4               5
//! ```
//!
//! A repeated prefix is stored once, a search looks only at distinct values, and the size of a range is a
//! subtraction. Graphs and stamps are usually constant, and then take no space and no time.

use std::ops::Range;

use hexad_model::Result;

use super::column::{Column, ColumnEncoder};
use super::{Block, PADDING, Reader, put_varint};
use crate::entry::{Entry, Key};

pub(crate) const BLOCK_ENTRIES_MAX: usize = 1024;

pub(crate) struct IndexBlock {
    bytes: Box<[u8]>,
    first_count: u16,
    second_count: u16,
    entry_count: u16,
    firsts: Column,
    first_starts: Column,
    seconds: Column,
    second_starts: Column,
    thirds: Column,
    graphs: Column,
    stamps: Column,
}

/// Where the last search ended. The next one, for a greater key, starts here.
#[derive(Default)]
pub(crate) struct Place {
    first: usize,
    /// The value at `first`, once it was looked at, and the end of its seconds.
    first_value: Option<u64>,
    seconds_end: usize,
    second: usize,
    entry: usize,
}

/// The entries of one block that share a prefix.
#[derive(Clone, Copy)]
pub(crate) struct Span {
    first: u16,
    start: u16,
    end: u16,
}

impl Span {
    #[inline]
    pub fn entries(self) -> Range<usize> {
        self.start.into()..self.end.into()
    }
}

pub(crate) enum Found {
    Span(Span),
    /// Nothing has the prefix, and nothing lies between it and this key.
    NothingBefore(Key),
}

impl Block for IndexBlock {
    type Shared = ();

    fn decode(bytes: Vec<u8>) -> Result<Self> {
        let reader = &mut Reader { bytes: &bytes, offset: 0 };
        let entries = reader.at_most(BLOCK_ENTRIES_MAX)?;
        let seconds = reader.at_most(entries)?;
        let firsts = reader.at_most(seconds)?;
        Ok(Self {
            first_count: firsts as u16,
            second_count: seconds as u16,
            entry_count: entries as u16,
            firsts: Column::decode(reader, firsts)?,
            first_starts: Column::decode(reader, firsts + 1)?,
            seconds: Column::decode(reader, seconds)?,
            second_starts: Column::decode(reader, seconds + 1)?,
            thirds: Column::decode(reader, entries)?,
            graphs: Column::decode(reader, entries)?,
            stamps: Column::decode(reader, entries)?,
            bytes: bytes.into(),
        })
    }

    fn decode_shared(_: &[u8]) -> Result<()> {
        Ok(())
    }
}

impl IndexBlock {
    pub fn len(&self) -> usize {
        self.entry_count.into()
    }

    /// The graph and the stamp, if all entries have the same.
    #[inline]
    pub fn uniform(&self) -> Option<(u64, u64)> {
        self.graphs.constant().zip(self.stamps.constant())
    }

    #[inline(always)]
    fn first_start(&self, first: usize) -> usize {
        self.first_starts.get(&self.bytes, first).min(self.second_count.into()) as usize
    }

    #[inline(always)]
    fn second_start(&self, second: usize) -> usize {
        self.second_starts.get(&self.bytes, second).min(self.entry_count.into()) as usize
    }

    /// The first index in `range` at or above `target`, and its value.
    #[inline(always)]
    fn seek(&self, column: &Column, range: Range<usize>, target: u64) -> (usize, Option<u64>) {
        let index = column.lower_bound(&self.bytes, range.clone(), target);
        (index, (index < range.end).then(|| column.get(&self.bytes, index)))
    }

    pub fn whole(&self) -> Span {
        Span { first: 0, start: 0, end: self.entry_count }
    }

    /// Asks for what [`IndexBlock::find`] will read, as far as the header can tell.
    #[inline]
    pub fn prefetch_search(&self, prefix_len: usize, key: &Key) {
        let window = |column: &Column, count: u16, target| {
            let window = column.window(0..count.into(), target);
            column.prefetch(&self.bytes, window.clone());
            window
        };
        if self.first_count > 1 {
            self.first_starts.prefetch(&self.bytes, window(&self.firsts, self.first_count, key[0]));
        } else if self.second_count > 1 {
            self.second_starts.prefetch(&self.bytes, window(&self.seconds, self.second_count, key[1]));
        } else if prefix_len == 3 {
            window(&self.thirds, self.entry_count, key[2]);
        }
    }

    /// Asks for what [`IndexBlock::read`] will start with.
    #[inline]
    pub fn prefetch_entries(&self, span: Span) {
        self.thirds.prefetch(&self.bytes, span.entries());
        self.stamps.prefetch(&self.bytes, span.entries());
    }

    /// The entries that start with the first `prefix_len` columns of `key`.
    #[inline]
    pub fn find(&self, prefix_len: usize, key: &Key, place: &mut Place) -> Found {
        let found = |first: usize, start: usize, end: usize| {
            Found::Span(Span { first: first as u16, start: start as u16, end: end as u16 })
        };
        if prefix_len == 0 {
            return Found::Span(self.whole());
        }
        if place.first_value != Some(key[0]) {
            let (first, value) = self.seek(&self.firsts, place.first..self.first_count.into(), key[0]);
            let Some(value) = value else { return Found::NothingBefore(*key) };
            (place.first, place.first_value) = (first, Some(value));
            (place.second, place.seconds_end) = (self.first_start(first), self.first_start(first + 1));
            if value != key[0] {
                return Found::NothingBefore([value, 0, 0]);
            }
        }
        if prefix_len == 1 {
            return found(place.first, self.second_start(place.second), self.second_start(place.seconds_end));
        }
        let (second, value) = self.seek(&self.seconds, place.second..place.seconds_end, key[1]);
        place.second = second;
        if value != Some(key[1]) {
            return Found::NothingBefore([key[0], value.unwrap_or(u64::MAX), 0]);
        }
        let (start, end) = (self.second_start(second), self.second_start(second + 1));
        if prefix_len == 2 {
            return found(place.first, start, end);
        }
        let (entry, value) = self.seek(&self.thirds, start.max(place.entry)..end, key[2]);
        place.entry = entry;
        if value != Some(key[2]) {
            return Found::NothingBefore([key[0], key[1], value.unwrap_or(u64::MAX)]);
        }
        // One triple has several entries only if they differ in graph or in stamp.
        let mut last = entry;
        while self.uniform().is_none() && last + 1 < end && self.thirds.get(&self.bytes, last + 1) == key[2] {
            last += 1;
        }
        found(place.first, entry, last + 1)
    }

    /// Appends what [`IndexBlock::find`] returned for `key`. `stamp` stands in for the stored ones.
    #[inline]
    pub fn read(&self, prefix_len: usize, key: &Key, span: Span, stamp: Option<u64>, out: &mut Vec<Entry>) {
        let bytes = &*self.bytes;
        let (start, range, first) = (out.len(), span.entries(), usize::from(span.first));
        let (thirds, graph) = (self.thirds, self.graphs.constant());
        let template = (graph.unwrap_or(0), stamp.unwrap_or(0));
        let mut append = |first: u64, second: u64, entries: Range<usize>| {
            out.extend(entries.map(|entry| Entry {
                columns: [first, second, thirds.get(bytes, entry), template.0],
                stamp: template.1,
            }));
        };
        if prefix_len >= 2 {
            append(key[0], key[1], range.clone());
        } else {
            let firsts = if prefix_len == 0 { 0..self.first_count.into() } else { first..first + 1 };
            let (mut second, mut entry) = (self.first_start(firsts.start), range.start);
            for first in firsts {
                let (first_value, seconds_end) = (self.firsts.get(bytes, first), self.first_start(first + 1));
                while second < seconds_end {
                    let end = self.second_start(second + 1).max(entry);
                    append(first_value, self.seconds.get(bytes, second), entry..end);
                    (second, entry) = (second + 1, end);
                }
            }
        }
        if graph.is_none() {
            for (entry, index) in out[start..].iter_mut().zip(range.clone()) {
                entry.columns[3] = self.graphs.get(bytes, index);
            }
        }
        if stamp.is_none() {
            for (entry, index) in out[start..].iter_mut().zip(range) {
                entry.stamp = self.stamps.get(bytes, index);
            }
        }
    }

    /// How many distinct pairs of first and second column, and how many entries, sort before `key`.
    pub fn rank(&self, key: &Key) -> (usize, usize) {
        let (first, value) = self.seek(&self.firsts, 0..self.first_count.into(), key[0]);
        let start = self.first_start(first);
        if value != Some(key[0]) {
            return (start, self.second_start(start));
        }
        let (second, value) = self.seek(&self.seconds, start..self.first_start(first + 1), key[1]);
        let start = self.second_start(second);
        if value != Some(key[1]) {
            return (second, start);
        }
        (second, self.seek(&self.thirds, start..self.second_start(second + 1), key[2]).0)
    }
}

#[derive(Default)]
pub(crate) struct IndexEncoder {
    columns: [Vec<u64>; 7],
    encoder: ColumnEncoder,
}

impl IndexEncoder {
    /// Encodes 1 to [`BLOCK_ENTRIES_MAX`] sorted entries. Returns the number of distinct pairs.
    pub fn encode(&mut self, entries: &[Entry], out: &mut Vec<u8>) -> usize {
        self.columns.iter_mut().for_each(Vec::clear);
        let [firsts, first_starts, seconds, second_starts, thirds, graphs, stamps] = &mut self.columns;
        for (index, entry) in entries.iter().enumerate() {
            let is_new_first = firsts.last() != Some(&entry.columns[0]);
            if is_new_first {
                firsts.push(entry.columns[0]);
                first_starts.push(seconds.len() as u64);
            }
            if is_new_first || seconds.last() != Some(&entry.columns[1]) {
                seconds.push(entry.columns[1]);
                second_starts.push(index as u64);
            }
        }
        first_starts.push(seconds.len() as u64);
        second_starts.push(entries.len() as u64);
        thirds.extend(entries.iter().map(|entry| entry.columns[2]));
        graphs.extend(entries.iter().map(|entry| entry.columns[3]));
        stamps.extend(entries.iter().map(|entry| entry.stamp));
        let pairs = seconds.len();
        for count in [entries.len(), pairs, firsts.len()] {
            put_varint(out, count as u64);
        }
        for column in &self.columns {
            self.encoder.encode(column, out);
        }
        out.extend(PADDING);
        pairs
    }
}
