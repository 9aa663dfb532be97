//! Making up for the lost pages of one dictionary run, term by term.
//!
//! A run lists each id twice: with its text, and under the hash of that. So a lost page of hashes follows from the
//! terms. For a lost page of terms, the hashes say which ids it held, and any copy of their text will do that fits the
//! hash. The root says how many entries each table had, so a patch is known to be whole.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use hexad_model::{Commit, Error, Id, Result, TermRef};
use hexad_runtime::File;

use crate::Cache;
use crate::codec::Text;
use crate::entry::Key;
use crate::file::{Arrival, Sink, hash_entry, hash_key, id_of_hash_entry, id_of_term_key, term_key};
use crate::piece::{DictionaryPiece, Piece};

/// The memory for the patches of one store. It is enough for some hundred pages.
pub(super) const BYTES_MAX: usize = 4 << 20;
/// What an entry takes besides its text, in the maps that a patch is made with.
const ENTRY_BYTES: usize = 96;

/// Is given terms with their ids and the commits that added them, in any order.
pub type TermVisitor<'a> = &'a mut dyn FnMut(Commit, Id, TermRef<'_>);

/// All the entries that a run has lost.
pub(super) struct Patch {
    /// By term key.
    terms: BTreeMap<u64, (Commit, String)>,
    hashes: BTreeSet<Key>,
}

impl Patch {
    /// `None` if some entry cannot be made up for, or if that takes more than `room_bytes`, which is lowered by what
    /// it takes. If terms are lost, `offer_terms` is asked for those of the same history.
    pub fn find(
        run: &DictionaryPiece,
        room_bytes: &mut usize,
        offer_terms: impl FnOnce(TermVisitor<'_>) -> Result<()>,
    ) -> Result<Option<Self>> {
        let lost_terms = run.terms.index_pages().lost_firsts(&run.file.file)?;
        let lost_hashes = run.hashes.index_pages().lost_firsts(&run.file.file)?;
        let mut has_room = |bytes: usize| {
            *room_bytes = room_bytes.saturating_sub(ENTRY_BYTES + bytes);
            *room_bytes > 0
        };

        // The ends of a lost range are shared with the pages beside it, so some of its entries may be readable.
        let (mut wanted, mut listed, mut hash_count) = (BTreeMap::new(), BTreeSet::new(), 0);
        for_each_readable_hash(run, |entry| {
            let key = term_key(id_of_hash_entry(&entry));
            wanted.extend((is_within(&lost_terms, key) && has_room(0)).then_some((key, entry[0])));
            listed.extend((is_within(&lost_hashes, entry[0]) && has_room(0)).then_some(entry));
            hash_count += 1;
            Ok(())
        })?;
        let (mut unlisted, mut term_count) = (Vec::new(), 0);
        for_each_readable_term(run, |_, id, term| {
            wanted.remove(&term_key(id));
            let hash = term.stable_hash();
            unlisted.extend(
                (is_within(&lost_hashes, hash_key(id.bucket(), hash)) && has_room(0)).then_some((hash, id)),
            );
            term_count += 1;
            Ok(())
        })?;
        if term_count + wanted.len() as u64 != run.terms.end().entries {
            return Ok(None);
        }

        let mut terms = BTreeMap::new();
        if !wanted.is_empty() {
            offer_terms(&mut |commit, id, term| {
                let (key, hash) = (term_key(id), term.stable_hash());
                if wanted.get(&key) == Some(&hash_key(id.bucket(), hash)) && has_room(term.encoded().len()) {
                    wanted.remove(&key);
                    terms.insert(key, (commit, term.encoded().to_owned()));
                    unlisted
                        .extend(is_within(&lost_hashes, hash_key(id.bucket(), hash)).then_some((hash, id)));
                }
            })?;
        }
        // A bulk load can give a term a second id. Only the order of the two entries told which of them counts.
        unlisted.sort_unstable();
        let has_twins = unlisted.windows(2).any(|pair| pair[0].0 == pair[1].0);
        let entries = unlisted.into_iter().map(|(hash, id)| hash_entry(hash_key(id.bucket(), hash), id));
        let hashes = BTreeSet::from_iter(entries.filter(|entry| !listed.contains(entry)));
        let is_whole = wanted.is_empty() && hash_count + hashes.len() as u64 == run.hashes.end().entries;
        Ok((is_whole && !has_twins && has_room(0)).then_some(Self { terms, hashes }))
    }

    /// Writes a sound run with the same entries as `run` had.
    pub fn write(&self, run: &DictionaryPiece, sink: Sink) -> Result<()> {
        let mut writer = sink.into_dictionary();
        self.for_each_term(run, |arrival, term| writer.push_term(arrival, term))?;
        let (mut lost, mut count) = (self.hashes.iter().peekable(), self.hashes.len() as u64);
        for_each_readable_hash(run, |entry| {
            std::iter::from_fn(|| lost.next_if(|it| it[0] < entry[0]))
                .try_for_each(|it| writer.push_hash(*it))?;
            count += 1;
            writer.push_hash(entry)
        })?;
        lost.try_for_each(|entry| writer.push_hash(*entry))?;
        check_count(run, count, run.hashes.end().entries)?;
        writer.finish()?.finish()
    }

    /// Visits all the terms that `run` had, in the order of their keys.
    pub fn for_each_term(
        &self,
        run: &DictionaryPiece,
        mut visit: impl FnMut(Arrival, &str) -> Result<()>,
    ) -> Result<()> {
        let lost = self.terms.iter().map(|(&key, &(commit, ref text))| (Arrival { commit, key }, text));
        let (mut lost, mut count) = (lost.peekable(), self.terms.len() as u64);
        for_each_readable_term(run, |commit, id, term| {
            let key = term_key(id);
            std::iter::from_fn(|| lost.next_if(|it| it.0.key < key))
                .try_for_each(|(arrival, text)| visit(arrival, text))?;
            count += 1;
            visit(Arrival { commit, key }, term.encoded())
        })?;
        lost.try_for_each(|(arrival, text)| visit(arrival, text))?;
        check_count(run, count, run.terms.end().entries)
    }
}

/// Fails if other pages can be read now than when the patch was made.
fn check_count(run: &DictionaryPiece, found: u64, listed: u64) -> Result<()> {
    if found == listed {
        return Ok(());
    }
    Err(Error::Disk(format!("{} has changed while it was repaired", run.file.file.path().display())))
}

/// `ranges` are in order.
fn is_within(ranges: &[RangeInclusive<u64>], value: u64) -> bool {
    ranges.get(ranges.partition_point(|it| *it.end() < value)).is_some_and(|it| it.contains(&value))
}

/// Visits the terms that can be read in a file of a bulk load, which the commit `adopted_at` has adopted. This blocks.
pub fn for_each_term_in(file: File, adopted_at: Commit, cache: &Cache, visit: TermVisitor<'_>) -> Result<()> {
    match Piece::of_file(file, 0, adopted_at, None, cache) {
        Ok(Piece::Dictionary(run)) => for_each_readable_term(&run, |commit, id, term| {
            visit(commit, id, term);
            Ok(())
        }),
        Ok(Piece::Index(_)) | Err(Error::Corrupt(_)) => Ok(()),
        Err(error) => Err(error),
    }
}

/// Whether `file` is of an ordering, and an entry that can be read there has all of `ids`. This blocks.
pub fn has_entry_with(file: File, ids: &[Id], cache: &Cache) -> Result<bool> {
    let run = match Piece::of_file(file, 0, 0, None, cache) {
        Ok(Piece::Index(run)) => run,
        Err(error @ Error::Disk(_)) => return Err(error),
        _ => return Ok(false),
    };
    for read in run.table.readable_blocks() {
        let mut entries = Vec::new();
        read?.0.read_all(Some(0), &mut Default::default(), &mut entries);
        if entries.iter().any(|entry| ids.iter().all(|id| entry.columns.contains(&id.0))) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Visits the terms of the pages that can be read, in the order of their keys.
pub(super) fn for_each_readable_term(
    run: &DictionaryPiece,
    mut visit: impl FnMut(Commit, Id, TermRef<'_>) -> Result<()>,
) -> Result<()> {
    let mut text = Text::default();
    for read in run.terms.readable_blocks() {
        let (block, symbols) = read?;
        for index in 0..block.len() {
            text.clear();
            block.read(block.locate(index), &symbols, &mut text)?;
            let Arrival { commit, key } = run.arrival(&block, index);
            visit(commit, id_of_term_key(key), TermRef::from_encoded(text.as_str()?))?;
        }
    }
    Ok(())
}

fn for_each_readable_hash(run: &DictionaryPiece, mut visit: impl FnMut(Key) -> Result<()>) -> Result<()> {
    run.hashes.readable_blocks().try_for_each(|read| {
        let mut entries = Vec::new();
        read?.0.read_all(Some(0), &mut Default::default(), &mut entries);
        entries.into_iter().try_for_each(|entry| visit(entry.key()))
    })
}
