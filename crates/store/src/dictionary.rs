//! Looking terms and ids up.
//!
//! Text is stored once, by id. The other direction is a sorted table of short hashes, whose candidates are
//! compared with the text. A batch is sorted first, so that it passes through each table in one direction.
//! Layers are searched oldest first: most look-ups end there, and if a bulk load repeats a term that a
//! writer numbered meanwhile, the id that the store had first stays the term's id.
//! From the first run that needs the disk on, all are read at once, so a look-up waits for it four times at most.

use std::ops::Range;
use std::sync::Arc;

use hexad_model::{BUCKETS, Bucket, Error, Id, Result, TermList, TermRef};
use smallvec::SmallVec;

use crate::codec::{HEAD_BYTES, Symbols, TermBlock, Text};
use crate::derived::IriSlots;
use crate::entry;
use crate::file::{
    GROUP_BLOCKS, Sweep, Table, bucket_of_hash_key, bucket_of_term_key, hash_key, id_of_hash_entry, term_key,
};
use crate::piece::DictionaryPiece;
use crate::run::DictionaryRun;
use crate::snapshot::View;

/// A term key or a hash key, and the position in the caller's list that it stands for.
type Wanted = (u64, usize);

/// How many more candidates than hashes a look-up gathers before it compares them.
const SPARE_CANDIDATES: usize = 1024;
/// Runs are read at once only while their number times that of the terms is no more. Larger batches keep the disk busy
/// in each run.
const SEEKS_AT_ONCE_MAX: usize = 4096;

fn key_of(wanted: &Wanted) -> [u64; 3] {
    [wanted.0, 0, 0]
}

/// Calls `found` for each of the sorted term keys that `piece` holds, with its index, until that returns false.
fn find_terms(
    piece: &DictionaryPiece,
    wanted: &[Wanted],
    mut found: impl FnMut(usize, &TermBlock, &Symbols, Range<usize>) -> Result<bool>,
) -> Result<bool> {
    visit_terms(piece, wanted, |block, symbols, hits| {
        for (index, codes) in hits {
            if !found(*index, block, symbols, codes.clone())? {
                return Ok(false);
            }
        }
        Ok(true)
    })
}

/// As [`find_terms`], a block at a time.
pub(crate) fn visit_terms(
    piece: &DictionaryPiece,
    wanted: &[Wanted],
    mut found: impl FnMut(&TermBlock, &Symbols, &[(usize, Range<usize>)]) -> Result<bool>,
) -> Result<bool> {
    let (mut sweep, mut visits, mut hits) = (Sweep::new(), Vec::new(), Vec::new());
    while sweep.next_group(&piece.terms, wanted, key_of, None, &mut visits)? {
        visits
            .iter()
            .for_each(|visit| visit.block.prefetch(wanted[visit.keys.start].0, wanted[visit.keys.end - 1].0));
        hits.clear();
        let mut ends = SmallVec::<[usize; GROUP_BLOCKS]>::new();
        for visit in &visits {
            for index in visit.keys.clone() {
                if let Some(position) = visit.block.position(wanted[index].0) {
                    hits.push((index, visit.block.locate(position)));
                }
            }
            ends.push(hits.len());
        }
        let mut start = 0;
        for (visit, end) in visits.iter().zip(ends) {
            if !found(&visit.block, sweep.shared(visit), &hits[std::mem::replace(&mut start, end)..end])? {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

/// Sorted ids are in the order of term keys within each bucket, so dealing them out by bucket sorts them.
pub(crate) fn sorted_term_keys(ids: &[Id]) -> Vec<Wanted> {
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
    let Some(iris) = IriSlots::for_ids(view, ids)? else { return terms_in_layers(view, ids, max_bytes, out) };
    let (slots, mut other_ids, mut text_bytes) = (iris.gather(ids), Vec::new(), 0);
    for (id, slot) in ids.iter().zip(&slots) {
        match slot.is_empty() {
            true => other_ids.push(*id),
            false => text_bytes += iris.text(slot).map(str::len).iter().sum::<usize>(),
        }
    }
    let bytes = text_bytes + (ids.len() - other_ids.len()) * size_of::<u32>();
    let mut others = TermList::default();
    if bytes > max_bytes
        || !other_ids.is_empty() && !terms_in_layers(view, &other_ids, max_bytes - bytes, &mut others)?
    {
        return Ok(false);
    }
    out.reserve(ids.len(), text_bytes + others.size_bytes());
    let mut others = others.iter();
    for slot in &slots {
        match slot.is_empty() {
            true => out.push(others.next().expect("each has been read")),
            false => out.push_halves(iris.text(slot)),
        }
    }
    Ok(true)
}

/// As [`terms_of`], without slots.
fn terms_in_layers(view: &View, ids: &[Id], max_bytes: usize, out: &mut TermList) -> Result<bool> {
    let mut missing = sorted_term_keys(ids);
    // The terms in the order of the runs, and where each id's is. No term is empty.
    let (mut text, mut places) = (Text::default(), vec![0..0; ids.len()]);
    for run in &view.runs().dictionaries {
        for (piece, wanted) in run.deal(&missing, |(key, _)| bucket_of_term_key(*key)) {
            let fits = find_terms(piece, wanted, |index, block, symbols, codes| {
                places[wanted[index].1] = block.read(codes, symbols, &mut text)?;
                Ok(text.len() <= max_bytes)
            })?;
            if !fits {
                return Ok(false);
            }
        }
        missing.retain(|(_, position)| places[*position].is_empty());
    }
    let (text, start_bytes) = (text.as_str()?, out.size_bytes());
    out.reserve(ids.len(), text.len());
    for (id, place) in ids.iter().zip(places) {
        let in_memtables = || view.memtables().find_map(|memtable| memtable.terms.term(term_key(*id)));
        let term =
            text.get(place).filter(|term| !term.is_empty()).map(TermRef::from_encoded).or_else(in_memtables);
        out.push(term.ok_or_else(|| no_term(view, *id))?);
        if out.size_bytes() - start_bytes > max_bytes {
            return Ok(false);
        }
    }
    Ok(true)
}

/// A request that found an unused term just before its erasure may still ask for it.
fn no_term(view: &View, id: Id) -> Error {
    let missing = format!("shard {} has no term {id:?}", view.shard);
    match view.layers.purged.erased_at {
        0 => Error::Internal(missing),
        _ => Error::Unavailable(format!("{missing}, perhaps because a purge has just erased it")),
    }
}

/// See [`crate::Snapshot::read_heads`].
pub(crate) fn read_heads(
    view: &View,
    ids: &[Id],
    mut wants_more: impl FnMut(usize, &[u8]) -> bool,
) -> Result<()> {
    let (mut is_found, mut head) = (vec![false; ids.len()], [0; HEAD_BYTES + 8]);
    if let Some(iris) = IriSlots::for_ids(view, ids)? {
        for (position, slot) in iris.gather(ids).iter().enumerate().filter(|(_, slot)| !slot.is_empty()) {
            let [stem, tail] = iris.text(slot).map(str::as_bytes);
            head[..stem.len()].copy_from_slice(stem);
            head[stem.len()..][..tail.len()].copy_from_slice(tail);
            is_found[position] = true;
            wants_more(position, &head[..stem.len() + tail.len()]);
        }
        if !is_found.contains(&false) {
            return Ok(());
        }
    }
    let mut missing = sorted_term_keys(ids);
    missing.retain(|&(_, position)| ids[position].is_stored());
    for run in &view.runs().dictionaries {
        missing.retain(|(_, position)| !is_found[*position]);
        for (piece, wanted) in run.deal(&missing, |(key, _)| bucket_of_term_key(*key)) {
            find_terms(piece, wanted, |index, block, symbols, codes| {
                let position = wanted[index].1;
                is_found[position] = true;
                block.read_head(codes, symbols, &mut head, |head| wants_more(position, head)).map(|()| true)
            })?;
        }
    }
    Ok(())
}

/// One of `ids` that has no term, if any has none. It decodes no text.
pub(crate) fn id_without_term(view: &View, ids: &[Id]) -> Result<Option<Id>> {
    if let Some(&id) = ids.iter().find(|id| view.layers.hides(**id)) {
        return Ok(Some(id));
    }
    let (mut missing, mut is_found) = (sorted_term_keys(ids), vec![false; ids.len()]);
    for run in &view.runs().dictionaries {
        for (piece, wanted) in run.deal(&missing, |(key, _)| bucket_of_term_key(*key)) {
            find_terms(piece, wanted, |index, _, _, _| {
                is_found[wanted[index].1] = true;
                Ok(true)
            })?;
        }
        missing.retain(|(_, position)| !is_found[*position]);
    }
    let is_in_memtable = |key: u64| view.memtables().any(|memtable| memtable.terms.term(key).is_some());
    Ok(missing.into_iter().find(|(key, _)| !is_in_memtable(*key)).map(|(_, position)| ids[position]))
}

/// Its memory is in proportion to `terms`, however many entries share their hashes. `bucket_of` is given a term's
/// position and its hash.
pub(crate) fn ids_of(
    view: &View,
    terms: &TermList,
    bucket_of: impl Fn(usize, u64) -> Bucket,
) -> Result<Vec<Option<Id>>> {
    let hashes = terms.iter().map(TermRef::stable_hash).enumerate();
    let mut missing: Vec<Wanted> =
        hashes.map(|(position, hash)| (hash_key(bucket_of(position, hash), hash), position)).collect();
    missing.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| terms.get(a.1).cmp(&terms.get(b.1))));
    let mut ids = vec![None; terms.len()];
    let mut runs = &view.runs().dictionaries[..];
    while !runs.is_empty() && !missing.is_empty() {
        let is_cached = |(piece, wanted): (&DictionaryPiece, &[Wanted])| {
            wanted.iter().all(|wanted| piece.hashes.is_cached(&key_of(wanted)))
        };
        let is_at_once = runs.len() > 1
            && runs.len() * missing.len() <= SEEKS_AT_ONCE_MAX
            && !deal_hashes(&runs[0], &missing).all(is_cached);
        let (searched, rest) = runs.split_at(if is_at_once { runs.len() } else { 1 });
        search_runs(view, searched, terms, &missing, &mut ids)?;
        missing.retain(|(_, position)| ids[*position].is_none());
        runs = rest;
    }
    for (hash, position) in missing {
        ids[position] = view.memtables().find_map(|memtable| memtable.terms.id(hash, terms.get(position)));
    }
    Ok(ids)
}

fn deal_hashes<'a>(
    run: &'a DictionaryRun,
    wanted: &'a [Wanted],
) -> impl Iterator<Item = (&'a DictionaryPiece, &'a [Wanted])> {
    run.deal(wanted, |(key, _)| bucket_of_hash_key(*key))
}

/// Gives each wanted term the id that the oldest of `runs` has for it.
fn search_runs(
    view: &View,
    runs: &[Arc<DictionaryRun>],
    terms: &TermList,
    wanted: &[Wanted],
    ids: &mut [Option<Id>],
) -> Result<()> {
    let dealt = || runs.iter().flat_map(|run| deal_hashes(run, wanted));
    if runs.len() > 1 {
        Table::read_ahead_together(
            dealt().flat_map(|(piece, wanted)| wanted.iter().map(|wanted| (&piece.hashes, key_of(wanted)))),
        )?;
    }
    let mut gathered = Vec::new();
    for (piece, wanted) in dealt() {
        let mut lookup = PieceLookup::new(piece, terms, wanted);
        lookup.gather(view, SPARE_CANDIDATES / runs.len(), &mut gathered, ids)?;
        gathered.extend(Some(lookup).filter(|lookup| !lookup.candidates.is_empty()));
    }
    if runs.len() > 1 {
        Table::read_ahead_together(gathered.iter().flat_map(|PieceLookup { piece, candidates, .. }| {
            candidates.iter().map(|(id, _)| (&piece.terms, [term_key(*id), 0, 0]))
        }))?;
    }
    gathered.iter_mut().try_for_each(|lookup| lookup.compare_candidates(ids))
}

/// Looks terms up in one piece.
struct PieceLookup<'a> {
    piece: &'a DictionaryPiece,
    terms: &'a TermList,
    /// The wanted terms by hash, and within each hash by text.
    groups: Vec<&'a [Wanted]>,
    /// For each group, how many of its terms this piece has given no id yet.
    missing_counts: Vec<usize>,
    /// Ids that the piece lists under the hash of a group, each with that group, oldest first.
    candidates: Vec<(Id, usize)>,
}

impl<'a> PieceLookup<'a> {
    fn new(piece: &'a DictionaryPiece, terms: &'a TermList, wanted: &'a [Wanted]) -> Self {
        let groups: Vec<&[Wanted]> = wanted.chunk_by(|a, b| a.0 == b.0).collect();
        let missing_counts = groups.iter().map(|group| group.len()).collect();
        Self { piece, terms, groups, missing_counts, candidates: Vec::new() }
    }

    /// Finds the candidates. If they are `spare` more than the hashes, it compares them, after those of the `older` pieces.
    fn gather(
        &mut self,
        view: &View,
        spare: usize,
        older: &mut Vec<Self>,
        ids: &mut [Option<Id>],
    ) -> Result<()> {
        let keys: Vec<[Id; 3]> = self.groups.iter().map(|group| key_of(&group[0]).map(Id)).collect();
        let (mut sweep, mut visits, mut hits) = (Sweep::new(), Vec::new(), Vec::new());
        while sweep.next_group(&self.piece.hashes, &keys, entry::key_of, Some(1), &mut visits)? {
            visits.iter().for_each(|visit| visit.block.prefetch_join(1, &keys[visit.keys.clone()]));
            for (index, visit) in visits.iter().enumerate() {
                visit.block.join(1, &keys[visit.keys.clone()], |position, entries| {
                    hits.push((index, visit.keys.start + position, entries))
                });
            }
            for (index, group, entries) in hits.drain(..) {
                if self.missing_counts[group] > 0 {
                    let id_at =
                        |entry| id_of_hash_entry(&[keys[group][0].0, 0, visits[index].block.third(entry)]);
                    let ids = entries.map(id_at).filter(|id| !view.layers.hides(*id));
                    self.candidates.extend(ids.map(|id| (id, group)));
                }
                // Usually there is one candidate for each hash, and all are compared in one pass at the end.
                if self.candidates.len() > keys.len() + spare {
                    older.drain(..).try_for_each(|mut lookup| lookup.compare_candidates(ids))?;
                    self.compare_candidates(ids)?;
                }
            }
        }
        Ok(())
    }

    /// Reads each candidate's text once, and gives its id to the wanted terms of that text, unless they have one.
    fn compare_candidates(&mut self, ids: &mut [Option<Id>]) -> Result<()> {
        let mut by_id: Vec<Wanted> = self.candidates.iter().map(|(id, _)| term_key(*id)).zip(0..).collect();
        by_id.sort_unstable();
        let (mut matches, mut text) = (vec![&[][..]; by_id.len()], Text::default());
        find_terms(self.piece, &by_id, |index, block, symbols, codes| {
            text.clear();
            block.read(codes, symbols, &mut text)?;
            let (candidate, term) = (by_id[index].1, TermRef::from_encoded(text.as_str()?));
            let group = self.groups[self.candidates[candidate].1];
            let rest = &group[group.partition_point(|(_, position)| self.terms.get(*position) < term)..];
            matches[candidate] =
                &rest[..rest.partition_point(|(_, position)| self.terms.get(*position) == term)];
            Ok(true)
        })?;
        for ((id, group), matched) in self.candidates.drain(..).zip(matches) {
            if matched.first().is_some_and(|(_, position)| ids[*position].is_none()) {
                matched.iter().for_each(|(_, position)| ids[*position] = Some(id));
                self.missing_counts[group] -= matched.len();
            }
        }
        Ok(())
    }
}
