//! Looking terms and ids up.
//!
//! Text is stored once, by id. The other direction is a sorted table of short hashes, whose candidates are
//! compared with the text. A batch is sorted first, so that it passes through each table in one direction.
//! Layers are searched oldest first: most look-ups end there, and if a bulk load repeats a term that a
//! writer numbered meanwhile, the id that the store had first stays the term's id.

use std::ops::Range;

use hexad_model::{BUCKETS, Error, Id, Result, TermList, TermRef};

use crate::codec::{Symbols, TermBlock, Text};
use crate::entry;
use crate::file::{Sweep, bucket_of_term_key, hash_key, id_of_hash_entry, id_of_term_key, term_key};
use crate::run::DictionaryRun;
use crate::snapshot::View;

/// A term key or a hash key, and the position in the caller's list that it stands for.
type Wanted = (u64, usize);

fn key_of(wanted: &Wanted) -> [u64; 3] {
    [wanted.0, 0, 0]
}

/// Calls `found` for each of the sorted term keys that `run` holds, with its index, until that returns false.
fn find_terms(
    run: &DictionaryRun,
    wanted: &[Wanted],
    mut found: impl FnMut(usize, &TermBlock, &Symbols, Range<usize>) -> Result<bool>,
) -> Result<bool> {
    let (mut sweep, mut visits, mut hits) = (Sweep::new(), Vec::new(), Vec::new());
    while sweep.next_group(&run.terms, wanted, key_of, None, &mut visits)? {
        visits
            .iter()
            .for_each(|visit| visit.block.prefetch(wanted[visit.keys.start].0, wanted[visit.keys.end - 1].0));
        for (visit_index, visit) in visits.iter().enumerate() {
            for index in visit.keys.clone() {
                if let Some(position) = visit.block.position(wanted[index].0) {
                    hits.push((visit_index, index, visit.block.locate(position)));
                }
            }
        }
        for (visit_index, index, codes) in hits.drain(..) {
            let visit = &visits[visit_index];
            if !found(index, &visit.block, sweep.shared(visit), codes)? {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

/// Sorted ids are in the order of term keys within each bucket, so dealing them out by bucket sorts them.
fn sorted_term_keys(ids: &[Id]) -> Vec<Wanted> {
    let mut wanted: Vec<Wanted> = ids.iter().map(|id| term_key(*id)).zip(0..).collect();
    if ids.len() >= BUCKETS / 8 {
        let mut starts = vec![0u32; BUCKETS];
        wanted.iter().for_each(|(key, _)| starts[usize::from(bucket_of_term_key(*key))] += 1);
        starts.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        for (key, position) in ids.iter().map(|id| term_key(*id)).zip(0..) {
            let next = &mut starts[usize::from(bucket_of_term_key(key))];
            wanted[*next as usize] = (key, position);
            *next += 1;
        }
    }
    wanted.sort_unstable();
    wanted
}

/// False, with only some terms appended, if they would take more than `max_bytes`.
pub(crate) fn terms_of(view: &View, ids: &[Id], max_bytes: usize, out: &mut TermList) -> Result<bool> {
    let mut missing = sorted_term_keys(ids);
    // The terms in the order of the runs, and where each id's is. No term is empty.
    let (mut text, mut places) = (Text::default(), vec![0..0; ids.len()]);
    for run in &view.runs().dictionaries {
        let fits = find_terms(run, &missing, |index, block, symbols, codes| {
            places[missing[index].1] = block.read(codes, symbols, &mut text)?;
            Ok(text.len() <= max_bytes)
        })?;
        if !fits {
            return Ok(false);
        }
        missing.retain(|(_, position)| places[*position].is_empty());
    }
    let (text, start_bytes) = (text.as_str()?, out.size_bytes());
    out.reserve(ids.len(), text.len());
    for (id, place) in ids.iter().zip(places) {
        let in_memtables = || view.memtables().find_map(|memtable| memtable.terms.term(term_key(*id)));
        let term =
            text.get(place).filter(|term| !term.is_empty()).map(TermRef::from_encoded).or_else(in_memtables);
        out.push(term.ok_or_else(|| Error::Internal(format!("shard {} has no term {id:?}", view.shard)))?);
        if out.size_bytes() - start_bytes > max_bytes {
            return Ok(false);
        }
    }
    Ok(true)
}

pub(crate) fn ids_of(view: &View, terms: &TermList) -> Result<Vec<Option<Id>>> {
    let mut missing: Vec<Wanted> = terms.iter().map(|term| hash_key(term.stable_hash())).zip(0..).collect();
    missing.sort_unstable();
    let (mut ids, mut text) = (vec![None; terms.len()], Text::default());
    for run in &view.runs().dictionaries {
        let candidates = read_candidates(run, &missing)?;
        let mut by_id: Vec<Wanted> = candidates.iter().map(|(key, _)| *key).zip(0..).collect();
        by_id.sort_unstable();
        let mut is_right = vec![false; candidates.len()];
        find_terms(run, &by_id, |index, block, symbols, codes| {
            text.clear();
            block.read(codes, symbols, &mut text)?;
            let candidate = by_id[index].1;
            is_right[candidate] = text.as_str()? == terms.get(candidates[candidate].1).encoded();
            Ok(true)
        })?;
        for ((key, position), _) in candidates.into_iter().zip(is_right).filter(|(_, is_right)| *is_right) {
            ids[position].get_or_insert(id_of_term_key(key));
        }
        missing.retain(|(_, position)| ids[*position].is_none());
    }
    for (hash, position) in missing {
        ids[position] = view.memtables().find_map(|memtable| memtable.terms.id(hash, terms.get(position)));
    }
    Ok(ids)
}

/// The term keys that `run` lists under each of the sorted hash keys, oldest first.
fn read_candidates(run: &DictionaryRun, wanted: &[Wanted]) -> Result<Vec<Wanted>> {
    let same_hashes: Vec<&[Wanted]> = wanted.chunk_by(|a, b| a.0 == b.0).collect();
    let keys: Vec<[Id; 3]> = same_hashes.iter().map(|same| key_of(&same[0]).map(Id)).collect();
    let (mut sweep, mut visits, mut hits) = (Sweep::new(), Vec::new(), Vec::new());
    let mut candidates = Vec::new();
    while sweep.next_group(&run.hashes, &keys, entry::key_of, Some(1), &mut visits)? {
        visits.iter().for_each(|visit| visit.block.prefetch_join(1, &keys[visit.keys.clone()]));
        for (index, visit) in visits.iter().enumerate() {
            let same_hashes = &same_hashes[visit.keys.clone()];
            visit.block.join(1, &keys[visit.keys.clone()], |position, entries| {
                hits.push((index, same_hashes[position], entries))
            });
        }
        for (index, same, entries) in hits.drain(..) {
            for id in entries.map(|entry| id_of_hash_entry(&[same[0].0, 0, visits[index].block.third(entry)]))
            {
                candidates.extend(same.iter().map(|(_, position)| (term_key(id), *position)));
            }
        }
    }
    Ok(candidates)
}
