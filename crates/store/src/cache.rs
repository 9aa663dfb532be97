//! The node's block cache: verified copies of what is on disk, within [`Pool::Cache`].
//!
//! There is no hash table. Whoever knows where a page is on disk also owns a slot for it on a [`CacheSlots`], so
//! a hit is an array index and a reference count. Eviction is CLOCK over a queue of the filled slots. A page
//! is charged until its last reader lets go, whether or not it is still in its cache slot.
//!
//! It may borrow from the pools that are idle, and evicts at once when they want their memory back.
//!
//! A full cache keeps only one in eight of the blocks that are read (after Qureshi and others, 2007). Joins
//! sweep ranges that are larger than the cache, and keeping every block would replace each before its next use.
//! A block that is used often still gets in soon, and one that passes by takes no lock and evicts nothing.

use std::collections::VecDeque;
use std::ops::Deref;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};

use hexad_runtime::{CacheShare, Memory, Pool, Reservation, prefetch};
use parking_lot::Mutex;

use crate::codec::LONG_BYTES;
use crate::gauge::Gauge;
use crate::piece::PIECE_BYTES_MIN;

/// A page's reference counts, its place in the queue, and the allocator's headers.
const PAGE_OVERHEAD_BYTES: usize = 96;
/// The queue is not swept for the slots of dropped directories while it is shorter than this.
const SWEEP_LEN_MIN: usize = 1024;
/// A full cache keeps one in this many blocks.
const KEPT_ONE_IN: u64 = 8;
/// It counts as full with less than this part of it free.
const FULL_BELOW_PARTS: usize = 16;
/// It gives back this part of it more than it must.
const REPAID_PARTS: usize = 256;

/// One for each node, shared by its shards. So it also carries the few figures that they have in common.
#[derive(Clone)]
pub struct Cache(Arc<Inner>);

struct Inner {
    memory: Memory,
    queue: Mutex<Queue>,
    misses: AtomicU64,
    filter_bytes: AtomicUsize,
    piece_bytes_min: u64,
    open_bytes: Gauge,
    memtable_bytes: Gauge,
    unflushed_bytes: Gauge,
    count_bytes: Gauge,
    derived_bytes: Gauge,
    is_scrambling: AtomicBool,
}

/// The memory of one Bloom filter.
pub(crate) struct FilterCharge {
    cache: Cache,
    charge: Reservation,
}

impl Drop for FilterCharge {
    fn drop(&mut self) {
        self.cache.0.filter_bytes.fetch_sub(self.charge.bytes(), Relaxed);
    }
}

#[derive(Default)]
struct Queue {
    slots: VecDeque<(Weak<dyn Evict>, usize)>,
    len_after_sweep: usize,
}

impl Queue {
    /// Moves CLOCK's hand past one slot.
    fn advance(&mut self) {
        if let Some((slots, index)) = self.slots.pop_front()
            && slots.upgrade().is_some_and(|slots| !slots.try_evict(index))
        {
            self.slots.push_back((slots, index));
        }
    }
}

#[repr(C)]
pub(crate) struct Page<T> {
    value: T,
    _charge: Reservation,
}

impl<T> Page<T> {
    fn size_bytes(heap_bytes: usize) -> usize {
        heap_bytes + size_of::<Self>() + PAGE_OVERHEAD_BYTES
    }
}

impl<T> Deref for Page<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        &self.value
    }
}

struct Slot<T> {
    page: Mutex<Option<Arc<Page<T>>>>,
    /// The address at which the page was last seen, so that it can be prefetched without the lock. Its lowest bit
    /// is CLOCK's mark: whether the page was used since the hand last passed.
    hint: AtomicUsize,
}

const WAS_USED: usize = 1;

/// One place in the cache for each page of a directory. Dropping them frees their pages.
pub(crate) struct CacheSlots<T> {
    slots: Arc<[Slot<T>]>,
    /// What CLOCK's queue points to. A weak pointer to the slots themselves would keep their memory allocated.
    handle: Arc<Arc<[Slot<T>]>>,
}

impl<T> CacheSlots<T> {
    pub const SLOT_BYTES: usize = size_of::<Slot<T>>();

    pub fn new(len: usize) -> Self {
        let slots: Arc<[_]> = (0..len).map(|_| Slot { page: Mutex::new(None), hint: 0.into() }).collect();
        Self { handle: Arc::new(slots.clone()), slots }
    }

    #[inline]
    pub fn prefetch_slot(&self, index: usize) {
        prefetch(&self.slots[index], size_of::<Slot<T>>());
    }

    /// The page's reference count, just before it, is fetched too.
    #[inline]
    pub fn prefetch_page(&self, index: usize) {
        let address = self.slots[index].hint.load(Relaxed) & !WAS_USED;
        if address != 0 {
            prefetch(std::ptr::without_provenance::<u8>(address - 16), 16 + size_of::<T>());
        }
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<Arc<Page<T>>> {
        let slot = &self.slots[index];
        let page = slot.page.lock().clone()?;
        slot.hint.store(Arc::as_ptr(&page).addr() | WAS_USED, Relaxed);
        Some(page)
    }
}

trait Evict: Send + Sync {
    /// Empties the slot, unless it was used since the last call.
    fn try_evict(&self, index: usize) -> bool;
}

impl<T: Send + Sync> Evict for Arc<[Slot<T>]> {
    fn try_evict(&self, index: usize) -> bool {
        let slot = &self[index];
        if slot.hint.fetch_and(!WAS_USED, Relaxed) & WAS_USED != 0 {
            return false;
        }
        slot.hint.store(0, Relaxed);
        let page = slot.page.lock().take();
        drop(page);
        true
    }
}

impl Cache {
    pub fn new(memory: &Memory) -> Self {
        Self::with_piece_bytes_min(memory, PIECE_BYTES_MIN)
    }

    /// For stores whose merges begin a further file only after `piece_bytes_min`.
    pub fn with_piece_bytes_min(memory: &Memory, piece_bytes_min: u64) -> Self {
        Self(Arc::new(Inner {
            memory: memory.clone(),
            queue: Mutex::default(),
            misses: 0.into(),
            filter_bytes: 0.into(),
            piece_bytes_min,
            open_bytes: Gauge::default(),
            memtable_bytes: Gauge::default(),
            unflushed_bytes: Gauge::default(),
            count_bytes: Gauge::default(),
            derived_bytes: Gauge::default(),
            is_scrambling: false.into(),
        }))
    }

    /// Has it borrow from the pools that are idle. Only one cache of a node may.
    #[must_use]
    pub fn borrowing(self) -> Self {
        let weak = Arc::downgrade(&self.0);
        self.0.memory.lend_to_cache(move || weak.upgrade().map(Self).iter().for_each(Self::repay));
        self
    }

    /// For tests: if `is_on`, three readers in four get derived structures however little those save, and the fourth gets none.
    #[must_use]
    pub fn scrambling(self, is_on: bool) -> Self {
        self.0.is_scrambling.store(is_on, Relaxed);
        self
    }

    pub(crate) fn is_scrambling(&self) -> bool {
        self.0.is_scrambling.load(Relaxed)
    }

    pub(crate) fn memory(&self) -> &Memory {
        &self.0.memory
    }

    pub(crate) fn piece_bytes_min(&self) -> u64 {
        self.0.piece_bytes_min
    }

    /// The size of all pieces that are open.
    pub(crate) fn open_bytes(&self) -> &Gauge {
        &self.0.open_bytes
    }

    /// The size of all memtables that stores or their snapshots have.
    pub(crate) fn memtable_bytes(&self) -> &Gauge {
        &self.0.memtable_bytes
    }

    /// The size of those that the stores have.
    pub(crate) fn unflushed_bytes(&self) -> &Gauge {
        &self.0.unflushed_bytes
    }

    /// The size of the counts that the stores keep.
    pub(crate) fn count_bytes(&self) -> &Gauge {
        &self.0.count_bytes
    }

    pub(crate) fn derived_gauge(&self) -> &Gauge {
        &self.0.derived_bytes
    }

    /// The size of the stores' [derived structures](crate::Derived).
    pub fn derived_bytes(&self) -> u64 {
        self.0.derived_bytes.get()
    }

    /// Makes room for a Bloom filter, unless it is too large or filters have used up their share.
    pub(crate) fn charge_filter(&self, bytes: usize) -> Option<FilterCharge> {
        let grow = |used: usize| (bytes <= self.filter_bytes_max(used)).then_some(used + bytes);
        self.0.filter_bytes.fetch_update(Relaxed, Relaxed, grow).ok()?;
        Some(FilterCharge { cache: self.clone(), charge: self.charge(bytes) })
    }

    pub(crate) fn has_room_for_filter(&self, bytes: usize) -> bool {
        bytes <= self.filter_bytes_max(self.0.filter_bytes.load(Relaxed))
    }

    /// A few large filters must not keep out the many small ones, each of which saves as much.
    fn filter_bytes_max(&self, used: usize) -> usize {
        CacheShare::BloomFilters.bytes_max(&self.0.memory).saturating_sub(used) / 8
    }

    /// Blocks read from disk so far.
    pub fn misses(&self) -> u64 {
        self.0.misses.load(Relaxed)
    }

    /// Counts `bytes` against the pool, and evicts to make room. It never refuses: what cannot be evicted is
    /// in use, and bounded by the number of readers.
    pub(crate) fn charge(&self, bytes: usize) -> Reservation {
        self.make_room(&mut self.0.queue.lock(), bytes)
    }

    fn make_room(&self, queue: &mut Queue, bytes: usize) -> Reservation {
        let mut charge = self.0.memory.empty(Pool::Cache);
        // Two rounds: the first may only clear the marks.
        for _ in 0..2 * queue.slots.len() {
            if charge.try_borrow(bytes) {
                return charge;
            }
            queue.advance();
        }
        charge.force_grow(bytes);
        charge
    }

    /// Evicts what it may no longer borrow, and some more, so that a pool that grows in small steps does not come back at each.
    fn repay(&self) {
        let (memory, queue) = (&self.0.memory, &mut *self.0.queue.lock());
        let (allowance, limit) = (memory.cache_allowance(), memory.limit(Pool::Cache));
        let bytes_max = allowance - (allowance - limit).min(limit / REPAID_PARTS);
        for _ in 0..2 * queue.slots.len() {
            if memory.used(Pool::Cache) <= bytes_max {
                return;
            }
            queue.advance();
        }
    }

    /// Takes a block whose slot was found empty, and may keep it there. A long one always has room made for it.
    pub(crate) fn offer<T: Send + Sync + 'static>(
        &self,
        slots: &CacheSlots<T>,
        index: usize,
        value: T,
        heap_bytes: usize,
    ) -> Arc<Page<T>> {
        let (used, limit) = (self.0.memory.used(Pool::Cache), self.0.memory.cache_allowance());
        // Multiples of the golden ratio, which fall in with no period of the reader's.
        let draw = self.0.misses.fetch_add(1, Relaxed).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let bytes = Page::<T>::size_bytes(heap_bytes);
        let may_pass = used > limit - limit / FULL_BELOW_PARTS && bytes <= LONG_BYTES;
        if !may_pass || draw < u64::MAX / KEPT_ONE_IN {
            return self.keep(slots, index, value, heap_bytes);
        }
        let mut charge = self.0.memory.empty(Pool::Cache);
        charge.force_grow(bytes);
        Arc::new(Page { value, _charge: charge })
    }

    /// Fills a slot that was found empty.
    pub(crate) fn keep<T: Send + Sync + 'static>(
        &self,
        slots: &CacheSlots<T>,
        index: usize,
        value: T,
        heap_bytes: usize,
    ) -> Arc<Page<T>> {
        let mut queue = self.0.queue.lock();
        if let Some(page) = slots.get(index) {
            return page;
        }
        let charge = self.make_room(&mut queue, Page::<T>::size_bytes(heap_bytes));
        let page = Arc::new(Page { value, _charge: charge });
        *slots.slots[index].page.lock() = Some(page.clone());
        slots.slots[index].hint.store(Arc::as_ptr(&page).addr(), Relaxed);
        queue.slots.push_back((Arc::downgrade(&slots.handle) as Weak<dyn Evict>, index));
        if queue.slots.len() > SWEEP_LEN_MIN.max(2 * queue.len_after_sweep) {
            queue.slots.retain(|(slots, _)| slots.strong_count() > 0);
            queue.len_after_sweep = queue.slots.len();
        }
        page
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stays_within_its_pool_and_keeps_what_is_used() {
        let memory = Memory::new(8 << 20);
        let cache = Cache::new(&memory);
        let slots = CacheSlots::new(10_000);
        for index in 0..10_000 {
            cache.offer(&slots, index, index, 4096);
            assert!(memory.used(Pool::Cache) <= memory.limit(Pool::Cache));
            assert!(slots.get(0).is_some(), "a page in constant use was evicted");
        }
        assert!(slots.get(1).is_none());
        drop(slots);
        assert_eq!(memory.used(Pool::Cache), 0);
    }

    #[test]
    fn sweeps_of_twice_its_size_still_hit() {
        let memory = Memory::new(8 << 20);
        let (cache, blocks) = (Cache::new(&memory), 2 * memory.limit(Pool::Cache) / 4096);
        let slots = CacheSlots::new(blocks);
        for index in (0..10).flat_map(|_| 0..blocks) {
            slots.get(index).unwrap_or_else(|| cache.offer(&slots, index, index, 4096));
        }
        assert!(cache.misses() < 7 * blocks as u64, "{} misses of {blocks} blocks", cache.misses());
    }

    #[test]
    fn it_borrows_what_is_idle_and_every_other_pool_still_gets_all_of_its_own() {
        let memory = Memory::new(512 << 20);
        let (cache, slots) = (Cache::new(&memory).borrowing(), CacheSlots::new(100_000));
        (0..100_000).for_each(|index| _ = cache.offer(&slots, index, index, 4096));
        assert!(
            (3 * memory.limit(Pool::Cache) / 2..=memory.cache_allowance())
                .contains(&memory.used(Pool::Cache))
        );

        let mut held = Vec::new();
        for pool in [Pool::Memtable, Pool::Client, Pool::Log, Pool::Background, Pool::Query] {
            held.push(memory.try_reserve(pool, memory.limit(pool)).unwrap());
            assert!(memory.used(Pool::Cache) <= memory.cache_allowance() && !memory.is_short_of(0));
        }
        assert_eq!(memory.cache_allowance(), memory.limit(Pool::Cache));
    }
}
