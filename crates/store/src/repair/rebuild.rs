//! Writing a lost run of the dictionary again.
//!
//! The manifest has the run's [inventory](crate::file::Inventory), which says which ids it held, with the help of a
//! [list](crate::id_list) if they have very many gaps. Their terms are gathered from other replicas, however those have merged
//! their runs, and from the commit log. The result is used only if it has the same inventory, whose digest shows that no term is
//! missing or wrong. So no source has to be trusted.

use std::collections::BTreeMap;
use std::iter::Peekable;
use std::ops::RangeInclusive;
use std::sync::Arc;

use hexad_model::{Id, Result, TermRef};

use super::TermVisitor;
use super::patch::{is_within, readable_hashes};
use crate::codec::Text;
use crate::entry::Key;
use crate::file::{
    DictionaryWriter, Inventory, InventoryBuilder, Sink, hash_entry, hash_key, id_of_hash_entry,
    id_of_term_key, term_key,
};
use crate::id_list::IdList;
use crate::run::DictionaryRun;

/// The memory for logged terms, which come in no order. If there are more, they are asked for again, a range at a time.
const WINDOW_BYTES: usize = 128 << 20;
/// What a logged term takes besides its text.
const ENTRY_BYTES: usize = 96;

/// Gives terms of the commit log with their ids, and the same ones each time. The first text for an id is the one that is tried.
pub type LoggedTerms = Arc<dyn Fn(TermVisitor<'_>) -> Result<()> + Send + Sync>;

/// The entries of a table, in its order.
type Sorted<'a, T> = Peekable<Box<dyn Iterator<Item = T> + 'a>>;

/// Where the terms of a lost run are.
pub(super) struct Rebuild {
    /// The run's term keys, and perhaps others.
    ranges: Vec<RangeInclusive<u64>>,
    /// Tells them from those others.
    id_list: Option<IdList>,
    /// What is left of the dictionary of each replica, oldest run first.
    replicas: Vec<Vec<Arc<DictionaryRun>>>,
    /// The runs of the damaged store itself that can be opened, apart from the lost one.
    other_runs: Vec<Arc<DictionaryRun>>,
    logged: LoggedTerms,
    window_bytes: usize,
    selection: Selection,
    /// A guess at the ids that a replica lacks among those of one hash: that it has lost them, or that it is behind.
    are_unlisted_older: bool,
}

/// A guess at which terms within the ranges were the run's. The ranges may span gaps, whose ids bulk loads had reserved.
#[derive(Clone, Copy)]
enum Selection {
    /// No gap has been filled.
    All,
    /// The store had the terms of those loads, in other runs.
    NotInOtherRuns,
    /// The run had only the terms of writes.
    Logged,
}

/// An entry of one of the run's two tables.
enum TableEntry<'a> {
    Term(u64, &'a str),
    Hash(Key),
}

/// A term that has been found, without its text.
struct Found {
    id: Id,
    stable_hash: u64,
    is_logged: bool,
}

impl Rebuild {
    /// `None` unless the terms at hand make a run with this `inventory`. This blocks.
    pub fn find(
        inventory: &Inventory,
        id_list: Option<IdList>,
        replicas: Vec<Vec<Arc<DictionaryRun>>>,
        other_runs: Vec<Arc<DictionaryRun>>,
        logged: LoggedTerms,
    ) -> Result<Option<Self>> {
        let mut rebuild = Self {
            ranges: inventory.ranges().collect(),
            id_list,
            replicas,
            other_runs,
            logged,
            window_bytes: WINDOW_BYTES,
            selection: Selection::All,
            are_unlisted_older: false,
        };
        for selection in [Selection::All, Selection::NotInOtherRuns, Selection::Logged] {
            for are_unlisted_older in [false, true] {
                (rebuild.selection, rebuild.are_unlisted_older) = (selection, are_unlisted_older);
                if rebuild.inventory()? == *inventory {
                    return Ok(Some(rebuild));
                }
            }
        }
        Ok(None)
    }

    /// The caller must compare the run's inventory again, since other pages may be readable now.
    pub fn write(&self, sink: Sink) -> Result<()> {
        let mut writer = DictionaryWriter::new(sink);
        self.for_each_entry(|entry| match entry {
            TableEntry::Term(key, term) => writer.push_term(key, term),
            TableEntry::Hash(entry) => writer.push_hash(entry),
        })?;
        writer.finish()?.finish()
    }

    fn inventory(&self) -> Result<Inventory> {
        let mut builder = InventoryBuilder::new();
        self.for_each_entry(|entry| {
            match entry {
                TableEntry::Term(key, term) => builder.add_term(key, term),
                TableEntry::Hash(entry) => builder.add_hash(entry),
            }
            Ok(())
        })?;
        Ok(builder.finish())
    }

    /// Visits the terms of each bucket, and then their hashes.
    fn for_each_entry(&self, mut visit: impl FnMut(TableEntry<'_>) -> Result<()>) -> Result<()> {
        let mut tables = Vec::from_iter(self.replicas.iter().map(|runs| HashTables::of(runs)));
        let mut bucket = Vec::<Found>::new();
        self.for_each_term(|id, term, is_logged| {
            if bucket.last().is_some_and(|last| last.id.bucket() != id.bucket()) {
                let hashes = self.hash_entries(std::mem::take(&mut bucket), &mut tables);
                hashes.into_iter().map(TableEntry::Hash).try_for_each(&mut visit)?;
            }
            bucket.push(Found { id, stable_hash: term.stable_hash(), is_logged });
            visit(TableEntry::Term(term_key(id), term.encoded()))
        })?;
        self.hash_entries(bucket, &mut tables).into_iter().map(TableEntry::Hash).try_for_each(visit)
    }

    /// One bucket's part of the table of ids by hash.
    fn hash_entries(&self, mut bucket: Vec<Found>, tables: &mut [HashTables<'_>]) -> Vec<Key> {
        let hash_of = |found: &Found| hash_key(found.stable_hash);
        bucket.sort_unstable_by_key(hash_of);
        for same_hash in bucket.chunk_by_mut(|a, b| hash_of(a) == hash_of(b)).filter(|it| it.len() > 1) {
            let hash = hash_of(&same_hash[0]);
            self.sort_by_age(same_hash, tables.iter_mut().map(|tables| tables.places_under(hash)));
        }
        bucket.iter().map(|found| hash_entry(hash_of(found), found.id)).collect()
    }

    /// A bulk load can give a term a second id, and the one that reached the shard first counts. That is the same on every
    /// replica, so the ids are put in the order of the replica that lists most of them.
    fn sort_by_age(&self, same_hash: &mut [Found], replicas: impl Iterator<Item = BTreeMap<Id, usize>>) {
        let listed_count =
            |places: &BTreeMap<Id, usize>| same_hash.iter().filter(|it| places.contains_key(&it.id)).count();
        let places = replicas.max_by_key(listed_count).unwrap_or_default();
        let mut id_counts = BTreeMap::<u64, usize>::new();
        same_hash.iter().for_each(|found| *id_counts.entry(found.stable_hash).or_default() += 1);
        same_hash.sort_unstable_by_key(|found| {
            let age = match places.get(&found.id) {
                Some(&place) => Age::Listed(place),
                None if found.is_logged && id_counts[&found.stable_hash] > 1 => Age::Written,
                None if self.are_unlisted_older => Age::Older,
                None => Age::Newer,
            };
            (age, found.id)
        });
    }

    /// Visits each wanted id that some source has, in the order of the keys, and says whether the log has it.
    fn for_each_term(&self, mut visit: impl FnMut(Id, TermRef<'_>, bool) -> Result<()>) -> Result<()> {
        let mut sources = Vec::from_iter(self.replicas.iter().flatten().map(|run| self.wanted_terms_of(run)));
        let mut other_runs = match self.selection {
            Selection::NotInOtherRuns => {
                self.other_runs.iter().map(|run| self.wanted_terms_of(run)).collect()
            }
            Selection::All | Selection::Logged => Vec::new(),
        };
        let mut listed = self.id_list.as_ref().map(|list| list.ranges().peekable());
        let mut is_listed = |key: u64| {
            let Some(ranges) = &mut listed else { return true };
            while ranges.next_if(|keys| *keys.end() < key).is_some() {}
            ranges.peek().is_some_and(|keys| keys.contains(&key))
        };
        let mut next_window = Some(0);
        while let Some(first) = next_window {
            let (window, last) = self.window_from(first)?;
            sources.push(sorted(window.into_iter()));
            while let Some(key) = sources.iter_mut().filter_map(|terms| Some(terms.peek()?.0)).min()
                && key <= last
            {
                let copies = Vec::from_iter(sources.iter_mut().map(|terms| terms.next_if(|it| it.0 == key)));
                let (_, text) = copies.iter().flatten().next().expect("some source has the key");
                let is_logged = copies.last().is_some_and(Option::is_some);
                let is_selected = match self.selection {
                    Selection::All => true,
                    Selection::NotInOtherRuns => !other_runs.iter_mut().any(|terms| skips_to(terms, key)),
                    Selection::Logged => is_logged,
                };
                if is_selected && is_listed(key) {
                    visit(id_of_term_key(key), TermRef::from_encoded(text), is_logged)?;
                }
            }
            sources.pop();
            next_window = last.checked_add(1);
        }
        Ok(())
    }

    /// The wanted terms of the log from the key `first` on, as far as they fit in memory, and the last key that they cover.
    fn window_from(&self, first: u64) -> Result<(BTreeMap<u64, String>, u64)> {
        let (mut window, mut bytes, mut last) = (BTreeMap::new(), 0, u64::MAX);
        (self.logged)(&mut |id, term| {
            let key = term_key(id);
            if is_within(&self.ranges, key) && (first..=last).contains(&key) && !window.contains_key(&key) {
                bytes += ENTRY_BYTES + term.encoded().len();
                window.insert(key, term.encoded().to_owned());
            }
            while bytes > self.window_bytes
                && window.len() > 1
                && let Some((key, term)) = window.pop_last()
            {
                (bytes, last) = (bytes - ENTRY_BYTES - term.len(), key - 1);
            }
        })?;
        Ok((window, last))
    }

    /// What cannot be read is left out, which the digest shows.
    fn wanted_terms_of<'a>(&'a self, run: &'a DictionaryRun) -> Sorted<'a, (u64, String)> {
        sorted(run.terms.readable_blocks().flat_map(move |(block, symbols)| {
            let mut text = Text::default();
            (0..block.len()).filter_map(move |index| {
                let key = Some(block.key(index)).filter(|&key| is_within(&self.ranges, key))?;
                text.clear();
                block.read(block.locate(index), &symbols, &mut text).ok()?;
                Some((key, text.as_str().ok()?.to_owned()))
            })
        }))
    }
}

/// When an id reached the shard, compared with the others of its hash. The oldest is the least.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Age {
    /// A write numbers only terms that the shard does not have, so any other id of that term came later.
    Written,
    Older,
    Listed(usize),
    Newer,
}

/// What can be read of one replica's tables of ids by hash, oldest first.
struct HashTables<'a>(Vec<Sorted<'a, Key>>);

impl<'a> HashTables<'a> {
    fn of(runs: &'a [Arc<DictionaryRun>]) -> Self {
        Self(runs.iter().map(|run| sorted(readable_hashes(run))).collect())
    }

    /// The ids that have this hash, each with its place in the order of age. Hashes must rise from call to call.
    fn places_under(&mut self, hash: u64) -> BTreeMap<Id, usize> {
        let mut places = BTreeMap::new();
        for table in &mut self.0 {
            let passed = std::iter::from_fn(|| table.next_if(|entry| entry[0] <= hash));
            for entry in passed.filter(|entry| entry[0] == hash) {
                let place = places.len();
                places.entry(id_of_hash_entry(&entry)).or_insert(place);
            }
        }
        places
    }
}

/// Passes over the terms before `key`, and says whether that is the next.
fn skips_to(terms: &mut Sorted<'_, (u64, String)>, key: u64) -> bool {
    while terms.next_if(|term| term.0 < key).is_some() {}
    terms.peek().is_some_and(|term| term.0 == key)
}

fn sorted<'a, T>(entries: impl Iterator<Item = T> + 'a) -> Sorted<'a, T> {
    (Box::new(entries) as Box<dyn Iterator<Item = T>>).peekable()
}

#[cfg(test)]
mod tests {
    use hexad_model::TermKind;

    use super::*;

    /// Gives terms their ids as the commit log does.
    fn numbered(count: usize) -> Vec<(Id, String)> {
        let mut counters = BTreeMap::new();
        let number = |text: String| {
            let bucket = TermRef::from_encoded(&text).bucket();
            let counter = counters.entry(bucket).and_modify(|counter| *counter += 1).or_insert(0);
            (Id::stored(TermKind::Iri, bucket, *counter), text)
        };
        (0..count).map(|number| format!("<urn:{number}")).map(number).collect()
    }

    fn inventory_of(terms: &[(Id, String)]) -> Inventory {
        let mut builder = InventoryBuilder::new();
        let by_key = BTreeMap::from_iter(terms.iter().map(|(id, text)| (term_key(*id), text)));
        by_key.into_iter().for_each(|(key, text)| builder.add_term(key, text));
        builder.finish()
    }

    fn find_among(inventory: &Inventory, terms: Vec<(Id, String)>) -> Option<Rebuild> {
        let logged: LoggedTerms = Arc::new(move |visit| {
            terms.iter().for_each(|(id, text)| visit(*id, TermRef::from_encoded(text)));
            Ok(())
        });
        Rebuild::find(inventory, None, Vec::new(), Vec::new(), logged).unwrap()
    }

    #[test]
    fn a_run_is_written_again_from_more_terms_than_fit_in_memory() {
        let terms = numbered(1000);
        let inventory = inventory_of(&terms);
        let rebuild = find_among(&inventory, [&terms[..], &terms].concat()).unwrap();
        assert_eq!(Rebuild { window_bytes: 50 * ENTRY_BYTES, ..rebuild }.inventory().unwrap(), inventory);
    }

    #[test]
    fn later_terms_do_not_make_up_for_a_missing_or_a_wrong_one() {
        let terms = numbered(300);
        let inventory = inventory_of(&terms[..200]);
        for index in 0..terms.len() {
            let mut offered = terms.clone();
            offered[index].1.push('x');
            assert_eq!(find_among(&inventory, offered.clone()).is_some(), index >= 200);
            offered.remove(index);
            assert_eq!(find_among(&inventory, offered).is_some(), index >= 200);
        }
    }

    #[test]
    fn any_number_of_unused_ids_leaves_the_inventory_small_and_the_proof_sound() {
        let spaced = |(id, text): (Id, String)| (Id::stored(TermKind::Iri, 7, 2 * id.counter()), text);
        let terms = Vec::from_iter(numbered(600_000).into_iter().filter(|it| it.0.bucket() == 7).map(spaced));
        let inventory = inventory_of(&terms);
        assert!(terms.len() > 100 && inventory.size_bytes() < 128);
        assert!(find_among(&inventory, terms.clone()).is_some());
        assert!(find_among(&inventory, [&terms[..1], &terms[2..]].concat()).is_none());
    }
}
