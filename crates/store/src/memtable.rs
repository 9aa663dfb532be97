//! Recent commits, in memory, as plain sorted arrays.
//!
//! A memtable never changes, so readers take no lock. Each commit makes a new one, and neighbours of like size
//! are merged, which keeps their number logarithmic.

use std::ops::Range;
use std::sync::Arc;

use hexad_model::{Commit, Id, Order, ShardChanges, Side, TermList, TermRef};
use hexad_runtime::{Memory, Pool, Reservation};

use crate::entry::Entry;
use crate::file::{hash_key, term_key};
use crate::filter::Filter;
use crate::gauge::{Gauge, Share};

/// At most, on average over the orderings.
const FILTER_BYTES_PER_ENTRY: usize = 2;

pub(crate) struct Memtable {
    pub first_commit: Commit,
    pub indexes: [Vec<Entry>; 6],
    pub filters: [Filter; 6],
    pub terms: MemtableTerms,
    charge: Reservation,
    /// Set once it is a layer of a store.
    _share: Option<Share>,
}

#[derive(Default)]
pub(crate) struct MemtableTerms {
    /// In the order of their arrival, which is the order of `ids`.
    terms: TermList,
    ids: Vec<Id>,
    /// The commit that added each.
    commits: Vec<Commit>,
    /// Term keys and hash keys, sorted, each with a position in `ids`.
    by_id: Vec<(u64, u32)>,
    by_hash: Vec<(u64, u32)>,
}

impl Memtable {
    /// About what [`Memtable::new`] will take.
    pub fn bytes_for(changes: &ShardChanges) -> usize {
        (changes.deletes.len() + changes.inserts.len()) * 3 * (size_of::<Entry>() + FILTER_BYTES_PER_ENTRY)
            + changes.terms.size_bytes()
            + changes.term_ids.len() * (size_of::<(Id, Commit)>() + 2 * size_of::<(u64, u32)>())
            + size_of::<Self>()
    }

    /// `charge` covers [`Memtable::bytes_for`].
    pub fn new(commit: Commit, changes: &ShardChanges, charge: Reservation) -> Self {
        let mut indexes: [Vec<Entry>; 6] = Default::default();
        for side in Side::BOTH {
            let (sorted_order, derived_orders) = match side {
                Side::Subject => (Order::Spo, [Order::Sop, Order::Pso]),
                Side::Object => (Order::Ops, [Order::Osp, Order::Pos]),
            };
            let sorted = sorted_entries(commit, changes, sorted_order);
            // Each of the other two orderings swaps two neighbouring columns, which leaves far less to sort.
            let swapped = |column: usize| {
                let mut entries = sorted.clone();
                entries.iter_mut().for_each(|entry| entry.columns.swap(column, column + 1));
                entries
            };
            let (mut by_first, mut by_predicate) = (swapped(1), swapped(0));
            for same_first in by_first.chunk_by_mut(|a, b| a.columns[0] == b.columns[0]) {
                same_first.sort_by_key(|entry| entry.columns[1]);
            }
            by_predicate.sort_by_key(|entry| entry.columns[0]);
            indexes[sorted_order as usize] = sorted;
            indexes[derived_orders[0] as usize] = by_first;
            indexes[derived_orders[1] as usize] = by_predicate;
        }
        Self {
            first_commit: commit,
            filters: Order::ALL.map(|order| Filter::of(order, &indexes[order as usize])),
            indexes,
            terms: MemtableTerms::new(commit, &changes.term_ids, &changes.terms),
            charge,
            _share: None,
        }
    }

    /// Has it count towards `gauge` for as long as anybody keeps it.
    pub fn counted_in(self, gauge: &Gauge) -> Arc<Self> {
        Arc::new(Self { _share: Some(gauge.add(self.size_bytes() as u64)), ..self })
    }

    pub fn size_bytes(&self) -> usize {
        self.charge.bytes()
    }

    /// Merges `newer`, which are oldest first, into a copy of `older`. `None` if there is no memory for that.
    pub fn merge(older: &Self, newer: &[Arc<Self>], memory: &Memory) -> Option<Self> {
        let added_bytes: usize = newer.iter().map(|it| it.size_bytes() - size_of::<Self>()).sum();
        let charge = memory.try_reserve(Pool::Memtable, older.size_bytes() + added_bytes)?;
        let newest_first = || newer.iter().rev().map(Arc::as_ref).chain([older]);
        // Only the last merge of each part is kept, so the others need no filter, and stay in the processor's cache.
        let terms = merge_all(newest_first().map(|it| &it.terms), MemtableTerms::merge);
        let mut filters = Order::ALL.map(|_| Filter::new(0));
        let indexes = Order::ALL.map(|order| {
            let lists = newest_first().map(|it| &it.indexes[order as usize]);
            let merged = merge_all(lists, |older, newer| merge(older, newer, Entry::is_before));
            let (filter, old_filter) = (&mut filters[order as usize], &older.filters[order as usize]);
            if old_filter.size_bytes() < Filter::bytes_for(order, [merged.len(); 3]) {
                *filter = Filter::of(order, &merged);
            } else {
                *filter = old_filter.clone();
                newer.iter().for_each(|it| filter.add(order, &it.indexes[order as usize]));
            }
            merged
        });
        Some(Self { first_commit: older.first_commit, filters, indexes, terms, charge, _share: None })
    }
}

/// Merges two or more parts. They come newest first, which is smallest first.
fn merge_all<'a, T: 'a>(mut parts: impl Iterator<Item = &'a T>, merge_two: impl Fn(&T, &T) -> T) -> T {
    let (newest, older) = parts.next().zip(parts.next()).expect("a merge has two inputs");
    parts.fold(merge_two(older, newest), |newer, older| merge_two(older, &newer))
}

/// What a commit adds to one ordering.
pub(crate) fn sorted_entries(commit: Commit, changes: &ShardChanges, order: Order) -> Vec<Entry> {
    let changed = || {
        let deletes = changes.deletes.iter().map(|change| (change, false));
        let inserts = changes.inserts.iter().map(|change| (change, true));
        deletes.chain(inserts).filter(|((side, _), _)| *side == order.side())
    };
    let mut sorted = Vec::with_capacity(changed().count());
    sorted.extend(
        changed()
            .map(|(&(_, quad), is_insert)| Entry::new(order.key(quad).map(|id| id.0), commit, is_insert)),
    );
    sorted.sort_unstable_by(Entry::order);
    sorted.dedup_by_key(|entry| entry.columns);
    sorted
}

/// Merges two sorted slices. An item of `older` goes first only if `is_before` says so.
fn merge<T: Copy>(mut older: &[T], newer: &[T], is_before: impl Fn(&T, &T) -> bool) -> Vec<T> {
    let mut merged = Vec::with_capacity(older.len() + newer.len());
    for item in newer {
        while let Some((first, rest)) = older.split_first()
            && is_before(first, item)
        {
            merged.push(*first);
            older = rest;
        }
        merged.push(*item);
    }
    merged.extend_from_slice(older);
    merged
}

impl MemtableTerms {
    fn new(commit: Commit, ids: &[Id], terms: &TermList) -> Self {
        let mut by_id: Vec<_> = ids.iter().map(|id| term_key(*id)).zip(0..).collect();
        let hashes = ids.iter().zip(terms.iter()).map(|(id, term)| hash_key(id.bucket(), term.stable_hash()));
        let mut by_hash: Vec<_> = hashes.zip(0..).collect();
        by_id.sort_unstable();
        by_hash.sort_unstable();
        Self { terms: terms.clone(), ids: ids.to_vec(), commits: vec![commit; ids.len()], by_id, by_hash }
    }

    fn merge(older: &Self, newer: &Self) -> Self {
        let index = |older_index: &[(u64, u32)], newer_index: &[(u64, u32)]| {
            let shift = older.ids.len() as u32;
            let shifted: Vec<_> =
                newer_index.iter().map(|&(key, position)| (key, position + shift)).collect();
            merge(older_index, &shifted, |a, b| a < b)
        };
        Self {
            terms: TermList::concat(&older.terms, &newer.terms),
            ids: [older.ids.as_slice(), &newer.ids].concat(),
            commits: [older.commits.as_slice(), &newer.commits].concat(),
            by_id: index(&older.by_id, &newer.by_id),
            by_hash: index(&older.by_hash, &newer.by_hash),
        }
    }

    pub fn len(&self) -> usize {
        self.ids.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Commit, Id, TermRef<'_>)> {
        let positions = self.by_id.iter().map(|&(_, position)| position as usize);
        positions.map(|position| (self.commits[position], self.ids[position], self.terms.get(position)))
    }

    pub fn in_order_of_arrival(&self, positions: Range<usize>) -> impl Iterator<Item = (Id, TermRef<'_>)> {
        positions.map(|position| (self.ids[position], self.terms.get(position)))
    }

    pub fn term(&self, term_key: u64) -> Option<TermRef<'_>> {
        let index = self.by_id.binary_search_by_key(&term_key, |(key, _)| *key).ok()?;
        Some(self.terms.get(self.by_id[index].1 as usize))
    }

    pub fn id(&self, hash_key: u64, term: TermRef<'_>) -> Option<Id> {
        let start = self.by_hash.partition_point(|(key, _)| *key < hash_key);
        let mut candidates = self.by_hash[start..].iter().take_while(|(key, _)| *key == hash_key);
        let (_, position) = candidates.find(|(_, position)| self.terms.get(*position as usize) == term)?;
        Some(self.ids[*position as usize])
    }
}
