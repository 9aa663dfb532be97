//! Recent commits, in memory, as plain sorted arrays.
//!
//! A memtable never changes, so readers take no lock. The commits that arrive together make a new one, and neighbours
//! of like size are merged, which keeps their number logarithmic.
//!
//! SOP and OSP are seldom read, so they are not merged. They are derived from SPO and OPS for their first reader,
//! which is mostly the flush. Their memory is reserved all the same.

use std::borrow::Borrow;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use hexad_model::{Commit, Id, Order, ShardChanges, TermList, TermRef};
use hexad_runtime::{Memory, Pool, Reservation};

use crate::entry::Entry;
use crate::file::{hash_key, term_key};
use crate::filter::Filter;
use crate::gauge::{Gauge, Share};

/// At most, on average over the orderings.
const FILTER_BYTES_PER_ENTRY: usize = 2;

/// The orderings that a memtable has from the start.
const MERGED_ORDERS: [Order; 4] = [Order::Spo, Order::Pso, Order::Ops, Order::Pos];

pub(crate) struct Memtable {
    pub first_commit: Commit,
    indexes: [OnceLock<Vec<Entry>>; 6],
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

    /// Of one or more `commits`, oldest first. `charge` covers [`Memtable::bytes_for`] each.
    pub fn new(commits: &[(Commit, &ShardChanges)], charge: Reservation) -> Self {
        let mut memtable = Self::without_entries(commits[0].0, MemtableTerms::new(commits), charge);
        for (order, by_predicate) in [(Order::Spo, Order::Pso), (Order::Ops, Order::Pos)] {
            let sorted = sorted_entries(commits, order);
            let mut derived = swapped::<0>(&sorted);
            derived.sort_by_key(|entry| entry.columns[0]);
            for (order, entries) in [(order, sorted), (by_predicate, derived)] {
                memtable.filters[order as usize] = Filter::of(order, &entries);
                memtable.indexes[order as usize] = entries.into();
            }
        }
        memtable
    }

    fn without_entries(first_commit: Commit, terms: MemtableTerms, charge: Reservation) -> Self {
        let filters = Order::ALL.map(|_| Filter::new(0));
        Self { first_commit, indexes: Default::default(), filters, terms, charge, _share: None }
    }

    /// Its entries in one ordering.
    #[inline]
    pub fn index(&self, order: Order) -> &[Entry] {
        self.indexes[order as usize].get_or_init(|| {
            assert!(!MERGED_ORDERS.contains(&order));
            let mut entries =
                swapped::<1>(self.index(if order == Order::Sop { Order::Spo } else { Order::Ops }));
            for same_first in entries.chunk_by_mut(|a, b| a.columns[0] == b.columns[0]) {
                same_first.sort_by_key(|entry| entry.columns[1]);
            }
            entries
        })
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
        let mut memtable = Self::without_entries(older.first_commit, terms, charge);
        for order in MERGED_ORDERS {
            let lists = newest_first().map(|it| it.index(order));
            let merged = merge_all(lists, |older, newer| merge(older, newer, Entry::is_before));
            let (filter, old_filter) =
                (&mut memtable.filters[order as usize], &older.filters[order as usize]);
            if old_filter.size_bytes() < Filter::bytes_for(order, [merged.len(); 3]) {
                *filter = Filter::of(order, &merged);
            } else {
                *filter = old_filter.clone();
                newer.iter().for_each(|it| filter.add(order, it.index(order)));
            }
            memtable.indexes[order as usize] = merged.into();
        }
        Some(memtable)
    }
}

/// The entries with a column and the next one swapped. That leaves far less to sort than starting afresh would.
fn swapped<const COLUMN: usize>(entries: &[Entry]) -> Vec<Entry> {
    let swap = |&(mut entry): &Entry| {
        entry.columns.swap(COLUMN, COLUMN + 1);
        entry
    };
    entries.iter().map(swap).collect()
}

/// Merges two or more parts. They come newest first, which is smallest first.
fn merge_all<'a, T: ?Sized + 'a, Merged: Borrow<T>>(
    mut parts: impl Iterator<Item = &'a T>,
    merge_two: impl Fn(&T, &T) -> Merged,
) -> Merged {
    let (newest, older) = parts.next().zip(parts.next()).expect("a merge has two inputs");
    parts.fold(merge_two(older, newest), |newer, older| merge_two(older, newer.borrow()))
}

/// What `commits` add to one ordering.
pub(crate) fn sorted_entries(commits: &[(Commit, &ShardChanges)], order: Order) -> Vec<Entry> {
    let changed = || {
        let lists = commits.iter().flat_map(|&(at, it)| [(at, &it.deletes, false), (at, &it.inserts, true)]);
        lists.flat_map(|(commit, quads, is_insert)| {
            let of_side = quads.iter().filter(move |(side, _)| *side == order.side());
            of_side.map(move |&(_, quad)| Entry::new(order.key(quad).map(|id| id.0), commit, is_insert))
        })
    };
    let mut sorted = Vec::with_capacity(changed().count());
    changed().for_each(|entry| sorted.push(entry));
    sorted.sort_unstable_by(Entry::order);
    sorted.dedup_by(|a, b| a.is_of_same_quad(b) && a.commit() == b.commit());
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
    fn new(changes: &[(Commit, &ShardChanges)]) -> Self {
        let ids = Vec::from_iter(changes.iter().map(|(_, it)| &*it.term_ids)).concat();
        let new_terms = || changes.iter().flat_map(|(_, it)| it.terms.iter());
        let (mut terms, mut commits) = (TermList::default(), Vec::with_capacity(ids.len()));
        terms.reserve(ids.len(), new_terms().map(|term| term.encoded().len()).sum());
        new_terms().for_each(|term| terms.push(term));
        for (commit, changes) in changes {
            commits.resize(commits.len() + changes.term_ids.len(), *commit);
        }
        let mut by_id: Vec<_> = ids.iter().map(|id| term_key(*id)).zip(0..).collect();
        let hashes = ids.iter().zip(terms.iter()).map(|(id, term)| hash_key(id.bucket(), term.stable_hash()));
        let mut by_hash: Vec<_> = hashes.zip(0..).collect();
        by_id.sort_unstable();
        by_hash.sort_unstable();
        Self { terms, ids, commits, by_id, by_hash }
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
