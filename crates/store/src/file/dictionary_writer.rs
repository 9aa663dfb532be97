//! Writing a dictionary run: terms by id, and ids by hash.

use std::io::Write;

use hexad_model::{Commit, Error, Format, Id, Result, TermRef};

use super::table::Rank;
use super::table_writer::{EntryWriter, INDEX_PAGE_BLOCKS_MAX, Output, TableWriter};
use super::{Arrival, Inventory, Root, bucket_of_hash_key, hash_entry, hash_key, term_key};
use crate::codec::TermEncoder;
use crate::entry::{Entry, Key};

const INDEX_PAGE_TEXT_BYTES: usize = 1 << 20;

/// Streams a dictionary file to `sink`. Its memory is an index page's text, and 24 bytes for each term of one
/// bucket.
pub struct DictionaryWriter<W> {
    output: Output<W>,
    terms: TableWriter,
    index_page: TermEncoder,
    previous_key: Option<u64>,
    hashes: EntryWriter,
    bucket_hashes: Vec<Key>,
    inventory: Inventory,
}

impl<W: Write> DictionaryWriter<W> {
    pub fn new(sink: W) -> Self {
        Self {
            output: Output::new(sink),
            terms: TableWriter::default(),
            index_page: TermEncoder::default(),
            previous_key: None,
            hashes: EntryWriter::default(),
            bucket_hashes: Vec::new(),
            inventory: Inventory::EMPTY,
        }
    }

    /// Has it write what a cluster in `format` does. Otherwise it writes what every cluster can read.
    pub fn in_format(mut self, format: Format) -> Self {
        self.output.format = format;
        self
    }

    /// Adds a term of a bulk load, whose commit is not known yet. Ids must rise by bucket, then kind, then counter.
    pub fn push(&mut self, id: Id, term: TermRef<'_>) -> Result<()> {
        self.push_committed(0, id, term)
    }

    /// As [`Self::push`], for a term that `commit` has added.
    pub(crate) fn push_committed(&mut self, commit: Commit, id: Id, term: TermRef<'_>) -> Result<()> {
        let hash = hash_key(id.bucket(), term.stable_hash());
        if !id.is_stored() {
            return Err(Error::Internal(format!("{id:?} cannot be the id of {}", term.encoded())));
        }
        if self.bucket_hashes.last().is_some_and(|last| bucket_of_hash_key(last[0]) != id.bucket()) {
            self.end_bucket()?;
        }
        self.bucket_hashes.push(hash_entry(hash, id));
        self.push_term(Arrival { commit, key: term_key(id) }, term.encoded())
    }

    /// Adds to the terms alone. A merge gives the hashes separately, to keep their order.
    pub(crate) fn push_term(&mut self, arrival: Arrival, term: &str) -> Result<()> {
        let Arrival { commit, key } = arrival;
        if self.previous_key.replace(key) >= Some(key) {
            return Err(Error::Internal("the ids of a dictionary are not sorted and distinct".into()));
        }
        let is_full = self.index_page.block_count() == INDEX_PAGE_BLOCKS_MAX
            || self.index_page.text_bytes() >= INDEX_PAGE_TEXT_BYTES;
        if is_full && self.index_page.starts_block(key, term) {
            self.end_index_page()?;
        }
        self.index_page.push(key, commit, term);
        self.inventory.add(arrival, term);
        Ok(())
    }

    pub(crate) fn push_hash(&mut self, [hash, zero, id]: Key) -> Result<()> {
        self.hashes.pending.push(Entry::new([hash, zero, id, 0], 0, true));
        if self.hashes.is_block_full() { self.hashes.end_block(&mut self.output, false) } else { Ok(()) }
    }

    /// About the size of the file so far. Text that is not yet compressed counts as half.
    pub(crate) fn size_bytes(&self) -> u64 {
        self.output.offset + self.index_page.text_bytes() as u64 / 2
    }

    fn end_bucket(&mut self) -> Result<()> {
        let mut hashes = std::mem::take(&mut self.bucket_hashes);
        hashes.sort_unstable();
        hashes.drain(..).try_for_each(|entry| self.push_hash(entry))?;
        self.bucket_hashes = hashes;
        Ok(())
    }

    fn end_index_page(&mut self) -> Result<()> {
        let symbols = self.index_page.finish(|bytes, [first, last], terms| {
            let size = Rank { entries: terms as u64, pairs: 0 };
            self.terms.write_block(&mut self.output, bytes, [last, first, 0], size)
        })?;
        self.terms.end_index_page(&mut self.output, &symbols)
    }

    /// Writes the root and flushes. Syncing the sink is left to the caller.
    pub fn finish(mut self) -> Result<W> {
        self.end_bucket()?;
        self.end_index_page()?;
        let hashes = self.hashes.finish(&mut self.output)?;
        let inventory = self.inventory;
        self.output.finish(&Root::Dictionary { terms: self.terms.index_pages, hashes, inventory })
    }
}
