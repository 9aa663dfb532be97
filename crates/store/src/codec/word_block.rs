//! Some sorted words, each with the rising numbers of the literals that have it.
//!
//! ```text
//! segment   ( shared:4 | rest-1:4   rest of the word   first·2 + has more   [ length   gap gap ... ] ) ...
//! ```
//!
//! A word shares its start with the one before it. Most words are in one literal only, and then have no length and no gaps.

use hexad_model::Result;

use super::{Block, Reader, put_varint};

/// The first 16 bytes of a word, padded with zeros, so that these numbers sort as the words do.
pub(crate) type WordKey = u128;
const KEY_BYTES: usize = size_of::<WordKey>();
/// A block is read from its start, so it is short.
const BLOCK_BYTES: usize = 4 << 10;

/// It folds the case of ASCII, and fills the bytes after the word with `padding`.
#[inline]
pub(crate) fn word_key(word: &[u8], padding: u8) -> WordKey {
    let (mut bytes, len) = ([padding; KEY_BYTES], word.len().min(KEY_BYTES));
    bytes[..len].copy_from_slice(&word[..len]);
    bytes.make_ascii_lowercase();
    WordKey::from_be_bytes(bytes)
}

pub(crate) struct WordBlock {
    pub segment: u32,
    bytes: Box<[u8]>,
    start: usize,
}

impl Block for WordBlock {
    type Shared = ();

    fn decode(bytes: Vec<u8>) -> Result<Self> {
        let reader = &mut Reader { bytes: &bytes, offset: 0 };
        let segment = reader.at_most(u32::MAX as usize)? as u32;
        Ok(Self { segment, start: reader.offset, bytes: bytes.into() })
    }

    fn decode_shared(_: &[u8]) -> Result<()> {
        Ok(())
    }
}

impl WordBlock {
    /// Calls `visit` with each number of each word from `low` to `high`. If the next block may have more of those, it returns
    /// its last word and number.
    #[inline]
    pub fn read(
        &self,
        [low, high]: [WordKey; 2],
        mut visit: impl FnMut(u64) -> Result<()>,
    ) -> Result<Option<(WordKey, u64)>> {
        let (mut reader, mut word, mut number) = (Reader { bytes: &self.bytes, offset: self.start }, 0, 0);
        while reader.offset < self.bytes.len() {
            let lengths = usize::from(self.bytes[reader.skip(1)? as usize]);
            let (shared, rest) = (lengths >> 4, (lengths & 15) + 1);
            let rest = &self.bytes[reader.skip(rest)? as usize..reader.offset];
            let rest = rest.iter().fold(0, |key, &byte| key << 8 | WordKey::from(byte))
                << (8 * (KEY_BYTES - rest.len()));
            word = word & !(WordKey::MAX >> (8 * shared)) | rest >> (8 * shared);
            if word > high {
                return Ok(None);
            }
            let head = reader.varint()?;
            let gaps_bytes = if head & 1 == 1 { reader.at_most(self.bytes.len())? } else { 0 };
            let gaps = &self.bytes[reader.skip(gaps_bytes)? as usize..reader.offset];
            if word >= low {
                let mut gaps = Reader { bytes: gaps, offset: 0 };
                number = head >> 1;
                visit(number)?;
                while gaps.offset < gaps_bytes {
                    number = number.wrapping_add(gaps.varint()?);
                    visit(number)?;
                }
            }
        }
        Ok(Some((word, number)))
    }
}

/// Fills one block at a time.
#[derive(Default)]
pub(crate) struct WordEncoder {
    pub bytes: Vec<u8>,
    /// Its last word and number, and how many numbers it has.
    pub last: (WordKey, u32),
    pub count: usize,
    gaps: Vec<u8>,
}

impl WordEncoder {
    pub fn start(&mut self, segment: u32) {
        self.bytes.clear();
        put_varint(&mut self.bytes, segment.into());
        (self.last, self.count) = ((0, 0), 0);
    }

    pub fn is_full(&self) -> bool {
        self.bytes.len() >= BLOCK_BYTES
    }

    /// Adds a later word than any so far, with as many of its `numbers` as fit. Returns the rest.
    pub fn push<'a>(&mut self, word: WordKey, numbers: &'a [u32]) -> &'a [u32] {
        let shared = (((word ^ self.last.0).leading_zeros() / 8) as usize).min(KEY_BYTES - 1);
        let len = (KEY_BYTES - (word.trailing_zeros() / 8) as usize).max(shared + 1);
        self.bytes.push((shared << 4 | (len - shared - 1)) as u8);
        self.bytes.extend(&word.to_be_bytes()[shared..len]);
        self.gaps.clear();
        let mut taken = 1;
        while taken < numbers.len() && self.bytes.len() + self.gaps.len() < BLOCK_BYTES {
            put_varint(&mut self.gaps, (numbers[taken] - numbers[taken - 1]).into());
            taken += 1;
        }
        put_varint(&mut self.bytes, u64::from(numbers[0]) << 1 | u64::from(taken > 1));
        if taken > 1 {
            put_varint(&mut self.bytes, self.gaps.len() as u64);
            self.bytes.extend(&self.gaps);
        }
        (self.last, self.count) = ((word, numbers[taken - 1]), self.count + taken);
        &numbers[taken..]
    }
}
