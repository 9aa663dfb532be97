//! Sorts rows by a column of ids, which every merge join and dictionary read starts with.

use hexad_model::Id;
use smallvec::SmallVec;

use super::{Extent, RankedBitmap};

/// Below this a comparison sort wins, because it needs no histograms.
const RADIX_ROWS_MIN: usize = 256;
const DIGIT_BITS_MAX: u32 = 11;
/// Clearing and ranking so much of a bitmap takes about as long as sorting one row.
const BITMAP_BYTES_PER_ROW_MAX: u64 = 32;

/// The different ids in order, and each row's position among them.
pub(crate) fn distinct(ids: &[Id]) -> (SmallVec<[Id; 16]>, Vec<u32>) {
    if ids.len() < RADIX_ROWS_MIN {
        let mut different = SmallVec::from_slice(ids);
        different.sort_unstable();
        different.dedup();
        let positions = ids.iter().map(|id| different.partition_point(|other| other < id) as u32).collect();
        return (different, positions);
    }
    let is_dense = |extent: &Extent| extent.bitmap_bytes() <= ids.len() as u64 * BITMAP_BYTES_PER_ROW_MAX;
    if let Some(extent) = Extent::of(ids).filter(is_dense) {
        let bitmap = RankedBitmap::new(extent, ids);
        let mut different = SmallVec::with_capacity(bitmap.len());
        different.extend(bitmap.ids());
        return (different, ids.iter().map(|&id| bitmap.number(id)).collect());
    }
    let (mut different, mut positions) = (Vec::new(), vec![0; ids.len()]);
    for row in sorted_rows(ids).into_iter().map(|row| row as usize) {
        if different.last() != Some(&ids[row]) {
            different.push(ids[row]);
        }
        positions[row] = different.len() as u32 - 1;
    }
    (different.into(), positions)
}

/// The row numbers in the order of their ids. Equal ids keep their order.
pub(crate) fn sorted_rows(ids: &[Id]) -> Vec<u32> {
    if ids.is_sorted() {
        return (0..ids.len() as u32).collect();
    }
    let (least, most) = ids.iter().fold((u64::MAX, 0), |(least, most), id| (least.min(id.0), most.max(id.0)));
    let bits = 64 - (most - least).leading_zeros();
    if bits > 32 {
        let mut pairs: Vec<(Id, u32)> = ids.iter().copied().zip(0..).collect();
        pairs.sort_unstable();
        return pairs.into_iter().map(|(_, row)| row).collect();
    }
    // Ids of one kind are dense, so a key and its row number nearly always fit in one word.
    let mut words: Vec<u64> = ids.iter().zip(0u64..).map(|(id, row)| (id.0 - least) << 32 | row).collect();
    if words.len() < RADIX_ROWS_MIN {
        words.sort_unstable();
    } else {
        radix_sort(&mut words, bits);
    }
    words.into_iter().map(|word| word as u32).collect()
}

/// Sorts by the `bits` bits above the low 32.
fn radix_sort(words: &mut Vec<u64>, bits: u32) {
    let passes = bits.div_ceil(DIGIT_BITS_MAX);
    let digit_bits = bits.div_ceil(passes);
    let mut other = vec![0; words.len()];
    for pass in 0..passes {
        let digit = |word: u64| (word >> (32 + pass * digit_bits)) as usize & ((1 << digit_bits) - 1);
        let mut starts = vec![0u32; 1 << digit_bits];
        words.iter().for_each(|&word| starts[digit(word)] += 1);
        starts.iter_mut().fold(0, |total, start| total + std::mem::replace(start, total));
        for &word in words.iter() {
            let start = &mut starts[digit(word)];
            other[*start as usize] = word;
            *start += 1;
        }
        std::mem::swap(words, &mut other);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_is_a_stable_sort(values in proptest::collection::vec(any::<u64>(), 0..700), shift in 0..64u32) {
            let ids: Vec<Id> = values.iter().map(|value| Id(value >> shift)).collect();
            let mut expected: Vec<u32> = (0..ids.len() as u32).collect();
            expected.sort_by_key(|&row| ids[row as usize]);
            assert_eq!(sorted_rows(&ids), expected);
        }

        #[test]
        fn each_row_finds_its_id_among_the_distinct_ones(values in proptest::collection::vec(any::<u64>(), 0..700), shift in 0..64u32) {
            let ids: Vec<Id> = values.iter().map(|value| Id(value >> shift | 1 << 60)).collect();
            let (different, positions) = distinct(&ids);
            assert!(different.iter().eq(std::collections::BTreeSet::from_iter(&ids)));
            assert!(positions.iter().map(|&position| &different[position as usize]).eq(&ids));
        }
    }
}
