//! Writing blocks, and the directories above them, in one pass.

use std::io::Write;

use hexad_model::{Error, Format, Order, Result};

use super::table::Rank;
use super::{Directory, Extent, checksum_of, seal};
use crate::codec::{BLOCK_ENTRIES_MAX, IndexEncoder};
use crate::entry::{Entry, Key};

pub(crate) const INDEX_PAGE_BLOCKS_MAX: usize = 128;

/// The file that one or two tables are written to. Their pages may interleave.
pub(crate) struct Output<W> {
    sink: W,
    pub offset: u64,
    pub format: Format,
}

impl<W: Write> Output<W> {
    pub fn new(sink: W) -> Self {
        Self { sink, offset: 0, format: Format::FIRST }
    }

    pub fn write_page(&mut self, bytes: &[u8]) -> Result<Extent> {
        let len = u32::try_from(bytes.len()).map_err(|_| Error::Invalid("a term is too long".into()))?;
        self.sink.write_all(bytes)?;
        self.offset += u64::from(len);
        Ok(Extent { offset: self.offset - u64::from(len), len, checksum: checksum_of(bytes) })
    }

    pub fn finish(mut self, root: &impl serde::Serialize) -> Result<W> {
        self.sink.write_all(&seal(root, self.format))?;
        self.sink.flush()?;
        Ok(self.sink)
    }
}

#[derive(Default)]
pub(crate) struct TableWriter {
    pub index_pages: Directory,
    blocks: Directory,
}

impl TableWriter {
    /// How many blocks the next index page has so far.
    pub fn unlisted_blocks(&self) -> usize {
        self.blocks.len()
    }

    pub fn write_block(
        &mut self,
        output: &mut Output<impl Write>,
        bytes: &[u8],
        last: Key,
        size: Rank,
    ) -> Result<()> {
        let end = self.blocks.end + size;
        self.blocks.push(last, output.write_page(bytes)?, end);
        Ok(())
    }

    pub fn end_index_page(&mut self, output: &mut Output<impl Write>, shared: &[u8]) -> Result<()> {
        let Some(last) = self.blocks.last() else { return Ok(()) };
        let bytes = postcard::to_stdvec(&(&self.blocks, shared)).expect("plain data serialises");
        self.index_pages.push(last, output.write_page(&bytes)?, self.blocks.end);
        self.blocks = Directory::starting_at(self.blocks.end);
        Ok(())
    }
}

/// Cuts sorted entries into blocks.
#[derive(Default)]
pub(super) struct EntryWriter {
    table: TableWriter,
    pub pending: Vec<Entry>,
    encoder: IndexEncoder,
    bytes: Vec<u8>,
}

impl EntryWriter {
    pub fn for_order(order: Order) -> Self {
        Self { encoder: IndexEncoder::for_order(order), ..Self::default() }
    }

    #[inline]
    pub fn is_block_full(&self) -> bool {
        self.pending.len() == BLOCK_ENTRIES_MAX
    }

    /// See [`IndexEncoder::encode`] for `are_distinct_inserts`.
    pub fn end_block(&mut self, output: &mut Output<impl Write>, are_distinct_inserts: bool) -> Result<()> {
        let Some(last) = self.pending.last() else { return Ok(()) };
        self.bytes.clear();
        if output.format >= super::EXTRAS_SINCE {
            self.encoder.shorten_graphs();
        }
        let pairs = self.encoder.encode(&self.pending, are_distinct_inserts, &mut self.bytes);
        let size = Rank { entries: self.pending.len() as u64, pairs: pairs as u64 };
        self.table.write_block(output, &self.bytes, last.key(), size)?;
        self.pending.clear();
        if self.table.blocks.len() == INDEX_PAGE_BLOCKS_MAX {
            self.table.end_index_page(output, &[])
        } else {
            Ok(())
        }
    }

    pub fn finish(mut self, output: &mut Output<impl Write>) -> Result<Directory> {
        self.end_block(output, false)?;
        self.table.end_index_page(output, &[])?;
        Ok(self.table.index_pages)
    }
}
