//! What an index file of format 14 tells about its entries, so that they need not be read.
//!
//! No ordering begins with the graph. So a file of SPO also lists the subjects of each named graph, in tables of
//! `(graph, subject)` entries. A writer cannot sort all of a file's pairs in its memory, so each table covers a stretch of
//! subjects. Its least graph is kept in the root, which rules most tables out if subjects came graph by graph.

use std::io::Write;
use std::ops::Range;

use hexad_model::{Format, Id, Order, Result};
use serde::{Deserialize, Serialize};

use super::Directory;
use super::table_writer::{EntryWriter, Output};
use crate::codec::BLOCK_ENTRIES_MAX;
use crate::entry::Entry;

pub(crate) const EXTRAS_SINCE: Format = Format::V14;
/// A writer holds 16 bytes for each. Tests of the store cut tables far sooner, through [`super::RunWriter::with_table_pairs`].
pub(super) const TABLE_PAIRS: usize = 1 << 17;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Extras {
    pub irregular: IrregularBlocks,
    /// Each with its least graph.
    pub graph_tables: Vec<(Id, Directory)>,
}

/// A bit for each block that has a tombstone, or an entry of the same triple as the one before it. It ends with the last
/// such block. In any other stretch of blocks, there are as many triples as entries.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct IrregularBlocks(Vec<u64>);

impl IrregularBlocks {
    /// Whether any of the entries with these ranks is in such a block. All blocks but the last are full.
    pub fn overlap(&self, ranks: Range<u64>) -> bool {
        let blocks =
            ranks.start as usize / BLOCK_ENTRIES_MAX..(ranks.end as usize).div_ceil(BLOCK_ENTRIES_MAX);
        (blocks.start..blocks.end.min(self.0.len() * 64))
            .any(|block| self.0[block / 64] >> (block % 64) & 1 == 1)
    }

    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }

    fn insert(&mut self, block: usize) {
        self.0.resize(block / 64 + 1, 0);
        self.0[block / 64] |= 1 << (block % 64);
    }
}

pub(super) struct ExtrasWriter {
    extras: Extras,
    blocks: usize,
    /// Graphs and subjects that are in no table yet.
    pairs: Vec<(u64, u64)>,
    pub table_pairs: usize,
}

impl ExtrasWriter {
    pub fn new() -> Self {
        Self { extras: Extras::default(), blocks: 0, pairs: Vec::new(), table_pairs: TABLE_PAIRS }
    }

    /// Notes the next block's `entries`. See [`IrregularBlocks`].
    pub fn add_block(
        &mut self,
        order: Order,
        is_regular: bool,
        entries: &[Entry],
        output: &mut Output<impl Write>,
    ) -> Result<()> {
        if !is_regular {
            self.extras.irregular.insert(self.blocks);
        }
        self.blocks += 1;
        if order != Order::Spo {
            return Ok(());
        }
        for entry in entries.iter().filter(|entry| entry.graph() != Id::DEFAULT_GRAPH && entry.is_insert()) {
            let pair = (entry.columns[3], entry.columns[0]);
            if self.pairs.last() != Some(&pair) {
                if self.pairs.len() == self.table_pairs {
                    self.end_table(output)?;
                }
                self.pairs.push(pair);
            }
        }
        Ok(())
    }

    fn end_table(&mut self, output: &mut Output<impl Write>) -> Result<()> {
        self.pairs.sort_unstable();
        self.pairs.dedup();
        let Some(&(least_graph, _)) = self.pairs.first() else { return Ok(()) };
        let mut table = EntryWriter::default();
        for (graph, subject) in self.pairs.drain(..) {
            // With the subject last, the trie stores nothing else for each pair.
            table.pending.push(Entry::new([graph, 0, subject, 0], 0, true));
            if table.is_block_full() {
                table.end_block(output, true)?;
            }
        }
        self.extras.graph_tables.push((Id(least_graph), table.finish(output)?));
        Ok(())
    }

    pub fn finish(mut self, output: &mut Output<impl Write>) -> Result<Extras> {
        self.end_table(output)?;
        Ok(self.extras)
    }
}
