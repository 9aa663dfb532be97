//! Putting the rows of many layers in order at once.
//!
//! The runs of bulk loads are of like size, and their keys alternate. Merging each into the rows before it would move every row
//! once for each run (journal/unmerged-runs.md).

use hexad_model::Id;

use super::matches::{Matches, MergeBuffers, TOMBSTONE};

/// The last rows of some [`Matches`], which are of one key.
#[derive(Default)]
pub(super) struct Interleaved {
    /// For each row, a number that is higher if its layer is newer.
    layers: Vec<u32>,
    /// A row's position among these, below a sort key.
    words: Vec<u64>,
}

impl Interleaved {
    pub fn is_empty(&self) -> bool {
        self.layers.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        self.layers.capacity() * size_of::<u32>() + self.words.capacity() * size_of::<u64>()
    }

    /// Notes that the next so many rows are sorted, and newer than those before.
    pub fn add_layer(&mut self, rows: usize) {
        self.layers.resize(self.layers.len() + rows, self.layers.len() as u32);
    }

    /// Sorts the rows, and forgets them. A row that a newer layer hides becomes a tombstone, and the result says whether any did.
    pub fn merge(&mut self, matches: &mut Matches, prefix_len: usize, buffers: &mut MergeBuffers) -> bool {
        let start = matches.len() - self.layers.len();
        self.words.clear();
        self.words.extend(0..self.layers.len() as u64);
        let columns = matches.columns.each_ref().map(|column| column.get(start..).unwrap_or_default());
        let is_any_hidden =
            sort(&mut self.words, &columns[prefix_len..], &self.layers, &mut matches.key[start..]);
        matches.reorder(start, self.words.iter().map(|word| start + row_of(*word)), prefix_len, buffers);
        self.layers.clear();
        is_any_hidden
    }
}

#[inline(always)]
fn row_of(word: u64) -> usize {
    word as u32 as usize
}

/// Sorts rising rows by `columns`.
fn sort(words: &mut [u64], columns: &[&[Id]], layers: &[u32], keys: &mut [u32]) -> bool {
    let layer_of = |word: &u64| layers[row_of(*word)];
    let Some((ids, later_columns)) = columns.split_first() else {
        // They are of one quad, and a layer has its newest version first.
        let newest = words.partition_point(|word| layer_of(word) < layer_of(&words[words.len() - 1]));
        words[..newest].iter().for_each(|word| keys[row_of(*word)] = TOMBSTONE);
        return true;
    };
    let values = words.iter().map(|word| ids[row_of(*word)].0);
    let (least, most) = values.fold((u64::MAX, 0), |(least, most), id| (least.min(id), most.max(id)));
    if least == most {
        return sort(words, later_columns, layers, keys);
    }
    // Ids of one kind fit in the word. Of others the high bits do, and the same column then settles the ties.
    let shift = ((most - least).ilog2() + 1).saturating_sub(u32::BITS);
    for word in words.iter_mut() {
        *word = (ids[row_of(*word)].0 - least) >> shift << u32::BITS | row_of(*word) as u64;
    }
    words.sort_unstable();
    let (columns, mut is_any_hidden) = (if shift == 0 { later_columns } else { columns }, false);
    for ties in words.chunk_by_mut(|a, b| (a ^ b) >> u32::BITS == 0) {
        if ties.len() > 1 && layer_of(&ties[0]) != layer_of(&ties[ties.len() - 1]) {
            is_any_hidden |= sort(ties, columns, layers, keys);
        }
    }
    is_any_hidden
}
