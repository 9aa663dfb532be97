//! The merge join of a sorted list of keys with one ordering.
//!
//! A snapshot is a stack of layers: runs, memtables and overlays. A scan has two steps.
//!
//! 1. Each layer is searched on its own for *hits*: the ranges of its entries that match a key (`search`). Keys
//!    that a layer's Bloom filter rules out are left out first (`candidates`).
//! 2. The hits are decoded in key order, straight into the caller's columns (`layer`). Where several layers have
//!    the same key, their rows are appended oldest first. New terms have higher ids, so that is mostly their
//!    order already, and only otherwise are the rows merged (`matches`), or sorted if that would take many merges (`interleave`).
//!
//! A caller that reads only the first columns, as a count does, can ask for [sums](Scan::sum_after). A block that no
//! other layer overlaps then gives one row for each branch of its trie, and its entries are never decoded.

mod candidates;
mod histogram;
mod interleave;
mod layer;
mod matches;
mod search;

use std::ops::Range;
use std::sync::Arc;

use hexad_model::{Id, Order, Result};
use hexad_runtime::{Pool, Reservation};

use crate::entry::Key;
use crate::snapshot::View;
use histogram::Histogram;
use interleave::Interleaved;
use layer::{Layer, Room};
pub use matches::Matches;
use matches::MergeBuffers;
pub(crate) use search::Hit;

/// The caller's columns start with room for this many rows for each key, and grow by this factor.
const RESERVED_ROWS_PER_KEY: usize = 16;
const RESERVED_ROWS_MAX: usize = 64 << 10;
/// Constant columns are filled in strides, which may overshoot by this many rows.
const SLACK_ROWS: usize = 32;
/// A layer gives at least this many rows of a key at a time, however few the caller wants.
const STEP_ROWS_MIN: usize = 64;
/// A batch of sums ends after this many entries for each row that it may have, so that it takes no longer.
const SUMMED_ENTRIES_PER_ROW: usize = 64;
/// If the rows of a key would take more merges than this, the rest are sorted.
const MERGES_MAX: usize = 2;
/// About so many are sorted at a time, which the processor's cache holds.
const SORTED_ROWS: usize = 4096;
const UNCHARGED_BYTES_MAX: usize = 16 << 10;

/// What a scan looks for.
pub(crate) struct Request {
    pub view: Arc<View>,
    pub order: Order,
    pub prefix_len: usize,
    pub keys: Arc<Vec<[Id; 3]>>,
    /// Narrows the entries of the only key.
    pub bounds: Option<Range<Key>>,
}

/// A scan in progress. After an error it must not be used again.
pub struct Scan {
    request: Request,
    /// How many of the first columns the caller reads, if it takes sums.
    read_columns: Option<usize>,
    /// If the caller reads only the last column.
    histogram: Option<Box<Histogram>>,
    /// Those that have hits left, oldest first. `None` before the first batch.
    layers: Option<Vec<Layer>>,
    /// Rows that did not fit in the last batch.
    surplus: Matches,
    buffers: MergeBuffers,
    interleaved: Interleaved,
    /// How many layers' rows were out of order in the last step that could have had any. The next is likely to be the same.
    interleaved_layers: usize,
    /// For the buffers, once they are large enough to matter.
    charge: Option<Reservation>,
}

impl Scan {
    pub(crate) fn new(request: Request) -> Self {
        assert!(request.prefix_len <= 3 && request.keys.len() < u32::MAX as usize);
        debug_assert!(request.keys.is_sorted_by(|a, b| a < b), "the keys of a scan are sorted and distinct");
        Self {
            request,
            read_columns: None,
            histogram: None,
            layers: None,
            surplus: Matches::default(),
            buffers: MergeBuffers::default(),
            interleaved: Interleaved::default(),
            interleaved_layers: 0,
            charge: None,
        }
    }

    /// Lets one row stand for many quads of one graph that agree in their first `columns`, which include the
    /// prefix. Its other columns mean nothing.
    pub fn sum_after(&mut self, columns: usize) {
        assert!((self.request.prefix_len..3).contains(&columns));
        self.read_columns = Some(columns);
    }

    /// Lets one row stand for many quads of one graph that agree in the column after a prefix of two, whatever their keys. The
    /// keys and the order of the rows then mean nothing.
    pub fn sum_over_keys(&mut self) {
        assert!(self.request.prefix_len == 2 && self.read_columns.is_none());
        self.histogram = Some(Box::default());
    }

    /// Replaces `matches` with the next rows, at most `max_rows` of them. False when none were left.
    pub fn next(&mut self, matches: &mut Matches, max_rows: usize) -> Result<bool> {
        let (max_rows, prefix_len) = (max_rows.max(1), self.request.prefix_len);
        let mut layers = self.layers.take().map_or_else(|| Layer::open_all(&self.request), Ok)?;
        matches.truncate(0);
        if !self.surplus.is_empty() {
            self.surplus.move_rows(0..max_rows.min(self.surplus.len()), prefix_len, matches);
        }
        let (mut reserved_rows, mut summed_entries) = (0, 0);
        while !layers.is_empty()
            && matches.len() < max_rows
            && summed_entries / SUMMED_ENTRIES_PER_ROW < max_rows
        {
            if matches.len() >= reserved_rows {
                // Doubling would copy every row about once more, and a look-up should not allocate a whole batch.
                reserved_rows = RESERVED_ROWS_PER_KEY * matches.len().max(self.request.keys.len());
                matches.reserve(reserved_rows.min(max_rows).min(RESERVED_ROWS_MAX) + SLACK_ROWS, prefix_len);
            }
            let room = (max_rows.min(reserved_rows) - matches.len()).max(STEP_ROWS_MIN);
            summed_entries += self.step(&mut layers, matches, room)?;
        }
        if let Some(histogram) = &mut self.histogram {
            histogram.flush(matches);
        }
        if !matches.times.is_empty() {
            matches.times.resize(matches.len(), 1);
        }
        if matches.len() > max_rows {
            matches.move_rows(max_rows..matches.len(), prefix_len, &mut self.surplus);
        }
        self.account(&layers);
        self.layers = Some(layers);
        Ok(!matches.is_empty())
    }

    /// Appends the next rows, about `room` at most from each layer. Returns how many entries went into sums.
    #[inline]
    fn step(&mut self, layers: &mut Vec<Layer>, matches: &mut Matches, room: usize) -> Result<usize> {
        let (mut first, mut key, mut next_key) = (0, u32::MAX, u32::MAX);
        for (index, layer) in layers.iter().enumerate() {
            next_key = next_key.min(key.max(layer.key()));
            (first, key) = if layer.key() < key { (index, layer.key()) } else { (first, key) };
        }
        let mut summed_entries = match self.histogram.as_mut().filter(|_| key < next_key) {
            Some(histogram) => layers[first].count_plain_keys(&self.request, next_key, histogram)?,
            None => 0,
        };
        let has_taken = summed_entries > 0
            || key < next_key
                && self.read_columns.is_none()
                && layers[first].take_plain_keys(&self.request, next_key, room, matches)?;
        if !has_taken {
            summed_entries = self.take_key(layers, key, matches, room)?;
        }
        if layers.iter().any(Layer::is_done) {
            layers.retain(|layer| !layer.is_done());
        }
        Ok(summed_entries)
    }

    /// Appends rows of one key from every layer that has it. If a layer has more of them than it has in hand or
    /// than there is room for, all stop at the same quad. Returns how many entries went into sums.
    fn take_key(
        &mut self,
        layers: &mut [Layer],
        key: u32,
        matches: &mut Matches,
        room: usize,
    ) -> Result<usize> {
        let (request, prefix_len) = (&self.request, self.request.prefix_len);
        let (room, merges_max) = match std::mem::take(&mut self.interleaved_layers) {
            ..=MERGES_MAX => {
                (Room::InOneHit(if self.read_columns.is_some() { usize::MAX } else { room }), MERGES_MAX)
            }
            _ => (Room::InAllHits((SORTED_ROWS / layers.len()).min(room).max(STEP_ROWS_MIN)), 0),
        };
        let of_key = || layers.iter().enumerate().filter(|(_, layer)| layer.key() == key);
        let bound = of_key().filter_map(|(_, layer)| layer.bound(request, room)).min();

        let mut summed_entries = 0;
        if let Some(columns) = self.read_columns {
            let mut within = of_key().filter(|(_, layer)| !layer.entries_through(request, bound).is_empty());
            if let (Some((only, _)), None) = (within.next(), within.next()) {
                summed_entries = layers[only].take_sums(request, bound, columns, matches)?;
            }
        }

        let (start, mut has_tombstones) = (matches.len(), false);
        for layer in layers.iter_mut().filter(|layer| layer.key() == key) {
            let older = start..matches.len();
            let is_sorted = self.interleaved.is_empty();
            if layer.take_through(request, bound, matches)? {
                has_tombstones |= !is_sorted || matches.apply_tombstones(older.clone(), prefix_len);
            }
            let is_interleaved = !older.is_empty()
                && matches.len() > older.end
                && matches.compare(older.end - 1, older.end, prefix_len).is_ge();
            self.interleaved_layers += usize::from(is_interleaved);
            if self.interleaved_layers > merges_max {
                self.interleaved.add_layer(if is_sorted { older.len() } else { 0 });
                self.interleaved.add_layer(matches.len() - older.end);
            } else if is_interleaved {
                matches.merge(older, prefix_len, &mut self.buffers);
            }
        }
        if !self.interleaved.is_empty() {
            has_tombstones |= self.interleaved.merge(matches, prefix_len, &mut self.buffers);
        }
        if has_tombstones {
            matches.drop_tombstones(start, prefix_len);
        }
        Ok(summed_entries)
    }

    /// The buffers are bounded, and a scan cannot do without them, so this never fails. It makes the operators
    /// around it spill a little sooner.
    fn account(&mut self, layers: &[Layer]) {
        let bytes = layers.iter().map(Layer::buffer_bytes).sum::<usize>()
            + self.surplus.size_bytes()
            + self.buffers.size_bytes()
            + self.histogram.as_ref().map_or(0, |it| it.size_bytes())
            + self.interleaved.size_bytes();
        if self.charge.is_some() || bytes > UNCHARGED_BYTES_MAX {
            let charge = self.charge.get_or_insert_with(|| self.request.view.memory.overhead(Pool::Query));
            charge.shrink(charge.bytes().saturating_sub(bytes));
            charge.force_grow(bytes - charge.bytes());
        }
    }
}
