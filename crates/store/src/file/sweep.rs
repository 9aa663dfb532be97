//! Visiting the blocks that a sorted list of keys falls in, a group at a time.
//!
//! A seek is a chain of dependent reads: directory, cache slot, block header, columns. When keys are sparse
//! each is a miss in the processor's caches, and waiting for them one by one is most of the cost. So a sweep
//! takes one step for a whole group of blocks, asking for what the next step will read, before it takes the
//! next. Its callers carry on in the same way inside the blocks. The same goes for a cold disk, which is given
//! the whole group before the first block is waited for, and neighbouring blocks in one request.

use std::ops::Range;
use std::sync::Arc;

use hexad_model::Result;
use smallvec::SmallVec;

use super::table::{IndexPage, Position, Table};
use crate::cache::Page;
use crate::codec::Block;
use crate::entry::{Key, gallop, precedes, share_prefix};

/// About as many misses as a core can have in flight.
pub(crate) const GROUP_BLOCKS: usize = 16;

/// A block, and the keys that may have entries in it.
pub(crate) struct Visit<B: Block> {
    pub keys: Range<usize>,
    pub block: Arc<Page<B>>,
    index_page: Arc<Page<IndexPage<B>>>,
}

impl<B: Block> Visit<B> {
    #[inline]
    pub fn shared(&self) -> &B::Shared {
        &self.index_page.shared
    }
}

pub(crate) struct Sweep<B: Block> {
    position: Position<B>,
    next_key: usize,
    /// The next key's entries reached the end of the last block, and may go on in the next.
    is_continuing: bool,
}

impl<B: Block> Sweep<B> {
    pub fn new() -> Self {
        Self { position: Position::new(true), next_key: 0, is_continuing: false }
    }

    /// Replaces `visits` with the next group. False when none was left. Every call names the same table and
    /// keys. With `prefix_len`, the keys are distinct prefixes, each of any number of entries; without, each is
    /// a whole key that one block holds at most.
    pub fn next_group<K>(
        &mut self,
        table: &Table<B>,
        keys: &[K],
        key_of: impl Fn(&K) -> Key,
        prefix_len: Option<usize>,
        visits: &mut Vec<Visit<B>>,
    ) -> Result<bool> {
        visits.clear();
        let mut located = SmallVec::<[_; GROUP_BLOCKS]>::new();
        while self.next_key < keys.len() && located.len() < GROUP_BLOCKS {
            let start = self.next_key;
            if self.is_continuing {
                self.position.advance(table)?;
            } else {
                self.position.seek(table, &key_of(&keys[start]))?;
            }
            let Some((index_page, index)) = self.position.get() else {
                self.next_key = keys.len();
                break;
            };
            index_page.slots.prefetch_slot(index);
            let last = index_page.last(index);
            let end = start + 1 + gallop(&keys[start + 1..], |key| !precedes(last, &key_of(key)));
            self.is_continuing =
                prefix_len.is_some_and(|len| share_prefix(&key_of(&keys[end - 1]), last, len));
            self.next_key = end - usize::from(self.is_continuing);
            located.push((index_page.clone(), index, start..end));
            if index_page.has_long_block {
                break;
            }
        }
        located.iter().for_each(|(index_page, index, ..)| index_page.slots.prefetch_page(*index));
        let mut blocks: SmallVec<[_; GROUP_BLOCKS]> =
            located.iter().map(|(index_page, index, _)| index_page.slots.get(*index)).collect();
        let mut end = 0;
        while let Some(start) = (end..blocks.len()).find(|place| blocks[*place].is_none()) {
            let (index_page, first, _) = &located[start];
            let joins_previous = |place: usize| {
                blocks[place].is_none()
                    && Arc::ptr_eq(&located[place].0, index_page)
                    && index_page.are_adjacent(located[place - 1].1, located[place].1)
            };
            end = (start + 1..blocks.len()).find(|place| !joins_previous(*place)).unwrap_or(blocks.len());
            table.try_read_blocks(index_page, *first, &mut blocks[start..end])?;
        }
        visits.reserve(located.len());
        for ((index_page, index, keys), block) in located.into_iter().zip(blocks) {
            let block = block.map_or_else(|| table.block(&index_page, index), Ok)?;
            visits.push(Visit { keys, block, index_page });
        }
        Ok(!visits.is_empty())
    }
}
