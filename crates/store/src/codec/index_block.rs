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

use hexad_model::{Id, Order, Result};
use hexad_runtime::prefetch;

use super::column::{Column, word};
use super::column_encoder::ColumnEncoder;
use super::frequent::FrequentEncoder;
use super::graph_column::{GraphColumn, GraphEncoder};
use super::{Block, PADDING, Reader, put_varint};
use crate::entry::{Entry, Key, gallop};

pub(crate) const BLOCK_ENTRIES_MAX: usize = 1024;
/// Flags in a block's last byte, which spare readers a look at the stamps.
const DISTINCT_QUADS: u8 = 1;
const ONLY_INSERTS: u8 = 2;
/// The block ends with a bitmap of its dead entries. See [`IndexBlock::for_each_dead`].
const LISTS_DEAD: u8 = 4;
/// Its place among those of a block.
const GRAPH_COLUMN: usize = 5;
const SEARCH_LANES: usize = 4;
/// With more keys than this in a block, or with no more values than this, a whole column is prefetched.
const PREFETCHED_KEYS_MAX: usize = 6;
const SHORT_COLUMN_LEN: u16 = 128;
const HITS_PER_ROUND: usize = 32;
/// So many keys are merged with a column, and not sought in it, if it has at most twice as many values.
const MERGED_KEYS_MIN: usize = 64;

pub(crate) struct IndexBlock {
    bytes: Box<[u8]>,
    first_count: u16,
    second_count: u16,
    entry_count: u16,
    flags: u8,
    firsts: Column,
    first_starts: Column,
    seconds: Column,
    second_starts: Column,
    thirds: Column,
    graphs: GraphColumn,
    stamps: Column,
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
            flags: bytes.last().copied().unwrap_or(0),
            firsts: Column::decode(reader, firsts)?,
            first_starts: Column::decode(reader, firsts + 1)?,
            seconds: Column::decode(reader, seconds)?,
            second_starts: Column::decode(reader, seconds + 1)?,
            thirds: Column::decode(reader, entries)?,
            graphs: GraphColumn::decode(reader, entries)?,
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

    /// Whether [`IndexBlock::for_each_dead`] can be used.
    #[inline]
    pub fn lists_dead(&self) -> bool {
        self.flags & LISTS_DEAD != 0
    }

    /// Calls `visit` with each of `entries` that is a tombstone, or follows a newer version of its quad. A reader
    /// that sees the whole block needs to know no more, and so reads no stamp.
    #[inline(always)]
    pub fn for_each_dead(&self, entries: Range<usize>, mut visit: impl FnMut(usize)) {
        for start in entries.clone().step_by(56) {
            let len = (entries.end - start).min(56);
            let mut dead =
                word(&self.bytes, self.dead_offset() + start / 8) >> (start % 8) & ((1 << len) - 1);
            while dead != 0 {
                visit(start + dead.trailing_zeros() as usize);
                dead &= dead - 1;
            }
        }
    }

    #[inline(always)]
    fn dead_offset(&self) -> usize {
        self.bytes.len().saturating_sub(self.len().div_ceil(8) + PADDING.len() + 1)
    }

    /// Whether every entry inserts a different quad.
    #[inline]
    pub fn has_only_distinct_inserts(&self) -> bool {
        self.flags == DISTINCT_QUADS | ONLY_INSERTS
    }

    /// The graph, if all entries have the same.
    #[inline]
    pub fn only_graph(&self) -> Option<u64> {
        self.graphs.constant()
    }

    /// Whether any entry is of `graph`, be it a tombstone or an old version.
    pub fn mentions(&self, graph: Id) -> bool {
        match self.only_graph() {
            Some(only_graph) => only_graph == graph.0,
            None => self.graphs.contains(&self.bytes, self.len(), graph.0),
        }
    }

    #[inline(always)]
    pub fn stamp(&self, entry: usize) -> u64 {
        self.stamps.get(&self.bytes, entry)
    }

    #[inline(always)]
    pub fn third(&self, entry: usize) -> u64 {
        self.thirds.get(&self.bytes, entry)
    }

    #[inline(always)]
    fn first_start(&self, first: usize) -> usize {
        self.first_starts.get(&self.bytes, first).min(self.second_count.into()) as usize
    }

    #[inline(always)]
    fn second_start(&self, second: usize) -> usize {
        self.second_starts.get(&self.bytes, second).min(self.entry_count.into()) as usize
    }

    /// The nodes on the first and second level of the trie that lead to an entry.
    #[inline]
    fn path_to(&self, entry: usize) -> (usize, usize) {
        let parent = |starts: &Column, parents: u16, child: usize| match parents {
            0 | 1 => 0,
            _ => starts.lower_bound(&self.bytes, 1..parents.into(), child as u64 + 1).0 - 1,
        };
        let second = parent(&self.second_starts, self.second_count, entry);
        (parent(&self.first_starts, self.first_count, second), second)
    }

    /// The columns of an entry.
    pub fn quad(&self, entry: usize) -> [u64; 4] {
        let ((first, second), bytes) = (self.path_to(entry), &*self.bytes);
        let (first, second) = (self.firsts.get(bytes, first), self.seconds.get(bytes, second));
        [first, second, self.third(entry), self.graphs.get(bytes, entry)]
    }

    /// Where those of `entries` end that do not come after `quad`, with which they share a prefix.
    pub fn end_through(&self, prefix_len: usize, entries: Range<usize>, quad: &[u64; 4]) -> usize {
        let &[first, second, third, graph] = quad;
        let rest = match prefix_len {
            0 | 1 => self.locate(&[first, second, third]).1,
            // Layers mostly lie one after the other, so the ends decide without a search.
            _ if self.third(entries.start) > third => return entries.start,
            _ if self.third(entries.end - 1) < third => return entries.end,
            _ => self.thirds.lower_bound(&self.bytes, entries.clone(), third).0..entries.end,
        };
        let is_through =
            |entry: &usize| self.third(*entry) == third && self.graphs.get(&self.bytes, *entry) <= graph;
        (rest.start + rest.take_while(is_through).count()).clamp(entries.start, entries.end)
    }

    fn seconds_of(&self, first: usize) -> Range<usize> {
        self.first_start(first)..self.first_start(first + 1)
    }

    fn entries_of(&self, second: usize) -> Range<usize> {
        self.second_start(second)..self.second_start(second + 1)
    }

    /// Asks for what [`IndexBlock::join`] will read, as far as the header can tell.
    #[inline]
    pub fn prefetch_join(&self, prefix_len: usize, keys: &[[Id; 3]]) {
        let bytes = &*self.bytes;
        let ask = |column: &Column, count: u16, level: usize, starts: Option<&Column>| {
            if keys.len() > PREFETCHED_KEYS_MAX || count <= SHORT_COLUMN_LEN {
                column.prefetch(bytes, 0..count.into());
                return starts.into_iter().for_each(|starts| starts.prefetch(bytes, 0..count.into()));
            }
            let search = column.search(bytes, 0..count.into());
            for window in keys.iter().map(|key| search.window(key[level].0)) {
                column.prefetch(bytes, window.clone());
                starts.into_iter().for_each(|starts| starts.prefetch(bytes, window.clone()));
            }
        };
        if self.first_count > 1 {
            ask(&self.firsts, self.first_count, 0, Some(&self.first_starts));
        } else if self.second_count > 1 {
            ask(&self.seconds, self.second_count, 1, Some(&self.second_starts));
        } else if prefix_len == 3 {
            ask(&self.thirds, self.entry_count, 2, None);
        }
    }

    /// Calls `found` with the position of each key that has entries here, and those entries. The keys are
    /// sorted and distinct, and only their first `prefix_len` columns count.
    #[inline]
    pub fn join(&self, prefix_len: usize, keys: &[[Id; 3]], mut found: impl FnMut(usize, Range<usize>)) {
        if prefix_len == 0 {
            return found(0, 0..self.len());
        }
        let bytes = &*self.bytes;
        let mut found_and_ask = |position: usize, entries: Range<usize>| {
            if prefix_len < 3 {
                self.thirds.prefetch(bytes, entries.clone());
            }
            if self.lists_dead() {
                prefetch(bytes.as_ptr().wrapping_add(self.dead_offset() + entries.start / 8), 1);
            }
            found(position, entries);
        };
        if prefix_len == 1 {
            return intersect(&self.firsts, bytes, 0..self.first_count.into(), keys, 0, |position, first| {
                let seconds = self.seconds_of(first);
                self.seconds.prefetch(bytes, seconds.clone());
                found_and_ask(position, self.second_start(seconds.start)..self.second_start(seconds.end));
            });
        }
        // Mostly all keys share their leading columns, and each of these loops runs once.
        for (start, keys) in groups(keys, 0) {
            let (first, true) = self.firsts.lower_bound(bytes, 0..self.first_count.into(), keys[0][0].0)
            else {
                continue;
            };
            let seconds = self.seconds_of(first);
            if prefix_len == 2 {
                intersect(&self.seconds, bytes, seconds, keys, 1, |position, second| {
                    found_and_ask(start + position, self.entries_of(second));
                });
                continue;
            }
            let mut next = seconds.start;
            for (offset, keys) in groups(keys, 1) {
                // Where keys are as dense as the entries, it is the very next.
                let (second, is_there) = match keys[0][1].0 {
                    key if next < seconds.end && self.seconds.get(bytes, next) == key => (next, true),
                    key => self.seconds.lower_bound(bytes, next..seconds.end, key),
                };
                next = second + usize::from(is_there);
                if !is_there {
                    continue;
                }
                let entries = self.entries_of(second);
                let may_repeat = self.flags & DISTINCT_QUADS == 0 || self.graphs.constant().is_none();
                intersect(&self.thirds, bytes, entries.clone(), keys, 2, |position, entry| {
                    // One triple has several entries only if they differ in graph or in stamp.
                    let mut end = entry + 1;
                    while may_repeat
                        && end < entries.end
                        && self.thirds.get(bytes, end) == keys[position][2].0
                    {
                        end += 1;
                    }
                    found_and_ask(start + offset + position, entry..end);
                });
            }
        }
    }

    /// Appends the columns after the prefix of some entries that share it.
    #[inline(always)]
    pub fn read(&self, prefix_len: usize, entries: Range<usize>, columns: &mut [Vec<Id>; 4]) {
        if prefix_len < 2 {
            self.read_branches(prefix_len, entries.clone(), columns);
        }
        if prefix_len < 3 {
            self.thirds.extend(&self.bytes, entries.clone(), &mut columns[2]);
        }
        self.graphs.extend(&self.bytes, entries, &mut columns[3]);
    }

    /// Appends the values of the nodes that lead to some `entries`, on the second or third `level` of the trie, counted from zero.
    pub fn read_level(&self, level: usize, entries: Range<usize>, out: &mut Vec<Id>) {
        if level == 2 {
            self.thirds.extend(&self.bytes, entries, out);
        } else if !entries.is_empty() {
            let [_, seconds] = self.branches(&entries);
            self.seconds.extend(&self.bytes, seconds, out);
        }
    }

    fn read_branches(&self, prefix_len: usize, entries: Range<usize>, columns: &mut [Vec<Id>; 4]) {
        if entries.is_empty() {
            return;
        }
        let (bytes, [firsts, seconds]) = (&*self.bytes, self.branches(&entries));
        if prefix_len == 0 {
            let start_of = |first| self.second_start(self.first_start(first));
            self.firsts.extend(bytes, firsts.clone(), &mut columns[0]);
            spread(&mut columns[0], firsts, entries.clone(), start_of);
        }
        self.seconds.extend(bytes, seconds.clone(), &mut columns[1]);
        spread(&mut columns[1], seconds, entries, |second| self.second_start(second));
    }

    /// The nodes on the first and second level that lead to some `entries`, of which there is at least one.
    #[inline]
    fn branches(&self, entries: &Range<usize>) -> [Range<usize>; 2] {
        // A long scan takes whole blocks, whose starts need no search.
        let (first, second) = if entries.start == 0 { (0, 0) } else { self.path_to(entries.start) };
        let (last_first, last_second) = self.path_to(entries.end - 1);
        [first..last_first.max(first) + 1, second..last_second.max(second) + 1]
    }

    /// Replaces `out` with all entries. `stamp` stands in for the stored ones, and `columns` is scratch space.
    pub fn read_all(&self, stamp: Option<u64>, columns: &mut [Vec<Id>; 4], out: &mut Vec<Entry>) {
        self.read_some(0..self.len(), stamp, columns, out);
    }

    /// As [`IndexBlock::read_all`], for some `entries`.
    #[inline]
    pub fn read_some(
        &self,
        entries: Range<usize>,
        stamp: Option<u64>,
        columns: &mut [Vec<Id>; 4],
        out: &mut Vec<Entry>,
    ) {
        columns.iter_mut().for_each(Vec::clear);
        self.read(0, entries.clone(), columns);
        let [a, b, c, d] = columns.each_ref().map(|column| &column[..entries.len()]);
        let stamp = stamp.or(self.stamps.constant());
        out.clear();
        out.extend((0..entries.len()).map(|row| Entry {
            columns: [a[row].0, b[row].0, c[row].0, d[row].0],
            stamp: stamp.unwrap_or_else(|| self.stamp(entries.start + row)),
        }));
    }

    /// For each stretch of `entries` that agrees in its first `read_columns`, appends its length to `times`, and those of
    /// the columns that come after the prefix.
    pub fn sum(
        &self,
        prefix_len: usize,
        read_columns: usize,
        entries: Range<usize>,
        columns: &mut [Vec<Id>; 4],
        times: &mut Vec<u64>,
    ) {
        if entries.is_empty() {
            return;
        }
        if read_columns <= prefix_len {
            return times.push(entries.len() as u64);
        }
        let ([firsts, seconds], mut start) = (self.branches(&entries), entries.start);
        let mut length_until = |second: usize| {
            let end = self.second_start(second).clamp(start, entries.end);
            (end - std::mem::replace(&mut start, end)) as u64
        };
        if prefix_len == 0 {
            self.firsts.extend(&self.bytes, firsts.clone(), &mut columns[0]);
            if read_columns == 1 {
                return times.extend(firsts.map(|first| length_until(self.first_start(first + 1))));
            }
            spread(&mut columns[0], firsts, seconds.clone(), |first| self.first_start(first));
        }
        self.seconds.extend(&self.bytes, seconds.clone(), &mut columns[1]);
        times.extend(seconds.map(|second| length_until(second + 1)));
    }

    /// How many distinct pairs of first and second column, and how many entries, sort before `key`.
    pub fn rank(&self, key: &Key) -> (usize, usize) {
        let (pairs, entries) = self.locate(key);
        (pairs, entries.start)
    }

    /// How many pairs sort before `key`, and the entries of its own pair from `key` on.
    fn locate(&self, key: &Key) -> (usize, Range<usize>) {
        let absent = |second: usize| (second, self.second_start(second)..self.second_start(second));
        let (first, is_there) = self.firsts.lower_bound(&self.bytes, 0..self.first_count.into(), key[0]);
        if !is_there {
            return absent(self.first_start(first));
        }
        let (second, is_there) = self.seconds.lower_bound(&self.bytes, self.seconds_of(first), key[1]);
        if !is_there {
            return absent(second);
        }
        let entries = self.entries_of(second);
        (second, self.thirds.lower_bound(&self.bytes, entries.clone(), key[2]).0..entries.end)
    }
}

/// Replaces the last values of `column`, which are those of the trie's `nodes`, with one for each of `entries`.
fn spread(
    column: &mut Vec<Id>,
    nodes: Range<usize>,
    entries: Range<usize>,
    start_of: impl Fn(usize) -> usize,
) {
    let start = column.len() - nodes.len();
    if nodes.len() == entries.len() {
        return;
    }
    let mut is_start = [false; BLOCK_ENTRIES_MAX + 1];
    nodes.clone().skip(1).for_each(|node| is_start[start_of(node)] = true);
    column.resize(start + entries.len(), Id(0));
    // From the end, so that no value is overwritten before it has been copied. This has no branch to mispredict.
    let (values, mut node) = (&mut column[start..], nodes.len().min(entries.len()) - 1);
    for (row, is_start) in is_start[entries].iter().enumerate().rev() {
        values[row] = values[node];
        node = node.saturating_sub(usize::from(*is_start));
    }
}

/// The stretches of `keys` that agree in `column`, each with its position. They agree in the columns before.
#[inline(always)]
fn groups(keys: &[[Id; 3]], column: usize) -> impl Iterator<Item = (usize, &[[Id; 3]])> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let rest = &keys[start..];
        let is_same = |key: &[Id; 3]| key[column] == rest[0][column];
        let len = if is_same(rest.last()?) { rest.len() } else { gallop(rest, is_same) };
        start += len;
        Some((start - len, &rest[..len]))
    })
}

/// As [`intersect`], for the keys from `position` on, by one pass over both sides.
#[inline(never)]
fn merge(
    column: &Column,
    bytes: &[u8],
    range: Range<usize>,
    keys: &[[Id; 3]],
    mut position: usize,
    level: usize,
    mut found: impl FnMut(usize, usize),
) {
    let mut values = Vec::with_capacity(range.len());
    column.extend(bytes, range.clone(), &mut values);
    let (mut hits, mut count, mut index) = ([(0u32, 0u32); BLOCK_ENTRIES_MAX], 0, 0);
    while let (Some(key), Some(&value)) = (keys.get(position), values.get(index)) {
        // Without a branch, which could not be predicted.
        hits[count % BLOCK_ENTRIES_MAX] = (position as u32, index as u32);
        count += usize::from(key[level] == value);
        position += usize::from(key[level] <= value);
        index += usize::from(value <= key[level]);
    }
    hits[..count]
        .iter()
        .for_each(|&(position, index)| found(position as usize, range.start + index as usize));
}

/// Calls `found` with the position of each key whose column `level` is among the sorted values of `range`,
/// and the first index of that value. The shorter side searches the longer.
#[inline(always)]
fn intersect(
    column: &Column,
    bytes: &[u8],
    range: Range<usize>,
    keys: &[[Id; 3]],
    level: usize,
    mut found: impl FnMut(usize, usize),
) {
    if range.is_empty() {
        return;
    }
    let mut position = 0;
    // A young run's first block is dealt all the keys of older terms, which need no search each.
    if keys.len() > HITS_PER_ROUND {
        let least = Id(column.get(bytes, range.start));
        position = gallop(keys, |key| key[level] < least);
    }
    if keys.len() - position > 2 * range.len() {
        for index in range {
            let value = Id(column.get(bytes, index));
            position += gallop(&keys[position..], |key| key[level] < value);
            let Some(key) = keys.get(position) else { return };
            if key[level] == value {
                found(position, index);
                position += 1;
            }
        }
        return;
    }
    if keys.len() - position >= MERGED_KEYS_MIN.max(range.len() / 2) {
        return merge(column, bytes, range, keys, position, level, found);
    }
    let search = column.search(bytes, range);
    while position < keys.len() {
        // Without a branch on each outcome, whose mispredictions would cost more than the searches.
        let (mut hits, mut count) = ([(0, 0); HITS_PER_ROUND], 0);
        let end = keys.len().min(position + HITS_PER_ROUND);
        let mut note = |position: usize, (index, value): (usize, u64)| {
            hits[count % HITS_PER_ROUND] = (position as u32, index as u32);
            count += usize::from(value == keys[position][level].0);
        };
        while position + SEARCH_LANES <= end {
            let targets: [u64; SEARCH_LANES] = std::array::from_fn(|lane| keys[position + lane][level].0);
            search.run(targets).into_iter().enumerate().for_each(|(lane, hit)| note(position + lane, hit));
            position += SEARCH_LANES;
        }
        while position < end {
            note(position, search.run([keys[position][level].0])[0]);
            position += 1;
        }
        hits[..count].iter().for_each(|&(position, index)| found(position as usize, index as usize));
    }
}

#[derive(Default)]
pub(crate) struct IndexEncoder {
    columns: [Vec<u64>; 7],
    encoder: ColumnEncoder,
    /// Which of `columns` is searched for frequent values.
    mixed_column: Option<usize>,
    frequent: FrequentEncoder,
    /// `None` before format 14.
    graphs: Option<GraphEncoder>,
}

impl IndexEncoder {
    /// An encoder for the entries of `order`. Only where the subject comes first do the objects of different
    /// predicates alternate, and there the slower reading of frequent values matters little.
    pub fn for_order(order: Order) -> Self {
        let mixed_column = match order {
            Order::Sop => Some(2),
            Order::Spo => Some(4),
            _ => None,
        };
        Self { mixed_column, ..Self::default() }
    }

    pub fn shorten_graphs(&mut self) {
        self.graphs.get_or_insert_default();
    }

    /// Encodes 1 to [`BLOCK_ENTRIES_MAX`] sorted entries. Returns the number of distinct pairs. A caller that knows that they
    /// `are_distinct_inserts` saves it a pass.
    pub fn encode(&mut self, entries: &[Entry], are_distinct_inserts: bool, out: &mut Vec<u8>) -> usize {
        self.columns.iter_mut().for_each(Vec::clear);
        let [firsts, first_starts, seconds, second_starts, thirds, graphs, stamps] = &mut self.columns;
        fill_branches(entries, [firsts, first_starts, seconds, second_starts]);
        thirds.extend(entries.iter().map(|entry| entry.columns[2]));
        graphs.extend(entries.iter().map(|entry| entry.columns[3]));
        stamps.extend(entries.iter().map(|entry| entry.stamp));
        let pairs = seconds.len();
        for count in [entries.len(), pairs, firsts.len()] {
            put_varint(out, count as u64);
        }
        for (index, column) in self.columns.iter().enumerate() {
            let values =
                if Some(index) == self.mixed_column { self.frequent.encode(column, out) } else { column };
            match &mut self.graphs {
                Some(graphs) if index == GRAPH_COLUMN => graphs.encode(values, &mut self.encoder, out),
                _ => self.encoder.encode(values, out),
            }
        }
        let (mut flags, mut dead) = (DISTINCT_QUADS | ONLY_INSERTS, [0u8; BLOCK_ENTRIES_MAX / 8]);
        for (index, entry) in entries.iter().enumerate().take_while(|_| !are_distinct_inserts) {
            let is_repeat = index > 0 && entries[index - 1].is_of_same_quad(entry);
            if is_repeat || !entry.is_insert() {
                dead[index / 8] |= 1 << (index % 8);
                flags |= LISTS_DEAD;
                flags &= !if is_repeat { DISTINCT_QUADS } else { 0 }
                    & !if entry.is_insert() { 0 } else { ONLY_INSERTS };
            }
        }
        if flags & LISTS_DEAD != 0 {
            out.extend(&dead[..entries.len().div_ceil(8)]);
        }
        out.extend(PADDING);
        out.push(flags);
        pairs
    }
}

/// Fills the two upper levels of the trie: their distinct values, and where the children of each start.
fn fill_branches(entries: &[Entry], mut columns: [&mut Vec<u64>; 4]) {
    let [firsts, first_starts, seconds, second_starts] = columns.each_mut().map(|column| {
        column.resize(entries.len() + 1, 0);
        &mut column[..=entries.len()]
    });
    let (mut first_count, mut pair_count) = (0, 0);
    let mut previous = (!entries[0].columns[0], 0);
    // Each value is written, and counted only if it is new, because a branch would be mispredicted.
    for (index, &Entry { columns: [first, second, ..], .. }) in entries.iter().enumerate() {
        (firsts[first_count], first_starts[first_count]) = (first, pair_count as u64);
        (seconds[pair_count], second_starts[pair_count]) = (second, index as u64);
        first_count += usize::from(first != previous.0);
        pair_count += usize::from((first != previous.0) | (second != previous.1));
        previous = (first, second);
    }
    (first_starts[first_count], second_starts[pair_count]) = (pair_count as u64, entries.len() as u64);
    for (column, len) in columns.into_iter().zip([first_count, first_count + 1, pair_count, pair_count + 1]) {
        column.truncate(len);
    }
}
