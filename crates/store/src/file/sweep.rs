//! Visiting the blocks that a sorted list of keys falls in, a group at a time.
//!
//! A seek is a chain of dependent reads: index page, cache slot, block header, columns. When keys are sparse
//! each is a miss in the processor's caches, and waiting for them one by one is most of the cost. So a sweep
//! takes one step for a whole group of pages or blocks, asking for what the next step will read, before it takes the
//! next. Its callers carry on in the same way inside the blocks. The same goes for a cold disk, which is given
//! the whole group before the first block is waited for, and neighbouring blocks in one request.

use std::ops::Range;
use std::sync::Arc;

use hexad_model::Result;
use hexad_runtime::prefetch;
use smallvec::SmallVec;

use super::table::{IndexPage, Table};
use crate::cache::Page;
use crate::codec::Block;
use crate::entry::{Key, gallop, precedes, share_prefix};

/// About as many misses as a core can have in flight.
pub(crate) const GROUP_BLOCKS: usize = 16;
/// With more keys than this in one index page, all of its directory is fetched and searched from left to right.
const SPARSE_KEYS_MAX: usize = 8;

/// A block, and the keys that may have entries in it.
pub(crate) struct Visit<B: Block> {
    pub keys: Range<usize>,
    pub block: Arc<Page<B>>,
    /// A position in [`Sweep::pages`].
    page: usize,
}

/// An index page, and the keys that may have entries in its blocks.
struct PageVisit<B: Block> {
    page: Arc<Page<IndexPage<B>>>,
    /// What its keys lie between, for a guess at their blocks.
    low: Key,
    high: Key,
    cursor: Cursor,
    is_sparse: bool,
}

/// How far the keys have been dealt out among the pages of one directory.
struct Cursor {
    keys: Range<usize>,
    next_page: usize,
}

impl Cursor {
    /// Gives `page`, whose last entry is `last`, the next key and all others that are not after it. The last of
    /// them stays if its entries may go on in the next page.
    #[inline]
    fn deal(
        &mut self,
        page: usize,
        last: &Key,
        key_at: impl Fn(usize) -> Key,
        count_through: impl Fn(Range<usize>, &Key) -> usize,
        prefix_len: Option<usize>,
    ) -> Range<usize> {
        let start = self.keys.start;
        let end = start + 1 + count_through(start + 1..self.keys.end, last);
        let may_continue = prefix_len.is_some_and(|len| share_prefix(&key_at(end - 1), last, len));
        (self.keys.start, self.next_page) = (end - usize::from(may_continue), page + 1);
        start..end
    }
}

pub(crate) struct Sweep<B: Block> {
    /// Over the table's index pages. `None` before the first group.
    cursor: Option<Cursor>,
    pages: SmallVec<[PageVisit<B>; 1]>,
    /// The first of `pages` that has keys left.
    current: usize,
    /// The position of the first key that is looked for, and where to begin if that key is lower.
    start: (usize, Key),
}

impl<B: Block> Sweep<B> {
    pub fn new() -> Self {
        Self::starting_at(0, [0; 3])
    }

    /// Passes over the keys before the position `first_key`, and the blocks that end below `floor`. No later key is below that.
    pub fn starting_at(first_key: usize, floor: Key) -> Self {
        Self { cursor: None, pages: SmallVec::new(), current: 0, start: (first_key, floor) }
    }

    /// What the block of a visit in the current group shares with its neighbours.
    #[inline]
    pub fn shared(&self, visit: &Visit<B>) -> &B::Shared {
        &self.pages[visit.page].page.shared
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
        let (first_key, floor) = self.start;
        let key_at = |index: usize| match key_of(&keys[index]) {
            key if index == first_key && precedes(&key, &floor) => floor,
            key => key,
        };
        let count_through =
            |range: Range<usize>, last: &Key| gallop(&keys[range], |key| !precedes(last, &key_of(key)));
        let mut located = SmallVec::<[(usize, usize, Range<usize>); GROUP_BLOCKS]>::new();
        while located.len() < GROUP_BLOCKS {
            let Some(visit) = self.pages.get_mut(self.current) else {
                if located.is_empty()
                    && self.next_pages(table, keys.len(), key_at, count_through, prefix_len)?
                {
                    continue;
                }
                break;
            };
            let (lasts, from) = (visit.page.lasts(), visit.cursor.next_page);
            if visit.cursor.keys.is_empty() || from == lasts.len() {
                self.current += 1;
                continue;
            }
            let key = key_at(visit.cursor.keys.start);
            let index = if visit.is_sparse || from == 0 {
                search_from(lasts, guess(lasts.len(), &visit.low, &visit.high, &key), &key).max(from)
            } else {
                from + gallop(&lasts[from..], |last| precedes(last, &key))
            };
            let mut dealt = visit.cursor.deal(index, &lasts[index], key_at, count_through, prefix_len);
            if let Some(first) = B::first_key(&lasts[index]) {
                dealt.start += gallop(&keys[dealt.clone()], |key| precedes(&key_of(key), &first));
            }
            if !dealt.is_empty() {
                visit.page.slots.prefetch_slot(index);
                located.push((self.current, index, dealt));
                if visit.page.has_long_block {
                    break;
                }
            }
        }
        self.fetch(table, &located, visits)?;
        Ok(!visits.is_empty())
    }

    /// Replaces the index pages in hand with the next that have keys. False when none was left.
    fn next_pages(
        &mut self,
        table: &Table<B>,
        key_count: usize,
        key_at: impl Fn(usize) -> Key + Copy,
        count_through: impl Fn(Range<usize>, &Key) -> usize + Copy,
        prefix_len: Option<usize>,
    ) -> Result<bool> {
        let lasts = table.index_pages().lasts();
        let cursor = self.cursor.get_or_insert(Cursor { keys: self.start.0..key_count, next_page: 0 });
        let mut located = SmallVec::<[(usize, Range<usize>); GROUP_BLOCKS]>::new();
        while !cursor.keys.is_empty() && located.len() < GROUP_BLOCKS {
            let key = key_at(cursor.keys.start);
            let is_before = |last: &Key| precedes(last, &key);
            let index = match cursor.next_page {
                0 => lasts.partition_point(is_before),
                from => from + gallop(&lasts[from..], is_before),
            };
            let Some(last) = lasts.get(index) else {
                cursor.keys = 0..0;
                break;
            };
            table.prefetch_index_page(index);
            let dealt = cursor.deal(index, last, key_at, count_through, prefix_len);
            // A page with many keys is work enough, and the rest of a long range may never be read.
            let is_enough = cursor.keys.start < dealt.end || dealt.len() > SPARSE_KEYS_MAX;
            located.push((index, dealt));
            if is_enough {
                break;
            }
        }
        self.pages.clear();
        self.current = 0;
        located.iter().skip(1).for_each(|(index, _)| table.read_index_page_ahead(*index));
        for (index, keys) in located {
            let page = table.index_page(index)?;
            let blocks = page.lasts();
            let (low, high) =
                (*index.checked_sub(1).map_or(&blocks[0], |previous| &lasts[previous]), lasts[index]);
            let is_sparse = keys.len() <= SPARSE_KEYS_MAX;
            if is_sparse {
                for key in keys.clone() {
                    let block = guess(blocks.len(), &low, &high, &key_at(key)).saturating_sub(1);
                    prefetch(blocks.as_ptr().wrapping_add(block), 3 * size_of::<Key>());
                }
            } else {
                prefetch(blocks.as_ptr(), size_of_val(blocks));
            }
            self.pages.push(PageVisit { page, low, high, cursor: Cursor { keys, next_page: 0 }, is_sparse });
        }
        Ok(!self.pages.is_empty())
    }

    /// Gets the blocks from the cache or the disk. Each is named by its index page in hand and its place there.
    fn fetch(
        &self,
        table: &Table<B>,
        located: &[(usize, usize, Range<usize>)],
        visits: &mut Vec<Visit<B>>,
    ) -> Result<()> {
        let index_page = |page: usize| &*self.pages[page].page;
        located.iter().for_each(|(page, index, _)| index_page(*page).slots.prefetch_page(*index));
        let mut blocks: SmallVec<[_; GROUP_BLOCKS]> =
            located.iter().map(|(page, index, _)| index_page(*page).slots.get(*index)).collect();
        let mut end = 0;
        while let Some(start) = (end..blocks.len()).find(|place| blocks[*place].is_none()) {
            let (page, first, _) = located[start];
            let joins_previous = |place: usize| {
                blocks[place].is_none()
                    && located[place].0 == page
                    && index_page(page).are_adjacent(located[place - 1].1, located[place].1)
            };
            end = (start + 1..blocks.len()).find(|place| !joins_previous(*place)).unwrap_or(blocks.len());
            table.try_read_blocks(index_page(page), first, &mut blocks[start..end])?;
        }
        visits.reserve(located.len());
        for ((page, index, keys), block) in located.iter().zip(blocks) {
            let block = block.map_or_else(|| table.block(index_page(*page), *index), Ok)?;
            visits.push(Visit { keys: keys.clone(), block, page: *page });
        }
        Ok(())
    }
}

/// Which of `len` blocks between `low` and `high` is likely to hold `key`. Ids are spread evenly by their hash
/// buckets, so this is a good start, which spares the cache misses of a binary search.
#[inline]
fn guess(len: usize, low: &Key, high: &Key, key: &Key) -> usize {
    let column = (0..3).find(|column| low[*column] != high[*column]).unwrap_or(0);
    let [offset, span] = [key, high].map(|key| key[column].saturating_sub(low[column]) as f32);
    ((offset / span * len as f32) as usize).min(len - 1)
}

/// The first of `lasts` at or after `key`, found by galloping from `guess` in either direction.
#[inline]
fn search_from(lasts: &[Key], guess: usize, key: &Key) -> usize {
    let is_before = |last: &Key| precedes(last, key);
    if is_before(&lasts[guess]) {
        return guess + 1 + gallop(&lasts[guess + 1..], is_before);
    }
    let (mut end, mut step) = (guess, 1);
    while end >= step && !is_before(&lasts[end - step]) {
        end -= step;
        step *= 2;
    }
    let start = (end + 1).saturating_sub(step);
    start + lasts[start..end].partition_point(is_before)
}
