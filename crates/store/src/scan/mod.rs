//! The merge join of a sorted list of keys with one ordering.
//!
//! A snapshot is a stack of layers: runs, memtables and overlays. Each layer is joined with the keys on its own,
//! a batch at a time, and each side of that join gallops to the other's next value. So a young layer with
//! nothing for these keys costs a few seeks in all, not one for each key. Only the *matches* are merged, two
//! layers at a time from the youngest up, so that the many rows of the oldest are compared only once.
//!
//! A caller that reads only the first columns, as a count does, can ask for [sums](Scan::sum_after). A block that no
//! other layer overlaps then gives one row for each branch of its trie, and its entries are never decoded.

mod layer;
mod seeker;

use std::sync::Arc;

use hexad_model::{Id, Order, Result};
use hexad_runtime::{Pool, Reservation};

use crate::snapshot::View;
use layer::{Join, Layer, Row};

/// Rows that a layer finds ahead of the merge. It stops at the end of a block, so it may find a block more.
const LAYER_BATCH_ROWS: usize = 512;
const RESERVED_ROWS_MAX: usize = 64 << 10;
/// A batch of sums ends after this many entries for each row that it may have, so that it takes no longer.
const SUMMED_ENTRIES_PER_ROW: usize = 64;
const UNCHARGED_BYTES_MAX: usize = 16 << 10;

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

impl Matches {
    pub fn len(&self) -> usize {
        self.key.len()
    }

    pub fn is_empty(&self) -> bool {
        self.key.is_empty()
    }

    /// Empties it. Growing step by step would copy every row about once more.
    fn clear_for(&mut self, rows: usize, prefix_len: usize) {
        fn clear<T>(column: &mut Vec<T>, rows: usize) {
            column.clear();
            if column.capacity() < rows {
                *column = Vec::with_capacity(rows);
            }
        }
        clear(&mut self.key, rows);
        self.times.clear();
        for (index, column) in self.columns.iter_mut().enumerate() {
            clear(column, if index < prefix_len { 0 } else { rows });
        }
    }

    pub fn times(&self, row: usize) -> u64 {
        self.times.get(row).copied().unwrap_or(1)
    }

    /// How many quads all rows stand for.
    pub fn quads(&self) -> usize {
        if self.times.is_empty() { self.len() } else { self.times.iter().sum::<u64>() as usize }
    }

    fn push_sum(&mut self, key: u32, columns: [u64; 4], times: usize, prefix_len: usize) {
        self.times.resize(self.len(), 1);
        self.times.push(times as u64);
        self.key.push(key);
        (prefix_len..4).for_each(|index| self.columns[index].push(Id(columns[index])));
    }

    /// `rows` holds no tombstones.
    fn extend(&mut self, rows: &[Row], prefix_len: usize) {
        self.key.extend(rows.iter().map(layer::key_position));
        for (index, column) in self.columns.iter_mut().enumerate().skip(prefix_len) {
            column.extend(rows.iter().map(|row| Id(row.columns[index])));
        }
        if !self.times.is_empty() {
            self.times.resize(self.len(), 1);
        }
    }
}

/// After an error it must not be used again.
pub struct Scan {
    view: Arc<View>,
    order: Order,
    prefix_len: usize,
    keys: Arc<Vec<[Id; 3]>>,
    /// How many of the first columns the caller reads, if it takes sums.
    read_columns: Option<usize>,
    /// Those that may have rows left, oldest first.
    layers: Vec<Layer>,
    /// Visible rows, of which `taken` have been handed out.
    merged: Vec<Row>,
    taken: usize,
    spare: Vec<Row>,
    /// For the buffers, once they are large enough to matter.
    charge: Option<Reservation>,
}

impl Scan {
    pub(crate) fn new(view: Arc<View>, order: Order, prefix_len: usize, keys: Arc<Vec<[Id; 3]>>) -> Self {
        assert!(prefix_len <= 3 && u32::try_from(keys.len()).is_ok());
        debug_assert!(keys.is_sorted_by(|a, b| a < b), "the keys of a scan are sorted and distinct");
        debug_assert!(prefix_len == 0 || keys.iter().all(|key| key[prefix_len..].iter().all(|id| id.0 == 0)));
        let layers = Layer::all(&view, order);
        Self {
            view,
            order,
            prefix_len,
            keys,
            read_columns: None,
            layers,
            merged: Vec::new(),
            taken: 0,
            spare: Vec::new(),
            charge: None,
        }
    }

    /// Lets one row stand for many quads of one graph that agree in their first `columns`, which include the
    /// prefix. Its other columns mean nothing. A batch may then have up to a block more rows than were asked for.
    pub fn sum_after(&mut self, columns: usize) {
        assert!((self.prefix_len..3).contains(&columns));
        self.read_columns = Some(columns);
    }

    /// Replaces `matches` with the next rows, at most `max_rows` of them. False when none were left.
    pub fn next(&mut self, matches: &mut Matches, max_rows: usize) -> Result<bool> {
        let max_rows = max_rows.max(1);
        matches.clear_for(max_rows.min(RESERVED_ROWS_MAX), self.prefix_len);
        let mut summed_entries = 0;
        while matches.len() < max_rows && summed_entries / SUMMED_ENTRIES_PER_ROW < max_rows {
            if self.taken == self.merged.len() {
                if let Some(entries) = self.sum_block(matches)? {
                    summed_entries += entries;
                    continue;
                }
                self.refill(max_rows.min(LAYER_BATCH_ROWS))?;
                if !self.merge_layers() {
                    break;
                }
            }
            let rows = &self.merged[self.taken..];
            let rows = &rows[..rows.len().min(max_rows - matches.len())];
            matches.extend(rows, self.prefix_len);
            self.taken += rows.len();
        }
        self.account();
        Ok(!matches.is_empty())
    }

    /// The buffers are bounded, and a scan cannot do without them, so this never fails. It makes the operators
    /// around it spill a little sooner.
    fn account(&mut self) {
        let bytes = self.layers.iter().map(Layer::buffer_bytes).sum::<usize>()
            + (self.merged.capacity() + self.spare.capacity()) * size_of::<Row>();
        if self.charge.is_some() || bytes > UNCHARGED_BYTES_MAX {
            let charge = self.charge.get_or_insert_with(|| self.view.memory.empty(Pool::Query));
            charge.shrink(charge.bytes().saturating_sub(bytes));
            charge.force_grow(bytes - charge.bytes());
        }
    }

    /// Adds up the next block of the one layer that has no row in hand, if it ends before the rows of all others.
    /// Gives the number of its entries that matched.
    fn sum_block(&mut self, matches: &mut Matches) -> Result<Option<usize>> {
        let Some(columns) = self.read_columns else { return Ok(None) };
        let limit = self.layers.iter().filter_map(|layer| layer.rows().first()).map(Row::quad).min();
        let mut spent = self.layers.iter_mut().filter(|layer| layer.rows().is_empty());
        let (Some(layer), None) = (spent.next(), spent.next()) else { return Ok(None) };
        let join =
            Join { view: &self.view, order: self.order, prefix_len: self.prefix_len, keys: &self.keys };
        layer.sum_block(&join, columns, limit, matches)
    }

    /// Leaves only layers that have a row in hand.
    fn refill(&mut self, rows: usize) -> Result<()> {
        let join =
            Join { view: &self.view, order: self.order, prefix_len: self.prefix_len, keys: &self.keys };
        let mut is_any_done = false;
        for layer in self.layers.iter_mut().filter(|layer| layer.rows().is_empty()) {
            layer.fill(&join, rows)?;
            is_any_done |= layer.rows().is_empty();
        }
        if is_any_done {
            self.layers.retain(|layer| !layer.rows().is_empty());
        }
        Ok(())
    }

    /// Merges as far as every layer has read, which uses up one layer's rows. False if none was left.
    fn merge_layers(&mut self) -> bool {
        let Some(bound) = self.layers.iter().filter_map(|layer| layer.rows().last()).map(Row::quad).min()
        else {
            return false;
        };
        self.merged.clear();
        self.taken = 0;
        for layer in self.layers.iter_mut().rev() {
            if self.merged.is_empty() && layer.swap_if_all_within(bound, &mut self.merged) {
                continue;
            }
            let older = layer.take_through(bound);
            if !older.is_empty() {
                overlay(older, &self.merged, &mut self.spare);
                std::mem::swap(&mut self.merged, &mut self.spare);
            }
        }
        if self.layers.iter().any(Layer::has_tombstones) {
            self.merged.retain(Row::is_insert);
        }
        true
    }
}

/// Replaces `out` with the rows of both, in order. A quad that is in both is taken from `newer`.
fn overlay(mut older: &[Row], newer: &[Row], out: &mut Vec<Row>) {
    out.clear();
    out.reserve(older.len() + newer.len());
    for row in newer {
        while let [first, rest @ ..] = older
            && first.precedes(row)
        {
            out.push(*first);
            older = rest;
        }
        older = &older[usize::from(older.first().is_some_and(|first| first.is_of_same_quad(row)))..];
        out.push(*row);
    }
    out.extend_from_slice(older);
}
