//! A column of 64-bit integers, bit-packed, with random access.
//!
//! Every value is a code of the same width. There are two ways to read a code:
//!
//! ```text
//! line:      value[i] = base + slope * i + code            (slope 0 is plain frame of reference)
//! clusters:  value[i] = bases[high bits of code] + low bits of code
//! ```
//!
//! A line suits sorted columns. It also says roughly where a value must be, which shortens a search.
//! Clusters suit columns that mix IRIs, literals and inline numbers, whose ids are close within a tag and
//! 2^60 apart between tags. With no low bits they are a dictionary, which suits predicates. The encoder
//! prices each way and takes the smallest. A constant column takes no bits at all.
//!
//! A column may also have [frequent values](super::frequent). Its line or clusters then hold only the others.

use std::hint::select_unpredictable;
use std::num::NonZero;
use std::ops::Range;

use hexad_model::{Id, Result};
use hexad_runtime::{CACHE_LINE_BYTES, prefetch};

use super::frequent::{self, Frequent};
use super::{Reader, malformed};

pub(super) const SLOPE_FRACTION_BITS: u32 = 16;
/// Keeps `slope * index` within 64 bits.
pub(super) const SLOPED_SPAN_MAX: u64 = 1 << 44;
pub(super) const CLUSTERS_MAX: usize = 256;

#[derive(Debug, Clone, Copy)]
pub(super) struct Column {
    /// The line's base, or the offset of the clusters' bases.
    base: u64,
    slope: u64,
    codes_offset: u32,
    bits: u8,
    /// Less than `bits` exactly when there are clusters.
    low_bits: u8,
    /// Where the frequent values are, if there are any.
    frequent_offset: Option<NonZero<u16>>,
}

#[inline(always)]
pub(super) fn word(bytes: &[u8], offset: usize) -> u64 {
    bytes.get(offset..offset + 8).and_then(|word| word.try_into().ok()).map_or(0, u64::from_le_bytes)
}

#[inline(always)]
fn mask(bits: u8) -> u64 {
    u64::MAX.checked_shr(64 - u32::from(bits)).unwrap_or(0)
}

/// Appends `value` `count` times. Most counts are small, and a loop that mostly runs once is never mispredicted.
#[inline(always)]
pub(crate) fn repeat<T: Copy>(out: &mut Vec<T>, value: T, count: usize) {
    let end = out.len() + count;
    while out.len() < end {
        out.extend([value; 16]);
    }
    out.truncate(end);
}

impl Column {
    /// Reads a column's header and steps over its `len` codes.
    pub fn decode(reader: &mut Reader<'_>, mut len: usize) -> Result<Self> {
        let (mut bits, mut frequent_offset) = (reader.at_most(frequent::MARKER)?, 0);
        if bits == frequent::MARKER {
            (frequent_offset, len) = Frequent::skip(reader, len)?;
            bits = reader.at_most(64)?;
        }
        let low_bits = reader.at_most(bits)?;
        let (base, slope) = if low_bits < bits {
            let clusters = reader.at_most(CLUSTERS_MAX)?;
            if bits - low_bits > CLUSTERS_MAX.ilog2() as usize {
                return Err(malformed());
            }
            (reader.skip(clusters * 8)?.into(), 0)
        } else {
            (reader.varint()?, reader.varint()?)
        };
        let codes_offset = reader.skip((len * bits).div_ceil(8))?;
        let frequent_offset = NonZero::new(frequent_offset);
        Ok(Self { base, slope, codes_offset, bits: bits as u8, low_bits: low_bits as u8, frequent_offset })
    }

    #[inline(always)]
    pub fn constant(&self) -> Option<u64> {
        (self.bits == 0 && self.slope == 0 && self.frequent_offset.is_none()).then_some(self.base)
    }

    #[inline(always)]
    fn has_clusters(&self) -> bool {
        self.low_bits < self.bits
    }

    #[inline(always)]
    pub fn get(&self, bytes: &[u8], index: usize) -> u64 {
        match self.frequent_offset {
            None => self.get_coded(bytes, index),
            Some(offset) => self.get_mixed(bytes, offset, index),
        }
    }

    #[inline(never)]
    fn get_mixed(&self, bytes: &[u8], offset: NonZero<u16>, index: usize) -> u64 {
        let frequent = Frequent::at(bytes, offset.get().into());
        let rank = frequent.rank(index);
        if frequent.contains(index) { frequent.value(rank) } else { self.get_coded(bytes, index - rank) }
    }

    #[inline(never)]
    fn extend_mixed(&self, bytes: &[u8], offset: NonZero<u16>, range: Range<usize>, out: &mut Vec<Id>) {
        let frequent = Frequent::at(bytes, offset.get().into());
        let mut rank = frequent.rank(range.start);
        out.extend(range.map(|index| {
            let is_frequent = frequent.contains(index);
            let value =
                select_unpredictable(is_frequent, frequent.value(rank), self.get_coded(bytes, index - rank));
            rank += usize::from(is_frequent);
            Id(value)
        }));
    }

    /// The value at `index` among those of the line or the clusters.
    #[inline(always)]
    fn get_coded(&self, bytes: &[u8], index: usize) -> u64 {
        match self.bits {
            0 => self.line(index),
            _ if self.has_clusters() => self.in_cluster(bytes, index),
            _ => self.on_line(bytes, index),
        }
    }

    #[inline(always)]
    fn line(&self, index: usize) -> u64 {
        self.base.wrapping_add(self.slope.wrapping_mul(index as u64) >> SLOPE_FRACTION_BITS)
    }

    #[inline(always)]
    fn code(&self, bytes: &[u8], index: usize) -> u64 {
        let bit = index * usize::from(self.bits);
        (word(bytes, self.codes_offset as usize + bit / 8) >> (bit % 8)) & mask(self.bits)
    }

    #[inline(always)]
    fn on_line(&self, bytes: &[u8], index: usize) -> u64 {
        self.line(index).wrapping_add(self.code(bytes, index))
    }

    #[inline(always)]
    fn in_cluster(&self, bytes: &[u8], index: usize) -> u64 {
        self.cluster_value(bytes, self.code(bytes, index))
    }

    #[inline(always)]
    fn cluster_value(&self, bytes: &[u8], code: u64) -> u64 {
        let base = word(bytes, self.base as usize + (code >> self.low_bits) as usize * 8);
        base.wrapping_add(code & mask(self.low_bits))
    }

    /// Appends the values of `range`.
    #[inline(always)]
    pub fn extend(self, bytes: &[u8], range: Range<usize>, out: &mut Vec<Id>) {
        if let Some(value) = self.constant() {
            return repeat(out, Id(value), range.len());
        }
        if let Some(offset) = self.frequent_offset {
            return self.extend_mixed(bytes, offset, range, out);
        }
        let (bits, mask) = (usize::from(self.bits), mask(self.bits));
        let start = self.codes_offset as usize;
        // One check for the whole range. It can fail only at the very end of a block.
        let Some(codes) = bytes.get(start..start + range.end * bits / 8 + 8) else {
            return range.for_each(|index| out.push(Id(self.get_coded(bytes, index))));
        };
        let code = move |index: usize| {
            let bit = index * bits;
            // SAFETY: `index` is below `range.end`, so the eight bytes from `bit / 8` on are within `codes`.
            let word = unsafe { codes.as_ptr().add(bit / 8).cast::<u64>().read_unaligned() };
            (u64::from_le(word) >> (bit % 8)) & mask
        };
        if self.has_clusters() {
            out.extend(range.map(move |index| Id(self.cluster_value(bytes, code(index)))));
        } else if self.slope == 0 {
            out.extend(range.map(move |index| Id(self.base.wrapping_add(code(index)))));
        } else {
            out.extend(range.map(move |index| Id(self.line(index).wrapping_add(code(index)))));
        }
    }

    /// Asks for the first few cache lines of `range`.
    #[inline(always)]
    pub fn prefetch(&self, bytes: &[u8], range: Range<usize>) {
        if self.bits == 0 {
            return;
        }
        let [start, len] = [range.start, range.len()].map(|count| count * usize::from(self.bits) / 8);
        let codes = bytes.as_ptr().wrapping_add(self.codes_offset as usize + start);
        prefetch(codes, len.min(24 * CACHE_LINE_BYTES) + 8);
        if self.has_clusters() {
            prefetch(bytes.as_ptr().wrapping_add(self.base as usize), 1);
        }
    }

    /// The first index in the sorted `range` whose value is at least `target`, and whether it is equal.
    #[inline]
    pub fn lower_bound(&self, bytes: &[u8], range: Range<usize>, target: u64) -> (usize, bool) {
        if range.is_empty() {
            return (range.start, false);
        }
        // Most blocks have one predicate, and need no search for it.
        let [(index, value)] = match range.len() {
            1 => [(range.start, self.get(bytes, range.start))],
            _ => self.search(bytes, range).run([target]),
        };
        (index + usize::from(value < target), value == target)
    }

    /// Prepares to search `range`, which is sorted and not empty.
    #[inline(always)]
    pub fn search(self, bytes: &[u8], range: Range<usize>) -> Search<'_> {
        // A base that wrapped below zero would upset the arithmetic.
        let is_sloped =
            self.slope > 0 && self.frequent_offset.is_none() && self.base <= u64::MAX - SLOPED_SPAN_MAX;
        let per_height =
            if is_sloped { f64::from(1 << SLOPE_FRACTION_BITS) / self.slope as i64 as f64 } else { 0.0 };
        // Two more for the rounding at either end, which also covers that of the floats.
        let spread = ((mask(self.bits) as i64 as f64 * per_height) as usize).saturating_add(3);
        let window_len = if is_sloped { spread.min(range.len()) } else { range.len() };
        Search { column: self, bytes, range, per_height, window_len }
    }
}

/// Binary search within the window that the line leaves for a value.
///
/// Every window has the same length and no step branches, so several searches run in step. One alone would
/// spend most of its time waiting for each read before it could start the next.
pub(super) struct Search<'a> {
    column: Column,
    bytes: &'a [u8],
    range: Range<usize>,
    per_height: f64,
    window_len: usize,
}

impl Search<'_> {
    #[inline(always)]
    pub fn window(&self, target: u64) -> Range<usize> {
        let height = target.saturating_sub(self.column.base).saturating_sub(mask(self.column.bits));
        let index = (height.min(2 * SLOPED_SPAN_MAX) as i64 as f64 * self.per_height) as u32 as usize;
        let start = index.max(self.range.start).min(self.range.end - self.window_len);
        start..start + self.window_len
    }

    /// For each target, the index and the value of the first that is not less; or of the last, if all are.
    #[inline(always)]
    pub fn run<const N: usize>(&self, targets: [u64; N]) -> [(usize, u64); N] {
        let (column, bytes) = (self.column, self.bytes);
        if let Some(offset) = column.frequent_offset {
            self.run_on(targets, |index| column.get_mixed(bytes, offset, index))
        } else if column.has_clusters() {
            self.run_on(targets, |index| column.in_cluster(bytes, index))
        } else {
            self.run_on(targets, |index| column.on_line(bytes, index))
        }
    }

    #[inline(always)]
    fn run_on<const N: usize>(&self, targets: [u64; N], get: impl Fn(usize) -> u64) -> [(usize, u64); N] {
        let mut found = [(0, 0); N];
        for lane in 0..N {
            found[lane].0 = self.window(targets[lane]).start;
        }
        let mut len = self.window_len;
        while len > 1 {
            let half = len / 2;
            for lane in 0..N {
                let low = found[lane].0;
                found[lane].0 = select_unpredictable(get(low + half - 1) < targets[lane], low + half, low);
            }
            len -= half;
        }
        for (index, value) in &mut found {
            *value = get(*index);
        }
        found
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::codec::column_encoder::ColumnEncoder;
    use crate::codec::frequent::FrequentEncoder;

    fn round_trip(values: &[u64]) -> (Column, Vec<u8>) {
        let mut bytes = Vec::new();
        ColumnEncoder::default().encode(FrequentEncoder::default().encode(values, &mut bytes), &mut bytes);
        bytes.extend(crate::codec::PADDING);
        (Column::decode(&mut Reader { bytes: &bytes, offset: 0 }, values.len()).unwrap(), bytes)
    }

    /// Up to six clusters of one width, anywhere, including both ends of the range. Half of the values are frequent.
    fn columns() -> impl Strategy<Value = Vec<u64>> {
        let base = prop_oneof![Just(0), Just(u64::MAX - 40), Just((1 << 63) - 9), any::<u64>()];
        let codes = prop::collection::vec((any::<usize>(), prop_oneof![any::<u64>(), 0..3u64]), 1..300);
        (prop::collection::vec(base, 1..6), 0..=64u8, codes).prop_map(|(bases, bits, codes)| {
            codes.iter().map(|(at, code)| bases[at % bases.len()].saturating_add(code & mask(bits))).collect()
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2000))]

        #[test]
        fn values_read_back(values in columns()) {
            let (column, bytes) = round_trip(&values);
            let (mut tail, start) = (Vec::new(), values.len() / 3);
            column.extend(&bytes, start..values.len(), &mut tail);
            prop_assert!(tail.iter().map(|id| &id.0).eq(&values[start..]));
            prop_assert_eq!((0..values.len()).map(|i| column.get(&bytes, i)).collect::<Vec<_>>(), values);
        }

        #[test]
        fn search_agrees_with_a_slice(mut values in columns(), cut in any::<(usize, usize)>()) {
            values.sort_unstable();
            let (column, bytes) = round_trip(&values);
            let start = cut.0 % values.len();
            let end = values.len() - cut.1 % (values.len() - start + 1);
            let near = values.iter().flat_map(|v| [v.wrapping_sub(1), *v, v.wrapping_add(1)]);
            for target in near.chain([0, u64::MAX]) {
                let expected = start + values[start..end].partition_point(|value| *value < target);
                prop_assert_eq!(column.lower_bound(&bytes, start..end, target).0, expected);
            }
        }
    }

    #[test]
    fn each_shape_takes_the_bits_that_it_needs() {
        let bits = |value: fn(u64) -> u64| round_trip(&(0..1000).map(value).collect::<Vec<_>>()).0.bits;
        assert_eq!(bits(|_| 7 << 60), 0);
        assert_eq!(bits(|i| (1 << 60) + 5 * i), 0);
        assert_eq!(bits(|i| (i % 4) << 60 | (i * 7919 % 1024)), 12);
        assert_eq!(bits(|i| (i % 8).wrapping_mul(0x9E37_79B9_7F4A_7C15)), 3);
    }

    #[test]
    fn frequent_values_do_not_pay_for_the_width_of_rare_ones() {
        let value = |i: u64| if i.is_multiple_of(2) { i % 8 * 1_000_003 } else { i * 7_919_113 % (1 << 24) };
        let (_, bytes) = round_trip(&(0..1000).map(value).collect::<Vec<_>>());
        assert!(bytes.len() < 1000 * 15 / 8, "{} bytes", bytes.len());
    }
}
