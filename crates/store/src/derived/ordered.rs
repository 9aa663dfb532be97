//! Ordered lists: the first entries of a range of an index in the order of `ORDER BY`, which is not that of their ids.
//!
//! ```text
//! ids      a b c d │ e f g h │ i j      the column after the range's prefix
//! fences   ▲         ▲         ▲   ▲    the sort key of each group's first entry, and of the first that is left out
//! ```
//!
//! A top-k reads groups until a fence is beyond its threshold. A list only says which ids to try first: its reader seeks each in its
//! own snapshot, so graphs, rights and later deletes play no part here. An entry whose term is on another shard has an empty key,
//! and so comes before all others. The old runs have one list, and the young ones another. See journal/ordered-lists.md.

use std::hash::Hash;
use std::sync::Arc;

use hexad_model::{Error, Id, Order, Result, TermList, TermRef};
use hexad_runtime::Pool;

use super::iri_ranks::Ranking;
use super::{Derived, IriRanks, Recipe, Room, TERM_WORK};
use crate::run::Runs;
use crate::snapshot::View;
use crate::store::Layers;
use crate::{Matches, Scan, Snapshot};

/// A list has the first half of its range, within these limits. Reading further would save little over a scan.
const ENTRIES_MIN: usize = 2 << 10;
const ENTRIES_MAX: usize = 64 << 10;
/// A cache that scrambles gives lists of only this many entries for half of all ranges.
const SCRAMBLED_ENTRIES: usize = 12;
/// A short list has smaller groups, so that it has at least this many.
const GROUPS_MIN: usize = 64;
const GROUP_ENTRIES_MAX: usize = 32;
/// Keys are cut to this length. Entries that agree so far come in any order.
const KEY_BYTES_MAX: usize = 128;
const READ_ROWS: usize = 4 << 10;
/// Terms that are longer than this on average get no keys.
const TERM_BYTES_MAX: usize = 512;
/// So many values are remembered to be beyond the last entry.
const BEYOND_SLOTS: usize = 4 << 10;
/// The work of an entry that needs no key, as most do in a list by values.
const VALUE_WORK: u64 = 4;
/// A fence's allocation and its place in the list.
const FENCE_BYTES: usize = 32;

/// The order of terms, which the store does not know.
pub trait Collation: Copy + Eq + Hash + Send + Sync + 'static {
    /// Appends the sort key of an id, given its term if it is stored. No key is a prefix of another.
    fn append_key(id: Id, term: Option<TermRef<'_>>, descending: bool, key: &mut Vec<u8>);
}

/// A range of an ordering, and how its entries are to be sorted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct OrderedRange {
    pub order: Order,
    /// One id and [`Id::UNBOUND`], or two.
    pub prefix: [Id; 2],
    /// For a prefix of one id: if the last column is the first key, whether that is descending.
    pub by_value: Option<bool>,
    pub by_member: MemberKey,
}

/// What the column after the prefix adds to an entry's key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum MemberKey {
    Nothing,
    /// Its id, as in a tie-breaker.
    Id,
    Term {
        descending: bool,
    },
}

impl OrderedRange {
    pub fn prefix(&self) -> &[Id] {
        &self.prefix[..1 + usize::from(self.prefix[1].is_bound())]
    }

    pub fn scan(&self, snapshot: &Snapshot) -> Scan {
        snapshot.scan(self.order, self.prefix().len(), vec![[self.prefix[0], self.prefix[1], Id(0)]])
    }
}

pub struct OrderedList {
    ids: Vec<Id>,
    group_entries: usize,
    fences: Vec<Box<[u8]>>,
    is_whole: bool,
    first_run: usize,
}

impl OrderedList {
    pub fn ids(&self) -> &[Id] {
        &self.ids
    }

    /// How many entries come before the first fence that `is_beyond`. `None` if entries that are not in the list do too.
    pub fn entries_before(&self, is_beyond: impl Fn(&[u8]) -> bool) -> Option<usize> {
        let groups = self.fences.partition_point(|fence| !is_beyond(fence));
        (self.is_whole || groups < self.fences.len()).then(|| self.ids.len().min(groups * self.group_entries))
    }
}

/// What a snapshot has of an [`OrderedRange`].
pub struct Ordered {
    /// Never empty.
    pub lists: Vec<Derived<OrderedList>>,
    /// The layers that have no list. They give all the entries that the others lack.
    pub rest: Snapshot,
}

impl Snapshot {
    /// `None` if the range has no list yet. Having one saves the caller so much `work`.
    pub fn ordered<C: Collation>(
        &self,
        range: OrderedRange,
        collation: C,
        work: u64,
    ) -> Result<Option<Ordered>> {
        let (view, recipe) = (&*self.0, First { range, collation, is_of_young_runs: false });
        let Some(old) = view.derived(&recipe, work)? else { return Ok(None) };
        let unlisted = self.without_first_runs(range.order, old.runs());
        let mut young = None;
        if old.runs() < view.runs().index(range.order).len() {
            let entries = unlisted.estimate(range.order, range.prefix())?.entries;
            let young_work = work.min(entries * 2 * TERM_WORK);
            young = view.derived(&First { is_of_young_runs: true, ..recipe }, young_work)?;
        }
        // The old runs may since have been counted differently.
        Ok(Some(match young.filter(|young| young.first_run <= old.runs()) {
            Some(young) => {
                Ordered { rest: self.without_first_runs(range.order, young.runs()), lists: vec![old, young] }
            }
            None => Ordered { rest: unlisted, lists: vec![old] },
        }))
    }

    fn without_first_runs(&self, order: Order, count: usize) -> Self {
        let (view, mut runs) = (&*self.0, Runs::default());
        runs.indexes[order as usize] = view.runs().index(order)[count..].to_vec();
        let layers =
            Layers { runs: runs.into(), memtables: view.layers.memtables.clone(), ..Layers::default() };
        Self(Arc::new(View { layers: layers.into(), ..view.clone() }))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct First<C> {
    range: OrderedRange,
    collation: C,
    /// If so, it has only what the runs add to those of the other list.
    is_of_young_runs: bool,
}

impl<C: Collation> First<C> {
    /// How many of the `runs` it leaves to the list of the old ones. `None` if that is lacking.
    fn first_run(&self, runs: &Snapshot) -> Result<Option<usize>> {
        if !self.is_of_young_runs {
            return Ok(Some(0));
        }
        Ok(runs.0.derived(&Self { is_of_young_runs: false, ..*self }, 0)?.map(|old| old.runs()))
    }

    /// The ranks of the IRIs and their direction, if the list is by those alone and the store has them.
    fn ranks(&self, runs: &Snapshot) -> Result<Option<(Derived<IriRanks>, bool)>> {
        let (None, MemberKey::Term { descending }) = (self.range.by_value, self.range.by_member) else {
            return Ok(None);
        };
        Ok(runs.0.derived(&Ranking, 0)?.map(|ranks| (ranks, descending)))
    }

    /// For each rank, whether more than `count` members of the `listed` runs have an earlier one. Its members then need no key.
    fn late_ranks(
        &self,
        listed: &Snapshot,
        ranks: &IriRanks,
        descending: bool,
        count: usize,
    ) -> Result<Vec<bool>> {
        let (mut scan, mut matches) = (self.range.scan(listed), Matches::default());
        let mut counts = vec![0; ranks.rank_max() + 1];
        let mut previous = Id::UNBOUND;
        while scan.next(&mut matches, READ_ROWS)? {
            let members = &mut matches.columns[self.range.prefix().len()];
            members.retain(|&member| std::mem::replace(&mut previous, member) != member);
            ranks.of(members).into_iter().for_each(|rank| counts[usize::from(rank)] += 1);
        }
        let mut is_late = vec![false; counts.len()];
        let mut earlier = 0;
        for place in 1..counts.len() {
            let rank = if descending { counts.len() - place } else { place };
            is_late[rank] = earlier > count;
            earlier += counts[rank];
        }
        Ok(is_late)
    }
}

impl<C: Collation> Recipe for First<C> {
    type Output = OrderedList;

    fn list(&self) -> Option<Order> {
        Some(self.range.order)
    }

    fn has_young_runs(&self) -> bool {
        self.is_of_young_runs
    }

    fn work(&self, runs: &Snapshot) -> Result<Option<u64>> {
        let (range, Some(first_run)) = (&self.range, self.first_run(runs)?) else { return Ok(None) };
        let entries =
            runs.without_first_runs(range.order, first_run).estimate(range.order, range.prefix())?.entries;
        let keys_work = match (range.by_value, self.ranks(runs)?) {
            (Some(_), _) => entries.min(2 * ENTRIES_MAX as u64) * TERM_WORK,
            (None, Some(_)) => runs.0.text_work(listed_entries(entries as usize) as u64),
            (None, None) => runs.0.text_work(entries),
        };
        Ok(Some(entries * VALUE_WORK + keys_work))
    }

    fn make(&self, runs: &Snapshot, room: &mut Room<'_>) -> Result<Option<OrderedList>> {
        let (range, Some(first_run)) = (&self.range, self.first_run(runs)?) else { return Ok(None) };
        let listed = runs.without_first_runs(range.order, first_run);
        let entries = listed.estimate(range.order, range.prefix())?.entries as usize;
        let mut count = listed_entries(entries);
        if runs.0.shelf.is_scrambled() && entries.is_multiple_of(2) {
            count = count.min(SCRAMBLED_ENTRIES);
        }
        if !room.has((count * size_of::<Id>()) as u64) {
            return Ok(None);
        }
        let (mut least, mut scan, mut matches) = (Least::new(count), range.scan(&listed), Matches::default());
        if let Some((ranks, descending)) = self.ranks(runs)? {
            least.late = Some((self.late_ranks(&listed, &ranks, descending, count)?, ranks));
        }
        let mut charge = runs.0.memory.empty(Pool::Query);
        while scan.next(&mut matches, READ_ROWS)? {
            // Vectors double, and terms are held twice while they are read.
            let bytes = 2 * (least.size_bytes() + matches.len() * (KEY_BYTES_MAX + 2 * TERM_BYTES_MAX));
            // With so many entries that have no key, it would never rule any out.
            if !charge.try_resize(bytes) || least.cutoff.as_ref().is_some_and(Vec::is_empty) {
                return Ok(None);
            }
            least.add::<C>(runs, range, &matches)?;
        }
        least.trim();
        let Least { keys, mut entries, cutoff, .. } = least;
        let key = |entry: &Entry| &keys[entry.key.start as usize..entry.key.end as usize];
        entries.sort_unstable_by(|a, b| key(a).cmp(key(b)));
        let group_entries = (entries.len() / GROUPS_MIN).clamp(1, GROUP_ENTRIES_MAX);
        let fences = Vec::from_iter(entries.iter().step_by(group_entries).map(key).chain(cutoff.as_deref()));
        let bytes =
            entries.len() * size_of::<Id>() + fences.iter().map(|it| it.len() + FENCE_BYTES).sum::<usize>();
        if fences.last().is_some_and(|last| last.is_empty()) || !room.take(bytes as u64) {
            return Ok(None);
        }
        Ok(Some(OrderedList {
            ids: entries.iter().map(|entry| entry.member).collect(),
            group_entries,
            fences: fences.into_iter().map(Box::from).collect(),
            is_whole: cutoff.is_none(),
            first_run,
        }))
    }
}

/// How many of a range's `entries` its list has.
fn listed_entries(entries: usize) -> usize {
    (entries / 2).clamp(ENTRIES_MIN, ENTRIES_MAX).min(entries)
}

struct Entry {
    key: std::ops::Range<u32>,
    member: Id,
}

/// The `count` entries with the least keys so far, among at most about twice as many.
struct Least {
    count: usize,
    keys: Vec<u8>,
    entries: Vec<Entry>,
    /// The least key that has been left out.
    cutoff: Option<Vec<u8>>,
    /// Values whose keys are beyond the cutoff, each in the slot of its hash.
    beyond: Vec<Id>,
    /// See [`First::late_ranks`].
    late: Option<(Vec<bool>, Derived<IriRanks>)>,
}

impl Least {
    fn new(count: usize) -> Self {
        Self {
            count,
            keys: Vec::new(),
            entries: Vec::new(),
            cutoff: None,
            beyond: vec![Id::UNBOUND; BEYOND_SLOTS],
            late: None,
        }
    }

    fn size_bytes(&self) -> usize {
        self.keys.capacity() + self.entries.capacity() * size_of::<Entry>()
    }

    fn add<C: Collation>(
        &mut self,
        snapshot: &Snapshot,
        range: &OrderedRange,
        found: &Matches,
    ) -> Result<()> {
        let (members, values) = (&found.columns[range.prefix().len()], &found.columns[2]);
        let (mut key, mut rows) = (Vec::new(), Vec::from_iter(0..found.len()));
        if let Some((is_late, ranks)) = &self.late {
            let ranks = ranks.of(members);
            rows.retain(|&row| !is_late[usize::from(ranks[row])]);
        }
        match range.by_value {
            None => rows.dedup_by_key(|row| members[*row]),
            Some(descending) => rows.retain(|&row| {
                let value = values[row];
                let slot = &mut self.beyond[usize::from(value.bucket()) % BEYOND_SLOTS];
                if let Some(cutoff) = self.cutoff.as_ref().filter(|_| *slot != value && value.is_inline()) {
                    key.clear();
                    C::append_key(value, None, descending, &mut key);
                    *slot = if key > *cutoff { value } else { *slot };
                }
                *slot != value
            }),
        }
        let reads_members = matches!(range.by_member, MemberKey::Term { .. });
        let mut of_members =
            Terms::of(snapshot, rows.iter().filter(|_| reads_members).map(|&row| members[row]))?;
        let reads_values = range.by_value.is_some();
        let mut of_values =
            Terms::of(snapshot, rows.iter().filter(|_| reads_values).map(|&row| values[row]))?;
        for row in rows {
            let (member, value) = (members[row], values[row]);
            key.clear();
            let (member_term, value_term) = (of_members.next(member), of_values.next(value));
            // A key ends before the first part that is not known here.
            let goes_on = range.by_value.is_none_or(|descending| {
                value_term.map(|term| C::append_key(value, term, descending, &mut key)).is_some()
            });
            match (range.by_member, member_term) {
                (MemberKey::Id, _) if goes_on => key.extend(member.0.to_be_bytes()),
                (MemberKey::Term { descending }, Some(term)) if goes_on => {
                    C::append_key(member, term, descending, &mut key)
                }
                _ => {}
            }
            key.truncate(KEY_BYTES_MAX);
            if self.cutoff.as_ref().is_none_or(|cutoff| key < *cutoff) {
                let start = self.keys.len() as u32;
                self.keys.extend_from_slice(&key);
                self.entries.push(Entry { key: start..self.keys.len() as u32, member });
            }
        }
        if self.entries.len() > 2 * self.count {
            self.trim();
        }
        Ok(())
    }

    /// Leaves only `count` entries.
    fn trim(&mut self) {
        if self.entries.len() <= self.count {
            return;
        }
        let keys = std::mem::take(&mut self.keys);
        let key = |entry: &Entry| &keys[entry.key.start as usize..entry.key.end as usize];
        let (_, first_out, _) = self.entries.select_nth_unstable_by(self.count, |a, b| key(a).cmp(key(b)));
        self.cutoff = Some(key(first_out).to_vec());
        self.entries.truncate(self.count);
        for entry in &mut self.entries {
            let start = self.keys.len() as u32;
            self.keys.extend_from_slice(key(entry));
            entry.key = start..self.keys.len() as u32;
        }
    }
}

/// The terms that this shard has for some ids, to be taken in the order of those.
struct Terms {
    ids: Vec<Id>,
    terms: TermList,
    taken: usize,
}

impl Terms {
    fn of(snapshot: &Snapshot, ids: impl Iterator<Item = Id>) -> Result<Self> {
        let mut ids =
            Vec::from_iter(ids.filter(|id| id.is_stored() && snapshot.shard().contains(id.bucket())));
        let mut terms = TermList::default();
        let bytes_max = ids.len() * TERM_BYTES_MAX;
        let fits = match snapshot.terms_within(&ids, bytes_max, &mut terms) {
            // A bulk load's run may name a term that is in no run yet.
            Err(Error::Internal(_) | Error::Unavailable(_)) => {
                let mut is_there = vec![false; ids.len()];
                snapshot.read_heads(&ids, |position, _| {
                    is_there[position] = true;
                    false
                })?;
                let mut is_there = is_there.into_iter();
                ids.retain(|_| is_there.next() == Some(true));
                terms = TermList::default();
                snapshot.terms_within(&ids, bytes_max, &mut terms)?
            }
            fits => fits?,
        };
        if !fits {
            ids.clear();
        }
        Ok(Self { ids, terms, taken: 0 })
    }

    /// What the key of the next id is made of, if that is known here.
    fn next(&mut self, id: Id) -> Option<Option<TermRef<'_>>> {
        if self.ids.get(self.taken) != Some(&id) {
            return id.is_inline().then_some(None);
        }
        self.taken += 1;
        Some(Some(self.terms.get(self.taken - 1)))
    }
}
