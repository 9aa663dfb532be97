//! A few hundred terms, each readable without touching the others.
//!
//! What all of a block's terms start with is stored once. The rest is compressed with FSST (Boncz, Neumann
//! and Leis, 2020): each byte of output stands for up to eight bytes of text, from a table of 255 symbols
//! that an index page's blocks share.
//!
//! Each term has the commit that added it, which only merges and repairs read. It is in the same block, so no damage parts the two.
//!
//! A long term has a block to itself, and so is all prefix. Nobody reads it by the way, or makes room for its
//! codes to grow eightfold.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use fsst::{Compressor, ESCAPE_CODE};
use hexad_model::{Commit, Result};
use hexad_runtime::prefetch;

use super::column::Column;
use super::column_encoder::ColumnEncoder;
use super::{Block, LONG_BYTES, PADDING, Reader, malformed, put_varint};
use crate::entry::Key;

const BLOCK_TERMS_MAX: usize = 256;
/// Before compression. A block is cut once it has this much.
const BLOCK_TEXT_BYTES: usize = 8 << 10;
/// A shorter block is not cut at a gap in the keys.
const BLOCK_TERMS_MIN: usize = 48;
/// The previous index page's symbols are kept while the codes are at most this much longer than they were at first.
const STALE_SYMBOLS_RATIO: f64 = 1.03;
pub(crate) const HEAD_BYTES: usize = 128;
const TEXT_GROWTH_BYTES: usize = 4 << 10;

pub(crate) struct TermBlock {
    bytes: Box<[u8]>,
    count: u32,
    prefix_offset: u32,
    text_offset: u32,
    keys: Column,
    starts: Column,
    commits: Column,
}

pub(crate) struct Symbols {
    texts: [[u8; 8]; 256],
    lens: [u8; 256],
    /// No other symbols in this process have the same.
    pub serial: u64,
}

impl Symbols {
    pub fn text(&self, code: u8) -> &[u8] {
        &self.texts[usize::from(code)][..self.lens[usize::from(code)].into()]
    }
}

impl Block for TermBlock {
    type Shared = Symbols;

    fn decode(bytes: Vec<u8>) -> Result<Self> {
        let reader = &mut Reader { bytes: &bytes, offset: 0 };
        let count = reader.at_most(BLOCK_TERMS_MAX)?;
        let prefix_len = reader.at_most(bytes.len())?;
        Ok(Self {
            count: count as u32,
            keys: Column::decode(reader, count)?,
            starts: Column::decode(reader, count + 1)?,
            commits: Column::decode(reader, count)?,
            prefix_offset: reader.skip(prefix_len)?,
            text_offset: reader.skip(0)?,
            bytes: bytes.into(),
        })
    }

    fn decode_shared(bytes: &[u8]) -> Result<Symbols> {
        static SERIALS: AtomicU64 = AtomicU64::new(0);
        let mut symbols =
            Symbols { texts: [[0; 8]; 256], lens: [0; 256], serial: SERIALS.fetch_add(1, Relaxed) };
        for (code, [len, text @ ..]) in bytes.as_chunks::<9>().0.iter().take(255).enumerate() {
            (symbols.lens[code], symbols.texts[code]) = ((*len).min(8), *text);
        }
        Ok(symbols)
    }

    /// A term's key is one column, which leaves the second free for the first key of the block.
    #[inline]
    fn first_key(last: &Key) -> Option<Key> {
        Some([last[1], 0, 0])
    }
}

impl TermBlock {
    pub fn len(&self) -> usize {
        self.count as usize
    }

    #[inline]
    pub fn key(&self, index: usize) -> u64 {
        self.keys.get(&self.bytes, index)
    }

    /// It is 0 in the file of a bulk load.
    pub fn commit(&self, index: usize) -> Commit {
        self.commits.get(&self.bytes, index)
    }

    #[inline]
    pub fn position(&self, key: u64) -> Option<usize> {
        // Counters are dense, so the first guess is nearly always right.
        let guess = key.wrapping_sub(self.key(0)) as usize;
        if guess < self.len() && self.key(guess) == key {
            return Some(guess);
        }
        let (index, is_there) = self.keys.lower_bound(&self.bytes, 0..self.len(), key);
        is_there.then_some(index)
    }

    /// Asks for what finding the terms between two keys will read.
    #[inline]
    pub fn prefetch(&self, first_key: u64, last_key: u64) {
        prefetch(self.bytes.as_ptr().wrapping_add(self.prefix_offset as usize), 1);
        if self.len() > 0 {
            let search = self.keys.search(&self.bytes, 0..self.len());
            let window = search.window(first_key).start..search.window(last_key).end;
            self.keys.prefetch(&self.bytes, window.clone());
            self.starts.prefetch(&self.bytes, window);
        }
    }

    /// Where a term's codes are. It also asks for them.
    #[inline]
    pub fn locate(&self, index: usize) -> Range<usize> {
        let [start, end] = [index, index + 1].map(|index| self.starts.get(&self.bytes, index) as usize);
        prefetch(self.bytes.as_ptr().wrapping_add(self.text_offset as usize).wrapping_add(start), 32);
        start..end
    }

    /// What all its terms start with.
    #[inline]
    pub fn prefix(&self) -> &[u8] {
        &self.bytes[self.prefix_offset as usize..self.text_offset as usize]
    }

    /// The rest of a term, which has been [located](Self::locate).
    #[inline]
    pub fn codes(&self, codes: Range<usize>) -> Result<&[u8]> {
        self.bytes[self.text_offset as usize..].get(codes).ok_or_else(malformed)
    }

    /// Gives `wants_more` ever longer starts of a term, until it returns false or they have [`HEAD_BYTES`].
    #[inline]
    pub fn read_head(
        &self,
        codes: Range<usize>,
        symbols: &Symbols,
        head: &mut [u8; HEAD_BYTES + 8],
        mut wants_more: impl FnMut(&[u8]) -> bool,
    ) -> Result<()> {
        let (prefix, mut codes) = (self.prefix(), self.codes(codes)?.iter());
        let (mut len, mut code_count) = (prefix.len().min(HEAD_BYTES), 3);
        // Most prefixes are short, and a copy of a fixed length is no call.
        match self.bytes[self.prefix_offset as usize..].first_chunk::<8>() {
            Some(eight) if len <= 8 => head[..8].copy_from_slice(eight),
            _ => head[..len].copy_from_slice(&prefix[..len]),
        }
        loop {
            for _ in 0..code_count {
                let Some(&code) = codes.next().filter(|_| len < HEAD_BYTES) else { break };
                if code == ESCAPE_CODE {
                    head[len] = *codes.next().ok_or_else(malformed)?;
                    len += 1;
                } else {
                    head[len..len + 8].copy_from_slice(&symbols.texts[usize::from(code)]);
                    len += usize::from(symbols.lens[usize::from(code)]);
                }
            }
            if !wants_more(&head[..len]) || codes.len() == 0 || len >= HEAD_BYTES {
                return Ok(());
            }
            code_count *= 2;
        }
    }

    /// Appends a term to `text`, and returns where it is.
    #[inline]
    pub fn read(&self, codes: Range<usize>, symbols: &Symbols, text: &mut Text) -> Result<Range<usize>> {
        let (prefix, codes) = (self.prefix(), self.codes(codes)?);
        let (start, room) = (text.len, prefix.len() + 8 * codes.len());
        if text.bytes.len() < start + room {
            text.bytes.resize(start + room + start.min(TEXT_GROWTH_BYTES), 0);
        }
        let out = &mut text.bytes[start..];
        out[..prefix.len()].copy_from_slice(prefix);
        let mut len = prefix.len();
        let mut codes = codes.iter();
        while let Some(&code) = codes.next() {
            if code == ESCAPE_CODE {
                out[len] = *codes.next().ok_or_else(malformed)?;
                len += 1;
            } else {
                out[len..len + 8].copy_from_slice(&symbols.texts[usize::from(code)]);
                len += usize::from(symbols.lens[usize::from(code)]);
            }
        }
        text.len += len;
        Ok(start..text.len)
    }
}

/// Decoded terms, end to end. There is room after them, because a symbol is always copied as eight bytes.
#[derive(Default)]
pub(crate) struct Text {
    bytes: Vec<u8>,
    len: usize,
}

impl Text {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn clear(&mut self) {
        self.len = 0;
    }

    pub fn as_str(&self) -> Result<&str> {
        std::str::from_utf8(&self.bytes[..self.len]).map_err(|_| malformed())
    }
}

/// Collects the terms of one index page, since its symbols must be chosen before any block is written.
#[derive(Default)]
pub(crate) struct TermEncoder {
    keys: Vec<u64>,
    commits: Vec<Commit>,
    text: Vec<u8>,
    ends: Vec<usize>,
    /// The index of each block's first term.
    block_starts: Vec<usize>,
    /// The symbols of the previous index page, and by how much they shrank the text that they were chosen for.
    symbols: Option<(Compressor, f64)>,
}

impl TermEncoder {
    pub fn block_count(&self) -> usize {
        self.block_starts.len()
    }

    pub fn text_bytes(&self) -> usize {
        self.text.len()
    }

    fn start(&self, term: usize) -> usize {
        term.checked_sub(1).map_or(0, |previous| self.ends[previous])
    }

    fn term(&self, term: usize) -> &[u8] {
        &self.text[self.start(term)..self.ends[term]]
    }

    /// Whether this term would start a block. Blocks end at gaps, because consecutive keys take no space and
    /// need no search.
    pub fn starts_block(&self, key: u64, term: &str) -> bool {
        let Some(&first) = self.block_starts.last() else { return true };
        let terms = self.keys.len() - first;
        terms == BLOCK_TERMS_MAX
            || term.len() > LONG_BYTES
            || self.text.len() - self.start(first) >= BLOCK_TEXT_BYTES
            || (terms >= BLOCK_TERMS_MIN
                && self.keys[first] + terms as u64 - 1 == self.keys[first + terms - 1]
                && key != self.keys[first] + terms as u64)
    }

    pub fn push(&mut self, key: u64, commit: Commit, term: &str) {
        if self.starts_block(key, term) {
            self.block_starts.push(self.keys.len());
        }
        self.keys.push(key);
        self.commits.push(commit);
        self.text.extend(term.as_bytes());
        self.ends.push(self.text.len());
    }

    /// Hands each block to `write` with its first and last key and its number of terms, and starts anew. Returns
    /// the index page's symbols.
    pub fn finish(&mut self, mut write: impl FnMut(&[u8], [u64; 2], usize) -> Result<()>) -> Result<Vec<u8>> {
        let previous = self.symbols.take();
        let block_ends = self.block_starts.iter().skip(1).copied().chain([self.keys.len()]);
        let mut blocks = Vec::new();
        let mut suffixes = Vec::with_capacity(self.keys.len());
        for (&start, end) in self.block_starts.iter().zip(block_ends) {
            let shared =
                |prefix: &[u8], term| prefix.iter().zip(self.term(term)).take_while(|(a, b)| a == b).count();
            let prefix =
                (start + 1..end).fold(self.term(start), |prefix, term| &prefix[..shared(prefix, term)]);
            suffixes.extend((start..end).map(|term| &self.term(term)[prefix.len()..]));
            blocks.push((start..end, prefix));
        }
        let text_bytes = suffixes.iter().map(|suffix| suffix.len()).sum::<usize>().max(1) as f64;
        let (mut codes, mut ends) = (Vec::new(), Vec::new());
        let mut compress = |compressor: &Compressor| {
            codes.clear();
            ends = vec![0];
            for suffix in &suffixes {
                codes.extend(compressor.compress(suffix));
                ends.push(codes.len());
            }
            codes.len() as f64 / text_bytes
        };
        // Readers keep one copy of symbols that are the same, and so find them in the processor's caches.
        let kept = previous.filter(|(compressor, ratio)| compress(compressor) <= ratio * STALE_SYMBOLS_RATIO);
        let (compressor, ratio) = kept.unwrap_or_else(|| {
            let compressor = Compressor::train(&suffixes);
            let ratio = compress(&compressor);
            (compressor, ratio)
        });
        let (mut encoder, mut bytes) = (ColumnEncoder::default(), Vec::new());
        for (terms, prefix) in blocks {
            let ends = &ends[terms.start..=terms.end];
            let starts: Vec<u64> = ends.iter().map(|end| (end - ends[0]) as u64).collect();
            bytes.clear();
            put_varint(&mut bytes, terms.len() as u64);
            put_varint(&mut bytes, prefix.len() as u64);
            encoder.encode(&self.keys[terms.clone()], &mut bytes);
            encoder.encode(&starts, &mut bytes);
            encoder.encode(&self.commits[terms.clone()], &mut bytes);
            bytes.extend(prefix);
            bytes.extend(&codes[ends[0]..ends[terms.len()]]);
            bytes.extend(PADDING);
            write(&bytes, [self.keys[terms.start], self.keys[terms.end - 1]], terms.len())?;
        }
        let symbols = compressor.symbol_lengths().iter().zip(compressor.symbol_table());
        let symbols =
            symbols.flat_map(|(len, text)| [*len].into_iter().chain(text.to_u64().to_le_bytes())).collect();
        *self = Self { symbols: Some((compressor, ratio)), ..Self::default() };
        Ok(symbols)
    }
}
