//! Writing a lost run of the dictionary again.
//!
//! The manifest has the run's [inventory](crate::file::Inventory), which says of which commits its terms were. They are gathered
//! from other replicas, however those have merged their runs, and from the commit log. The result is used only if it has the same
//! inventory, whose digest shows that no term is missing or wrong. So no source has to be trusted.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::Peekable;
use std::sync::Arc;

use hexad_model::{Commit, Error, Id, Result, ShardId, TermRef};

use super::TermVisitor;
use crate::codec::Text;
use crate::entry::Key;
use crate::file::{
    Arrival, DictionaryWriter, Inventory, Sink, bucket_of_hash_key, bucket_of_term_key, hash_entry, hash_key,
    id_of_term_key, term_key,
};
use crate::piece::DictionaryPiece;

/// The memory for logged terms, which come in no order. If there are more, they are asked for again, a range at a time.
const WINDOW_BYTES: usize = 128 << 20;
/// What a logged term takes besides its text.
const ENTRY_BYTES: usize = 96;

/// Gives terms of the commit log, and the same ones each time. The first text for an id is the one that is tried.
pub type LoggedTerms = Arc<dyn Fn(TermVisitor<'_>) -> Result<()> + Send + Sync>;

/// A term's commit and its text.
type Found = (Commit, String);
/// Terms by their keys, in order.
type Source<'a> = Peekable<Box<dyn Iterator<Item = (u64, Found)> + 'a>>;

/// Where the terms of a lost run are.
pub(super) struct Rebuild {
    /// The buckets that the inventory speaks of.
    shard: ShardId,
    inventory: Inventory,
    /// What is left of the runs that share terms with it, on all replicas.
    runs: Vec<Arc<DictionaryPiece>>,
    logged: LoggedTerms,
    /// A purge has taken these out of the run, but perhaps not out of the sources.
    erased: Arc<BTreeSet<Id>>,
    window_bytes: usize,
}

impl Rebuild {
    /// `None` unless the terms at hand make a run of `shard` with this `inventory`. This blocks.
    pub fn find(
        shard: ShardId,
        inventory: Inventory,
        runs: &[Arc<DictionaryPiece>],
        logged: LoggedTerms,
        erased: Arc<BTreeSet<Id>>,
    ) -> Result<Option<Self>> {
        let runs = runs.iter().filter(|run| run.inventory().overlaps(&inventory)).cloned().collect();
        Self { shard, inventory, runs, logged, erased, window_bytes: WINDOW_BYTES }.if_whole()
    }

    fn if_whole(self) -> Result<Option<Self>> {
        let mut found = Inventory::EMPTY;
        self.for_each_term(|arrival, term| {
            found.add(arrival, term);
            Ok(())
        })?;
        Ok((found == self.inventory).then_some(self))
    }

    /// The caller must compare the run's inventory again, since other pages may be readable now.
    pub fn write(&self, sink: Sink) -> Result<()> {
        let (mut writer, mut hashes) = (sink.into_dictionary(), Vec::<(Commit, Key)>::new());
        self.for_each_term(|arrival, term| {
            let bucket = bucket_of_term_key(arrival.key);
            if hashes.last().is_some_and(|(_, entry)| bucket_of_hash_key(entry[0]) != bucket) {
                write_hashes(&mut writer, &mut hashes)?;
            }
            let hash = hash_key(bucket, TermRef::from_encoded(term).stable_hash());
            hashes.push((arrival.commit, hash_entry(hash, id_of_term_key(arrival.key))));
            writer.push_term(arrival, term)
        })?;
        write_hashes(&mut writer, &mut hashes)?;
        writer.finish()?.finish()
    }

    /// A source may be of a shard that has been split since.
    fn is_wanted(&self, arrival: Arrival) -> bool {
        self.shard.contains(bucket_of_term_key(arrival.key))
            && self.inventory.contains(arrival)
            && !self.erased.contains(&id_of_term_key(arrival.key))
    }

    /// Visits each wanted term that some source has, in the order of the keys.
    pub fn for_each_term(&self, mut visit: impl FnMut(Arrival, &str) -> Result<()>) -> Result<()> {
        let failure = Cell::new(None);
        let mut sources = Vec::from_iter(self.runs.iter().map(|run| self.wanted_terms_of(run, &failure)));
        let mut next_window = Some(0);
        while let Some(first) = next_window {
            let (window, last) = self.window_from(first)?;
            sources.push(source(window.into_iter()));
            while let Some(key) = sources.iter_mut().filter_map(|terms| Some(terms.peek()?.0)).min()
                && key <= last
            {
                let copies =
                    Vec::from_iter(sources.iter_mut().filter_map(|terms| terms.next_if(|it| it.0 == key)));
                let (_, (commit, text)) = &copies[0];
                visit(Arrival { commit: *commit, key }, text)?;
            }
            sources.pop();
            next_window = last.checked_add(1);
        }
        failure.take().map_or(Ok(()), Err)
    }

    /// The wanted terms of the log from the key `first` on, as far as they fit in memory, and the last key that they cover.
    fn window_from(&self, first: u64) -> Result<(BTreeMap<u64, Found>, u64)> {
        let (mut window, mut bytes, mut last) = (BTreeMap::<u64, Found>::new(), 0, u64::MAX);
        (self.logged)(&mut |commit, id, term| {
            let key = term_key(id);
            if self.is_wanted(Arrival { commit, key })
                && (first..=last).contains(&key)
                && !window.contains_key(&key)
            {
                bytes += ENTRY_BYTES + term.encoded().len();
                window.insert(key, (commit, term.encoded().to_owned()));
            }
            while bytes > self.window_bytes
                && window.len() > 1
                && let Some((key, (_, term))) = window.pop_last()
            {
                (bytes, last) = (bytes - ENTRY_BYTES - term.len(), key - 1);
            }
        })?;
        Ok((window, last))
    }

    /// What is damaged is left out, which the digest shows. An I/O error ends them, and is put into `failure`.
    fn wanted_terms_of<'a>(
        &'a self,
        run: &'a DictionaryPiece,
        failure: &'a Cell<Option<Error>>,
    ) -> Source<'a> {
        let blocks =
            run.terms.readable_blocks().map_while(|read| read.map_err(|it| failure.set(Some(it))).ok());
        source(blocks.flat_map(move |(block, symbols)| {
            let mut text = Text::default();
            (0..block.len()).filter_map(move |index| {
                let Arrival { commit, key } =
                    Some(run.arrival(&block, index)).filter(|&it| self.is_wanted(it))?;
                text.clear();
                block.read(block.locate(index), &symbols, &mut text).ok()?;
                Some((key, (commit, text.as_str().ok()?.to_owned())))
            })
        }))
    }
}

/// Writes one bucket's part of the table of ids by hash, and empties `hashes`.
fn write_hashes(writer: &mut DictionaryWriter<Sink>, hashes: &mut Vec<(Commit, Key)>) -> Result<()> {
    // A bulk load can give a term a second id. The one that reached the shard first counts, and must come first.
    hashes.sort_unstable_by_key(|&(commit, entry)| (entry[0], commit, entry));
    hashes.drain(..).try_for_each(|(_, entry)| writer.push_hash(entry))
}

fn source<'a>(terms: impl Iterator<Item = (u64, Found)> + 'a) -> Source<'a> {
    (Box::new(terms) as Box<dyn Iterator<Item = _>>).peekable()
}

#[cfg(test)]
mod tests {
    use hexad_model::{BUCKETS, Bucket, TermKind};

    use super::*;

    type Terms = [(Commit, Id, String)];

    /// Gives terms their ids as the commit log does, ten in each commit.
    fn numbered(count: u64) -> Vec<(Commit, Id, String)> {
        let mut counters = BTreeMap::new();
        let number = |number: u64| {
            let text = format!("<urn:{number}");
            let bucket = TermRef::from_encoded(&text).hashed_bucket();
            let counter = counters.entry(bucket).and_modify(|counter| *counter += 1).or_insert(0);
            (1 + number / 10, Id::stored(TermKind::Iri, bucket, *counter), text)
        };
        (0..count).map(number).collect()
    }

    fn find_among(lost: &Terms, offered: &Terms) -> Option<Rebuild> {
        let (mut inventory, offered) = (Inventory::EMPTY, offered.to_vec());
        lost.iter()
            .for_each(|&(commit, id, ref text)| inventory.add(Arrival { commit, key: term_key(id) }, text));
        let logged: LoggedTerms = Arc::new(move |visit| {
            offered.iter().for_each(|(commit, id, text)| visit(*commit, *id, TermRef::from_encoded(text)));
            Ok(())
        });
        Rebuild::find(ShardId { start: 0, end: BUCKETS as Bucket }, inventory, &[], logged, Arc::default())
            .unwrap()
    }

    #[test]
    fn a_run_is_written_again_from_more_terms_than_fit_in_memory() {
        let terms = numbered(1000);
        let rebuild = find_among(&terms, &[&terms[..], &terms].concat()).unwrap();
        assert!(Rebuild { window_bytes: 50 * ENTRY_BYTES, ..rebuild }.if_whole().unwrap().is_some());
    }

    #[test]
    fn later_terms_do_not_make_up_for_a_missing_or_a_wrong_one() {
        let terms = numbered(300);
        for index in 0..terms.len() {
            let mut offered = terms.clone();
            offered[index].2.push('x');
            assert_eq!(find_among(&terms[..200], &offered).is_some(), index >= 200);
            offered.remove(index);
            assert_eq!(find_among(&terms[..200], &offered).is_some(), index >= 200);
        }
    }

    /// The commits decide which of a term's two ids counts.
    #[test]
    fn a_term_of_another_commit_is_not_accepted() {
        let terms = numbered(100);
        for index in 0..terms.len() {
            let mut offered = terms.clone();
            offered[index].0 = offered[index].0 % 10 + 1;
            assert!(find_among(&terms, &offered).is_none());
        }
    }

    #[test]
    fn any_number_of_unused_ids_leaves_the_proof_sound() {
        let spaced = |(commit, id, text): (Commit, Id, String)| {
            (commit, Id::stored(TermKind::Iri, 7, 2 * id.counter()), text)
        };
        let terms = Vec::from_iter(numbered(600_000).into_iter().filter(|it| it.1.bucket() == 7).map(spaced));
        assert!(terms.len() > 100 && find_among(&terms, &terms).is_some());
        assert!(find_among(&terms, &[&terms[..1], &terms[2..]].concat()).is_none());
    }
}
