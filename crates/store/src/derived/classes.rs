//! A class's members as a bitmap.
//!
//! A test against it must not seek anything, so it is of all the runs, and only the memtables are left to its reader. After a
//! flush it is made again from the bitmap of the old runs, by reading the young ones.

use std::ops::Range;

use hexad_model::{Commit, Id, Order, Result};

use super::{Derived, Recipe, Room};
use crate::entry::{Entry, Key, gallop, precedes};
use crate::estimate::{key_at, rank};
use crate::run::IndexRun;
use crate::snapshot::View;
use crate::tally::Part;
use crate::{Domain, Matches, MemberSet, Snapshot};

/// So much of a bitmap is cleared or copied in the time that an entry is read.
const BYTES_PER_WORK: u64 = 32;
const READ_ROWS: usize = 4096;

/// The last columns of the triples under two constants, such as `?x a :Trial` or `?x :phase 3`.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Class {
    pub order: Order,
    pub prefix: [Id; 2],
    /// `None` for the union of all graphs.
    pub graph: Option<Id>,
    pub domain: Domain,
}

/// The ids about which the bitmap of a class may be wrong.
pub struct Unsettled {
    /// In no order, and perhaps repeated.
    pub ids: Vec<Id>,
    /// And any from this one on. New terms have the highest ids, and most of what the memtables have is about those.
    pub from: Id,
}

impl Class {
    fn keys(&self) -> Range<Key> {
        let ([first, second], ids) = (self.prefix.map(|id| id.0), self.domain.ids());
        [first, second, ids.start.0]..[first, second, ids.end.0]
    }

    fn has_graph(&self, graph: Id) -> bool {
        self.graph.is_none_or(|ours| ours == graph)
    }

    /// How many entries `runs` have, and the least and the greatest of their ids.
    fn extent<'a>(&self, runs: impl Iterator<Item = &'a IndexRun>) -> Result<(u64, Range<Id>)> {
        let (keys, mut entries, mut least, mut most) = (self.keys(), 0, Id::MAX, Id(0));
        for run in runs {
            let (start, end) = (rank(run, &keys.start)?.entries, rank(run, &keys.end)?.entries);
            if start < end {
                entries += end - start;
                least = least.min(Id(key_at(run, start)?[2]));
                most = most.max(Id(key_at(run, end - 1)?[2]));
            }
        }
        Ok((entries, least..most))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Members {
    class: Class,
    has_young_runs: bool,
}

/// What a bitmap is made from.
struct Start {
    /// That of the first runs.
    old: Option<Derived<MemberSet>>,
    /// Of the other runs.
    entries: u64,
    words: Range<u64>,
}

impl Members {
    /// `None` if it lacks the bitmap of the old runs.
    fn start(&self, runs: &Snapshot) -> Result<Option<Start>> {
        let (class, mut old) = (self.class, None);
        if self.has_young_runs {
            old = runs.0.derived(&Self { class, has_young_runs: false }, 0)?;
            if old.is_none() {
                return Ok(None);
            }
        }
        let unread = &runs.0.runs().index(class.order)[old.as_ref().map_or(0, Derived::runs)..];
        let (entries, ids) = class.extent(unread.iter().map(|run| &**run))?;
        let empty = MemberSet::new(class.domain);
        let words = old.as_deref().unwrap_or(&empty).words_with(ids.start, ids.end);
        Ok(Some(Start { old, entries, words }))
    }

    /// Adds what the runs from the `first` on have, and takes out what they delete.
    fn add_young_runs(&self, runs: &Snapshot, first: usize, set: &mut MemberSet) -> Result<()> {
        let (class, view, keys) = (self.class, &*runs.0, self.class.keys());
        let (mut doubted, mut last_graph) = (Vec::new(), None);
        let seek = |doubted: &mut Vec<[Id; 3]>, set: &mut MemberSet| -> Result<()> {
            doubted.sort_unstable();
            doubted.dedup();
            doubted.iter().for_each(|key| set.set(key[2], false));
            let (mut scan, mut matches) = (runs.scan(class.order, 3, doubted.clone()), Matches::default());
            while scan.next(&mut matches, READ_ROWS)? {
                let found =
                    matches.key.iter().zip(&matches.columns[3]).filter(|(_, it)| class.has_graph(**it));
                found.for_each(|(key, _)| set.set(doubted[*key as usize][2], true));
            }
            doubted.clear();
            Ok(())
        };
        // Inserts go first, so that what is then sought has the last word.
        for is_insert in [true, false] {
            for run in view.runs().index(class.order)[first..].iter() {
                if !is_insert && run.summary.tombstones == 0 {
                    continue;
                }
                let (ranks, mut outcome) =
                    (rank(run, &keys.start)?.entries..rank(run, &keys.end)?.entries, Ok(()));
                Part::Run(run, ranks).for_each_entry(&keys, |entry| {
                    if entry.is_insert() != is_insert || !class.has_graph(entry.graph()) {
                    } else if !is_insert {
                        doubted.push(entry.key().map(Id));
                        if doubted.len() >= READ_ROWS && outcome.is_ok() {
                            outcome = seek(&mut doubted, set);
                        }
                    } else if !view.clears.hide(entry, &mut last_graph) {
                        set.set(Id(entry.columns[2]), true);
                    }
                })?;
                outcome?;
            }
        }
        seek(&mut doubted, set)
    }
}

impl Recipe for Members {
    type Output = MemberSet;

    fn list(&self) -> Option<Order> {
        Some(self.class.order)
    }

    fn has_young_runs(&self) -> bool {
        self.has_young_runs
    }

    fn work(&self, runs: &Snapshot) -> Result<Option<u64>> {
        Ok(self.start(runs)?.map(|it| it.entries + MemberSet::bytes_for(&it.words) / BYTES_PER_WORK))
    }

    fn make(&self, runs: &Snapshot, room: &mut Room<'_>) -> Result<Option<MemberSet>> {
        let start = self.start(runs)?.filter(|start| room.take(MemberSet::bytes_for(&start.words)));
        let (Some(Start { old, words, .. }), class) = (start, self.class) else { return Ok(None) };
        if let Some(old) = old {
            let mut set = old.widened(words);
            return self.add_young_runs(runs, old.runs(), &mut set).map(|()| Some(set));
        }
        let mut set = MemberSet::new(class.domain).widened(words);
        let mut scan = runs.scan_range(class.order, &class.prefix, class.domain.ids());
        let mut matches = Matches::default();
        while scan.next(&mut matches, READ_ROWS)? {
            let [_, _, ids, graphs] = &matches.columns;
            ids.iter()
                .zip(graphs)
                .filter(|(_, it)| class.has_graph(**it))
                .for_each(|(id, _)| set.set(*id, true));
        }
        Ok(Some(set))
    }

    fn graph(&self, _: &MemberSet) -> Option<Id> {
        self.class.graph
    }
}

impl Snapshot {
    /// The members that this snapshot's runs have, for one who would otherwise seek so many `rows`. `None` if it is to do that.
    pub fn members(&self, class: Class, rows: u64) -> Result<Option<Derived<MemberSet>>> {
        let (view, work) = (&*self.0, rows.saturating_mul(self.0.seek_work()));
        match view.derived(&Members { class, has_young_runs: false }, work)? {
            Some(old) if old.runs() < view.runs().index(class.order).len() => {
                view.derived(&Members { class, has_young_runs: true }, work)
            }
            whole => Ok(whole),
        }
    }

    /// The ids about which the [`Self::members`] of `class` may be wrong. It lists at most `count_max` of each memtable.
    pub fn unsettled(&self, class: Class, count_max: usize) -> Unsettled {
        let mut unsettled = Unsettled { ids: Vec::new(), from: Id::MAX };
        for (entries, _) in self.0.young_entries(class.order, class.prefix) {
            let mut ids = entries.iter().map(|entry| Id(entry.columns[2]));
            unsettled.ids.extend(ids.by_ref().take(count_max));
            unsettled.from = unsettled.from.min(ids.next().unwrap_or(Id::MAX));
        }
        unsettled
    }

    /// What turns the last columns of the triples of one `graph` under `prefix` from those of its runs into this
    /// snapshot's: ids to add (true) and to remove, one after another. `None` if there may be more than `count_max`.
    pub fn changes(
        &self,
        order: Order,
        prefix: [Id; 2],
        graph: Id,
        count_max: usize,
    ) -> Option<Vec<(Id, bool)>> {
        let (mut changes, mut last_graph) = (Vec::new(), None);
        for (entries, at) in self.0.young_entries(order, prefix) {
            if changes.len() + entries.len() > count_max {
                return None;
            }
            // The newest version of a quad is stored first.
            for entry in entries.iter().rev().filter(|entry| entry.graph() == graph && entry.commit() <= at) {
                let is_there = entry.is_insert() && !self.0.clears.hide(entry, &mut last_graph);
                changes.push((Id(entry.columns[2]), is_there));
            }
        }
        Some(changes)
    }
}

impl View {
    /// The entries under `prefix` of each memtable and overlay, oldest first, with the last commit that is visible there.
    fn young_entries(&self, order: Order, prefix: [Id; 2]) -> impl Iterator<Item = (&[Entry], Commit)> {
        let [first, second] = prefix.map(|id| id.0);
        (0..self.memtable_count()).map(move |index| {
            let (memtable, at) = self.memtable(index);
            let entries = memtable.index(order);
            let rest =
                &entries[entries.partition_point(|entry| precedes(&entry.key(), &[first, second, 0]))..];
            (&rest[..gallop(rest, |entry| entry.columns[..2] == [first, second])], at)
        })
    }
}
