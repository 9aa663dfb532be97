//! How blocks are laid out in bytes. Pure functions: no files, no cache.
//!
//! A block is never decompressed. It is searched and read in place, so the cache holds it at its size on
//! disk, and a seek touches a few cache lines of it.
//!
//! Checksums are what keep damaged bytes out (see [`crate::file`]). Decoders still take nothing on trust:
//! whatever the bytes, they return an error or nonsense, and never panic or loop.

mod column;
mod column_encoder;
mod frequent;
mod graph_column;
mod index_block;
mod term_block;
mod word_block;

use hexad_model::{Error, Id, Result};

pub(crate) use column::repeat;
pub(crate) use index_block::{BLOCK_ENTRIES_MAX, IndexBlock, IndexEncoder};
pub(crate) use term_block::{HEAD_BYTES, Symbols, TermBlock, TermEncoder, Text};
pub(crate) use word_block::{WordBlock, WordEncoder, WordKey, word_key};

use crate::entry::{Key, key_of};

/// A kind of block that a table can hold.
pub(crate) trait Block: Sized + Send + Sync + 'static {
    /// What the blocks of one index page have in common.
    type Shared: Send + Sync + 'static;

    fn decode(bytes: Vec<u8>) -> Result<Self>;
    fn decode_shared(bytes: &[u8]) -> Result<Self::Shared>;

    /// The block's first key, if the directory's record of its `last` tells that too.
    fn first_key(_last: &Key) -> Option<Key> {
        None
    }
}

/// A longer term or block is handled alone, so that nobody holds a group of them.
pub(crate) const LONG_BYTES: usize = 32 << 10;
/// Ends every block, so that any field can be read with one eight-byte load.
const PADDING: [u8; 7] = [0; 7];

fn malformed() -> Error {
    Error::Corrupt("a block is malformed".into())
}

fn put_varint(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

/// Walks through a block's header.
struct Reader<'a> {
    bytes: &'a [u8],
    offset: usize,
}

impl Reader<'_> {
    fn varint(&mut self) -> Result<u64> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = *self.bytes.get(self.offset).ok_or_else(malformed)?;
            self.offset += 1;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(malformed())
    }

    fn at_most(&mut self, max: usize) -> Result<usize> {
        let value = self.varint()?;
        if value > max as u64 { Err(malformed()) } else { Ok(value as usize) }
    }

    /// Steps over `len` bytes, and returns where they start.
    fn skip(&mut self, len: usize) -> Result<u32> {
        let start = self.offset;
        self.offset = start.checked_add(len).filter(|end| *end <= self.bytes.len()).ok_or_else(malformed)?;
        u32::try_from(start).map_err(|_| malformed())
    }
}

/// Decodes arbitrary bytes as each kind of block, and reads all of it. This is the fuzzer's way in.
#[doc(hidden)]
pub fn exercise_decoders(bytes: &[u8]) {
    if let Ok(block) = IndexBlock::decode(bytes.to_vec()) {
        let (mut entries, mut columns) = (Vec::new(), Default::default());
        block.read_all(None, &mut columns, &mut entries);
        (0..block.len())
            .step_by(97)
            .for_each(|index| _ = block.end_through(index % 4, 0..block.len(), &block.quad(index)));
        let sample = entries.iter().step_by(entries.len() / 8 + 1);
        let mut keys: Vec<_> = sample.map(|entry| entry.key().map(Id)).chain([[Id(1); 3]]).collect();
        keys.sort_unstable();
        keys.iter().for_each(|key| _ = block.rank(&key_of(key)));
        for prefix_len in (0..=3).rev() {
            keys.iter_mut().for_each(|key| key[prefix_len..].fill(Id(0)));
            keys.dedup();
            block.prefetch_join(prefix_len, &keys);
            block.join(prefix_len, &keys, |_, found| {
                block.for_each_dead(found.clone(), drop);
                block.sum(prefix_len, 2, found.clone(), &mut columns, &mut Vec::new());
                block.read(prefix_len, found, &mut columns);
            });
        }
    }
    if let Ok(block) = WordBlock::decode(bytes.to_vec()) {
        block.read([0, WordKey::MAX], |_| Ok(())).ok();
    }
    if let (Ok(block), Ok(symbols)) = (TermBlock::decode(bytes.to_vec()), TermBlock::decode_shared(bytes)) {
        let mut text = Text::default();
        for index in 0..block.len() {
            block.prefetch(0, block.key(index));
            block.position(block.key(index));
            block.commit(index);
            block.read(block.locate(index), &symbols, &mut text).ok();
            text.clear();
        }
    }
}
