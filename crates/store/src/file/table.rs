//! Finding blocks in a table.

use std::io::IoSliceMut;
use std::ops::{Add, Range, RangeInclusive};
use std::sync::Arc;

use hexad_model::{Error, Result};
use hexad_runtime::{File, Reservation};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Extent, GROUP_BLOCKS, corrupt};
use crate::cache::{Cache, CacheSlots, Page};
use crate::codec::{Block, IndexBlock, LONG_BYTES};
use crate::entry::{Key, precedes};

fn unless_damaged<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(Error::Corrupt(_)) => Ok(None),
        read => read.map(Some),
    }
}

/// How much of a table comes before some point. Estimates are differences of these.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Rank {
    pub entries: u64,
    /// Distinct pairs of first and second column. One that spans two blocks counts twice.
    pub pairs: u64,
}

impl Add for Rank {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { entries: self.entries + other.entries, pairs: self.pairs + other.pairs }
    }
}

/// A list of pages in key order: the index pages of a table, or the blocks of an index page.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Directory {
    /// Apart from the rest, so that a search touches nothing else.
    lasts: Vec<Key>,
    pages: Vec<(Extent, Rank)>,
    /// The rank at the end of the last page.
    pub(super) end: Rank,
}

impl Directory {
    pub fn len(&self) -> usize {
        self.lasts.len()
    }

    /// The last key of each page.
    #[inline]
    pub fn lasts(&self) -> &[Key] {
        &self.lasts
    }

    pub fn last(&self) -> Option<Key> {
        self.lasts.last().copied()
    }

    /// The first page that ends at or after `key`.
    fn position(&self, key: &Key) -> Option<usize> {
        Some(self.lasts.partition_point(|last| precedes(last, key))).filter(|&index| index < self.len())
    }

    pub(super) fn starting_at(rank: Rank) -> Self {
        Self { end: rank, ..Self::default() }
    }

    pub(super) fn push(&mut self, last: Key, extent: Extent, end: Rank) {
        self.lasts.push(last);
        self.pages.push((extent, self.end));
        self.end = end;
    }

    fn size_bytes(&self) -> usize {
        size_of_val(self.lasts.as_slice()) + size_of_val(self.pages.as_slice())
    }

    fn longest_page_bytes(&self) -> usize {
        self.pages.iter().map(|(extent, _)| extent.len as usize).max().unwrap_or(0)
    }

    /// An index page's blocks, and the bytes that they share.
    fn read_index_page(&self, file: &File, index: usize) -> Result<(Self, Vec<u8>)> {
        let index_page = postcard::from_bytes::<(Self, Vec<u8>)>(&self.pages[index].0.read(file)?).ok();
        let is_sound = |(blocks, _): &(Self, _)| {
            blocks.pages.len() == blocks.len() && blocks.last() == Some(self.lasts[index])
        };
        index_page.filter(is_sound).ok_or_else(|| corrupt(file.path(), "an index page is malformed"))
    }

    /// Starts fetching its pages from `start` on, for a reader that will go through them.
    fn read_ahead(&self, file: &File, start: usize) {
        if let Some(((first, _), (last, _))) = self.pages.get(start).zip(self.pages.last()) {
            file.read_ahead(first.offset..last.end());
        }
    }

    /// For each of the table's damaged pages, the values of the first column that it may hold.
    pub fn lost_firsts(&self, file: &File) -> Result<Vec<RangeInclusive<u64>>> {
        let (mut lost, mut start) = (Vec::new(), 0);
        for (index, &[end, ..]) in self.lasts.iter().enumerate() {
            match unless_damaged(self.read_index_page(file, index))? {
                None => lost.push(start..=end),
                Some((blocks, _)) => {
                    for ((extent, _), &[end, ..]) in blocks.pages.iter().zip(&blocks.lasts) {
                        lost.extend(unless_damaged(extent.read(file))?.is_none().then_some(start..=end));
                        start = end;
                    }
                }
            }
            start = end;
        }
        Ok(lost)
    }

    /// Checks an index page and its blocks on disk. Returns the bytes read.
    pub fn verify_index_page(&self, file: &File, index: usize, term_bytes_max: usize) -> Result<u64> {
        self.pages[index].0.check_length(term_bytes_max)?;
        let (blocks, _) = self.read_index_page(file, index)?;
        let bytes = blocks.longest_page_bytes();
        if bytes > term_bytes_max {
            return Err(Error::Invalid(format!(
                "a term has about {bytes} bytes, and this node's memory allows {term_bytes_max}"
            )));
        }
        blocks.read_ahead(file, 0);
        let sizes = blocks.pages.iter().map(|(extent, _)| Ok(extent.read(file)?.len() as u64));
        Ok(sizes.sum::<Result<u64>>()? + u64::from(self.pages[index].0.len))
    }
}

#[repr(C)]
pub(super) struct IndexPage<B: Block> {
    blocks: Directory,
    pub slots: CacheSlots<B>,
    pub has_long_block: bool,
    pub shared: Arc<B::Shared>,
}

impl<B: Block> IndexPage<B> {
    #[inline]
    pub fn lasts(&self) -> &[Key] {
        &self.blocks.lasts
    }

    fn extent(&self, block: usize) -> Extent {
        self.blocks.pages[block].0
    }

    /// Whether one block starts in the file where the other ends.
    pub fn are_adjacent(&self, block: usize, next: usize) -> bool {
        self.extent(block).end() == self.extent(next).offset
    }
}

type Decoded<T> = (Vec<u8>, Arc<T>);

pub(crate) struct Table<B: Block> {
    file: Arc<File>,
    index_pages: Directory,
    slots: CacheSlots<IndexPage<B>>,
    /// The shared bytes that were decoded last, and the result. Most index pages of a table have the same, and
    /// one copy of them stays in the processor's caches.
    last_shared: Mutex<Option<Decoded<B::Shared>>>,
    cache: Cache,
    _charge: Reservation,
}

impl<B: Block> Table<B> {
    pub fn new(file: Arc<File>, index_pages: Directory, cache: &Cache) -> Self {
        let charge = cache.charge(index_pages.size_bytes() + index_pages.len() * CacheSlots::<B>::SLOT_BYTES);
        Self {
            file,
            slots: CacheSlots::new(index_pages.len()),
            last_shared: Mutex::default(),
            index_pages,
            cache: cache.clone(),
            _charge: charge,
        }
    }

    pub fn index_pages(&self) -> &Directory {
        &self.index_pages
    }

    pub fn end(&self) -> Rank {
        self.index_pages.end
    }

    #[inline]
    pub(super) fn prefetch_index_page(&self, index: usize) {
        self.slots.prefetch_page(index);
    }

    #[inline]
    pub(super) fn index_page(&self, index: usize) -> Result<Arc<Page<IndexPage<B>>>> {
        if let Some(index_page) = self.slots.get(index) {
            return Ok(index_page);
        }
        let index_page = self.read_index_page(index)?;
        let blocks = &index_page.blocks;
        // Shared bytes are counted for every page, since they may all differ.
        let heap_bytes =
            blocks.size_bytes() + blocks.len() * CacheSlots::<B>::SLOT_BYTES + size_of::<B::Shared>();
        Ok(self.cache.keep(&self.slots, index, index_page, heap_bytes))
    }

    fn read_index_page(&self, index: usize) -> Result<IndexPage<B>> {
        let (blocks, bytes) = self.index_pages.read_index_page(&self.file, index)?;
        let mut last_shared = self.last_shared.lock();
        let shared = match &*last_shared {
            Some((last, shared)) if *last == bytes => shared.clone(),
            _ => {
                let shared = Arc::new(B::decode_shared(&bytes)?);
                last_shared.insert((bytes, shared)).1.clone()
            }
        };
        let has_long_block = blocks.longest_page_bytes() > LONG_BYTES;
        Ok(IndexPage { slots: CacheSlots::new(blocks.len()), blocks, has_long_block, shared })
    }

    #[inline]
    pub(super) fn block(&self, index_page: &IndexPage<B>, index: usize) -> Result<Arc<Page<B>>> {
        let read = || self.offer(index_page, index, index_page.extent(index).read(&self.file)?);
        index_page.slots.get(index).map_or_else(read, Ok)
    }

    /// Reads adjacent blocks from `first` on in one system call, if the operating system has them at hand.
    /// Otherwise it starts fetching them, and `blocks` stay empty.
    pub(super) fn try_read_blocks(
        &self,
        index_page: &IndexPage<B>,
        first: usize,
        blocks: &mut [Option<Arc<Page<B>>>],
    ) -> Result<()> {
        let indexes = first..first + blocks.len();
        let mut buffers: SmallVec<[_; GROUP_BLOCKS]> =
            indexes.clone().map(|index| vec![0; index_page.extent(index).len as usize]).collect();
        let mut slices: SmallVec<[_; GROUP_BLOCKS]> =
            buffers.iter_mut().map(|bytes| IoSliceMut::new(bytes)).collect();
        if !self.file.try_read_at(index_page.extent(first).offset, &mut slices) {
            // A whole group of neighbours is a long scan, which must not wait for the device at every group.
            if blocks.len() == GROUP_BLOCKS {
                index_page.blocks.read_ahead(&self.file, indexes.end);
            }
            return Ok(());
        }
        drop(slices);
        for ((block, index), bytes) in blocks.iter_mut().zip(indexes).zip(buffers) {
            *block =
                Some(self.offer(index_page, index, index_page.extent(index).check(&self.file, bytes)?)?);
        }
        Ok(())
    }

    fn offer(&self, index_page: &IndexPage<B>, index: usize, bytes: Vec<u8>) -> Result<Arc<Page<B>>> {
        let heap_bytes = bytes.len();
        Ok(self.cache.offer(&index_page.slots, index, B::decode(bytes)?, heap_bytes))
    }

    /// Whether the first block that ends at or after `key` takes no read.
    pub fn is_cached(&self, key: &Key) -> bool {
        self.index_pages.position(key).is_none_or(|index| {
            let has_block = |page: Arc<Page<IndexPage<B>>>| {
                page.blocks.position(key).is_none_or(|block| page.slots.get(block).is_some())
            };
            self.slots.get(index).is_some_and(has_block)
        })
    }

    /// Starts fetching an index page, unless the cache has it.
    pub(super) fn read_index_page_ahead(&self, index: usize) {
        if self.slots.get(index).is_none() {
            let (extent, _) = self.index_pages.pages[index];
            self.file.read_ahead(extent.offset..extent.end());
        }
    }

    /// Starts fetching the blocks that keys of many tables fall in. It waits for the device once, for all their index pages.
    pub fn read_ahead_together<'a>(seeks: impl Iterator<Item = (&'a Self, Key)>) -> Result<()> {
        let seeks = seeks.filter_map(|(table, key)| Some((table, table.index_pages.position(&key)?, key)));
        let seeks = Vec::from_iter(seeks);
        let by_page = || seeks.chunk_by(|a, b| std::ptr::eq(a.0, b.0) && a.1 == b.1);
        by_page().for_each(|seeks| seeks[0].0.read_index_page_ahead(seeks[0].1));
        for seeks in by_page() {
            let (table, index, _) = seeks[0];
            let (page, mut previous) = (table.index_page(index)?, None);
            for block in seeks.iter().filter_map(|(.., key)| page.blocks.position(key)) {
                if previous.replace(block) != Some(block) && page.slots.get(block).is_none() {
                    table.file.read_ahead(page.extent(block).offset..page.extent(block).end());
                }
            }
        }
        Ok(())
    }

    /// The blocks in order, each with what it shares, or why it cannot be read. It passes the cache by.
    pub fn all_blocks(&self) -> impl Iterator<Item = Result<(B, Arc<B::Shared>)>> {
        (0..self.index_pages.len()).map(|index| self.read_index_page(index)).flat_map(move |page| {
            (0..page.as_ref().map_or(1, |page| page.blocks.len())).map(move |index| {
                let page = page.as_ref().map_err(Error::clone)?;
                Ok((page.extent(index).read(&self.file).and_then(B::decode)?, page.shared.clone()))
            })
        })
    }

    /// As [`Self::all_blocks`], without those that are damaged. An I/O error is passed on, since that block may be sound.
    pub fn readable_blocks(&self) -> impl Iterator<Item = Result<(B, Arc<B::Shared>)>> {
        self.all_blocks().filter_map(|read| unless_damaged(read).transpose())
    }

    /// The first block that ends at or after `key`, and the rank of its first entry.
    pub fn block_at(&self, key: &Key) -> Result<Option<(Arc<Page<B>>, Rank)>> {
        let position = |lasts: &[Key]| lasts.partition_point(|last| precedes(last, key));
        let index = position(&self.index_pages.lasts);
        if index == self.index_pages.len() {
            return Ok(None);
        }
        let index_page = self.index_page(index)?;
        let index = position(index_page.lasts());
        Ok(Some((self.block(&index_page, index)?, index_page.blocks.pages[index].1)))
    }

    /// The last key of the block that holds the entry with `rank` entries before it.
    pub fn key_near(&self, rank: u64) -> Result<Option<Key>> {
        let position = |directory: &Directory| {
            directory.pages.partition_point(|(_, start)| start.entries <= rank).checked_sub(1)
        };
        let Some(index) = position(&self.index_pages) else { return Ok(None) };
        let index_page = self.index_page(index)?;
        Ok(position(&index_page.blocks).map(|block| index_page.lasts()[block]))
    }
}

impl Table<IndexBlock> {
    /// How much of it sorts before `key`.
    pub fn rank(&self, key: &Key) -> Result<Rank> {
        let Some((block, start)) = self.block_at(key)? else { return Ok(self.end()) };
        let (pairs, entries) = block.rank(key);
        Ok(start + Rank { pairs: pairs as u64, entries: entries as u64 })
    }

    /// The key of the entry that has `rank` others before it.
    pub fn key_at(&self, rank: u64) -> Result<Key> {
        let missing = || corrupt(self.file.path(), "its directory lacks an entry");
        let position = |directory: &Directory| {
            directory
                .pages
                .partition_point(|(_, start)| start.entries <= rank)
                .checked_sub(1)
                .ok_or_else(missing)
        };
        let index_page = self.index_page(position(&self.index_pages)?)?;
        let index = position(&index_page.blocks)?;
        let entry = rank - index_page.blocks.pages[index].1.entries;
        let [first, second, third, _] = self.block(&index_page, index)?.quad(entry as usize);
        Ok([first, second, third])
    }

    /// Calls `visit` with each block that may have some of `keys`, and with their entries in it.
    pub fn for_each_block(
        &self,
        keys: &Range<Key>,
        mut visit: impl FnMut(&IndexBlock, Range<usize>),
    ) -> Result<()> {
        let first = |lasts: &[Key]| lasts.partition_point(|last| precedes(last, &keys.start));
        for index in first(&self.index_pages.lasts)..self.index_pages.len() {
            let index_page = self.index_page(index)?;
            for index in first(index_page.lasts())..index_page.blocks.len() {
                let block = self.block(&index_page, index)?;
                visit(&block, block.rank(&keys.start).1..block.rank(&keys.end).1);
                if index_page.lasts()[index] >= keys.end {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}

/// Reads a table once from end to end, which every call must name. It passes the cache by, which it would
/// otherwise empty of everything useful.
pub(crate) struct Stream<B: Block> {
    next_index_page: usize,
    /// With the position of the current block in it. `None` before the first move and after the last block.
    index_page: Option<(IndexPage<B>, usize)>,
    block: Option<B>,
    /// It passes over the pages that can hold none of these keys.
    wanted: RangeInclusive<Key>,
}

impl<B: Block> Stream<B> {
    pub fn new() -> Self {
        Self::starting_at([0; 3])
    }

    /// The first block may hold earlier keys too.
    pub fn starting_at(first: Key) -> Self {
        Self { next_index_page: 0, index_page: None, block: None, wanted: first..=[u64::MAX; 3] }
    }

    /// For a reader that wants only these values of the first column. The blocks at both ends may hold others too.
    pub fn within(wanted: RangeInclusive<u64>) -> Self {
        Self { wanted: [*wanted.start(), 0, 0]..=[*wanted.end(), u64::MAX, u64::MAX], ..Self::new() }
    }

    /// Moves to the first block or the next, without reading it. False after the last.
    pub fn advance(&mut self, table: &Table<B>) -> Result<bool> {
        self.block = None;
        let first_wanted = |lasts: &[Key]| lasts.partition_point(|last| last < self.wanted.start());
        if self.next_index_page == 0 {
            self.next_index_page = first_wanted(&table.index_pages.lasts);
        }
        if self.last_key_and_len().is_some_and(|(last, _)| last > self.wanted.end()) {
            (self.next_index_page, self.index_page) = (table.index_pages.len(), None);
        }
        match &mut self.index_page {
            Some((index_page, index)) if *index + 1 < index_page.blocks.len() => *index += 1,
            _ if self.next_index_page == table.index_pages.len() => self.index_page = None,
            _ => {
                let index_page = table.read_index_page(self.next_index_page)?;
                index_page.blocks.read_ahead(&table.file, 0);
                let first = first_wanted(index_page.lasts());
                self.index_page = Some((index_page, first));
                self.next_index_page += 1;
            }
        }
        Ok(self.index_page.is_some())
    }

    /// The key of the block's only entry, if it has only one.
    pub fn lone_key(&self) -> Option<&Key> {
        self.last_key_and_len().filter(|&(_, entries)| entries == 1).map(|(key, _)| key)
    }

    /// The block's last key, without reading it.
    pub fn last_key(&self) -> Option<&Key> {
        self.last_key_and_len().map(|(key, _)| key)
    }

    /// The block's last key and its number of entries, without reading it.
    fn last_key_and_len(&self) -> Option<(&Key, u64)> {
        let (index_page, index) = self.index_page.as_ref()?;
        let Directory { pages, end, lasts } = &index_page.blocks;
        let end = pages.get(index + 1).map_or(end, |(_, start)| start);
        Some((&lasts[*index], end.entries - pages[*index].1.entries))
    }

    /// Reads the block, unless it has already. `None` before the first move and after the last block.
    #[inline]
    pub fn block(&mut self, table: &Table<B>) -> Result<Option<(&B, &B::Shared)>> {
        let Some((index_page, index)) = &self.index_page else { return Ok(None) };
        if self.block.is_none() {
            self.block = Some(B::decode(index_page.extent(*index).read(&table.file)?)?);
        }
        Ok(self.block.as_ref().map(|block| (block, &*index_page.shared)))
    }
}
