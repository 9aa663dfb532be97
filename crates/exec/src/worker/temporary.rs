//! The terms that one attempt has computed on this node, and that no dictionary holds.
//!
//! They are numbered in the order in which they come. Their texts are kept in blocks in that order, and an index leads
//! from a term's hash to its number. Both go to disk when memory is short, a little at a time: first the blocks, and
//! then the index, one partition after another. What stays in memory is a few bytes for each block or page.

use std::sync::Arc;

use bytes::Bytes;
use hashbrown::HashTable;
use hexad_model::{Bands, Id, Result, TermList, TermRef};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::budget::{Grant, Share};
use crate::rows::SpillFile;

/// A block is closed once it is this large. Looking one term up on disk reads its whole block.
const BLOCK_BYTES: usize = 4 << 10;
/// Spilling a partition rewrites its file, so there are enough of them to keep that short.
const PARTITIONS: usize = 64;
const PAGE_ENTRIES: usize = 128;
/// An entry in a hash table that may just have doubled.
const ENTRY_BYTES: usize = 40;
/// What says where a block or a page is, in a vector that may just have doubled.
const ADDRESS_BYTES: usize = 2 * size_of::<(u64, Block)>();

/// A term's hash, and its number.
type Entry = (u64, u64);

pub(crate) struct TemporaryTerms {
    share: Arc<Share>,
    grant: Grant,
    len: u64,
    /// Each with the number of its first term. The first `spilled_blocks` are on disk, and the last is still open.
    blocks: Vec<(u64, Block)>,
    spilled_blocks: usize,
    text_file: Option<SpillFile>,
    /// The block that was last read from disk, with its position. Terms are mostly asked for in order.
    last_read: Option<(usize, TermList)>,
    /// Empty until there is a term, since most attempts have none.
    partitions: Vec<Partition>,
    /// The memory that spilling could free.
    spillable_bytes: usize,
}

enum Block {
    InMemory(TermList),
    OnDisk { offset: u64 },
}

#[derive(Default)]
struct Partition {
    recent: HashTable<Entry>,
    /// The older entries, sorted. Entries with one hash are on one page.
    file: Option<SpillFile>,
    /// The first hash of each page, and its offset.
    pages: Vec<(u64, u64)>,
}

impl TemporaryTerms {
    pub fn new(share: &Arc<Share>) -> Self {
        Self {
            share: share.clone(),
            grant: share.grant(),
            len: 0,
            blocks: Vec::new(),
            spilled_blocks: 0,
            text_file: None,
            last_read: None,
            partitions: Vec::new(),
            spillable_bytes: 0,
        }
    }

    /// The term's id. A temporary id wins over the `stored` one: the term may have been written since it was given out.
    /// Less than `spill_bytes_min` is never spilled.
    pub fn id(
        &mut self,
        term: TermRef<'_>,
        bands: &Bands,
        stored: Option<Id>,
        spill_bytes_min: usize,
    ) -> Result<Id> {
        if let Some(id) = stored.filter(|_| self.len == 0) {
            return Ok(id);
        }
        let hash = xxh3_64(term.encoded().as_bytes());
        let number = match (self.find(term, hash)?, stored) {
            (Some(number), _) => number,
            (None, Some(id)) => return Ok(id),
            (None, None) => {
                self.make_room(block_bytes(term) + ENTRY_BYTES, spill_bytes_min)?;
                self.push(term, hash)
            }
        };
        Ok(Id::temporary(term.kind(), bands.bucket(term), number))
    }

    /// The term with this number, if there is one.
    pub fn term(&mut self, number: u64) -> Result<Option<TermRef<'_>>> {
        if number >= self.len {
            return Ok(None);
        }
        let position = self.blocks.partition_point(|(first, _)| *first <= number) - 1;
        let (first, block) = &self.blocks[position];
        let terms = match *block {
            Block::InMemory(ref terms) => terms,
            Block::OnDisk { mut offset } => {
                if self.last_read.as_ref().is_none_or(|(read, _)| *read != position) {
                    let file = self.text_file.as_ref().expect("a block has been written to it");
                    self.last_read = file.read(&mut offset)?.map(|terms| (position, terms));
                }
                &self.last_read.as_ref().expect("the block is within the file").1
            }
        };
        Ok(Some(terms.get((number - first) as usize)))
    }

    fn find(&mut self, term: TermRef<'_>, hash: u64) -> Result<Option<u64>> {
        let Some(partition) = self.partitions.get(partition_of(hash)) else { return Ok(None) };
        let page = match partition.pages.partition_point(|(first, _)| *first <= hash).checked_sub(1) {
            Some(page) => partition.read_page(page)?,
            None => Vec::new(),
        };
        let entries = partition.recent.iter_hash(hash).chain(&page).filter(|entry| entry.0 == hash);
        // Different terms may have one hash, so the text decides.
        for number in entries.map(|entry| entry.1).collect::<SmallVec<[u64; 2]>>() {
            if self.term(number)? == Some(term) {
                return Ok(Some(number));
            }
        }
        Ok(None)
    }

    fn push(&mut self, term: TermRef<'_>, hash: u64) -> u64 {
        match self.blocks.last_mut() {
            Some((_, Block::InMemory(terms))) if terms.size_bytes() < BLOCK_BYTES => terms.push(term),
            _ => self.blocks.push((self.len, Block::InMemory([term].into_iter().collect()))),
        }
        self.partitions.resize_with(PARTITIONS, Partition::default);
        self.partitions[partition_of(hash)].recent.insert_unique(hash, (hash, self.len), |entry| entry.0);
        self.spillable_bytes += block_bytes(term) + ENTRY_BYTES;
        self.len += 1;
        self.len - 1
    }

    fn make_room(&mut self, more_bytes: usize, spill_bytes_min: usize) -> Result<()> {
        loop {
            let addresses = self.blocks.len() + self.len as usize / PAGE_ENTRIES;
            let (fixed_bytes, own_bytes) = (addresses * ADDRESS_BYTES + more_bytes, self.spillable_bytes);
            if self.grant.try_reserve_spillable(fixed_bytes + own_bytes) {
                return Ok(());
            }
            // With less than the addresses take, a partition's file would be rewritten for every few new entries.
            let is_little = own_bytes <= spill_bytes_min.max(addresses * ADDRESS_BYTES);
            if is_little || !(self.spill_block()? || self.spill_partition()?) {
                return self
                    .grant
                    .reserve_required(fixed_bytes + own_bytes, "keeping the terms that the query computes");
            }
        }
    }

    /// Writes the oldest block that is in memory and full to disk. False if there is none.
    fn spill_block(&mut self) -> Result<bool> {
        let Some((_, block)) = self.blocks.get_mut(self.spilled_blocks) else { return Ok(false) };
        let Block::InMemory(terms) = block else { unreachable!("only the first blocks are on disk") };
        if terms.size_bytes() < BLOCK_BYTES {
            return Ok(false);
        }
        let file = match &mut self.text_file {
            Some(file) => file,
            None => self.text_file.insert(SpillFile::create(&self.share)?),
        };
        let offset = file.write(terms)?;
        self.spillable_bytes -= terms.iter().map(block_bytes).sum::<usize>();
        *block = Block::OnDisk { offset };
        self.spilled_blocks += 1;
        Ok(true)
    }

    /// Merges the recent entries of the partition that has most into its file. False if none has any.
    fn spill_partition(&mut self) -> Result<bool> {
        let fullest = self.partitions.iter_mut().max_by_key(|partition| partition.recent.len());
        let Some(partition) = fullest.filter(|partition| !partition.recent.is_empty()) else {
            return Ok(false);
        };
        let mut recent: Vec<Entry> = partition.recent.iter().copied().collect();
        recent.sort_unstable();
        let (mut file, mut pages) = (SpillFile::create(&self.share)?, Vec::new());
        let (mut rest, mut waiting) = (&recent[..], Vec::new());
        for page in 0..partition.pages.len().max(1) {
            let next_hash = partition.pages.get(page + 1).map(|&(first, _)| first);
            let added = rest.partition_point(|entry| next_hash.is_none_or(|next| entry.0 < next));
            waiting.extend(partition.read_page(page)?);
            waiting.extend_from_slice(rest.split_off(..added).expect("they are among the rest"));
            // The stable sort merges sorted stretches in linear time.
            waiting.sort();
            let mut unwritten = &waiting[..];
            while unwritten.len() >= if next_hash.is_some() { PAGE_ENTRIES } else { 1 } {
                let last_hash = unwritten[unwritten.len().min(PAGE_ENTRIES) - 1].0;
                let entries;
                (entries, unwritten) =
                    unwritten.split_at(unwritten.partition_point(|entry| entry.0 <= last_hash));
                pages.push((entries[0].0, file.write(&Page::of(entries))?));
            }
            waiting = unwritten.to_vec();
        }
        *partition = Partition { recent: HashTable::new(), file: Some(file), pages };
        self.spillable_bytes -= recent.len() * ENTRY_BYTES;
        Ok(true)
    }
}

impl Partition {
    /// Empty if there is no such page.
    fn read_page(&self, page: usize) -> Result<Vec<Entry>> {
        let (Some(file), Some(&(_, mut offset))) = (&self.file, self.pages.get(page)) else {
            return Ok(Vec::new());
        };
        Ok(file.read::<Page>(&mut offset)?.map_or_else(Vec::new, |page| page.entries()))
    }
}

/// Entries as plain bytes, which are read far faster than numbers of varying length.
#[derive(Serialize, Deserialize)]
struct Page(Bytes);

impl Page {
    fn of(entries: &[Entry]) -> Self {
        Self(entries.iter().flat_map(|&(hash, number)| [hash, number]).flat_map(u64::to_le_bytes).collect())
    }

    fn entries(&self) -> Vec<Entry> {
        let (entries, _) = self.0.as_chunks::<8>().0.as_chunks::<2>();
        entries.iter().map(|&[hash, number]| (u64::from_le_bytes(hash), u64::from_le_bytes(number))).collect()
    }
}

/// A hash table uses the lowest and the highest bits of a hash, so this takes some from the middle.
fn partition_of(hash: u64) -> usize {
    (hash >> 32) as usize % PARTITIONS
}

/// What a term takes in a block, whose vectors may be half empty.
fn block_bytes(term: TermRef<'_>) -> usize {
    2 * (term.encoded().len() + size_of::<usize>())
}

#[cfg(test)]
mod tests {
    use hexad_model::Term;
    use hexad_runtime::sim;

    use super::*;
    use crate::Limits;
    use crate::budget::Budget;

    #[test]
    fn terms_keep_their_ids_when_they_spill() {
        sim::run(0, async |world| {
            let limits = Limits {
                operator_bytes: 64 << 10,
                batch_rows: 1,
                scramble_plans: false,
                spill_bytes: 1 << 30,
                long_tasks: 1,
            };
            let budget = Budget::new(&world.start(1), limits).unwrap();
            let mut temporary = TemporaryTerms::new(&budget.share());
            let term = |number: usize| {
                Term::iri(&format!("urn:{number}:{}", "x".repeat(number % 999 / 990 * 9_000)))
            };
            let mut ids = Vec::new();
            for number in 0..30_000 {
                ids.push(temporary.id(term(number).as_ref(), &Bands::NONE, None, 0).unwrap());
                assert_eq!(ids[number].counter(), number as u64);
                assert_eq!(
                    temporary.id(term(number / 2).as_ref(), &Bands::NONE, Some(Id(1)), 0).unwrap(),
                    ids[number / 2]
                );
            }
            assert!(temporary.partitions.iter().all(|partition| partition.pages.len() > 1));
            for (number, id) in ids.iter().enumerate() {
                assert_eq!(temporary.term(id.counter()).unwrap(), Some(term(number).as_ref()));
            }
            assert_eq!(temporary.term(30_000).unwrap(), None);
        });
    }
}
