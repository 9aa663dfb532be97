//! A set of ids as a bitmap over their range.
//!
//! The ids of one kind are dense, so a set of many thousands fits in the processor's cache this way. Adding or finding
//! an id then takes a nanosecond or two, a tenth of what a hash table or a sort takes.

use hexad_model::Id;

/// A set of ids that lie within a range which is fixed beforehand.
struct Bitmap {
    least: u64,
    /// The last word stays zero, and stands for every id beyond the range.
    words: Vec<u64>,
}

/// The least and the greatest of some ids.
#[derive(Clone, Copy)]
pub(crate) struct Extent {
    pub least: Id,
    pub most: Id,
}

impl Extent {
    /// `None` if there are no ids.
    pub fn of(ids: &[Id]) -> Option<Self> {
        let (least, most) =
            ids.iter().fold((u64::MAX, 0), |(least, most), id| (least.min(id.0), most.max(id.0)));
        (least <= most).then_some(Self { least: Id(least), most: Id(most) })
    }

    /// The size of a bitmap over it.
    pub fn bitmap_bytes(self) -> u64 {
        8 * ((self.most.0 - self.least.0) / 64 + 2)
    }
}

impl Bitmap {
    pub fn new(extent: Extent) -> Self {
        Self { least: extent.least.0, words: vec![0; extent.bitmap_bytes() as usize / 8] }
    }

    /// Adds ids that are within its extent.
    pub fn extend(&mut self, ids: impl Iterator<Item = Id>) {
        for bit in ids.map(|id| id.0 - self.least) {
            self.words[(bit / 64) as usize] |= 1 << (bit % 64);
        }
    }

    /// The word and the bit that stand for any id.
    #[inline(always)]
    fn place(&self, id: Id) -> (usize, u64) {
        let bit = id.0.wrapping_sub(self.least);
        ((bit / 64).min(self.words.len() as u64 - 1) as usize, bit % 64)
    }

    /// The positions of the ids that it has.
    pub fn select(&self, ids: &[Id]) -> Vec<u32> {
        select(ids, |id| {
            let (word, bit) = self.place(id);
            self.words[word] >> bit & 1 == 1
        })
    }
}

/// The positions of the ids that pass a test.
///
/// It first notes 64 outcomes in a word. No branch and no address depends on one then, so the tests' cache misses overlap.
#[inline(always)]
pub(crate) fn select(ids: &[Id], mut passes: impl FnMut(Id) -> bool) -> Vec<u32> {
    let mut rows = Vec::with_capacity(ids.len());
    for (ids, start) in ids.chunks(64).zip((0..).step_by(64)) {
        let mut passed = ids.iter().rev().fold(0, |bits: u64, &id| bits << 1 | u64::from(passes(id)));
        if passed == u64::MAX {
            rows.extend(start..start + 64);
            continue;
        }
        rows.extend((0..passed.count_ones()).map(|_| {
            let bit = passed.trailing_zeros();
            passed &= passed - 1;
            start + bit
        }));
    }
    rows
}

/// A finished bitmap that numbers its ids in order, and so serves as a hash table without collisions.
pub(crate) struct RankedBitmap {
    bitmap: Bitmap,
    /// How many ids come before each word.
    ranks: Vec<u32>,
}

impl RankedBitmap {
    /// `ids` are within `extent`.
    pub fn new(extent: Extent, ids: &[Id]) -> Self {
        let (mut bitmap, mut count) = (Bitmap::new(extent), 0);
        bitmap.extend(ids.iter().copied());
        let rank = |word: &u64| {
            let before = count;
            count += word.count_ones();
            before
        };
        Self { ranks: bitmap.words.iter().map(rank).collect(), bitmap }
    }

    pub fn len(&self) -> usize {
        self.ranks[self.ranks.len() - 1] as usize
    }

    /// In order.
    pub fn ids(&self) -> impl Iterator<Item = Id> {
        self.bitmap.words.iter().zip(0..).flat_map(move |(&word, position)| {
            let rests = std::iter::successors(Some(word), |rest| Some(rest & rest.wrapping_sub(1)));
            let bits = rests.take_while(|rest| *rest != 0).map(|rest| u64::from(rest.trailing_zeros()));
            bits.map(move |bit| Id(self.bitmap.least + 64 * position + bit))
        })
    }

    /// The number of an id that it has.
    #[inline]
    pub fn number(&self, id: Id) -> u32 {
        let (word, bit) = self.bitmap.place(id);
        self.ranks[word] + (self.bitmap.words[word] & ((1 << bit) - 1)).count_ones()
    }

    /// The positions of the ids that it has.
    pub fn select(&self, ids: &[Id]) -> Vec<u32> {
        self.bitmap.select(ids)
    }

    /// The position of each id that it has, with the id's number.
    pub fn find(&self, ids: &[Id]) -> Vec<(u32, u32)> {
        self.bitmap.select(ids).into_iter().map(|row| (row, self.number(ids[row as usize]))).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_finds_exactly_its_ids_and_numbers_them_in_order(
            ids in vec((100..400u64).prop_map(Id), 1..200),
            probes in vec(prop_oneof![0..600u64, any::<u64>()].prop_map(Id), 0..200),
        ) {
            let (bitmap, sorted) = (RankedBitmap::new(Extent::of(&ids).unwrap(), &ids), BTreeSet::from_iter(&ids));
            let number = |id: &Id| sorted.iter().position(|other| *other == id).map(|number| number as u32);
            let expected: Vec<_> = (0..).zip(&probes).filter_map(|(row, id)| Some((row, number(id)?))).collect();
            assert_eq!((bitmap.find(&probes), bitmap.len()), (expected, sorted.len()));
        }
    }
}
