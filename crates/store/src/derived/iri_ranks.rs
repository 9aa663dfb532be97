//! About where each IRI comes in the order of text, in two bytes.
//!
//! A top-k by IRI otherwise reads the text of every solution, and in a large shard each is in a block of its own. So some thousands of
//! the IRIs are *fences*, and an IRI's *rank* is how many of those do not come after it. The fences on either side of it then rule
//! most rows out unread (journal/tail-on-hubs.md).

use hexad_model::{Id, Result};

use super::iri_places::{Places, for_each_iri, is_iri, terms_in};
use super::{Derived, Recipe, Room, TAIL_WEIGHT};
use crate::Snapshot;
use crate::codec::{HEAD_BYTES, Symbols, TermBlock};
use crate::entry::gallop;

const FENCES_MAX: u64 = 4096;
const IRIS_PER_FENCE_MIN: u64 = 8;
/// With its allocation and its place in the list.
const FENCE_BYTES: u64 = HEAD_BYTES as u64 + 40;
/// Ranks are not worth their memory unless one place in so many has an IRI.
const PLACES_PER_IRI_MAX: usize = 16;
/// Of making them, for each term of the dictionary.
const WORK_PER_TERM: u64 = 8;

pub struct IriRanks {
    places: Places,
    /// Zero where there is no IRI.
    ranks: Vec<u16>,
    /// The sorted starts of some encoded IRIs. The first is that of all.
    fences: Vec<Vec<u8>>,
}

impl IriRanks {
    /// Zero for each id that is no IRI of the runs that this was made of.
    pub fn of(&self, ids: &[Id]) -> Vec<u16> {
        ids.iter().map(|id| self.ranks[self.places.position(*id)]).collect()
    }

    pub fn rank_max(&self) -> usize {
        self.fences.len()
    }

    /// The start of an encoded IRI that no IRI of this `rank` comes before, in the rising or the `descending` order.
    #[inline]
    pub fn fence(&self, rank: u16, descending: bool) -> Option<&[u8]> {
        self.fences.get(usize::from(rank.checked_sub(1)?) + usize::from(descending)).map(Vec::as_slice)
    }
}

impl Snapshot {
    /// The ranks of this shard's IRIs, for one who would otherwise read the starts of these `ids`. `None` if it is to do that.
    pub fn iri_ranks(&self, ids: &[Id]) -> Result<Option<Derived<IriRanks>>> {
        match ids.iter().filter(|id| is_iri(**id)).count() as u64 {
            0 => Ok(None),
            iris => self.0.derived(&Ranking, self.0.text_work(iris) * TAIL_WEIGHT),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Ranking;

impl Recipe for Ranking {
    type Output = IriRanks;

    fn list(&self) -> Option<hexad_model::Order> {
        None
    }

    fn work(&self, runs: &Snapshot) -> Result<Option<u64>> {
        Ok(Some(terms_in(&runs.0) * WORK_PER_TERM))
    }

    /// It reads the IRIs twice, first to choose the fences.
    fn make(&self, runs: &Snapshot, room: &mut Room<'_>) -> Result<Option<IriRanks>> {
        let terms = terms_in(&runs.0);
        let iris_per_fence = terms.div_ceil(FENCES_MAX).max(IRIS_PER_FENCE_MIN);
        if !room.take((terms / iris_per_fence + 1) * FENCE_BYTES + Places::BYTES as u64) {
            return Ok(None);
        }
        let mut buffer = [0; HEAD_BYTES + 8];
        let mut fences = vec![b"<".to_vec()];
        let mut until_fence = iris_per_fence;
        let places = Places::find(&runs.0, |block, symbols, index| {
            until_fence -= 1;
            if until_fence == 0 {
                until_fence = iris_per_fence;
                fences.push(head(block, symbols, index, &mut buffer)?.into());
            }
            Ok(())
        })?;
        let is_worth_it = |places: &Places| places.len <= places.iris * PLACES_PER_IRI_MAX;
        let Some(places) = places.filter(|it| is_worth_it(it) && room.take(2 * it.len as u64)) else {
            return Ok(None);
        };
        fences.sort_unstable();

        let mut ranks = vec![0; places.len];
        let mut rank = 1;
        for_each_iri(&runs.0, |id, block, symbols, index| {
            let head = head(block, symbols, index, &mut buffer)?;
            let is_not_after = |fence: &Vec<u8>| **fence <= *head;
            // A load numbers the terms of a bucket in their order.
            rank = match is_not_after(&fences[rank - 1]) {
                true => rank + gallop(&fences[rank..], is_not_after),
                false => fences[..rank].partition_point(is_not_after),
            };
            ranks[places.position(id)] = rank as u16;
            Ok(())
        })?;
        Ok(Some(IriRanks { places, ranks, fences }))
    }
}

/// A term's first [`HEAD_BYTES`]. No fence is longer, so these decide on which side of one it is.
#[inline]
fn head<'a>(
    block: &TermBlock,
    symbols: &Symbols,
    index: usize,
    buffer: &'a mut [u8; HEAD_BYTES + 8],
) -> Result<&'a [u8]> {
    let mut len = 0;
    block.read_head(block.locate(index), symbols, buffer, |head| {
        len = head.len().min(HEAD_BYTES);
        true
    })?;
    Ok(&buffer[..len])
}
