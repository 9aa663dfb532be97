//! A segment: the inverted index of as many neighbouring strings as fit in memory at once.
//!
//! Segments are never merged. A word file is so written in one pass within any budget, and a search makes one seek in each.

use std::io::Write;

use foldhash::fast::RandomState;
use hashbrown::HashMap;
use hexad_model::Result;
use hexad_text::Words;
use serde::{Deserialize, Serialize};

use crate::codec::{WordEncoder, WordKey, word_key};
use crate::entry::Key;
use crate::file::{INDEX_PAGE_BLOCKS_MAX, Output, Rank, TableWriter};

/// Strings that are too long to be cut into words within the memory are listed under this, and are always candidates.
pub(super) const UNCUT: WordKey = 0;
/// A search holds a bit for each number, twice.
const NUMBERS_MAX: u32 = 1 << 21;
/// After a wider gap in the term keys, a new stretch begins.
const GAP_MAX: u64 = 256;
/// While it is built: an entry in a table that has just doubled, beside the old table or the sorted list.
const WORD_BYTES: usize = 112;
/// While it is built: a word's place in a string, as it came and once it is sorted.
const POSTING_BYTES: usize = 12;
const WAITING_WORDS_MAX: usize = 256;
const STRETCH_BYTES: usize = 2 * size_of::<(u64, u32)>();
/// A text has a new word for this many bytes at most, since there are few shorter ones.
const BYTES_PER_NEW_WORD: usize = 4;

/// How a segment numbers its strings. Counters are dense, so small numbers can stand for term keys without any look-up.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Segment {
    /// The first term key and the first number of each stretch in which the two rise together.
    stretches: Vec<(u64, u32)>,
    /// One more than its last number.
    pub numbers: u32,
    pub last_key: u64,
    pub has_uncut: bool,
}

impl Segment {
    #[inline]
    pub fn key_of(&self, number: u32) -> u64 {
        let (key, first) = self.stretches[self.stretches.partition_point(|(_, first)| *first <= number) - 1];
        key + u64::from(number - first)
    }

    pub fn size_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.stretches[..])
    }

    fn add(&mut self, key: u64) -> u32 {
        if self.numbers == 0 || key - self.last_key > GAP_MAX {
            self.stretches.push((key, self.numbers));
            self.numbers += 1;
        } else {
            self.numbers += (key - self.last_key) as u32;
        }
        self.last_key = key;
        self.numbers - 1
    }
}

/// How the directory knows a block: by its last segment, word and number. No two have the same.
pub(super) fn block_key(segment: u32, word: WordKey, number: u32) -> Key {
    [
        u64::from(segment) << 32 | (word >> 96) as u64,
        (word >> 32) as u64,
        (word as u64) << 32 | u64::from(number),
    ]
}

struct Seen {
    /// In the order of first appearance.
    index: u32,
    count: u32,
    last_number: u32,
}

pub(super) struct SegmentBuilder {
    segment: Segment,
    /// Seeded at random, since writers choose the words.
    words: HashMap<WordKey, Seen, RandomState>,
    /// A word's index and a string's number.
    postings: Vec<(u32, u32)>,
    /// Words that are in neither yet, each with its string's number.
    waiting: Vec<(WordKey, u32)>,
    cutter: Words,
    bytes_max: usize,
}

impl SegmentBuilder {
    pub fn new(bytes_max: usize) -> Self {
        let (segment, words, waiting, cutter) = Default::default();
        Self {
            segment,
            words,
            postings: Vec::with_capacity(bytes_max / POSTING_BYTES),
            waiting,
            cutter,
            bytes_max,
        }
    }

    /// False if it has no room. It always takes the first.
    pub fn try_add(&mut self, key: u64, text: &str) -> bool {
        let held_bytes = self.words.len() * WORD_BYTES
            + self.postings.len() * POSTING_BYTES
            + self.segment.stretches.len() * STRETCH_BYTES;
        let worst_bytes = text.len() / BYTES_PER_NEW_WORD * (WORD_BYTES + POSTING_BYTES);
        let is_cut = worst_bytes <= self.bytes_max;
        let is_full = held_bytes + if is_cut { worst_bytes } else { 0 } > self.bytes_max;
        if is_full || self.segment.numbers >= NUMBERS_MAX {
            return false;
        }
        let number = self.segment.add(key);
        if is_cut {
            self.cutter.for_each(text, |word| self.waiting.push((word_key(word, 0), number)));
        } else {
            self.segment.has_uncut = true;
            self.waiting.push((UNCUT, number));
        }
        if self.waiting.len() >= WAITING_WORDS_MAX {
            self.count_waiting();
        }
        true
    }

    /// The table is far larger than the processor's caches. A loop that does nothing but look words up waits for many at once.
    fn count_waiting(&mut self) {
        for (word, number) in self.waiting.drain(..) {
            let index = self.words.len() as u32;
            let seen = self.words.entry(word).or_insert(Seen { index, count: 0, last_number: u32::MAX });
            if seen.last_number != number {
                (seen.last_number, seen.count) = (number, seen.count + 1);
                self.postings.push((seen.index, number));
            }
        }
    }

    /// Writes its blocks as those of the segment at `position`. `None` if it has no string.
    pub fn finish(
        mut self,
        position: u32,
        table: &mut TableWriter,
        output: &mut Output<impl Write>,
    ) -> Result<Option<Segment>> {
        self.count_waiting();
        let mut words =
            Vec::from_iter(self.words.into_iter().map(|(word, seen)| (word, seen.index, seen.count)));
        words.sort_unstable_by_key(|(word, ..)| *word);
        // A counting sort, which keeps each word's numbers in order.
        let (mut places, mut numbers) = (vec![0; words.len()], vec![0; self.postings.len()]);
        words.iter().fold(0, |start, &(_, index, count)| {
            places[index as usize] = start;
            start + count
        });
        for (index, number) in self.postings {
            numbers[places[index as usize] as usize] = number;
            places[index as usize] += 1;
        }

        let mut end_block = |encoder: &mut WordEncoder| {
            let (word, number) = encoder.last;
            let size = Rank { entries: encoder.count as u64, pairs: 0 };
            table.write_block(output, &encoder.bytes, block_key(position, word, number), size)?;
            encoder.start(position);
            if table.unlisted_blocks() == INDEX_PAGE_BLOCKS_MAX {
                table.end_index_page(output, &[])
            } else {
                Ok(())
            }
        };
        let (mut encoder, mut unwritten) = (WordEncoder::default(), &numbers[..]);
        encoder.start(position);
        for (word, _, count) in words {
            let mut own = unwritten.split_off(..count as usize).expect("every number was counted");
            while !own.is_empty() {
                own = encoder.push(word, own);
                if encoder.is_full() {
                    end_block(&mut encoder)?;
                }
            }
        }
        if encoder.count > 0 {
            end_block(&mut encoder)?;
        }
        Ok(Some(self.segment).filter(|segment| segment.numbers > 0))
    }
}
