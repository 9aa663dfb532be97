//! The rows that a scan returns, and how the rows of several layers are put in order among them.

use std::cmp::Ordering;
use std::ops::Range;

use hexad_model::Id;

/// Stands in a row's `key` while layers are merged, if the row is a tombstone or one hides it. No caller ever sees it.
pub(super) const TOMBSTONE: u32 = u32::MAX;

/// Visible quads in index order, as columns.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Matches {
    /// For each row, the position of its key among the scan's keys.
    pub key: Vec<u32>,
    /// In the scan's order, with the graph last. The columns of the prefix stay empty.
    pub columns: [Vec<Id>; 4],
    /// How many quads each row stands for. Empty if that is one for all.
    pub times: Vec<u64>,
}

/// Buffers that [`Matches::merge`] reuses.
#[derive(Default)]
pub(super) struct MergeBuffers {
    rows: Vec<u32>,
    keys: Vec<u32>,
    ids: Vec<Id>,
}

impl MergeBuffers {
    pub fn size_bytes(&self) -> usize {
        (self.rows.capacity() + self.keys.capacity()) * size_of::<u32>()
            + self.ids.capacity() * size_of::<Id>()
    }
}

impl Matches {
    /// The number of rows.
    #[inline]
    pub fn len(&self) -> usize {
        self.key.len()
    }

    pub fn is_empty(&self) -> bool {
        self.key.is_empty()
    }

    /// How many quads a row stands for.
    pub fn times(&self, row: usize) -> u64 {
        self.times.get(row).copied().unwrap_or(1)
    }

    /// How many quads all rows stand for.
    pub fn quads(&self) -> usize {
        if self.times.is_empty() { self.len() } else { self.times.iter().sum::<u64>() as usize }
    }

    pub(crate) fn size_bytes(&self) -> usize {
        let ids: usize = self.columns.iter().map(Vec::capacity).sum();
        self.key.capacity() * size_of::<u32>() + (ids + self.times.capacity()) * size_of::<Id>()
    }

    /// Makes room for `rows` in all.
    pub(super) fn reserve(&mut self, rows: usize, prefix_len: usize) {
        self.key.reserve_exact(rows.saturating_sub(self.key.len()));
        for column in &mut self.columns[prefix_len..] {
            column.reserve_exact(rows.saturating_sub(column.len()));
        }
    }

    pub(super) fn truncate(&mut self, rows: usize) {
        self.key.truncate(rows);
        self.times.truncate(rows);
        self.columns.iter_mut().for_each(|column| column.truncate(rows));
    }

    /// Moves `rows` to the end of `to`, which has no sums.
    pub(super) fn move_rows(&mut self, rows: Range<usize>, prefix_len: usize, to: &mut Self) {
        if !self.times.is_empty() {
            to.times.extend(self.times.drain(rows.clone()));
        }
        to.key.extend(self.key.drain(rows.clone()));
        for (from, to) in self.columns.iter_mut().zip(&mut to.columns).skip(prefix_len) {
            to.extend(from.drain(rows.clone()));
        }
    }

    #[inline]
    pub(super) fn push(&mut self, key: u32, columns: &[u64; 4], prefix_len: usize) {
        self.key.push(key);
        (prefix_len..4).for_each(|index| self.columns[index].push(Id(columns[index])));
    }

    /// Fills in the rest of the rows that have their `times`, and only some of their columns.
    pub(super) fn complete_sums(&mut self, key: u32, graph: Id, prefix_len: usize) {
        let rows = self.times.len();
        self.key.resize(rows, key);
        self.columns[prefix_len..3].iter_mut().for_each(|column| column.resize(rows, Id(0)));
        self.columns[3].resize(rows, graph);
    }

    /// Orders two rows of one key.
    #[inline]
    pub(super) fn compare(&self, a: usize, b: usize, prefix_len: usize) -> Ordering {
        let mut orders = self.columns[prefix_len..].iter().map(|column| column[a].cmp(&column[b]));
        orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
    }

    #[inline]
    pub(super) fn copy_row(&mut self, from: usize, to: usize, prefix_len: usize) {
        self.columns[prefix_len..].iter_mut().for_each(|column| column[to] = column[from]);
    }

    /// Merges the sorted rows `older` with the sorted rows after them, which are of the same key and from a newer
    /// layer. A quad that is in both is taken from the newer.
    pub(super) fn merge(&mut self, older: Range<usize>, prefix_len: usize, buffers: &mut MergeBuffers) {
        let leading = &self.columns[prefix_len][..older.end];
        let first_newer = self.columns[prefix_len][older.end];
        let start = older.start + leading[older.start..].partition_point(|id| *id < first_newer);
        let (rows, mut next) = (&mut buffers.rows, start);
        rows.clear();
        for newer in older.end..self.len() {
            let (from, id) = (next, self.columns[prefix_len][newer]);
            // The leading column nearly always decides, so the others are compared only on a tie.
            next += count_below(&leading[next..], id);
            let mut is_replaced = false;
            while leading.get(next) == Some(&id) {
                match self.compare(next, newer, prefix_len) {
                    Ordering::Less => next += 1,
                    order => {
                        is_replaced = order.is_eq();
                        break;
                    }
                }
            }
            rows.extend(from as u32..next as u32);
            next += usize::from(is_replaced);
            rows.push(newer as u32);
        }
        rows.extend(next as u32..older.end as u32);
        self.gather_rows(start, prefix_len, buffers);
    }

    /// Replaces the rows from `start` on with those at `rows`.
    pub(super) fn reorder(
        &mut self,
        start: usize,
        rows: impl Iterator<Item = usize>,
        prefix_len: usize,
        buffers: &mut MergeBuffers,
    ) {
        buffers.rows.clear();
        buffers.rows.extend(rows.map(|row| row as u32));
        self.gather_rows(start, prefix_len, buffers);
    }

    fn gather_rows(&mut self, start: usize, prefix_len: usize, buffers: &mut MergeBuffers) {
        gather(&mut self.key, start, &buffers.rows, &mut buffers.keys);
        for column in &mut self.columns[prefix_len..] {
            gather(column, start, &buffers.rows, &mut buffers.ids);
        }
    }

    /// Removes the tombstones after `older`, and marks the rows of `older` that they hide. Returns whether there
    /// were any such rows. They stay where they are, so that all layers' tombstones move the rest only once.
    pub(super) fn apply_tombstones(&mut self, older: Range<usize>, prefix_len: usize) -> bool {
        let (mut next, mut is_any_hidden) = (older.start, false);
        let leading = &self.columns[prefix_len];
        for tombstone in older.end..self.len() {
            if self.key[tombstone] != TOMBSTONE {
                continue;
            }
            let id = leading[tombstone];
            next += count_below(&leading[next..older.end], id);
            // The leading column nearly always decides, so the others are compared only on a tie.
            while next < older.end && leading[next] == id {
                let order = self.compare(next, tombstone, prefix_len);
                if order.is_eq() {
                    (self.key[next], is_any_hidden) = (TOMBSTONE, true);
                }
                if order.is_ge() {
                    break;
                }
                next += 1;
            }
        }
        self.drop_tombstones(older.end, prefix_len);
        is_any_hidden
    }

    /// Removes the tombstones among the rows from `start` on.
    pub(super) fn drop_tombstones(&mut self, start: usize, prefix_len: usize) {
        let keys = &mut self.key[start..];
        let [a, b, c, d] = self.columns.each_mut().map(|column| column.get_mut(start..).unwrap_or_default());
        let kept = match prefix_len {
            0 => keep_live(keys, [a, b, c, d]),
            1 => keep_live(keys, [b, c, d]),
            2 => keep_live(keys, [c, d]),
            _ => keep_live(keys, [d]),
        };
        self.truncate(start + kept);
    }
}

/// How many of the sorted `ids` are below `limit`. It counts eight at a time without a branch, since the answer
/// is mostly small and cannot be predicted.
#[inline(always)]
fn count_below(ids: &[Id], limit: Id) -> usize {
    let whole = ids.as_chunks::<8>().0.iter().take_while(|eight| eight[7] < limit).count() * 8;
    match ids[whole..].first_chunk::<8>() {
        Some(eight) => whole + eight.iter().filter(|id| **id < limit).count(),
        None => whole + ids[whole..].iter().filter(|id| **id < limit).count(),
    }
}

/// Moves the rows that are not tombstones to the front, without a branch, and returns their number.
#[inline(always)]
fn keep_live<const N: usize>(keys: &mut [u32], columns: [&mut [Id]; N]) -> usize {
    let (mut columns, mut kept) = (columns.map(|column| &mut column[..keys.len()]), 0);
    for row in 0..keys.len() {
        let (key, to) = (keys[row], kept.min(row));
        keys[to] = key;
        columns.iter_mut().for_each(|column| column[to] = column[row]);
        kept += usize::from(key != TOMBSTONE);
    }
    kept
}

/// Replaces the values from `start` on with those at `rows`.
fn gather<T: Copy + Eq>(column: &mut Vec<T>, start: usize, rows: &[u32], buffer: &mut Vec<T>) {
    // Keys and graphs are mostly the same throughout, and comparing them is much faster than moving them.
    let first = column[start];
    if column[start..].chunks(32).all(|chunk| chunk.iter().fold(true, |same, value| same & (*value == first)))
    {
        return column.truncate(start + rows.len());
    }
    buffer.clear();
    buffer.extend(rows.iter().map(|row| column[*row as usize]));
    column.truncate(start);
    column.extend_from_slice(buffer);
}
