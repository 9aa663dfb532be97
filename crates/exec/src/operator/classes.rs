//! The node's cache of [member sets](MemberSet), and how one is made.
//!
//! A cached set is a decoded copy of [runs](RunsVersion), which never change. So it is not kept up to date: the next flush
//! or merge makes it useless, and it is made again. That costs a read of the whole class, and is done once the seeks that
//! it would have saved have cost as much. So a class that is seldom tested, or a store that flushes all the time, pays at
//! most double (journal/chains.md).

use std::ops::Range;
use std::sync::Arc;

use hexad_model::{Id, Order, Result, ShardId};
use hexad_runtime::{Memory, Pool, Reservation};
use hexad_store::{Matches, RunsVersion, Scan, Snapshot};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::physical::GraphSet;
use crate::rows::{Domain, MemberSet};

/// The sets may take one part in so many of [`Pool::Cache`].
const POOL_PARTS: usize = 8;
/// What the cache spends on a class, beside its bitmap.
const CLASS_BYTES: usize = 512;
/// A search for the least recently used looks at all of them.
const CLASSES_MAX: usize = 1_024;
/// Fewer rows are sought as quickly as any set is made.
pub(super) const ROWS_MIN: u64 = 512;
/// Reading an entry in passing costs about this many times less than sorting and seeking a row.
pub(super) const ENTRIES_PER_ROW_MAX: u64 = 16;
pub(super) const BITMAP_BYTES_PER_ROW_MAX: u64 = 256;
/// For the sake of later queries, a task reads this many entries, which takes some milliseconds, or this many for each
/// of its own rows.
const SHARED_ENTRIES_MAX: u64 = 4 << 20;
const SHARED_ENTRIES_PER_OWN_ROW_MAX: u64 = 256;
const READ_ROWS: usize = 2_048;

/// What a set holds the members of.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Class {
    pub shard: ShardId,
    pub order: Order,
    pub prefix: [Id; 2],
    /// `None` for the union of all graphs.
    pub graph: Option<Id>,
    pub domain: Domain,
}

#[derive(Default)]
struct Slot {
    set: Option<Arc<MemberSet>>,
    /// What the set was made of, unless it is a copy of another node's.
    version: Option<RunsVersion>,
    /// The rows that have been tested by seeks since somebody last began to make its set.
    sought_rows: u64,
    /// How many must be, before it is worth asking again whether to make it.
    due_rows: u64,
    used_at: u64,
}

impl Slot {
    fn size_bytes(&self) -> usize {
        CLASS_BYTES + self.set.as_ref().map_or(0, |set| set.size_bytes())
    }
}

pub(crate) enum Found {
    Set(Arc<MemberSet>),
    ToMake(Box<Making>),
}

/// One for each node. It takes no memory until it is used.
pub(crate) struct Classes {
    slots: Mutex<Slots>,
    bytes_max: usize,
}

struct Slots {
    by_class: FxHashMap<Class, Slot>,
    /// Counts look-ups, and so tells which slot was used last.
    clock: u64,
    reservation: Reservation,
}

impl Classes {
    pub fn new(memory: &Memory) -> Self {
        let slots =
            Slots { by_class: FxHashMap::default(), clock: 0, reservation: memory.empty(Pool::Cache) };
        Self { slots: slots.into(), bytes_max: memory.limit(Pool::Cache) / POOL_PARTS }
    }

    /// The members that the snapshot's [runs alone](Snapshot::runs_alone) have, for a test of so many `rows`. `None` if those
    /// are better sought.
    pub fn find(&self, class: Class, snapshot: &Snapshot, rows: u64) -> Result<Option<Found>> {
        let Some(version) = snapshot.runs_version(class.order) else { return Ok(None) };
        let (set, sought_rows, due_rows) = self.change(class, |slot| {
            let set = slot.set.clone().filter(|_| slot.version.as_ref() == Some(&version));
            slot.sought_rows += if set.is_none() { rows } else { 0 };
            (set, slot.sought_rows, slot.due_rows)
        });
        if set.is_some() || sought_rows < due_rows.max(ROWS_MIN) {
            return Ok(set.map(Found::Set));
        }
        let runs = snapshot.runs_alone();
        let entries = runs.estimate_range(class.order, &class.prefix, class.domain.ids())?.entries;
        let is_due = sought_rows >= entries / ENTRIES_PER_ROW_MAX
            && entries <= SHARED_ENTRIES_MAX.max(rows * SHARED_ENTRIES_PER_OWN_ROW_MAX);
        self.change(class, |slot| {
            slot.due_rows = entries / ENTRIES_PER_ROW_MAX;
            // Others go on seeking meanwhile.
            slot.sought_rows = if is_due { 0 } else { slot.sought_rows };
        });
        Ok(is_due.then(|| {
            let making =
                Making::new(&runs, class.order, class.prefix, class.domain, class.domain.ids(), sought_rows);
            Found::ToMake(Box::new(Making { for_cache: Some((class, version)), ..making }))
        }))
    }

    /// Whichever set of the class it had last.
    pub fn latest(&self, class: Class) -> Option<Arc<MemberSet>> {
        self.change(class, |slot| slot.set.clone())
    }

    /// Keeps a set, unless that would displace most others.
    pub fn keep(&self, class: Class, version: Option<RunsVersion>, set: &Arc<MemberSet>) {
        if set.size_bytes() <= self.bytes_max / 2 {
            self.change(class, |slot| (slot.set, slot.version) = (Some(set.clone()), version));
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

/// A set that is being read from an index, a batch at a time.
pub(crate) struct Making {
    set: MemberSet,
    scan: Scan,
    matches: Matches,
    /// How many rows it is being made for.
    rows: u64,
    for_cache: Option<(Class, RunsVersion)>,
}

impl Making {
    pub(super) fn new(
        snapshot: &Snapshot,
        order: Order,
        prefix: [Id; 2],
        domain: Domain,
        ids: Range<Id>,
        rows: u64,
    ) -> Self {
        let scan = snapshot.scan_range(order, &prefix, ids);
        Self { set: MemberSet::new(domain), scan, matches: Matches::default(), rows, for_cache: None }
    }

    /// Reads the next entries. False if none were left.
    pub fn read(&mut self) -> Result<bool> {
        self.scan.next(&mut self.matches, READ_ROWS)
    }

    /// The graph of each entry that was read last.
    pub fn graphs(&self) -> &[Id] {
        &self.matches.columns[3]
    }

    /// Adds those of the entries that are in the `wanted` graphs. `reserve` is as for [`MemberSet::change`]. False if the set
    /// turns out too sparse or too large, and must be given up.
    pub fn add(
        &mut self,
        classes: &Classes,
        wanted: GraphSet<'_>,
        reserve: impl FnOnce(usize) -> bool,
    ) -> bool {
        let [_, _, found, graphs] = &mut self.matches.columns;
        if !wanted.contains_all(graphs) {
            let mut graphs = graphs.iter();
            found.retain(|_| graphs.next().is_some_and(|graph| wanted.contains(*graph)));
        }
        let reserve = |bytes| bytes as u64 / 2 <= self.rows * BITMAP_BYTES_PER_ROW_MAX && reserve(bytes);
        let fits = self.set.change(found.iter().map(|id| (*id, true)), reserve);
        if let (false, Some((class, _))) = (fits, &self.for_cache) {
            classes.change(*class, |slot| slot.due_rows = self.rows.saturating_mul(4));
        }
        fits
    }

    pub fn finish(self, classes: &Classes) -> Arc<MemberSet> {
        let set = Arc::new(self.set);
        if let Some((class, version)) = self.for_cache {
            classes.keep(class, Some(version), &set);
        }
        set
    }
}
