//! Reading the strings of one piece of the dictionary, in the order in which they are stored.

use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;

use hexad_model::{Result, TermKind, TermParts, TermRef};

use crate::codec::{TermBlock, Text};
use crate::entry::Key;
use crate::file::{Stream, bucket_of_term_key, id_of_term_key};
use crate::piece::DictionaryPiece;

/// An index page and a block.
const STREAM_BYTES: usize = 32 << 10;

/// The text of a literal that is a string, with or without a language.
#[inline]
pub(super) fn string_of(term: TermRef<'_>) -> Option<&str> {
    match term.kind() {
        TermKind::Literal
            if let TermParts::Simple(value) | TermParts::Tagged { value, .. } = term.parts() =>
        {
            Some(value)
        }
        _ => None,
    }
}

fn is_literal(term_key: u64) -> bool {
    id_of_term_key(term_key).kind() == Some(TermKind::Literal)
}

pub(super) struct StringScan {
    piece: Arc<DictionaryPiece>,
    keys: RangeInclusive<u64>,
    blocks: Stream<TermBlock>,
    text: Text,
    /// The key and the end in `text` of each literal of the block.
    ends: Vec<(u64, usize)>,
    longest_block_bytes: usize,
}

impl StringScan {
    pub fn new(piece: Arc<DictionaryPiece>, keys: RangeInclusive<u64>) -> Self {
        let (blocks, text) = (Stream::within(keys.clone()), Text::default());
        Self { piece, keys, blocks, text, ends: Vec::new(), longest_block_bytes: 0 }
    }

    /// Calls `visit` with the term key and the text of each string in the next block. False after the last, or if `visit` breaks.
    pub fn next_block(&mut self, mut visit: impl FnMut(u64, &str) -> ControlFlow<()>) -> Result<bool> {
        if !self.blocks.advance(&self.piece.terms)? {
            return Ok(false);
        }
        // Literals come last in their bucket.
        let has_none = |&[last, first, _]: &Key| {
            bucket_of_term_key(first) == bucket_of_term_key(last) && !is_literal(last)
        };
        if self.blocks.last_key().is_some_and(has_none) {
            return Ok(true);
        }
        let Some((block, symbols)) = self.blocks.block(&self.piece.terms)? else { return Ok(false) };
        self.text.clear();
        self.ends.clear();
        for index in 0..block.len() {
            let key = block.key(index);
            if is_literal(key) && self.keys.contains(&key) {
                self.ends.push((key, block.read(block.locate(index), symbols, &mut self.text)?.end));
            }
        }
        self.longest_block_bytes = self.longest_block_bytes.max(self.text.len());
        let (text, mut start) = (self.text.as_str()?, 0);
        for &(key, end) in &self.ends {
            let term = TermRef::from_encoded(&text[std::mem::replace(&mut start, end)..end]);
            if string_of(term).is_some_and(|text| visit(key, text).is_break()) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub fn size_bytes(&self) -> usize {
        STREAM_BYTES + 2 * self.longest_block_bytes
    }
}
