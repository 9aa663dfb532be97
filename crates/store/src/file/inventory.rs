//! What a dictionary run holds, without the text: its ids, and a digest of what they stand for.
//!
//! The manifest has a copy of each run's inventory. So if a run is lost whole, a recovery knows which terms to look for
//! elsewhere, and can prove that it has found them all. The ids alone would not tell, since a bulk load reserves its ids
//! long before it brings their terms, or never does.
//!
//! Ids come from counters, so those of one bucket and kind are usually one range, which takes a few bytes. But each aborted
//! load can leave a gap for good, and inventories stay in memory. So if there are many gaps, the oldest are not listed, and
//! the run gets an exact [list](crate::id_list) on the disk. If that is lost too, a recovery has to guess, and refuses if no guess gives the digest.

use std::ops::RangeInclusive;
use std::sync::Arc;

use hexad_model::{Id, Result};
use hexad_runtime::File;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::{BUCKET_BITS, Extent, corrupt, id_of_hash_entry};
use crate::entry::Key;

/// The most ranges that are listed for one bucket and kind.
const RANGES_MAX: usize = 32;
/// What the gaps of a run may take, and a byte more for every [`TERMS_PER_GAP_BYTE`].
const GAP_BYTES: usize = 32 << 10;
const TERMS_PER_GAP_BYTE: usize = 16;
/// More than the longest numbers in the most ranges take.
const PAGE_BYTES_MAX: u32 = 8 << 20;
/// The low bits of a term key. The others are its bucket and kind.
const COUNTER_BITS: u32 = Id::PAYLOAD_BITS - BUCKET_BITS;

/// Two runs have the same inventory if they answer every look-up alike, however they were written.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Inventory {
    /// Numbers in [`EliasBits`]. For each bucket and kind: the step to it, the number of its ranges, and the steps to the ends of each.
    ranges: Arc<[u8]>,
    /// Covers each id with its text, and the order of ids that may have the same text, since the first of those counts.
    #[serde(with = "postcard::fixint::le")]
    digest: u64,
}

impl Inventory {
    /// It is a page of its own, since damage to the root costs the whole run.
    pub fn read(file: &File, page: Extent) -> Result<Self> {
        let malformed = || corrupt(file.path(), "its inventory is malformed");
        if page.len > PAGE_BYTES_MAX {
            return Err(malformed());
        }
        postcard::from_bytes(&page.read(file)?).map_err(|_| malformed())
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("plain data serialises")
    }

    /// The run's term keys, in order. The first range of a bucket and kind may span gaps.
    pub fn ranges(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        decode_ranges(&self.ranges)
    }

    pub fn size_bytes(&self) -> usize {
        self.ranges.len()
    }
}

/// Takes the entries of a run's two tables, each in its order.
pub(crate) struct InventoryBuilder {
    ranges: RangeEncoder,
    term_count: usize,
    /// For each kind, the last entry of the table of ids by hash.
    last_hashes: [Option<Key>; 4],
    digest: u64,
}

impl InventoryBuilder {
    pub fn new() -> Self {
        Self { ranges: RangeEncoder::new(RANGES_MAX), term_count: 0, last_hashes: [None; 4], digest: 0 }
    }

    pub fn add_term(&mut self, key: u64, term: &str) {
        self.digest = self.digest.wrapping_add(XxHash3_64::oneshot_with_seed(key, term.as_bytes()));
        self.ranges.push(key..=key);
        self.term_count += 1;
    }

    pub fn add_hash(&mut self, entry: Key) {
        let id = id_of_hash_entry(&entry);
        let previous = self.last_hashes[id.tag() as usize].replace(entry);
        if let Some(previous) = previous.filter(|previous| previous[0] == entry[0]) {
            let pair = XxHash3_64::oneshot_with_seed(!id.0, &previous[2].to_le_bytes());
            self.digest = self.digest.wrapping_add(pair);
        }
    }

    pub fn finish(self) -> Inventory {
        let joined = |encoded: &[u8], ranges_max| {
            let mut encoder = RangeEncoder::new(ranges_max);
            decode_ranges(encoded).for_each(|range| encoder.push(range));
            encoder.finish()
        };
        let (mut encoded, mut ranges_max) = (self.ranges.finish(), RANGES_MAX);
        if encoded.len() > GAP_BYTES {
            let bytes_max = joined(&encoded, 1).len() + GAP_BYTES + self.term_count / TERMS_PER_GAP_BYTE;
            while encoded.len() > bytes_max {
                ranges_max = ranges_max * 3 / 4;
                encoded = joined(&encoded, ranges_max);
            }
        }
        Inventory { ranges: encoded.into(), digest: self.digest }
    }
}

/// Encodes rising ranges of term keys. It joins the first ones of a bucket and kind if there are more than `ranges_max`.
struct RangeEncoder {
    bits: EliasBits,
    ranges_max: usize,
    /// The bucket and kind of the last range in `bits`.
    counter_name: u64,
    /// The first and last keys of the ranges of the current bucket and kind.
    open: Vec<[u64; 2]>,
}

impl RangeEncoder {
    fn new(ranges_max: usize) -> Self {
        Self { bits: EliasBits::default(), ranges_max, counter_name: 0, open: Vec::new() }
    }

    fn push(&mut self, range: RangeInclusive<u64>) {
        let (first, last) = range.into_inner();
        if self.open.last().is_some_and(|[_, end]| end >> COUNTER_BITS != first >> COUNTER_BITS) {
            self.encode_open_ranges();
        }
        match self.open.last_mut() {
            Some([_, end]) if *end + 1 == first => *end = last,
            _ => self.open.push([first, last]),
        }
        if self.open.len() > self.ranges_max {
            self.open[0][1] = self.open.remove(1)[1];
        }
    }

    fn encode_open_ranges(&mut self) {
        let Some(&[first, _]) = self.open.first() else { return };
        let previous_name = std::mem::replace(&mut self.counter_name, first >> COUNTER_BITS);
        self.bits.push(self.counter_name - previous_name);
        self.bits.push(self.open.len() as u64 - 1);
        let mut previous = self.counter_name << COUNTER_BITS;
        for end in self.open.drain(..).flatten() {
            self.bits.push(end - std::mem::replace(&mut previous, end));
        }
    }

    fn finish(mut self) -> Vec<u8> {
        self.encode_open_ranges();
        self.bits.bytes
    }
}

/// It ends early if the bytes are malformed.
fn decode_ranges(encoded: &[u8]) -> impl Iterator<Item = RangeInclusive<u64>> {
    let mut numbers = EliasBits::numbers(encoded);
    let (mut counter_name, mut ranges_left, mut last) = (0u64, 0, 0u64);
    std::iter::from_fn(move || {
        if ranges_left == 0 {
            (counter_name, ranges_left) = (counter_name.checked_add(numbers.next()?)?, numbers.next()? + 1);
            last = counter_name << COUNTER_BITS;
        }
        let first = last.checked_add(numbers.next()?)?;
        (last, ranges_left) = (first.checked_add(numbers.next()?)?, ranges_left - 1);
        Some(first..=last)
    })
}

/// Numbers in Elias's delta code, in which the short ranges of small loads take a few bits each.
#[derive(Default)]
struct EliasBits {
    bytes: Vec<u8>,
    bit_count: usize,
}

impl EliasBits {
    fn push(&mut self, number: u64) {
        let width = (number + 1).ilog2();
        let width_of_width = (width + 1).ilog2();
        self.push_low_bits(u64::from(width + 1), 2 * width_of_width + 1);
        self.push_low_bits(number + 1, width);
    }

    fn push_low_bits(&mut self, value: u64, count: u32) {
        self.bytes.resize((self.bit_count + count as usize).div_ceil(8), 0);
        for bit in (0..count).rev() {
            self.bytes[self.bit_count / 8] |= ((value >> bit & 1) as u8) << (self.bit_count % 8);
            self.bit_count += 1;
        }
    }

    /// The zeros that fill the last byte make no number.
    fn numbers(bytes: &[u8]) -> impl Iterator<Item = u64> {
        let mut bits = bytes.iter().flat_map(|byte| (0..8).map(move |bit| u64::from(byte >> bit & 1)));
        std::iter::from_fn(move || {
            let width_of_width = bits.position(|bit| bit == 1)? as u64;
            let mut after_a_one =
                |count: u64| (0..count).try_fold(1u64, |value, _| Some(value.checked_mul(2)? | bits.next()?));
            let width = after_a_one(width_of_width)? - 1;
            Some(after_a_one(width)? - 1)
        })
    }
}
