//! A slot for each IRI, so that its text is one cache line away.
//!
//! The IRIs of a namespace differ only near their ends. So a slot has the last bytes, and the number of the *stem* that comes before
//! them. Ids are dense within a bucket, so an id says where its slot is. Reading then needs no sort, no search and no decoding
//! (journal/iri-slots.md). An IRI that does not fit has an empty slot, and is read from its block.

use hexad_model::{Id, Result};
use rustc_hash::FxHashMap;

use super::iri_places::{Places, for_each_iri, is_iri, terms_in};
use super::{Derived, Recipe, Room, SEEK_WORK};
use crate::Snapshot;
use crate::codec::{HEAD_BYTES, Text};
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
const SLOTS_PER_IRI_MAX: usize = 4;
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

pub(crate) struct IriSlots {
    places: Places,
    /// The first is empty, and stands for every id that has none.
    slots: Vec<Slot>,
    /// The first is that of empty slots.
    stems: Vec<Box<str>>,
}

impl IriSlots {
    /// Those of `view`, if it has any, and if they may be of use for `ids`.
    pub fn for_ids(view: &View, ids: &[Id]) -> Result<Option<Derived<Self>>> {
        match ids.iter().filter(|id| is_iri(**id)).count() {
            0 => Ok(None),
            iris => view.derived(&AllIris, iris as u64 * SEEK_WORK),
        }
    }

    /// Copies them first, in a loop that is short enough for many of its loads to be under way at once.
    pub fn gather(&self, ids: &[Id]) -> Vec<Slot> {
        ids.iter().map(|id| self.slots[self.places.position(*id)]).collect()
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
        Ok(Some(terms_in(&runs.0) * WORK_PER_TERM))
    }

    fn make(&self, runs: &Snapshot, room: &mut Room<'_>) -> Result<Option<IriSlots>> {
        let Some(places) = Places::find(&runs.0, |_, _, _| Ok(()))? else { return Ok(None) };
        let (len, stems_max) = (places.len, (STEMS_MIN + places.iris / IRIS_PER_STEM).min(u16::MAX.into()));
        if len > places.iris * SLOTS_PER_IRI_MAX
            || !room.take((len * size_of::<Slot>() + Places::BYTES + stems_max * STEM_COST_BYTES) as u64)
        {
            return Ok(None);
        }
        let mut made = IriSlots { places, slots: vec![Slot::default(); len], stems: vec!["".into()] };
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
            let (position, tail) =
                (made.places.position(id), tail.as_bytes().try_into().expect("it was cut so"));
            (made.slots[position], filled) = (Slot { stem, tail }, filled + 1);
            Ok(())
        })?;
        Ok((len <= filled * SLOTS_PER_IRI_MAX).then_some(made))
    }
}
