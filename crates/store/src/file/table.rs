//! Finding blocks in a table.

use std::sync::Arc;

use hexad_model::Result;
use hexad_runtime::{File, Reservation};
use serde::{Deserialize, Serialize};

use super::{Extent, corrupt};
use crate::cache::{Cache, Page, Shelf};
use crate::codec::Block;
use crate::entry::{Key, gallop};

/// How much of a table comes before some point. Estimates are differences of these.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Rank {
    pub entries: u64,
    /// Distinct pairs of first and second column. One that spans two blocks counts twice.
    pub pairs: u64,
}

/// A list of pages in key order: the chapters of a table, or the blocks of a chapter.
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

    pub(super) fn last(&self) -> Option<Key> {
        self.lasts.last().copied()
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

    /// A chapter's blocks, and the bytes that they share.
    fn read_chapter(&self, file: &File, index: usize) -> Result<(Self, Vec<u8>)> {
        let chapter = postcard::from_bytes::<(Self, Vec<u8>)>(&self.pages[index].0.read(file)?).ok();
        let is_sound = |(blocks, _): &(Self, _)| {
            blocks.pages.len() == blocks.len() && blocks.last() == Some(self.lasts[index])
        };
        chapter.filter(is_sound).ok_or_else(|| corrupt(file.path(), "a chapter is malformed"))
    }

    /// Checks a chapter and its blocks on disk. Returns the bytes read.
    pub fn verify_chapter(&self, file: &File, index: usize) -> Result<u64> {
        let (blocks, _) = self.read_chapter(file, index)?;
        let sizes = blocks.pages.iter().map(|(extent, _)| Ok(extent.read(file)?.len() as u64));
        Ok(sizes.sum::<Result<u64>>()? + u64::from(self.pages[index].0.len))
    }
}

struct Chapter<B: Block> {
    blocks: Directory,
    shelf: Arc<Shelf<B>>,
    shared: B::Shared,
}

pub(crate) struct Table<B: Block> {
    file: Arc<File>,
    chapters: Directory,
    shelf: Arc<Shelf<Chapter<B>>>,
    cache: Cache,
    _charge: Reservation,
}

impl<B: Block> Table<B> {
    pub fn new(file: Arc<File>, chapters: Directory, cache: &Cache) -> Self {
        let charge = cache.charge(chapters.size_bytes() + chapters.len() * Shelf::<B>::SLOT_BYTES);
        Self { file, shelf: Shelf::new(chapters.len()), chapters, cache: cache.clone(), _charge: charge }
    }

    pub fn chapters(&self) -> &Directory {
        &self.chapters
    }

    pub fn end(&self) -> Rank {
        self.chapters.end
    }

    fn read_chapter(&self, index: usize) -> Result<(Chapter<B>, usize)> {
        let (blocks, shared) = self.chapters.read_chapter(&self.file, index)?;
        let heap_bytes = blocks.size_bytes() + blocks.len() * Shelf::<B>::SLOT_BYTES;
        Ok((
            Chapter { shelf: Shelf::new(blocks.len()), blocks, shared: B::decode_shared(&shared)? },
            heap_bytes,
        ))
    }

    fn read_block(&self, chapter: &Chapter<B>, index: usize) -> Result<(B, usize)> {
        let extent = chapter.blocks.pages[index].0;
        Ok((B::decode(extent.read(&self.file)?)?, extent.len as usize))
    }
}

/// Moves forward through the blocks of one table, which every call must name.
pub(crate) struct Cursor<B: Block> {
    uses_cache: bool,
    chapter_index: usize,
    block_index: usize,
    chapter: Option<Arc<Page<Chapter<B>>>>,
    block: Option<Arc<Page<B>>>,
    /// The last key of `block`.
    last: Key,
}

impl<B: Block> Cursor<B> {
    pub fn new() -> Self {
        Self { uses_cache: true, chapter_index: 0, block_index: 0, chapter: None, block: None, last: [0; 3] }
    }

    /// For reading a table once from end to end, which would push everything useful out of the cache.
    pub fn uncached() -> Self {
        Self { uses_cache: false, ..Self::new() }
    }

    /// `None` before the first move and after the last block.
    #[inline]
    pub fn block(&self) -> Option<&B> {
        self.block.as_deref().map(|page| &**page)
    }

    #[inline]
    pub fn block_and_shared(&self) -> Option<(&B, &B::Shared)> {
        Some((self.block()?, &self.chapter.as_ref()?.shared))
    }

    /// The rank of the block's first entry.
    pub fn rank(&self) -> Option<Rank> {
        Some(self.chapter.as_ref()?.blocks.pages[self.block_index].1)
    }

    /// Moves to the first block that ends at or after `key`, unless it is there or further already. Says
    /// whether it moved.
    #[inline]
    pub fn seek(&mut self, table: &Table<B>, key: &Key) -> Result<bool> {
        if self.block.is_some() && *key <= self.last {
            return Ok(false);
        }
        self.seek_block(table, key)?;
        Ok(true)
    }

    fn seek_block(&mut self, table: &Table<B>, key: &Key) -> Result<()> {
        let is_before = |last: &Key| last < key;
        if let Some(chapter) = &self.chapter
            && !is_before(&table.chapters.lasts[self.chapter_index])
        {
            self.block_index += gallop(&chapter.blocks.lasts[self.block_index..], is_before);
        } else {
            let skipped = table.chapters.lasts[self.chapter_index..].partition_point(is_before);
            self.open_chapter(table, self.chapter_index + skipped)?;
            self.block_index = self.chapter.as_ref().map_or(0, |c| c.blocks.lasts.partition_point(is_before));
        }
        self.open_block(table)
    }

    /// Moves to the first block, or to the next one.
    pub fn advance(&mut self, table: &Table<B>) -> Result<()> {
        match &self.chapter {
            None => self.open_chapter(table, self.chapter_index)?,
            Some(chapter) if self.block_index + 1 < chapter.blocks.len() => self.block_index += 1,
            Some(_) => self.open_chapter(table, self.chapter_index + 1)?,
        }
        self.open_block(table)
    }

    fn open_chapter(&mut self, table: &Table<B>, index: usize) -> Result<()> {
        (self.chapter_index, self.block_index, self.chapter) = (index, 0, None);
        if index < table.chapters.len() {
            let read = || table.read_chapter(index);
            self.chapter = Some(self.page(table, &table.shelf, index, read)?);
        }
        Ok(())
    }

    fn open_block(&mut self, table: &Table<B>) -> Result<()> {
        self.block = None;
        if let Some(chapter) = &self.chapter {
            let read = || table.read_block(chapter, self.block_index);
            self.block = Some(self.page(table, &chapter.shelf, self.block_index, read)?);
            self.last = chapter.blocks.lasts[self.block_index];
        }
        Ok(())
    }

    #[inline]
    fn page<T: Send + Sync + 'static>(
        &self,
        table: &Table<B>,
        shelf: &Arc<Shelf<T>>,
        index: usize,
        read: impl FnOnce() -> Result<(T, usize)>,
    ) -> Result<Arc<Page<T>>> {
        if !self.uses_cache {
            return Ok(Page::uncached(read()?.0));
        }
        shelf.get(index).map_or_else(|| table.cache.load(shelf, index, read), Ok)
    }
}
