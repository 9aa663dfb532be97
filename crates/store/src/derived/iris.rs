//! A slot for each IRI, so that its text is one cache line away.
//!
//! The IRIs of a namespace differ only near their ends. So a slot has the last bytes, and the number of the *stem* that comes before
//! them. Ids are dense within a bucket, so an id says where its slot is. Reading then needs no sort, no search and no decoding
//! (journal/iri-slots.md). An IRI that does not fit has an empty slot, and is read from its block.

use std::ops::Range;

use hexad_model::{BUCKETS, Id, Result, TermKind};
use rustc_hash::FxHashMap;

use super::{Derived, Recipe, Room, SEEK_WORK};
use crate::Snapshot;
use crate::codec::{HEAD_BYTES, Symbols, TermBlock, Text};
use crate::file::{Stream, id_of_term_key};
use crate::snapshot::View;

const TAIL_BYTES: usize = 14;
/// So that a whole IRI is no longer than a head.
const STEM_BYTES_MAX: usize = HEAD_BYTES - TAIL_BYTES;
/// With its place in the list, and its copy in the table that finds it while the slots are made.
const STEM_COST_BYTES: usize = 2 * STEM_BYTES_MAX + 96;
/// There is room for so many stems, and for one more for every so many IRIs.
const STEMS_MIN: usize = 32;
const IRIS_PER_STEM: usize = 1024;
/// Slots are not worth their memory unless one in so many has an IRI.
const SLOTS_PER_IRI_MAX: u64 = 4;
/// Of making them, for each term of the dictionary. Most are no IRIs.
const WORK_PER_TERM: u64 = 5;

#[derive(Clone, Copy, Default)]
#[repr(align(16))]
pub(crate) struct Slot {
    /// Zero if it is empty.
    stem: u16,
    tail: [u8; TAIL_BYTES],
}

impl Slot {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.stem == 0
    }
}

/// The slots of one bucket.
#[derive(Clone, Copy, Default)]
struct Stretch {
    first_counter: u64,
    start: u32,
    len: u32,
}

pub(crate) struct IriSlots {
    stretches: Vec<Stretch>,
    /// The first is empty, and stands for every id that has none.
    slots: Vec<Slot>,
    /// The first is that of empty slots.
    stems: Vec<Box<str>>,
}

fn is_iri(id: Id) -> bool {
    id.tag() == TermKind::Iri as u64
}

impl IriSlots {
    /// Those of `view`, if it has any, and if they may be of use for `ids`.
    pub fn for_ids(view: &View, ids: &[Id]) -> Result<Option<Derived<Self>>> {
        match ids.iter().filter(|id| is_iri(**id)).count() {
            0 => Ok(None),
            iris => view.derived(&AllIris, iris as u64 * SEEK_WORK),
        }
    }

    #[inline]
    fn position(&self, id: Id) -> usize {
        let Stretch { first_counter, start, len } = self.stretches[usize::from(id.bucket())];
        let offset = id.counter().wrapping_sub(first_counter);
        if is_iri(id) && offset < u64::from(len) { start as usize + offset as usize } else { 0 }
    }

    /// Copies them first, in a loop that is short enough for many of its loads to be under way at once.
    pub fn gather(&self, ids: &[Id]) -> Vec<Slot> {
        ids.iter().map(|id| self.slots[self.position(*id)]).collect()
    }

    /// The two parts of the encoded term.
    #[inline]
    pub fn text<'a>(&'a self, slot: &'a Slot) -> [&'a str; 2] {
        // SAFETY: a tail is all zeros, or was copied from a whole `str`.
        [&self.stems[usize::from(slot.stem)], unsafe { std::str::from_utf8_unchecked(&slot.tail) }]
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct AllIris;

impl Recipe for AllIris {
    type Output = IriSlots;

    fn list(&self) -> Option<hexad_model::Order> {
        None
    }

    fn work(&self, runs: &Snapshot) -> Result<Option<u64>> {
        let terms: u64 = runs.0.runs().dictionary_pieces().map(|piece| piece.terms.end().entries).sum();
        Ok(Some(terms * WORK_PER_TERM))
    }

    fn make(&self, runs: &Snapshot, room: &mut Room<'_>) -> Result<Option<IriSlots>> {
        // For each bucket, the counters from the least to the greatest.
        let (mut counters, mut iris) = (vec![Range { start: u64::MAX, end: 0 }; BUCKETS], 0);
        for_each_iri(&runs.0, |id, _, _, _| {
            let Range { start, end } = &mut counters[usize::from(id.bucket())];
            (*start, *end, iris) = (id.counter().min(*start), (id.counter() + 1).max(*end), iris + 1);
            Ok(())
        })?;
        let len_of = |counters: &Range<u64>| counters.end.saturating_sub(counters.start);
        let len = 1 + counters.iter().map(len_of).sum::<u64>();
        let stems_max = (STEMS_MIN + iris as usize / IRIS_PER_STEM).min(usize::from(u16::MAX));
        let other_bytes = BUCKETS * size_of::<Stretch>() + stems_max * STEM_COST_BYTES;
        if len > (iris * SLOTS_PER_IRI_MAX).min(u64::from(u32::MAX))
            || !room.take(len * size_of::<Slot>() as u64 + other_bytes as u64)
        {
            return Ok(None);
        }
        let mut end = 1;
        let stretch = |counters: &Range<u64>| {
            let len = len_of(counters) as u32;
            end += len;
            Stretch { first_counter: counters.start, start: end - len, len }
        };
        let mut made = IriSlots {
            stretches: counters.iter().map(stretch).collect(),
            slots: vec![Slot::default(); len as usize],
            stems: vec!["".into()],
        };
        let (mut numbers, mut text, mut filled) = (FxHashMap::<Box<str>, u16>::default(), Text::default(), 0);
        for_each_iri(&runs.0, |id, block, symbols, index| {
            let codes = block.locate(index);
            // A code stands for half a byte at least. So no very long IRI is decoded.
            if block.prefix().len() + codes.len() / 2 > HEAD_BYTES {
                return Ok(());
            }
            text.clear();
            block.read(codes, symbols, &mut text)?;
            let iri = text.as_str()?;
            let parts = iri.len().checked_sub(TAIL_BYTES).and_then(|at| iri.split_at_checked(at));
            let Some((stem, tail)) = parts.filter(|(stem, _)| stem.len() <= STEM_BYTES_MAX) else {
                return Ok(());
            };
            let stem = match numbers.get(stem) {
                Some(&number) => number,
                None if made.stems.len() > stems_max => return Ok(()),
                None => {
                    made.stems.push(stem.into());
                    *numbers.entry(stem.into()).or_insert((made.stems.len() - 1) as u16)
                }
            };
            let (position, tail) = (made.position(id), tail.as_bytes().try_into().expect("it was cut so"));
            (made.slots[position], filled) = (Slot { stem, tail }, filled + 1);
            Ok(())
        })?;
        Ok((len <= filled * SLOTS_PER_IRI_MAX).then_some(made))
    }
}

/// Calls `visit` with each IRI that the runs have for the shard, and with its block and its index there.
fn for_each_iri(
    view: &View,
    mut visit: impl FnMut(Id, &TermBlock, &Symbols, usize) -> Result<()>,
) -> Result<()> {
    for run in &view.runs().dictionaries {
        let buckets = run.first_bucket().max(view.shard.start)..view.shard.end;
        for piece in &run.pieces {
            let (mut blocks, mut previous) = (Stream::<TermBlock>::new(), Id::UNBOUND);
            while blocks.advance(&piece.terms)?
                && let Some(last) = blocks.last_key().map(|key| id_of_term_key(key[0]))
            {
                // A bucket's IRIs come before its other terms.
                let previous = std::mem::replace(&mut previous, last);
                if previous.tag() > TermKind::Iri as u64 && previous.bucket() == last.bucket() {
                    continue;
                }
                let Some((block, symbols)) = blocks.block(&piece.terms)? else { break };
                for index in 0..block.len() {
                    let id = id_of_term_key(block.key(index));
                    if is_iri(id) && buckets.contains(&id.bucket()) {
                        visit(id, block, symbols, index)?;
                    }
                }
            }
        }
    }
    Ok(())
}
