//! Choosing the smallest way to write a [column](super::column), in a few passes over its values.

use super::column::{CLUSTERS_MAX, SLOPE_FRACTION_BITS, SLOPED_SPAN_MAX};
use super::put_varint;

/// A code and the bits before it in its first byte must fit a word. Wider ones are stored as whole words.
const PACKED_BITS_MAX: u32 = 56;
/// Clusters are chosen from about this many values. Sorting them all would be most of the encoder's time.
const SAMPLE_VALUES: usize = 96;

pub(super) fn width(span: u64) -> u32 {
    64 - span.leading_zeros()
}

#[derive(Clone, Copy)]
struct Line {
    base: u64,
    slope: u64,
    bits: u32,
}

impl Line {
    fn rise(slope: u64, index: usize) -> u64 {
        (slope * index as u64) >> SLOPE_FRACTION_BITS
    }

    /// The flat line, or for sorted values the one from the first to the last if that is closer.
    fn fit(values: &[u64]) -> Self {
        let is_sorted = values.is_sorted();
        let (min, max) = match values {
            [first, .., last] if is_sorted => (*first, *last),
            _ => values.iter().fold((u64::MAX, 0), |(min, max), &v| (min.min(v), max.max(v))),
        };
        let bits = if width(max - min) > PACKED_BITS_MAX { 64 } else { width(max - min) };
        let flat = Self { base: min, slope: 0, bits };
        if !is_sorted || min == max || max - min >= SLOPED_SPAN_MAX {
            return flat;
        }
        let slope = ((max - min) << SLOPE_FRACTION_BITS) / (values.len() as u64 - 1);
        let (below, above) = values.iter().enumerate().fold((0, 0), |(below, above), (index, value)| {
            let residual = (value - min) as i64 - Self::rise(slope, index) as i64;
            (residual.min(below), residual.max(above))
        });
        let sloped =
            Self { base: min.wrapping_add(below as u64), slope, bits: width((above - below) as u64) };
        if sloped.bits < flat.bits { sloped } else { flat }
    }
}

/// Holds the encoder's scratch space.
#[derive(Default)]
pub(super) struct ColumnEncoder {
    sample: Vec<u64>,
    /// The least and the greatest value of each cluster.
    clusters: Vec<(u64, u64)>,
    /// For each value, its cluster.
    memberships: Vec<u8>,
}

/// The size in bits of `len` values in clusters, if that can be written.
fn price(len: usize, low_bits: u32, clusters: usize) -> Option<usize> {
    let bits = low_bits + width(clusters as u64 - 1);
    ((2..=CLUSTERS_MAX).contains(&clusters) && bits <= PACKED_BITS_MAX)
        .then(|| len * bits as usize + clusters * 64)
}

impl ColumnEncoder {
    /// `values` is not empty.
    pub fn encode(&mut self, values: &[u64], out: &mut Vec<u8>) {
        let line = Line::fit(values);
        // Clusters read more slowly, so they must save a bit for each value.
        let bits_to_beat = values.len() * line.bits.saturating_sub(1) as usize;
        if line.bits > if line.slope == 0 { 2 } else { 12 }
            && let Some(shift) = self.guess_shift(values, bits_to_beat)
            && let Some(low_bits) = self.assign_clusters(values, shift, bits_to_beat)
        {
            let bits = low_bits + width(self.clusters.len() as u64 - 1);
            out.extend([bits as u8, low_bits as u8]);
            put_varint(out, self.clusters.len() as u64);
            out.extend(self.clusters.iter().flat_map(|(base, _)| base.to_le_bytes()));
            let code = |(value, &cluster): (&u64, &u8)| {
                u64::from(cluster) << low_bits | (value - self.clusters[usize::from(cluster)].0)
            };
            return pack(values.iter().zip(&self.memberships).map(code), bits, out);
        }
        out.extend([line.bits as u8; 2]);
        put_varint(out, line.base);
        put_varint(out, line.slope);
        let code = |(index, value): (usize, &u64)| {
            value.wrapping_sub(line.base).wrapping_sub(Line::rise(line.slope, index))
        };
        pack(values.iter().enumerate().map(code), line.bits, out);
    }

    /// Values that agree above some bit make a cluster. This finds the best bit for a sample of them.
    fn guess_shift(&mut self, values: &[u64], bits_to_beat: usize) -> Option<u32> {
        self.sample.clear();
        // An odd step, so that it does not fall in with a short period in the data.
        let step = (values.len() / SAMPLE_VALUES) | 1;
        self.sample.extend(values.iter().step_by(step));
        self.sample.sort_unstable();
        // Two neighbours are in different clusters when they differ above the shift, and a value is alone
        // when both of its neighbours do. So two histograms price every shift.
        let (mut splits_until, mut alone_until) = ([0; 65], [0; 65]);
        let mut before = 64;
        for pair in self.sample.windows(2) {
            let after = width(pair[0] ^ pair[1]) as usize;
            splits_until[after] += 1;
            alone_until[after.min(before)] += 1;
            before = after;
        }
        // Each cluster that the sample met only once stands for others that it missed (Good and Turing).
        let missed_per_alone = step - 1;
        let (mut clusters, mut alone) = (self.sample.len(), self.sample.len() - 1);
        let prices = (0..=PACKED_BITS_MAX).filter_map(|shift| {
            clusters -= splits_until[shift as usize];
            alone -= alone_until[shift as usize];
            Some((price(values.len(), shift, clusters + alone * missed_per_alone)?, shift))
        });
        // The sample may have missed the one value that makes the line so wide.
        let spread = width(self.sample[0] ^ self.sample[self.sample.len() - 1]);
        let outlier = price(values.len(), spread, 2).map(|bits| (bits, spread));
        prices.chain(outlier).min().filter(|(bits, _)| *bits < bits_to_beat).map(|(_, shift)| shift)
    }

    /// Returns the low bits of the clusters that `shift` makes, if they beat `bits_to_beat`. Coarser ones are
    /// tried if they are too many.
    fn assign_clusters(&mut self, values: &[u64], shift: u32, bits_to_beat: usize) -> Option<u32> {
        const SLOTS: usize = 4 * CLUSTERS_MAX;
        let mut slots = [u16::MAX; SLOTS];
        self.clusters.clear();
        self.memberships.clear();
        for &value in values {
            let mut slot =
                ((value >> shift).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (64 - SLOTS.ilog2())) as usize;
            while self
                .clusters
                .get(usize::from(slots[slot]))
                .is_some_and(|(min, _)| (min ^ value) >> shift != 0)
            {
                slot = (slot + 1) % SLOTS;
            }
            if let Some((min, max)) = self.clusters.get_mut(usize::from(slots[slot])) {
                (*min, *max) = (value.min(*min), value.max(*max));
            } else if self.clusters.len() < CLUSTERS_MAX {
                slots[slot] = self.clusters.len() as u16;
                self.clusters.push((value, value));
            } else {
                let coarser = Some(shift + 8).filter(|shift| *shift < 64)?;
                return self.assign_clusters(values, coarser, bits_to_beat);
            }
            self.memberships.push(slots[slot] as u8);
        }
        let low_bits = self.clusters.iter().map(|(min, max)| width(max - min)).max()?;
        (price(values.len(), low_bits, self.clusters.len())? < bits_to_beat).then_some(low_bits)
    }
}

pub(super) fn pack(codes: impl ExactSizeIterator<Item = u64>, bits: u32, out: &mut Vec<u8>) {
    if bits == 0 {
        return;
    }
    if bits == 64 {
        return out.extend(codes.flat_map(u64::to_le_bytes));
    }
    // Without a branch: write a whole word each time, and move on by the bytes that are complete.
    let (mut offset, end) = (out.len(), out.len() + (codes.len() * bits as usize).div_ceil(8));
    out.resize(end + 8, 0);
    let (bytes, mut pending, mut filled) = (out.as_mut_slice(), 0u64, 0);
    for code in codes {
        pending |= code << filled;
        filled += bits;
        bytes[offset..offset + 8].copy_from_slice(&pending.to_le_bytes());
        offset += filled as usize / 8;
        pending >>= filled / 8 * 8;
        filled %= 8;
    }
    out.truncate(end);
}
