//! Looking terms and ids up.
//!
//! Text is stored once, by id. The other direction is a sorted table of short hashes, whose candidates are
//! compared with the text. A batch is sorted first, so that it passes through each table in one direction.
//! Layers are searched oldest first: most look-ups end there, and if a bulk load repeats a term that a
//! writer numbered meanwhile, the id that the store had first stays the term's id.

use hexad_model::{Error, Id, Result, TermList, TermRef};

use crate::codec::{Found, IndexBlock, Place, TermBlock};
use crate::entry::Entry;
use crate::file::{Cursor, hash_key, id_of_hash_entry, term_key};
use crate::run::DictionaryRun;
use crate::snapshot::View;

/// `cursor` has not passed `key`.
#[inline]
fn read_term<'a>(
    run: &DictionaryRun,
    cursor: &mut Cursor<TermBlock>,
    key: u64,
    scratch: &'a mut Vec<u8>,
) -> Result<Option<TermRef<'a>>> {
    cursor.seek(&run.terms, &[key, 0, 0])?;
    let Some((block, symbols)) = cursor.block_and_shared() else { return Ok(None) };
    block
        .position(key)
        .map(|index| Ok(TermRef::from_encoded(block.read(index, symbols, scratch)?)))
        .transpose()
}

pub(crate) fn terms_of(view: &View, ids: &[Id], out: &mut TermList) -> Result<()> {
    let mut missing: Vec<(u64, usize)> = ids.iter().map(|id| term_key(*id)).zip(0..).collect();
    missing.sort_unstable_by_key(|(key, _)| *key);
    // `places[i]` is where the term of `ids[i]` is in `found`.
    let (mut found, mut places) = (TermList::default(), vec![0; ids.len()]);
    let mut note = |position: usize, term: TermRef<'_>| {
        places[position] = found.len();
        found.push(term);
    };
    let mut scratch = Vec::new();
    for run in &view.runs().dictionaries {
        let (mut cursor, mut kept) = (Cursor::new(), 0);
        for index in 0..missing.len() {
            let (key, position) = missing[index];
            if let Some(term) = read_term(run, &mut cursor, key, &mut scratch)? {
                note(position, term);
            } else {
                missing[kept] = (key, position);
                kept += 1;
            }
        }
        missing.truncate(kept);
    }
    for (key, position) in missing {
        let unknown = || Error::Internal(format!("shard {} has no term {:?}", view.shard, ids[position]));
        note(position, view.deltas().find_map(|delta| delta.terms.term(key)).ok_or_else(unknown)?);
    }
    places.into_iter().for_each(|place| out.push(found.get(place)));
    Ok(())
}

pub(crate) fn ids_of(view: &View, terms: &TermList) -> Result<Vec<Option<Id>>> {
    let mut missing: Vec<(u64, usize)> =
        terms.iter().map(|term| hash_key(term.stable_hash())).zip(0..).collect();
    missing.sort_unstable();
    let mut ids = vec![None; terms.len()];
    let (mut candidates, mut scratch) = (Vec::new(), Vec::new());
    for run in &view.runs().dictionaries {
        let mut cursor = Cursor::new();
        for same_hash in missing.chunk_by(|a, b| a.0 == b.0) {
            read_candidates(run, &mut cursor, same_hash[0].0, &mut candidates)?;
            for id in candidates.iter().map(|entry| id_of_hash_entry(&entry.key())) {
                let term = read_term(run, &mut Cursor::new(), term_key(id), &mut scratch)?;
                for &(_, position) in
                    same_hash.iter().filter(|(_, position)| Some(terms.get(*position)) == term)
                {
                    ids[position].get_or_insert(id);
                }
            }
        }
        missing.retain(|(_, position)| ids[*position].is_none());
    }
    for (hash, position) in missing {
        ids[position] = view.deltas().find_map(|delta| delta.terms.id(hash, terms.get(position)));
    }
    Ok(ids)
}

/// The entries for one hash, oldest first.
fn read_candidates(
    run: &DictionaryRun,
    cursor: &mut Cursor<IndexBlock>,
    hash: u64,
    candidates: &mut Vec<Entry>,
) -> Result<()> {
    let key = [hash, 0, 0];
    candidates.clear();
    cursor.seek(&run.hashes, &key)?;
    while let Some(block) = cursor.block() {
        let mut place = Place::default();
        let Found::Range(range) = block.find(1, &key, &mut place) else { break };
        block.read(1, &key, range.clone(), &place, Some(0), candidates);
        if range.end < block.len() {
            break;
        }
        cursor.advance(&run.hashes)?;
    }
    Ok(())
}
