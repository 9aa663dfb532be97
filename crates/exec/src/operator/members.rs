//! The members of a class as a bitmap, and the node's cache of those.
//!
//! A *class* here is any index range under two constants, such as `?x a :Trial` or `?x :phase 3`. Testing an id against
//! a bitmap takes one read, where a seek takes a dozen. A cached set is a decoded copy of [runs](RunsVersion), which never
//! change, so it is not kept up to date: the next flush or merge makes it useless, and it is made again.
//!
//! Making one costs a read of the whole range. That is done once the seeks that it would have saved have cost as much,
//! so a class that is seldom tested, or a store that flushes all the time, pays at most double (journal/chains.md).

use std::ops::Range;
use std::sync::Arc;

use hexad_model::{BUCKETS, Id, Order, ShardId};
use hexad_runtime::{Memory, Pool, Reservation};
use hexad_store::RunsVersion;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::rows::select;

/// The sets may take one part in so many of [`Pool::Cache`].
const POOL_PARTS: usize = 8;
/// What the cache spends on a class, beside its bitmap.
const CLASS_BYTES: usize = 512;
/// A search for the least recently used looks at all of them.
const CLASSES_MAX: usize = 1_024;

/// The ids that a set can speak of: those of one tag, in some buckets.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Domain {
    tag: u64,
    buckets: ShardId,
}

impl Domain {
    /// The smallest that has all of `ids`, of which there is at least one. `None` if their tags differ.
    pub fn of(ids: &[Id], shard: ShardId) -> Option<Self> {
        let domain = |buckets| Self { tag: ids[0].tag(), buckets };
        [domain(shard), domain(ShardId::ALL)].into_iter().find(|domain| ids.iter().fold(true, |all, &id| all & domain.contains(id)))
    }

    /// Those of its tag. No term has the greatest id.
    pub fn ids(self) -> Range<Id> {
        let start = Id::from_parts(self.tag, 0);
        start..Id(start.0.saturating_add(1 << Id::PAYLOAD_BITS))
    }

    /// The size of a set whose members lie between these two of its ids.
    pub fn bitmap_bytes(self, least: Id, most: Id) -> u64 {
        (self.position(most) - self.position(least)) / 8
    }

    #[inline(always)]
    pub fn contains(self, id: Id) -> bool {
        (id.tag() == self.tag) & (self.column(id) < self.width())
    }

    #[inline(always)]
    fn width(self) -> u64 {
        u64::from(self.buckets.end - self.buckets.start)
    }

    #[inline(always)]
    fn column(self, id: Id) -> u64 {
        (id.0 % BUCKETS as u64).wrapping_sub(self.buckets.start.into())
    }

    /// Numbers its ids in order, without the gaps that other shards' buckets leave. So a shard's ids are as dense in a
    /// cluster of 133 as in one of two.
    #[inline(always)]
    fn position(self, id: Id) -> u64 {
        id.counter() * self.width() + self.column(id)
    }
}

pub(super) struct MemberSet {
    pub domain: Domain,
    /// The position of the first member.
    least: u64,
    /// The last word stays zero, and stands for every id beyond the members.
    words: Vec<u64>,
}

impl MemberSet {
    pub fn new(domain: Domain) -> Self {
        Self { domain, least: 0, words: vec![0] }
    }

    pub fn size_bytes(&self) -> usize {
        self.words.capacity() * size_of::<u64>()
    }

    /// Adds those of the sorted `ids` that are in its domain. They follow all that it has. `reserve` is asked for the
    /// bytes that it will take, and if it refuses, the result is false.
    pub fn extend(&mut self, ids: &[Id], reserve: impl FnOnce(usize) -> bool) -> bool {
        let domain = self.domain;
        let positions = ids.iter().filter(|id| domain.contains(**id)).map(|id| domain.position(*id));
        let Some((first, last)) = positions.clone().next().zip(positions.clone().next_back()) else {
            return true;
        };
        if self.words.len() == 1 {
            self.least = first;
        }
        let len = usize::try_from((last - self.least) / 64 + 2).unwrap_or(usize::MAX);
        if len > self.words.capacity() {
            let capacity = len.saturating_add(len / 4);
            if !reserve(capacity.saturating_mul(size_of::<u64>())) {
                return false;
            }
            self.words.reserve_exact(capacity - self.words.len());
        }
        self.words.resize(len, 0);
        for bit in positions.map(|position| position - self.least) {
            self.words[(bit / 64) as usize] |= 1 << (bit % 64);
        }
        true
    }

    /// The positions of the members among `ids`, which are in its domain.
    pub fn select(&self, ids: &[Id]) -> Vec<u32> {
        let (domain, least, words) = (self.domain, self.least, &self.words[..]);
        select(ids, |id| {
            let bit = domain.position(id).wrapping_sub(least);
            words[(bit / 64).min(words.len() as u64 - 1) as usize] >> (bit % 64) & 1 == 1
        })
    }
}

/// What a set holds the members of.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Class {
    pub shard: ShardId,
    pub order: Order,
    pub prefix: [Id; 2],
    /// `None` for the union of all graphs.
    pub graph: Option<Id>,
    pub domain: Domain,
}

#[derive(Default)]
struct Slot {
    set: Option<(RunsVersion, Arc<MemberSet>)>,
    /// The rows that have been tested by seeks since somebody last began to make its set.
    sought_rows: u64,
    /// How many must be, before it is worth asking again whether to make it.
    due_rows: u64,
    used_at: u64,
}

impl Slot {
    fn size_bytes(&self) -> usize {
        CLASS_BYTES + self.set.as_ref().map_or(0, |(_, set)| set.size_bytes())
    }
}

pub(super) enum Lookup {
    Found(Arc<MemberSet>),
    /// So many rows have gone without it, and the caller should now decide whether to make it.
    Due(u64),
    NotDue,
}

/// One for each node. It takes no memory until it is used.
pub(crate) struct MemberSets {
    slots: Mutex<Slots>,
    bytes_max: usize,
}

struct Slots {
    by_class: FxHashMap<Class, Slot>,
    /// Counts look-ups, and so tells which slot was used last.
    clock: u64,
    reservation: Reservation,
}

impl MemberSets {
    pub fn new(memory: &Memory) -> Self {
        let slots = Slots { by_class: FxHashMap::default(), clock: 0, reservation: memory.empty(Pool::Cache) };
        Self { slots: slots.into(), bytes_max: memory.limit(Pool::Cache) / POOL_PARTS }
    }

    /// On behalf of so many `rows`.
    pub(super) fn look_up(&self, class: Class, version: &RunsVersion, rows: u64) -> Lookup {
        self.change(class, |slot| {
            if let Some((_, set)) = slot.set.as_ref().filter(|(made_of, _)| made_of == version) {
                return Lookup::Found(set.clone());
            }
            slot.sought_rows += rows;
            if slot.sought_rows < slot.due_rows { Lookup::NotDue } else { Lookup::Due(slot.sought_rows) }
        })
    }

    /// Says that the set is not worth making before so many `rows` in all have gone without it.
    pub(super) fn postpone(&self, class: Class, rows: u64) {
        self.change(class, |slot| slot.due_rows = rows);
    }

    /// Says that the caller is making the set, so that others go on seeking meanwhile.
    pub(super) fn begin(&self, class: Class) {
        self.change(class, |slot| (slot.sought_rows, slot.set) = (0, None));
    }

    /// Unless it would displace most others.
    pub(super) fn keep(&self, class: Class, version: RunsVersion, set: &Arc<MemberSet>) {
        if set.size_bytes() <= self.bytes_max / 2 {
            self.change(class, |slot| slot.set = Some((version, set.clone())));
        }
    }

    fn change<T>(&self, class: Class, change: impl FnOnce(&mut Slot) -> T) -> T {
        let Slots { by_class, clock, reservation } = &mut *self.slots.lock();
        let before = by_class.get(&class).map_or(0, Slot::size_bytes);
        let slot = by_class.entry(class).or_default();
        *clock += 1;
        slot.used_at = *clock;
        let outcome = change(slot);
        if slot.size_bytes() != before {
            // The block cache evicts to make up for it.
            reservation.force_grow(slot.size_bytes());
            reservation.shrink(before);
        }
        while reservation.bytes() > self.bytes_max || by_class.len() > CLASSES_MAX {
            let Some((&oldest, _)) = by_class.iter().min_by_key(|(_, slot)| slot.used_at) else { break };
            reservation.shrink(by_class.remove(&oldest).map_or(0, |slot| slot.size_bytes()));
        }
        outcome
    }
}
